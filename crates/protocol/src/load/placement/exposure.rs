//! How much of the load at the edges the loss of two machines would stop.
//!
//! A group stops when two of its three members do, and groups share their machines. So edges that are in several groups,
//! or have several leaders, may still all depend on one pair of machines. A pair's *exposure* is the requests a second at
//! the edges of all the groups that have both as members.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use crate::MachineId;
use crate::load::{Bid, Load, Reason, is_clear_gain};
use crate::roster::Roster;

/// No pair of machines should be exposed to more than this share of the requests at all edges.
const GREATEST_SHARE: f32 = 1.0 / 3.0;

type Pair = (MachineId, MachineId);

pub struct Exposure<'a> {
    roster: &'a Roster,
    by_pair: BTreeMap<Pair, f32>,
    /// The exposure up to which a pair is given edges.
    limit: f32,
}

impl<'a> Exposure<'a> {
    /// Adds up the exposure to the groups that are `active`.
    pub fn new(active: &[Load], roster: &'a Roster) -> Exposure<'a> {
        let mut by_pair = BTreeMap::new();
        for load in active {
            for pair in pairs(roster.members_of(load.group)) {
                *by_pair.entry(pair).or_default() += load.edge_rate();
            }
        }
        let limit = GREATEST_SHARE * active.iter().map(Load::edge_rate).sum::<f32>();
        Exposure { roster, by_pair, limit }
    }

    /// Returns whether some pair of the group's members is clearly beyond the limit. The margin keeps edges from being
    /// gathered and dispersed by turns.
    pub fn is_excessive(&self, group: GroupId) -> bool {
        self.greatest(group, &[]).is_some_and(|exposure| is_clear_gain(exposure, self.limit))
    }

    /// Returns the requests a second that `receiver` could take from `giver` within the limit. A move between two groups
    /// of the same machines changes no exposure, and so has no limit.
    pub fn room(&self, giver: GroupId, receiver: GroupId) -> f32 {
        self.only_in(receiver, giver).map_or(f32::INFINITY, |exposure| self.limit - exposure)
    }

    /// Returns whether the move that `bid` offers is safe enough for the reason that it is made.
    pub fn allows(&self, bid: &Bid, receiver: GroupId) -> bool {
        let giver = &bid.giver;
        // The giver's own figure is newer than the one that gossip has brought to the receiver.
        let relieved = self.only_in(giver.group, receiver).map(|exposure| exposure.max(giver.edge_rate()));
        let sides = relieved.zip(self.only_in(receiver, giver.group));
        match bid.reason {
            Reason::Gather => bid.rate <= self.room(giver.group, receiver),
            Reason::Disperse => {
                sides.is_some_and(|(relieved, burdened)| is_clear_gain(relieved, burdened + bid.rate))
            }
            // A group that lacks a member is one failure from stopping, so any sound one is safer.
            Reason::MoveOn if giver.is_sound => !sides.is_some_and(|(relieved, burdened)| {
                is_clear_gain(burdened + giver.edge_rate(), relieved.max(self.limit))
            }),
            Reason::MoveOn | Reason::Spread | Reason::Fuller | Reason::Following | Reason::Scatter => true,
        }
    }

    /// Returns the greatest exposure of the pairs that are in `group` and not in `other`, if there are any.
    fn only_in(&self, group: GroupId, other: GroupId) -> Option<f32> {
        self.greatest(group, self.roster.members_of(other))
    }

    /// Returns the greatest exposure of the group's pairs, leaving out those that are both among `except`.
    fn greatest(&self, group: GroupId, except: &[MachineId]) -> Option<f32> {
        pairs(self.roster.members_of(group))
            .filter(|(one, other)| !(except.contains(one) && except.contains(other)))
            .map(|pair| self.by_pair.get(&pair).copied().unwrap_or(0.0))
            .reduce(f32::max)
    }
}

/// Returns every pair of `members`, with the lower number first.
fn pairs(members: &[MachineId]) -> impl Iterator<Item = Pair> {
    let with_higher =
        |&one| members.iter().filter(move |&&other| one < other).map(move |&other| (one, other));
    members.iter().flat_map(with_higher)
}
