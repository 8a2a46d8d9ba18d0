//! What a leader does for the roster's [holds](crate::roster::Hold).

use rightlink_tree::{Fences, Revision};

use crate::base::planted::planted;
use crate::env::Context;
use crate::ops::{Command, Proposals};
use crate::state::{Cause, GroupMeta, GroupState, RemovalNotes};
use crate::{Format, Retention};

/// Takes the group's counter as far as the holds' readers have asked.
#[derive(Default)]
pub struct Pacer {
    proposed: Revision,
}

impl Pacer {
    pub fn tick(&mut self, ledger: &GroupMeta, proposals: &mut Proposals, env: &Context) {
        let aim = env.roster.holds().map(|(_, hold)| hold.place.aim).max().unwrap_or_default();
        if aim > self.proposed.max(ledger.last_revision())
            && ledger.roster.is_none()
            && !planted!(IdleGroupStopsHolds)
        {
            self.proposed = aim;
            proposals.push(&Command::AdvanceRevisions(aim));
        }
    }
}

/// Judges which expired records may go, and has the group note what it forgets with them.
#[derive(Clone, Copy)]
pub struct Keeper {
    held_from: Option<Revision>,
    keeps_account: bool,
}

impl Keeper {
    pub fn of(state: &GroupState, env: &Context) -> Keeper {
        let held_from = env.roster.held_from(state.group(), env.clock.read(env.now));
        Keeper {
            held_from: held_from.filter(|_| !planted!(ExpiryIgnoresHolds)),
            keeps_account: state.ledger.format() >= Format::V10,
        }
    }

    /// Whether every reader has the changes of these keys, of which none is after `newest`.
    ///
    /// A reader that is told of an expiry takes it for the reason why any earlier key of that depot has gone. So it must also have
    /// seen the deletes there that the notes no longer list.
    pub fn lets_go(self, keys: &Fences, newest: Revision, notes: &RemovalNotes) -> bool {
        self.held_from.is_none_or(|held| {
            newest < held && notes.since(Cause::Unlisted, &Retention::with_older(keys), held).next().is_none()
        })
    }

    /// Must be called before the expiry of these keys is proposed.
    pub fn forget(self, keys: Fences, newest: Revision, proposals: &mut Proposals) {
        if self.keeps_account && !planted!(ExpiryForgetsInSilence) {
            proposals.push(&Command::Forget(keys, newest));
        }
    }
}
