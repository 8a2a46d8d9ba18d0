//! What each kind of state does on each path.

#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use rightlink_tree::{Fences, Revision};
use rightlink_wire::Lineage;

use super::Event::{self, Adopted, Adopting, Arrived, Arriving, GivenUp, GivingUp, Left, LettingGo};
use super::{Departure, Travelling};
use crate::base::planted::planted;
use crate::ops::index;
use crate::ops::records::pins;
use crate::ops::tree::handoff::PayloadItem;
use crate::roster::IndexBuild;
use crate::state::{Cause, Givers, GroupMeta, GroupState, PassedNotes, Pin, RebuiltRanges, Sessions};

/// The sessions. Without them, a retry that followed the leaves would be applied a second time.
pub struct WriteIds;

impl Travelling for WriteIds {
    type Packed = Sessions;

    /// They can be too many for one item, so the payload's cursor has sent them already, in batches.
    fn pack(_: &Departure<'_>) -> Option<PayloadItem> {
        None
    }

    /// That a write was applied is true whoever has its key.
    fn unpack(batch: Sessions, ledger: &mut GroupMeta) {
        if !planted!(ForgetWriteIdsOnMove) {
            ledger.sessions.merge(batch);
        }
    }

    fn follow(event: Event<'_>, GroupState { ledger, .. }: &mut GroupState) {
        match event {
            // The lost groups' memory of write ids is gone with them, so no retry from before may be applied.
            Adopting(recovery) => {
                if ledger.handoffs.is_paused_by(recovery) && !planted!(KeepWriteIdsAfterLoss) {
                    ledger.sessions.raise_floor(recovery.first_stamp());
                }
            }
            // Sessions are forgotten by age alone.
            LettingGo(_)
            | Left(_)
            | Arriving(_)
            | Arrived(_)
            | Adopted(..)
            | GivingUp { .. }
            | GivenUp(_) => {}
        }
    }
}

/// The pins. They come before the counter, so that the receiver keeps what it holds before its own revisions pass theirs.
pub struct Snapshots;

impl Travelling for Snapshots {
    type Packed = Vec<Pin>;

    fn pack(Departure { run, state, .. }: &Departure<'_>) -> Option<PayloadItem> {
        let pins = Vec::from_iter(state.ledger.ext.pins.overlapping(&run.fences).cloned());
        (!pins.is_empty() && !planted!(PinsStayBehind)).then_some(PayloadItem::Pins(pins))
    }

    fn unpack(passed: Vec<Pin>, ledger: &mut GroupMeta) {
        passed.into_iter().for_each(|pin| pins::add(pin, ledger));
    }

    fn follow(event: Event<'_>, state: &mut GroupState) {
        match event {
            Arrived(arrival) if !arrival.is_taken_back => pins::note_arrival(arrival.run, state),
            // A recovery begins another epoch, and a leaf that is given up has no past.
            Adopting(_) | Adopted(..) | GivingUp { .. } | GivenUp(_) => {}
            // The leader drops a pin once its last leaf has left.
            LettingGo(_) | Left(_) | Arriving(_) | Arrived(_) => {}
        }
    }
}

/// The releases of snapshots. Keys may return to a group that has yet to drop their pin, and that a release has passed over.
pub struct Releases;

impl Travelling for Releases {
    type Packed = Vec<rightlink_wire::SnapshotId>;

    fn pack(Departure { run, state, .. }: &Departure<'_>) -> Option<PayloadItem> {
        let ended = state.ledger.ext.pins.ended().filter(|pin| pin.snapshot.keys.overlaps(&run.fences));
        let ids = Vec::from_iter(ended.map(|pin| pin.snapshot.id));
        (!ids.is_empty()).then_some(PayloadItem::Releases(ids))
    }

    fn unpack(ids: Self::Packed, ledger: &mut GroupMeta) {
        ledger.ext.pins.retain(|pin| !ids.contains(&pin.snapshot.id));
    }

    fn follow(event: Event<'_>, _: &mut GroupState) {
        match event {
            // They are forgotten by age alone.
            Adopting(_) | Adopted(..) | GivingUp { .. } | GivenUp(_) => {}
            LettingGo(_) | Left(_) | Arriving(_) | Arrived(_) => {}
        }
    }
}

/// The counter of revisions, which must be above those of every key that the group has.
pub struct Revisions;

impl Travelling for Revisions {
    type Packed = Revision;

    fn pack(departure: &Departure<'_>) -> Option<PayloadItem> {
        Some(PayloadItem::LastRevision(departure.state.ledger.last_revision()))
    }

    fn unpack(last: Revision, ledger: &mut GroupMeta) {
        if !planted!(ForgetRevisionsOnMove) {
            ledger.ext.advance_revisions(last);
        }
    }

    fn follow(event: Event<'_>, _: &mut GroupState) {
        match event {
            // A leaf that is made of salvaged records raises the counter, as it takes its own revision.
            Adopting(_) | Adopted(..) | GivingUp { .. } | GivenUp(_) => {}
            LettingGo(_) | Left(_) | Arriving(_) | Arrived(_) => {}
        }
    }
}

/// The build of the parcel index, the scans that are still owed entries, and whether entries have been lost.
pub struct ParcelIndex;

