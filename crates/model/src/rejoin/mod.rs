//! Rejoin (Rule 9), as in the protocol's `replica/rejoin.rs`: Raft among replicas whose disks may go back.
//!
//! To stay small, the model has a fixed membership, and each leader writes one entry. A request and its
//! reply are one step, but *counting* the replies is another. So a vote or an acknowledgment can be counted
//! long after the replica that gave it has forgotten it, which is the danger that rejoin exists for.
//!
//! `raft` has the ordinary steps, `inquiry` those of a replica that has to prove its disk, `trust` the
//! watermark by which it does so while a witness is silent, and this file the faults and the properties.

mod inquiry;
mod raft;
mod trust;

use stateright::{Model, Property};

use self::inquiry::Inquiry;
use self::raft::{Disk, Log, Replica, Role};

const MAX_REPLICAS: usize = 5;
const MAX_TERM: usize = 3;

type Id = usize;
type Term = u8;

pub const ONE_LEADER: &str = "a term has at most one leader";
pub const NOTHING_LOST: &str = "every later leader has each committed entry";
pub const GOAL_IS_HELD: &str = "some replica has the log that a rejoining one waits for";

pub const ONLY_COPY: &str = "a committed entry is left on fewer disks than a majority";
pub const UNPROVEN_VOTE: &str = "a replica votes while it is catching up";
pub const RESTARTED_TWICE: &str = "a replica that lost data restarts again before it is proven";
pub const MAY_TRUST: &str = "after the loss of a disk, a replica may go on without a witness";
pub const RECOVERS: &str = "after all of its faults the group commits again, with every replica proven";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The replica goes on without one witness: three of four, in a group of five.
    OneMayBeSilent,
    /// The first reports count, although other witnesses could then still use its forgotten promises.
    OneRound,
    /// A witness keeps the votes and acknowledgments of the replica's earlier start.
    NoFence,
    /// A report from long ago passes for an answer.
    NoEcho,
    VotesInReportedTerm,
    VotesForOlderLog,
    /// A second restart finds the mark level with the disk, and trusts it.
    SecondRestartProves,
    /// The witnesses' own losses are not counted.
    IgnoresForgetful,
    /// A disk that nothing speaks for counts as a sound witness.
    UnmarkedDiskIsSound,
    /// A witness that restarts is not asked again.
    KeepsStaleReport,

    /// The log and the watermark sync at the same time, so a log that lacks its last write has to be accepted.
    SyncsSideBySide,
    /// A watermark excuses a silent witness, although it may have been restored with the disk.
    WatermarkExcusesSilence,
}

/// What the machines keep through a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watermarks {
    /// They are lost at each reboot, as when disks move to other computers.
    None,
    /// The default. A backup may be an image that includes the watermark.
    Restorable,
    /// They are never restored, and the operator has said so.
    Trusted,
}

#[derive(Clone, Copy, Debug)]
pub struct Rejoin {
    pub replicas: usize,
    pub terms: Term,
    /// Those that may campaign.
    pub candidates: &'static [Id],
    /// Those that lose their disk, once each.
    pub victims: &'static [Id],
    /// Whether a victim may come back with a backup, and no mark to give it away. Otherwise it is wiped.
    pub backups: bool,
    /// Whether a disk may be lost while somebody campaigns, and so while its vote is still to be counted.
    pub amid_elections: bool,
    /// Of one process or one machine, or of all machines at once.
    pub restarts: u8,
    pub watermarks: Watermarks,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    replicas: [Replica; MAX_REPLICAS],
    backup: Option<(Id, Disk)>,
    lost_disks: Set,
    restarts: u8,
    history: History,
}

/// What only the properties look at.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct History {
    /// For each term, the log of its leader.
    elected: [Option<Log>; MAX_TERM + 1],
    elected_twice: bool,
    committed: Log,
    committed_since_fault: bool,
    restarted_twice: bool,
}

/// Some of the replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Set(u8);

