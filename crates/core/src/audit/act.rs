//! The acts that are recorded, and the requests that ask for them.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Revision};
use rightlink_wire::{Address, DEPOT_BYTES, PREFIX_BYTES};
use serde::{Deserialize, Serialize};

use crate::admin::recovery::{ForkRequest, GroupRequest, RecoveryRequest};
use crate::admin::{AdminRequest, Chore, Setting, UpgradeRequest};
use crate::roster::Roster;
use crate::roster::TableChange;
use crate::{ClusterId, Format, MachineId, TimeOfDay};

/// What somebody has asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// A range delete, which is also what `expire` sends.
    Erase(Fences),
    Set(Setting),
    Drain(Address),
    CancelDrain(Address),
    Vouch(Address),
    /// A recovery, with the groups that it gives up if the step names them.
    AcceptLoss(Vec<GroupId>),
    /// The records of leaves that cannot be read are given up.
    GiveUp(GroupId, Fences),
    Discard(Address, GroupId),
    Fork {
        from: ClusterId,
        to: ClusterId,
    },
    Upgrade(Format),
    Announced(Announcement),
    /// Stands for one author's older acts of one name, from `since` to the entry's own time. All their keys lie in `keys`.
    Summary {
        name: String,
        since: TimeOfDay,
        keys: Option<Fences>,
    },
    /// Since format 9.
    Hold(Chore, Duration),
    /// This is no request, but the effect of one: a step of a range delete has emptied these keys, at this revision. It tells
    /// which requests are the steps of one range delete. It needs format 9.
    Erased(Fences, Revision),
}

const ERASED: &str = "erased";
const RESTORED: &str = "restored";

/// An act that only the command which does it can tell of. A restore consists of ordinary puts, and the authority is
/// kept away from the machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Announcement {
    Restore {
        backup: String,
        keys: Fences,
    },
    IssueCertificate {
        name: String,
        role: String,
    },
    RotateAuthority,
    RetireAuthority,
    /// The restore that was announced in the same words has ended. It needs format 9.
    Restored {
        backup: String,
        keys: Fences,
    },
    /// So many keys or ranges, which all lie in `keys`, are to be deleted and purged. It needs format 10.
    Purge {
        count: u32,
        keys: Fences,
    },
}

impl Act {
    /// Returns the act that this request asks of the machine `me`, if it is one that is recorded.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn of(request: &AdminRequest, me: MachineId, roster: &Roster) -> Option<Act> {
        use AdminRequest::*;
        let address = |machine: MachineId| {
            let known = roster.address_of(machine).or_else(|| roster.untold.get(&machine));
            known.cloned().unwrap_or_else(|| machine.to_string().into())
        };
        Some(match request {
            Set(setting) => Act::Set(setting.clone()),
            PlaceHold { name, place: None } => Act::Set(Setting::Release(name.clone())),
            &Drain(machine) | &DrainOnto { machine, .. } => Act::Drain(address(machine)),
            &Forget(machine) => Act::Drain(format!("{} --gone", address(machine)).into()),
            &CancelDrain(machine) => Act::CancelDrain(address(machine)),
            Vouch | VouchForRoster => Act::Vouch(address(me)),
            EmptyLeaving { group, keys } => Act::GiveUp(*group, keys.clone()),
            &Upgrade(UpgradeRequest::Seal(format) | UpgradeRequest::Activate(format)) => Act::Upgrade(format),
            Announce { act, .. } => Act::Announced(act.clone()),
            Recover(request) => Act::of_recovery(request, address(me), roster)?,
            // Every `check` asks for this again and again. It only puts off a change in how records are stored.
            Hold(Chore::Sealing, _) => return None,
            &Hold(chore, span) => Act::Hold(chore, span),
            // Each is named, so that whoever adds a request has to decide whether it is recorded.
            Upgrade(UpgradeRequest::Status)
            | Roster
            | Status
            | Nodes { .. }
            | Copies { .. }
            | Extents { .. }
            | Summary { .. }
            | RunDigests { .. }
            | Revocations { .. }
            | Audit { .. }
            | AwaitQuorum(_)
            | RevokedAtFounding
            | Tables(_)
            | RosterFor(_)
            | Found(_)
            | Draft(_)
            | Drafts
            | Seeds
            | Shards
            | Callers
            | Join(_)
            | Move(_)
            | Scatter(_)
            | PlaceEdges(_)
            | RaiseRevisions { .. }
            | RaiseRevisionBase { .. }
            | PlaceHold { place: Some(_), .. }
            | Naming(_)
            | Purge(_)
            | Unindex(_)
            | NoteBackup(_) => return None,
        })
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn of_recovery(request: &RecoveryRequest, me: Address, roster: &Roster) -> Option<Act> {
        use RecoveryRequest::*;
        Some(match request {
            Begin(loss) => Act::AcceptLoss(loss.groups.clone()),
            KeepRoster(_)
            | Conclude(_)
            | Note(..)
            | NoteSalvage(..)
            | Adopted(_)
            | Settle { .. }
            | Live(_, GroupRequest::Fence(_) | GroupRequest::Adopt(_)) => Act::AcceptLoss(Vec::new()),
            Live(group, GroupRequest::Revert(reversion)) => Act::GiveUp(*group, reversion.keys.clone()),
            &Discard(group) => Act::Discard(me, group),
            Fork(ForkRequest::Enter(new) | ForkRequest::Found { roster: new, .. }) => {
                Act::Fork { from: roster.id_to_leave(), to: new.cluster }
            }
            Fork(ForkRequest::Inspect | ForkRequest::ReadClock)
            | Live(_, GroupRequest::List(_) | GroupRequest::Mend(_))
            | Doubts(..)
            | Remains(..)
            | OlderCopy(..)
            | SoundPart(..)
            | SoundPartOfRemains(..)
            | History(_) => return None,
        })
    }

