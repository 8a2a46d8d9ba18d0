//! The outcome of a check, for scripts and for people.

use std::collections::{BTreeMap, BTreeSet};

use indicatif::HumanCount;
use rightlink_census::table_names::TableNames;
use rightlink_check::{Finding, Report};
use rightlink_protocol::MachineId;
use rightlink_protocol::roster::Catalogue;
use rightlink_tree::GroupId;
use rightlink_wire::Address;
use serde_json::{Value, json};

use crate::output::{self, count, list};

pub struct Verdict {
    pub report: Report,
    pub fanout: u32,
    pub stray_replicas: usize,
    pub tables: Catalogue,
    /// That is no fault just after a drop, since a large table takes minutes to go.
    pub has_dropped_records: bool,
    /// Groups without a leader that could be read. What their other replicas hold may be out of date.
    pub unreachable: BTreeSet<GroupId>,
    /// The members that gave no replica, or only part of it.
    pub unread: BTreeSet<(Address, GroupId)>,
    /// The members that lacked writes from before the check. Those were compared with nothing.
    pub behind: BTreeSet<(Address, GroupId)>,
    pub unread_copies: BTreeMap<Address, String>,
    /// For naming the machines of the report.
    pub addresses: BTreeMap<MachineId, Address>,
}

impl Verdict {
    /// Every key was read from its leader, and no replica that was read is wrong or damaged.
    pub fn is_ok(&self) -> bool {
        self.report.is_whole() && self.report.damaged.is_empty() && self.unreachable.is_empty()
    }

    /// Every replica had caught up and every leaf of it was read, and so were every machine's copies.
    fn is_complete(&self) -> bool {
        self.unverified().is_none() && self.unreachable.is_empty() && self.report.damaged.is_empty()
    }

    pub fn to_json(&self) -> Value {
        let report = &self.report;
        json!({
            "ok": self.is_ok(),
            "complete": self.is_complete(),
            "depth": report.depth(),
            "fanout": self.fanout,
            "leaves": report.leaves(),
            "records": report.records - report.entries,
            "index_entries": report.entries,
            "unposted_splits": report.unposted_splits,
            "stale_copies": report.stale_copies(),
            "most_copies": report.most_copies,
            "empty_leaves": report.empty_leaves,
            "sealed_leaves": report.sealed_leaves,
            "segments": report.segments,
            "nodes_by_level": report.nodes,
            "most_children": report.most_children,
            "replicas_unread": self.unread.len(),
            "replicas_behind": self.behind.len(),
            "damaged_leaves": report.damaged.values().sum::<u64>(),
            "stray_replicas": self.stray_replicas,
            "dropped_records_left": self.has_dropped_records,
            "unreachable_groups": self.unreachable,
            "problems": self.problems(),
            "unverified": self.unverified(),
        })
    }

    pub fn to_text(&self) -> String {
        let report = &self.report;
        let levels: Vec<_> = report.nodes.iter().rev().map(|&nodes| HumanCount(nodes).to_string()).collect();
        let sealed = match report.segments {
            0 => String::new(),
            segments => format!(
                ", and {} one level deeper, under the directories of {}",
                HumanCount(report.sealed_leaves),
                count(segments, "segment")
            ),
        };
        let rows = [
            ("depth", format!("{} (nodes from the root down: {})", report.depth(), levels.join(" > "))),
            ("fan-out", format!("{} (the widest node has {})", self.fanout, report.most_children)),
            ("leaves", format!("{} ({} empty{sealed})", HumanCount(report.leaves()), report.empty_leaves)),
            ("records", HumanCount(report.records - report.entries).to_string()),
            ("unposted splits", report.unposted_splits.to_string()),
            ("stale copies", report.stale_copies().to_string()),
            ("replicas not read", self.unread.len().to_string()),
            ("replicas left over", self.stray_replicas.to_string()),
        ];
        let mut verdict: Vec<_> = self.problems().iter().map(|problem| format!("! {problem}")).collect();
        if self.has_dropped_records {
            verdict.push(
                "? A table that has been dropped still has records. They are being removed, so check again."
                    .into(),
            );
        }
        match (self.is_ok(), self.unverified()) {
            (true, None) => verdict.push("The tree is sound.".into()),
            (true, Some(gap)) => {
                verdict.push(format!("The tree is sound as far as it could be read.\n? {gap}"))
            }
            (false, gap) => verdict.extend(gap.map(|gap| format!("? {gap}"))),
        }
        format!(
            "{}\n\n{}",
            output::table(&rows.map(|(name, value)| [name.into(), value])),
            verdict.join("\n")
        )
    }

    /// What this check cannot speak for.
    pub fn unverified(&self) -> Option<String> {
        let name = |seats: &BTreeSet<(Address, GroupId)>, reason: &str| {
            let (machines, groups): (BTreeSet<_>, BTreeSet<_>) = seats.iter().cloned().unzip();
            let (replicas, machines, groups) = (count(seats.len(), "replica"), list(machines), list(groups));
            (!seats.is_empty())
                .then(|| format!("Not verified: {replicas} on {machines}, of group {groups}. {reason}"))
        };
        let unread = name(
            &self.unread,
            "They could not be read, so they may be damaged or differ from the others. See `rightlink status`, and \
             check again when they are back.",
        );
        let behind = name(
            &self.behind,
            "They lack writes from before this check began. See `rightlink status`, and check again when they have \
             caught up.",
        );
        let copies = self.unread_copies.values().next().map(|reason| {
            let machines = list(self.unread_copies.keys());
            format!(
                "Not verified: the copies of interior nodes on {machines}. They could not be read ({reason})."
            )
        });
        [unread, behind, copies].into_iter().flatten().reduce(|so_far, next| format!("{so_far} {next}"))
    }

    fn problems(&self) -> Vec<String> {
        let report = &self.report;
        let describe = |grade: &str, finding: &Finding| {
            let (level, range) = (finding.level.0, TableNames::from(&self.tables).show(&finding.fences));
            format!("{grade} on level {level} at {range}: {}.", finding.detail)
        };
        let mut problems: Vec<_> = report.violations.iter().map(|f| describe("Violation", f)).collect();
        if !self.unreachable.is_empty() {
            let groups = list(&self.unreachable);
            problems
                .push(format!("Not serving, and so not verified: group {groups}. See `rightlink status`."));
        }
        problems.extend(report.damaged.iter().map(|((machine, group), &leaves)| {
            let machine =
                self.addresses.get(machine).map_or(machine.to_string(), |address| address.to_string());
            format!("Damaged and not yet repaired: {} of group {group} on {machine}.", count(leaves, "leaf"))
        }));
        problems.extend(report.unsettled.iter().map(|finding| describe("Did not settle", finding)));
        if report.unlisted > 0 {
            problems.push(format!("And {} more.", HumanCount(report.unlisted)));
        }
        problems
    }
}
