//! The entries of the audit trail, and which of them stand for the same act.
//!
//! A machine makes an entry for a request unless it has one that [covers](AuditEntry::covers) it. A retry may reach a
//! machine that has yet to hear of the first attempt, so readers also [drop the repeats](without_repeats).

mod act;

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Author, Stamp, WriteId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::act::{Act, Announcement};
use crate::{Start, TimeOfDay, codec};

/// An entry covers the retries and later steps of its act for so long. Groups remember a write's id for the same time.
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
}

/// What a client keeps the same when it retries: a number that names the act, and one that rises with its steps.
pub type RequestKey = (u64, u64);

/// Returns the key of one step of a range delete. Only its client knows whether it goes on from an earlier step, so one that
/// names no `command` is an act of its own.
pub fn key_of_erasure(id: WriteId, command: Option<u64>) -> RequestKey {
    (command.unwrap_or_else(|| xxh3_64(&codec::encode(&(id.session, id.number)))), id.number)
}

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
        let (name, session) = (&self.author.name, self.request.map(|(session, _)| session));
        xxh3_64(&match &self.act {
            Act::Erase(keys) => codec::encode(&(name, session, &keys.high)),
            act if act.has_many_requests() => codec::encode(&(name, act.name())),
            act => codec::encode(&(name, session, act)),
        })
    }

    /// Says whether `other` is a retry or a later step of this entry's act. It then does nothing that this one omits,
    /// so a client gains nothing by reusing its numbers.
    pub fn covers(&self, other: &AuditEntry) -> bool {
        let is_retry = self.request.is_some() && self.request == other.request;
        let follows = self.request.zip(other.request).is_some_and(|(a, b)| a.0 == b.0 && a.1 < b.1);
        let is_same_act = match (&self.act, &other.act) {
            (Act::Erase(keys), Act::Erase(rest)) if follows => keys.high == rest.high && keys.low < rest.low,
            (Act::AcceptLoss(_), Act::AcceptLoss(groups)) if groups.is_empty() => true,
            (act, other) => act == other && (is_retry || act.has_many_requests()),
        };
        is_same_act
            && self.author.names().eq(other.author.names())
            && Duration::from_micros(self.time.0.abs_diff(other.time.0)) < COVERED_SPAN
    }
}

/// Returns one entry for each act, oldest first. The entries may come from many machines, in any order.
pub fn without_repeats(mut entries: Vec<AuditEntry>) -> Vec<AuditEntry> {
    entries.sort_by_key(|entry| (entry.time, entry.id));
    entries.dedup();
    entries.retain(|entry| entry.act.is_request());
    let mut series: BTreeMap<u64, Vec<AuditEntry>> = BTreeMap::new();
    for entry in entries {
        let kept = series.entry(entry.series()).or_default();
        if !kept.iter().any(|earlier| earlier.covers(&entry)) {
            // The machine that took a later step may have the slower clock.
            kept.retain(|earlier| !entry.covers(earlier));
            kept.push(entry);
        }
    }
    let mut entries: Vec<_> = series.into_values().flatten().collect();
    entries.sort_by_key(|entry| (entry.time, entry.id));
    entries
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Fences;
    use rightlink_wire::SessionId;

    use super::*;

    fn erase(second: u64, name: &str, number: u64, from: &str) -> AuditEntry {
        AuditEntry {
            id: EntryId { tick: second, origin: Start(1) },
            time: TimeOfDay(second * 1_000_000),
            author: Author::new(name, None),
            request: Some((7, number)),
            act: Act::Erase(Fences::new(from.as_bytes(), Some(b"z"))),
        }
    }

    #[test]
    fn retries_and_later_steps_are_listed_once_whatever_the_clocks_say() {
        let first = erase(5, "ann", 1, "b");
        let repeats = [erase(4, "ann", 2, "m"), erase(6, "ann", 1, "b"), erase(7, "ann", 3, "p")];
        assert_eq!(without_repeats([&repeats[..], &[first.clone(), first.clone()]].concat()), [first]);
    }

    #[test]
    fn the_deletes_of_one_session_are_one_act_only_if_they_name_one_command_and_come_one_way() {
        let acts = |commands: [Option<u64>; 2], proxies: [&str; 2]| {
            let entry = |step: usize| {
                let id =
                    WriteId { session: SessionId(7), number: step as u64, stamp: Stamp(1), settled_below: 0 };
                let (entry, request) =
                    (erase(id.number, "ann", 0, ["b", "m"][step]), Some(key_of_erasure(id, commands[step])));
                AuditEntry { request, author: entry.author.through(proxies[step]), ..entry }
            };
            without_repeats(vec![entry(0), entry(1)]).len()
        };
        assert_eq!(acts([Some(1), Some(1)], ["hub", "hub"]), 1);
        assert_eq!(acts([Some(1), Some(2)], ["hub", "hub"]), 2);
        assert_eq!(acts([None, None], ["hub", "hub"]), 2);
        assert_eq!(acts([Some(1), Some(1)], ["hub", "stolen>hub"]), 2);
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
