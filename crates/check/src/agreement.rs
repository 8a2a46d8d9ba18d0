//! The replicas of a group hold the same data.
//!
//! A node that last changed at index `c` and was read at index `a` stood so at every index from `c` to `a`.
//! Where two such spans meet, the two replicas describe the same moment of one log and must agree. That
//! allows replicas to be compared while they take writes, without stopping them at a common index.

use rightlink_core::admin::{ContentsReport, NodeReport};
use rightlink_core::{Index, MachineId};
use rightlink_tree::{Fact, GroupId};

use crate::evidence::by_group;
use crate::{Flaw, Replica, Report};

struct Sighting<'a> {
    node: &'a NodeReport,
    read_at: Index,
}

/// One replica's nodes, in the order of level and key.
struct Holdings<'a> {
    machine: MachineId,
    sole_index: Option<Index>,
    sightings: Vec<Sighting<'a>>,
}

pub(crate) fn check(replicas: &[Replica], report: &mut Report) {
    for members in by_group(replicas) {
        let holdings: Vec<_> = members.iter().map(|replica| Holdings::of(replica)).collect();
        for (i, one) in holdings.iter().enumerate() {
            for other in &holdings[i + 1..] {
                compare(members[0].group, one, other, report);
            }
        }
    }
}

impl Holdings<'_> {
    fn of(replica: &Replica) -> Holdings<'_> {
        let mut sightings = Vec::new();
        for page in &replica.pages {
            sightings.extend(page.nodes.iter().map(|node| Sighting { node, read_at: page.applied }));
        }
        sightings.sort_by(|a, b| a.place().cmp(&b.place()));
        Holdings { machine: replica.machine, sole_index: replica.sole_index(), sightings }
    }

    /// Groups the sightings by place. A node that absorbs its right neighbour between two pages is seen in both.
    fn by_place(&self) -> impl Iterator<Item = &[Sighting<'_>]> {
        self.sightings.chunk_by(|a, b| a.place() == b.place())
    }
}

impl Sighting<'_> {
    /// A group may take keys back before it has dropped the node that it let go of, so `leaving` is part
    /// of the place.
    fn place(&self) -> impl Ord {
        (self.node.fact.level, &self.node.fact.fences.low, self.node.leaving)
    }

    fn stood_at(&self, index: Index) -> bool {
        (self.node.changed_at..=self.read_at).contains(&index)
    }
}

fn compare(group: GroupId, one: &Holdings, other: &Holdings, report: &mut Report) {
    let mut differ = |fact: &Fact, what: String| {
        report.violation(Flaw::ReplicasDiffer.at(fact, format!("in group {group}, {what}")));
    };
    let (mut left, mut right) = (one.by_place().peekable(), other.by_place().peekable());
    loop {
        let (only, lacking) = match (left.peek(), right.peek()) {
            (None, None) => return,
            (Some(ours), Some(theirs)) if ours[0].place() == theirs[0].place() => {
                for (a, b) in ours.iter().flat_map(|a| theirs.iter().map(move |b| (a, b))) {
                    let moment = a.node.changed_at.max(b.node.changed_at);
                    if a.stood_at(moment) && b.stood_at(moment) && !identical(a.node, b.node) {
                        let (m, n) = (one.machine, other.machine);
                        differ(
                            &a.node.fact,
                            format!("{m} and {n} differ on this node at index {}", moment.0),
                        );
                    }
                }
                left.next();
                right.next();
                continue;
            }
            (Some(ours), theirs) if theirs.is_none_or(|theirs| ours[0].place() < theirs[0].place()) => {
                (left.next(), other)
            }
            _ => (right.next(), one),
        };
        // A replica at index 0 may be blank, and waiting for its first snapshot.
        if let Some(index @ Index(1..)) = lacking.sole_index
            && let Some(only) = only.into_iter().flatten().find(|only| only.stood_at(index))
        {
            differ(&only.node.fact, format!("{} lacks this node at index {}", lacking.machine, index.0));
        }
    }
}

/// A leaf that cannot be read is compared by all but its contents.
fn identical(a: &NodeReport, b: &NodeReport) -> bool {
    let is_unreadable = a.contents == ContentsReport::Unreadable || b.contents == ContentsReport::Unreadable;
    let contents = if is_unreadable { &a.contents } else { &b.contents };
    // How a segment is divided into leaves is each replica's own affair.
    *a == NodeReport { contents: contents.clone(), ext: a.ext.clone(), ..b.clone() }
}