    /// Returns the word for this kind of act, which `rightlink audit` prints.
    pub fn name(&self) -> &str {
        match self {
            Act::Erase(keys) if is_expiry(keys) => "expire",
            Act::Erase(_) => "delete-range",
            Act::Set(Setting::Revoke(_)) => "cert-revoke",
            Act::Set(Setting::Reinstate(_)) => "cert-reinstate",
            Act::Set(Setting::Release(_)) => "release",
            Act::Set(Setting::Table(_, TableChange::Create { .. } | TableChange::Restore { .. })) => {
                "table-create"
            }
            Act::Set(Setting::Table(_, TableChange::Drop(_))) => "table-drop",
            Act::Set(Setting::Table(..)) => "table-set",
            Act::Set(_) => "set",
            Act::Drain(_) => "drain",
            Act::CancelDrain(_) => "drain-cancel",
            Act::Vouch(_) => "vouch",
            Act::AcceptLoss(_) => "accept-loss",
            Act::GiveUp(..) => "delete-unreadable",
            Act::Discard(..) => "discard-remains",
            Act::Fork { .. } => "fork",
            Act::Upgrade(_) => "upgrade",
            Act::Hold(..) => "hold",
            Act::Announced(Announcement::Restore { .. }) => "restore",
            Act::Announced(Announcement::Purge { .. }) => "purge",
            Act::Announced(Announcement::IssueCertificate { .. }) => "cert-issue",
            Act::Announced(Announcement::RotateAuthority) => "cert-rotate",
            Act::Announced(Announcement::RetireAuthority) => "cert-retire",
            Act::Summary { name, .. } => name,
            Act::Erased(..) => ERASED,
            Act::Announced(Announcement::Restored { .. }) => RESTORED,
        }
    }

    /// Returns what a refusal calls it, if it needs a newer format than the cluster has.
    pub fn subject(&self) -> &'static str {
        match self {
            Act::Set(Setting::Table(..)) => "a table",
            Act::Set(Setting::MaxHold(_) | Setting::Release(_)) => "a hold",
            Act::Announced(Announcement::Purge { .. }) => "a purge",
            _ => "this request",
        }
    }

    /// Says whether somebody has asked for it. All others tell of effects, and are not listed.
    pub fn is_request(&self) -> bool {
        ![ERASED, RESTORED].contains(&self.name())
    }

    /// Returns the keys that the act may change, if it names any.
    pub fn keys(&self) -> Option<&Fences> {
        match self {
            Act::Erase(keys)
            | Act::GiveUp(_, keys)
            | Act::Announced(Announcement::Restore { keys, .. } | Announcement::Purge { keys, .. }) => {
                Some(keys)
            }
            Act::Summary { keys, .. } => keys.as_ref(),
            _ => None,
        }
    }

    /// Says whether the last machine that is left may need this act in order to serve again.
    pub fn is_remedy(&self) -> bool {
        matches!(
            self,
            Act::Vouch(_)
                | Act::AcceptLoss(_)
                | Act::Discard(..)
                | Act::Fork { .. }
                | Act::Drain(_)
                | Act::Hold(..)
        )
    }

    /// Says whether a repeat of the `earlier` act could take effect again after this one. No machine remembers a command's
    /// number, as a group does a write's id.
    pub fn may_undo(&self, earlier: &Act) -> bool {
        match (self, earlier) {
            (Act::Set(this), Act::Set(earlier)) => this != earlier,
            (Act::Drain(this), Act::CancelDrain(earlier)) | (Act::CancelDrain(this), Act::Drain(earlier)) => {
                this == earlier
            }
            (Act::Hold(this, _), Act::Hold(chore, _)) => this == chore && self != earlier,
            _ => false,
        }
    }

    /// Says whether one command asks for it in many steps, each of which is a request of its own.
    pub(super) fn has_many_requests(&self) -> bool {
        matches!(self, Act::AcceptLoss(_) | Act::Fork { .. } | Act::Upgrade(_) | Act::GiveUp(..))
    }
}

/// Says whether these are the keys of one depot before some time.
fn is_expiry(keys: &Fences) -> bool {
    keys.high.key().is_some_and(|high| high.len() == PREFIX_BYTES && high[..DEPOT_BYTES] == keys.low[..])
}
