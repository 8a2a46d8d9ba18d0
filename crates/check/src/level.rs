//! What must hold along one level: the fences tile the key space, and each right link finds the neighbour.

use rightlink_core::admin::NodeReport;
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

pub(crate) fn check_root(level: Level, nodes: &[&NodeReport], is_top: bool, report: &mut Report) {
    let roots = nodes.iter().filter(|node| node.is_root);
    if !is_top {
        let detail = "this node is marked as the root but is not on top";
        roots.for_each(|root| report.not_settled(Flaw::Root.at(&root.fact, detail)));
    } else if let roots @ (0 | 2..) = roots.count() {
        report.not_settled(Flaw::Root.within(
            level,
            Fences::all(),
            format!("the top level has {roots} roots"),
        ));
    }
}
