//! How large a seed's keys and values are, and how small the limits that they must pass through.
//!
//! Most seeds have tiny records, which makes for many operations a second. They reach the paths in pieces because their
//! frames and pieces are tiny too. The others have the longest keys or the largest values that the store takes.

use fastrand::Rng;
use rightlink_protocol::Limits;
use rightlink_tree::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use super::pick;

/// With large records, the limits that were drawn for tiny ones are this many times as large.
const LARGE_SCALE: usize = 64;

/// The sizes of what a seed's clients send.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sizes {
    /// Keys are padded to this length. The padding comes before what tells them apart, so fences are as long.
    pub key_bytes: usize,
    /// Now and then a value is padded to this length.
    pub value_bytes: usize,
    /// The share of operations that come from a new client, and so with a new session.
    pub new_clients: f64,
}

impl Sizes {
    pub fn draw(rng: &mut Rng) -> Sizes {
        Sizes {
            // The shorter of the long keys leaves room for the suffixes that probes add.
            key_bytes: if rng.u8(..10) == 0 { pick(&[MAX_KEY_BYTES, MAX_KEY_BYTES - 24], rng) } else { 0 },
            value_bytes: if rng.u8(..10) == 0 { MAX_VALUE_BYTES } else { 0 },
            new_clients: pick(&[0.0, 0.0, 0.0, 0.02, 0.1], rng),
        }
    }

    /// Draws the frame and the leader's queue, and scales the limits that count bytes to these records.
    pub fn fit(&self, limits: &mut Limits, rng: &mut Rng) {
        let real = Limits::default();
        let scale = if self.key_bytes + self.value_bytes > 0 { LARGE_SCALE } else { 1 };
        limits.piece_bytes = (limits.piece_bytes * scale).min(real.piece_bytes);
        limits.run_bytes = (limits.run_bytes * scale).min(real.run_bytes);
        limits.frame_bytes =
            pick(&[600 * scale, 2000 * scale, real.frame_bytes], rng).max(2 * limits.piece_bytes);
        limits.queue_bytes = pick(&[4000 * scale, real.queue_bytes, real.queue_bytes], rng);
    }
}
