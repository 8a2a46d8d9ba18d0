//! The entries of the audit trail, and which of them stand for the same act.
//!
//! A machine makes an entry for a request unless it has one that [covers](AuditEntry::covers) it. A retry may reach a
//! machine that has yet to hear of the first attempt, so readers also [drop the repeats](without_repeats).
//! Each step of a range delete has an entry, and only readers [join the steps](steps).

mod act;
mod steps;

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Author, Stamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::act::{Act, Announcement};
pub use self::steps::key_of_erasure;
use crate::{Start, TimeOfDay, codec};

/// An entry stands for the retries and later steps of its act for so long. Groups remember a write's id for the same time.
const COVERED_SPAN: Duration = Duration::from_secs(600);

/// Names an entry, and orders the entries by age whatever the wall clocks show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    /// It follows the cluster's clock, and is above that of every entry which the machine had.
    pub tick: u64,
    /// The process that made the entry.
    pub origin: Start,
}

impl EntryId {
    /// The ids of so many entries fit into a millisecond of the cluster's clock.
    pub const TICKS_PER_MS: u64 = 64;

    /// Returns when the entry was made, by the cluster's clock.
    pub fn stamp(self) -> Stamp {
        Stamp(self.tick / EntryId::TICKS_PER_MS)
    }

    /// Returns how old the entry is at this reading of the cluster's clock.
    pub fn age_at(self, now: Stamp) -> Duration {
        Duration::from_millis(now.0.saturating_sub(self.stamp().0))
    }
}

/// What a client keeps the same when it retries: the number of an operator's command, or the id of a write.
pub type RequestKey = (u64, u64);

/// The record that somebody asked for an act, and was allowed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub id: EntryId,
    /// By the wall clock of the machine that took the request.
    pub time: TimeOfDay,
    pub author: Author,
    pub request: Option<RequestKey>,
    pub act: Act,
}

/// A part of one machine's trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditPage {
    /// The digest of the whole trail. Machines with the same one need not both be read.
    pub digest: u64,
    /// The newest first. There are none only at the end of the trail.
    pub entries: Vec<AuditEntry>,
}

impl AuditEntry {
    /// Returns a hash that is the same for any two entries of which one covers the other.
    pub fn series(&self) -> u64 {
        xxh3_64(&match &self.act {
            act if act.has_many_requests() => codec::encode(&(&self.author.name, act.name())),
            act => codec::encode(&(&self.author.name, self.request, act)),
        })
    }

    /// Says whether `other` is a retry of this entry's act. It then does nothing that this one omits, unless an act
    /// between them [may have undone](Act::may_undo) this one.
    pub fn covers(&self, other: &AuditEntry) -> bool {
        let is_retry = self.request.is_some() && self.request == other.request;
        let apart = self.id.min(other.id).age_at(self.id.max(other.id).stamp());
        let is_same_act = match (&self.act, &other.act) {
            (Act::AcceptLoss(_), Act::AcceptLoss(groups)) if groups.is_empty() => true,
            (&Act::Hold(_, span), _) if !span.is_zero() && apart >= span => false,
            (act, other) => act == other && (is_retry || act.has_many_requests()),
        };
        is_same_act && self.author.names().eq(other.author.names()) && self.is_near(other.time)
    }

    /// Says whether this is a hold that ends a second or more after an equal one. Its machine had not heard of that.
    fn prolongs(&self, earlier: &AuditEntry) -> bool {
        matches!(self.act, Act::Hold(_, span) if !span.is_zero())
            && earlier.id.age_at(self.id.stamp()).as_secs() > 0
    }

    fn is_near(&self, time: TimeOfDay) -> bool {
        Duration::from_micros(self.time.0.abs_diff(time.0)) < COVERED_SPAN
    }
}

