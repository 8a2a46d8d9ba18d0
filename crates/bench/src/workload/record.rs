//! Keys and values that vouch for themselves, so that a row from any run can be verified without a record
//! of what was written.
//!
//! ```text
//! key     depot (4)  microseconds (8)  nanoseconds (2 letters)  serial (8 letters)  checksum (8 letters)
//! value   edition, masked (8)  noise that follows from the key, the edition and the length
//! ```

use std::time::Duration;

use bytes::Bytes;

pub const KEY_BYTES: usize = 30;
pub const MIN_VALUE_BYTES: usize = 16;
const CHECKSUM_AT: usize = 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub [u8; KEY_BYTES]);

/// Which write of a key a value comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition(pub u64);

impl Edition {
    pub const ORIGINAL: Edition = Edition(0);
}

impl Key {
    /// The keys of one depot sort by `nanos`, although the key's own time is in microseconds.
    pub fn new(depot: u32, nanos: u64, serial: u32) -> Key {
        const DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
        let mut key = [0; KEY_BYTES];
        let fraction = (nanos % 1000) as usize;
        key[..4].copy_from_slice(&depot.to_be_bytes());
        key[4..12].copy_from_slice(&(nanos / 1000).to_be_bytes());
        key[12..14].copy_from_slice(&[DIGITS[fraction / 32], DIGITS[fraction % 32]]);
        key[14..CHECKSUM_AT].copy_from_slice(&letters(serial));
        let checksum = letters(Key(key).hash() as u32);
        key[CHECKSUM_AT..].copy_from_slice(&checksum);
        Key(key)
    }

    /// `None` for a key that no run of the generator made.
    pub fn recognise(bytes: &[u8]) -> Option<Key> {
        Some(Key(bytes.try_into().ok()?)).filter(|key| key.0[CHECKSUM_AT..] == letters(key.hash() as u32))
    }

    /// Since 1970.
    pub fn time(&self) -> Duration {
        Duration::from_micros(u64::from_be_bytes(self.0[4..12].try_into().expect("eight bytes")))
    }

    pub fn to_bytes(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }

    pub fn value(&self, edition: Edition, len: usize) -> Bytes {
        let mut value = Vec::with_capacity(len.next_multiple_of(8));
        value.extend((self.hash() ^ edition.0).to_le_bytes());
        for word in self.noise(edition, len).take(len.div_ceil(8) - 1) {
            value.extend(word);
        }
        value.truncate(len);
        value.into()
    }

    /// `None` if no run of the generator gave this key that value.
    pub fn edition_of(&self, value: &[u8]) -> Option<Edition> {
        let (masked, rest) = value.split_first_chunk().filter(|_| value.len() >= MIN_VALUE_BYTES)?;
        let edition = Edition(self.hash() ^ u64::from_le_bytes(*masked));
        let mut noise = self.noise(edition, value.len());
        let (words, tail) = rest.as_chunks();
        let whole = words.iter().all(|word| Some(*word) == noise.next());
        (whole && noise.next()?.iter().zip(tail).all(|(a, b)| a == b)).then_some(edition)
    }

    fn noise(&self, edition: Edition, len: usize) -> impl Iterator<Item = [u8; 8]> {
        let seed = mix(mix(self.hash(), edition.0), len as u64);
        (0..).map(move |index| mix(seed, index).to_le_bytes())
    }

    fn hash(&self) -> u64 {
        let word = |at: usize| u64::from_le_bytes(self.0[at..at + 8].try_into().expect("eight bytes"));
        mix(mix(word(0), word(8)), word(CHECKSUM_AT - 8))
    }
}

/// A hash of two numbers, with the finaliser of SplitMix64. It must never change: stored records depend on it.
pub fn mix(seed: u64, number: u64) -> u64 {
    let mut z = seed.wrapping_add(number.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ (z >> 31)
}

/// A letter from A to P for each four bits.
fn letters(bits: u32) -> [u8; 8] {
    std::array::from_fn(|index| b'A' + (bits >> (4 * index)) as u8 % 16)
}

/// `DEPOT/MICROS/PARCEL`, as `rightlink get` takes it.
pub fn show(key: &[u8]) -> String {
    let parts = key.split_first_chunk().and_then(|(depot, rest)| Some((depot, rest.split_first_chunk()?)));
    let Some((depot, (micros, parcel))) = parts else { return key.escape_ascii().to_string() };
    format!("{}/{}/{}", u32::from_be_bytes(*depot), u64::from_be_bytes(*micros), parcel.escape_ascii())
}
