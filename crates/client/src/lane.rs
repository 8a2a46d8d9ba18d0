//! A limit on the calls that are in flight together, and the queue of those that wait for their turn.
//!
//! It works as a semaphore does, but in a [`Backlog`]'s order, and it refuses a lasting excess early. A call that
//! waits keeps its own request, so one that is dropped frees that memory at once.

use std::sync::{Arc, Mutex, MutexGuard};

use rightlink_core::Time;
use rightlink_core::client::{BACKLOG_REFUSAL, Backlog, Turn};
use rightlink_wire::FailureKind;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::Error;

/// The calls of a client and its clones, or of one clone that has a limit of its own.
pub struct Lane {
    epoch: Instant,
    max_in_flight: usize,
    state: Mutex<State>,
}

struct State {
    in_flight: usize,
    /// A waiting call is refused by dropping its sender.
    backlog: Backlog<oneshot::Sender<Permit>>,
}

/// The right to have one call in flight. Dropping it gives the next call its turn.
pub struct Permit(Arc<Lane>);

impl Lane {
    pub fn new(max_in_flight: usize) -> Arc<Lane> {
        let state = Mutex::new(State { in_flight: 0, backlog: Backlog::default() });
        Arc::new(Lane { epoch: Instant::now(), max_in_flight: max_in_flight.max(1), state })
    }

    /// Waits for a call's turn, or fails if it will not come by `deadline`.
    pub async fn enter(self: &Arc<Lane>, deadline: Instant) -> Result<Permit, Error> {
        let turn = {
            let mut state = self.lock();
            if !state.backlog.must_wait(state.in_flight, self.max_in_flight) {
                state.in_flight += 1;
                return Ok(Permit(self.clone()));
            }
            let (sender, turn) = oneshot::channel();
            state.backlog.push(self.time_of(Instant::now()), self.time_of(deadline), sender);
            self.give_turns(state);
            turn
        };
        let refusal =
            || Error::Refused { reason: BACKLOG_REFUSAL.into(), kind: Some(FailureKind::Overloaded) };
        timeout_at(deadline, turn).await.ok().and_then(Result::ok).ok_or_else(refusal)
    }

    /// Admits or refuses the waiting calls whose turn has come.
    fn give_turns(self: &Arc<Lane>, mut state: MutexGuard<'_, State>) {
        if state.backlog.is_empty() {
            return;
        }
        let (now, mut admitted) = (self.time_of(Instant::now()), Vec::new());
        let State { in_flight, backlog, .. } = &mut *state;
        while let Some(turn) = backlog.next(now, *in_flight, self.max_in_flight) {
            if let Turn::Send(sender) = turn
                && !sender.is_closed()
            {
                *in_flight += 1;
                admitted.push(sender);
            }
        }
        // A call that has just been dropped hands its permit back here, and that takes the lock.
        drop(state);
        admitted.into_iter().for_each(|sender| drop(sender.send(Permit(self.clone()))));
    }

    fn time_of(&self, instant: Instant) -> Time {
        Time::ZERO + instant.saturating_duration_since(self.epoch)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds a lane")
    }
}

impl Permit {
    /// Notes that the call was served at `now`.
    pub fn note_served(&self, now: Instant) {
        let state = &mut *self.0.lock();
        state.backlog.handle_served(self.0.time_of(now), state.in_flight);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.in_flight -= 1;
        self.0.give_turns(state);
    }
}

impl std::fmt::Debug for Lane {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Lane").field("max_in_flight", &self.max_in_flight).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    /// One call is served in 20 ms, and one arrives every 10 ms.
    #[tokio::test(start_paused = true)]
    async fn a_lasting_excess_is_refused_long_before_its_deadline() {
        let (lane, mut calls) = (Lane::new(1), Vec::new());
        for _ in 0..600 {
            let lane = lane.clone();
            calls.push(tokio::spawn(async move {
                let began = Instant::now();
                let Ok(permit) = lane.enter(began + Duration::from_secs(5)).await else {
                    return Err(began.elapsed());
                };
                sleep(Duration::from_millis(20)).await;
                permit.note_served(Instant::now());
                Ok(began.elapsed())
            }));
            sleep(Duration::from_millis(10)).await;
        }
        let ends = futures_util::future::try_join_all(calls).await.unwrap();
        assert!(ends.iter().filter(|end| end.is_ok()).count() >= 300);
        assert!(ends[300..].iter().all(|(Ok(took) | Err(took))| *took <= Duration::from_millis(100)));
        assert_eq!(lane.lock().in_flight, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_dropped_while_it_waits_keeps_no_turn() {
        let (lane, deadline) = (Lane::new(1), Instant::now() + Duration::from_secs(5));
        let first = lane.enter(deadline).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(1), lane.enter(deadline)).await.is_err());
        let (second, ()) = tokio::join!(lane.enter(deadline), async { drop(first) });
        assert!(second.is_ok());
    }
}
