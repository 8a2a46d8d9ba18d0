//! Holds: the readers for which expiry waits, such as backups.
//!
//! A hold is one revision, below which its reader has every change of every key. Later changes of a key always have greater
//! revisions than a page of the feed has promised, so that stays true wherever the keys move, and no group need carry it.
//!
//! A hold only keeps a reader from being refused. Whether anything has gone that a reader lacks is told by each group's own notes, so
//! a hold may lapse, or reach a leader late, and no answer is wrong for that.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, Revision};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use super::{RecoveryNumber, Room, Roster};
use crate::{Format, MachineId};

/// A weekly increment has a day to spare.
const DEFAULT_MAX_HOLD: Duration = Duration::from_secs(8 * 24 * 60 * 60);
/// Every amendment of the roster carries them all.
const MOST_HOLDS: usize = 256;
const MAX_NAME_BYTES: usize = 64;

/// How far a reader has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The least revision that it has yet to see, of any key.
    pub unseen: Revision,
    /// Leaders take their counters this far. An idle group would otherwise keep `unseen` behind the busy ones for ever.
    pub aim: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub place: Place,
    /// When its reader last got further.
    pub advanced: Stamp,
}

pub(super) type Holds = BTreeMap<String, Hold>;

impl Hold {
    /// Returns for how long it has stood still.
    pub fn age(&self, now: Stamp) -> Duration {
        Duration::from_millis(now.0.saturating_sub(self.advanced.0))
    }
}

impl Roster {
    /// Returns the holds by name, lapsed or not. A recovery ends all, since their readers must begin again.
    pub fn holds(&self) -> impl Iterator<Item = (&str, &Hold)> {
        let holds = self.ext.holds.iter().map(|(name, hold)| (name.as_str(), hold));
        holds.filter(|(_, hold)| RecoveryNumber::before(hold.advanced) >= self.recoveries())
    }

    pub fn hold(&self, name: &str) -> Option<&Hold> {
        self.holds().find_map(|(own, hold)| (own == name).then_some(hold))
    }

    /// Returns for how long a hold may stand still.
    pub fn max_hold(&self) -> Duration {
        self.ext.max_hold.unwrap_or(DEFAULT_MAX_HOLD)
    }

    pub fn has_lapsed(&self, hold: &Hold, now: Stamp) -> bool {
        hold.age(now) >= self.max_hold()
    }

    /// Whether this machine's disk is filling, so that its groups heed no hold.
    pub fn voids_holds(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(|entry| entry.room == Room::LittleDisk)
    }

    /// Returns the least revision that this group must keep for a reader.
    pub fn held_from(&self, group: GroupId, now: Stamp) -> Option<Revision> {
        let in_force = self.holds().filter(|(_, hold)| !self.has_lapsed(hold, now));
        let least = in_force.map(|(_, hold)| hold.place.unseen).min();
        least.filter(|_| !self.members_of(group).iter().any(|&member| self.voids_holds(member)))
    }

    pub(super) fn set_max_hold(&mut self, span: Duration) -> Result<(), String> {
        self.require(Format::V10, "max-hold")?;
        self.ext.max_hold = Some(span);
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) {
        self.ext.holds.remove(name);
    }

    /// Adds or moves a hold. Its time begins anew only if its reader has got further.
    pub(super) fn place_hold(&mut self, name: String, mut new: Hold) -> Result<(), String> {
        self.require(Format::V10, "a hold")?;
        if let Some(old) = self.hold(&name).filter(|old| old.place.unseen >= new.place.unseen) {
            new.advanced = old.advanced;
        }
        let is_full = self.holds().filter(|&(other, _)| other != name).count() >= MOST_HOLDS;
        let stays = |hold: &Hold| !(is_full && self.has_lapsed(hold, new.advanced));
        let others = self.holds().filter(|&(other, hold)| other != name && stays(hold));
        let mut holds = Holds::from_iter(others.map(|(other, &hold)| (other.into(), hold)));
        if holds.len() >= MOST_HOLDS {
            return Err(format!("the cluster has {MOST_HOLDS} holds already. `rightlink release` ends one"));
        }
        holds.insert(name, new);
        self.ext.holds = holds;
        Ok(())
    }
}

/// Operators are shown the name, and type it.
pub(super) fn check_name(name: &str) -> Result<(), String> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte));
    if is_plain && name.len() <= MAX_NAME_BYTES && name.starts_with(char::is_alphanumeric) {
        return Ok(());
    }
    Err(format!(
        "a hold's name has up to {MAX_NAME_BYTES} letters, digits and any of `-_.:`, and begins with a letter or a digit. \
         Nothing was changed."
    ))
}
