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
use rightlink_tree::{Fences, Key};

pub fn verify(evidence: &Evidence) -> Report {
    verify_slice(evidence, &Fences::all())
}

/// The keys whose nodes must be read to verify a slice: one more than its own, for the link that leads out of it.
pub fn reach_of(slice: &Fences) -> Fences {
    Fences::new(&slice.low, slice.high.key().map(|high| Key::after(high)).as_deref())
}

/// Verifies the tree over these keys. Every rule is about one key or two neighbouring nodes, so the reports on
/// slices that tile the keys [add](Report::add) up to the report on the whole.
pub fn verify_slice(evidence: &Evidence, slice: &Fences) -> Report {
    let mut report = Report::default();
    for replica in evidence.replicas.iter().chain(&evidence.reread) {
        node::check_each(replica, &mut report);
    }
    agreement::check(&evidence.replicas, &mut report);

    let levels = evidence::levels(&evidence.replicas);
    for (level, nodes) in evidence::numbered(&levels) {
        level::check_tiling(level, nodes, slice, &mut report);
        level::check_links(nodes, &mut report);
    }
    level::check_root(&levels, &mut report);
    parents::check(&levels, &evidence::levels(&evidence.reread), slice, &mut report);
    copies::check(&evidence.copies, &levels, slice, &mut report);
    measure(&levels, slice, &mut report);
    evidence.replicas.iter().for_each(|replica| note_damage(replica, slice, &mut report));
    report
}

fn note_damage(replica: &Replica, slice: &Fences, report: &mut Report) {
    let nodes = replica.nodes().filter(|node| slice.contains(&node.fact.fences.low));
    let leaves = nodes.filter(|node| node.contents == ContentsReport::Unreadable).count() as u64;
    if leaves > 0 {
        report.damaged.insert((replica.machine, replica.group), leaves);
    }
}

/// A node counts in the slice where it begins.
fn measure(levels: &[Vec<&NodeReport>], slice: &Fences, report: &mut Report) {
    report.nodes = vec![0; levels.len()];
    for node in levels.iter().flatten().filter(|node| slice.contains(&node.fact.fences.low)) {
        report.nodes[node.fact.level.index()] += 1;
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
