//! From committed entries to changes of the state, the same on every replica.

use rightlink_tree::VISITS;

use super::Core;
use super::leader::Leader;
use crate::base::codec;
use crate::base::raft::Payload;
use crate::env::Env;
use crate::ops::Command;
use crate::{Index, ops};

/// A start applies a long log in one poll. It lets go of the entries at this interval, or it would hold all of it twice.
const TRIM_INTERVAL_BYTES: usize = 4 << 20;

pub fn all_committed(core: &mut Core, mut leader: Option<&mut Leader>, env: &mut Env) {
    let mut untrimmed_bytes = 0;
    while let Some((index, payload)) = core.consensus.next_committed() {
        match payload {
            Payload::Commands(encoded) => {
                entry(index, &encoded, core, leader.as_deref_mut(), env);
                untrimmed_bytes += encoded.len();
            }
            // Raft has applied it already.
            Payload::Membership(_) => {
                core.consensus.keep_membership(&mut env.storage.log);
                env.heartbeat_now = true;
            }
        }
        if untrimmed_bytes >= TRIM_INTERVAL_BYTES {
            core.trim_log(leader.as_deref(), env);
            untrimmed_bytes = 0;
        }
    }
}

/// The leader that proposed the entry has a waiter for each command, and answers it with the state just after that one.
fn entry(index: Index, mut encoded: &[u8], core: &mut Core, mut leader: Option<&mut Leader>, env: &mut Env) {
    let mut waiters = leader.as_mut().map_or_else(Vec::new, |leader| leader.take_waiters(index)).into_iter();
    core.state.draft.signature = core.consensus.applied_prefix().signature();
    let mut commands = Vec::with_capacity(VISITS);
    while !encoded.is_empty() {
        decode_some(&mut encoded, &mut commands);
        ops::prefetch(&commands, &mut core.state);
        for command in commands.drain(..) {
            if env.health.disk_full
                && let Command::Clear { fences, .. } = &command
            {
                crate::ops::records::clear::uncache_cut_leaves(fences, &mut core.state.nodes);
            }
            let applied = ops::apply(command, index, &mut core.state, &env.limits);
            if let (Some(leader), Some(waiter)) = (&mut leader, waiters.next()) {
                leader.handle_applied(waiter, applied, core, env);
            }
        }
    }
    core.state.end_entry();
    let moments = core.state.nodes.take_moments();
    if leader.is_some() {
        env.moments |= moments;
    }
}

/// As many as can have their leaves fetched side by side.
fn decode_some<'a>(encoded: &mut &'a [u8], commands: &mut Vec<Command<'a>>) {
    while !encoded.is_empty() && commands.len() < VISITS {
        commands.push(codec::decode_next(encoded).expect("a leader encoded it"));
    }
}
