//! What the `envelope` target in `fuzz/` does, briefly and on stable Rust.

use std::collections::BTreeMap;

use rightlink_protocol::{Envelope, codec};

/// Starts from zeros and keeps each mutation that decodes to a new shape, so that it works its way into
/// long envelopes without knowing their layout.
#[test]
fn mutated_envelopes_cause_no_panic_and_have_one_stable_encoding() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut corpus = BTreeMap::from([((0, 0), vec![0; 300])]);
    let mut rejected = 0;
    for _ in 0..100_000 {
        let (&(len, _), bytes) = rng.choice(&corpus).unwrap();
        let mut bytes = bytes.clone();
        for _ in 0..rng.usize(1..4) {
            let offset = rng.usize(..bytes.len().min(len + 1));
            bytes[offset] = if rng.bool() { rng.u8(..20) } else { rng.u8(..) };
        }
        let Ok(envelope) = codec::decode::<Envelope>(&bytes) else {
            rejected += 1;
            continue;
        };
        let again = codec::encode(&envelope);
        assert_eq!(codec::encode(&codec::decode::<Envelope>(&again).unwrap()), again);
        assert!(codec::decode::<Envelope>(&again[..rng.usize(..again.len())]).is_err());
        corpus.insert((again.len(), rng.u8(..4)), bytes);
    }
    assert!(rejected > 1000 && corpus.keys().any(|&(len, _)| len > 100), "the mutations stayed shallow");
}
