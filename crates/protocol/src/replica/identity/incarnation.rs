//! Rule 12: of all the processes that have run as one machine, only the latest counts in a group.
//!
//! A machine is known by its address, so several processes may answer to its number: a replacement and the hung
//! process that it replaced, or a disk and a copy of it. Were both to count, one could acknowledge a write and the
//! other elect a leader without it.
//!
//! An *incarnation* is the right to act as a machine in one group. A restart inherits it if the mark, or a
//! [trusted](super::trust) watermark, shows that it follows the process which held it. Any other process claims a higher
//! one, which fences all before it:
//!
//! 1. Each replica keeps a durable map of the highest incarnation that it knows of each member.
//! 2. Every message between replicas carries a digest of the sender's map. If the receiver's differs, it drops the
//!    message, and the two exchange and merge their maps. So a process that was replaced can work only with
//!    replicas that do not know it, and learns of it from the first that does.
//! 3. The claim is a step of [`super::rejoin`], whose witnesses report only once they cannot forget it. So
//!    every other voter, or the [proven half](super::proven_half), has recorded a claim before the claimant counts.
//!
//! A claim's number is one more than the highest that every voter has recorded, and two claims of one number fence each
//! other. So a process that hangs just before its claim, is replaced, and is then vouched for cannot outrank its replacement.
//!
//! A process claims only when nothing else stands between it and its proof. One that starts on an empty disk while
//! the group has no sound majority therefore changes nothing, and the real disk can still return. Nor does its
//! report help another claimant, which the real disk would not know of: the two would be more than a group of three tolerates.
//!
//! The claims of [another history](super::fork) say nothing about the processes of this one. So two replicas exchange
//! heartbeats before maps, and if those show a fork, each takes only a claim that the other's present process has made.
//!
//! Two histories may also differ in their claims alone. No voter that has recorded a claim forgets it, unless it goes back to
//! an image and is vouched for. So a replica whose log has [leapt](crate::Term::after_leap) takes a map for another history's
//! if its sender's log may lack the leap, and it has unknown claims for a majority, by processes that are gone.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use super::rejoin::Rejoin;
use super::trust::Trust;
use crate::base::identity::incarnation::{Claim, Incarnation, IncarnationDigest, IncarnationMap};
use crate::base::planted::planted;
use crate::base::raft::Position;
use crate::cluster::identity::twins::Eviction;
use crate::consensus::Consensus;
use crate::env::{Env, Network, Storage};
use crate::message::Message;
use crate::message::heartbeat::{RejoinPhase, ReplicaHeartbeat};
use crate::message::replica::ReplicaMessage;
use crate::persist::LogRecord;
use crate::replica::Replica;
use crate::storage::LogSeq;
use crate::{Index, MachineId, Moment};

/// Whether this process holds the incarnation that the map shows for its own machine.
enum Tenure {
    Unclaimed,
    /// It has logged this claim in this batch. Nobody hears of the claim before that is synced, since a disk that
    /// does not know its machine's latest incarnation is taken to have lost data.
    Claiming(IncarnationMap, LogSeq),
    Held,
}

/// One replica's map, and its own place in it.
pub struct Incarnations {
    map: IncarnationMap,
    digest: IncarnationDigest,
    tenure: Tenure,
    /// The batch that holds the latest change to the map, until it is synced.
    unsynced: Option<LogSeq>,
    /// The machines that are to be sent the map at the next poll, and whether each one's history has just been compared.
    owed_to: BTreeMap<MachineId, bool>,
    /// The heartbeats with digests that differ, of mates whose logs may lack a leap of this log.
    before_leap: BTreeMap<MachineId, ReplicaHeartbeat>,
    /// Those digests that stand for the claims of another history. They are judged again whenever the map changes.
    foreign: BTreeMap<MachineId, IncarnationDigest>,
}

impl Incarnations {
    /// `is_inherited` says that this process follows the one that last held the machine's incarnation.
    pub fn new(map: IncarnationMap, is_inherited: bool) -> Incarnations {
        let tenure = if is_inherited { Tenure::Held } else { Tenure::Unclaimed };
        Incarnations {
            digest: map.digest(),
            map,
            tenure,
            unsynced: None,
            owed_to: BTreeMap::new(),
            before_leap: BTreeMap::new(),
            foreign: BTreeMap::new(),
        }
    }

    pub fn digest(&self) -> IncarnationDigest {
        self.digest
    }

    /// Whether this process holds its machine's latest incarnation, as far as it knows.
    pub fn is_held(&self) -> bool {
        matches!(self.tenure, Tenure::Held)
    }

