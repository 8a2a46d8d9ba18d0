//! What must hold of one node, and of one page of nodes, without looking at any other.

use rightlink_core::admin::{ContentsReport, NodeReport};
use rightlink_tree::{Fences, GroupId, High, Level};

use crate::evidence::tiles;
use crate::{Flaw, Page, Replica, Report};

pub(crate) fn check_each(replica: &Replica, report: &mut Report) {
    for page in &replica.pages {
        for node in &page.nodes {
            if let Some((flaw, what)) = flaw_of(node, replica.group) {
                let detail = format!("in group {} on {}, {what}", replica.group, replica.machine);
                report.violation(flaw.at(&node.fact, detail));
            }
            // The upgrade that removes them may have just ended.
            if node.ext.has_stray_entries && !node.leaving {
                let detail = format!(
                    "in group {} on {}, an entry of the parcel index points outside the default table",
                    replica.group, replica.machine
                );
                report.not_settled(Flaw::StrayEntry.at(&node.fact, detail));
            }
        }
        check_disjoint(page, replica, report);
    }
}

pub(crate) fn flaw_of(node: &NodeReport, holder: GroupId) -> Option<(Flaw, &'static str)> {
    flaw_of_shape(node, holder).or_else(|| flaw_of_contents(node))
}

fn flaw_of_shape(node: &NodeReport, holder: GroupId) -> Option<(Flaw, &'static str)> {
    let fences = &node.fact.fences;
    if fences.is_empty() {
        Some((Flaw::Malformed, "the node's fences enclose no key"))
    } else if node.fact.group != holder && !node.leaving {
        Some((Flaw::Malformed, "the node names another group as its home"))
    } else if node.is_root && *fences != Fences::all() {
        Some((Flaw::Root, "the root does not cover every key"))
    } else if node.right.is_none() && fences.high != High::End {
        Some((Flaw::RightLink, "the node has a high key but no right link"))
    } else if node.right.is_some() && fences.high == High::End {
        Some((Flaw::RightLink, "the last node of its level has a right link"))
    } else {
        None
    }
}

fn flaw_of_contents(node: &NodeReport) -> Option<(Flaw, &'static str)> {
    let (level, fences) = (node.fact.level, &node.fact.fences);
    if (level == Level::LEAF) == matches!(node.contents, ContentsReport::Interior { .. }) {
        return Some((Flaw::Malformed, "the node's contents do not suit its level"));
    }
    match &node.contents {
        ContentsReport::Unreadable | ContentsReport::Leaf { records: 0, keys: None, .. } => None,
        ContentsReport::Leaf { records: 1.., keys: Some((first, last)), .. } => {
            let inside = first <= last && fences.contains(first) && fences.contains(last);
            (!inside).then_some((Flaw::KeysOutsideFences, "the leaf holds keys outside its fences"))
        }
        ContentsReport::Leaf { .. } => Some((Flaw::Malformed, "the leaf's count does not suit its keys")),
        ContentsReport::Interior { children } => {
            let tiled = tiles(children.iter().map(|child| &child.fences), fences)
                && children.iter().all(|child| Some(child.level) == level.below());
            (!tiled).then_some((Flaw::Children, "the node's children do not tile its fences"))
        }
    }
}

/// A page is one replica at one index, so no lag can excuse an overlap within it.
fn check_disjoint(page: &Page, replica: &Replica, report: &mut Report) {
    let mut facts: Vec<_> = page.nodes.iter().filter(|node| !node.leaving).map(|node| &node.fact).collect();
    facts.sort_by(|a, b| (a.level, &a.fences.low).cmp(&(b.level, &b.fences.low)));
    for pair in facts.windows(2) {
        if pair[0].level == pair[1].level && pair[0].fences.overlaps(&pair[1].fences) {
            let detail =
                format!("group {} on {} has two nodes for these keys", replica.group, replica.machine);
            report.violation(Flaw::Overlap.at(pair[1], detail));
        }
    }
}
