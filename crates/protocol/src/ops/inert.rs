//! The commands that neither a [preview](super::identity::preview) nor a [conditional write](super::records::unapplied) has to look at.

/// Matches the commands that change no record of the keys that the group serves, and whose effect depends on no leaf's records. Those
/// that are read as logged writes are among them. A new command must be added here or to both of those matches, which have no wildcard.
macro_rules! leaves_records_alone {
    () => {
        Command::Write { .. }
            | Command::Clear { .. }
            | Command::ForgetSessions { .. }
            | Command::Split(..)
            | Command::Cut(..)
            | Command::Post(..)
            | Command::Relink(..)
            | Command::Told(..)
            | Command::TakeOver { .. }
            | Command::Arrived { .. }
            | Command::Roster(..)
            | Command::Seal(..)
            | Command::ForgetGroup { .. }
            | Command::Fence(..)
            | Command::Adopt(..)
            | Command::Resume(..)
            | Command::EmptyLeaving(..)
            | Command::Probe
            | Command::PutIfAbsent { .. }
            | Command::ClearInPlace(..)
            | Command::Activate(..)
            | Command::Revoked(..)
            | Command::AdvanceRevisions(..)
            | Command::Index(..)
            | Command::Conditional(..)
            | Command::RaiseDate(..)
            | Command::Forget(..)
            | Command::Proxied(..)
            | Command::NoteMembers(..)
            | Command::Pin(..)
            | Command::CatchUp(..)
            | Command::NoteDropped(..)
    };
}

pub(crate) use leaves_records_alone;
