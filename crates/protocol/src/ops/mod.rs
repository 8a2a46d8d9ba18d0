//! The operations on a group's state, one to a module.
//!
//! Each module has up to two halves: what the leader does to bring the operation about, and what every
//! replica does when it applies the [`Command`]. A command is checked when it is applied, against the state
//! that it finds, so it is harmless for a leader to propose one that has gone stale.

pub(crate) mod activate;
#[cfg(test)]
mod effects;
mod growth;
pub(crate) mod identity;
pub(crate) mod index;
mod inert;
mod proposals;
pub(crate) mod records;
pub(crate) mod rules;
pub(crate) mod tables;
pub(crate) mod travel;
pub(crate) mod tree;

use std::collections::BTreeMap;

use rightlink_tree::{Fact, Fences, GroupId, Key, Revision, Visit};
use rightlink_wire::{Outcome, Stamp, WriteId};
use serde::{Deserialize, Serialize};

pub use self::growth::Growth;
use self::identity::{mend, recover};
use self::inert::leaves_records_alone;
pub use self::proposals::{Offset, Probe, Proposals};
pub use self::records::logged::{LoggedWrite, Target, WriteEffect};
use self::records::{clear_in_place, expire, logged};
use self::tree::{handoff, merge, post, retire, seal, split};
use crate::admin::Counters;
use crate::admin::merge::Mending;
use crate::base::codec;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::base::ids::HandoffNumber;
use crate::recovery::{Adoption, Fence, Reversion};
use crate::roster::{Change, RecoveryNumber};
use crate::state::{Cause, GroupState, Revoked, WriteDigest};
use crate::transfer::Piece;
use crate::{Format, Index, Limits, Moment};

/// What a group's log holds.
///
/// `Write`, `Clear`, `PutIfAbsent` and `ClearInPlace` are the writes of format 7, which old logs may still hold. [`commands`] reads each as [`Command::Logged`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Command<'a> {
    Write {
        id: WriteId,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes", borrow)]
        value: Option<&'a [u8]>,
    },
    Clear {
        id: WriteId,
        fences: Fences,
    },
    ForgetSessions {
        before: Stamp,
    },
    Split(split::Split),
    Cut(Key),
    Merge(merge::Merge),
    Expire(expire::Expiry),
    Post(Vec<Fact>),
    Relink(Fact),
    Told(post::Duty, Vec<Fact>),
    LetGo(crate::message::leaves::Run, GroupId),
    /// One piece of a handoff's payload. The last piece makes the run this group's.
    TakeOver {
        giver: GroupId,
        number: HandoffNumber,
        piece: Piece,
    },
    Arrived {
        at: GroupId,
        number: HandoffNumber,
    },
    Roster(Change),
    Seal(BTreeMap<GroupId, HandoffNumber>),
    ForgetGroup {
        gone: GroupId,
        edition: u64,
    },
    Fence(Fence),
    Adopt(Adoption),
    Resume(RecoveryNumber),
    /// Gives up the records of the leaves in this range that are in an open handoff.
    EmptyLeaving(Fences),
    Revert(Reversion),
    /// Changes nothing. That it is applied shows that the group can commit.
    Probe,
    /// It has no value if the key has a record at this place in the log.
    PutIfAbsent {
        id: WriteId,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes", borrow)]
        value: Option<&'a [u8]>,
    },
    ClearInPlace(WriteId, clear_in_place::ClearInPlace),
    /// Raises the group's format.
    Activate(Format),
    #[serde(borrow)]
    Logged(LoggedWrite<'a>),
    Revoked(Revoked),
    /// Makes every later revision greater than this one.
    AdvanceRevisions(Revision),
    SealSegment(seal::Seal),
    Index(index::IndexCommand),
    /// A write whose condition the leader has found to hold. [`commands`] reads it as [`Command::Logged`].
    #[serde(borrow)]
    Conditional(LoggedWrite<'a>),
    /// Raises the [date](rightlink_wire::Receipt::date) of a group that has these incarnations.
    RaiseDate(u32, IncarnationDigest),
    /// Notes that records of these keys, with revisions up to this one, are about to expire. It needs format 10.
    Forget(Fences, Revision),
    /// A write that came through a proxy, whether it is conditional, and the [digest](records::digest) of its request. It needs
    /// format 10. [`commands`] reads it as [`Command::Logged`].
    Proxied(#[serde(borrow)] LoggedWrite<'a>, bool, WriteDigest),
    /// Needs format 10.
    Mend(Mending),
    /// Needs format 10.
    NoteMembers(Box<crate::state::Members>),
    Pin(records::pins::PinCommand),
    /// Empties keys of tables that have been dropped. Needs format 10.
    Purge(Fences),
    /// Takes the group's counter and its lineage up to those of another group. It needs format 10.
    CatchUp(Revision, rightlink_wire::Lineage),
    /// Says which tables the group must no longer serve. Needs format 11.
    NoteDropped(crate::roster::DroppedTables),
}

#[cfg(test)]
thread_local! {
    /// How many commands this thread has decoded.
    pub static DECODED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// The first byte of a [`Command::Logged`].
const LOGGED_TAG: u8 = 25;

/// Decodes the commands of one entry.
pub fn commands(mut encoded: &[u8]) -> impl Iterator<Item = Command<'_>> {
    std::iter::from_fn(move || (!encoded.is_empty()).then(|| decode_next(&mut encoded)))
}

/// Replaces `commands` with at most so many from the front of `encoded`.
#[inline]
pub fn decode_some<'a>(encoded: &mut &'a [u8], most: usize, commands: &mut Vec<Command<'a>>) {
    commands.clear();
    while commands.len() < most && !encoded.is_empty() {
        commands.push(decode_next(encoded));
    }
}

#[inline(always)]
fn decode_next<'a>(encoded: &mut &'a [u8]) -> Command<'a> {
    #[cfg(test)]
    DECODED.set(DECODED.get() + 1);
    // A write is far smaller than the largest command, which would be moved several times.
    if let [LOGGED_TAG, write @ ..] = *encoded {
        *encoded = write;
        return Command::Logged(codec::decode_next(encoded).expect("a leader encoded it"));
    }
    logged::normalize(codec::decode_next(encoded).expect("a leader encoded it"))
}

