//! A group's part in opening, keeping and releasing snapshots. A machine leads [the rounds](crate::machine::snapshots).

use std::time::Duration;

use rightlink_tree::{Fact, Fences, Level};
use rightlink_wire::{FailureKind, Outcome, SnapshotId, Stamp, index_keys};
use serde::{Deserialize, Serialize};

use crate::base::coverage::Coverage;
use crate::base::planted::planted;
use crate::env::Context;
use crate::message::snapshots::{PinAsk, PinReport, PinReportExt, PinStep};
use crate::ops::{Applied, Command, Probe, Proposals};
use crate::state::{GroupMeta, GroupState, Node, Nodes, Pin, PinOrder};
use crate::{Format, codec};

/// A report has at most so many extents. The group is then asked again for those that follow.
pub const MOST_EXTENTS: usize = 8192;
/// A release is remembered for longer than any client repeats it.
const RELEASE_MEMORY: Duration = Duration::from_secs(600);

/// It needs format 10.
#[derive(Debug, Serialize, Deserialize)]
pub enum PinCommand {
    Add(Box<Pin>),
    /// See [`PinStep::Keep`].
    Keep(SnapshotId, Option<Stamp>),
    /// Releases those whose time had run out by then.
    Lapse(Stamp),
    /// Keeps a pin until then. This and those below need format 11.
    KeepFor(PinOrder, Stamp),
    /// Releases a pin, and remembers that until then.
    Release(PinOrder, Stamp),
    /// Drops the pins whose keys have all left the group, which no release would then reach.
    DropKeyless,
}

impl PinCommand {
    /// Returns the command for a step, unless the group need only be read for that.
    pub fn of(step: &PinStep, state: &GroupState, env: &Context) -> Option<PinCommand> {
        let pins = &state.ledger.ext.pins;
        match *step {
            // Keys that come later bring the pin along, or are asked about again.
            PinStep::Pin(ref pin) => has_leaves_of(pin, &state.nodes).then(|| PinCommand::Add(pin.clone())),
            PinStep::Keep(id, None) => Some(PinCommand::Keep(id, None)),
            PinStep::Keep(id, until) => pins.get(id).map(|_| PinCommand::Keep(id, until)),
            PinStep::Order(order, Duration::ZERO) => {
                Some(PinCommand::Release(order, after(RELEASE_MEMORY, env)))
            }
            PinStep::Order(order, span) => {
                pins.get(order.snapshot?).map(|_| PinCommand::KeepFor(order, after(span, env)))
            }
            PinStep::Collect | PinStep::List => None,
        }
    }

    /// Its outcome is a failure, or has the pin that it has given up, for the [report] to name.
    pub fn apply(self, GroupState { nodes, ledger, .. }: &mut GroupState) -> Applied {
        let (pins, mut given_up) = (&mut ledger.ext.pins, None);
        let refuse = |kind, reason| Applied::Done(Outcome::failed(kind, reason));
        match self {
            PinCommand::Add(pin) if pins.is_unwanted(&pin) => {
                return refuse(FailureKind::Invalid, "the opening has been answered already, or withdrawn");
            }
            PinCommand::Add(pin) if pins.get(pin.snapshot.id).is_none() && !pins.has_room_for(&pin) => {
                let reason = "as many snapshots are open as a group can keep for one caller. See `rightlink snapshot list`";
                return refuse(FailureKind::Invalid, reason);
            }
            PinCommand::Add(pin) => add(*pin, ledger),
            PinCommand::Keep(id, Some(until)) => pins.keep_until(id, until),
            PinCommand::Keep(id, None) => {
                given_up = pins.get(id).filter(|pin| has_leaves_of(pin, nodes)).cloned();
                pins.give_up(id);
            }
            PinCommand::Lapse(now) => pins.lapse(now),
            PinCommand::KeepFor(order, until) => pins.keep(order, until),
            PinCommand::Release(order, _)
                if order.snapshot.and_then(|id| pins.get(id)).is_some_and(|pin| !order.ends(pin)) =>
            {
                return refuse(
                    FailureKind::Denied,
                    "only the caller that has opened a snapshot, or an admin, may release it",
                );
            }
            PinCommand::Release(order, until) => pins.release(order, until, |pin| has_leaves_of(pin, nodes)),
            PinCommand::DropKeyless if is_taking_keys(&ledger.incoming) => {}
            PinCommand::DropKeyless => pins.retain(|pin| has_leaves_of(pin, nodes)),
        }
        Applied::Done(Outcome::Admin(codec::encode(&given_up).into()))
    }
}

