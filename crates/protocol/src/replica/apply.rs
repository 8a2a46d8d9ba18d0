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
use crate::{Index, ops};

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

/// Applies some of the committed entries, and asks for another poll if some may be left.
pub fn committed(
    pace: Pace,
    core: &mut Core,
    mut leader: Option<&mut Leader>,
    snapshots: &Snapshots,
    env: &mut Env,
) {
    let (first, last) = (core.consensus.applied().index.0, core.consensus.committed().0);
    let least = Index(match pace {
        Pace::Steady => first + last.saturating_sub(first) / POLLS_BEHIND,
        Pace::Brisk | Pace::AtOnce => last,
    });
    // The entries that wait take memory.
    let is_bounded = !matches!(pace, Pace::AtOnce) && !env.storage.cache.is_squeezed();
    let most_bytes = if is_bounded { BRISK_FACTOR * env.limits.apply_bytes } else { usize::MAX };
    let (mut bytes, mut untrimmed_bytes) = (0, 0);
    let mut previous = core.consensus.applied();
    while let Some((index, payload)) = core.consensus.next_committed() {
        let next = core.consensus.applied();
        assert!(
            index.0 == previous.index.0 + 1 && next.term >= previous.term,
            "Rule 11: {next:?} does not continue {previous:?}"
        );
        previous = next;
        match payload {
            Payload::Commands(encoded) => {
                entry(index, &encoded, core, leader.as_deref_mut(), env);
                env.load.phases.note_applied(encoded.len());
                bytes += encoded.len();
                untrimmed_bytes += encoded.len();
            }
            // Raft has applied it already.
            Payload::Membership(_) => {
                core.consensus.keep_membership(&mut env.storage.log);
                env.heartbeat_now = true;
            }
        }
        if untrimmed_bytes >= TRIM_INTERVAL_BYTES {
            core.trim_log(snapshots, env);
            untrimmed_bytes = 0;
        }
        if bytes >= most_bytes || (bytes >= env.limits.apply_bytes && index >= least) {
            return env.net.wake_at(env.now);
        }
    }
}

/// The leader that proposed the entry has a waiter for each command, and answers it with the state just after that one.
/// Only their order pairs them, so a mistake would give some client the answer to another's write.
pub fn entry(index: Index, encoded: &[u8], core: &mut Core, mut leader: Option<&mut Leader>, env: &mut Env) {
    let mut waiters =
        leader.as_mut().and_then(|leader| leader.take_waiters(index, encoded.len())).map(Vec::into_iter);
    let (position, prefix) = (core.consensus.applied(), core.consensus.applied_prefix());
    assert!(
        waiters.is_none() || leader.as_ref().is_some_and(|leader| leader.term == position.term),
        "Rule 6: a leader would acknowledge writes on the commit of another's entry"
    );
    core.state.draft.receipt = Some(CommitReceipt { position, prefix });
    if !encoded.is_empty() {
        core.last_change = core.state.draft.receipt;
    }
    core.state.nodes.is_disk_full = env.health.disk_full;
    core.state.nodes.is_memory_short = env.storage.cache.is_squeezed();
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
            let coming = leader.as_mut().and_then(|leader| leader.tail.before(command, last_revision));
            // A planted bug must do its harm, since it is there to show that the simulator's own judges notice.
            let before =
                (cfg!(debug_assertions) && !planted::is_any()).then(|| Before::of(command, &core.state));
            let applied = ops::apply_in_place(command, index, &mut core.state, &env.limits);
            if let Some(before) = before {
                assert_eq!(
                    before.check(&applied, &core.state),
                    Ok(()),
                    "in entry {index:?} of {:?}",
                    core.state.group()
                );
            }
            if let (Some(leader), Some(coming)) = (&mut leader, coming) {
                leader.tail.after_write(coming, &core.state.ledger);
            }
            if let (Some(leader), Some(waiters)) = (&mut leader, &mut waiters) {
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
    core.stash_departed_runs(env);
    for erasure in std::mem::take(&mut core.state.erasures) {
        audit::note_erasure(erasure, core.state.group(), env);
    }
    let moments = core.state.nodes.take_moments();
    if let Some(leader) = leader {
        env.moments |= moments;
        if env.storage.cache.is_exhausted() {
            leader.tail.shed();
        }
    }
}
