//! What a group tells the roster: that a member is gone, that its members are settled, or that it has retired.
//!
//! A member whose disk has failed is as good as gone, although it still sends heartbeats, so it counts as silent.
//!
//! Only a serving leader speaks, so the smaller side of a partition can have nobody replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use super::membership;
use crate::base::condition::Condition;
use crate::env::{Env, Network};
use crate::message::heartbeat::ReplicaHeartbeat;
use crate::replica::Core;
use crate::roster::Change;
use crate::{MachineId, Moment, Time};

/// A report is made again until the roster shows it.
const REPEAT: Duration = Duration::from_millis(250);
/// A longer gap between ticks means that this machine was paused, which says nothing about the others.
const LONGEST_TICK: Duration = Duration::from_millis(200);

/// Followers keep watch too, so that a change of leader does not start the wait again.
#[derive(Default)]
pub struct FailureReporter {
    silences: BTreeMap<MachineId, Duration>,
    ticked_at: Time,
    report_at: Time,
}

impl FailureReporter {
    /// Silence counts only while the group has a majority. Otherwise it may be this machine that is cut off.
    pub fn tick(&mut self, has_majority: bool, core: &Core, env: &Network) {
        let elapsed = (env.now - std::mem::replace(&mut self.ticked_at, env.now)).min(LONGEST_TICK);
        let members = env.roster.members_of(core.state.group()).iter().copied();
        let silent = members.filter(|&member| member != env.me && is_lost(member, core, env));
        let so_far = |member| self.silences.get(&member).copied().unwrap_or_default();
        self.silences =
            silent.filter(|_| has_majority).map(|member| (member, so_far(member) + elapsed)).collect();
    }

    pub fn silences(&self) -> Vec<(MachineId, Duration)> {
        self.silences.iter().map(|(&member, &span)| (member, span)).collect()
    }

    /// For a leader that is serving.
    pub fn report(&mut self, core: &Core, env: &mut Env) {
        if env.now >= self.report_at {
            for change in self.news(core, env) {
                self.report_at = env.now + REPEAT;
                if matches!(change, Change::Replace { .. }) {
                    env.moments |= Moment::ReplacementAsked;
                }
                env.petition(change);
            }
        }
    }

    fn news(&self, core: &Core, env: &Env) -> Vec<Change> {
        let (group, roster) = (core.state.group(), &env.roster);
        let mut news = Vec::new();
        for (&member, &silent_for) in &self.silences {
            if !roster.is_missing(member) {
                news.extend(
                    (silent_for >= roster.settings.report_after()).then_some(Change::Missing(member)),
                );
                continue;
            }
            let delay = roster.repair_delay();
            let is_queued = roster.groups.get(&group).is_none_or(|entry| entry.overdue.contains(&member));
            if silent_for >= delay && !is_queued {
                news.push(Change::Replace { group, member, silent_for: delay });
            }
        }
        let settled =
            membership::newly_settled(core, env).filter(|_| core.mates.have_kept_membership(core, env));
        news.extend(settled.map(|edition| Change::Settled { group, edition }));
        let is_sealed = core.state.ledger.handoffs.is_sealed();
        let ending = || core.consensus.ending().in_term(core.consensus.last().term);
        news.extend(is_sealed.then(|| Change::Retired(group, ending())));
        news
    }
}

/// Whether `member` is silent, or has a faulty disk that a copy on another machine would make up for.
///
/// If most of the members have hung disks, the group can change nothing. But members that only fail their reads still
/// vote, so one sound disk is enough to replace them from. Full ones vote and can be read, so they need only a machine
/// that has room.
fn is_lost(member: MachineId, core: &Core, env: &Network) -> bool {
    let is_faulty = |machine| Some(core.condition_of(machine, env)? == Condition::Faulty);
    let (membership, is_sound) = (core.consensus.membership(), |voter| is_faulty(voter) == Some(false));
    let can_be_replaced = || {
        let standing = core.mates.live(member, env);
        let is_only_full = standing.is_some_and(|standing| standing.disk_full) && !core.has_stalled();
        membership.has_majority(is_sound)
            || (standing.is_some_and(ReplicaHeartbeat::keeps_up)
                && membership.voters.iter().copied().any(is_sound))
            || (is_only_full && env.roster.has_room_outside(core.state.group()))
    };
    !env.hears(member) || (is_faulty(member) == Some(true) && can_be_replaced())
}
