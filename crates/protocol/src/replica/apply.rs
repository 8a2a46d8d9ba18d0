//! From committed entries to changes of the state, the same on every replica.

use rightlink_tree::VISITS;

use super::Core;
use super::leader::Leader;
use super::snapshot::Snapshots;
use crate::base::identity::receipt::CommitReceipt;
use crate::base::planted;
use crate::base::raft::Payload;
use crate::cluster::audit;
use crate::env::Env;
use crate::ops::Command;
use crate::ops::rules::Before;
use crate::{Index, Limits, ops};

/// A start applies a long log in one poll. It lets go of the entries at this interval, or it would hold all of it twice.
const TRIM_INTERVAL_BYTES: usize = 4 << 20;

/// A poll applies at least one in so many of the entries that wait, so a replica is never more than a few polls behind.
const POLLS_BEHIND: u64 = 8;
/// One that catches up applies so many times the usual amount, which takes a few milliseconds. The machine's other groups wait.
const BRISK_FACTOR: usize = 8;

/// How much of the log one poll applies.
#[derive(Clone, Copy)]
pub enum Pace {
    Steady,
    Brisk,
    AtOnce,
}

/// What applying an entry must know of the machine.
#[derive(Clone, Copy)]
struct Conditions {
    limits: Limits,
    is_disk_full: bool,
    is_memory_short: bool,
}

impl Conditions {
    fn of(env: &Env) -> Conditions {
        let (is_disk_full, is_memory_short) = (env.health.disk_full, env.storage.cache.is_squeezed());
        Conditions { limits: env.limits, is_disk_full, is_memory_short }
    }
}

/// The entries that one poll applies.
pub struct Stint {
    conditions: Conditions,
    least: Index,
    most_bytes: usize,
    bytes: usize,
    untrimmed_bytes: usize,
    /// The last entry was a change of membership, which the machine has yet to log.
    has_new_membership: bool,
}

impl Stint {
    pub fn new(pace: Pace, core: &Core, env: &Env) -> Stint {
        let (first, last) = (core.consensus.applied().index.0, core.consensus.committed().0);
        let least = Index(match pace {
            Pace::Steady => first + last.saturating_sub(first) / POLLS_BEHIND,
            Pace::Brisk | Pace::AtOnce => last,
        });
        let conditions = Conditions::of(env);
        // The entries that wait take memory.
        let is_bounded = !matches!(pace, Pace::AtOnce) && !conditions.is_memory_short;
        let most_bytes = if is_bounded { BRISK_FACTOR * env.limits.apply_bytes } else { usize::MAX };
        Stint { conditions, least, most_bytes, bytes: 0, untrimmed_bytes: 0, has_new_membership: false }
    }

    /// Applies a follower's entries, up to the first that concerns more than its own state. [`Stint::finish`] goes on from there.
    pub fn begin_alone(&mut self, core: &mut Core) {
        while !self.is_over(core) && !self.needs_machine(core) && self.apply_next(core, None) {}
    }

    /// Applies what is left of it, and asks for another poll if more entries may wait.
    pub fn finish(
        mut self,
        core: &mut Core,
        mut leader: Option<&mut Leader>,
        snapshots: &Snapshots,
        env: &mut Env,
    ) {
        loop {
            if self.needs_machine(core) {
                self.report(core, snapshots, env);
            }
            if self.is_over(core) {
                env.net.wake_at(env.now);
                break;
            }
            self.conditions = Conditions::of(env);
            if !self.apply_next(core, leader.as_deref_mut().map(|leader| (leader, &mut *env))) {
                break;
            }
        }
        env.load.phases.note_applied(self.bytes);
    }

    fn is_over(&self, core: &Core) -> bool {
        let has_done_enough =
            self.bytes >= self.conditions.limits.apply_bytes && core.consensus.applied().index >= self.least;
        has_done_enough || self.bytes >= self.most_bytes
    }

    fn needs_machine(&self, core: &Core) -> bool {
        let has_departures = !core.state.departed_runs.is_empty() || !core.state.erasures.is_empty();
        has_departures || self.has_new_membership || self.untrimmed_bytes >= TRIM_INTERVAL_BYTES
    }

    fn report(&mut self, core: &mut Core, snapshots: &Snapshots, env: &mut Env) {
        report_departures(core, env);
        if std::mem::take(&mut self.has_new_membership) {
            core.consensus.keep_membership(&mut env.storage.log);
            env.heartbeat_now = true;
        }
        if self.untrimmed_bytes >= TRIM_INTERVAL_BYTES {
            core.trim_log(snapshots, env);
            self.untrimmed_bytes = 0;
        }
    }

