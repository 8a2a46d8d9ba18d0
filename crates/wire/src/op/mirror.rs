//! The write with which a standby is brought to the next point of its backup.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Access, Atomic, Declaration, Write, clear};
use crate::index_keys;

/// Counts the changes of what a cluster's groups are to do for its site. It only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn(pub u64);

impl Turn {
    /// That of a cluster which has never been anything but a primary.
    pub const FIRST: Turn = Turn(0);
}

/// A change that only a standby takes, and only in this turn. So a follower that was paused cannot undo a later point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    pub turn: Turn,
    pub change: MirrorChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorChange {
    /// Puts and deletes of ascending keys, of any partitions. Unless one group has them all, the answer is
    /// [`Kept`](crate::Outcome::Kept), and the sender divides them.
    Steps(Atomic),
    /// As [`Write::Clear`].
    Clear { from: Bytes, to: Option<Bytes> },
}

impl Mirror {
    #[inline(never)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        let plain = match &self.change {
            MirrorChange::Steps(steps) => Declaration { access: Access::Replace, ..steps.declaration() },
            MirrorChange::Clear { from, to } => clear::declaration(from, to),
        };
        Declaration { name: "a standby's write", format: 10, ..plain }
    }

    pub fn first_key(&self) -> &Bytes {
        match &self.change {
            MirrorChange::Steps(steps) => steps.first_key(),
            MirrorChange::Clear { from, .. } => from,
        }
    }

    pub fn steps(&self) -> Option<&Atomic> {
        if let MirrorChange::Steps(steps) = &self.change { Some(steps) } else { None }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        let keys = self.declaration().keys;
        match self.steps() {
            None => keys.validate(None)?,
            Some(steps) => {
                steps.check_sizes()?;
                if steps.has_condition()
                    || steps.steps().any(|step| step.change().is_none())
                    || !steps.keys().is_sorted_by(|one, next| one < next)
                {
                    return Err("a standby's write takes plain puts and deletes of ascending keys".into());
                }
            }
        }
        if self.turn == Turn::FIRST || keys.span().is_some_and(|keys| keys.overlaps(&index_keys())) {
            return Err("a standby's write must name its turn, and stay out of the parcel index".into());
        }
        Ok(())
    }
}

impl Write {
    /// Returns the turn for which a standby's write is made. Every other write has the first.
    #[inline]
    pub fn turn(&self) -> Turn {
        if let Write::Mirror(mirror) = self { mirror.turn } else { Turn::FIRST }
    }
}