impl Travelling for ParcelIndex {
    type Packed = IndexBuild;

    /// The build and the debt must take effect together with the nodes, so they are in the payload's last item.
    fn pack(departure: &Departure<'_>) -> Option<PayloadItem> {
        let lost_in = departure.state.ledger.ext.entries_lost_in;
        lost_in.is_on().then_some(PayloadItem::EntriesLost(lost_in))
    }

    fn unpack(lost_in: IndexBuild, ledger: &mut GroupMeta) {
        ledger.ext.note_lost_entries(lost_in);
    }

    fn follow(event: Event<'_>, state: &mut GroupState) {
        let owe_all = |state: &mut GroupState| state.ledger.ext.indexed.owe(Fences::all(), Revision::NONE);
        match event {
            LettingGo(keys) => index::note_letting_go(keys, state),
            Arriving(arrival) => index::make_way(arrival, state),
            Arrived(arrival) => index::take_over(arrival, state),
            Adopting(_) => owe_all(state),
            GivingUp { keys, salvages } => {
                index::note_giving_up(keys, state);
                if salvages {
                    owe_all(state);
                }
            }
            Left(_) | Adopted(..) | GivenUp(_) => {}
        }
    }
}

/// The histories of the groups through which the leaves have come, by which receipts are judged.
pub struct Histories;

impl Travelling for Histories {
    type Packed = Givers;

    fn pack(departure @ Departure { state, log, .. }: &Departure<'_>) -> Option<PayloadItem> {
        let givers = |_| state.ledger.ext.givers.passed_on_by(state.group(), log.applied_ending());
        departure.keys_of_leaves().map(givers).map(PayloadItem::Givers)
    }

    fn unpack(givers: Givers, ledger: &mut GroupMeta) {
        if !planted!(ForgetGiversOnMove) {
            ledger.ext.givers.merge(givers);
        }
    }

    fn follow(event: Event<'_>, _: &mut GroupState) {
        match event {
            // The receipts of a group whose loss has been accepted are not checked.
            Adopting(_) | Adopted(..) => {}
            // A history is of the whole group, and not of certain keys.
            LettingGo(_) | Left(_) | Arriving(_) | Arrived(_) | GivingUp { .. } | GivenUp(_) => {}
        }
    }
}

/// The notes of where records have gone, and why.
pub struct Removals;

impl Travelling for Removals {
    type Packed = PassedNotes;

    fn pack(departure: &Departure<'_>) -> Option<PayloadItem> {
        Some(PayloadItem::Removals(
            departure.state.ledger.ext.removals.passed_on(departure.keys_of_leaves()?),
        ))
    }

    fn unpack(notes: PassedNotes, ledger: &mut GroupMeta) {
        let counter = ledger.last_revision();
        ledger.ext.removals.take_over(&notes, counter);
    }

    fn follow(event: Event<'_>, state: &mut GroupState) {
        match event {
            GivenUp(keys) => state.ledger.note_removal(Cause::GiveUp, keys),
            // A rebuilt leaf has the revision of an erasure, so the feed gives it whole.
            Adopting(_) | Adopted(..) => {}
            // Notes go only to make room.
            LettingGo(_) | Left(_) | Arriving(_) | Arrived(_) | GivingUp { .. } => {}
        }
    }
}

/// The line of history that the keys are on.
pub struct Lineages;

impl Travelling for Lineages {
    type Packed = Lineage;

    fn pack(departure: &Departure<'_>) -> Option<PayloadItem> {
        let lineage = departure.keys_of_leaves().map(|_| departure.state.ledger.ext.descent.lineage());
        lineage.filter(|&lineage| lineage > Lineage::FIRST).map(PayloadItem::Lineage)
    }

    fn unpack(lineage: Lineage, ledger: &mut GroupMeta) {
        ledger.ext.descent.take_over(lineage);
    }

    fn follow(event: Event<'_>, _: &mut GroupState) {
        match event {
            // What a recovery or an operator has given up is known to a merge by other means.
            Adopting(_) | Adopted(..) | GivingUp { .. } | GivenUp(_) => {}
            LettingGo(_) | Left(_) | Arriving(_) | Arrived(_) => {}
        }
    }
}

/// Which keys a recovery has rebuilt, and how much of their history they have.
pub struct Salvages;

impl Travelling for Salvages {
    type Packed = RebuiltRanges;

    fn pack(departure: &Departure<'_>) -> Option<PayloadItem> {
        let ranges = departure.state.ledger.ext.rebuilt.passed_on(departure.keys_of_leaves()?);
        (!ranges.is_empty()).then_some(PayloadItem::Rebuilt(ranges))
    }

    fn unpack(ranges: RebuiltRanges, ledger: &mut GroupMeta) {
        ledger.ext.rebuilt.take_over(ranges);
    }

    fn follow(event: Event<'_>, GroupState { ledger, .. }: &mut GroupState) {
        match event {
            Left(keys) => ledger.ext.rebuilt.forget(keys),
            Adopted(keys, Some(rebuilt)) => ledger.ext.rebuilt.set(keys.clone(), rebuilt),
            Adopting(_) | Adopted(_, None) => {}
            LettingGo(_) | Arriving(_) | Arrived(_) | GivingUp { .. } | GivenUp(_) => {}
        }
    }
}
