//! Incarnations (Rule 12), as in the protocol's `replica/incarnation.rs`: one group of three machines, two of
//! which may each be run by two processes at once.
//!
//! Raft is reduced to what it needs from a quorum. Any two replicas that take part, and that accept each other's
//! messages, may acknowledge a write, and one of the two must hold every write that was acknowledged before. The
//! [`rejoin`](crate::rejoin) model covers terms, votes and late messages. This one has no notion of a process
//! being silent or of being the one that its peers listen to, so it shows that safety rests on neither.

use stateright::{Model, Property};

const MACHINES: usize = 3;
/// Process `p` runs as machine `p % MACHINES`. The last two are the twins of the first two.
const PROCESSES: usize = 5;
const MAX_WRITES: u8 = 2;

type Id = usize;
/// The highest incarnation known of each machine. A founder has 0.
type Vector = [u8; MACHINES];

pub const NOTHING_LOST: &str = "every quorum holds every acknowledged write";
pub const DISKS_MAY_RETURN: &str = "two empty starts that come together replace nobody";

pub const BOTH_BELIEVE: &str = "two processes of one machine both believe that they take part";
pub const FENCED: &str = "a process learns that it was replaced, and stops";
pub const BOTH_REPLACED: &str = "the twins of both machines acknowledge a write together";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Replicas heed whichever process speaks, as they did before there were incarnations.
    NoFence,
    /// A witness reports before its record of the claim is on its disk.
    RecordsInMemory,
    /// One witness's record is taken for enough.
    OneWitness,
    /// The claimant catches up with the reports that it had before it claimed.
    KeepsEarlyReports,
    /// Replicas compare only their own two incarnations, and do not pass on those of others.
    NoHearsay,
    /// A copy of a disk goes on with the incarnation that it finds there.
    CopyKeepsIncarnation,
    /// A disk that finds itself replaced does not count as one that has lost data.
    ReplacedDiskIsSound,
    /// A process claims without first asking whether it could ever be proven.
    ClaimsAtOnce,
}

/// The disk on which a twin starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Twin {
    Empty,
    /// A copy of the original's disk as it then is.
    Copy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Twins start at any time, but no two machines have a doubtful disk at once. That is what Rule 9 promises to
    /// survive. The processes that were replaced may stay for ever.
    OneAtATime([Option<Twin>; 2]),
    /// Empty twins start whenever they like. Their loss can be detected, so the group may refuse but not err.
    Overlapping,
    /// Two machines start without their volumes, and the original disks stay away.
    MissingMounts,
}

#[derive(Clone, Copy, Debug)]
pub struct Incarnations {
    pub faults: Faults,
    /// How often a process may start again, with its mark or without.
    pub restarts: u8,
    /// How many incarnations may be claimed in all.
    pub claims: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Absent,
    /// It asks whether every other member is there, and whether enough of them are sound.
    Polling,
    /// It has claimed an incarnation, and waits for the others to record that.
    Claiming,
    TakingPart,
    /// It was replaced, and has exited.
    Stopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    phase: Phase,
    vector: Vector,
    /// The vector as of the last sync.
    synced: Vector,
    /// The latest write on its disk.
    written: u8,
    has_lost_data: bool,
    /// By machine, from the present round: the witness's latest write, and whether it has lost data.
    reports: [Option<(u8, bool)>; MACHINES],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    processes: [Process; PROCESSES],
    acknowledged: u8,
    twins_wrote: bool,
    restarts: u8,
    claims: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The two acknowledge a write.
    Write(Id, Id),
    /// The first sends its vector to the second.
    Tell(Id, Id),
    Sync(Id),
    Report {
        witness: Id,
        to: Id,
    },
    Claim(Id),
    Prove(Id),

    StartTwin(Id, Twin),
    /// The mark survives.
    Crash(Id),
    /// The mark is lost.
    Reboot(Id),
}

fn machine(id: Id) -> usize {
    id % MACHINES
}

/// Every ordered pair of processes that belong to different machines.
fn pairs() -> impl Iterator<Item = (Id, Id)> {
    let all = (0..PROCESSES).flat_map(|a| (0..PROCESSES).map(move |b| (a, b)));
    all.filter(|&(a, b)| machine(a) != machine(b))
}

impl Process {
    fn is_up(&self) -> bool {
        !matches!(self.phase, Phase::Absent | Phase::Stopped)
    }

    fn is_unproven(&self) -> bool {
        matches!(self.phase, Phase::Polling | Phase::Claiming)
    }

    fn begin_round(&mut self, phase: Phase) {
        (self.phase, self.reports) = (phase, Default::default());
    }
}

