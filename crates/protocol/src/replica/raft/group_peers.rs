//! What a replica knows of the others in its group, from their pulses.

use std::collections::BTreeMap;
use std::time::Duration;

use super::keeping_up::KeepingUp;
use crate::admin::is_far_behind;
use crate::base::condition::Condition;
use crate::base::dated::TimeOfDay;
use crate::env::{Context, Env, Network};
use crate::message::heartbeat::{RejoinPhase, ReplicaHeartbeat, ReplicaHeartbeatExt};
use crate::persist::SWAMPED;
use crate::replica::Core;
use crate::replica::leaves::history_room;
use crate::replica::overload::background;
use crate::{ClockReading, Index, MachineId, Retention, Time};

/// A machine that is heard from but no longer mentions the group has dropped its replica.
const STANDING_LIFE: Duration = Duration::from_secs(1);

impl ReplicaHeartbeat {
    pub(crate) fn new(
        core: &Core,
        ability: RejoinPhase,
        leads_in_vain: bool,
        mate: MachineId,
        env: &Env,
    ) -> ReplicaHeartbeat {
        let consensus = &core.consensus;
        let counts_you = consensus.membership().includes(mate);
        let theirs = core.mates.standings.get(&mate).map(|(standing, _)| standing);
        let is_other_history = |theirs: &&ReplicaHeartbeat| {
            consensus.has_forked_from(theirs.applied) || core.incarnations.is_foreign(theirs.incarnations)
        };
        ReplicaHeartbeat {
            group: core.state.group(),
            incarnations: core.incarnations.digest(),
            term: consensus.term(),
            leads: consensus.leads(),
            ability,
            committed: consensus.committed(),
            applied: consensus.applied_prefix(),
            bytes: core.state.nodes.total().bytes as u64,
            refutes: theirs.filter(is_other_history).map(|theirs| theirs.applied),
            condition: env.health.condition(env.now),
            is_prompt: env.health.is_prompt(env.now),
            disk_slow: env.health.is_disk_slow(),
            disk_full: env.health.disk_full,
            log_full: env.storage.log.room.is_low(),
            has_damaged_pages: !env.storage.pages.damaged().is_empty(),
            sync_time: env.storage.log.sync_time(env.now),
            time_of_day: env.time_of_day,
            burden: env.load.gauge.burden,
            generation: consensus.membership().generation,
            counts_you,
            has_kept: consensus.has_kept_membership(&env.storage.log),
            dismisses_you: consensus.leads() && !counts_you && core.mates.have_kept_membership(core, env),
            has_hung_log: env.health.has_hung_log(),
            leads_in_vain,
            memory_full: env.storage.cache.metadata(&env.limits).is_at_limit(),
            has_tried_disk: true,
            store_full: !env.storage.log.room.store_takes(0),
            ext: ReplicaHeartbeatExt {
                lags_in_layouts: env.now < env.storage.pages.layouts_lag_until,
                needs_pause: background::needs_pause(env),
                is_queueing: env.format() >= crate::Format::V11
                    && env.load.gauge.is_queueing(env.now, &env.limits),
                is_history_at_risk: env.format() >= crate::Format::V11
                    && history_room::is_nearly_used_up(env),
                is_nearly_full: env.health.is_nearly_full,
                ..Default::default()
            },
        }
    }

    /// Whether the sender can be expected to write what it is sent, and to stay.
    pub(crate) fn keeps_up(&self) -> bool {
        !self.disk_full && !self.disk_slow && self.condition != Condition::Stopping
    }

    /// Whether the sender's disk would sync a vote soon, however slow its network or its processor is.
    pub(crate) fn has_prompt_disk(&self) -> bool {
        self.keeps_up() && self.sync_time < SWAMPED
    }

    /// Whether the group's leader expects the receiver to have a replica.
    pub fn is_summons(&self) -> bool {
        self.leads && self.counts_you
    }
}

/// Why a group can expire nothing just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoHorizon {
    TooFewClocks,
    ClocksDisagree,
}

