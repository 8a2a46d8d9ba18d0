//! Verifies a whole tree from what its machines report. It is a pure function, and it shares only data types
//! with the code that it judges.
//!
//! Reports come from many replicas, some of which lag, and a live tree is not read at one instant. So there
//! are two grades of finding. A *violation* cannot be explained by any lag or any order of reading. What is
//! *unsettled* can, but it must be gone once the cluster has had time to finish its work.

mod agreement;
mod copies;
mod evidence;
mod level;
mod node;
mod parents;
mod report;

pub use evidence::{Copies, Evidence, Page, Replica};
pub use report::{Finding, Flaw, Report};

use rightlink_protocol::admin::{ContentsReport, NodeReport};

pub fn verify(evidence: &Evidence) -> Report {
    let mut report = Report::default();
    for replica in evidence.replicas.iter().chain(&evidence.reread) {
        node::check_each(replica, &mut report);
    }
    agreement::check(&evidence.replicas, &mut report);

    let levels = evidence::levels(&evidence.replicas);
    for (level, nodes) in evidence::numbered(&levels) {
        level::check_tiling(level, nodes, &mut report);
        level::check_links(nodes, &mut report);
    }
    level::check_root(&levels, &mut report);
    parents::check(&levels, &evidence::levels(&evidence.reread), &mut report);
    copies::check(&evidence.copies, &levels, &mut report);
    measure(&levels, &mut report);
    report
}

fn measure(levels: &[Vec<&NodeReport>], report: &mut Report) {
    report.nodes = levels.iter().map(|nodes| nodes.len() as u64).collect();
    for node in levels.iter().flatten() {
        report.unposted_splits += u64::from(node.unposted);
        report.unlinked_moves += u64::from(node.unlinked);
        match &node.contents {
            ContentsReport::Leaf { records: 0, .. } => report.empty_leaves += 1,
            ContentsReport::Leaf { records, .. } => report.records += records,
            ContentsReport::Interior { children } => {
                report.most_children = report.most_children.max(children.len() as u64);
            }
            ContentsReport::Unreadable => report.unreadable_leaves += 1,
        }
    }
}