impl Incarnations {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the two accept each other's messages.
    fn agree(&self, world: &World, a: Id, b: Id) -> bool {
        let (ours, theirs) = (world.processes[a].vector, world.processes[b].vector);
        match self.flaw {
            Some(Flaw::NoFence) => true,
            Some(Flaw::NoHearsay) => [machine(a), machine(b)].iter().all(|&m| ours[m] == theirs[m]),
            _ => ours == theirs,
        }
    }

    fn is_quorum(&self, world: &World, a: Id, b: Id) -> bool {
        [a, b].iter().all(|&id| world.processes[id].phase == Phase::TakingPart) && self.agree(world, a, b)
    }

    fn write(&self, world: &mut World, a: Id, b: Id) -> Option<()> {
        (self.is_quorum(world, a, b) && world.acknowledged < MAX_WRITES).then_some(())?;
        world.acknowledged += 1;
        world.twins_wrote |= a.min(b) >= MACHINES;
        for id in [a, b] {
            let process = &mut world.processes[id];
            (process.written, process.synced) = (world.acknowledged, process.vector);
        }
        Some(())
    }

    fn tell(&self, world: &mut World, from: Id, to: Id) -> Option<()> {
        let [sender, receiver] = world.processes.get_disjoint_mut([from, to]).ok()?;
        (sender.is_up() && receiver.is_up()).then_some(())?;
        let is_told = |m: &usize| !self.has(Flaw::NoHearsay) || [machine(from), machine(to)].contains(m);
        for m in (0..MACHINES).filter(is_told) {
            if sender.vector[m] <= receiver.vector[m] {
                continue;
            }
            (receiver.vector[m], receiver.reports[m]) = (sender.vector[m], None);
            if m == machine(to) && !self.has(Flaw::NoFence) {
                receiver.has_lost_data |= !self.has(Flaw::ReplacedDiskIsSound);
                receiver.begin_round(if receiver.is_unproven() { Phase::Polling } else { Phase::Stopped });
                receiver.synced[m] = receiver.vector[m];
            }
        }
        Some(())
    }

    fn report(&self, world: &mut World, from: Id, to: Id) -> Option<()> {
        self.agree(world, from, to).then_some(())?;
        let [witness, asker] = world.processes.get_disjoint_mut([from, to]).ok()?;
        // A witness that holds no incarnation would have to hear from everyone again after a crash.
        let is_durable = witness.synced == witness.vector
            || witness.phase == Phase::Polling
            || self.has(Flaw::RecordsInMemory);
        (witness.is_up() && asker.is_unproven() && is_durable).then_some(())?;
        let report = &mut asker.reports[machine(from)];
        let written = match *report {
            Some((early, _)) if self.has(Flaw::KeepsEarlyReports) => early,
            // What a witness has written matters only once it has recorded the claim.
            _ if asker.phase == Phase::Polling && !self.has(Flaw::KeepsEarlyReports) => 0,
            _ => witness.written,
        };
        *report = Some((written, witness.has_lost_data));
        Some(())
    }

    /// Whether all other members have reported, and at most one of the three disks has lost data.
    fn has_word(&self, process: &Process) -> bool {
        let reports = || process.reports.iter().flatten();
        let wanted = if self.has(Flaw::OneWitness) && process.phase == Phase::Claiming { 1 } else { 2 };
        let lossy = reports().filter(|(_, has_lost_data)| *has_lost_data).count();
        reports().count() >= wanted && lossy + usize::from(process.has_lost_data) <= 1
    }

    fn claim(&self, world: &mut World, id: Id) -> Option<()> {
        let process = &mut world.processes[id];
        let may_claim = self.has_word(process) || self.has(Flaw::ClaimsAtOnce);
        (process.phase == Phase::Polling && may_claim && world.claims < self.claims).then_some(())?;
        let early_reports = process.reports;
        process.begin_round(Phase::Claiming);
        if self.has(Flaw::KeepsEarlyReports) {
            process.reports = early_reports;
        }
        if process.has_lost_data || !self.has(Flaw::CopyKeepsIncarnation) {
            // The next number, and then the process, which breaks a tie between twins.
            let own = &mut process.vector[machine(id)];
            *own = (*own / 2 + 1) * 2 + u8::from(id >= MACHINES);
        }
        process.synced = process.vector;
        world.claims += 1;
        Some(())
    }