#[derive(Default)]
pub struct GroupPeers {
    standings: BTreeMap<MachineId, (ReplicaHeartbeat, Time)>,
    keeping_up: KeepingUp,
}

impl GroupPeers {
    pub fn hear(&mut self, from: MachineId, standing: ReplicaHeartbeat, now: Time) {
        self.standings.insert(from, (standing, now));
    }

    pub fn forget(&mut self, machine: MachineId) {
        self.standings.remove(&machine);
    }

    /// Forgets the mates that have fallen silent, and compares the others with what this replica has `applied`.
    pub fn tick(&mut self, applied: Index, env: &Network) {
        self.standings
            .retain(|&mate, (_, heard_at)| env.now - *heard_at < STANDING_LIFE + env.peers.slack_with(mate));
        let furthest = self.standings.values().map(|(mate, _)| mate.applied.index).max();
        self.keeping_up.tick(applied, furthest, env.now);
    }

    /// The standing of a mate that is in touch.
    pub fn live(&self, machine: MachineId, env: &Network) -> Option<&ReplicaHeartbeat> {
        let (standing, _) = self.standings.get(&machine)?;
        env.hears(machine).then_some(standing)
    }

    /// The mates that are in touch and say that they lead, with a membership of this generation or a later one.
    pub fn live_leaders(&self, generation: u64, env: &Network) -> impl Iterator<Item = &ReplicaHeartbeat> {
        let live = self.standings.keys().filter_map(|&mate| self.live(mate, env));
        live.filter(move |standing| standing.leads && standing.generation >= generation)
    }

    /// Whether this replica is far behind some mate. A pulse is never newer than the truth, so it errs only toward no.
    pub fn are_far_ahead(&self, core: &Core, now: Time) -> bool {
        let (applied, bytes) = (core.consensus.applied().index, core.state.nodes.total().bytes as u64);
        self.standings.values().any(|(mate, _)| {
            is_far_behind(mate.applied.index.0.saturating_sub(applied.0), mate.bytes.saturating_sub(bytes))
                || self.keeping_up.has_fallen_behind(applied, mate.applied.index, now)
        })
    }

    /// Whether this replica would be smaller if it had the state of `mate`.
    pub fn is_smaller(&self, mate: MachineId, core: &Core, env: &Network) -> bool {
        self.live(mate, env).is_some_and(|mate| mate.bytes < core.state.nodes.total().bytes as u64)
    }

    /// Whether some mate that is in touch has a full disk.
    pub fn is_any_full(&self, env: &Network) -> bool {
        self.standings.keys().filter_map(|&mate| self.live(mate, env)).any(|mate| mate.disk_full)
    }

    /// Whether some mate that is in touch is about to drop the history of snapshots.
    pub fn is_any_history_at_risk(&self, env: &Network) -> bool {
        self.standings.keys().filter_map(|&mate| self.live(mate, env)).any(|mate| mate.ext.is_history_at_risk)
    }

    /// Whether this machine or another member should be given no more records for the sake of balance.
    pub fn is_any_nearly_full(&self, core: &Core, env: &Network) -> bool {
        let mut mates =
            env.roster.members_of(core.state.group()).iter().filter_map(|&member| self.live(member, env));
        env.health.is_nearly_full || mates.any(|mate| mate.ext.is_nearly_full)
    }

    /// Whether some mate with a sound disk needs a pause in sealing.
    pub fn lags_any_in_layouts(&self, env: &Network) -> bool {
        let mut mates = self.standings.keys().filter_map(|&mate| self.live(mate, env));
        mates.any(|mate| mate.ext.lags_in_layouts && mate.keeps_up())
    }

    /// False if full disks are what keeps the group from a majority. A silent voter is no help then.
    pub fn majority_has_room(&self, core: &Core, env: &Network) -> bool {
        self.majority_is_not(env.health.disk_full, |mate| mate.disk_full, core, env)
    }

