//! Founding the roster's group again, as in the protocol's `roster/era.rs`.
//!
//! A machine takes any roster with a higher edition than its own, from a run or from another machine, at any time.
//! Each run reaches some of the machines, and may be abandoned at any step. The one assumption is that any two runs
//! reach a machine in common. The protocol sees to that, since each run needs a quorum.

use std::collections::BTreeSet;

use stateright::{Model, Property};

const MACHINES: usize = 3;

/// A set of machines, one bit for each.
type Machines = u8;

pub const NO_EDITION_TWICE: &str = "no two groups publish the same edition";
pub const LAST_RUN_STANDS: &str = "no earlier roster can take the place of the one that the last run founded";
pub const FOUNDED_TWICE: &str = "a run ends after an abandoned one had founded a group";

/// Each takes out one safeguard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The new group goes on from the newest edition that was found.
    StaysInEra,
    /// The group is founded before every machine has heard of its era.
    EraNotClaimed,
    /// An era is claimed before every machine has the roster that it follows.
    NewestNotSpread,
}

/// The bounds of one check.
#[derive(Debug)]
pub struct Eras {
    pub runs: usize,
    pub flaw: Option<Flaw>,
}

/// An era, and a number within it. Number 0 only claims the era: the roster has no group, and never changes.
type Edition = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    held: [Edition; MACHINES],
    /// Every edition that has been sent, with the run that made it. The first group of all counts as run 0.
    sent: BTreeSet<(Edition, usize)>,
    /// The machines that each run reached.
    reached: Vec<Machines>,
    /// The editions that the last run has yet to see on all of its machines, the next one last.
    to_keep: Vec<Edition>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Begin(Machines),
    Deliver(Edition, usize),
    /// The run has seen one edition on all of its machines, and sends the next.
    GoOn,
}

fn members(set: Machines) -> impl Iterator<Item = usize> {
    (0..MACHINES).filter(move |machine| set >> machine & 1 == 1)
}

impl Eras {
    fn begin(&self, machines: Machines, world: &mut World) -> Option<()> {
        let may_begin =
            world.reached.len() < self.runs && world.reached.iter().all(|run| run & machines != 0);
        let newest @ (era, number) =
            members(machines).map(|machine| world.held[machine]).max().filter(|_| may_begin)?;
        let (claim, founding) = ((era + 1, 0), (era + 1, 1));
        world.to_keep = match self.flaw {
            None => vec![founding, claim, newest],
            Some(Flaw::StaysInEra) => vec![(era, number + 1), newest],
            Some(Flaw::EraNotClaimed) => vec![founding, newest],
            Some(Flaw::NewestNotSpread) => vec![founding, claim, (0, 0)],
        };
        world.reached.push(machines);
        Some(())
    }

    fn go_on(world: &mut World) -> Option<()> {
        let (edition, machines) = (world.to_keep.pop()?, *world.reached.last()?);
        members(machines).all(|machine| world.held[machine] >= edition).then_some(())?;
        world.sent.extend(world.to_keep.last().map(|&next| (next, world.reached.len())));
        Some(())
    }
}

impl World {
    /// The editions with which a group was founded, or that it published.
    fn published(&self) -> impl Iterator<Item = (Edition, usize)> {
        self.sent.iter().copied().filter(|&((_, number), _)| number > 0)
    }

    fn has_finished(&self) -> bool {
        !self.reached.is_empty() && self.to_keep.is_empty()
    }
}

impl Model for Eras {
    type State = World;
    type Action = Step;

    /// The lost group's last two editions have reached nobody yet, and may reach anybody.
    fn init_states(&self) -> Vec<World> {
        vec![World {
            held: [(0, 1); MACHINES],
            sent: (1..=3).map(|number| ((0, number), 0)).collect(),
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.push(Step::GoOn);
        steps.extend((1..1 << MACHINES).map(Step::Begin));
        for &(edition, _) in &world.sent {
            let behind = (0..MACHINES).filter(|&machine| world.held[machine] < edition);
            steps.extend(behind.map(|machine| Step::Deliver(edition, machine)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Begin(machines) => self.begin(machines, &mut next)?,
            Step::Deliver(edition, machine) => next.held[machine] = edition,
            Step::GoOn => Eras::go_on(&mut next)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Eras>> {
        vec![
            Property::always(NO_EDITION_TWICE, |_, world: &World| {
                let editions: BTreeSet<_> = world.published().map(|(edition, _)| edition).collect();
                editions.len() == world.published().count()
            }),
            Property::always(LAST_RUN_STANDS, |_, world: &World| {
                !world.has_finished() || world.sent.last().is_some_and(|&(_, run)| run == world.reached.len())
            }),
            Property::sometimes(FOUNDED_TWICE, |_, world: &World| {
                world.has_finished() && world.published().filter(|&(_, run)| run > 0).count() > 1
            }),
        ]
    }
}