    fn prove(&self, world: &mut World, id: Id) -> Option<()> {
        let process = &mut world.processes[id];
        (process.phase == Phase::Claiming && self.has_word(process)).then_some(())?;
        let newest = process.reports.iter().flatten().map(|&(written, _)| written).max()?;
        (process.written, process.has_lost_data) = (process.written.max(newest), false);
        process.synced = process.vector;
        process.begin_round(Phase::TakingPart);
        Some(())
    }

    /// Whether the faults stay within bounds if this process becomes unproven. The disk of a machine that has had two
    /// processes is doubtful, because the other one may have acknowledged what this one lacks.
    fn may_doubt(&self, world: &World, id: Id) -> bool {
        let has_twin =
            |id: Id| world.processes.get(machine(id) + MACHINES).is_some_and(|p| p.phase != Phase::Absent);
        let is_doubtful = |other: Id| has_twin(other) && world.processes[other].is_unproven();
        !matches!(self.faults, Faults::OneAtATime(_))
            || !(id >= MACHINES || has_twin(id))
            || !(0..PROCESSES).any(|other| machine(other) != machine(id) && is_doubtful(other))
    }

    fn start_twin(&self, world: &mut World, id: Id, disk: Twin) -> Option<()> {
        (world.processes[id].phase == Phase::Absent && self.may_doubt(world, id)).then_some(())?;
        let original = world.processes[machine(id)];
        world.processes[id] = match disk {
            Twin::Empty => Process { has_lost_data: true, ..Process::default() },
            Twin::Copy => Process { vector: original.synced, ..original },
        };
        world.processes[id].begin_round(Phase::Polling);
        Some(())
    }

    fn restart(&self, world: &mut World, id: Id, has_mark: bool) -> Option<()> {
        let phase = world.processes[id].phase;
        let is_proven = has_mark && phase == Phase::TakingPart;
        (phase != Phase::Absent && (is_proven || self.may_doubt(world, id))).then_some(())?;
        let process = &mut world.processes[id];
        process.vector = process.synced;
        process.begin_round(if is_proven { Phase::TakingPart } else { Phase::Polling });
        world.restarts += 1;
        Some(())
    }
}

impl Model for Incarnations {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let founder = Process { phase: Phase::TakingPart, ..Process::default() };
        let mut world = World::default();
        let absent = if self.faults == Faults::MissingMounts { 2 } else { 0 };
        world.processes[absent..MACHINES].fill(founder);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (a, b) in pairs() {
            steps.extend([Step::Tell(a, b), Step::Report { witness: a, to: b }]);
            steps.extend((a < b).then_some(Step::Write(a, b)));
        }
        for id in 0..PROCESSES {
            steps.extend([Step::Sync(id), Step::Claim(id), Step::Prove(id)]);
            if world.restarts < self.restarts {
                steps.extend([Step::Crash(id), Step::Reboot(id)]);
            }
        }
        let twins = match self.faults {
            Faults::OneAtATime(twins) => twins,
            Faults::Overlapping | Faults::MissingMounts => [Some(Twin::Empty); 2],
        };
        steps.extend((MACHINES..).zip(twins).filter_map(|(id, disk)| Some(Step::StartTwin(id, disk?))));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Write(a, b) => self.write(&mut world, a, b)?,
            Step::Tell(from, to) => self.tell(&mut world, from, to)?,
            Step::Sync(id) => world.processes[id].synced = world.processes[id].vector,
            Step::Report { witness, to } => self.report(&mut world, witness, to)?,
            Step::Claim(id) => self.claim(&mut world, id)?,
            Step::Prove(id) => self.prove(&mut world, id)?,
            Step::StartTwin(id, disk) => self.start_twin(&mut world, id, disk)?,
            Step::Crash(id) => self.restart(&mut world, id, true)?,
            Step::Reboot(id) => self.restart(&mut world, id, false)?,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Claim = Property<Incarnations>;
        vec![
            Claim::always(NOTHING_LOST, |model, world| {
                let holds_all = |id: Id| world.processes[id].written == world.acknowledged;
                pairs().all(|(a, b)| holds_all(a) || holds_all(b) || !model.is_quorum(world, a, b))
            }),
            Claim::always(DISKS_MAY_RETURN, |model, world| {
                model.faults != Faults::MissingMounts || world.processes[2].vector[..2] == [0, 0]
            }),
            Claim::sometimes(BOTH_BELIEVE, |_, world| {
                [0, MACHINES].iter().all(|&id| world.processes[id].phase == Phase::TakingPart)
            }),
            Claim::sometimes(FENCED, |_, world| world.processes.iter().any(|p| p.phase == Phase::Stopped)),
            Claim::sometimes(BOTH_REPLACED, |_, world| world.twins_wrote),
        ]
    }
}
