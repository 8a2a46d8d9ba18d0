//! The state that a group keeps about its keys outside their leaves, and that must follow those keys wherever they go.
//!
//! | Path | What carries a kind of state |
//! |---|---|
//! | A checkpoint, or a copy to another replica | The whole [`GroupMeta`] is encoded, so a kind needs no code. Two are large: a copy sends the sessions in batches, and a checkpoint gives each removal note a row |
//! | A handoff | [`Travelling::pack`] in the giver's leader, and [`Travelling::unpack`] in every replica of the receiver |
//! | The steps of a handoff, a take-back, a recovery, or a leaf that is given up | [`Travelling::follow`], with an [`Event`] |
//!
//! To add a kind, give it a field of the ledger, implement [`Travelling`] in [`kinds`], and name it in `each_kind!`. Each
//! kind matches every event by name, so the compiler refuses one that overlooks a path, and a path that overlooks a kind.

pub mod kinds;

use rightlink_tree::{Fact, Fences, Level};

use crate::Index;
use crate::admin::merge::Rebuilt;
use crate::consensus::Consensus;
use crate::ops::index::Handed;
use crate::ops::tree::handoff::PayloadItem;
use crate::roster::RecoveryNumber;
use crate::state::{GroupMeta, GroupState};

/// Calls a method of every kind, in the order of their items in a payload, and gives an array of the results.
macro_rules! each_kind {
    ($method:ident $arguments:tt) => {
        [
            kinds::WriteIds::$method $arguments,
            kinds::Snapshots::$method $arguments,
            kinds::Releases::$method $arguments,
            kinds::Revisions::$method $arguments,
            kinds::ParcelIndex::$method $arguments,
            kinds::Histories::$method $arguments,
            kinds::Removals::$method $arguments,
            kinds::Salvages::$method $arguments,
            kinds::Lineages::$method $arguments,
        ]
    };
}

/// One kind of state.
pub trait Travelling {
    /// What a handoff carries of it, in a variant of [`PayloadItem`].
    type Packed;

    /// Returns what the run's next home must know. This may be called again by another leader, and changes nothing.
    fn pack(departure: &Departure<'_>) -> Option<PayloadItem>;

    /// Takes that in, before the nodes. A payload may be sent again from its start, or never end, so this must be harmless then.
    fn unpack(packed: Self::Packed, ledger: &mut GroupMeta);

    /// Does what the event asks of this kind. Every replica calls it as it applies a log entry.
    fn follow(event: Event<'_>, state: &mut GroupState);
}

/// A run that the group has let go of.
pub struct Departure<'a> {
    pub run: &'a Fact,
    pub state: &'a GroupState,
    pub log: &'a Consensus,
}

impl Departure<'_> {
    /// Returns the run's keys, unless it is of interior nodes.
    fn keys_of_leaves(&self) -> Option<&Fences> {
        (self.run.level == Level::LEAF).then_some(&self.run.fences)
    }
}

/// A run that becomes the group's, by a handoff or because the group takes it back.
pub struct Arrival<'a> {
    pub run: &'a Fact,
    pub at: Index,
    /// Then nothing was unpacked. The group still has all that it had, since the run never [left](Event::Left).
    pub is_taken_back: bool,
    pub index: Handed,
    /// Whether it has keys in the index's range that another group has kept.
    pub brings_index_keys: bool,
}

/// What happens to some of a group's keys.
#[derive(Clone, Copy)]
pub enum Event<'a> {
    /// The group is about to open a handoff of these keys.
    LettingGo(&'a Fences),
    /// It has dropped this leaf, which is another group's now. Keys that have come back meanwhile are not among them.
    Left(&'a Fences),
    /// A run's nodes are about to be added.
    Arriving(&'a Arrival<'a>),
    /// They have been.
    Arrived(&'a Arrival<'a>),
    /// A recovery offers the group nodes that it has built. All that the lost groups kept outside their leaves is gone.
    Adopting(RecoveryNumber),
    /// The group takes one of those nodes. From format 10 on, a leaf says how much of its history it has.
    Adopted(&'a Fences, Option<Rebuilt>),
    /// An operator asks to give up what damaged leaves hold, and perhaps to put salvaged records in their place.
    GivingUp { keys: &'a Fences, salvages: bool },
    /// That has been done to this leaf, with the group's last revision.
    GivenUp(&'a Fences),
}

/// Returns the items that follow a payload's nodes and sessions.
pub fn pack(departure: &Departure<'_>) -> impl Iterator<Item = PayloadItem> {
    each_kind!(pack(departure)).into_iter().flatten()
}

/// Tells every kind of the event.
pub fn follow(event: Event<'_>, state: &mut GroupState) {
    let _ = each_kind!(follow(event, state));
}