    /// Returns whether there was an entry to apply.
    fn apply_next(&mut self, core: &mut Core, leader: Option<(&mut Leader, &mut Env)>) -> bool {
        let previous = core.consensus.applied();
        let Some((index, payload)) = core.consensus.next_committed() else { return false };
        let next = core.consensus.applied();
        assert!(
            index.0 == previous.index.0 + 1 && next.term >= previous.term,
            "Rule 11: {next:?} does not continue {previous:?}"
        );
        match payload {
            Payload::Commands(encoded) => {
                commands(index, &encoded, &self.conditions, core, leader);
                self.bytes += encoded.len();
                self.untrimmed_bytes += encoded.len();
            }
            // Raft has applied it already.
            Payload::Membership(_) => self.has_new_membership = true,
        }
        true
    }
}

/// Applies an entry that Raft has not given out, on a replica that does not lead.
pub fn entry(index: Index, encoded: &[u8], core: &mut Core, env: &mut Env) {
    commands(index, encoded, &Conditions::of(env), core, None);
    report_departures(core, env);
}

/// Deals with the leaves that the last entry has handed off or erased.
fn report_departures(core: &mut Core, env: &mut Env) {
    core.stash_departed_runs(env);
    for erasure in std::mem::take(&mut core.state.erasures) {
        audit::note_erasure(erasure, core.state.group(), env);
    }
}

/// The leader that proposed the entry has a waiter for each command, and answers it with the state just after that one.
/// Only their order pairs them, so a mistake would give some client the answer to another's write.
fn commands(
    index: Index,
    encoded: &[u8],
    conditions: &Conditions,
    core: &mut Core,
    mut leader: Option<(&mut Leader, &mut Env)>,
) {
    let mut waiters =
        leader.as_mut().and_then(|(leader, _)| leader.take_waiters(index, encoded.len())).map(Vec::into_iter);
    let (position, prefix) = (core.consensus.applied(), core.consensus.applied_prefix());
    assert!(
        waiters.is_none() || leader.as_ref().is_some_and(|(leader, _)| leader.term == position.term),
        "Rule 6: a leader would acknowledge writes on the commit of another's entry"
    );
    core.state.draft.receipt = Some(CommitReceipt { position, prefix });
    if !encoded.is_empty() {
        core.last_change = core.state.draft.receipt;
    }
    core.state.nodes.is_disk_full = conditions.is_disk_full;
    core.state.nodes.is_memory_short = conditions.is_memory_short;
    let (mut undecoded, mut commands) = (encoded, Vec::with_capacity(VISITS));
    loop {
        // So many can have their leaves fetched side by side.
        ops::decode_some(&mut undecoded, VISITS, &mut commands);
        if commands.is_empty() {
            break;
        }
        let waiting = waiters.iter().flat_map(|waiters| waiters.as_slice().iter().take(VISITS));
        waiting.flatten().for_each(|query| query.prefetch());
        ops::prefetch(&commands, &mut core.state);
        for command in &mut commands {
            let id = if let Command::Logged(write) = &command { Some(write.attempt.id) } else { None };
            core.has_new_condition |= matches!(&command, Command::Logged(write) if write.may_have_failed());
            let last_revision = core.state.ledger.last_revision();
            let coming = leader.as_mut().and_then(|(leader, _)| leader.tail.before(command, last_revision));
            // A planted bug must do its harm, since it is there to show that the simulator's own judges notice.
            let before =
                (cfg!(debug_assertions) && !planted::is_any()).then(|| Before::of(command, &core.state));
            let applied = ops::apply_in_place(command, index, &mut core.state, &conditions.limits);
            if let Some(before) = before {
                assert_eq!(
                    before.check(&applied, &core.state),
                    Ok(()),
                    "in entry {index:?} of {:?}",
                    core.state.group()
                );
            }
            if let (Some((leader, _)), Some(coming)) = (&mut leader, coming) {
                leader.tail.after_write(coming, &core.state.ledger);
            }
            if let (Some((leader, env)), Some(waiters)) = (&mut leader, &mut waiters) {
                let waiter = waiters.next().expect("an entry has more commands than waiters");
                assert_eq!(
                    waiter.as_ref().and_then(|query| query.write_id()),
                    id,
                    "a write has met another's waiter"
                );
                leader.handle_applied(waiter, applied, core, env);
            }
        }
    }
    assert!(waiters.is_none_or(|waiters| waiters.len() == 0), "an entry has more waiters than commands");
    core.state.end_entry();
    let moments = core.state.nodes.take_moments();
    if let Some((leader, env)) = leader {
        env.moments |= moments;
        if env.storage.cache.is_exhausted() {
            leader.tail.shed();
        }
    }
}