    /// Whether the map would survive a crash.
    pub fn is_synced(&self) -> bool {
        self.unsynced.is_none()
    }

    /// Takes over the incarnation that the disk shows, unless this process is claiming the next.
    pub fn inherit(&mut self) {
        if matches!(self.tenure, Tenure::Unclaimed) {
            self.tenure = Tenure::Held;
        }
    }

    /// What a checkpoint must save. It may cover the batch of a claim that is not in the map yet.
    pub fn to_save(&self) -> IncarnationMap {
        let mut map = self.map.clone();
        if let Tenure::Claiming(claim, _) = &self.tenure {
            map.merge(claim);
        }
        map
    }

    /// Whether a message with this digest may be heeded. If not, its sender will be sent the map.
    pub fn admits(&mut self, from: MachineId, digest: IncarnationDigest) -> bool {
        let agrees = self.agrees_with(digest);
        if !agrees {
            self.owe([from]);
        }
        agrees
    }

    /// Whether this is the digest of the map.
    pub fn agrees_with(&self, digest: IncarnationDigest) -> bool {
        digest == self.digest || planted!(HeedReplacedProcess)
    }

    /// Whether a map with this digest has been found to be another history's.
    pub fn is_foreign(&self, digest: IncarnationDigest) -> bool {
        self.foreign.values().any(|&foreign| foreign == digest)
    }

    fn owe(&mut self, machines: impl IntoIterator<Item = MachineId>) {
        for machine in machines {
            self.owed_to.entry(machine).or_default();
        }
    }

    /// Begins to claim an incarnation above all that are known, unless this process has one or is being evicted.
    pub fn claim(&mut self, group: GroupId, env: &mut Env) {
        if !matches!(self.tenure, Tenure::Unclaimed) || env.identity.twins.is_evicted() {
            return;
        }
        let next = self.map.of(env.me).latest_claim().map_or(0, |claim| claim.number) + 1;
        let number = if planted!(ClaimsGoByTheClock) { next.max(env.time_of_day.0) } else { next };
        let incarnation = Incarnation::from(Claim { number, start: env.start });
        let map = IncarnationMap([(env.me, incarnation)].into());
        env.storage.log.touch(group);
        let batch = env.storage.log.append(&LogRecord::Incarnations { group, map: map.clone() });
        self.tenure = Tenure::Claiming(map, batch);
        env.moments |= Moment::IncarnationClaimed;
    }

    /// Merges `other` into the map, and returns the machines that turn out to have a later incarnation. The replica's
    /// votes and acknowledgments wait until the change is synced.
    fn learn(
        &mut self,
        other: &IncarnationMap,
        group: GroupId,
        consensus: &mut Consensus,
        env: &mut Env,
    ) -> Vec<MachineId> {
        let raised = self.map.merge(other);
        if !raised.is_empty() {
            self.digest = self.map.digest();
            self.foreign.clear();
            let record = LogRecord::Incarnations { group, map: self.map.clone() };
            self.unsynced = Some(consensus.record(&record, &mut env.storage.log));
            env.moments |= Moment::IncarnationRecorded;
        }
        raised
    }
}

impl Replica {
    /// Takes a heartbeat whose digest differs. It serves only to compare the two histories.
    pub(crate) fn handle_discordant_standing(
        &mut self,
        from: MachineId,
        standing: ReplicaHeartbeat,
        env: &mut Env,
    ) {
        if standing.may_lack_leap(&self.core) {
            self.core.incarnations.before_leap.insert(from, standing);
        } else {
            self.core.incarnations.before_leap.remove(&from);
            self.core.incarnations.foreign.retain(|_, digest| *digest != standing.incarnations);
        }
        if !self.keeps_claims_from(&standing, env) {
            if self.is_apart_from(from, env) {
                // The replica that differed has been emptied since.
                self.core.mates.forget(from);
            }
            self.core.incarnations.owed_to.insert(from, true);
            return;
        }
        self.handle_link_closed(from, env);
        self.compare_with_vouched(&standing, env);
        self.core.mates.hear(from, ReplicaHeartbeat { ability: RejoinPhase::Asking, ..standing }, env.now);
        if standing.leads {
            self.compare_with_leader(&standing, env);
        }
        self.core.incarnations.owe([from]);
    }

    /// Whether the sender has another history, or is empty and would pass a kept replica's claims on to the group.
    fn keeps_claims_from(&self, standing: &ReplicaHeartbeat, env: &Network) -> bool {
        standing.shows_fork(&self.core)
            || self.core.incarnations.is_foreign(standing.incarnations)
            || (standing.applied.index < Index::FOUNDING
                && (self.is_kept() || self.is_passed_over(env) || self.awaits_choice(env)))
    }