impl Set {
    fn has(self, id: Id) -> bool {
        self.0 & 1 << id != 0
    }

    fn set(&mut self, id: Id, is_in: bool) {
        self.0 = self.0 & !(1 << id) | u8::from(is_in) << id;
    }

    fn len(self) -> usize {
        self.0.count_ones() as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign(Id),
    Vote {
        voter: Id,
        candidate: Id,
    },
    Win(Id),
    Append {
        leader: Id,
        follower: Id,
    },
    /// A leader sends its entry while its own disk is still syncing it.
    Sync(Id),
    Commit(Id),

    Report {
        witness: Id,
        to: Id,
    },
    AncientReport {
        witness: Id,
        to: Id,
    },

    Trust(Id),

    BackUp(Id),
    Restore(Id),
    Wipe(Id),
    /// The mark survives.
    Crash(Id),
    /// The mark is lost.
    Reboot(Id),
    PowerCut,
}

impl Rejoin {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn ids(&self) -> std::ops::Range<Id> {
        0..self.replicas
    }

    fn majority(&self) -> usize {
        self.replicas / 2 + 1
    }

    /// Starts the process again, with what its disk has synced.
    fn restart(&self, world: &mut World, id: Id, has_mark: bool) {
        let replica = &mut world.replicas[id];
        let was_proven = replica.inquiry.is_none() || self.has(Flaw::SecondRestartProves);
        let inquiry = (!(has_mark && was_proven)).then(Inquiry::default);
        let fits_watermark = inquiry.is_some()
            && (was_proven || replica.fits_watermark)
            && (has_mark || self.watermarks != Watermarks::None);
        *replica = Replica { disk: replica.synced(), inquiry, fits_watermark, ..Replica::default() };
        world.history.committed_since_fault = false;
        if !self.has(Flaw::KeepsStaleReport) {
            let inquiries = world.replicas.iter_mut().filter_map(|other| other.inquiry.as_mut());
            inquiries.for_each(|inquiry| inquiry.handle_restart(id));
        }
    }

    fn replace_disk(&self, world: &mut World, id: Id, mut disk: Disk) {
        world.lost_disks.set(id, true);
        world.backup.take_if(|(of, _)| *of == id);
        let replica = &mut world.replicas[id];
        disk.forgetful |= !self.watermark_accepts(disk, replica.synced());
        (replica.disk, replica.unsynced) = (disk, false);
        self.restart(world, id, false);
        if disk.forgetful {
            world.replicas[id].fits_watermark = false;
        }
    }

    fn fault(&self, world: &mut World, step: Step) -> Option<()> {
        world.restarts += u8::from(matches!(step, Step::Crash(_) | Step::Reboot(_) | Step::PowerCut));
        match step {
            Step::BackUp(id) => world.backup = Some((id, world.replicas[id].synced())),
            Step::Restore(id) => self.replace_disk(world, id, world.backup.filter(|(of, _)| *of == id)?.1),
            Step::Wipe(id) => self.replace_disk(world, id, Disk { forgetful: true, ..Disk::default() }),
            Step::Crash(id) | Step::Reboot(id) => {
                world.history.restarted_twice |= world.replicas[id].disk.forgetful;
                self.restart(world, id, step == Step::Crash(id));
            }
            Step::PowerCut => self.ids().for_each(|id| self.restart(world, id, false)),
            _ => return None,
        }
        Some(())
    }

