//! Moving a run of nodes from one group to another, so that at most one serves them at any time (Rule 10).
//!
//! ```text
//! giver                          receiver
//!   reads the run
//!   ── Offer ───────────────────►  logs a Probe, which shows that it can commit
//!   ◄──────────────────── Ready ──
//!   logs LetGo
//!   ── a Piece of payload n ────►  logs it, if n is the next from this giver
//!   ◄───────────────────── Pull ──
//!   ── the last Piece ──────────►  logs it, and so takes the run over
//!   ◄────────────────── Taken n ──
//!   logs Arrived, and drops the nodes
//! ```
//!
//! The *payload* is the run's nodes and [the state that follows them](travel). It is a [stream](crate::transfer), and most fit
//! in one piece. Only two log entries matter for safety: `LetGo`, and the one with the last piece. After `LetGo` there is
//! no way back: whoever leads the giver sends the payload until it is taken. This file and [`payload`] have what every
//! replica does with those entries, and [`Giver`] and [`Receiver`] are the two leaders.

mod damage;
mod giver;
mod offer;
mod payload;
mod receiver;

use rightlink_tree::{Fact, GroupId, Key, Level, Link, Point, Version};

pub use self::damage::{empty_leaving, may_empty};
pub use self::giver::Giver;
pub use self::payload::{PayloadItem, take_piece};
pub use self::receiver::Receiver;
use crate::base::ids::HandoffNumber;
use crate::base::planted::planted;
use crate::env::{Network, Storage};
use crate::message::Message;
use crate::message::leaves::{HandoffMessage, Run};
use crate::ops::Applied;
use crate::ops::travel::{self, Arrival, Event};
use crate::persist::{Pages, Unread};
use crate::state::{Duties, GroupState, Node, Nodes, Outgoing};
use crate::{Index, Limits, Moment};

impl Run {
    pub fn of(fact: &Fact) -> Run {
        Run { level: fact.level, fences: fact.fences.clone() }
    }

    /// Whether the run is whole nodes that the group serves. They may have split since it was chosen.
    pub fn is_whole_in(&self, nodes: &Nodes) -> bool {
        let served = nodes
            .extent(self.level, Point::At(&self.fences.low))
            .is_some_and(|run| run.encloses(&self.fences));
        served && nodes.overlapping(self.level, &self.fences).all(|node| self.fences.encloses(node.fences()))
    }

    fn bytes_in(&self, nodes: &Nodes) -> usize {
        nodes.overlapping(self.level, &self.fences).map(Node::bytes).sum()
    }

    /// One node may always move, however large. The leaves that have yet to be cut at the run's ends do not count.
    pub fn fits(&self, bytes: usize, nodes: &Nodes) -> bool {
        let mut total = 0;
        let whole =
            nodes.overlapping(self.level, &self.fences).filter(|node| self.fences.encloses(node.fences()));
        whole.enumerate().all(|(position, node)| {
            total += node.bytes();
            position == 0 || total <= bytes
        })
    }

    /// Returns the run's bounds that are inside a node.
    pub fn missing_cuts<'a>(&'a self, nodes: &'a Nodes) -> impl Iterator<Item = &'a Key> {
        let is_inside = |key: &&Key| {
            nodes.serving(self.level, Point::At(key)).is_some_and(|node| node.fences().low != **key)
        };
        self.fences.bounds().filter(is_inside)
    }

    /// Asks for the pages of those of the run's leaves that are not in memory, and says whether they are all at hand.
    /// It is one request, so that the pages which come first are kept until the last has come.
    fn request_pages(&self, nodes: &Nodes, pages: &mut Pages) -> Result<(), Unread> {
        let ids: Vec<_> =
            nodes.overlapping(self.level, &self.fences).flat_map(Node::pages_with_past).collect();
        pages.request(ids.iter().copied())
    }

