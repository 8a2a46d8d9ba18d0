//! When a majority of the electors last said that this machine has missed no revocation.
//!
//! A machine that is cut off must go on serving its groups, so it goes on by its old list of revoked names. But its driver takes
//! operators' commands from other certificates than its own only for a minute after that time. Without TLS nothing is asked.

use std::time::Duration;

use super::collectors::{Collectors, TIMEOUT};
use crate::env::Env;
use crate::message::quorum::Verdict;
use crate::{MachineId, Start, Time, TimeOfDay};

/// Every machine asks as the cluster's clock passes a multiple of this, so that one round of a collector serves them all.
const PERIOD_MS: u64 = 10_000;
const REPEAT: Duration = Duration::from_millis(250);

/// See the [module](self).
#[derive(Default)]
pub struct MajorityLease {
    period: Option<u64>,
    question: Option<Question>,
    /// When the last question was first asked that a majority has answered, by both of this machine's clocks.
    pub renewed_at: Option<(Time, TimeOfDay)>,
}

struct Question {
    /// The number that a verdict must repeat.
    asker: Start,
    since: (Time, TimeOfDay),
    ask_at: Time,
    collectors: Collectors,
}

impl MajorityLease {
    /// Begins a question in each period, and repeats it until it is answered.
    pub fn tick(env: &mut Env) {
        let (lease, period) =
            (&mut env.identity.majority_lease, env.net.cx.clock.read(env.net.cx.now).0 / PERIOD_MS);
        // The first period is left to the restart check.
        if lease.period.replace(period).is_some_and(|last| last != period) {
            let (asker, since) = (Start(env.net.rng.u64(..)), (env.net.cx.now, env.net.cx.time_of_day));
            lease.question =
                Some(Question { asker, since, ask_at: env.net.cx.now, collectors: Collectors::default() });
        }
        if let Some(mut question) = lease.question.take_if(|question| env.net.cx.now >= question.ask_at) {
            question.ask_at = env.now + REPEAT;
            question.collectors.ask(question.asker, env.now - question.since.0 >= TIMEOUT, env);
            env.identity.majority_lease.question = Some(question);
        }
    }

    /// Renews the lease if the collector has found the quorum of a restart, and has the same epoch. A bare majority with a suspect
    /// is none, since that may be a rollback which hides a revocation.
    pub fn handle_verdict(from: MachineId, verdict: &Verdict, env: &mut Env) {
        let lease = &mut env.identity.majority_lease;
        let Some(question) = lease.question.as_mut().filter(|question| question.asker == verdict.asker)
        else {
            return;
        };
        question.collectors.note_verdict(from, env.net.cx.now);
        if verdict.epoch == env.net.cx.roster.epoch() && verdict.shortfall.is_none() {
            (lease.renewed_at, lease.question) = (Some(question.since), None);
        }
    }
}
