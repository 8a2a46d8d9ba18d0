//! Verifies a whole tree from what its machines report. It is made of pure functions, and uses only the data types
//! of the code that it judges.
//!
//! Reports come from many replicas, some of which lag, and a live tree is not read at one instant. So there
//! are two grades of finding. A *violation* cannot be explained by any lag or any order of reading. What is
//! *unsettled* can, but it must be gone once the cluster has had time to finish its work.
//!
//! A large tree is not reported node by node. Each machine [summarises](Summariser) its own, and an [`Overview`] joins the
//! summaries. That shows most keys to be sound, and leaves some [`Doubt`]s. Only those are read and [judged](verify_slice).

mod agreement;
mod copies;
mod evidence;
mod level;
mod node;
mod overview;
mod parents;
mod report;
mod summary;
mod tally;

pub use evidence::{Copies, Evidence, Page, Replica};
pub use overview::{Doubt, Overview};
pub use report::{Finding, Flaw, Report};
pub use summary::{Summariser, summarise};
pub use tally::Tally;

use rightlink_core::admin::{ContentsReport, NodeReport};
use rightlink_tree::{Fences, Key, Level};

pub fn verify(evidence: &Evidence) -> Report {
    let (levels, all) = (evidence::levels(&evidence.replicas), Fences::all());
    let mut report = judge(evidence, &levels, |_| true, &all);
    if levels.is_empty() {
        level::check_root(Level::LEAF, &[], true, &mut report);
    }
    report
}

/// The keys whose nodes must be read to verify a slice: one more than its own, for the link that leads out of it.
pub fn reach_of(slice: &Fences) -> Fences {
    Fences::new(&slice.low, slice.high.key().map(|high| Key::after(high)).as_deref())
}

/// Verifies one level over these keys, from its nodes and their parents. Every rule is about one key or two neighbouring
/// nodes, so the reports on slices that tile each level [add](Report::add) up to the report on the whole.
pub fn verify_slice(evidence: &Evidence, level: Level, slice: &Fences) -> Report {
    let mut levels = evidence::levels(&evidence.replicas);
    levels.resize(levels.len().max(level.index() + 1), Vec::new());
    let mut report = judge(evidence, &levels, |judged| judged == level, slice);
    // A node whose parent is on its way to another group has been compared with nothing.
    if let Some(parents) = levels.get(level.above().index()) {
        level::check_tiling(level.above(), parents, slice, &mut report);
    }
    report
}

fn judge(
    evidence: &Evidence,
    levels: &[Vec<&NodeReport>],
    is_judged: impl Fn(Level) -> bool,
    slice: &Fences,
) -> Report {
    let mut report = Report::default();
    for replica in evidence.replicas.iter().chain(&evidence.reread) {
        node::check_each(replica, &mut report);
    }
    agreement::check(&evidence.replicas, &mut report);

    let reread = evidence::levels(&evidence.reread);
    for (level, nodes) in evidence::numbered(levels).filter(|&(level, _)| is_judged(level)) {
        let above = level.above().index();
        level::check_tiling(level, nodes, slice, &mut report);
        level::check_links(nodes, &mut report);
        level::check_root(level, nodes, above == levels.len(), &mut report);
        if let Some(parents) = levels.get(above) {
            parents::check(nodes, parents, reread.get(above).map_or(&[], |again| again), slice, &mut report);
        }
        measure(level, nodes, slice, &mut report);
    }
    copies::check(&evidence.copies, levels, slice, &mut report);
    evidence.replicas.iter().for_each(|replica| note_damage(replica, slice, &mut report));
    report
}

fn note_damage(replica: &Replica, slice: &Fences, report: &mut Report) {
    let nodes = replica
        .nodes()
        .filter(|node| node.fact.level == Level::LEAF && slice.contains(&node.fact.fences.low));
    let leaves = nodes.filter(|node| node.contents == ContentsReport::Unreadable).count() as u64;
    if leaves > 0 {
        report.damaged.insert((replica.machine, replica.group), leaves);
    }
}

/// A node counts in the slice where it begins.
fn measure(level: Level, nodes: &[&NodeReport], slice: &Fences, report: &mut Report) {
    report.count(level, Default::default());
    report.overhangs = [Some(&slice.low), slice.high.key()].map(|bound| {
        let (bound, mut fences) = (bound?, nodes.iter().map(|node| &node.fact.fences));
        fences.find(|fences| fences.low != *bound && fences.contains(bound)).map(|fences| fences.high.clone())
    });
    for node in nodes.iter().filter(|node| slice.contains(&node.fact.fences.low)) {
        report.count(level, summary::counts_of(node));
        report.unposted_splits += u64::from(node.unposted);
        report.unlinked_moves += u64::from(node.unlinked);
        report.unreadable_leaves += u64::from(node.contents == ContentsReport::Unreadable);
    }
}
