//! What a census says of one group.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{ProofStatus, ReplicaStatus};
use rightlink_protocol::roster::{GroupEntry, Stage};
use rightlink_tree::GroupId;

pub struct Group<'a> {
    pub id: GroupId,
    pub entry: &'a GroupEntry,
    pub members: &'a [MachineId],
    /// Those whose machines answered.
    pub replicas: Vec<(MachineId, &'a ReplicaStatus)>,
    /// Three, unless the cluster has fewer machines.
    pub(crate) copies_due: usize,
    /// No machine that answered leads it, but one of them could read from it.
    pub is_out_of_sight: bool,
    /// No machine could be asked about its replicas, and no request for it was refused.
    pub(crate) is_unexamined: bool,
    pub(crate) has_laggard: bool,
    /// The members whose disks have hung, fail reads or are full.
    pub(crate) faulty_disks: Vec<MachineId>,
}

/// Whether a machine's replica takes itself to count toward a majority.
pub fn is_sound(machine: MachineId, replica: &ReplicaStatus) -> bool {
    replica.voters.contains(&machine) && replica.proof == ProofStatus::Proven
}

impl<'a> Group<'a> {
    /// The machine that serves the group.
    pub fn leader(&self) -> Option<MachineId> {
        self.serving().map(|(machine, _)| machine)
    }

    /// What that machine says of the group.
    pub fn leading_replica(&self) -> Option<&'a ReplicaStatus> {
        self.serving().map(|(_, replica)| replica)
    }

    /// Machines answer at different moments, so two may claim to serve. The later term is the true one.
    fn serving(&self) -> Option<(MachineId, &'a ReplicaStatus)> {
        let serving = self.replicas.iter().copied().filter(|(_, replica)| replica.serving);
        serving.max_by_key(|(_, replica)| replica.term)
    }

    pub fn freshest(&self) -> Option<&'a ReplicaStatus> {
        self.replicas.iter().map(|&(_, replica)| replica).max_by_key(|replica| replica.applied)
    }

    pub fn bytes(&self) -> u64 {
        self.freshest().map_or(0, |replica| replica.bytes)
    }

    /// An unborn group holds no keys, so nothing is refused for its sake.
    pub fn is_unavailable(&self) -> bool {
        self.leader().is_none()
            && !self.is_out_of_sight
            && !self.is_unexamined
            && self.entry.stage != Stage::Unborn
    }

    /// By the group's own log, which follows the roster at its own pace.
    pub fn voters(&self) -> &'a [MachineId] {
        let logged = self.freshest().map(|replica| &replica.voters[..]);
        logged.filter(|voters| !voters.is_empty()).unwrap_or(self.members)
    }

    /// The voters that count toward a majority now.
    pub fn sound(&self) -> impl Iterator<Item = (MachineId, &'a ReplicaStatus)> {
        let (voters, replicas) = (self.voters(), self.replicas.iter().copied());
        replicas.filter(move |&(machine, replica)| voters.contains(&machine) && is_sound(machine, replica))
    }

    pub fn is_sound(&self, voter: MachineId) -> bool {
        self.sound().any(|(machine, _)| machine == voter)
    }

    pub fn sound_members(&self) -> usize {
        self.sound().count()
    }

    pub fn is_electing(&self) -> bool {
        self.leader().is_none() && !self.is_out_of_sight && self.has_majority(|voter| self.is_sound(voter))
    }

    /// Until a dead voter has been removed, the group cannot spare one of the others, however many they are. A group
    /// lacks one too if the roster lists too few members for it.
    pub fn lacks_a_voter(&self) -> bool {
        self.sound_members() < self.members.len().max(self.voters().len()).max(self.copies_due)
    }

    /// The voters of a serving group that take themselves for sound, but do not hear its leader or are not heard by a
    /// mate. Their mates take faulty disks for silent too, but those are reported as what they are.
    pub fn out_of_touch(&self) -> impl Iterator<Item = MachineId> {
        let is_unheard = |member| {
            let mut silences = self.sound().flat_map(|(_, mate)| &mate.repair.silences);
            silences.any(|&(silent, _)| silent == member)
        };
        let judged = self.sound().filter(|(member, _)| !self.faulty_disks.contains(member));
        judged
            .filter(move |&(member, replica)| {
                self.leader().is_some() && (!replica.hears_leader || is_unheard(member))
            })
            .map(|(member, _)| member)
    }

    /// Whether the loss of one more machine could stop it, for good or until a member has recovered.
    pub fn is_under_replicated(&self) -> bool {
        (self.lacks_a_voter() && !self.is_unexamined)
            || self.has_laggard
            || !self.faulty_disks.is_empty()
            || self.out_of_touch().next().is_some()
    }

    /// Whether the voters that agree are enough to decide. While two change places, the two that stay are.
    pub fn has_majority(&self, agrees: impl Fn(MachineId) -> bool) -> bool {
        let mut membership = self.freshest().map(ReplicaStatus::membership).unwrap_or_default();
        membership.voters = self.voters().to_vec();
        membership.has_majority(agrees)
    }

    /// For how long its leader has not heard a member.
    pub fn silence_of(&self, member: MachineId) -> Option<Duration> {
        let (_, leader) = self.replicas.iter().find(|(_, replica)| replica.serving)?;
        leader.repair.silences.iter().find(|(silent, _)| *silent == member).map(|&(_, span)| span)
    }

    /// How many bytes its new members have fetched, of how many that they may need. The leaves that change during a copy are
    /// fetched again, and each such pass may be as large as the group.
    pub fn copied(&self) -> (u64, u64) {
        let size = self.bytes();
        let progress = |member: &MachineId| match self.replicas.iter().find(|(machine, _)| machine == member)
        {
            Some((_, replica)) if replica.repair.fetched_bytes > 0 => {
                let fetched = replica.bytes + replica.repair.fetched_bytes;
                (fetched, fetched.next_multiple_of(size.max(1)))
            }
            Some((_, replica)) => (replica.bytes.min(size), size),
            None => (0, size),
        };
        self.entry.arriving().iter().map(progress).fold((0, 0), |sum, part| (sum.0 + part.0, sum.1 + part.1))
    }
}