/// Returns one entry for each act, oldest first. The entries may come from many machines, in any order. Those that tell
/// of effects must be among them, or each step of a range delete counts as an act.
pub fn without_repeats(mut entries: Vec<AuditEntry>) -> Vec<AuditEntry> {
    entries.sort_by_key(|entry| entry.id);
    entries.dedup();
    let (requests, effects): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.act.is_request());
    let mut series: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
    for (at, entry) in requests.iter().enumerate() {
        let kept = series.entry(entry.series()).or_default();
        let stands_for_it = |&earlier: &usize| {
            requests[earlier].covers(entry)
                && !entry.prolongs(&requests[earlier])
                && !requests[earlier..at].iter().any(|other| other.act.may_undo(&entry.act))
        };
        if !kept.iter().rev().any(stands_for_it) {
            // The machine that took a later step of a recovery may have the slower clock.
            kept.retain(|&earlier| !entry.covers(&requests[earlier]) || requests[earlier].covers(entry));
            kept.push(at);
        }
    }
    let acts = series.into_values().flatten().map(|at| requests[at].clone()).collect();
    let mut acts = steps::without_later_steps(acts, &effects);
    acts.sort_by_key(|entry| (entry.time, entry.id));
    acts
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{Fences, Revision};
    use rightlink_wire::{SessionId, WriteId};

    use super::*;
    use crate::admin::Setting;

    fn id(number: u64, stamp: u64) -> WriteId {
        WriteId { session: SessionId(7), number, stamp: Stamp(stamp), settled_below: 0 }
    }

    /// Returns the effect of the step with this number.
    fn erased(number: u64, from: &str, to: &str) -> AuditEntry {
        let id = EntryId { tick: number * EntryId::TICKS_PER_MS, origin: Start(2) };
        let act = Act::Erased(Fences::new(from.as_bytes(), Some(to.as_bytes())), Revision(1));
        AuditEntry { id, request: None, act, ..erase(0, "", 0, "") }
    }

    fn erase(second: u64, name: &str, number: u64, from: &str) -> AuditEntry {
        AuditEntry {
            id: EntryId { tick: second, origin: Start(1) },
            time: TimeOfDay(second * 1_000_000),
            author: Author::new(name, None),
            request: key_of_erasure(id(number, number)),
            act: Act::Erase(Fences::new(from.as_bytes(), Some(b"z"))),
        }
    }

    #[test]
    fn retries_and_later_steps_are_listed_once_whatever_the_clocks_say() {
        let first = erase(5, "ann", 1, "b");
        let repeats = [erase(4, "ann", 2, "m"), erase(6, "ann", 1, "b"), erase(7, "ann", 3, "p")];
        let effects = [erased(1, "b", "m"), erased(2, "m", "p")];
        assert_eq!(
            without_repeats([&repeats[..], &effects, &[first.clone(), first.clone()]].concat()),
            [first]
        );
    }

    #[test]
    fn a_delete_is_a_later_step_only_if_it_alone_goes_on_where_the_last_one_ended() {
        let steps = [erase(1, "ann", 1, "b"), erase(2, "ann", 2, "m")];
        let acts = |more: &[AuditEntry]| without_repeats([&steps, more].concat()).len();
        assert_eq!(acts(&[erased(1, "b", "m")]), 1);
        assert_eq!(acts(&[]), 2);
        assert_eq!(acts(&[erased(1, "b", "z")]), 2);
        assert_eq!(acts(&[erased(9, "b", "m")]), 2);
        assert_eq!(acts(&[erased(1, "b", "z"), erased(1, "b", "m")]), 2);
        assert_eq!(acts(&[erased(1, "b", "m"), erase(3, "ann", 3, "m")]), 2);
        let by_another_way =
            AuditEntry { author: Author::new("ann", None).through("hub"), ..steps[1].clone() };
        for second in [by_another_way, erase(601, "ann", 2, "m")] {
            assert_eq!(without_repeats(vec![steps[0].clone(), erased(1, "b", "m"), second]).len(), 2);
        }
    }

    /// A group forgets an id by its stamp, so the caller can choose to have that happen at once.
    #[test]
    fn a_delete_with_a_new_stamp_is_no_retry() {
        let again = AuditEntry { request: key_of_erasure(id(1, 600_000)), ..erase(6, "ann", 1, "b") };
        assert_eq!(without_repeats(vec![erase(5, "ann", 1, "b"), again]).len(), 2);
    }

    #[test]
    fn a_command_that_is_repeated_after_it_was_undone_is_listed_again() {
        let set = |second, name, setting: fn(String) -> Setting| AuditEntry {
            act: Act::Set(setting("gate".into())),
            ..erase(second, name, 1, "")
        };
        let acts = [
            set(1, "ann", Setting::Reinstate),
            set(2, "bob", Setting::Revoke),
            set(3, "ann", Setting::Reinstate),
        ];
        assert_eq!(without_repeats([&acts[..], &[set(4, "ann", Setting::Reinstate)]].concat()), acts);
    }

    #[test]
    fn a_hold_that_a_machine_began_later_is_listed_again() {
        let act = Act::Hold(crate::admin::Chore::Moves, Duration::from_secs(60));
        let hold = |ms: u64| {
            let id = EntryId { tick: ms * EntryId::TICKS_PER_MS, origin: Start(ms) };
            AuditEntry { id, act: act.clone(), ..erase(1, "ann", 1, "") }
        };
        assert_eq!(without_repeats(vec![hold(0), hold(20), hold(30_000)]), [hold(0), hold(30_000)]);
    }

    #[test]
    fn a_reused_number_hides_no_other_act() {
        let first = erase(5, "ann", 1, "b");
        for other in [
            (6, "ann", 1, "a"),
            (6, "ann", 2, "a"),
            (6, "ann", 2, "b"),
            (6, "bob", 1, "b"),
            (605, "ann", 1, "b"),
        ] {
            let (second, name, number, from) = other;
            assert_eq!(
                without_repeats(vec![first.clone(), erase(second, name, number, from)]).len(),
                2,
                "{other:?}"
            );
        }
    }
}
