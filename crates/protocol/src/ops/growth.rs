//! What each command adds to the store. A follower whose disk is full chooses its entries by that.

use rightlink_wire::Step;

use super::index::IndexCommand;
use super::{Command, WriteEffect};

/// What a command adds to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    Records,
    Tombstones,
    /// It adds only a few rows, or it is a step in freeing room. So it may use the last of the reserve.
    Slight,
}

impl Command<'_> {
    /// Returns what this command adds to the store. No arm is a wildcard, so that a new command cannot be overlooked.
    pub fn growth(&self) -> Growth {
        match self {
            Command::Logged(write) | Command::Conditional(write) | Command::Proxied(write, ..) => {
                match write.effect {
                    WriteEffect::Atomic { steps, .. }
                        if Step::all_in(steps).all(|step| step.value().is_none()) =>
                    {
                        Growth::Tombstones
                    }
                    WriteEffect::Put { .. } | WriteEffect::Fill { .. } | WriteEffect::Atomic { .. } => {
                        Growth::Records
                    }
                    WriteEffect::Delete { .. } => Growth::Tombstones,
                    WriteEffect::Keep { .. }
                    | WriteEffect::Unmet { .. }
                    | WriteEffect::Clear(_)
                    | WriteEffect::ClearInPlace(_) => Growth::Slight,
                }
            }
            Command::Write { value: Some(_), .. }
            | Command::PutIfAbsent { value: Some(_), .. }
            | Command::Index(IndexCommand::Store(..) | IndexCommand::StorePacked(..))
            | Command::TakeOver { .. }
            | Command::Adopt(_)
            | Command::Mend(_)
            | Command::Revert(_) => Growth::Records,
            // Sealing deletes the rows of hundreds of leaves.
            Command::Write { value: None, .. } | Command::SealSegment(_) => Growth::Tombstones,
            Command::PutIfAbsent { value: None, .. }
            | Command::Index(
                IndexCommand::Switch(_)
                | IndexCommand::Advance(..)
                | IndexCommand::Defer(..)
                | IndexCommand::Pay(..)
                | IndexCommand::PayInPart(..)
                | IndexCommand::CountDown(..),
            )
            | Command::Clear { .. }
            | Command::ClearInPlace(..)
            | Command::Expire(_)
            | Command::Purge(_)
            | Command::NoteDropped(_)
            | Command::Forget(..)
            | Command::Pin(_)
            | Command::EmptyLeaving(_)
            | Command::ForgetSessions { .. }
            | Command::Split(_)
            | Command::Cut(_)
            | Command::Merge(_)
            | Command::Post(_)
            | Command::Relink(_)
            | Command::Told(..)
            | Command::LetGo(..)
            | Command::Arrived { .. }
            | Command::Roster(_)
            | Command::Seal(_)
            | Command::ForgetGroup { .. }
            | Command::Fence(_)
            | Command::Resume(_)
            | Command::Probe
            | Command::RaiseDate(..)
            | Command::NoteMembers(_)
            | Command::CatchUp(..)
            | Command::Activate(_)
            | Command::Revoked(_)
            | Command::AdvanceRevisions(_) => Growth::Slight,
        }
    }
}
