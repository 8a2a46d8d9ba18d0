//! Which leaders should have the right edges.
//!
//! A leader is cheap only when it has enough requests to batch them, so edges are kept on few leaders. Those that have
//! edges are *active*. They merge and split much as the nodes of a B-tree do:
//!
//! - **Gather.** Every leader ranks the active ones by their rates. The busiest few, as many as have room for all the
//!   rest below [`Limits::batch_rate`], keep their edges, and the rest give theirs to those.
//! - **Spread.** A leader under more than [`Limits::most_strain`] gives edges to active leaders that have room, and
//!   then to idle ones.
//! - **Disperse.** However light the load, a leader gives edges to groups of other machines while the loss of two of its
//!   own group's would stop too many ([`Exposure`]). Neither gathering nor moving on may bring that about again. Edges
//!   that are too quiet to be found are dispersed in the same way, by where the group's last writes landed.
//! - **Move on.** A leader gives all its edges to an idle group, for one of the causes in [`Departure`].
//!
//! Under a steady load the first three come to rest. Gathering moves an edge only to a busier leader, and stops well short
//! of the strain at which spreading begins. Spreading only lowers the greater of two strains, and dispersing the greater
//! of two exposures.
//!
//! Everything here is a function of the reports that gossip has brought, and changes nothing.

mod exposure;
#[cfg(test)]
mod tests;

use std::time::Duration;

use fastrand::Rng;
use rightlink_tree::GroupId;

use self::exposure::{Exposure, is_clearly_less};
use super::{Loads, Scale};
use crate::base::limits::SPREAD_ABOVE;
use crate::message::load::{Load, MoveProposal, Reason};
use crate::roster::{REPLICAS, Roster};
use crate::{Limits, MachineId};

/// Groups whose fullness differs by less than this share are chosen at random. Leaders choose at the same moment from
/// the same reports, and should not all choose alike.
const FULLNESS_JITTER: f32 = 0.01;
/// A group with this many times the mean machine's rate fills whichever disks it is on.
const HEAVY: f32 = 1.5;
/// A group with less than this share of the batch rate is no hindrance to one that shares its machines.
pub const NEGLIGIBLE: f32 = 0.125;

/// Why all of a group's edges should move on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// A member has been away or unfit for a while, so one more failure would stop every edge.
    Unsound,
    /// One of the group's machines has had its share of data.
    Filled,
    /// The group shares machines or its leader's host with a busier one.
    Crowded,
    /// One edge is too much for its leader, and a machine with more cores is idle.
    Outgrown,
}

/// One leader's view of where the edges are, and where they could go.
pub struct Placement<'a> {
    loads: &'a Loads,
    roster: &'a Roster,
    scale: &'a Scale,
    /// The groups that have edges. They are in descending order of their machines' rates.
    active: Vec<Load>,
    exposure: Exposure<'a>,
    trickles: Exposure<'a>,
}

