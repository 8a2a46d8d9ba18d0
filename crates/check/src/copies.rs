//! Machines' copies of interior nodes. They may be stale, but they may not say what was never true.

use std::collections::BTreeSet;

use rightlink_core::admin::NodeReport;
use rightlink_tree::{Fact, Fences, Level};

use crate::evidence::{overlapping, tiles};
use crate::report::placing;
use crate::{Copies, Flaw, Report};

pub(crate) fn check(machines: &[Copies], levels: &[Vec<&NodeReport>], slice: &Fences, report: &mut Report) {
    let truth: Vec<Vec<Fact>> = levels.iter().map(|nodes| runs_of(nodes)).collect();
    let truth: Vec<Vec<&Fact>> = truth.iter().map(|runs| runs.iter().collect()).collect();
    let mut holders = BTreeSet::new();
    for Copies { machine, copies } in machines {
        for copy in copies {
            let mut stale = !tiles(copy.children.iter().map(|child| &child.fences), &copy.fences);
            for entry in copy.children.iter().filter(|entry| entry.fences.overlaps(slice)) {
                let nodes =
                    truth.get(entry.level.index()).map_or(Vec::new(), |t| overlapping(t, &entry.fences));
                stale |= nodes.is_empty();
                for node in nodes.iter().filter(|node| node.link() != entry.link().of_run()) {
                    stale = true;
                    if node.version == entry.version.of_run() {
                        let (said, is) = (placing(entry), placing(node));
                        let detail = format!("a copy on {machine} has {said}, but the node is {is}");
                        report.violation(Flaw::Contradiction.at(node, detail));
                    }
                }
            }
            let level = copy.children.first().map(|child| child.level);
            if level == Some(Level::LEAF) {
                holders.insert(machine);
            }
            if stale {
                report.stale.insert((*machine, level));
            }
        }
    }
    report.most_copies = holders.len() as u64;
}

/// Joins the nodes of one level into runs, so that the work for each machine does not grow with the number of leaves.
fn runs_of(nodes: &[&NodeReport]) -> Vec<Fact> {
    let mut runs: Vec<Fact> = Vec::new();
    for NodeReport { fact, .. } in nodes {
        if !runs.last_mut().is_some_and(|run| run.extend_run(fact)) {
            runs.push(fact.as_run());
        }
    }
    runs
}
