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
use rightlink_wire::{Author, Stamp};
use serde::{Deserialize, Serialize};

use super::{RecoveryNumber, Room, Roster};
use crate::base::extension::extension;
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

impl Place {
    /// That of a reader which cannot go on. It holds nothing back, and stays until an operator has seen it.
    pub const ENDED: Place = Place { unseen: Revision(u64::MAX), aim: Revision::NONE };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Hold {
    pub place: Place,
    /// When its reader last got further.
    pub advanced: Stamp,
    #[serde(skip)]
    pub ext: HoldExt,
}

extension! {
    #[derive(Copy, Eq)]
    pub struct HoldExt for Hold {
        /// A hash of the name in the certificate that has last placed it. It is zero without TLS, and before format 11.
        1 => owner: u64,
    }
}

impl HoldExt {
    pub fn placed_by(author: Option<&Author>) -> HoldExt {
        let name = author.map(|author| &author.name).filter(|name| !name.is_empty());
        HoldExt { owner: name.map_or(0, |name| xxhash_rust::xxh3::xxh3_64(name.as_bytes())) }
    }
}

pub(super) type Holds = BTreeMap<String, Hold>;

impl Hold {
    /// Whether it has an owner, and that is not this author.
    pub fn is_foreign_to(&self, author: Option<&Author>) -> bool {
        self.ext.owner != 0 && self.ext != HoldExt::placed_by(author)
    }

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

    /// Returns the names of the others. From format 11 on they stay until an operator releases them, or their room is needed.
    pub fn holds_ended_by_recovery(&self) -> impl Iterator<Item = &str> {
        let holds = self.ext.holds.iter();
        holds
            .filter(|(_, hold)| RecoveryNumber::before(hold.advanced) < self.recoveries())
            .map(|(name, _)| &name[..])
    }

    /// Whether there is anything of this name to release.
    pub fn lists_hold(&self, name: &str) -> bool {
        self.ext.holds.contains_key(name)
    }

    /// Returns those whose readers can go on.
    pub fn live_holds(&self) -> impl Iterator<Item = (&str, &Hold)> {
        self.holds().filter(|(_, hold)| hold.place != Place::ENDED)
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
        let in_force = self.live_holds().filter(|(_, hold)| !self.has_lapsed(hold, now));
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
        if self.format() >= Format::V11 {
            let ended = self.holds_ended_by_recovery().take(MOST_HOLDS - 1 - holds.len());
            holds.extend(ended.map(|other| (other.into(), self.ext.holds[other])));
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

#[cfg(test)]
mod tests {
    use rightlink_wire::Outcome;

    use super::*;
    use crate::roster::{Applicant, Change, FIRST_GROUP, Settings};
    use crate::{ClusterId, Start};

    const DAY: u64 = 24 * 60 * 60 * 1000;

    fn roster() -> Roster {
        let founder = Applicant { address: "host:1".into(), zone: String::new(), start: Start(1) };
        Roster::found(ClusterId(1), Settings::default(), &[founder])
    }

    fn hold(name: &str, unseen: u64, now: u64) -> Change {
        let place = Place { unseen: Revision(unseen), aim: Revision(unseen) };
        Change::Hold(name.into(), Hold { place, advanced: Stamp(now), ext: HoldExt::default() })
    }

    #[test]
    fn the_least_hold_counts_until_it_has_stood_still_for_too_long() {
        let mut roster = roster();
        roster.apply_all([hold("a", 5, 0), hold("b", 9, DAY), hold("a", 5, 7 * DAY)]);
        let held = |roster: &Roster| {
            [7, 8, 9].map(|days| roster.held_from(FIRST_GROUP, Stamp(days * DAY)).map(|it| it.0))
        };
        assert_eq!(held(&roster), [Some(5), Some(9), None]);
        roster.apply(hold("a", 6, 7 * DAY));
        assert_eq!(held(&roster), [Some(6); 3]);
    }

    #[test]
    fn only_lapsed_holds_make_room_for_more() {
        let mut roster = roster();
        roster.apply_all((0..MOST_HOLDS).map(|n| hold(&n.to_string(), 5, 0)));
        assert!(matches!(roster.apply(hold("more", 5, DAY)), Outcome::Failed(_)));
        roster.apply_all([hold("7", 6, DAY), hold("more", 5, 8 * DAY)]);
        assert_eq!(Vec::from_iter(roster.holds().map(|(name, _)| name)), ["7", "more"]);
    }

    #[test]
    fn a_name_can_be_typed_as_it_is_shown() {
        assert!(hold("backup-2027-01-01T02:00:00Z-1", 5, 0).validate().is_ok());
        for name in ["", "--yes", "a b", "a`b", "é", &"a".repeat(65)] {
            assert!(hold(name, 5, 0).validate().is_err(), "{name}");
        }
    }
}
