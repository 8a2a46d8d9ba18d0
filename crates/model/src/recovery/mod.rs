//! Recovery from a lost majority (Rule 11), as in the protocol's `recovery/`.
//!
//! One key passes among three groups, any of which may lose its majority, and so may the successors and the roster.
//! Keys do not depend on each other here, so one is enough. Each step is one entry in one log, or one answer that the
//! procedure reads. A run may be abandoned at any step, and every request that it sent may arrive at any later time.
//! The members that a group lost may return with all that they had, until its survivors have synced its retirement.
//!
//! That a payload is taken at most once is shown by [`crate::handoff`], and assumed here. The numbers of a roster that
//! is founded again have a model of their own, in [`era`].

pub mod era;

use stateright::{Model, Property};

const FIRST_GROUPS: usize = 3;
/// Each run founds one successor.
const RUNS: usize = 2;
const GROUPS: usize = FIRST_GROUPS + RUNS;

type GroupId = usize;
/// For each group, whether it is in the set.
type Groups = [bool; GROUPS];
type RecoveryNumber = u8;

pub const ONE_SERVER: &str = "at most one group serves the key";
pub const HAS_OWNER: &str = "outside a recovery, a listed group serves the key or can take it";

pub const PASSED_ON: &str = "a recovery ends in which a stranded key had been passed on to a live group";
pub const BOTH_WAYS: &str = "a recovery ends with handoffs open both to and from a lost group";
pub const TWO_LOST: &str = "one run rebuilds the key after two groups were lost";
pub const SUCCESSOR_LOST: &str = "a second run rebuilds the key after the first successor was lost";
pub const MEMBERS_RETURN: &str = "a retired group serves again before its survivors have halted";
pub const ROSTER_REWOUND: &str = "a recovery ends after the roster forgot an earlier run";

/// Each takes out one safeguard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The successor takes the keys that a survivor, which lags, believes to be its group's.
    TrustsSurvivor,
    /// A giver takes back what it had let go of towards a lost group.
    TakesBackStranded,
    /// A fenced group still takes a lost group's handoffs.
    TakesFromLost,
    /// A fenced group still gives keys to live ones.
    KeepsMoving,
    /// Groups are read while handoffs among them are open.
    IgnoresOpenHandoffs,
    /// A group that neither answers nor is retired is taken to own nothing.
    SkipsSilentGroup,
    /// Groups are fenced before the survivors have synced the roster that retires them.
    RosterNotKept,
    /// A successor adopts nodes for a run that a later one has superseded.
    OldRunMayAdopt,
}

