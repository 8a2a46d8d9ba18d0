//! A group's part in opening, keeping and releasing snapshots. A machine leads [the rounds](crate::machine::snapshots).

use rightlink_tree::{Fact, Fences, Level};
use rightlink_wire::{FailureKind, Outcome, SnapshotId, Stamp, index_keys};
use serde::{Deserialize, Serialize};

use crate::base::coverage::Coverage;
use crate::base::planted::planted;
use crate::codec;
use crate::env::Context;
use crate::message::snapshots::{PinAsk, PinReport, PinStep};
use crate::ops::{Applied, Command, Probe, Proposals};
use crate::state::{GroupMeta, GroupState, Pin};

/// Any further extents of a group count as keys that nobody has answered for.
const MOST_EXTENTS: usize = 8192;

/// It needs format 10.
#[derive(Debug, Serialize, Deserialize)]
pub enum PinCommand {
    Add(Box<Pin>),
    /// Keeps the pin until then, or with no time releases it.
    Keep(SnapshotId, Option<Stamp>),
    /// Releases those whose time had run out by then.
    Lapse(Stamp),
}

impl PinCommand {
    /// Returns the command for a step, unless the group need only be read for that.
    pub fn of(step: &PinStep, ledger: &GroupMeta) -> Option<PinCommand> {
        match *step {
            PinStep::Pin(ref pin) => Some(PinCommand::Add(pin.clone())),
            PinStep::Keep(id, None) => Some(PinCommand::Keep(id, None)),
            PinStep::Keep(id, until) => ledger.ext.pins.get(id).map(|_| PinCommand::Keep(id, until)),
            PinStep::Collect | PinStep::List => None,
        }
    }

    /// Its outcome is a failure, or has the pins that the [report] is to name.
    pub fn apply(self, ledger: &mut GroupMeta) -> Applied {
        let (pins, mut named) = (&mut ledger.ext.pins, Vec::new());
        match self {
            PinCommand::Add(pin) if pins.get(pin.snapshot.id).is_none() && !pins.has_room_for(&pin) => {
                let reason = "as many snapshots are open as a group can keep. See `rightlink snapshot list`";
                return Applied::Done(Outcome::failed(FailureKind::Invalid, reason));
            }
            PinCommand::Add(pin) => add(*pin, ledger),
            PinCommand::Keep(id, until) => {
                pins.keep_until(id, until.unwrap_or_default());
                named.extend(pins.get(id).cloned());
                if until.is_none() {
                    pins.release(id);
                }
            }
            PinCommand::Lapse(now) => pins.lapse(now),
        }
        Applied::Done(Outcome::Admin(codec::encode(&named).into()))
    }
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

/// Returns the answer to a step that has just been `applied` with this outcome, or that needed no command.
pub fn report(ask: &PinAsk, applied: Option<Outcome>, state: &GroupState, env: &Context) -> Outcome {
    let (nodes, held) = (&state.nodes, &state.ledger.ext.pins);
    let mut pins: Vec<Pin> = match (applied, &ask.step) {
        (Some(Outcome::Admin(named)), _) => codec::decode(&named).expect("this module has encoded them"),
        (Some(failure), _) => return failure,
        (None, PinStep::List) => held.overlapping(&ask.keys).cloned().collect(),
        (None, _) => Vec::new(),
    };
    // An earlier release may have passed over a group that has none of the keys. A list still names its pin, so that it can be released.
    if matches!(ask.step, PinStep::Keep(..)) {
        pins.retain(|pin| nodes.extents_within(Level::LEAF, &pin.snapshot.keys).next().is_some());
    }
    let extents = || nodes.extents_within(Level::LEAF, &ask.keys);
    let coverage = if ask.keys == Fences::all() { nodes.coverage().total() } else { checksum(extents()) };
    let report = PinReport {
        last_revision: state.ledger.last_revision(),
        last_table: env.roster.tables().last_number(),
        coverage,
        extents: extents().take(if ask.wants_extents { MOST_EXTENTS } else { 0 }).collect(),
        pins,
        is_late: matches!(&ask.step, PinStep::Pin(pin) if !held.was_in_time(pin.snapshot.id)),
    };
    Outcome::Admin(codec::encode(&report).into())
}

/// Returns the sum that ranges have if they tile the same keys as these.
pub fn checksum(ranges: impl Iterator<Item = Fences>) -> u32 {
    let mut coverage = Coverage::default();
    ranges.for_each(|range| coverage.insert(&range));
    coverage.total()
}

/// The leader's half: releases the snapshots whose time has run out.
#[derive(Default)]
pub struct PinExpiry {
    proposed: Option<Probe>,
}

impl PinExpiry {
    pub fn tick(&mut self, ledger: &GroupMeta, proposals: &mut Proposals, env: &Context) {
        let now = env.clock.read(env.now);
        if ledger.ext.pins.iter().any(|pin| pin.until < now)
            && self.proposed.is_none_or(|probe| proposals.has_applied(probe))
        {
            proposals.push(&Command::Pin(PinCommand::Lapse(now)));
            self.proposed = Some(proposals.probe());
        }
    }
}
