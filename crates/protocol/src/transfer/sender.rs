//! The sending side of a stream.
//!
//! The receiver sizes each window by how long the last took to come. It cannot tell a slow link from a sender that holds its windows
//! back, for a throttle or a disk, and would soon ask for the smallest. So a sender that has done that times the link itself, from a
//! window to its acknowledgment. Both figures err toward a small window, and the larger one counts.

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;

use super::window::Window;
use super::{LENGTH_BYTES, Piece, Pull, SMALLEST_WINDOW_BYTES, StreamId};
use crate::Time;
use crate::base::codec;

/// Items that come from disk may fill a window slowly. After this long the window goes as it is, before the receiver
/// takes its pull for lost.
const LONGEST_FILLING: Duration = Duration::from_millis(100);
/// To hold a window back for this long may keep the receiver from asking for a larger one.
const MISLEADING_HOLD: Duration = Duration::from_millis(10);

/// Encodes items of type `T`, and cuts them into the pieces that the receiver asks for.
pub struct Sender<T> {
    stream: StreamId,
    /// The bytes that have not been acknowledged. The first of them is at `offset` in the stream.
    unacknowledged: Vec<u8>,
    offset: u64,
    /// The most bytes in one piece, and in the next window.
    piece_bytes: usize,
    window_bytes: usize,
    /// Since when the receiver has been waiting for that window, if it is.
    wanted_since: Option<Time>,
    pulled_at: Time,
    /// The size that the link has been found to bear, and the window that is in flight.
    own_window: Window,
    in_flight: Option<InFlight>,
    is_closed: bool,
    has_sent_last: bool,
    items: PhantomData<fn(T)>,
}

struct InFlight {
    sent_at: Time,
    bytes: usize,
    was_held: bool,
}

impl<T: Serialize> Sender<T> {
    /// Opens a stream. Its first piece goes without a pull.
    pub fn new(piece_bytes: usize, now: Time, rng: &mut fastrand::Rng) -> Sender<T> {
        Sender {
            stream: StreamId(rng.u64(..)),
            unacknowledged: Vec::new(),
            offset: 0,
            piece_bytes,
            window_bytes: piece_bytes,
            wanted_since: Some(now),
            pulled_at: now,
            own_window: Window::new(piece_bytes),
            in_flight: None,
            is_closed: false,
            has_sent_last: false,
            items: PhantomData,
        }
    }

    /// Opens a stream in answer to a receiver's first pull.
    pub fn answering(pull: Pull, piece_bytes: usize, now: Time, rng: &mut fastrand::Rng) -> Sender<T> {
        Sender { window_bytes: pull.window_bytes, ..Sender::new(piece_bytes, now, rng) }
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Says whether the stream wants another item. It keeps one window ready behind the one in flight, so that reading
    /// the disk overlaps with the network.
    pub fn has_room(&self) -> bool {
        self.room_bytes() > 0
    }

    /// Returns how much more it wants now.
    pub fn room_bytes(&self) -> usize {
        if self.is_closed { 0 } else { (2 * self.window_bytes).saturating_sub(self.unacknowledged.len()) }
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

    /// Drops the bytes that `pull` acknowledges, and makes the next window due. A stale pull does nothing.
    pub fn handle_pull(&mut self, pull: Pull, now: Time) {
        let is_ours = pull.stream.is_none_or(|stream| stream == self.stream);
        let acknowledged = pull.offset.checked_sub(self.offset).filter(|_| is_ours);
        if let Some(acknowledged) = acknowledged.filter(|&bytes| bytes <= self.unacknowledged.len() as u64) {
            self.unacknowledged.drain(..acknowledged as usize);
            let least = self.window_by_own_timing(acknowledged as usize, now);
            (self.offset, self.window_bytes, self.pulled_at) =
                (pull.offset, pull.window_bytes.max(least), now);
            self.wanted_since.get_or_insert(now);
        }
    }

    /// Returns the least size of the next window, given a pull that has `acknowledged` so many more bytes.
    fn window_by_own_timing(&mut self, acknowledged: usize, now: Time) -> usize {
        match self.in_flight.take() {
            // The pull is repeated because the window has not left yet.
            None if self.offset > 0 => self.window_bytes,
            Some(InFlight { sent_at, bytes, was_held }) if acknowledged >= bytes => {
                self.own_window.resize(bytes);
                self.own_window.adapt(now - sent_at);
                if was_held { self.own_window.bytes() } else { 0 }
            }
            _ => 0,
        }
    }

    /// Makes the next window a small one.
    pub fn shrink(&mut self) {
        self.window_bytes = self.window_bytes.min(SMALLEST_WINDOW_BYTES);
    }

    /// Makes a small window due without a pull, to find out whether anybody still receives the stream.
    pub fn probe(&mut self, now: Time) {
        self.shrink();
        self.wanted_since.get_or_insert(now);
    }

    /// Returns the pieces of the next window, if that is due and ready.
    pub fn poll_pieces(&mut self, now: Time) -> Vec<Piece> {
        let Some(wanted_since) = self.wanted_since else { return Vec::new() };
        // The first piece goes alone, because a receiver cannot place the others before it has that one.
        let wanted =
            if self.offset == 0 { self.window_bytes.min(self.piece_bytes) } else { self.window_bytes };
        let at_hand = self.unacknowledged.len();
        if !(at_hand >= wanted || self.is_closed || (at_hand > 0 && now - wanted_since >= LONGEST_FILLING)) {
            return Vec::new();
        }
        let window = Bytes::copy_from_slice(&self.unacknowledged[..at_hand.min(wanted)]);
        let ends_stream = self.is_closed && window.len() == at_hand;
        (self.wanted_since, self.has_sent_last) = (None, self.has_sent_last || ends_stream);
        let was_held = now - wanted_since >= MISLEADING_HOLD;
        self.in_flight = Some(InFlight { sent_at: now, bytes: window.len(), was_held });
        let piece_from = |start: usize| {
            let end = window.len().min(start + self.piece_bytes);
            let (offset, ends_window) = (self.offset + start as u64, end == window.len());
            let is_last = ends_window && ends_stream;
            Piece { stream: self.stream, offset, bytes: window.slice(start..end), ends_window, is_last }
        };
        // A stream may end with an empty piece.
        (0..window.len().max(1)).step_by(self.piece_bytes).map(piece_from).collect()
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