/// The bounds of one check.
#[derive(Debug)]
pub struct Recoveries {
    pub moves: usize,
    /// How often a group, or the roster, loses its majority.
    pub failures: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    groups: [Group; GROUPS],
    handoffs: Vec<Handoff>,
    roster: Roster,
    /// The roster that every machine that answers has synced.
    kept: Roster,
    /// Every run that was begun. Only the last can go on, but all their requests are still on the network.
    runs: Vec<Run>,
    failures: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    has_majority: bool,
    serves: bool,
    barred: Groups,
    fenced_by: RecoveryNumber,
    is_paused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Handoff {
    giver: GroupId,
    receiver: GroupId,
    is_taken: bool,
    is_open: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Roster {
    listed: Groups,
    removed: Groups,
    recoveries: RecoveryNumber,
    is_recovering: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    /// The roster with which it began.
    roster: Roster,
    may_fence: bool,
    /// The groups that have said that they are fenced, and have no handoff open to a live group.
    still: Groups,
    /// The groups that have since said what they serve.
    read: Groups,
    found_owner: bool,
    sent_adoption: bool,
    is_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    LetGo {
        giver: GroupId,
        receiver: GroupId,
    },
    TakeOver {
        handoff: usize,
    },
    Arrived {
        handoff: usize,
    },
    LoseMajority(GroupId),
    RegainMajority(GroupId),
    LoseRoster,
    /// Gives up every listed group that has no majority.
    Begin,
    KeepRoster,
    Fence {
        run: usize,
        group: GroupId,
    },
    HearStill(GroupId),
    Read(GroupId),
    Decide,
    Adopt {
        run: usize,
    },
    Conclude,
    Resume(GroupId),
}

fn members(set: Groups) -> impl Iterator<Item = GroupId> {
    (0..GROUPS).filter(move |&group| set[group])
}

impl World {
    /// Whether the group can commit an entry. One whose survivors have halted cannot, whoever returns.
    fn is_running(&self, group: GroupId) -> bool {
        self.groups[group].has_majority && !self.kept.removed[group]
    }

    fn running(&mut self, group: GroupId) -> Option<&mut Group> {
        self.is_running(group).then(|| &mut self.groups[group])
    }

    fn current_run(&mut self) -> Option<&mut Run> {
        self.runs.last_mut().filter(|run| !run.is_over)
    }

    fn open_handoffs(&self) -> impl Iterator<Item = &Handoff> {
        self.handoffs.iter().filter(|handoff| handoff.is_open)
    }

    fn has_owner(&self) -> bool {
        let can_arrive = |&Handoff { giver, receiver, is_taken, .. }: &Handoff| {
            !is_taken && self.roster.listed[giver] && self.roster.listed[receiver]
        };
        members(self.roster.listed).any(|group| self.groups[group].serves)
            || self.open_handoffs().any(can_arrive)
    }

    fn has_recovered(&self) -> bool {
        !self.roster.is_recovering && !self.runs.is_empty()
    }

    /// The handoffs that are open from a live group to a lost one.
    fn stranded(&self) -> impl Iterator<Item = &Handoff> {
        self.open_handoffs()
            .filter(|open| self.roster.listed[open.giver] && self.roster.removed[open.receiver])
    }
}

impl Recoveries {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Carries out a step on `world`, or returns `None` if the step cannot happen there.
    fn take(&self, step: Step, world: &mut World) -> Option<()> {
        match step {
            Step::LetGo { giver, receiver } => {
                let may_move = world.handoffs.len() < self.moves && giver != receiver;
                let exists = world.roster.listed[receiver] || world.roster.removed[receiver];
                let group = world.running(giver).filter(|group| group.serves && may_move && exists)?;
                (!group.barred[receiver] && (!group.is_paused || self.has(Flaw::KeepsMoving)))
                    .then_some(())?;
                group.serves = false;
                world.handoffs.push(Handoff { giver, receiver, is_taken: false, is_open: true });
            }
            Step::TakeOver { handoff } => {
                let Handoff { giver, receiver, .. } = *world.handoffs.get(handoff).filter(|h| !h.is_taken)?;
                world
                    .running(receiver)
                    .filter(|group| !group.barred[giver] || self.has(Flaw::TakesFromLost))?
                    .serves = true;
                world.handoffs[handoff].is_taken = true;
            }
            Step::Arrived { handoff } => {
                let Handoff { giver, receiver, .. } = *world.handoffs.get(handoff).filter(|h| h.is_taken)?;
                world.running(giver).filter(|group| !group.barred[receiver])?;
                world.handoffs[handoff].is_open = false;
            }
            Step::LoseMajority(group) => {
                self.spend_failure(world)?;
                world.running(group)?.has_majority = false;
            }
            Step::RegainMajority(group) => {
                let exists = world.roster.listed[group] || world.roster.removed[group];
                (exists && !world.kept.removed[group]).then(|| world.groups[group].has_majority = true)?;
            }
            Step::LoseRoster => self.lose_roster(world)?,
            Step::Begin => self.begin(world)?,
            Step::KeepRoster => {
                world.current_run().filter(|run| !run.may_fence)?.may_fence = true;
                if !self.has(Flaw::RosterNotKept) {
                    world.kept = world.roster;
                }
            }
            Step::Fence { run, group } => self.fence(run, group, world)?,
            Step::HearStill(id) => {
                let group = *world.running(id)?;
                let is_moving =
                    world.open_handoffs().any(|open| open.giver == id && !group.barred[open.receiver]);
                let run = world.current_run().filter(|run| run.roster.listed[id])?;
                let is_fenced = group.is_paused && group.fenced_by == run.roster.recoveries;
                (is_fenced && (!is_moving || self.has(Flaw::IgnoresOpenHandoffs)))
                    .then(|| run.still[id] = true)?;
            }
            Step::Read(id) => {
                let (serves, asked) = (world.running(id)?.serves, self.to_ask(world));
                let run = world.current_run().filter(|run| asked[id] && !run.read[id])?;
                members(asked).all(|group| run.still[group]).then_some(())?;
                (run.read[id], run.found_owner) = (true, run.found_owner || serves);
            }
            Step::Decide => {
                let asked = self.to_ask(world);
                let run = world.current_run().filter(|run| members(asked).all(|group| run.read[group]))?;
                // The key begins in group 0, so that is where a survivor that missed every handoff has it.
                run.sent_adoption =
                    !run.found_owner || (self.has(Flaw::TrustsSurvivor) && run.roster.removed[0]);
            }
            Step::Adopt { run } => {
                let number = world.runs.get(run).filter(|run| run.sent_adoption)?.roster.recoveries;
                let successor = world.running(FIRST_GROUPS + run).filter(|group| group.is_paused)?;
                (successor.fenced_by == number || self.has(Flaw::OldRunMayAdopt))
                    .then(|| successor.serves = true)?;
            }
            Step::Conclude => {
                let (asked, successor) =
                    (self.to_ask(world), world.groups[FIRST_GROUPS + world.runs.len() - 1]);
                let run = world.current_run().filter(|run| members(asked).all(|group| run.read[group]))?;
                (run.found_owner || successor.serves).then(|| run.is_over = true)?;
                world.roster.is_recovering = false;
            }
            Step::Resume(id) => {
                let roster = world.roster;
                let is_over =
                    |group: &&mut Group| !roster.is_recovering && roster.recoveries >= group.fenced_by;
                let group = world.running(id).filter(is_over).filter(|group| group.is_paused)?;
                group.is_paused = false;
                let barred = group.barred;
                let stranded =
                    world.handoffs.iter_mut().filter(|open| open.giver == id && barred[open.receiver]);
                stranded.for_each(|handoff| handoff.is_open = false);
            }
        }
        Some(())
    }

    fn spend_failure(&self, world: &mut World) -> Option<()> {
        (world.failures < self.failures).then(|| world.failures += 1)
    }

    /// The roster goes back to the copy that machines have synced. A new era removes every group that it lacks.
    fn lose_roster(&self, world: &mut World) -> Option<()> {
        self.spend_failure(world)?;
        let mut roster = Roster { is_recovering: true, ..world.kept };
        for successor in FIRST_GROUPS..FIRST_GROUPS + world.runs.len() {
            roster.removed[successor] |= !roster.listed[successor];
        }
        world.roster = roster;
        world.runs.iter_mut().for_each(|run| run.is_over = true);
        Some(())
    }

    fn begin(&self, world: &mut World) -> Option<()> {
        let roster = &mut world.roster;
        let lost: Vec<_> =
            members(roster.listed).filter(|&group| !world.groups[group].has_majority).collect();
        (world.runs.len() < RUNS && (roster.is_recovering || !lost.is_empty())).then_some(())?;
        for group in lost {
            (roster.listed[group], roster.removed[group]) = (false, true);
        }
        let successor = FIRST_GROUPS + world.runs.len();
        (roster.listed[successor], world.groups[successor].has_majority) = (true, true);
        (roster.recoveries, roster.is_recovering) = (roster.recoveries + 1, true);
        // What an abandoned run had heard no longer matters.
        for run in &mut world.runs {
            (run.still, run.read, run.found_owner, run.is_over) =
                (Groups::default(), Groups::default(), false, true);
        }
        world.runs.push(Run { roster: *roster, ..Run::default() });
        Some(())
    }

    fn fence(&self, run: usize, id: GroupId, world: &mut World) -> Option<()> {
        let roster = world.runs.get(run).filter(|run| run.may_fence && run.roster.listed[id])?.roster;
        let is_stranded = |open: &Handoff| open.giver == id && roster.removed[open.receiver];
        let takes_back = self.has(Flaw::TakesBackStranded) && world.open_handoffs().any(is_stranded);
        let group = world.running(id).filter(|group| group.fenced_by < roster.recoveries)?;
        (group.fenced_by, group.is_paused) = (roster.recoveries, true);
        members(roster.removed).for_each(|lost| group.barred[lost] = true);
        group.serves |= takes_back;
        Some(())
    }

    /// The groups whose answers the current run needs.
    fn to_ask(&self, world: &World) -> Groups {
        let is_excused = |group| self.has(Flaw::SkipsSilentGroup) && !world.is_running(group);
        std::array::from_fn(|group| world.roster.listed[group] && !is_excused(group))
    }
}

impl Model for Recoveries {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        for group in 0..FIRST_GROUPS {
            (world.groups[group].has_majority, world.roster.listed[group]) = (true, true);
        }
        (world.groups[0].serves, world.kept) = (true, world.roster);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([LoseRoster, Begin]);
        if !world.runs.is_empty() {
            steps.extend([KeepRoster, Decide, Conclude]);
        }
        steps.extend(
            (0..world.handoffs.len()).flat_map(|handoff| [TakeOver { handoff }, Arrived { handoff }]),
        );
        steps.extend((0..world.runs.len()).map(|run| Adopt { run }));
        let groups = 0..FIRST_GROUPS + world.runs.len();
        for group in groups.clone() {
            steps.extend([
                LoseMajority(group),
                RegainMajority(group),
                HearStill(group),
                Read(group),
                Resume(group),
            ]);
            steps.extend(groups.clone().map(|receiver| LetGo { giver: group, receiver }));
            steps.extend((0..world.runs.len()).map(|run| Fence { run, group }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(step, &mut next).map(|()| next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Recoveries>> {
        vec![
            Property::always(ONE_SERVER, |_, world: &World| {
                (0..GROUPS).filter(|&group| world.is_running(group) && world.groups[group].serves).count()
                    <= 1
            }),
            Property::always(HAS_OWNER, |_, world: &World| world.roster.is_recovering || world.has_owner()),
            Property::sometimes(PASSED_ON, |_, world: &World| {
                let is_rebuilt = world.runs.iter().any(|run| run.sent_adoption);
                world.has_recovered()
                    && !is_rebuilt
                    && world.stranded().any(|h| !world.groups[h.giver].serves)
            }),
            Property::sometimes(BOTH_WAYS, |_, world: &World| {
                let returns = |to: &Handoff| {
                    world.open_handoffs().any(|back| (back.giver, back.receiver) == (to.receiver, to.giver))
                };
                world.has_recovered() && world.stranded().any(returns)
            }),
            Property::sometimes(TWO_LOST, |_, world: &World| {
                world.has_recovered()
                    && members(world.roster.removed).count() == 2
                    && world.runs[0].sent_adoption
                    && world.runs.len() == 1
            }),
            Property::sometimes(SUCCESSOR_LOST, |_, world: &World| {
                world.has_recovered() && world.groups[FIRST_GROUPS..].iter().all(|successor| successor.serves)
            }),
            Property::sometimes(MEMBERS_RETURN, |_, world: &World| {
                members(world.roster.removed)
                    .any(|group| world.is_running(group) && world.groups[group].serves)
            }),
            Property::sometimes(ROSTER_REWOUND, |_, world: &World| {
                world.has_recovered() && usize::from(world.roster.recoveries) < world.runs.len()
            }),
        ]
    }
}
