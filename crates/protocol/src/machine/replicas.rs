//! The machine's replicas: how they come and go, and the pulse, log and checkpoint that they share.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::{Fact, GroupId, Level, Point};
use rightlink_wire::Op;

use super::assistant::{self, Assistant};
use super::identity::roll_call::RollCall;
use super::room::{self, FreshStart, Rebuilds, Scales};
use crate::admin::ReplicaStatus;
use crate::base::raft::Membership;
use crate::checkpoint::Checkpoints;
use crate::checkpoint::restart::RecoveredReplica;
use crate::env::{Context, Env, Network, Storage};
use crate::message::Message;
use crate::message::heartbeat::ReplicaHeartbeat;
use crate::message::identity::Seniority;
use crate::message::query::LeaderStatus;
use crate::ops::identity::recover;
use crate::persist::LogRecord;
use crate::replica::{Replica, TIME_TO_COMPARE};
use crate::roster::{Roster, Stage, is_roster_group};
use crate::state::GroupState;
use crate::storage::DiskRequest;
use crate::{MachineId, Moment, Time};

pub struct Replicas {
    by_group: BTreeMap<GroupId, Box<Replica>>,
    /// Dropped during this start. If one of these is wanted again, it is no longer new.
    dropped: BTreeSet<GroupId>,
    checkpoints: Checkpoints,
    started_at: Time,
    pub roll_call: RollCall,
    fresh_start: FreshStart,
    rebuilds: Rebuilds,
    pub scales: Scales,
    pub assistant: Option<Box<dyn Assistant>>,
}

impl Replicas {
    pub fn new(
        recovered: BTreeMap<GroupId, RecoveredReplica>,
        mut checkpoints: Checkpoints,
        env: &mut Env,
    ) -> Replicas {
        recovered.keys().for_each(|&group| checkpoints.remove_nodes(group, usize::MAX, env));
        let by_group: BTreeMap<_, _> = recovered
            .into_iter()
            .map(|(group, replica)| (group, Box::new(Replica::new(replica, env))))
            .collect();
        by_group.values().for_each(|replica| replica.spare_mark(&mut env.storage));
        let (dropped, roll_call, fresh_start, rebuilds, scales) = Default::default();
        let mut replicas = Replicas {
            by_group,
            dropped,
            checkpoints,
            started_at: env.now,
            roll_call,
            fresh_start,
            rebuilds,
            scales,
            assistant: None,
        };
        replicas.follow_roster(env);
        replicas
    }

    /// How good this process's title to the machine is, should a peer meet another.
    pub fn seniority(&self, env: &Context) -> Seniority {
        let incarnation = self.iter().filter_map(|replica| replica.incarnation(env.me)).max();
        let started = env.time_of_day.earlier_by(env.now - self.started_at);
        let is_proven = self.iter().any(Replica::is_proven);
        Seniority { incarnation, is_proven, age: Reverse((started, env.start)) }
    }

    pub fn get(&self, group: GroupId) -> Option<&Replica> {
        self.by_group.get(&group).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        self.by_group.get_mut(&group).map(Box::as_mut)
    }