    /// Likewise of full logs.
    pub fn majority_can_log(&self, core: &Core, env: &Env) -> bool {
        self.majority_is_not(env.storage.log.room.is_low(), |mate| mate.log_full, core, env)
    }

    /// Likewise of stores that have no room for tombstones.
    pub fn majority_can_store(&self, core: &Core, env: &Env) -> bool {
        self.majority_is_not(!env.storage.log.room.store_takes(0), |mate| mate.store_full, core, env)
    }

    /// Likewise of hung logs.
    pub fn majority_can_sync(&self, core: &Core, env: &Network) -> bool {
        self.majority_is_not(env.health.has_hung_log(), |mate| mate.has_hung_log, core, env)
    }

    fn majority_is_not(
        &self,
        am_full: bool,
        says_full: fn(&ReplicaHeartbeat) -> bool,
        core: &Core,
        env: &Network,
    ) -> bool {
        let is_full =
            |voter| if voter == env.me { Some(am_full) } else { self.live(voter, env).map(says_full) };
        let membership = core.consensus.membership();
        membership.voters.iter().all(|&voter| is_full(voter) != Some(true))
            || membership.has_majority(|voter| is_full(voter) == Some(false))
    }

    /// Whether every member that is in touch has the memory for more leaves. A majority is not enough, since the others
    /// must apply whatever it commits.
    pub fn all_have_memory(&self, core: &Core, env: &Env) -> bool {
        let is_full = |member| self.live(member, env).is_some_and(|mate| mate.memory_full);
        !env.storage.cache.metadata(&env.limits).is_at_limit()
            && !core.consensus.membership().members().any(is_full)
    }

    /// Whether some mate is in touch, follows the log and has met no damaged page, and so can be expected to repair any leaf.
    pub fn has_sound_copy(&self, core: &Core, env: &Network) -> bool {
        core.consensus.membership().members().any(|member| {
            self.live(member, env).is_some_and(|mate| !mate.has_damaged_pages && !mate.shows_fork(core))
                && !core.consensus.needs_snapshot(member)
        })
    }

    /// How long the quickest majority that is in touch takes to sync a record and say so. Zero if there is no majority.
    pub fn majority_latency(&self, core: &Core, env: &Env) -> Duration {
        let latency = |&voter: &MachineId| match self.live(voter, env) {
            _ if voter == env.me => Some(env.storage.log.sync_time(env.now)),
            mate => mate.map(|mate| mate.sync_time + env.health.round_trip(voter)),
        };
        let membership = core.consensus.membership();
        let mut latencies: Vec<_> = membership.voters.iter().filter_map(latency).collect();
        latencies.sort_unstable();
        latencies.get(membership.majority() - 1).copied().unwrap_or_default()
    }

    /// Whether a majority, without this replica, is in touch and keeping up.
    pub fn majority_is_well(&self, core: &Core, env: &Network) -> bool {
        core.consensus
            .membership()
            .has_majority(|voter| self.live(voter, env).is_some_and(ReplicaHeartbeat::keeps_up))
    }

    /// Whether a majority, without this replica, can commit entries.
    pub fn majority_can_commit(&self, core: &Core, env: &Network) -> bool {
        let can_commit = |mate: &ReplicaHeartbeat| mate.ability == RejoinPhase::Proven && mate.keeps_up();
        core.consensus.membership().has_majority(|voter| self.live(voter, env).is_some_and(can_commit))
    }

    /// Everyone who is in the group by its log or by the roster, or who believes that it is.
    pub fn all(&self, core: &Core, env: &Context) -> Vec<MachineId> {
        let listed = env.roster.members_of(core.state.group()).iter().copied();
        let mut all: Vec<_> = core
            .consensus
            .membership()
            .members()
            .chain(listed)
            .chain(self.standings.keys().copied())
            .collect();
        all.sort_unstable();
        all.dedup();
        all.retain(|&machine| machine != env.me);
        all
    }