impl<'a> Placement<'a> {
    pub fn new(loads: &'a Loads, roster: &'a Roster, scale: &'a Scale) -> Placement<'a> {
        let mut active: Vec<Load> = loads.iter().filter(|load| load.has_edges).collect();
        active.sort_by(|a, b| b.burden.rate.total_cmp(&a.burden.rate));
        let exposure = Exposure::new(&active, roster);
        Placement { loads, roster, scale, active, exposure, trickles: Exposure::to_trickles(loads, roster) }
    }

    /// Returns whether `receiver` should take what `bid` offers, by its load and by what two failures would then stop.
    pub fn favours(&self, bid: &MoveProposal, receiver: &Load) -> bool {
        self.scale.favours(bid, receiver)
            && self.exposure.allows(bid, receiver.group)
            && self.trickles.allows_trickle(bid, receiver)
    }

    /// Returns one group for each active leader that should keep its edges, if each has `room_in` it for others'.
    fn keepers(&self, room_in: impl Fn(&Load) -> f32) -> Vec<Load> {
        let mut rate_left: f32 = self.active.iter().map(|load| load.rate).sum();
        let (mut keepers, mut room) = (Vec::<Load>::new(), 0.0);
        for load in &self.active {
            if keepers.iter().all(|keeper| keeper.leader != load.leader) {
                if room >= rate_left && !keepers.is_empty() {
                    break;
                }
                // Rates change from one report to the next, so leaders agree on a machine's group by its number.
                let siblings = self.active.iter().filter(|sibling| sibling.leader == load.leader);
                let keeper =
                    siblings.min_by_key(|sibling| (!sibling.takes_edges, sibling.group)).unwrap_or(load);
                room += room_in(keeper);
                keepers.push(*keeper);
            }
            rate_left -= load.rate;
        }
        keepers
    }

    /// Returns the requests a second that could be gathered on the group.
    fn room(&self, load: &Load) -> f32 {
        let room = self.scale.batch_rate / load.burden.handicap - load.burden.rate;
        if load.takes_edges { room.max(0.0) } else { 0.0 }
    }

    /// Chooses where an edge goes if the giver is not among those that keep theirs. Many leaders choose at once, so each
    /// draws in proportion to the room.
    pub fn gatherer(&self, bid: &MoveProposal, rng: &mut Rng) -> Option<Load> {
        let safe_room = |load: &Load| self.exposure.room(bid.giver.group, load.group).max(0.0);
        let room_in = |load: &Load| self.room(load).min(safe_room(load));
        let mut keepers = self.keepers(room_in);
        if keepers.iter().any(|keeper| keeper.leader == bid.giver.leader) {
            keepers.retain(|keeper| keeper.leader == bid.giver.leader);
        }
        let willing = keepers.into_iter().filter(|keeper| self.favours(bid, keeper));
        // The least of exponential variates falls to each in proportion to its rate.
        let drawn = willing.map(|keeper| (-rng.f32().ln() / room_in(&keeper), keeper));
        drawn.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, keeper)| keeper)
    }

    /// Chooses where a part of an overloaded leader's requests goes: to an active leader that has room, or else to an
    /// idle one, or else to whichever is under least strain.
    pub fn reliever(&self, bid: &MoveProposal, rng: &mut Rng) -> Option<Load> {
        let is_active = |load: &Load| {
            load.strain() > self.scale.batch_rate / 2.0
                || self.active.iter().any(|active| active.leader == load.leader)
        };
        let willing = self.loads.iter().filter(|load| self.scale.favours(bid, load));
        let (active, idle): (Vec<Load>, Vec<Load>) = willing.partition(is_active);
        let strain_after = |load: &Load| load.burden.strain_with(bid.rate);
        // A machine with room is given one group's worth. A busy one divides its load, for its successors' sake.
        let roomy =
            active.iter().filter(|load| load.has_edges && strain_after(load) <= self.scale.batch_rate);
        let least_strained = |a: &&Load, b: &&Load| (a.strain() + a.rate).total_cmp(&(b.strain() + b.rate));
        let may_add_leader =
            !self.loads.is_mostly_congested() || self.keepers(|load| self.room(load)).len() < REPLICAS;
        (roomy.min_by(least_strained).copied())
            .or_else(|| self.best_idle(idle.into_iter().filter(|_| may_add_leader), None, rng))
            .or_else(|| active.iter().min_by(least_strained).copied())
    }

    /// Returns whether too many edges depend on two of the machines of `own`, and some other group would be safer.
    pub fn should_disperse(&self, own: &Load) -> bool {
        let bid = MoveProposal { reason: Reason::Disperse, giver: *own, rate: 0.0, bytes: 0.0 };
        self.exposure.is_excessive(own.group) && self.loads.iter().any(|load| self.favours(&bid, &load))
    }

    /// Chooses where an edge is dispersed to: an active group whose machines have room for it, or else an idle one, or
    /// else the group whose machines are least exposed.
    pub fn refuge(&self, bid: &MoveProposal, rng: &mut Rng) -> Option<Load> {
        let room_in = |load: &Load| self.exposure.room(bid.giver.group, load.group);
        let safest = |a: &Load, b: &Load| room_in(a).total_cmp(&room_in(b)).then(a.rate.total_cmp(&b.rate));
        let willing: Vec<Load> = self.loads.iter().filter(|load| self.favours(bid, load)).collect();
        let roomy = || willing.iter().copied().filter(|load| bid.rate <= room_in(load));
        (roomy().filter(|load| load.has_edges).max_by(safest))
            .or_else(|| self.best_idle(roomy(), None, rng))
            .or_else(|| willing.iter().copied().max_by(safest))
    }

    /// Returns whether too much of the groups' trickles depends on two of the machines of `own`. With `evidence`, the number
    /// of writes on which its rate rests, that has to be clear.
    pub fn has_excessive_trickle(&self, own: &Load, evidence: Option<usize>) -> bool {
        let (exposure, limit) = (self.trickles.of_group(own.group), self.trickles.limit);
        evidence.map_or(exposure > limit, |writes| is_clearly_less(limit, exposure, own, writes))
    }

    /// Chooses where a part of a trickle goes: to the quiet group whose machines are least exposed, if that is a clear gain.
    pub fn trickle_refuge(&self, bid: &MoveProposal, evidence: usize, rng: &mut Rng) -> Option<Load> {
        let ranked = self.loads.iter().filter(|load| self.favours(bid, load)).filter_map(|load| {
            let (before, after) = self.trickles.before_and_after(bid.giver.group, load.group, bid.rate)?;
            // A pair that the two groups share is not relieved.
            let worst = after.max(self.trickles.of_group(load.group));
            is_clearly_less(after, before, &bid.giver, evidence).then(|| (worst, rng.u32(..), load))
        });
        ranked.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))).map(|(.., load)| load)
    }

    /// Chooses the group to which all the edges of `own` go, if `cause` holds and some group would cure it.
    pub fn successor(&self, own: &Load, cause: Departure, rng: &mut Rng) -> Option<GroupId> {
        let holds = match cause {
            Departure::Unsound | Departure::Outgrown => true,
            Departure::Filled => self.scale.is_filled(own),
            // Of two groups that share machines, the less busy one leaves.
            Departure::Crowded => {
                let mut busier = self
                    .hindrances(Some(own.group))
                    .filter(|other| other.rate > own.rate && other.leader != own.leader);
                !self.loads.is_mostly_congested() && busier.any(|other| self.overlap(own, other) > 0)
            }
        };
        if !holds {
            return None;
        }
        let crowding = self.crowding(own, Some(own.group));
        let is_cure = |load: &Load| match cause {
            Departure::Unsound => load.is_sound,
            // A leader that takes these edges on top of its own must pass those on. Only a heavy load is worth that.
            Departure::Filled => {
                !self.scale.is_filled(load) && (self.is_idle(load) || own.rate > self.heavy_rate())
            }
            Departure::Crowded => {
                self.is_idle(load)
                    && !self.scale.is_filled(load)
                    && self.crowding(load, Some(own.group)) < crowding
            }
            Departure::Outgrown => load.burden.cores > own.burden.cores,
        };
        let is_large_enough = |load: &Load| {
            cause == Departure::Unsound
                || own.strain() <= self.scale.batch_rate
                || load.burden.cores >= own.burden.cores
        };
        let bid = MoveProposal { reason: Reason::MoveOn, giver: *own, rate: own.rate, bytes: 0.0 };
        let willing = self.loads.iter().filter(|load| self.favours(&bid, load));
        let best = self.best_idle(willing.filter(is_large_enough).filter(is_cure), Some(own.group), rng);
        best.map(|load| load.group)
    }

    /// Chooses the idle candidate that shares least with the active groups, `leaving` aside, and of those the emptiest.
    /// If none is idle, it chooses the one under least strain.
    fn best_idle(
        &self,
        candidates: impl Iterator<Item = Load>,
        leaving: Option<GroupId>,
        rng: &mut Rng,
    ) -> Option<Load> {
        let ranked = candidates.map(|load| {
            let is_doubtful = load.burden.is_congested || load.burden.handicap > SPREAD_ABOVE;
            let fullness = self.scale.relative_fullness(&load) + FULLNESS_JITTER * rng.f32();
            if !self.is_idle(&load) {
                return ((true, 0, false), load.strain(), load);
            }
            ((false, self.crowding(&load, leaving), is_doubtful), fullness, load)
        });
        ranked.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., load)| load)
    }

    /// Returns whether the group's leader has no edges worth counting. It may have many requests for old keys.
    fn is_idle(&self, load: &Load) -> bool {
        load.strain() <= self.scale.batch_rate / 2.0
            && self.hindrances(None).all(|other| other.leader != load.leader)
    }

    /// Returns the rate above which a group fills its disks clearly faster than the mean, when every machine leads.
    fn heavy_rate(&self) -> f32 {
        HEAVY * self.loads.mean(|load| load.burden.rate)
    }

    /// Returns the active groups that are busy enough to hinder another, except `leaving`.
    fn hindrances(&self, leaving: Option<GroupId>) -> impl Iterator<Item = &Load> {
        let least_rate = NEGLIGIBLE * self.scale.batch_rate;
        self.active.iter().filter(move |other| Some(other.group) != leaving && other.rate >= least_rate)
    }

    /// Returns how much the group shares with all the active ones, except `leaving`.
    fn crowding(&self, load: &Load, leaving: Option<GroupId>) -> usize {
        self.hindrances(leaving).map(|other| self.overlap(load, other)).sum()
    }

    /// Counts what two groups share, of these: any member, their leader's host, and their leader. It is symmetric, so a
    /// move that lowers one group's crowding lowers the cluster's.
    fn overlap(&self, one: &Load, other: &Load) -> usize {
        let members = self.roster.members_of(other.group);
        let shares_member = self.roster.members_of(one.group).iter().any(|member| members.contains(member));
        let shares_host = self.host_of(one.leader) == self.host_of(other.leader);
        usize::from(shares_member) + usize::from(shares_host) + usize::from(one.leader == other.leader)
    }

    /// Returns the machine's address without its port.
    fn host_of(&self, machine: MachineId) -> Option<&str> {
        let address = self.roster.address_of(machine)?;
        Some(address.rsplit_once(':').map_or(address, |(host, _)| host))
    }
}

