//! When a request was sent, at the earliest.
//!
//! gRPC's timeout counts from when a call was sent, and a call does not say when that was. But whatever follows the answer
//! to a ping on a connection was sent after that ping. hyper tells nothing of pings, so the [socket](crate::socket) sends
//! its own and looks for their answers.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use bytes::Bytes;

/// The head of HTTP/2's frame: a length of 8, the type, no flags and no stream.
const PING_HEAD: [u8; 9] = [0, 0, 8, 6, 0, 0, 0, 0, 0];

/// Pings overlap, since on a slow link an answer waits behind the requests that were sent before it.
const MAX_UNANSWERED: usize = 64;

/// One connection's.
pub struct Echo(Mutex<State>);

/// A ping and its answer.
#[derive(Clone, Copy)]
pub struct RoundTrip {
    pub began: Instant,
    pub ended: Instant,
}

struct State {
    latest: RoundTrip,
    /// It becomes the latest once the requests that came before its answer have been taken up.
    next: Option<RoundTrip>,
    is_wanted: bool,
    /// The oldest is first, and is answered first.
    unanswered: VecDeque<Ping>,
    /// The latest eight bytes, since an answer may span two reads.
    last_read: u64,
}

struct Ping {
    at: Instant,
    payload: u64,
}

impl Echo {
    /// Call this before the connection's settings are sent, since gRPC's libraries wait for those.
    pub fn new() -> Echo {
        let now = Instant::now();
        let latest = RoundTrip { began: now, ended: now };
        let unanswered = VecDeque::new();
        Echo(Mutex::new(State { latest, next: None, is_wanted: false, unanswered, last_read: 0 }))
    }

    /// Returns a round trip before whose beginning no request was sent that has yet to be taken up.
    pub fn latest(&self) -> RoundTrip {
        self.state().latest
    }

    /// Returns when the last ping was sent, whether or not it has been answered.
    pub fn pinged_at(&self) -> Instant {
        let state = self.state();
        state.unanswered.back().map_or(state.latest.began, |ping| ping.at)
    }

    /// Has a ping go ahead of the next response, so that its answer precedes any request that this response leads to.
    /// The connection must be of HTTP/2.
    pub fn refresh(&self) {
        self.state().is_wanted = true;
    }

    /// Returns the frame of a ping, if one is wanted.
    pub fn take_ping(&self) -> Option<Bytes> {
        let mut state = self.state();
        if !state.is_wanted || state.unanswered.len() == MAX_UNANSWERED {
            return None;
        }
        let payload = RandomState::new().hash_one(());
        state.is_wanted = false;
        state.unanswered.push_back(Ping { at: Instant::now(), payload });
        Some([&PING_HEAD[..], &payload.to_be_bytes()].concat().into())
    }

    /// Takes the next bytes from the caller, up to the end of a ping's answer, and returns where that is if it is among them.
    pub fn find_answer(&self, bytes: &[u8]) -> Option<usize> {
        let State { next, unanswered, last_read, .. } = &mut *self.state();
        let &Ping { at, payload } = unanswered.front()?;
        let last = bytes.iter().position(|&byte| {
            *last_read = *last_read << 8 | u64::from(byte);
            *last_read == payload
        })?;
        unanswered.pop_front();
        *next = Some(RoundTrip { began: at, ended: Instant::now() });
        Some(last + 1)
    }

    /// Says that every request which has been read has been taken up.
    pub fn note_taken_up(&self) {
        let mut state = self.state();
        state.latest = state.next.take().unwrap_or(state.latest);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic stops the process")
    }
}

#[test]
fn an_answer_counts_wherever_it_is_split_but_not_for_the_requests_before_it() {
    for split in 0..17 {
        let echo = Echo::new();
        let (opened, later) = (echo.latest().began, Instant::now());
        echo.refresh();
        let stream = [&echo.take_ping().unwrap()[..], b"a request"].concat();
        assert_eq!(echo.find_answer(&stream[..split]), None);
        assert_eq!(echo.find_answer(&stream[split..]), Some(17 - split));
        assert_eq!(echo.latest().began, opened);
        echo.note_taken_up();
        assert!(echo.latest().began >= later);
    }
}

#[test]
fn an_answer_counts_for_its_own_ping_and_not_for_a_later_one() {
    let echo = Echo::new();
    let pings = [(); 2].map(|()| {
        echo.refresh();
        (echo.take_ping().unwrap(), echo.pinged_at())
    });
    let stream = [&pings[0].0[..], &pings[1].0[..]].concat();
    for (start, (_, sent_at)) in [0, 17].into_iter().zip(pings) {
        assert_eq!(echo.find_answer(&stream[start..]), Some(17));
        echo.note_taken_up();
        assert_eq!(echo.latest().began, sent_at);
    }
}
