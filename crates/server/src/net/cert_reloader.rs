//! Keeping the [`Guard`] up to date: with the certificates on disk, with the clock, and with the roster.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use rightlink_access::{Credentials, Guard};
use rightlink_protocol::{Machine, Time};

use crate::runtime::mailbox::{EventLoop, Worker};

const ROUND: Duration = Duration::from_secs(1);
const WARN_OF_EXPIRY: Duration = Duration::from_secs(14 * 24 * 60 * 60);
const WARN_EVERY: Duration = Duration::from_secs(60 * 60);
/// How long clients are kept out for want of the roster's word. No request may depend on that group for good.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(3);

/// It has a thread of its own, since it reads files and may have thousands of certificates to verify.
pub struct Sentry {
    pub guard: Arc<Guard>,
    _worker: Worker,
}

impl Sentry {
    pub fn start(credentials: Credentials) -> io::Result<Sentry> {
        let guard = Arc::new(Guard::new(credentials.clone()));
        let (mut edition, mut complaint, mut warn_at) = (credentials.edition(), None, Instant::now());
        let watched = guard.clone();
        let worker = EventLoop::new()?.spawn("sentry".to_owned(), move |events| {
            let problem = credentials.refresh().err();
            if let Some(problem) = problem.as_ref().filter(|_| problem != complaint) {
                tracing::warn!("keeping the earlier certificates: {problem}");
            }
            complaint = problem;
            let (expiry, now) = (credentials.expiry(), SystemTime::now());
            if std::mem::replace(&mut edition, credentials.edition()) != edition {
                tracing::info!("took up new certificates, as {}", credentials.certificate().identity);
                warn_at = Instant::now();
            }
            if expiry.at < now + WARN_OF_EXPIRY && warn_at <= Instant::now() {
                warn_at = Instant::now() + WARN_EVERY;
                let hours = expiry.at.duration_since(now).unwrap_or_default().as_secs() / 3600;
                tracing::warn!("this machine has {hours} hours left until {expiry} expires. Issue it again");
            }
            watched.review(now);
            events.wait(Some(ROUND)).for_each(drop);
        })?;
        Ok(Sentry { guard, _worker: worker })
    }
}

/// Tells the guard whom the roster has revoked.
pub struct Revocations {
    guard: Arc<Guard>,
    roster_edition: u64,
    /// When the machine started, by the clock that it counts from and by the wall clock.
    started: (Instant, SystemTime),
    /// What the guard was last told of the majority.
    heard_at: Option<(Instant, SystemTime)>,
    /// A name may have been revoked while this machine was down. Clients wait until the roster's leader has confirmed the
    /// list. From this time on it is enough to have passed the restart check, and `status` waits no longer.
    closed_until: Option<Instant>,
}

impl Revocations {
    pub fn new(now: Instant, guard: Arc<Guard>, machine: &mut Machine) -> Revocations {
        machine.confirm_roster();
        guard.note_majority(None);
        let closed_until = Some(now + CONFIRMATION_PATIENCE);
        let mut revocations = Revocations {
            guard,
            roster_edition: 0,
            started: (now, SystemTime::now()),
            heard_at: None,
            closed_until,
        };
        revocations.follow(now, machine);
        revocations
    }

    pub fn follow(&mut self, now: Instant, machine: &Machine) {
        let roster = machine.roster();
        if std::mem::replace(&mut self.roster_edition, roster.edition) != roster.edition {
            self.guard.set_revoked(&roster.settings.revoked);
            self.guard.set_tables(roster.tables());
        }
        let heard_at = machine.majority_heard_at().map_or(self.started, |(time, time_of_day)| {
            (self.started.0 + (time - Time::ZERO), SystemTime::UNIX_EPOCH + time_of_day.since_1970())
        });
        // Whoever started the node with --leave-cluster has its key, and wants it to obey a minority's operator.
        let heard_at = Some(heard_at).filter(|_| !machine.obeys_fork());
        if std::mem::replace(&mut self.heard_at, heard_at) != heard_at {
            self.guard.note_majority(heard_at);
        }
        let Some(is_overdue) = self.closed_until.map(|until| now >= until) else { return };
        if machine.is_roster_confirmed() {
            self.closed_until = None;
            self.guard.open();
        } else if is_overdue && machine.has_compared_rosters() {
            self.guard.open_unconfirmed();
        } else if is_overdue && machine.obeys_fork() {
            self.guard.open_to_remedies();
        } else if is_overdue {
            self.guard.open_to_operators();
        }
    }
}
