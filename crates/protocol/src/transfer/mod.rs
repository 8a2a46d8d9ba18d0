//! Sending something large from one machine to another, in pieces, at the pace of the receiver.
//!
//! A *stream* is a sequence of encoded items, such as the nodes of a snapshot. A *piece* is any slice of a stream's
//! bytes, so the size of a message never depends on the size of an item. The receiver pulls a *window* of
//! bytes at a time, and the sender answers with as many pieces as fill it:
//!
//! ```text
//! Sender                               Receiver
//!   ── Piece, from offset 0 ──────────►
//!   ◄────── Pull, from offset n ───────   acknowledges the first n bytes, and says how many to send next
//!   ── Piece, from offset n ──────────►
//!   ── Piece, which ends the window ──►
//! ```
//!
//! The [`Sender`] takes items only while it has less than two windows in hand, and the [`Decoder`] gives each item up as
//! soon as it is whole. So each side holds at most two windows and one item, however long the stream is. The
//! [`Receiver`] repeats a pull that was not answered, and sizes its windows so that they do not congest the link.
//!
//! Snapshots, handoffs and page repairs are streams. So is any envelope that is too large for a frame ([`envelopes`]).

mod receiver;
mod sender;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::receiver::{Decoder, Receiver};
pub use self::sender::Sender;

/// Either side gives a stream up after this long without news from the other.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// The largest window holds this many full pieces.
pub const PIECES_PER_WINDOW: usize = 8;
/// The size to which windows shrink on a slow link, and after a loss.
const SMALLEST_WINDOW_BYTES: usize = 16 << 10;
/// In a stream, each item follows its length, which is a little-endian `u32`.
const LENGTH_BYTES: usize = size_of::<u32>();

/// Names one stream. The sender draws it at random, so that the pieces of two streams are never joined, even if both
/// streams answer copies of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(u64);

/// A slice of a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub stream: StreamId,
    pub offset: u64,
    bytes: Bytes,
    /// Whether the sender now waits for the next pull.
    ends_window: bool,
    /// Whether the stream ends with these bytes.
    pub is_last: bool,
}

/// A receiver's request for the next window. It acknowledges all bytes before `offset`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pull {
    /// This is `None` until the first piece has named the stream.
    pub stream: Option<StreamId>,
    offset: u64,
    window_bytes: usize,
}

impl Piece {
    pub fn is_first(&self) -> bool {
        self.offset == 0
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the offset at which the next piece begins.
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}
