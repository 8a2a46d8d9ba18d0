//! What must hold along one level: the fences tile the key space, and each right link finds the neighbour.

use rightlink_protocol::admin::NodeReport;
use rightlink_tree::{Fact, Fences, High, Key, Level};

use crate::report::placing;
use crate::{Flaw, Report};

pub(crate) fn check_tiling(level: Level, nodes: &[&NodeReport], slice: &Fences, report: &mut Report) {
    // The node that reaches furthest right so far, which after an overlap need not be the last.
    let mut furthest: Option<&Fact> = None;
    for fact in nodes.iter().map(|node| &node.fact) {
        match furthest {
            Some(left) if left.fences.high.is_above(&fact.fences.low) => overlap(left, fact, report),
            _ => gap(level, furthest, High::Key(fact.fences.low.clone()), slice, report),
        }
        if furthest.is_none_or(|left| left.fences.high < fact.fences.high) {
            furthest = Some(fact);
        }
    }
    gap(level, furthest, High::End, slice, report);
}

/// Between one group's letting go and the other's taking over, no node covers the keys.
fn gap(level: Level, left: Option<&Fact>, high: High, slice: &Fences, report: &mut Report) {
    let Some(low) = left.map_or(Some(Key::first()), |left| left.fences.high.key().cloned()) else { return };
    if let Some(fences) = slice.intersect(&Fences { low, high }) {
        report.not_settled(Flaw::Gap.within(level, fences, "no node covers these keys"));
    }
}

/// The older of two versions may be the word of a replica that has not yet applied its let-go entry.
fn overlap(left: &Fact, right: &Fact, report: &mut Report) {
    let detail = format!("two nodes cover these keys: {} and {}", placing(left), placing(right));
    let finding = Flaw::Overlap.at(&right.clip(&left.fences).unwrap_or_else(|| right.clone()), detail);
    if left.version == right.version { report.violation(finding) } else { report.not_settled(finding) }
}

pub(crate) fn check_links(nodes: &[&NodeReport], report: &mut Report) {
    for pair in nodes.windows(2) {
        let (node, neighbour) = (&pair[0].fact, &pair[1].fact);
        let Some(link) = pair[0].right.filter(|_| node.fences.high.is(&neighbour.fences.low)) else {
            continue;
        };
        let finding = || {
            let linked = placing(&Fact { version: link.version, group: link.group, ..neighbour.clone() });
            let detail =
                format!("the right link names {linked}, but the neighbour is {}", placing(neighbour));
            Flaw::RightLink.at(node, detail)
        };
        let elsewhere = link.group != neighbour.group;
        if elsewhere && link.version == neighbour.version {
            report.violation(finding());
        } else if link.version > neighbour.version || (elsewhere && !pair[1].unlinked) {
            report.not_settled(finding());
        }
    }
}

pub(crate) fn check_root(levels: &[Vec<&NodeReport>], report: &mut Report) {
    let top = Level(levels.len().saturating_sub(1) as u8);
    for root in levels.iter().flatten().filter(|node| node.is_root && node.fact.level != top) {
        report.not_settled(Flaw::Root.at(&root.fact, "this node is marked as the root but is not on top"));
    }
    let roots = levels.last().map_or(0, |nodes| nodes.iter().filter(|node| node.is_root).count());
    if roots != 1 {
        report.not_settled(Flaw::Root.within(top, Fences::all(), format!("the top level has {roots} roots")));
    }
}
