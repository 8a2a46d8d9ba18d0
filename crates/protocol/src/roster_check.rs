//! A machine that has restarted compares rosters with others before it takes part in any election (Rule 11).
//!
//! Its groups may have been retired by a [recovery](crate::recovery) while it was down. If their other absent members
//! start at the same time, they are a majority, and could elect a leader and acknowledge writes before gossip reached
//! any of them. Every machine that answered the recovery has the newer roster, so it is enough to reach one of those.
//!
//! A restart needs nobody's leave (Rule 12), so the check also ends if nobody is left to ask, or after a timeout.
//!
//! The check also protects a replica that takes itself for its group's only voter, and whose disk may be a copy from
//! before the group grew (Rule 9). Only a newer roster can name the members that would know. The machines in the disk's
//! roster may all be as far behind as it is. So such a replica waits out the timeout, in which later ones can call.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::gossip::Gossiper;
use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Start, Time};

/// How long silent machines are waited for.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A machine that has been running for this long has had time to hear of any recovery.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);
/// These bound the connections that a check opens in a large cluster.
const ROUND: Duration = Duration::from_millis(150);
const ASKED_PER_ROUND: usize = 8;

/// The answer to [`Message::CompareRosters`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The start that asked. An answer to an earlier one may be from before the recovery.
    asker: Start,
    edition: u64,
    /// The sender has been running for [`TIME_TO_HEAR`], so its answer is enough.
    is_established: bool,
}

/// How far this start has got with its check.
pub struct RosterCheck {
    started_at: Time,
    /// The machines whose answers are awaited, in the order in which they are to be asked.
    awaited: VecDeque<MachineId>,
    /// The newest edition that an answer has named. The check goes on until this machine has it.
    newest_edition: u64,
    ask_at: Time,
    /// Holds until the timeout, even if the check ends sooner.
    awaits_callers: bool,
    is_pending: bool,
}

impl RosterCheck {
    /// A machine whose disk holds no replicas has no old group to revive, and makes no check.
    pub fn new(now: Time, me: MachineId, roster: &Roster, has_replicas: bool) -> RosterCheck {
        let others = roster.machines.keys().copied().filter(|&machine| has_replicas && machine != me);
        let mut awaited: VecDeque<_> = others.collect();
        // Each machine begins with those after it, so that none is asked by all.
        awaited.rotate_left(awaited.partition_point(|&machine| machine < me));
        let is_pending = !awaited.is_empty();
        RosterCheck {
            started_at: now,
            awaited,
            newest_edition: 0,
            ask_at: now,
            awaits_callers: true,
            is_pending,
        }
    }

    /// While this holds, the machine's replicas neither campaign nor vote.
    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// While this holds, a replica that takes itself for its group's only voter cannot be proven.
    pub fn awaits_callers(&self) -> bool {
        self.awaits_callers
    }

    /// Ends the check if it can, and otherwise asks the next machines when that is due.
    pub fn poll(env: &mut Env) {
        let check = &mut env.roster_check;
        let has_timed_out = env.now - check.started_at >= TIMEOUT + env.peers.lenience();
        check.awaits_callers &= !has_timed_out;
        if !check.is_pending {
            return;
        }
        check.awaited.retain(|&machine| !env.peers.is_closed(machine));
        let is_up_to_date = check.awaited.is_empty() && check.newest_edition <= env.roster.edition;
        if is_up_to_date || has_timed_out {
            (check.is_pending, check.awaited) = Default::default();
        } else if env.now >= check.ask_at {
            let asked: Vec<_> = check.awaited.iter().copied().take(ASKED_PER_ROUND).collect();
            check.awaited.rotate_left(asked.len());
            check.ask_at = env.now + ROUND;
            for machine in asked {
                // Gossip fetches a newer roster, and gives this machine's address to one that no longer lists it.
                Gossiper::tell_edition(machine, env);
                env.send(machine, Message::CompareRosters(env.start));
            }
        }
    }

    /// Tells a machine that has restarted which edition this one has.
    pub fn answer(to: MachineId, asker: Start, env: &mut Env) {
        let is_established = env.now - env.roster_check.started_at >= TIME_TO_HEAR;
        let comparison = Comparison { asker, edition: env.roster.edition, is_established };
        env.send(to, Message::RostersCompared(comparison));
    }

    /// Takes an answer. One from a machine that has only just started may be as out of date as this one.
    pub fn handle_answer(from: MachineId, comparison: Comparison, env: &mut Env) {
        let check = &mut env.roster_check;
        if comparison.asker == env.start {
            check.newest_edition = check.newest_edition.max(comparison.edition);
            check.awaited.retain(|&machine| machine != from && !comparison.is_established);
        }
    }
}
