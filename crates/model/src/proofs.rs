//! The two proofs of a disk together, as in the protocol's `replica/identity`: marks, watermarks, claims and `vouch`, in
//! one group of three whose computers crash, reboot, and are restored and cloned.
//!
//! Raft is reduced to one step, in which two processes that take part adopt the longer of their logs and append to it. A
//! process that is dead, paused or cut off is one that takes no step.

use stateright::{Model, Property};

const MEMBERS: usize = 3;
/// The last computer is a spare, which may run at the address of the first.
const COMPUTERS: usize = 4;
const SPARE: Id = 3;
const WRITES: u8 = 1;
/// Stands for the claimant of a number that two processes have claimed.
const NOBODY: u8 = u8::MAX;

type Id = usize;

pub const NOTHING_LOST: &str = "two processes that serve have every acknowledged write";

pub const VOUCHED: &str = "an operator's word would let a process take part";
pub const LAG_HIDES: &str = "a power cut would hide that a disk has gone back by a write";
pub const MENDED: &str = "a disk that lacks its last write is completed from its watermark";
pub const TIED: &str = "two claims of one number meet";
pub const SPARE_SERVES: &str = "the spare takes part";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    WatermarkExcusesSilence,
    WatermarkExcusesLostDisk,
    /// An operator may vouch for an exact copy of a disk on another computer.
    VouchCoversACopy,
    /// The later of two claims of one number wins.
    EqualClaimWins,
    /// A later claim always has a higher number.
    ClaimsGoByTheClock,
    /// A watermark has no copy of the last write, and a disk that lacks only that is taken to have been interrupted.
    LastWriteMayBeTorn,
    /// An operator vouches for a computer that was restored. This is a limit of the design.
    FalseWord,
}

#[derive(Clone, Copy, Debug)]
pub struct Proofs {
    pub faults: u8,
    /// How many of the faults may leave an old or cloned disk that its computer cannot recognise.
    pub rollbacks: u8,
    /// Images may be taken of so many members, beginning with the first.
    pub imaged: usize,
    pub claims: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Claim {
    number: u8,
    claimant: u8,
}

/// What a disk holds, and so also what a mark says that it held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    log: u8,
    claims: [Claim; MEMBERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    contents: Contents,
    has_lost_data: bool,
}

/// A mark or a watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mark {
    contents: Contents,
    is_proof: bool,
    /// A watermark's copy of the last write, as the contents that it can complete.
    completes: Option<Contents>,
}

