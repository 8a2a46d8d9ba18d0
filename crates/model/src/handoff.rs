//! Handoff (Rules 8 and 10), as in the protocol's `ops/handoff/`.
//!
//! Each step is one entry in one group's log. Two leaves of one key each pass between three groups, alone
//! or as a run. A parcel stays on the network for good, and may be delivered at any later time, any number
//! of times, or never. So may every receipt, and every attempt at a write. Offers are left out, because any
//! run may be given to any group here.

use std::collections::BTreeSet;
use std::ops::Range;

use stateright::{Model, Property};

const GROUPS: usize = 3;
const KEYS: usize = 2;
const RUNS: [Range<Key>; 3] = [0..1, 1..2, 0..2];
/// Both overwrite the first key.
const WRITES: [WriteId; 2] = [WriteId(1), WriteId(2)];

type GroupId = usize;
type Key = usize;
type Number = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(u8);

pub const ONE_SERVER: &str = "at most one group serves a key";
pub const NOTHING_LOST: &str = "the newest value is served, or its giver still has it and it can be taken";
pub const APPLIED_ONCE: &str = "no write is applied twice";
pub const CLEAN_UP_IS_SAFE: &str = "no live leaf is dropped, and none is laid over another";

pub const THERE_AND_BACK: &str = "a leaf returns from the receiver before the receipt does";
pub const ROUND_TRIP: &str = "a leaf returns by way of a third group before the receipt does";
pub const RETRY_FOLLOWS: &str = "a retry follows its leaf, after a later write";
pub const LATE_PARCEL: &str = "a parcel is still about after its receiver has passed the leaf on";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The receiver takes any parcel whose keys it lacks.
    Unnumbered,
    /// The receiver takes any higher number, not only the next.
    SkipsNumbers,
    TakesBackOnTimeout,
    WritesWhileLeaving,
    IdsStayBehind,
    /// A leaf that comes back does not settle the handoff by which it left.
    ReturnIsNoReceipt,
}

