//! Each level says the truth, key by key, about the one below.
//!
//! The comparison is by key and not by node, since a parent may have split in the middle of a child, and
//! what it knows of a child may be left in pieces by newer facts.

use rightlink_core::admin::{ContentsReport, NodeReport};
use rightlink_tree::{Fact, Fences};

use crate::evidence::overlapping;
use crate::report::placing;
use crate::{Flaw, Report};

pub(crate) fn check(
    nodes: &[&NodeReport],
    parents: &[&NodeReport],
    reread: &[&NodeReport],
    slice: &Fences,
    report: &mut Report,
) {
    let (known, known_later) = (children_of(parents), children_of(reread));
    for child in nodes {
        if let Some(truth) = child.fact.clip(slice) {
            check_child(&truth, child.unposted, &known, &known_later, report);
        }
    }
}

fn children_of<'a>(parents: &[&'a NodeReport]) -> Vec<&'a Fact> {
    let children = |parent: &&'a NodeReport| match &parent.contents {
        ContentsReport::Interior { children } => &children[..],
        _ => &[],
    };
    parents.iter().flat_map(children).collect()
}

fn check_child(truth: &Fact, is_unposted: bool, known: &[&Fact], known_later: &[&Fact], report: &mut Report) {
    for entry in overlapping(known, &truth.fences) {
        let finding = |flaw: Flaw, verdict: &str| {
            let detail = format!("{verdict}: it has {}, and the node is {}", placing(entry), placing(truth));
            flaw.at(truth, detail)
        };
        if entry.version == truth.version && entry.group != truth.group {
            report.violation(finding(Flaw::Contradiction, "the parent contradicts this node"));
        } else if entry.version > truth.version {
            report.not_settled(finding(Flaw::ParentAhead, "the parent is ahead of this node"));
        } else if entry.version < truth.version && !is_unposted && !has_taken(known_later, truth) {
            report.not_settled(finding(Flaw::Orphan, "no post is pending, yet the parent is behind"));
        }
    }
}

/// Whether the parents hold `fact`, or something newer, for every one of its keys.
fn has_taken(known: &[&Fact], fact: &Fact) -> bool {
    let entries = overlapping(known, &fact.fences);
    let parts: Vec<_> = entries.iter().filter_map(|entry| entry.fences.intersect(&fact.fences)).collect();
    crate::evidence::tiles(&parts, &fact.fences)
        && entries.iter().all(|entry| entry.version > fact.version || entry.link() == fact.link())
}
