//! Machines' copies of interior nodes. They may be stale, but they may not say what was never true.

use std::collections::BTreeMap;

use rightlink_protocol::admin::NodeReport;
use rightlink_tree::{Fact, Fences, Key, Level};

use crate::evidence::{overlapping, tiles};
use crate::report::placing;
use crate::{Copies, Flaw, Report};

pub(crate) fn check(machines: &[Copies], levels: &[Vec<&NodeReport>], slice: &Fences, report: &mut Report) {
    let truth: Vec<Vec<&Fact>> =
        levels.iter().map(|nodes| nodes.iter().map(|node| &node.fact).collect()).collect();
    let mut holders: BTreeMap<&Key, u64> = BTreeMap::new();
    for Copies { machine, copies } in machines {
        for copy in copies {
            let mut stale = !tiles(copy.children.iter().map(|child| &child.fences), &copy.fences);
            for entry in copy.children.iter().filter(|entry| entry.fences.overlaps(slice)) {
                let nodes =
                    truth.get(entry.level.index()).map_or(Vec::new(), |t| overlapping(t, &entry.fences));
                stale |= nodes.is_empty();
                for node in nodes.iter().filter(|node| node.link() != entry.link()) {
                    stale = true;
                    if node.version == entry.version {
                        let (said, is) = (placing(entry), placing(node));
                        let detail = format!("a copy on {machine} has {said}, but the node is {is}");
                        report.violation(Flaw::Contradiction.at(node, detail));
                    }
                }
            }
            let level = copy.children.first().map(|child| child.level);
            if level == Some(Level::LEAF) {
                *holders.entry(&copy.fences.low).or_default() += 1;
            }
            if stale {
                report.stale.insert((*machine, level, copy.fences.low.clone()));
            }
        }
    }
    report.most_copies = holders.into_values().max().unwrap_or(0);
}