/// What a process can say for its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Evidence {
    Nothing,
    Watermark,
    Proven,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Computer {
    disk: Disk,
    mark: Mark,
    watermark: Mark,
    /// The log that the watermark would name after a power cut, since a write does not wait for its sync.
    synced_log: u8,
    /// `None` until a process has started.
    evidence: Option<Evidence>,
    /// Set once the process has claimed an incarnation.
    inquiry: Option<Inquiry>,
    /// Only the operator knows this.
    is_rolled_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Inquiry {
    reports: [Option<Evidence>; MEMBERS],
    longest_log: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    computers: [Computer; COMPUTERS],
    /// An image holds a disk and its watermark.
    images: [Option<(Disk, Mark)>; MEMBERS],
    acknowledged: u8,
    faults: u8,
    rollbacks: u8,
    claims: u8,
    has_lost_a_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash,
    Reboot,
    PowerCut,
    PowerCutAndRestoreData,
    /// The last write is in the watermark, and is missing from the log or damaged there.
    PowerCutTearsLog,
    BareComputer,
    RestoreData,
    RebootAndRestoreData,
    DataOnBareComputer,
    RestoreImage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The computer suffers this, and starts a new process.
    Fault(Id, Fault),
    TakeImage(Id),
    Vouch(Id),
    Claim {
        claimant: Id,
        witnesses: [Id; 2],
    },
    Ask {
        claimant: Id,
        witness: Id,
    },
    Serve(Id, Id),
}

impl Mark {
    fn is_ahead_of(&self, Contents { log, claims }: Contents) -> bool {
        self.contents.log > log || self.contents.claims.iter().zip(claims).any(|(&own, other)| own > other)
    }

    fn fits(&self, contents: Contents) -> bool {
        self.is_proof && self.contents.claims == contents.claims
    }
}

impl Computer {
    fn sync(&mut self) {
        self.write_marks();
        self.synced_log = self.disk.contents.log;
    }

    fn after_power_cut(mut self) -> Computer {
        (self.mark, self.watermark.contents.log) = (Mark::default(), self.synced_log);
        self
    }

    fn write_marks(&mut self) {
        let (contents, before) = (self.disk.contents, self.watermark.contents);
        let mark = |needed| Mark { contents, is_proof: self.evidence >= Some(needed), completes: None };
        // Only the copy of an appended write is modelled. Those of claims would multiply the states.
        let completes =
            Some(before).filter(|before| before.log < contents.log && before.claims == contents.claims);
        (self.mark, self.watermark) =
            (mark(Evidence::Proven), Mark { completes, ..mark(Evidence::Watermark) });
    }

    fn set_evidence(&mut self, evidence: Evidence) {
        (self.evidence, self.inquiry) = (Some(evidence), None);
        self.sync();
    }

    fn admit_loss(&mut self) {
        self.disk.has_lost_data = true;
        self.set_evidence(Evidence::Nothing);
    }

    fn is_proven(&self) -> bool {
        self.evidence == Some(Evidence::Proven)
    }
}

impl Proofs {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn start(&self, computer: &mut Computer) {
        let Computer { disk, watermark, .. } = computer;
        if watermark.completes == Some(disk.contents) && self.has(Flaw::LastWriteMayBeTorn) {
            watermark.contents = disk.contents;
        } else if watermark.completes == Some(disk.contents) {
            disk.contents = watermark.contents;
        }
        let Computer { disk: Disk { contents, has_lost_data }, mark, watermark, .. } = *computer;
        if has_lost_data || mark.is_ahead_of(contents) || watermark.is_ahead_of(contents) {
            return computer.admit_loss();
        }
        computer.set_evidence(match (mark.fits(contents), watermark.fits(contents)) {
            (false, false) => Evidence::Nothing,
            (false, true) if !self.has(Flaw::WatermarkExcusesSilence) => Evidence::Watermark,
            _ => Evidence::Proven,
        });
    }

    fn suffer(&self, world: &mut World, id: Id, fault: Fault) -> Option<()> {
        let (before, image, bare) = (world.computers[id], world.images[id % MEMBERS], Computer::default());
        let mut after = match fault {
            Fault::Crash => before.evidence.and(Some(before))?,
            Fault::Reboot => before.evidence.and(Some(Computer { mark: bare.mark, ..before }))?,
            Fault::PowerCut => before.evidence.and(Some(before.after_power_cut()))?,
            Fault::PowerCutAndRestoreData => Computer { disk: image?.0, ..before.after_power_cut() },
            Fault::PowerCutTearsLog => {
                let disk = Disk { contents: before.watermark.completes?, ..before.disk };
                Computer { disk, mark: bare.mark, ..before }
            }
            Fault::BareComputer => Computer { disk: Disk { has_lost_data: true, ..bare.disk }, ..bare },
            Fault::RestoreData => Computer { disk: image?.0, ..before },
            Fault::RebootAndRestoreData => Computer { disk: image?.0, mark: bare.mark, ..before },
            Fault::DataOnBareComputer => Computer { disk: image?.0, ..bare },
            Fault::RestoreImage => Computer { disk: image?.0, watermark: image?.1, ..bare },
        };
        self.start(&mut after);
        // Each start draws a new key for its copies.
        after.watermark.completes = None;
        let seems_sound = |computer: Computer| computer.evidence >= Some(Evidence::Watermark);
        let is_rollback =
            !matches!(fault, Fault::Crash | Fault::Reboot | Fault::PowerCut | Fault::PowerCutTearsLog)
                && seems_sound(after)
                && (after.disk != before.disk || !seems_sound(before) || id == SPARE);
        world.computers[id] = Computer { is_rolled_back: before.is_rolled_back || is_rollback, ..after };
        world.faults += 1;
        world.rollbacks += u8::from(is_rollback);
        (world.rollbacks <= self.rollbacks).then_some(())
    }

    fn vouch(&self, world: &mut World, id: Id) -> Option<()> {
        let (original, computer) = (world.computers[0].disk, &mut world.computers[id]);
        let is_given = !computer.is_rolled_back || self.has(Flaw::FalseWord);
        let is_exact_copy = id == SPARE && computer.disk == original && !original.has_lost_data;
        let is_taken = match computer.evidence? {
            Evidence::Nothing => is_exact_copy && self.has(Flaw::VouchCoversACopy),
            Evidence::Watermark => is_given,
            Evidence::Proven => false,
        };
        is_taken.then(|| computer.set_evidence(Evidence::Proven))
    }

    /// Merges the claims that two processes know, and fences one that has been replaced.
    fn meet(&self, world: &mut World, one: Id, other: Id) {
        for (to, from) in [(one, other), (other, one)] {
            let (told, computer) = (world.computers[from].disk.contents.claims, &mut world.computers[to]);
            for (member, mut claim) in told.into_iter().enumerate() {
                let known = &mut computer.disk.contents.claims[member];
                if claim != *known && claim.number == known.number && !self.has(Flaw::EqualClaimWins) {
                    claim.claimant = NOBODY;
                }
                if claim > *known {
                    *known = claim;
                    computer.inquiry.iter_mut().for_each(|inquiry| inquiry.reports[member] = None);
                    if member == to % MEMBERS { computer.admit_loss() } else { computer.sync() }
                }
            }
        }
    }

    /// Says whether the reports of all three members prove a disk.
    fn suffice(&self, reports: [Option<Evidence>; MEMBERS]) -> bool {
        let doubtful = reports.iter().filter(|&&report| report == Some(Evidence::Nothing)).count();
        let may_hide_image =
            reports.contains(&Some(Evidence::Watermark)) && !self.has(Flaw::WatermarkExcusesLostDisk);
        !reports.contains(&None) && doubtful + usize::from(may_hide_image) <= 1
    }

    fn claim(&self, world: &mut World, id: Id, [one, other]: [Id; 2]) -> Option<()> {
        self.meet(world, id, one);
        self.meet(world, id, other);
        self.suffice([id, one, other].map(|id| world.computers[id].evidence)).then_some(())?;
        world.claims += 1;
        let computer = &mut world.computers[id];
        let own = &mut computer.disk.contents.claims[id % MEMBERS];
        let number = if self.has(Flaw::ClaimsGoByTheClock) { world.claims } else { own.number + 1 };
        (*own, computer.inquiry) = (Claim { number, claimant: world.claims }, Some(Inquiry::default()));
        computer.sync();
        Some(())
    }

    /// Has `witness` record what `id` knows, and report. With the last report, a claimant catches up and takes part.
    fn ask(&self, world: &mut World, id: Id, witness: Id) {
        self.meet(world, id, witness);
        let (Computer { evidence, disk, .. }, computer) =
            (world.computers[witness], &mut world.computers[id]);
        let Some(inquiry) = &mut computer.inquiry else { return };
        (inquiry.reports[witness % MEMBERS], inquiry.reports[id % MEMBERS]) = (evidence, computer.evidence);
        inquiry.longest_log = inquiry.longest_log.max(disk.contents.log).max(computer.disk.contents.log);
        if self.suffice(inquiry.reports) {
            computer.disk.contents.log = inquiry.longest_log;
            (computer.disk.has_lost_data, computer.is_rolled_back) = (false, false);
            computer.set_evidence(Evidence::Proven);
        }
    }

    fn serve(&self, world: &mut World, one: Id, other: Id) -> Option<()> {
        self.meet(world, one, other);
        let pair = world.computers.get_disjoint_mut([one, other]).ok()?;
        pair.iter().all(|computer| computer.is_proven()).then_some(())?;
        world.has_lost_a_write |= pair.iter().all(|computer| computer.disk.contents.log < world.acknowledged);
        world.acknowledged = WRITES.min(world.acknowledged + 1);
        for computer in pair {
            computer.disk.contents.log = world.acknowledged;
            computer.write_marks();
        }
        Some(())
    }
}

impl Model for Proofs {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.computers[..MEMBERS].iter_mut().for_each(|computer| computer.set_evidence(Evidence::Proven));
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Fault::*;
        let faults = [
            Crash,
            Reboot,
            PowerCut,
            PowerCutAndRestoreData,
            PowerCutTearsLog,
            BareComputer,
            RestoreData,
            RebootAndRestoreData,
            DataOnBareComputer,
            RestoreImage,
        ];
        if world.faults < self.faults {
            steps.extend((0..COMPUTERS).flat_map(|id| faults.map(|fault| Step::Fault(id, fault))));
            steps.extend((0..self.imaged).filter(|&id| world.images[id].is_none()).map(Step::TakeImage));
        }
        let running = || (0..COMPUTERS).filter(|&id| world.computers[id].evidence.is_some());
        steps.extend(running().map(Step::Vouch));
        let peers = |id: Id| running().filter(move |peer| peer % MEMBERS != id % MEMBERS);
        for (id, peer) in running().flat_map(|id| peers(id).map(move |peer| (id, peer))) {
            let computer = &world.computers[id];
            steps.push(Step::Ask { claimant: id, witness: peer });
            if computer.is_proven() {
                steps.extend((id < peer).then_some(Step::Serve(id, peer)));
            } else if computer.inquiry.is_none() && world.claims < self.claims {
                let thirds = peers(id).filter(|&third| third > peer && third % MEMBERS != peer % MEMBERS);
                steps.extend(thirds.map(|third| Step::Claim { claimant: id, witnesses: [peer, third] }));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Fault(id, fault) => self.suffer(&mut world, id, fault)?,
            Step::TakeImage(id) => {
                world.images[id] = Some((world.computers[id].disk, world.computers[id].watermark))
            }
            Step::Vouch(id) => self.vouch(&mut world, id)?,
            Step::Claim { claimant, witnesses } => self.claim(&mut world, claimant, witnesses)?,
            Step::Ask { claimant, witness } => self.ask(&mut world, claimant, witness),
            Step::Serve(one, other) => self.serve(&mut world, one, other)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Check = Property<Proofs>;
        vec![
            Check::always(NOTHING_LOST, |_, world| !world.has_lost_a_write),
            Check::sometimes(VOUCHED, |model, world| {
                world.acknowledged > 0 && model.vouch(&mut world.clone(), 0).is_some()
            }),
            Check::sometimes(LAG_HIDES, |model, world| {
                let is_rollback = |fault| {
                    let mut after = world.clone();
                    model.suffer(&mut after, 0, fault).is_some() && after.rollbacks > world.rollbacks
                };
                is_rollback(Fault::PowerCutAndRestoreData) && !is_rollback(Fault::RebootAndRestoreData)
            }),
            Check::sometimes(MENDED, |model, world| {
                let mut after = world.clone();
                model.suffer(&mut after, 0, Fault::PowerCutTearsLog).is_some()
                    && after.computers[0].evidence == Some(Evidence::Watermark)
            }),
            Check::sometimes(TIED, |_, world| world.computers[1].disk.contents.claims[0].claimant == NOBODY),
            Check::sometimes(SPARE_SERVES, |_, world| world.computers[SPARE].is_proven()),
        ]
    }
}
