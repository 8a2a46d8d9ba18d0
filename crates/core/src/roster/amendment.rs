//! Sending only what changed. The roster of 1,000 machines is some 80 kB, and most editions change one line.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rightlink_tree::GroupId;
use rightlink_wire::Address;
use serde::{Deserialize, Serialize};

use super::identity::endings::NewEndings;
use super::identity::loss::Recoveries;
use super::{Ancestry, GroupEntry, MachineEntry, Roster, RosterExt, Settings};
use crate::base::extension::extension;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::base::identity::receipt::CommitReceipt;
use crate::{MachineId, Start};

/// A machine that is further behind than this many changed entries gets the whole roster.
const CHANGES_KEPT: usize = 1024;

/// Which entries the latest editions changed. It is part of the roster, so any machine can bring any other up
/// to date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Every change after this edition is listed.
    complete_after: u64,
    changes: VecDeque<(u64, Subject)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    Machine(MachineId),
    Group(GroupId),
    Untold(MachineId),
}

/// Turns any edition from `since` onwards into `edition`. An entry that is `None` was removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RosterDelta {
    since: u64,
    edition: u64,
    settings: Settings,
    next: (MachineId, GroupId),
    departed: Vec<Start>,
    in_outage: bool,
    recoveries: Recoveries,
    changes: Vec<(u64, Subject)>,
    machines: Vec<(MachineId, Option<MachineEntry>)>,
    groups: Vec<(GroupId, Option<GroupEntry>)>,
    untold: Vec<(MachineId, Option<Address>)>,
    ancestry: Ancestry,
    incarnations: IncarnationDigest,
    endings: NewEndings,
    #[serde(skip)]
    ext: RosterExt,
}

extension!(RosterExt for RosterDelta);

impl RosterDelta {
    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn has_forked_from(&self, roster: &Roster) -> bool {
        roster.has_forked_from(self.edition, &self.ancestry)
    }
}

impl History {
    /// A history from which no edition before this one can be brought up to date.
    pub(super) fn beginning_at(edition: u64) -> History {
        History { complete_after: edition, changes: VecDeque::new() }
    }

    fn extend(&mut self, changes: impl IntoIterator<Item = (u64, Subject)>) {
        self.changes.extend(changes);
        let excess = self.changes.len().saturating_sub(CHANGES_KEPT);
        if let Some((edition, _)) = self.changes.drain(..excess).next_back() {
            self.complete_after = edition;
        }
    }
}

impl Roster {
    /// Makes a new edition of the changes since `before`.
    pub(super) fn publish(&mut self, before: &Roster, receipt: Option<CommitReceipt>) {
        self.edition += 1;
        self.sign(receipt);
        self.advance_epoch(before);
        self.bind_if_successor_is_open();
        let machines = differences(&before.machines, &self.machines).map(Subject::Machine);
        let groups = differences(&before.groups, &self.groups).map(Subject::Group);
        let untold = differences(&before.untold, &self.untold).map(Subject::Untold);
        self.history.extend(machines.chain(groups).chain(untold).map(|subject| (self.edition, subject)));
    }

    /// `None` if that edition is too old.
    pub fn amendment_since(&self, since: u64) -> Option<RosterDelta> {
        if since < self.history.complete_after {
            return None;
        }
        let first = self.history.changes.partition_point(|&(edition, _)| edition <= since);
        let changes: Vec<_> = self.history.changes.range(first..).copied().collect();
        let (mut machines, mut groups, mut untold) = (Vec::new(), Vec::new(), Vec::new());
        for subject in changes.iter().map(|&(_, subject)| subject).collect::<BTreeSet<_>>() {
            match subject {
                Subject::Machine(id) => machines.push((id, self.machines.get(&id).cloned())),
                Subject::Group(id) => groups.push((id, self.groups.get(&id).cloned())),
                Subject::Untold(id) => untold.push((id, self.untold.get(&id).cloned())),
            }
        }
        let (settings, next) = (self.settings.clone(), (self.next_machine, self.next_group));
        let mut ext = self.ext.clone();
        ext.electorate.iter_mut().for_each(|electorate| electorate.omit_lists_known_in(since));
        Some(RosterDelta {
            since,
            edition: self.edition,
            settings,
            next,
            departed: self.departed.clone(),
            in_outage: self.in_outage,
            recoveries: self.recoveries.clone(),
            changes,
            machines,
            groups,
            untold,
            ancestry: self.ancestry.since(since),
            incarnations: self.incarnations,
            endings: self.endings.since(since),
            ext,
        })
    }

    /// Returns whether the amendment was news, and fitted this edition.
    pub fn amend(&mut self, amendment: RosterDelta) -> bool {
        let RosterDelta {
            since,
            edition,
            settings,
            next,
            departed,
            in_outage,
            recoveries,
            changes,
            machines,
            groups,
            untold,
            ancestry,
            incarnations,
            endings,
            mut ext,
        } = amendment;
        if !(since..edition).contains(&self.edition)
            || self.has_forked_from(edition, &ancestry)
            || ext.format < self.format()
        {
            return false;
        }
        self.ancestry.extend(ancestry);
        if let Some((electorate, known)) = ext.electorate.as_mut().zip(self.ext.electorate.take()) {
            electorate.restore_lists_from(known);
        }
        (self.incarnations, self.ext) = (incarnations, ext);
        self.endings.amend(self.edition, endings);
        self.history.extend(changes.into_iter().filter(|&(edition, _)| edition > self.edition));
        (self.departed, self.in_outage, self.recoveries) = (departed, in_outage, recoveries);
        overwrite(&mut self.machines, machines);
        overwrite(&mut self.groups, groups);
        overwrite(&mut self.untold, untold);
        (self.edition, self.settings, (self.next_machine, self.next_group)) = (edition, settings, next);
        true
    }
}

fn differences<'a, K: Ord + Copy, V: PartialEq>(
    old: &'a BTreeMap<K, V>,
    new: &'a BTreeMap<K, V>,
) -> impl Iterator<Item = K> {
    let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value)).map(|(key, _)| key);
    changed.chain(old.keys().filter(|key| !new.contains_key(key))).copied()
}

fn overwrite<K: Ord, V>(map: &mut BTreeMap<K, V>, entries: Vec<(K, Option<V>)>) {
    for (key, value) in entries {
        match value {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
    }
}
