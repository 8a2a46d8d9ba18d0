//! The driver's part: when to survey the sites, and what becomes of the calls that are under way at a cut-over.
//!
//! A call that was refused has changed nothing, so it is made again at the new site. A write in doubt is not, since the new site may
//! have it already and knows no write ids of the old one.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use rightlink_core::client::{Cause, Error as Ending};
use rightlink_wire::{FailureKind, Op, Outcome, Reason};
use tokio::time::{Instant, Sleep};

use super::SiteFinder;
use crate::driver::{Call, Caller};
use crate::{ClusterAddress, Error};

/// The sites are surveyed once calls have been under way for so long, and none has succeeded.
const SILENCE: Duration = Duration::from_millis(500);
/// The pause between two surveys doubles between these while the trouble lasts.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(800));
/// A client that is served still looks this often, since a site that is cut off from its backup cannot learn that it has been replaced.
const ROUTINE: Duration = Duration::from_secs(30);

/// What it takes to make a call again.
pub struct Again {
    op: Op,
    deadline: Instant,
    grace: Duration,
}

pub struct Switch {
    finder: SiteFinder,
    survey: Option<BoxFuture<'static, (SiteFinder, bool)>>,
    surveyed_at: Option<Instant>,
    pause: Duration,
    /// Why calls wait for the next survey and are not sent, if they do.
    refusal: Option<String>,
    held: Vec<Call>,
    /// Since when calls have been failing or unanswered.
    unserved_since: Option<Instant>,
    under_way: usize,
    /// Whether its callers may hold stamps or write ids of another site.
    has_moved: bool,
    alarm: Pin<Box<Sleep>>,
}

impl Switch {
    pub fn new(finder: SiteFinder) -> Switch {
        Switch {
            finder,
            survey: None,
            surveyed_at: None,
            pause: PAUSES.0,
            refusal: Some("no site has said in time that it is the primary".into()),
            held: Vec::new(),
            unserved_since: None,
            under_way: 0,
            has_moved: false,
            alarm: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    /// Returns the site to which the driver must turn, if a survey has just found another. It must then give up all its calls.
    pub fn poll_move(&mut self, cx: &mut Context<'_>) -> Option<ClusterAddress> {
        let Poll::Ready((finder, has_moved)) = self.survey.as_mut()?.as_mut().poll(cx) else { return None };
        let is_first = self.surveyed_at.replace(Instant::now()).is_none();
        self.has_moved |= has_moved && !is_first;
        self.pause = if has_moved || is_first { PAUSES.0 } else { (2 * self.pause).min(PAUSES.1) };
        // A site that does not answer in time may still serve, and refuses what it must not.
        self.refusal.take_if(|_| finder.is_confirmed || is_first);
        (self.survey, self.finder) = (None, finder);
        has_moved.then(|| self.finder.site().clone())
    }

    /// Takes the new calls, and leaves those that are to be sent now.
    pub fn admit(&mut self, calls: &mut Vec<Call>) {
        if let Some(refusal) = &self.refusal {
            self.held.append(calls);
            if self.alarm.is_elapsed() {
                let now = Instant::now();
                self.held.extract_if(.., |call| call.deadline <= now).for_each(|call| refuse(call, refusal));
            }
            return;
        }
        calls.splice(..0, self.held.drain(..));
        let has_own_id = |call: &mut Call| self.has_moved && matches!(call.op, Op::Write { id: Some(_), .. });
        for call in calls.extract_if(.., has_own_id) {
            refuse(call, "another site has taken over, and knows no write ids of the one before");
        }
        for Call { op, deadline, grace, caller } in calls.iter_mut() {
            caller.seen.generation = self.finder.generation;
            caller.again = Some(Box::new(Again { op: op.clone(), deadline: *deadline, grace: *grace }));
        }
        self.under_way += calls.len();
        if self.under_way > 0 {
            self.unserved_since.get_or_insert_with(Instant::now);
        }
    }

    /// Takes the end of a call, and returns its caller unless the call is to be made again. One that the driver gives up at a move
    /// `is_recalled`.
    pub fn conclude(
        &mut self,
        mut caller: Caller,
        result: &Result<Outcome, Ending>,
        is_recalled: bool,
    ) -> Option<Caller> {
        self.under_way -= 1;
        let is_not_primary = match result {
            Ok(_) | Err(Ending::Invalid(_)) => {
                (self.unserved_since, self.pause) = (None, PAUSES.0);
                return Some(caller);
            }
            Err(Ending::Refused(Cause::Failed(failure)) | Ending::Unknown(Cause::Failed(failure)))
                if failure.reason == Reason::NotPrimary =>
            {
                if !is_recalled {
                    self.refusal = Some(format!("{}, and no other site has taken over yet", failure.message));
                    self.finder.is_confirmed = false;
                }
                true
            }
            Err(_) => false,
        };
        if (is_not_primary || is_recalled) && matches!(result, Err(Ending::Refused(_))) {
            let Again { op, deadline, grace } = *caller.again.take().expect("it was admitted here");
            self.held.push(Call { op, deadline, grace, caller });
            return None;
        }
        Some(caller)
    }

    /// Begins a survey if one is due, and has the driver woken for the next.
    pub fn poll_alarm(&mut self, cx: &mut Context<'_>) {
        let now = Instant::now();
        if self.under_way > 0 {
            self.unserved_since.get_or_insert(now);
        }
        let is_active = self.under_way > 0 || !self.held.is_empty();
        let due = match self.surveyed_at {
            _ if !is_active => return,
            None => now,
            Some(last) if self.refusal.is_some() => last + self.pause,
            Some(last) => {
                let trouble = self.unserved_since.map(|since| (since + SILENCE).max(last + self.pause));
                let routine = last + if self.finder.is_confirmed { ROUTINE } else { PAUSES.1 };
                trouble.map_or(routine, |trouble| trouble.min(routine))
            }
        };
        if self.survey.is_none() && due <= now {
            let mut finder = self.finder.clone();
            finder.is_confirmed &= self.surveyed_at.is_some_and(|last| now < last + ROUTINE);
            self.survey = Some(Box::pin(async move {
                let has_moved = finder.survey().await;
                (finder, has_moved)
            }));
            cx.waker().wake_by_ref();
        }
        // Held calls are looked at in every such period, and an alarm that is set too early is left to ring.
        let wake = if self.held.is_empty() && self.survey.is_none() { due } else { now + PAUSES.0 / 4 };
        if self.alarm.is_elapsed() || wake < self.alarm.deadline() {
            self.alarm.as_mut().reset(wake);
        }
        if self.alarm.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}

fn refuse(call: Call, text: &str) {
    let refusal =
        Error::Refused { reason: Reason::NotPrimary.saying(text), kind: Some(FailureKind::Unavailable) };
    // The caller may have lost interest.
    _ = call.caller.reply.send(Err(refusal));
}