/// Returns whether an overloaded giver would be nearer the batch rate without what `bid` offers. A spot that fills
/// a leader by itself, and is most of the giver's load, would only be as much trouble elsewhere.
pub fn is_worth_spreading(bid: &MoveProposal, scale: &Scale) -> bool {
    let is_indivisible = bid.rate > scale.batch_rate && bid.rate > 2.0 / 3.0 * bid.giver.burden.rate;
    !is_indivisible && bid.giver.burden.strain_with(-bid.rate / 2.0) > scale.batch_rate
}

/// Returns how long a group keeps its edges, however soon they fill its machines. Each edge that moves costs a handoff,
/// and each of its clients a new connection, so many edges or many requests stay longer. Requests count for less in a
/// cluster of few `machines`, where the edges soon return to leaders that their clients have used before.
pub fn stay(edges: u32, rate: f32, machines: usize, limits: &Limits) -> Duration {
    /// The clients of one batch rate of requests weigh as much as so many edges.
    const EDGES_PER_BATCH_RATE: f32 = 8.0;
    /// From this many machines on, every move is taken to need new connections.
    const MANY_MACHINES: f32 = 64.0;
    let reconnecting = rate * (machines as f32 / MANY_MACHINES).min(1.0);
    let cost = (edges as f32).max(EDGES_PER_BATCH_RATE * reconnecting / limits.batch_rate).max(1.0);
    limits.shortest_stay.mul_f32(cost).min(limits.longest_stay())
}
