//! The sending side of a stream.

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;

use super::{LENGTH_BYTES, Piece, Pull, SMALLEST_PIECE_BYTES, StreamId};
use crate::{Time, codec};

/// Items that come from disk may fill a piece slowly. After this long the piece goes as it is, before the receiver
/// takes its pull for lost.
const LONGEST_FILLING: Duration = Duration::from_millis(100);

/// Encodes items of type `T`, and cuts them into the pieces that the receiver asks for.
pub struct Sender<T> {
    stream: StreamId,
    /// The bytes that have not been acknowledged. The first of them is at `offset` in the stream.
    unacknowledged: Vec<u8>,
    offset: u64,
    /// The size that the next piece should have.
    piece_bytes: usize,
    /// Since when the receiver has been waiting for that piece, if it is.
    wanted_since: Option<Time>,
    pulled_at: Time,
    is_closed: bool,
    has_sent_last: bool,
    items: PhantomData<fn(T)>,
}

impl<T: Serialize> Sender<T> {
    /// Opens a stream. Its first piece goes without a pull, and has at most `first_piece_bytes`.
    pub fn new(first_piece_bytes: usize, now: Time, rng: &mut fastrand::Rng) -> Sender<T> {
        Sender {
            stream: StreamId(rng.u64(..)),
            unacknowledged: Vec::new(),
            offset: 0,
            piece_bytes: first_piece_bytes,
            wanted_since: Some(now),
            pulled_at: now,
            is_closed: false,
            has_sent_last: false,
            items: PhantomData,
        }
    }

    /// Opens a stream in answer to a receiver's first pull.
    pub fn answering(pull: Pull, now: Time, rng: &mut fastrand::Rng) -> Sender<T> {
        Sender::new(pull.most_bytes, now, rng)
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Says whether the stream wants another item. It keeps one piece ready behind the one in flight, so that reading
    /// the disk overlaps with the network.
    pub fn has_room(&self) -> bool {
        !self.is_closed && self.unacknowledged.len() < 2 * self.piece_bytes
    }

    /// Appends an item to the stream.
    pub fn push(&mut self, item: &T) {
        assert!(!self.is_closed, "an item was added after the end of its stream");
        let start = self.unacknowledged.len();
        self.unacknowledged.extend([0; LENGTH_BYTES]);
        codec::encode_into(item, &mut self.unacknowledged);
        let (length, encoded) = self.unacknowledged[start..].split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&u32::try_from(encoded.len()).expect("no item nears 4 GiB").to_le_bytes());
    }

    /// Ends the stream after the items that it has.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Drops the bytes that `pull` acknowledges, and makes the next piece due. A stale pull does nothing.
    pub fn handle_pull(&mut self, pull: Pull, now: Time) {
        let is_ours = pull.stream.is_none_or(|stream| stream == self.stream);
        let acknowledged = pull.offset.checked_sub(self.offset).filter(|_| is_ours);
        if let Some(acknowledged) = acknowledged.filter(|&bytes| bytes <= self.unacknowledged.len() as u64) {
            self.unacknowledged.drain(..acknowledged as usize);
            (self.offset, self.piece_bytes, self.pulled_at) = (pull.offset, pull.most_bytes, now);
            self.wanted_since.get_or_insert(now);
        }
    }

    /// Makes a small piece due without a pull, to find out whether anybody still receives the stream.
    pub fn probe(&mut self, now: Time) {
        self.piece_bytes = self.piece_bytes.min(SMALLEST_PIECE_BYTES);
        self.wanted_since.get_or_insert(now);
    }

    /// Returns the piece to send now, if one is due and ready.
    pub fn poll_piece(&mut self, now: Time) -> Option<Piece> {
        let (waited, at_hand) = (now - self.wanted_since?, self.unacknowledged.len());
        if !(at_hand >= self.piece_bytes || self.is_closed || (at_hand > 0 && waited >= LONGEST_FILLING)) {
            return None;
        }
        let bytes = Bytes::copy_from_slice(&self.unacknowledged[..at_hand.min(self.piece_bytes)]);
        let is_last = self.is_closed && bytes.len() == at_hand;
        (self.wanted_since, self.has_sent_last) = (None, self.has_sent_last || is_last);
        Some(Piece { stream: self.stream, offset: self.offset, bytes, is_last })
    }

    pub fn has_sent_last(&self) -> bool {
        self.has_sent_last
    }

    /// Says whether the receiver has acknowledged the whole stream.
    pub fn is_finished(&self) -> bool {
        self.has_sent_last && self.unacknowledged.is_empty()
    }

    /// Returns how long ago the receiver last pulled, or else how long ago the stream was opened.
    pub fn idle_for(&self, now: Time) -> Duration {
        now - self.pulled_at
    }
}