    /// The replica of a group that still exists. One whose group was removed must hear nothing.
    pub fn active_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        self.get_mut(group).filter(|replica| !replica.is_halted())
    }

    pub fn active(&self) -> impl Iterator<Item = &Replica> {
        self.iter().filter(|replica| !replica.is_halted())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.by_group.values().map(Box::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.by_group.values_mut().map(Box::as_mut)
    }

    /// The replica that can serve a client's request at once, and whether it is the one that was named.
    pub fn leading_for(&mut self, named: Option<GroupId>, op: &Op) -> Option<(&mut Replica, bool)> {
        let point = op.point()?;
        let serves =
            |replica: &Replica| replica.leads() && replica.core().state.nodes.serves(Level::LEAF, point);
        // The leader checks the key in any case, and a route is nearly always right.
        match named.filter(|&group| self.get(group).is_some_and(Replica::leads)) {
            Some(group) => self.get_mut(group).map(|replica| (replica, true)),
            None => self.iter_mut().find(|replica| serves(replica)).map(|replica| (replica, false)),
        }
    }

    /// The newest that any replica here knows of the node at `point`.
    pub fn fact_about(&self, level: Level, point: Point<'_>) -> Option<Fact> {
        let nodes = self
            .active()
            .map(|replica| &replica.core().state.nodes)
            .filter(|nodes| nodes.serves(level, point));
        nodes
            .filter_map(|nodes| Some(nodes.serving(level, point)?.header.fact(nodes.group())))
            .max_by_key(Fact::link)
    }

    pub fn outlook(&self, group: GroupId, env: &Network) -> LeaderStatus {
        self.get(group).map_or(LeaderStatus::NoMajority, |replica| replica.outlook(env))
    }

    pub fn outlook_for_searches(&self, group: GroupId, env: &Network) -> LeaderStatus {
        self.get(group).map_or(LeaderStatus::NoMajority, |replica| replica.outlook_for_searches(env))
    }

    /// Tells the machine's searches of the leaders that its own replicas are in touch with or expect. Otherwise it would go
    /// on refusing the keys of a group that is back, until its next round of questions.
    pub fn report_sought_leaders(&self, env: &mut Network) {
        for (&group, replica) in &self.by_group {
            if env.leader_cache.is_seeking(group)
                && let outlook @ (LeaderStatus::Leading | LeaderStatus::Following(_) | LeaderStatus::Electing) =
                    replica.outlook_for_searches(env)
            {
                env.leader_cache.hear(group, env.cx.me, outlook, env.cx.now, &env.cx.roster);
            }
        }
    }

    /// Returns the replica that leads the most requests.
    pub fn busiest_leader(&self, env: &Network) -> Option<&Replica> {
        let rate = |replica: &Replica| {
            env.load.loads.get(replica.core().state.group()).map_or(0.0, |load| load.rate)
        };
        self.iter().filter(|replica| replica.leads()).max_by(|a, b| rate(a).total_cmp(&rate(b)))
    }

    /// Whether this machine has replicas, and not one of them hears a majority.
    pub fn has_no_majority(&self, env: &Network) -> bool {
        self.active().next().is_some()
            && self.active().all(|replica| replica.outlook(env) == LeaderStatus::NoMajority)
    }

    /// Counts the replicas that neither lead nor hear a leader.
    pub fn count_leaderless(&self, env: &Network) -> usize {
        let is_led = |outlook| matches!(outlook, LeaderStatus::Leading | LeaderStatus::Following(_));
        self.active().filter(|replica| !is_led(replica.outlook(env))).count()
    }

    /// Whether this machine is a poor judge of the groups that do not answer it. A mate that has run late is taken for alive for
    /// seconds, and a search gives up sooner than that. So only one that was heard just now shows that the network works.
    pub fn may_be_cut_off(&self, env: &Network) -> bool {
        let is_heard = |id| id == env.me || env.peers.heard_within(env.peers.silence(), env.now, id);
        let is_in_touch = |replica: &Replica| match replica.outlook(env) {
            LeaderStatus::NoMajority => false,
            LeaderStatus::Following(leader) => is_heard(leader),
            _ => replica.core().consensus.membership().has_majority(is_heard),
        };
        self.active().next().is_some() && !self.active().any(is_in_touch)
    }

    /// Whether the roster is up to date, and enough sound members of each group have answered to rebuild its replica here.
    pub fn are_held_elsewhere(&self, env: &Env) -> bool {
        let is_roster_known =
            !env.identity.roster_check.is_pending() && !env.identity.roster_check.awaits_callers();
        is_roster_known && self.iter().all(Replica::has_word_of_mates)
    }

    /// The group's state, if this machine leads it and has applied all that came before its term.
    pub fn current_state(&self, group: GroupId, env: &Network) -> Result<&GroupState, LeaderStatus> {
        match (self.outlook(group, env), self.get(group).map(Replica::core)) {
            (LeaderStatus::Leading, Some(core)) if core.is_current() => Ok(&core.state),
            (outlook, _) => Err(outlook),
        }
    }

    pub fn current_states(&self, env: &Network) -> Vec<&GroupState> {
        self.by_group.keys().filter_map(|&group| self.current_state(group, env).ok()).collect()
    }

    pub fn newer_roster(&self, env: &Context) -> Option<Roster> {
        let roster = self.get(env.roster.home())?.core().state.ledger.roster.as_ref();
        roster.filter(|roster| roster.edition > env.roster.edition).cloned()
    }

    /// Whether the roster's group can have committed nothing that is not applied here. That holds only while the group
    /// has at most two voters, so that it commits nothing without this machine's log.
    pub fn has_applied_every_edition(&self, env: &Context) -> bool {
        self.get(env.roster.home()).map(|replica| &replica.core().consensus).is_some_and(|consensus| {
            consensus.membership().voters.contains(&env.me)
                && consensus.applied().index >= consensus.last().index
        })
    }

    /// Makes sure that there is a replica of each group in which the roster lists this machine, and halts
    /// those of groups that it has removed. Each learns the claims that the roster has recorded.
    pub fn follow_roster(&mut self, env: &mut Env) {
        let roster = env.roster.clone();
        let removed = self.by_group.iter_mut().filter(|(group, _)| roster.has_removed_group(**group));
        removed.for_each(|(_, replica)| replica.halt(env));
        for (&group, entry) in &roster.groups {
            if entry.members.contains(&env.me) {
                self.ensure(group, env);
            }
            if let Some(replica) = self.active_mut(group) {
                replica.handle_vouched_claims(&entry.vouched, env);
            }
        }
    }

    /// The one way in which a replica comes to be. It starts empty and unproven, as if its disk had been
    /// wiped, unless the roster names this very start as one of the group's founders.
    fn ensure(&mut self, group: GroupId, env: &mut Env) {
        if self.by_group.contains_key(&group) {
            return;
        }
        // The rows of a new replica have the same keys as those of one that was dropped.
        self.checkpoints.remove_nodes(group, usize::MAX, env);
        let mut replica = RecoveredReplica::empty(group, &env.roster.settings);
        let founders = env.roster.groups.get(&group).map_or(&[][..], |entry| &entry.founders);
        let founded_as = founders.iter().find(|(founder, _)| *founder == env.me).map(|&(_, start)| start);
        // The roster group begins with the first roster, so only a machine that still has that can found it.
        let has_first_state = !is_roster_group(group) || env.roster.is_first_of_era();
        // A later start may be on a copy of the disk, and a lone founder has no other voter to keep the two from both
        // leading. A group that is being added can be given up instead, and another made.
        let is_optional = env.roster.groups.get(&group).is_some_and(|entry| entry.stage == Stage::Unborn);
        // The founders stay listed until the first move ends. During that move, an earlier start may have dropped this replica.
        let is_moving = env.roster.groups.get(&group).is_some_and(|entry| entry.reseating.is_some());
        let may_resume = !is_optional && (!is_moving || is_roster_group(group));
        if founded_as
            .is_some_and(|start| start == env.start || (may_resume && self.checkpoints.has_run_as(start)))
            && has_first_state
            && !self.dropped.contains(&group)
        {
            let voters = founders.iter().map(|&(founder, _)| founder).collect();
            let membership = Membership { voters, generation: 1, ..Membership::default() };
            let roster = is_roster_group(group).then(|| Box::new((*env.roster).clone()));
            env.storage.log.append(&LogRecord::Founded {
                group,
                membership: membership.clone(),
                roster: roster.clone(),
            });
            replica.found(membership, roster);
            let format = env.roster.groups[&group].ext.first_format;
            env.storage.log.append(&LogRecord::FirstFormat { group, format });
            replica.state.ledger.ext.activate(format);
            // In a later start, this disk may be a copy from before the group was founded.
            replica.proven = founded_as == Some(env.start);
        }
        let replica = Replica::new(replica, env);
        // A replica that this process has dropped may have promised things since the mark was found.
        if !self.dropped.contains(&group) {
            replica.spare_mark(&mut env.storage);
        }
        self.by_group.insert(group, Box::new(replica));
    }

    /// Takes an operator's word that the computer has only restarted.
    ///
    /// A replica that was dropped and made again has forgotten its promises
    /// on a perfect disk, and a member that missed its removal may still count it as a voter. It cannot be told
    /// from one that was wiped, so neither is covered.
    pub fn vouch(&mut self, now: Time) {
        self.iter_mut().filter(|replica| !replica.is_forgetful()).for_each(|replica| replica.vouch(now));
    }

    pub fn handle_pulse(&mut self, from: MachineId, standings: Vec<ReplicaHeartbeat>, env: &mut Env) {
        for standing in standings {
            if standing.is_summons() && !env.roster.has_removed_group(standing.group) {
                self.ensure(standing.group, env);
            }
            if let Some(replica) = self.active_mut(standing.group) {
                replica.handle_standing(from, standing, env);
            }
        }
    }

    /// If it `spares_followers`, it leaves out the mates that neither lead nor follow this machine in any group.
    pub fn pulse(&self, spares_followers: bool, env: &mut Env) {
        let mut pulses: BTreeMap<MachineId, Vec<ReplicaHeartbeat>> = BTreeMap::new();
        for replica in self.active() {
            for mate in replica.mates(env) {
                pulses.entry(mate).or_default().push(replica.standing_for(mate, env));
            }
        }
        if spares_followers {
            let leader_of = |group| self.get(group).and_then(|replica| replica.core().consensus.leader());
            pulses.retain(|&mate, standings| {
                standings.iter().any(|standing| standing.leads || leader_of(standing.group) == Some(mate))
            });
        }
        for (mate, standings) in pulses {
            let mut vitals = env.net.health.vitals_for(mate, env.clock.latest_time(env.now));
            vitals.ext.session_bytes = env.load.session_memory.report(&env.limits);
            vitals.ext.is_quiescent = env.peers.lateness.is_quiescent();
            env.send(mate, Message::Heartbeat(standings));
            env.send(mate, Message::MachineHeartbeat(vitals));
        }
    }

    pub fn handle_restart(&mut self, peer: MachineId, env: &mut Network) {
        env.heartbeat_now = true;
        self.iter_mut().for_each(|replica| replica.handle_restart(peer, env));
    }

    pub fn handle_link_closed(&mut self, peer: MachineId, env: &mut Network) {
        self.iter_mut().for_each(|replica| replica.handle_link_closed(peer, env));
    }

    pub fn handle_logged(&mut self, storage: &Storage) {
        self.iter_mut().for_each(|replica| replica.handle_logged(storage));
    }

    pub fn handle_checkpoint_durable(&mut self, env: &mut Env) {
        self.checkpoints.handle_durable();
        env.storage.log.handle_checkpoint_durable();
        self.iter_mut().for_each(|replica| replica.handle_checkpoint_durable(env));
    }

    /// The groups of which this machine may hold writes that the cluster lacks.
    pub fn unsalvaged(&self, env: &Network) -> impl Iterator<Item = GroupId> {
        self.by_group.iter().filter(|(_, replica)| replica.is_unsalvaged(env)).map(|(&group, _)| group)
    }

    /// The replicas that operators are told of. Most stashes go within moments, and need nobody.
    pub fn shown(&self, env: &Network) -> impl Iterator<Item = &Replica> {
        self.iter().filter(|replica| !replica.is_stash() || replica.is_unsalvaged(env))
    }

    pub fn statuses(&self, env: &Env) -> Vec<ReplicaStatus> {
        self.shown(env).map(|replica| replica.status(env)).collect()
    }

    /// Brings the replica of a lost group up to date from the stashes, before a recovery reads it.
    pub fn prepare_salvage(&mut self, group: GroupId, env: &mut Env) {
        if env.roster.is_salvaging(group) && self.get_mut(group).is_some_and(|own| own.begin_salvage(env)) {
            let later = Vec::from_iter(self.iter().flat_map(|stash| {
                stash.leaves_later_than(&self.by_group[&group]).map(|leaf| (leaf.clone(), stash.lineage()))
            }));
            let state = self.get_mut(group).expect("it was just seen").state_mut();
            for (leaf, lineage) in later {
                recover::lay_over(&leaf, &mut state.nodes);
                if lineage != state.ledger.ext.descent.lineage() && env.format() >= crate::Format::V10 {
                    state.ledger.ext.descent.forget();
                }
            }
        }
    }

    /// Destroys a replica.
    pub fn drop_replica(&mut self, group: GroupId, env: &mut Env) {
        let replica = self.by_group.remove(&group).expect("the machine has the replica");
        env.storage.log.append(&LogRecord::Dropped { group });
        self.checkpoints.remove_group(replica.into_state(), env);
        env.moments |= Moment::ReplicaDropped;
        self.dropped.insert(group);
        self.dropped.retain(|&group| !env.roster.has_removed_group(group));
    }

    /// Drops the replicas of which all is known to be elsewhere.
    fn drop_needless(&mut self, env: &mut Env) {
        // Only the roster says that such a replica's records went elsewhere, and that may have been long ago.
        let has_remains = |replica: &Replica| replica.is_halted() && replica.may_hold_records();
        // It has nobody left to be compared with, so the machine's other replicas must show whose history it has.
        if self.active().any(Replica::is_kept) {
            self.iter_mut()
                .filter(|replica| has_remains(replica))
                .for_each(|replica| replica.keep(&mut env.storage));
        }
        let is_compared = env.now - self.started_at >= TIME_TO_COMPARE;
        // A machine that has been removed can make no search.
        let is_removed = env.roster.has_removed_machine(env.me);
        let needs_roll_call = |replica: &Replica| is_removed || (replica.is_halted() && !replica.is_stash());
        let needs_owners =
            |replica: &Replica, env: &Env| has_remains(replica) || replica.may_hold_departed_leaves(env);
        let is_wanted = self.iter().any(|replica| {
            needs_roll_call(replica) && needs_owners(replica, env) && replica.is_dismissed(env)
        });
        let all_are_led = self.roll_call.tick(is_wanted && env.roster.recovery().is_none(), |_| true, env);
        let mut fresh_start = std::mem::take(&mut self.fresh_start);
        let (given_up, mut doomed) = (fresh_start.tick(self, env), Vec::new());
        self.fresh_start = fresh_start;
        for (&group, replica) in &mut self.by_group {
            let is_dismissed = replica.is_dismissed(env) || given_up == Some(group);
            let must_wait = is_dismissed && needs_owners(replica, env);
            let has_owners = replica.check_owners(must_wait && !needs_roll_call(replica), env) || all_are_led;
            let may_go = !must_wait || (has_owners && (is_compared || !replica.is_halted()));
            if (if is_dismissed { may_go } else { replica.needs_rebuilding(env) })
                && replica.prepare_to_be_dropped(env)
            {
                doomed.push(group);
            }
        }
        for group in doomed {
            let is_rebuilt = !self.by_group[&group].is_dismissed(env);
            self.drop_replica(group, env);
            if is_rebuilt {
                self.ensure(group, env);
            }
        }
        if env.now - self.started_at >= env.limits.set_aside_after {
            self.set_aside_kept(env);
        }
    }

    fn set_aside_kept(&mut self, env: &mut Env) {
        let mut rebuilds = std::mem::take(&mut self.rebuilds);
        while let Some(group) = rebuilds.tick(env.now - self.started_at, self, env) {
            self.get_mut(group).expect("it was just seen").begin_setting_aside(env);
        }
        self.rebuilds = rebuilds;
        let done =
            self.by_group.iter_mut().filter_map(|(&group, replica)| replica.set_aside(env).then_some(group));
        for group in Vec::from_iter(done) {
            self.drop_replica(group, env);
            self.follow_roster(env);
        }
    }

    /// Keeps all groups' notes of removals to a quarter of the memory for metadata, and returns what they take. Deletes add them,
    /// and are not refused for lack of memory.
    fn bound_removal_notes(&mut self, env: &Env) -> usize {
        let memory = |replica: &Replica| replica.core().state.ledger.ext.removals.memory();
        let bytes: usize = self.iter().map(memory).sum();
        if bytes as u64 > env.storage.cache.metadata(&env.limits).limit_bytes / 4
            && let Some(largest) = self.iter_mut().max_by_key(|replica| memory(replica))
        {
            largest.shrink_removal_notes();
        }
        bytes
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.drop_needless(env);
        let of_notes = self.bound_removal_notes(env);
        let bytes = self.iter().map(|replica| replica.core().state.nodes.total().bytes).sum();
        let nodes = || self.iter().map(|replica| &replica.core().state.nodes);
        let of_pages = env.storage.pages.metadata_bytes_beyond(nodes().map(|nodes| nodes.leaf_count()).sum());
        env.storage.cache.handle_metadata(
            nodes().map(|nodes| nodes.metadata_bytes()).sum::<usize>() + of_pages + of_notes,
        );
        env.storage.cache.handle_uppers(nodes().map(|nodes| nodes.upper_bytes()).sum());
        env.storage.pages.keeps_uppers = env.storage.cache.has_room_for_uppers();
        let session_bytes = self.iter().map(|replica| replica.core().state.ledger.sessions.total_bytes());
        env.net.load.session_memory.tick(session_bytes.sum(), env.now);
        env.health.is_nearly_full = room::is_nearly_full(env);
        let weight = room::weight_of_bytes(self, env);
        env.net.load.gauge.tick(
            env.net.cx.now,
            (bytes, weight),
            env.net.cx.me,
            &env.net.load.loads,
            &env.net.cx.limits,
        );
        env.load.gauge.burden.bytes *= env.roster.scale_of(env.me) as f32;
        env.load.gauge.burden.rate = env.load.loads.rate_of(env.me);
        env.net.load.cadence.tick(env.net.load.gauge.burden.rate);
        self.iter_mut().filter(|replica| !replica.is_halted()).for_each(|replica| replica.tick(env));
    }

    pub fn poll(&mut self, env: &mut Env, mut announce: impl FnMut(Fact)) {
        let uptime = env.now - self.started_at;
        assistant::poll_replicas(&mut self.by_group, self.assistant.as_deref_mut(), env);
        for replica in self.iter_mut() {
            if replica.core().state.nodes.has_news() && replica.may_announce(uptime, env) {
                replica.state_mut().nodes.take_news().into_iter().for_each(&mut announce);
            }
        }
    }

    /// Whether the store still has nodes of a replica that was dropped.
    pub fn is_dropping(&self) -> bool {
        self.checkpoints.is_dropping()
    }

    /// Hands the disk all that has gathered for it, and keeps the cache within its bound.
    pub fn persist(&mut self, awaits_checkpoint: bool, env: &mut Env, mut request: impl FnMut(DiskRequest)) {
        for stash in self.iter_mut().flat_map(Replica::take_stashes).collect::<Vec<_>>() {
            let (number, replica) = stash.into_replica(|number| self.by_group.contains_key(&number), env);
            self.checkpoints.remove_nodes(number, usize::MAX, env);
            self.by_group.insert(number, Box::new(replica));
        }
        let groups = |is_listed: fn(&Replica) -> bool| {
            self.by_group.iter().filter(|(_, replica)| is_listed(replica)).map(|(&group, _)| group).collect()
        };
        if let Some(mut batch) = env.storage.log.seal(env.now, env.start, || groups(Replica::is_proven)) {
            batch.mark.watermarked = groups(Replica::has_only_watermark);
            let directory = env.directory_format();
            batch.mark.pledge = env.identity.elector.pledge(batch.seq, &env.net.cx.roster, directory);
            if env.identity.twins.is_replaced() {
                // It has probably been replaced in its other groups too. A next start that took part in those would
                // be fenced and exit again, whereas one that asks first catches up.
                batch.mark = batch.mark.into_watermarked();
            }
            request(DiskRequest::Append(batch));
        }
        let redo_logs = self.iter().filter(|replica| !replica.core().state.nodes.redo().is_empty()).count();
        self.by_group.values_mut().for_each(|replica| replica.gather(&mut self.checkpoints, redo_logs, env));
        self.checkpoints.gather_dropped(env);
        let mut is_awaited = awaits_checkpoint || self.iter().any(Replica::awaits_checkpoint);
        if self.checkpoints.are_copies_due(env) {
            let states = self.by_group.values().map(|replica| &replica.core().state);
            let copies = states.filter(|state| state.staged.progress().is_some());
            if copies.clone().all(|state| state.staged.may_save_alone()) {
                request(self.checkpoints.save_copies(copies.map(GroupState::group), &mut env.storage));
            } else {
                is_awaited = true;
            }
        }
        let changed_nodes = self.iter().map(|replica| replica.core().state.nodes.unsaved_count()).sum();
        self.checkpoints.note_backlog(changed_nodes, &mut env.storage);
        if self.checkpoints.is_due(changed_nodes, is_awaited, env)
            && !self.checkpoints.defers(changed_nodes, env)
        {
            request(self.checkpoints.take(env, |checkpoint, env| {
                self.by_group
                    .values_mut()
                    .for_each(|replica| replica.checkpoint(checkpoint, &mut env.storage));
            }));
        }
        env.storage.pages.poll(env.limits.stage_bytes, request);
        let keeps_uppers = env.storage.pages.keeps_uppers;
        env.storage.cache.trim(|group, low| self.get_mut(group)?.state_mut().nodes.evict(low, keeps_uppers));
    }
}
