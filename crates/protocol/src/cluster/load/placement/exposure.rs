//! How much of the load at the edges the loss of two machines would stop.
//!
//! A group stops when two of its three members do, and groups share their machines. So edges that are in several groups,
//! or have several leaders, may still all depend on one pair of machines. A pair's *exposure* is the requests a second at
//! the edges of all the groups that have both as members.
//!
//! Quiet edges do not show among those requests. So the groups' [trickles](Load::trickle) are added up too, in the same way.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;

use crate::MachineId;
use crate::cluster::load::{Loads, is_clear_gain};
use crate::message::load::{Load, MoveProposal, Reason};
use crate::roster::Roster;

/// No pair of machines should be exposed to more than this share of the requests at all edges.
const GREATEST_SHARE: f32 = 1.0 / 3.0;
/// More writes than this do not narrow the margin for a trickle's noise, which is then about a quarter. A steady load is
/// judged again and again, and chance must not move it.
const MOST_WRITES_COUNTED: usize = 128;

type Pair = (MachineId, MachineId);

pub struct Exposure<'a> {
    roster: &'a Roster,
    by_pair: BTreeMap<Pair, f32>,
    /// The exposure up to which a pair is given edges.
    pub limit: f32,
}

impl<'a> Exposure<'a> {
    /// Adds up the exposure to the groups that are `active`.
    pub fn new(active: &[Load], roster: &'a Roster) -> Exposure<'a> {
        Exposure::to(active.iter().map(|load| (load.group, load.edge_rate())), roster)
    }

    /// Adds up the exposure to the trickles of all the groups.
    pub fn to_trickles(loads: &Loads, roster: &'a Roster) -> Exposure<'a> {
        let trickles = loads.iter().map(|load| (load.group, load.trickle));
        Exposure::to(trickles.filter(|&(_, rate)| rate > 0.0), roster)
    }

    fn to(rates: impl Iterator<Item = (GroupId, f32)>, roster: &'a Roster) -> Exposure<'a> {
        let (mut by_pair, mut total) = (BTreeMap::new(), 0.0);
        for (group, rate) in rates {
            total += rate;
            for pair in pairs(roster.members_of(group)) {
                *by_pair.entry(pair).or_default() += rate;
            }
        }
        Exposure { roster, by_pair, limit: GREATEST_SHARE * total }
    }

    /// Returns the greatest exposure of any pair of the group's members.
    pub fn of_group(&self, group: GroupId) -> f32 {
        self.greatest(group, &[]).unwrap_or(0.0)
    }

    /// Returns the exposure that a move of `rate` would relieve, and the greatest to which it would raise another.
    pub fn before_and_after(&self, giver: GroupId, receiver: GroupId, rate: f32) -> Option<(f32, f32)> {
        Some((self.only_in(giver, receiver)?, self.only_in(receiver, giver)? + rate))
    }

    /// Returns whether some pair of the group's members is clearly beyond the limit. The margin keeps edges from being
    /// gathered and dispersed by turns.
    pub fn is_excessive(&self, group: GroupId) -> bool {
        is_clear_gain(self.of_group(group), self.limit)
    }

    /// Returns the requests a second that `receiver` could take from `giver` within the limit. A move between two groups
    /// of the same machines changes no exposure, and so has no limit.
    pub fn room(&self, giver: GroupId, receiver: GroupId) -> f32 {
        self.only_in(receiver, giver).map_or(f32::INFINITY, |exposure| self.limit - exposure)
    }

    /// Returns whether the move that `bid` offers is safe enough for the reason that it is made.
    pub fn allows(&self, bid: &MoveProposal, receiver: GroupId) -> bool {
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
            // Otherwise the two ways of dispersing could undo each other's work.
            Reason::Trickle => {
                let share = bid.rate / giver.trickle.max(bid.rate);
                sides.is_none_or(|(relieved, burdened)| {
                    burdened + share * giver.edge_rate() <= relieved.max(self.limit)
                })
            }
            Reason::MoveOn | Reason::Spread | Reason::Fuller | Reason::Following | Reason::Scatter => true,
        }
    }

    /// Returns the same by the exposure to trickles. Between quiet groups, neither gathering nor moving on may undo a dispersal.
    pub fn allows_trickle(&self, bid: &MoveProposal, receiver: &Load) -> bool {
        if !bid.giver.is_quiet || !receiver.is_quiet {
            return true;
        }
        let (giver, receiver, trickle) = (&bid.giver, receiver.group, bid.giver.trickle);
        let is_clearly_worse = |rate| {
            self.before_and_after(giver.group, receiver, rate).is_some_and(|(before, after)| {
                // The giver's own figure is newer than the one that gossip has brought to the receiver.
                is_clearly_less(before.max(trickle).max(self.limit), after, giver, MOST_WRITES_COUNTED)
            })
        };
        match bid.reason {
            Reason::Gather => bid.trickle() <= self.room(giver.group, receiver),
            Reason::Trickle => !is_clearly_worse(bid.trickle()),
            Reason::MoveOn if giver.is_sound => !is_clearly_worse(trickle),
            Reason::MoveOn
            | Reason::Spread
            | Reason::Disperse
            | Reason::Fuller
            | Reason::Following
            | Reason::Scatter => true,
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

/// Returns whether one exposure to trickles is clearly less than another, if the trickle of `own` rests on so many writes.
/// Both are counted in the writes that they would have had in the same time.
pub fn is_clearly_less(lesser: f32, greater: f32, own: &Load, writes: usize) -> bool {
    let seconds = writes.min(MOST_WRITES_COUNTED) as f32 / own.trickle;
    own.trickle > 0.0 && is_clear_gain(greater * seconds, lesser * seconds)
}

/// Returns every pair of `members`, with the lower number first.
fn pairs(members: &[MachineId]) -> impl Iterator<Item = Pair> {
    let with_higher =
        |&one| members.iter().filter(move |&&other| one < other).map(move |&other| (one, other));
    members.iter().flat_map(with_higher)
}