/// Readies the processor's cache for a few dozen commands.
pub fn prefetch(commands: &[Command<'_>], state: &mut GroupState) {
    let writes = commands.iter().filter_map(|command| match command {
        Command::Logged(LoggedWrite {
            attempt,
            effect: WriteEffect::Put { key, .. } | WriteEffect::Delete { key },
            ..
        }) => Some((attempt, *key)),
        _ => None,
    });
    state.ledger.sessions.prefetch(writes.clone());
    state.nodes.prefetch(writes.map(|(_, key)| (key, Visit::Write)));
}

/// What applying a command came to.
#[derive(Debug)]
pub enum Applied {
    Done(Outcome),
    /// The write was taken for a retry with this outcome, but only on [another proxy's word](records::hearsay).
    Hearsay(Outcome),
    /// The facts, or parts of facts, that belong to nodes of other groups.
    Rest(Vec<Fact>),
    /// The key has left this group since the command was proposed.
    Elsewhere,
    /// The tree changed shape, in the way that this counter counts.
    Reshaped(fn(&mut Counters) -> &mut u64),
    Nothing,
}

/// Does as [`apply`], but leaves a write where it lies.
#[inline]
pub fn apply_in_place(
    command: &mut Command<'_>,
    at: Index,
    state: &mut GroupState,
    limits: &Limits,
) -> Applied {
    match command {
        Command::Logged(write) => write.apply(at, state, limits),
        _ => apply(std::mem::replace(command, Command::Probe), at, state, limits),
    }
}

pub fn apply(command: Command<'_>, at: Index, state: &mut GroupState, limits: &Limits) -> Applied {
    match command {
        Command::Logged(write) => write.apply(at, state, limits),
        Command::Write { .. }
        | Command::PutIfAbsent { .. }
        | Command::Clear { .. }
        | Command::Conditional(_)
        | Command::Proxied(..)
        | Command::ClearInPlace(..) => apply(logged::normalize(command), at, state, limits),
        Command::Revoked(list) => {
            state.ledger.sessions.revoke(list);
            Applied::Nothing
        }
        Command::AdvanceRevisions(floor) => {
            state.ledger.ext.advance_revisions(floor);
            Applied::Nothing
        }
        Command::ForgetSessions { before } => {
            state.ledger.sessions.forget_before(before);
            state.nodes.note(Moment::SessionsForgotten);
            Applied::Nothing
        }
        Command::Split(split) => split.apply(at, &mut state.nodes),
        Command::Merge(merge) => merge.apply(at, &mut state.nodes, &state.ledger.ext.pins),
        Command::SealSegment(seal) => seal.apply(at, &mut state.nodes, &state.ledger.ext.pins),
        Command::Expire(expiry) => expire::apply(expiry, at, state),
        Command::Forget(keys, newest) => {
            state.ledger.ext.removals.note(Cause::Forgotten, &keys, newest);
            Applied::Nothing
        }
        Command::Purge(keys) => tables::purge::apply(&keys, at, state),
        Command::NoteDropped(dropped) => tables::drops::apply(dropped, &mut state.ledger),
        Command::Cut(key) => split::cut(&key, at, &mut state.nodes),
        Command::Post(facts) => post::take(facts, at, &mut state.nodes),
        Command::Relink(fact) => post::relink(&fact, at, &mut state.nodes),
        Command::Told(duty, facts) => post::discharge(duty, &facts, at, &mut state.nodes),
        Command::LetGo(run, receiver) => handoff::let_go(&run, receiver, at, state, limits),
        Command::TakeOver { giver, number, piece } => handoff::take_piece(giver, number, &piece, at, state),
        Command::Arrived { at: receiver, number } => handoff::drop_arrived(receiver, number, state),
        Command::EmptyLeaving(keys) => handoff::empty_leaving(&keys, at, state),
        Command::Seal(cleared) => retire::seal(&cleared, state),
        Command::ForgetGroup { gone, edition } => retire::forget(gone, edition, at, state),
        Command::Fence(fence) => recover::fence(&fence, state),
        Command::Adopt(adoption) => recover::adopt(adoption, at, state),
        Command::Revert(reversion) => recover::revert(reversion, at, state),
        Command::Mend(mending) => mend::apply(&mending, at, state),
        Command::NoteMembers(members) => {
            state.ledger.ext.descent.apply(*members);
            Applied::Nothing
        }
        Command::CatchUp(revision, lineage) => {
            state.ledger.ext.advance_revisions(revision);
            state.ledger.ext.descent.take_over(lineage);
            Applied::Nothing
        }
        Command::Resume(recovery) => recover::resume(recovery, state),
        Command::Activate(format) => activate::apply(format, state),
        Command::RaiseDate(now, incarnations) => {
            state.ledger.ext.givers.raise_date(now, incarnations);
            Applied::Nothing
        }
        Command::Index(command) => command.apply(at, state),
        Command::Pin(command) => command.apply(state),
        Command::Probe => Applied::Nothing,
        Command::Roster(change) => match &mut state.ledger.roster {
            Some(roster) => Applied::Done(state.draft.apply(change, roster)),
            None => Applied::Elsewhere,
        },
    }
}

#[test]
fn a_write_begins_with_its_tag() {
    let id = WriteId { session: rightlink_wire::SessionId(1), number: 1, stamp: Stamp(1), settled_below: 1 };
    let attempt = crate::state::Attempt::new(id, Some(rightlink_wire::Via::DIRECT));
    let write =
        LoggedWrite { attempt, effect: WriteEffect::Keep { key: b"" }, is_conditional: false, digest: None };
    assert_eq!(codec::encode(&Command::Logged(write))[0], LOGGED_TAG);
}