    /// Whether that is so by the last heartbeat of `machine`.
    fn is_apart_from(&self, machine: MachineId, env: &Network) -> bool {
        self.core.mates.live(machine, env).is_some_and(|mate| self.keeps_claims_from(mate, env))
    }

    /// Whether the map is from before a leap of this log, and would fence a majority for processes that are gone. A single
    /// such claim may be that of an abandoned replacement, and the group outlives it.
    fn has_foreign_claims(&self, from: MachineId, map: &IncarnationMap, env: &Network) -> bool {
        let sender = self.core.incarnations.before_leap.get(&from);
        let Some(sender) = sender.filter(|sender| sender.incarnations == map.digest()) else { return false };
        let raised = self.core.incarnations.to_save().merge(map);
        // Mates may have claimed just as this machine crashed. So a mere doubt counts only if this disk is at stake.
        if !sender.lacks_leap(&self.core) && !raised.contains(&env.me) {
            return false;
        }
        self.core.consensus.membership().has_majority(|voter| {
            raised.contains(&voter)
                && env.peers.start_of(voter).and_then(|start| map.claim_by(voter, start)).is_none()
        })
    }

    /// Takes another replica's map.
    pub(crate) fn handle_incarnations(&mut self, from: MachineId, map: &IncarnationMap, env: &mut Env) {
        let is_foreign = self.has_foreign_claims(from, map, env);
        if is_foreign {
            self.core.incarnations.foreign.insert(from, map.digest());
        }
        if is_foreign || self.is_apart_from(from, env) {
            if let Some(claim) = env.peers.start_of(from).and_then(|start| map.claim_by(from, start)) {
                self.merge_incarnations(from, &claim, env);
            }
            return;
        }
        self.merge_incarnations(from, map, env);
        if !self.core.incarnations.agrees_with(map.digest()) {
            self.core.incarnations.owed_to.insert(from, true);
        } else if !self.intake.is_installing() {
            // The sender may have dropped a request for its report, while it disagreed or its map was not synced.
            self.proof.tick(&mut self.core, env);
        }
    }

    /// Takes the claims that an older release put in the roster when it let a copy count without some voter. They fence the
    /// original of that copy.
    pub fn handle_vouched_claims(&mut self, claims: &IncarnationMap, env: &mut Env) {
        let mut keepers = env.roster.members_of(env.roster.home()).iter().copied();
        let witness = keepers.find(|&keeper| keeper != env.me).unwrap_or(env.me);
        self.merge_incarnations(witness, claims, env);
    }

    /// Merges a map that `from` has recorded into this one's, and drops whatever was promised by a process that it fences.
    fn merge_incarnations(&mut self, from: MachineId, map: &IncarnationMap, env: &mut Env) {
        let (group, core) = (self.core.state.group(), &mut self.core);
        let raised = core.incarnations.learn(map, group, &mut core.consensus, env);
        for &machine in &raised {
            if machine == env.me {
                self.give_up_incarnation(from, env)
            } else if env.peers.start_of(machine) != map.of(machine).latest_claim().map(|claim| claim.start) {
                self.handle_restart(machine, env)
            } else if self.leads() && self.core.consensus.matched(machine) > Index(0) {
                // The same process has dropped its replica, and begins again with an empty one.
                self.core.consensus.handle_restart(machine)
            }
        }
        if !raised.is_empty() {
            self.announce_incarnations(env);
        }
    }

    /// Another process has claimed this machine's place, and may have promised things that this disk knows nothing of.
    fn give_up_incarnation(&mut self, witness: MachineId, env: &mut Env) {
        let (group, consensus) = (self.core.state.group(), &self.core.consensus);
        // A replica that has logged nothing since an operator's word is a mere image, as it would have been without the word.
        let is_only_vouched_for = consensus.term().has_leapt_since(consensus.last().term);
        let took_part = self.proof.ability() > RejoinPhase::Asking && !is_only_vouched_for;
        self.core.incarnations.tenure = Tenure::Unclaimed;
        let batch = self.admit_loss(env);
        if took_part {
            env.identity.twins.evict(Eviction::Replaced { group, witness }, batch);
            env.send(witness, Message::Evicted);
            env.moments |= Moment::ProcessFenced;
        }
    }

    /// Lets the replica go on with no voter's report, once its log is as new as `goal`. Only a fork may do that, since no other
    /// process has run as this machine in the new cluster.
    pub(crate) fn vouch_in_fork(&mut self, goal: Position, env: &mut Env) {
        self.core.incarnations.inherit();
        self.proof.set_goal(goal);
        env.storage.log.touch(self.core.state.group());
        env.heartbeat_now = true;
    }