    fn faults(&self, world: &World, steps: &mut Vec<Step>) {
        let is_election = world.replicas.iter().any(|replica| matches!(replica.role, Role::Candidate { .. }));
        let may_lose =
            |&&victim: &&Id| !world.lost_disks.has(victim) && (self.amid_elections || !is_election);
        for &victim in self.victims.iter().filter(may_lose) {
            steps.push(Step::Wipe(victim));
            if self.backups {
                steps.push(if world.backup.is_none() { Step::BackUp(victim) } else { Step::Restore(victim) });
            }
        }
        if world.restarts < self.restarts {
            steps.extend(self.ids().flat_map(|id| [Step::Crash(id), Step::Reboot(id)]));
            steps.push(Step::PowerCut);
        }
    }
}

impl History {
    fn has_lost_an_entry(&self) -> bool {
        let lacks =
            |term: Term| self.elected[usize::from(term) + 1..].iter().flatten().any(|log| !log.has(term));
        self.committed.terms().any(lacks)
    }
}

impl Model for Rejoin {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(self.candidates.iter().map(|&id| Step::Campaign(id)));
        for id in self.ids() {
            let others = || self.ids().filter(move |&other| other != id);
            match world.replicas[id].role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    steps.extend(others().map(|voter| Step::Vote { voter, candidate: id }));
                    steps.push(Step::Win(id));
                }
                Role::Leader { .. } => {
                    steps.extend(others().map(|follower| Step::Append { leader: id, follower }));
                    steps.extend([Step::Sync(id), Step::Commit(id)]);
                }
            }
            if world.replicas[id].inquiry.is_some() {
                steps.extend(others().map(|witness| Step::Report { witness, to: id }));
                let ancient = others().map(|witness| Step::AncientReport { witness, to: id });
                steps.extend(ancient.filter(|_| self.has(Flaw::NoEcho)));
            }
        }
        steps.extend(self.ids().filter(|&id| self.is_trusted(&world.replicas[id])).map(Step::Trust));
        self.faults(world, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Campaign(id) => self.campaign(&mut world, id),
            Step::Vote { voter, candidate } => self.vote(&mut world, voter, candidate),
            Step::Win(id) => self.win(&mut world, id),
            Step::Append { leader, follower } => self.append(&mut world, leader, follower),
            Step::Sync(id) => std::mem::take(&mut world.replicas[id].unsynced).then_some(()),
            Step::Commit(id) => self.commit(&mut world, id),
            Step::Report { witness, to } => self.report(&mut world, witness, to),
            Step::AncientReport { witness, to } => self.hear(&mut world, witness, to, Disk::default()),
            Step::Trust(id) => {
                world.replicas[id].prove();
                Some(())
            }
            fault => self.fault(&mut world, fault),
        }?;
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Claim = Property<Rejoin>;
        vec![
            Claim::always(ONE_LEADER, |_, world| !world.history.elected_twice),
            Claim::always(NOTHING_LOST, |_, world| !world.history.has_lost_an_entry()),
            // With two disks lost, waiting for an operator may be the right thing to do.
            Claim::always(GOAL_IS_HELD, |_, world| {
                let mut goals = world.replicas.iter().filter_map(|replica| replica.inquiry?.settled_goal());
                let is_held = |goal| world.replicas.iter().any(|replica| replica.disk.log.last() >= goal);
                world.lost_disks.len() > 1 || goals.all(is_held)
            }),
            Claim::sometimes(ONLY_COPY, |model, world| {
                let copies =
                    |term| world.replicas.iter().filter(|replica| replica.disk.log.has(term)).count();
                world.history.committed.terms().any(|term| copies(term) < model.majority())
            }),
            Claim::sometimes(UNPROVEN_VOTE, |model, world| {
                let mut unproven = model.ids().filter(|&id| world.replicas[id].goal().is_some());
                unproven.any(|id| world.replicas[id].disk.vote.is_some_and(|vote| usize::from(vote) != id))
            }),
            Claim::sometimes(RESTARTED_TWICE, |_, world| world.history.restarted_twice),
            Claim::sometimes(MAY_TRUST, |model, world| {
                world.replicas.iter().any(|replica| model.is_trusted(replica)) && world.lost_disks.len() > 0
            }),
            Claim::sometimes(RECOVERS, |model, world| {
                (world.lost_disks.len(), world.restarts) == (model.victims.len(), model.restarts)
                    && world.history.committed_since_fault
                    && world.replicas.iter().all(|replica| replica.inquiry.is_none())
            }),
        ]
    }
}