/// Returns what the cluster's clock will show after this `span`.
pub fn after(span: Duration, env: &Context) -> Stamp {
    Stamp(env.clock.read(env.now).0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
}

/// Leaves that are leaving count, since the pin must go with them.
fn has_leaves_of(pin: &Pin, nodes: &Nodes) -> bool {
    nodes.overlapping(Level::LEAF, &pin.snapshot.keys).next().is_some()
}

/// A handoff's pins may be applied some entries before its leaves.
fn is_taking_keys(incoming: &crate::state::Incoming) -> bool {
    incoming.givers().next().is_some()
}

/// Pins a snapshot, so that every later change has a greater revision than it has.
pub fn add(pin: Pin, ledger: &mut GroupMeta) {
    let (revision, counter) = (pin.snapshot.revision, ledger.last_revision());
    ledger.ext.pins.add(pin, counter);
    if !planted!(PinLeavesCounter) {
        ledger.ext.advance_revisions(revision);
    }
}

/// Makes the pins late that the leaves of this run have missed. Their giver may have passed a snapshot's revision with no pin, and
/// is not waited for once it has none of the keys.
pub fn note_arrival(run: &Fact, GroupState { nodes, ledger, .. }: &mut GroupState) {
    if run.level != Level::LEAF || ledger.ext.pins.latest().is_none() {
        return;
    }
    for leaf in
        nodes.overlapping(Level::LEAF, &run.fences).filter(|leaf| !index_keys().encloses(leaf.fences()))
    {
        ledger
            .ext
            .pins
            .note_leaf(leaf.last_change(), |revision| leaf.keys_readable_at(revision).next().is_some());
    }
}

/// Whether the group has the pin, and every record that its snapshot needs.
fn is_in_time(pin: &Pin, GroupState { nodes, ledger, .. }: &GroupState) -> bool {
    let revision = pin.snapshot.revision;
    let is_whole = |keys: Fences| {
        let has_all = |leaf: &Node| {
            leaf.leaving || index_keys().encloses(leaf.fences()) || leaf.is_readable_at(&keys, revision)
        };
        nodes.overlapping(Level::LEAF, &keys).all(has_all)
    };
    // A pin that comes within another's leap relies on what was kept for that one. A range delete or a join keeps less.
    ledger.ext.pins.was_in_time(pin.snapshot.id)
        && (ledger.last_revision() <= revision || pin.snapshot.readable().all(is_whole))
}

/// Returns the answer to a step that has just been `applied` with this outcome, or that needed no command.
pub fn report(ask: &PinAsk, applied: Option<Outcome>, state: &GroupState, env: &Context) -> Outcome {
    let (nodes, held) = (&state.nodes, &state.ledger.ext.pins);
    let given_up: Option<Pin> = match applied {
        Some(Outcome::Admin(pin)) => codec::decode(&pin).expect("this module has encoded it"),
        Some(failure) => return failure,
        None => None,
    };
    // Only the groups that serve a snapshot's keys have heard of every keep and release.
    let is_served = |pin: &&Pin| {
        pin.snapshot.readable().any(|keys| nodes.extents_within(Level::LEAF, &keys).next().is_some())
    };
    let served = |id| held.get(id).filter(is_served).cloned();
    let pins = match &ask.step {
        PinStep::Collect | PinStep::Pin(_) => Vec::new(),
        PinStep::List => held.overlapping(&ask.keys).filter(is_served).cloned().collect(),
        PinStep::Keep(_, None) => Vec::from_iter(given_up),
        PinStep::Keep(id, Some(_)) => Vec::from_iter(served(*id)),
        PinStep::Order(order, Duration::ZERO) => Vec::from_iter(held.ended_by(order).cloned()),
        PinStep::Order(order, _) => Vec::from_iter(order.snapshot.and_then(served)),
    };
    let extents = || nodes.extents_within(Level::LEAF, &ask.keys);
    let coverage = if ask.keys == Fences::all() { nodes.coverage().total() } else { checksum(extents()) };
    let runs = state.ledger.handoffs.outgoing().iter().map(|outgoing| &outgoing.forwarding);
    let leaving = runs
        .filter(|run| ask.wants_extents && env.format() >= Format::V11 && run.level == Level::LEAF)
        .filter_map(|run| Some((run.fences.intersect(&ask.keys)?, run.group)));
    let report = PinReport {
        last_revision: state.ledger.last_revision(),
        last_table: env.roster.tables().last_number(),
        coverage,
        extents: extents().take(if ask.wants_extents { MOST_EXTENTS } else { 0 }).collect(),
        pins,
        is_late: matches!(&ask.step, PinStep::Pin(pin) if !is_in_time(pin, state)),
        ext: PinReportExt { leaving: leaving.collect() },
    };
    Outcome::Admin(codec::encode(&report).into())
}

/// Returns the sum that ranges have if they tile the same keys as these.
pub fn checksum(ranges: impl Iterator<Item = Fences>) -> u32 {
    let mut coverage = Coverage::default();
    ranges.for_each(|range| coverage.insert(&range));
    coverage.total()
}

/// The leader's half: drops the pins whose time has run out, or whose keys have left.
#[derive(Default)]
pub struct PinExpiry {
    proposed: Option<Probe>,
}

impl PinExpiry {
    pub fn tick(
        &mut self,
        GroupState { nodes, ledger, .. }: &GroupState,
        proposals: &mut Proposals,
        env: &Context,
    ) {
        if self.proposed.is_some_and(|probe| !proposals.has_applied(probe)) {
            return;
        }
        let (pins, now) = (&ledger.ext.pins, env.clock.read(env.now));
        let command = if pins.is_due(now) {
            PinCommand::Lapse(now)
        } else if pins.iter().any(|pin| !has_leaves_of(pin, nodes))
            && !is_taking_keys(&ledger.incoming)
            && ledger.format() >= Format::V11
        {
            PinCommand::DropKeyless
        } else {
            return;
        };
        proposals.push(&Command::Pin(command));
        self.proposed = Some(proposals.probe());
    }
}