    /// Brings the run's leaves into memory, and says whether they all are.
    pub fn load(&self, nodes: &mut Nodes, storage: &mut Storage) -> bool {
        let unread = nodes
            .overlapping(self.level, &self.fences)
            .filter(|node| node.leaf().is_some_and(|leaf| leaf.image().is_none()));
        let lows: Vec<_> = unread.map(|node| node.fences().low.clone()).collect();
        let mut fetch = |low| {
            nodes
                .fetch(Point::At(low), &mut storage.pages, &mut storage.cache)
                .is_some_and(|(_, read)| read.is_ok())
        };
        lows.iter().filter(|low| !fetch(low)).count() == 0
    }
}

pub fn let_go(run: &Run, receiver: GroupId, at: Index, state: &mut GroupState, limits: &Limits) -> Applied {
    if !run.is_whole_in(&state.nodes)
        || receiver == state.group()
        || !state.ledger.handoffs.may_give(receiver)
    {
        return Applied::Nothing;
    }
    let mut newest = Version::default();
    for node in state.nodes.remove_overlapping(run.level, &run.fences) {
        newest = newest.max(node.header.version);
        state.nodes.insert(Node { leaving: true, changed_at: at, ..node });
    }
    let forwarding =
        Fact { level: run.level, fences: run.fences.clone(), version: newest.after_move(), group: receiver };
    travel::follow(Event::LettingGo(&run.fences), state);
    state.ledger.handoffs.give(forwarding, limits.forwarding_facts_kept);
    state.nodes.note(Moment::LetGo);
    Applied::Reshaped(|counters| &mut counters.handoffs)
}

/// Makes this group the home of a run that was let go of.
pub fn settle_in(run: impl IntoIterator<Item = Node>, arrival: &Arrival<'_>, state: &mut GroupState) {
    travel::follow(Event::Arriving(arrival), state);
    let (forwarding, at, nodes) = (arrival.run, arrival.at, &mut state.nodes);
    let link = Link { version: forwarding.version.next(), group: nodes.group() };
    for Node { mut header, body, undated, ext, .. } in run {
        header.version = link.version;
        if header.fences.high < forwarding.fences.high {
            header.right = Some(link);
        }
        if header.level > Level::LEAF {
            nodes.note(if header.is_root { Moment::RootMoved } else { Moment::InteriorMoved });
        }
        let unlinked = header.fences.low == forwarding.fences.low && !header.fences.low.is_empty();
        let duties = Duties { unposted: !header.is_root, unlinked };
        nodes.insert(Node { duties, undated, ext, ..Node::new(header, body, at) });
    }
    travel::follow(Event::Arrived(arrival), state);
}

pub fn drop_arrived(receiver: GroupId, number: HandoffNumber, state: &mut GroupState) -> Applied {
    drop_nodes(state, Moment::HandoffConfirmed, |outgoing| {
        outgoing.forwarding.group == receiver
            && (outgoing.number <= number || planted!(ReceiptCoversEveryHandoff))
    });
    Applied::Nothing
}

/// Closes some open handoffs, and drops the nodes that were kept for them.
pub(crate) fn drop_nodes(state: &mut GroupState, moment: Moment, arrived: impl Fn(&Outgoing) -> bool) {
    for Outgoing { forwarding, ext, .. } in state.ledger.handoffs.confirm(arrived) {
        state.nodes.note(moment);
        let dropped = state.nodes.remove_overlapping(forwarding.level, &forwarding.fences);
        assert!(dropped.iter().all(|node| node.leaving), "a handoff's clean-up met a live node");
        let leaves = dropped.iter().filter(|_| forwarding.level == Level::LEAF);
        leaves.for_each(|leaf| travel::follow(Event::Left(leaf.fences()), state));
        let build = ext.index_build.unwrap_or(state.ledger.ext.indexed.build);
        state.departed_runs.extend((forwarding.level == Level::LEAF).then_some((dropped, build)));
    }
}

pub fn send(from: GroupId, to: GroupId, message: HandoffMessage, env: &mut Network) -> bool {
    env.send_to_leader(to, Message::Handoff { from, to, message })
}
