//! What this machine says of itself, for the health checks and the metrics. It asks no other.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rightlink_census::merge;
use rightlink_client::{Error, FailureKind};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest, MachineStatus, MachineStatusExt, ReplicaStatus};
use rightlink_protocol::roster::{GroupEntry, Room, Roster, Stage, is_roster_group};
use rightlink_wire::shard_address;
use tokio::sync::Mutex;

use crate::gateway::Store;

/// The machine answers from memory, so it takes this long only if its thread is stuck or it is still starting.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Member {
    /// That of the whole node.
    pub status: Arc<MachineStatus>,
    pub shards: Arc<[MachineStatus]>,
    pub roster: Arc<Roster>,
}

type Answer = Result<Option<Member>, Error>;

/// The machine's last answer about itself, and when it was asked.
pub type Inquiry = Arc<Mutex<Option<(Instant, Answer)>>>;

impl Member {
    /// `None` while the machine waits to join a cluster.
    ///
    /// Any caller can make us ask, and each asking takes connections. So there is one at a time, and all who
    /// were waiting when it began share its answer.
    pub async fn ask(store: &Store) -> Answer {
        let arrived = Instant::now();
        match &mut *store.inquiry.lock().await {
            Some((asked, answer)) if *asked >= arrived => answer.clone(),
            last => last.insert((Instant::now(), Member::ask_afresh(store).await)).1.clone(),
        }
    }

    async fn ask_afresh(store: &Store) -> Answer {
        let client = store.client.with_timeout(PATIENCE);
        let ask = |request| client.admin(&store.address, request);
        match tokio::join!(ask(AdminRequest::Status), ask(AdminRequest::Roster)) {
            (Ok(AdminReply::Status(status)), Ok(AdminReply::Roster(roster))) => {
                let (first, mut shards) = (status.machine, vec![*status]);
                for shard in Vec::from_iter(roster.shards_of(first).filter(|&shard| shard != first)) {
                    let address = shard_address(&store.address, roster.machines[&shard].shard());
                    let AdminReply::Status(status) = client.admin(&address, AdminRequest::Status).await?
                    else {
                        return Ok(None);
                    };
                    shards.push(*status);
                }
                Ok(Some(Member {
                    status: merge(&shards).into(),
                    shards: shards.into(),
                    roster: roster.into(),
                }))
            }
            (Err(Error::Refused { kind: Some(FailureKind::Busy), .. }), _) | (Ok(_), Ok(_)) => Ok(None),
            (Err(error), _) | (_, Err(error)) => Err(error),
        }
    }

    /// Its replicas, but for those that no group relies on: of a group that is unborn, or has moved away.
    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.seats().map(|(_, replica)| replica)
    }

    /// The same, each with the shard that holds it.
    pub fn seats(&self) -> impl Iterator<Item = (MachineId, &ReplicaStatus)> {
        let all = self
            .shards
            .iter()
            .flat_map(|shard| shard.replicas.iter().map(|replica| (shard.machine, replica)));
        all.filter(|(shard, replica)| {
            self.roster.groups.get(&replica.group).is_some_and(|entry| {
                entry.stage != Stage::Unborn && entry.holders().any(|holder| holder == *shard)
            })
        })
    }

    /// Whether it is the one machine that serves the roster's group.
    pub fn leads_roster(&self) -> bool {
        self.replicas().any(|replica| is_roster_group(replica.group) && replica.serving)
    }

    /// A seat that is changing hands counts only while it may vote, or every repair would make healthy machines unready.
    pub fn unreadiness(&self) -> Option<String> {
        self.seats()
            .filter(|&(me, replica)| may_vote(me, &self.roster.groups[&replica.group], &replica.voters))
            .find_map(|(_, replica)| {
                let trouble = replica.unreadiness()?;
                Some(format!("its replica of group {} {trouble}. See `rightlink status`", replica.group))
            })
            .or_else(|| self.status.ext.has_stopped_disk.then(|| "its disk has stopped answering".into()))
            .or_else(|| {
                self.status.ext.awaits_enrolment.then(|| {
                    "its computer does not count toward the majority that a restart needs yet".into()
                })
            })
            .or_else(|| trail_unreadiness(&self.status.ext, self.status.disk_full).map(String::from))
            .or_else(|| {
                self.is_carried_by_mates()
                    .then(|| "its disk is full, so its groups take puts only while the others run".into())
            })
    }

    /// Whether its disk is full, and some group of its own takes puts all the same. If none does, then stopping a mate takes nothing
    /// away, and clients must still find a machine for their reads and deletes.
    fn is_carried_by_mates(&self) -> bool {
        let has_room =
            |mate| self.roster.machines.get(&mate).is_some_and(|entry| entry.room != Room::LittleDisk);
        self.status.disk_full
            && self.seats().any(|(me, replica)| {
                replica.voters.contains(&me)
                    && replica.membership().has_majority(|voter| voter != me && has_room(voter))
            })
    }
}

/// A full disk cannot store the trail, however long one waits, and its machine still serves reads.
fn trail_unreadiness(status: &MachineStatusExt, is_disk_full: bool) -> Option<&'static str> {
    let awaits = status.awaits_trail.then_some("it is still fetching the audit trail");
    let owes = status
        .owes_trail
        .then_some("it has been away, and is still passing on its entries of the audit trail");
    awaits.or(owes).filter(|_| !is_disk_full)
}

#[test]
fn a_machine_waits_for_the_trail_only_while_its_disk_has_room() {
    for (awaits_trail, owes_trail) in [(true, false), (false, true)] {
        let status = MachineStatusExt { awaits_trail, owes_trail, ..Default::default() };
        assert!(trail_unreadiness(&status, false).is_some());
        assert_eq!(trail_unreadiness(&status, true), None);
    }
}

/// `voters` are those that the machine's own replica knows of. One that began empty knows of none.
fn may_vote(me: MachineId, group: &GroupEntry, voters: &[MachineId]) -> bool {
    let has_left = group.leaving().contains(&me) && !voters.is_empty();
    voters.contains(&me) || !(group.arriving().contains(&me) || has_left)
}

#[test]
fn a_seat_that_changes_hands_counts_while_it_may_vote() {
    use rightlink_protocol::roster::{Applicant, Reseating};
    use rightlink_protocol::{ClusterId, Start};

    let founder = Applicant { address: "m1:1".into(), zone: String::new(), start: Start(1) };
    let (_, mut group) =
        Roster::found(ClusterId(1), Default::default(), &[founder]).groups.pop_last().unwrap();
    let [other, leaver, newcomer] = [1, 2, 3].map(MachineId);
    group.reseating =
        Some(Reseating { leaving: vec![leaver], arriving: vec![newcomer], ..Default::default() });
    let counted = |voters: &[MachineId]| [other, leaver, newcomer].map(|me| may_vote(me, &group, voters));
    assert_eq!(counted(&[]), [true, true, false]);
    assert_eq!(counted(&[other, leaver]), [true, true, false]);
    assert_eq!(counted(&[other, newcomer]), [true, false, true]);
}
