//! The outcome of a check, for scripts and for people.

use indicatif::HumanCount;
use rightlink_check::{Finding, Report};
use rightlink_client::ScanKey;
use rightlink_tree::GroupId;
use serde_json::{Value, json};

use crate::output::{self, count, list};

pub struct Verdict {
    pub report: Report,
    pub fanout: u32,
    pub replicas_unread: usize,
    pub stray_replicas: usize,
    pub unreachable: Vec<GroupId>,
}

impl Verdict {
    /// Joins the verdicts on different slices.
    pub fn and(mut self, other: Verdict) -> Verdict {
        self.report.add(other.report);
        self.replicas_unread = self.replicas_unread.max(other.replicas_unread);
        self.stray_replicas = self.stray_replicas.max(other.stray_replicas);
        self.unreachable.extend(other.unreachable);
        self.unreachable.sort();
        self.unreachable.dedup();
        self
    }

    pub fn is_ok(&self) -> bool {
        self.report.is_whole() && self.report.unreadable_leaves == 0 && self.unreachable.is_empty()
    }

    pub fn to_json(&self) -> Value {
        let report = &self.report;
        json!({
            "ok": self.is_ok(),
            "depth": report.depth(),
            "fanout": self.fanout,
            "leaves": report.leaves(),
            "records": report.records,
            "unposted_splits": report.unposted_splits,
            "stale_copies": report.stale_copies(),
            "most_copies": report.most_copies,
            "empty_leaves": report.empty_leaves,
            "nodes_by_level": report.nodes,
            "most_children": report.most_children,
            "replicas_unread": self.replicas_unread,
            "stray_replicas": self.stray_replicas,
            "unreachable_groups": self.unreachable,
            "problems": self.problems(),
        })
    }

    pub fn to_text(&self) -> String {
        let report = &self.report;
        let levels: Vec<_> = report.nodes.iter().rev().map(|&nodes| HumanCount(nodes).to_string()).collect();
        let rows = [
            ("depth", format!("{} (nodes from the root down: {})", report.depth(), levels.join(" > "))),
            ("fan-out", format!("{} (the widest node has {})", self.fanout, report.most_children)),
            ("leaves", format!("{} ({} empty)", HumanCount(report.leaves()), report.empty_leaves)),
            ("records", HumanCount(report.records).to_string()),
            ("unposted splits", report.unposted_splits.to_string()),
            ("stale copies", report.stale_copies().to_string()),
            ("replicas not read", self.replicas_unread.to_string()),
            ("replicas left over", self.stray_replicas.to_string()),
        ];
        let problems: Vec<_> = self.problems().iter().map(|problem| format!("! {problem}")).collect();
        let verdict = match self.replicas_unread {
            _ if !self.is_ok() => problems.join("\n"),
            0 => "The tree is sound.".into(),
            _ => "The tree is sound. Replicas that could not be read were not compared.".into(),
        };
        format!("{}\n\n{verdict}", output::table(&rows.map(|(name, value)| [name.into(), value])))
    }

    fn problems(&self) -> Vec<String> {
        let report = &self.report;
        let describe = |grade: &str, finding: &Finding| {
            let (level, range) = (finding.level.0, ScanKey::show_range(&finding.fences));
            format!("{grade} on level {level} at {range}: {}.", finding.detail)
        };
        let mut problems: Vec<_> = report.violations.iter().map(|f| describe("Violation", f)).collect();
        if !self.unreachable.is_empty() {
            let groups = list(&self.unreachable);
            problems
                .push(format!("Not serving, and so not verified: group {groups}. See `rightlink status`."));
        }
        if report.unreadable_leaves > 0 {
            problems
                .push(format!("Damaged and not yet repaired: {}.", count(report.unreadable_leaves, "leaf")));
        }
        problems.extend(report.unsettled.iter().map(|finding| describe("Did not settle", finding)));
        if report.unlisted > 0 {
            problems.push(format!("And {} more.", HumanCount(report.unlisted)));
        }
        problems
    }
}
