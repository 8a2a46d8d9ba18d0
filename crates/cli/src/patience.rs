//! How long a job of many requests goes on repeating one that the cluster refuses.

use std::sync::Mutex;
use std::time::Duration;

use rightlink_client::{Error, FailureKind, Reason};
use rightlink_protocol::Limits;
use tokio::time::Instant;

use crate::output::note;

/// A job of hours should outlast a reboot of two machines, which one request need not.
const TIMEOUTS_OF_PATIENCE: u32 = 12;
const PAUSE: Duration = Duration::from_millis(500);
const UNPOISONED: &str = "nothing panics while it holds the lock";

/// All the requests of one job share this.
pub struct Patience {
    span: Duration,
    /// When a request last succeeded.
    served: Mutex<Instant>,
    /// When a request last said that it was waiting. One of them is enough.
    complained: Mutex<Option<Instant>>,
}

impl Patience {
    /// `timeout` is that of one request.
    pub fn new(timeout: Duration) -> Patience {
        let span = timeout * TIMEOUTS_OF_PATIENCE;
        Patience { span, served: Instant::now().into(), complained: Mutex::default() }
    }

    /// Returns how long the job waits for a cluster that serves none of its requests.
    pub fn span(&self) -> Duration {
        self.span
    }

    /// Repeats a request after each refusal that `may_pass`, for [`Patience::span`]. After [back pressure](is_back_pressure)
    /// that time counts from the job's last success, so a slow cluster only slows the job down.
    ///
    /// A refused write has changed nothing and never will. One whose outcome is unknown is never repeated here, since
    /// only the client can tell whether a further attempt would be recognised as the same write.
    pub async fn retry<T, F: Future<Output = Result<T, Error>>>(
        &self,
        may_pass: impl Fn(Option<FailureKind>) -> bool,
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut waiting_since = Instant::now();
        loop {
            let answer = request().await;
            match &answer {
                Ok(_) => {
                    *self.served.lock().expect(UNPOISONED) = Instant::now();
                    return answer;
                }
                Err(Error::Refused { kind, reason }) if may_pass(*kind) => {
                    if is_back_pressure(*kind) {
                        waiting_since = waiting_since.max(*self.served.lock().expect(UNPOISONED));
                    }
                    if waiting_since.elapsed() >= self.span_after(reason.reason) {
                        return answer;
                    }
                    self.complain(reason);
                }
                Err(_) => return answer,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Returns how long a refusal for this reason is waited out. Room for sessions returns only when old ones are forgotten.
    fn span_after(&self, reason: Reason) -> Duration {
        let until_forgotten = 2 * Limits::default().shortest_session_life();
        if reason == Reason::NoRoomForSessions { self.span.max(until_forgotten) } else { self.span }
    }

    fn complain(&self, reason: &str) {
        let mut complained = self.complained.lock().expect(UNPOISONED);
        if complained.is_none_or(|at| at.elapsed() > 20 * PAUSE) {
            *complained = Some(Instant::now());
            note(format!("Waiting: {reason}."));
        }
    }
}

/// Whether a refusal asks the sender to slow down. A leader whose disk has fallen behind may say either.
pub fn is_back_pressure(kind: Option<FailureKind>) -> bool {
    matches!(kind, Some(FailureKind::Overloaded | FailureKind::Busy))
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    /// Returns for how many seconds a request that always ends in `error` is repeated, with a patience of 12. Other
    /// requests succeed for the first 100.
    async fn seconds_of_repeating(error: Error) -> u64 {
        let (patience, began) = (Patience::new(Duration::from_secs(1)), Instant::now());
        let others = async {
            for _ in 0..100 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                patience.retry(|_| true, || ready(Ok(()))).await.unwrap();
            }
        };
        let failing = async {
            assert_eq!(patience.retry(|_| true, || ready(Err::<(), _>(error.clone()))).await, Err(error));
            began.elapsed().as_secs()
        };
        tokio::join!(others, failing).1
    }

    #[tokio::test(start_paused = true)]
    async fn only_back_pressure_is_waited_out_for_as_long_as_other_requests_succeed() {
        let refusal = |kind| Error::Refused { reason: "no".into(), kind: Some(kind) };
        assert_eq!(seconds_of_repeating(refusal(FailureKind::Overloaded)).await, 112);
        assert_eq!(seconds_of_repeating(refusal(FailureKind::Busy)).await, 112);
        assert_eq!(seconds_of_repeating(refusal(FailureKind::Unavailable)).await, 12);
        assert_eq!(seconds_of_repeating(Error::Unknown { reason: "lost".into() }).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_want_of_room_for_sessions_is_waited_out_until_they_are_forgotten() {
        let refusal = Error::Refused {
            reason: Reason::NoRoomForSessions.saying("no"),
            kind: Some(FailureKind::Overloaded),
        };
        assert_eq!(seconds_of_repeating(refusal).await, 400);
    }
}
