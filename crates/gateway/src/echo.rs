//! When a request was sent, at the earliest.
//!
//! gRPC's timeout counts from when a call was sent, and a call does not say when that was. But whatever follows the answer
//! to a ping on a connection was sent after that ping. hyper tells nothing of pings, so the [socket](crate::socket) sends
//! its own and looks for their answers.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use bytes::Bytes;

/// The head of HTTP/2's frame: a length of 8, the type, no flags and no stream.
const PING_HEAD: [u8; 9] = [0, 0, 8, 6, 0, 0, 0, 0, 0];

/// One connection's. It has at most one ping under way.
pub struct Echo(Mutex<State>);

struct State {
    sent_after: Instant,
    ping: Ping,
}

enum Ping {
    None,
    Wanted,
    /// `last_read` is the latest eight bytes, since the answer may span two reads.
    Sent {
        at: Instant,
        payload: u64,
        last_read: u64,
    },
    /// Requests that came before the answer may have yet to be taken up.
    Answered {
        at: Instant,
    },
}

impl Echo {
    /// Call this before the connection's settings are sent, since gRPC's libraries wait for those.
    pub fn new() -> Echo {
        Echo(Mutex::new(State { sent_after: Instant::now(), ping: Ping::None }))
    }

    /// Returns a time before which no request was sent that has yet to be taken up.
    pub fn sent_after(&self) -> Instant {
        self.state().sent_after
    }

    /// Has a ping go ahead of the next response, so that its answer precedes any request that this response leads to.
    /// The connection must be of HTTP/2.
    pub fn refresh(&self) {
        if let ping @ Ping::None = &mut self.state().ping {
            *ping = Ping::Wanted;
        }
    }

    /// Returns the frame of a ping, if one is wanted.
    pub fn take_ping(&self) -> Option<Bytes> {
        let ping @ Ping::Wanted = &mut self.state().ping else { return None };
        let payload = RandomState::new().hash_one(());
        *ping = Ping::Sent { at: Instant::now(), payload, last_read: 0 };
        Some([&PING_HEAD[..], &payload.to_be_bytes()].concat().into())
    }

    /// Takes the next bytes from the caller, and returns where the ping's answer ends, if it ends among them.
    pub fn find_answer(&self, bytes: &[u8]) -> Option<usize> {
        let mut state = self.state();
        let Ping::Sent { at, payload, last_read } = &mut state.ping else { return None };
        let last = bytes.iter().position(|&byte| {
            *last_read = *last_read << 8 | u64::from(byte);
            last_read == payload
        })?;
        state.ping = Ping::Answered { at: *at };
        Some(last + 1)
    }

    /// Says that every request which has been read has been taken up.
    pub fn note_taken_up(&self) {
        let mut state = self.state();
        if let Ping::Answered { at } = state.ping {
            *state = State { sent_after: at, ping: Ping::None };
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic stops the process")
    }
}

#[test]
fn an_answer_counts_wherever_it_is_split_but_not_for_the_requests_before_it() {
    for split in 0..17 {
        let echo = Echo::new();
        let (opened, later) = (echo.sent_after(), Instant::now());
        echo.refresh();
        let stream = [&echo.take_ping().unwrap()[..], b"a request"].concat();
        assert_eq!(echo.find_answer(&stream[..split]), None);
        assert_eq!(echo.find_answer(&stream[split..]), Some(17 - split));
        assert_eq!(echo.sent_after(), opened);
        echo.note_taken_up();
        assert!(echo.sent_after() >= later);
    }
}