#[derive(Debug)]
pub struct Handoffs {
    pub moves: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    groups: [Group; GROUPS],
    /// Every parcel that was ever sent.
    parcels: Vec<Parcel>,
    /// Only the properties look at these.
    applied: Vec<WriteId>,
    harmed_a_leaf: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    leaves: [Option<Leaf>; KEYS],
    write_ids: BTreeSet<WriteId>,
    given: [Number; GROUPS],
    taken: [Number; GROUPS],
    /// The parcels that have no receipt yet, by their place in [`World::parcels`].
    outgoing: Vec<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leaf {
    value: Option<WriteId>,
    leaving: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Parcel {
    giver: GroupId,
    receiver: GroupId,
    number: Number,
    run: Range<Key>,
    leaves: [Option<Leaf>; KEYS],
    write_ids: BTreeSet<WriteId>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Write(WriteId, GroupId),
    LetGo {
        giver: GroupId,
        run: Range<Key>,
        receiver: GroupId,
    },
    TakeOver {
        parcel: usize,
    },
    /// The receipt for all handoffs up to `number`.
    Arrived {
        giver: GroupId,
        receiver: GroupId,
        number: Number,
    },
    TimeOut {
        parcel: usize,
    },
}

impl Group {
    fn serves(&self, key: Key) -> bool {
        self.leaves[key].is_some_and(|leaf| !leaf.leaving)
    }
}

impl Handoffs {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn write(&self, world: &mut World, id: WriteId, group: GroupId) -> Option<()> {
        let group = &mut world.groups[group];
        let leaf =
            group.leaves[0].as_mut().filter(|leaf| !leaf.leaving || self.has(Flaw::WritesWhileLeaving))?;
        group.write_ids.insert(id).then(|| {
            leaf.value = Some(id);
            world.applied.push(id);
        })
    }

    fn let_go(&self, world: &mut World, giver: GroupId, run: Range<Key>, receiver: GroupId) -> Option<()> {
        let group = &mut world.groups[giver];
        run.clone().all(|key| group.serves(key)).then_some(())?;
        group.given[receiver] += 1;
        group.outgoing.push(world.parcels.len());
        let (number, leaves) = (group.given[receiver], group.leaves);
        group.leaves[run.clone()].iter_mut().flatten().for_each(|leaf| leaf.leaving = true);
        let write_ids = if self.has(Flaw::IdsStayBehind) { BTreeSet::new() } else { group.write_ids.clone() };
        world.parcels.push(Parcel { giver, receiver, number, run, leaves, write_ids });
        Some(())
    }

    fn accepts(&self, world: &World, parcel: &Parcel) -> bool {
        let receiver = &world.groups[parcel.receiver];
        match self.flaw {
            Some(Flaw::Unnumbered) => !parcel.run.clone().any(|key| receiver.serves(key)),
            Some(Flaw::SkipsNumbers) => parcel.number > receiver.taken[parcel.giver],
            _ => parcel.number == receiver.taken[parcel.giver] + 1,
        }
    }

    fn take_over(&self, world: &mut World, parcel: &Parcel) -> Option<()> {
        self.accepts(world, parcel).then_some(())?;
        if !self.has(Flaw::ReturnIsNoReceipt) {
            world.drop_arrived(parcel.receiver, |left| left.run.clone().any(|key| parcel.run.contains(&key)));
        }
        let group = &mut world.groups[parcel.receiver];
        group.taken[parcel.giver] = parcel.number;
        group.write_ids.extend(&parcel.write_ids);
        for key in parcel.run.clone() {
            world.harmed_a_leaf |= std::mem::replace(&mut group.leaves[key], parcel.leaves[key]).is_some();
        }
        Some(())
    }

    fn time_out(&self, world: &mut World, parcel: usize) -> Option<()> {
        let Parcel { giver, run, .. } = world.parcels[parcel].clone();
        let group = &mut world.groups[giver];
        group.outgoing.remove(group.outgoing.iter().position(|&outgoing| outgoing == parcel)?);
        group.leaves[run].iter_mut().flatten().for_each(|leaf| leaf.leaving = false);
        Some(())
    }
}

impl World {
    fn drop_arrived(&mut self, giver: GroupId, arrived: impl Fn(&Parcel) -> bool) {
        let group = &mut self.groups[giver];
        for parcel in group.outgoing.extract_if(.., |parcel| arrived(&self.parcels[*parcel])) {
            for key in self.parcels[parcel].run.clone() {
                self.harmed_a_leaf |= group.leaves[key].take().is_some_and(|leaf| !leaf.leaving);
            }
        }
    }

    fn servers(&self, key: Key) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(move |group| group.serves(key))
    }

    fn is_taken(&self, parcel: &Parcel) -> bool {
        self.groups[parcel.receiver].taken[parcel.giver] >= parcel.number
    }

    fn unconfirmed(&self) -> impl Iterator<Item = &Parcel> {
        self.groups.iter().flat_map(|group| &group.outgoing).map(|&parcel| &self.parcels[parcel])
    }

    fn is_safe(&self, key: Key) -> bool {
        let newest = self.applied.last().copied().filter(|_| key == 0);
        let has_newest = |leaves: &[Option<Leaf>]| leaves[key].is_some_and(|leaf| leaf.value == newest);
        let mut on_its_way =
            self.unconfirmed().filter(|sent| sent.run.contains(&key) && !self.is_taken(sent));
        self.servers(key).any(|group| has_newest(&group.leaves))
            || on_its_way.any(|sent| has_newest(&sent.leaves) && has_newest(&self.groups[sent.giver].leaves))
    }

    /// Whether the first key is about to come home from `last`, while its giver still awaits a receipt.
    fn returns(&self, last: impl Fn(&Parcel, GroupId) -> bool) -> bool {
        let with_key = || self.unconfirmed().filter(|parcel| parcel.run.contains(&0));
        with_key().filter(|left| self.is_taken(left)).any(|left| {
            with_key()
                .any(|back| back.receiver == left.giver && !self.is_taken(back) && last(left, back.giver))
        })
    }
}

impl Model for Handoffs {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.groups[0].leaves = [Some(Leaf::default()); KEYS];
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for giver in 0..GROUPS {
            steps.extend(WRITES.map(|id| Step::Write(id, giver)));
            for receiver in (0..GROUPS).filter(|&receiver| receiver != giver) {
                if world.parcels.len() < self.moves {
                    steps.extend(RUNS.map(|run| Step::LetGo { giver, run, receiver }));
                }
                let receipts = 1..=world.groups[receiver].taken[giver];
                steps.extend(receipts.map(|number| Step::Arrived { giver, receiver, number }));
            }
        }
        for parcel in 0..world.parcels.len() {
            steps.push(Step::TakeOver { parcel });
            steps.extend(self.has(Flaw::TakesBackOnTimeout).then_some(Step::TimeOut { parcel }));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Write(id, group) => self.write(&mut world, id, group)?,
            Step::LetGo { giver, run, receiver } => self.let_go(&mut world, giver, run, receiver)?,
            Step::TakeOver { parcel } => self.take_over(&mut world, &before.parcels[parcel])?,
            Step::Arrived { giver, receiver, number } => {
                world.drop_arrived(giver, |parcel| parcel.receiver == receiver && parcel.number <= number);
            }
            Step::TimeOut { parcel } => self.time_out(&mut world, parcel)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Claim = Property<Handoffs>;
        vec![
            Claim::always(ONE_SERVER, |_, world| (0..KEYS).all(|key| world.servers(key).count() <= 1)),
            Claim::always(NOTHING_LOST, |_, world| (0..KEYS).all(|key| world.is_safe(key))),
            Claim::always(APPLIED_ONCE, |_, world| {
                BTreeSet::from_iter(&world.applied).len() == world.applied.len()
            }),
            Claim::always(CLEAN_UP_IS_SAFE, |_, world| !world.harmed_a_leaf),
            Claim::sometimes(THERE_AND_BACK, |_, world| world.returns(|left, last| last == left.receiver)),
            Claim::sometimes(ROUND_TRIP, |_, world| world.returns(|left, last| last != left.receiver)),
            Claim::sometimes(RETRY_FOLLOWS, |_, world| {
                world.groups[1].serves(0)
                    && world.parcels.iter().any(|sent| sent.write_ids.len() == WRITES.len())
            }),
            Claim::sometimes(LATE_PARCEL, |_, world| {
                let is_gone = |sent: &Parcel| world.groups[sent.receiver].leaves[sent.run.start].is_none();
                world.parcels.iter().any(|sent| world.is_taken(sent) && is_gone(sent))
            }),
        ]
    }
}
