//! What a group remembers of its time with edges: how long it has had them, and whether they are arriving or leaving.
//!
//! Edges move on one by one, since the lighter ones show in the samples only once the heavier have gone. Meanwhile both
//! groups look half empty. So neither takes part in gathering until the move is over.

use rightlink_tree::GroupId;

use crate::Time;
use crate::cluster::load::{Departure, Scale, stay};
use crate::env::Env;
use crate::message::load::{Load, MoveProposal, Reason};

/// All of these are counted in balance windows. A move is over when no edge has moved for so long.
const MOVE_LINGER: u32 = 12;
/// A group that has just come by edges waits so long for gossip to show who else has some.
const GOSSIP_DELAY: u32 = 8;
/// A group keeps its edges for so long without one of its members, which may only be restarting.
const UNSOUND_PATIENCE: u32 = 20;
/// A lull must last for so many of the shortest stays before edges are gathered.
const LULL_STAYS: u32 = 3;
/// Edges cut their stay short once their machines are fuller than the mean by this share of the disk's free space.
const SHARE_OF_FREE_SPACE: f32 = 0.25;

pub struct Tenure {
    /// The last time at which the group had been without edges for a while.
    idle_at: Time,
    /// It counts as having edges until this time. Slow ones show in the samples only now and then.
    active_until: Time,
    /// The last time at which all its members were in touch and fit.
    sound_at: Time,
    /// How many edges it has taken since it was idle.
    edges_taken: u32,
    /// Until this time it is taking edges from a leader that is spreading or moving on, and gathers none away.
    filling_until: Time,
    /// Until this time it is giving its edges to busier leaders, and takes none from those that have yet to hear of it.
    emptying_until: Time,
    /// It was busy not long ago, and keeps its edges until this time in case the load returns.
    lull_until: Time,
    /// The group whose edges are all coming here, and until when.
    predecessor: Option<(GroupId, Time)>,
    /// The group to which all the edges are going, and until when.
    successor: Option<(GroupId, Time)>,
}

impl Tenure {
    pub fn new(now: Time) -> Tenure {
        Tenure {
            idle_at: now,
            active_until: now,
            sound_at: now,
            edges_taken: 0,
            filling_until: now,
            emptying_until: now,
            lull_until: now,
            predecessor: None,
            successor: None,
        }
    }

    pub fn end_window(&mut self, has_edges: bool, is_sound: bool, env: &Env) {
        let now = env.now;
        if has_edges {
            self.active_until = now + MOVE_LINGER * env.limits.balance_window;
        } else if now >= self.active_until {
            (self.idle_at, self.edges_taken) = (now, 0);
        }
        if is_sound {
            self.sound_at = now;
        }
        self.predecessor.take_if(|(_, until)| now >= *until);
        self.successor.take_if(|(_, until)| now >= *until);
    }

    /// Returns whether all the edges of one group are arriving here, or all of this one's are leaving.
    pub fn is_moving(&self) -> bool {
        self.predecessor.is_some() || self.successor.is_some()
    }

    /// Notes that the group has enough requests to batch them.
    pub fn note_peak(&mut self, env: &Env) {
        self.lull_until = env.now + LULL_STAYS * env.limits.shortest_stay;
    }

    /// Notes that the group's requests are a bulk load's, which will not return.
    pub fn forget_peak(&mut self, env: &Env) {
        self.lull_until = env.now;
    }

    /// Returns whether the group has had few requests for long enough to give its edges to busier leaders.
    pub fn may_gather(&self, env: &Env) -> bool {
        env.now >= self.lull_until
    }

    /// Returns whether the group is free to take edges from any other.
    pub fn takes_edges(&self, env: &Env) -> bool {
        !self.is_moving() && env.now >= self.emptying_until
    }

    /// Notes that the group has offered edges to leaders that gather them.
    pub fn give_way(&mut self, env: &Env) {
        self.emptying_until = env.now + GOSSIP_DELAY * env.limits.balance_window;
    }

    /// Returns whether `bid` is a further edge of a move that this group has already agreed to.
    pub fn continues_move(&self, bid: &MoveProposal) -> bool {
        bid.reason == Reason::MoveOn && self.predecessor.is_some_and(|(group, _)| group == bid.giver.group)
    }

    /// Notes that the group has agreed to take an edge.
    pub fn take(&mut self, bid: &MoveProposal, env: &Env) {
        let until = env.now + MOVE_LINGER * env.limits.balance_window;
        self.edges_taken += 1;
        if bid.reason != Reason::Gather {
            self.filling_until = until;
        }
        if bid.reason == Reason::MoveOn {
            self.predecessor = Some((bid.giver.group, until));
        }
    }

    pub fn successor(&self) -> Option<GroupId> {
        self.successor.map(|(group, _)| group)
    }

    /// Begins a move to `successor`, or prolongs it because an edge has gone there.
    pub fn move_to(&mut self, successor: GroupId, env: &Env) {
        self.successor = Some((successor, env.now + MOVE_LINGER * env.limits.balance_window));
    }

    /// Returns whether the group's own report and those of the other active groups can be relied on by now.
    pub fn is_settled(&self, env: &Env) -> bool {
        env.now >= self.filling_until && env.now - self.idle_at >= GOSSIP_DELAY * env.limits.balance_window
    }

    /// Returns the causes for which the edges may move on at this time, the most pressing first.
    pub fn departures(&self, own: &Load, scale: &Scale, env: &Env) -> Vec<Departure> {
        let is_unsound = env.now - self.sound_at >= UNSOUND_PATIENCE * env.limits.balance_window;
        let is_short_of_room = env
            .health
            .free_bytes
            .is_some_and(|free| scale.excess_bytes(own) > SHARE_OF_FREE_SPACE * free as f32);
        // Each part of a dispersed load fills its machines slowly, and moves on by itself.
        let all_edges: f32 = env.load.loads.iter().filter(|load| load.has_edges).map(|load| load.rate).sum();
        let is_dispersed = 2.0 * own.rate < all_edges.min(scale.batch_rate);
        let stay = if is_short_of_room {
            env.limits.shortest_stay
        } else if is_dispersed || env.load.gauge.is_overloaded_with_others(&env.load.loads) {
            // A move costs forwards and shrinks batches, which would deepen an overload.
            env.limits.longest_stay()
        } else {
            stay(self.edges_taken, own.rate, env.roster.machines.len(), &env.limits)
        };
        let causes = [
            (Departure::Unsound, is_unsound),
            (Departure::Filled, env.now - self.idle_at >= stay),
            (Departure::Crowded, true),
        ];
        causes.into_iter().filter_map(|(cause, is_due)| is_due.then_some(cause)).collect()
    }
}