    /// Returns the time of day that a member last reported, if it is in touch.
    fn clock_of(&self, member: MachineId, env: &Network) -> Option<TimeOfDay> {
        if member == env.me { Some(env.time_of_day) } else { Some(self.live(member, env)?.time_of_day) }
    }

    /// Returns the earliest and the latest of the clocks of the voters in touch. No vote says which of them is true.
    pub fn span_of_clocks(&self, core: &Core, env: &Env) -> [TimeOfDay; 2] {
        let voters = core.consensus.membership().voters.iter();
        let readings = voters.filter_map(|&voter| self.clock_of(voter, env));
        [readings.clone().min(), readings.max()].map(|time| time.unwrap_or(env.time_of_day))
    }

    /// Returns the time before which the group's records have expired, by the slowest clock of the voters in touch.
    /// That clock, and those of a majority, must agree with the time that has elapsed. A delayed pulse only makes
    /// the result earlier.
    pub fn horizon(&self, retention: &Retention, core: &Core, env: &Network) -> Result<TimeOfDay, NoHorizon> {
        let (membership, elapsed) = (core.consensus.membership(), env.clock.read(env.now));
        let reading = |voter| self.clock_of(voter, env);
        if !membership.has_majority(|voter| reading(voter).is_some()) {
            return Err(NoHorizon::TooFewClocks);
        }
        let horizon = |time_of_day| retention.horizon(ClockReading { time_of_day, elapsed });
        // Clocks that are far ahead are no witnesses, or one that is only a little ahead would decide alone.
        let is_witnessed = membership.has_majority(|voter| reading(voter).and_then(horizon).is_some());
        let earliest = membership.voters.iter().filter_map(|&voter| reading(voter)).min();
        earliest.and_then(horizon).filter(|_| is_witnessed).ok_or(NoHorizon::ClocksDisagree)
    }

    /// No member will ever need the log up to here.
    pub fn committed_by_all(&self, core: &Core, env: &Context) -> Index {
        let others = core.consensus.membership().members().filter(|&member| member != env.me);
        let committed =
            |member| self.standings.get(&member).map_or(Index(0), |(standing, _)| standing.committed);
        others.map(committed).min().unwrap_or(core.consensus.committed())
    }

    /// Does the same, but leaves out the members that the log has outrun. They will copy the group, and no more of it is of use to them.
    pub fn committed_within_log(&self, core: &Core, env: &Context) -> Index {
        let (consensus, base) = (&core.consensus, core.consensus.base().index);
        let needed_after = |member| {
            let committed = self.standings.get(&member).map_or(Index(0), |(standing, _)| standing.committed);
            (committed >= base || (consensus.leads() && !consensus.needs_snapshot(member)))
                .then_some(committed)
        };
        let others = consensus.membership().members().filter(|&member| member != env.me);
        others.filter_map(needed_after).min().unwrap_or(consensus.committed())
    }

    /// Returns the least of `index` and what the replicas in touch have applied, whether they are members or not.
    pub fn least_applied(&self, index: Index) -> Index {
        self.standings.values().map(|(standing, _)| standing.applied.index).fold(index, Index::min)
    }

    /// Whether every majority includes a voter that knows the membership to be committed. Until then an
    /// election may still be counted by the last one, and fail for want of a member that has left.
    pub fn have_kept_membership(&self, core: &Core, env: &Env) -> bool {
        let membership = core.consensus.membership();
        membership.has_majority(|voter| match self.standings.get(&voter) {
            _ if voter == env.me => core.consensus.has_kept_membership(&env.storage.log),
            mate => mate.is_some_and(|(mate, _)| mate.has_kept && mate.generation >= membership.generation),
        })
    }

    /// Whether a leader has settled on a membership without this replica, no older than any that it knows.
    pub fn dismiss(&self, core: &Core, env: &Network) -> bool {
        let known = core.consensus.membership().generation;
        let mut live = self.standings.keys().filter_map(|&mate| self.live(mate, env));
        live.any(|standing| standing.dismisses_you && standing.generation >= known)
    }
}
