//! The receiving side of a stream: [`Receiver`] puts its pieces in order, and [`Decoder`] turns them back into items.
//!
//! The two are separate because a handoff's pieces pass through the receiving group's log on the way.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::window::Window;
use super::{LENGTH_BYTES, PIECES_PER_WINDOW, Piece, Pull, SMALLEST_WINDOW_BYTES, StreamId, TIMEOUT};
use crate::Time;
use crate::base::codec;

/// A pull is repeated when its answer is this much later than the fastest one so far.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);

/// Pulls the pieces of one stream in order, with delay-based congestion control.
pub struct Receiver {
    stream: Option<StreamId>,
    /// How many bytes have arrived in order, and by their offsets the pieces that have overtaken the next.
    offset: u64,
    early: BTreeMap<u64, Piece>,
    window: Window,
    /// When the present window was first pulled, if it has been.
    pulled_at: Option<Time>,
    next_pull_at: Time,
    advanced_at: Time,
}

impl Receiver {
    /// Makes a receiver that adopts the stream of the first opening piece that it is given.
    pub fn new(piece_bytes: usize, now: Time) -> Receiver {
        Receiver {
            stream: None,
            offset: 0,
            early: BTreeMap::new(),
            window: Window::new(piece_bytes),
            pulled_at: None,
            next_pull_at: now,
            advanced_at: now,
        }
    }

    pub fn stream(&self) -> Option<StreamId> {
        self.stream
    }

    pub fn received_bytes(&self) -> u64 {
        self.offset
    }

    /// Takes a piece, and returns those that now continue the stream, in order and without any byte that came before.
    pub fn accept(&mut self, piece: Piece, now: Time) -> Vec<Piece> {
        let is_ours = self.stream.map_or(piece.is_first(), |stream| stream == piece.stream);
        if !is_ours || (piece.offset > self.offset && self.early.len() >= PIECES_PER_WINDOW) {
            return Vec::new();
        }
        self.stream = Some(piece.stream);
        self.early.insert(piece.offset, piece);
        let mut ready = Vec::new();
        while let Some(next) = self.early.first_entry().filter(|next| *next.key() <= self.offset) {
            let mut piece = next.remove();
            if piece.end() > self.offset || (piece.is_last && piece.end() == self.offset) {
                piece.bytes = piece.bytes.slice((self.offset - piece.offset) as usize..);
                (piece.offset, self.offset, self.advanced_at) =
                    (self.offset, self.offset + piece.len() as u64, now);
                if piece.is_last {
                    self.early.clear();
                }
                ready.push(piece);
            }
        }
        if let Some(last) = ready.iter().rfind(|piece| piece.ends_window) {
            match self.pulled_at.take() {
                Some(pulled_at) => self.window.adapt(now - pulled_at),
                // The sender chose this size, and the link has carried it.
                None => self.window.resize(self.window.bytes().max(2 * last.len())),
            }
            self.next_pull_at = now;
        }
        ready
    }

    /// Holds the next pull back until `time`.
    pub fn pause_until(&mut self, time: Time) {
        self.next_pull_at = self.next_pull_at.max(time);
    }

    /// Notes that the caller cannot take more just now. That is no fault of the sender's, so no timeout runs.
    pub fn hold_back(&mut self, now: Time) {
        (self.pulled_at, self.advanced_at) = (None, now);
    }

    /// Returns the pull to send now, if one is due, and brings `wake` forward to when the next will be. A caller that
    /// cannot take more applies back pressure by not calling this.
    pub fn poll_pull(&mut self, now: Time, wake: &mut Time) -> Option<Pull> {
        let is_due = now >= self.next_pull_at;
        if is_due {
            if self.pulled_at.is_some() {
                // The window may be late rather than lost, and a large copy would only make the link slower.
                self.window.resize(SMALLEST_WINDOW_BYTES);
            }
            self.pulled_at.get_or_insert(now);
            self.next_pull_at = now + RETRANSMIT_AFTER + self.window.fastest_round_trip();
        }
        *wake = self.next_pull_at.min(*wake);
        is_due.then(|| self.next_pull())
    }

    /// Returns the pull that acknowledges all that has arrived.
    pub fn next_pull(&self) -> Pull {
        Pull { stream: self.stream, offset: self.offset, window_bytes: self.window.bytes() }
    }

    /// Says whether the stream has stood still for so long that it should be given up.
    pub fn has_timed_out(&self, now: Time) -> bool {
        now - self.advanced_at >= TIMEOUT
    }
}

/// Holds the beginning of the item that the pieces so far have left incomplete.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Decoder {
    #[serde(with = "serde_bytes")]
    incomplete: Vec<u8>,
}

impl Decoder {
    /// Takes the next piece of a stream, as [`Receiver::accept`] returned it, and returns the items that it completes.
    pub fn decode<T: DeserializeOwned>(&mut self, piece: &Piece) -> Vec<T> {
        self.incomplete.extend_from_slice(&piece.bytes);
        let (mut items, mut rest) = (Vec::new(), &self.incomplete[..]);
        while let Some((length, body)) = rest.split_first_chunk::<LENGTH_BYTES>()
            && let Some((item, after)) = body.split_at_checked(u32::from_le_bytes(*length) as usize)
        {
            items.push(codec::decode(item).expect("a sender encoded it"));
            rest = after;
        }
        assert!(rest.is_empty() || !piece.is_last, "a stream ended within an item");
        let decoded = self.incomplete.len() - rest.len();
        self.incomplete.drain(..decoded);
        items
    }
}