    /// Makes this a replica that is known to have lost data, and returns the batch that records it.
    pub(crate) fn admit_loss(&mut self, env: &mut Env) -> LogSeq {
        self.proof = Rejoin::new(false, true, Trust::new(false), env);
        let (group, consensus) = (self.core.state.group(), &mut self.core.consensus);
        consensus.follow(consensus.term(), None);
        consensus.record(&LogRecord::Forgetful { group, forgetful: true }, &mut env.storage.log)
    }

    /// Sends the map to every other replica, ahead of the messages that will carry its new digest.
    fn announce_incarnations(&mut self, env: &mut Env) {
        let mates = self.mates(env);
        self.core.incarnations.owe(mates);
        self.send_owed_incarnations(env);
        env.heartbeat_now = true;
        // What was on its way under the old digest is lost, and requests should not wait a tick for that.
        if let Some(leader) = &self.leader {
            self.core.consensus.ping();
            leader.rounds.ask(&[], &self.core, env);
        }
    }

    fn send_owed_incarnations(&mut self, env: &mut Env) {
        for (machine, is_compared) in std::mem::take(&mut self.core.incarnations.owed_to) {
            let (map, mate) = (&self.core.incarnations.map, self.core.mates.live(machine, env));
            let is_apart = self.is_apart_from(machine, env);
            if !is_apart {
                env.net.send(machine, Message::Heartbeat(vec![self.standing_for(machine, env)]));
            }
            // A replica that has not been compared answers with its own heartbeat, and is then sent the whole map.
            let gets_all = !is_apart && (is_compared || mate.is_some());
            let owed = if gets_all { Some(map.clone()) } else { map.claim_by(env.me, env.start) };
            if let Some(map) = owed {
                self.core.send(machine, ReplicaMessage::Incarnations(map), env);
            }
        }
    }

    /// Acts on the claim, and on the changes to the map, that the disk has synced since the last poll.
    pub(crate) fn poll_incarnations(&mut self, env: &mut Env) {
        let (incarnations, synced) = (&mut self.core.incarnations, env.storage.log.synced());
        let is_saved = incarnations.unsynced.take_if(|batch| *batch <= synced).is_some();
        if let Tenure::Claiming(claim, batch) = &incarnations.tenure
            && *batch <= synced
        {
            let raised = incarnations.map.merge(claim);
            assert_eq!(raised, [env.me], "a higher incarnation would have ended the claim");
            (incarnations.digest, incarnations.tenure) = (incarnations.map.digest(), Tenure::Held);
            self.announce_incarnations(env);
            self.proof.handle_claim(&self.core, env);
        } else if is_saved {
            // It can now report, and whoever is waiting for that will ask again.
            let mates = self.mates(env);
            self.core.incarnations.owe(mates);
        }
        self.send_owed_incarnations(env);
    }

    /// Returns the digest that this replica's messages carry.
    pub fn incarnation_digest(&self) -> IncarnationDigest {
        self.core.incarnations.digest
    }

    /// The incarnation that this replica's disk belongs to, unless it has lost data and holds none.
    pub fn incarnation(&self, me: MachineId) -> Option<Incarnation> {
        let incarnations = &self.core.incarnations;
        (incarnations.is_held() || !self.is_forgetful()).then(|| incarnations.map.of(me))
    }

    /// Keeps the mark from speaking of this disk for the group, if the disk may be standing in for the real one. That
    /// is so if it is known to have lost data, or if no mark says either way. This ends when it claims an
    /// incarnation or, having inherited one, begins to catch up.
    pub fn spare_mark(&self, storage: &mut Storage) {
        let group = self.core.state.group();
        let is_marked = storage.log.found_mark(group).is_some();
        if self.is_forgetful() || (!self.is_proven() && !is_marked) {
            storage.log.leave_untouched(group);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::ids::Start;

    /// The checkpoint lets the log drop the claim, which the other replicas are about to be told of.
    #[test]
    fn a_checkpoint_saves_a_claim_that_is_not_synced_yet() {
        let replacement = Some(Claim { number: 1, start: Start(7) });
        let claim = IncarnationMap([(MachineId(1), Incarnation { replacement, renewal: None })].into());
        let mut incarnations = Incarnations::new(IncarnationMap::default(), false);
        incarnations.tenure = Tenure::Claiming(claim.clone(), LogSeq(1));
        assert_eq!(incarnations.to_save(), claim);
    }
}
