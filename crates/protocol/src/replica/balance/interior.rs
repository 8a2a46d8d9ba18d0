//! Interior nodes follow their children, so that most posts and descents stay inside one group, and the
//! first group does not keep the whole index. The root stays, since every machine has a copy and uses that.

use std::collections::BTreeMap;

use rightlink_tree::{FactMap, Fences, GroupId, High, Key, Level};

use crate::message::leaves::Run;
use crate::state::Nodes;

const NODES_A_LOOK: usize = 8;
/// A node moves to a group with more than this many times as many of its children. So it follows an edge only once that has
/// stayed for long, and it does not move back soon.
const MAJORITY: usize = 2;
/// It stays unless they come to this part of the fanout. A smaller node is not worth a handoff.
const FANOUT_DIVISOR: usize = 4;

/// Goes round the group's interior nodes, a few at a time.
pub struct Tour {
    level: Level,
    from: Key,
}

impl Tour {
    pub fn new() -> Tour {
        Tour { level: Level::LEAF.above(), from: Key::first() }
    }

    /// Of the next few nodes, those that would be better off in another group.
    pub fn look(&mut self, nodes: &Nodes) -> Vec<(Run, GroupId)> {
        let (level, onward) = (self.level, Fences::new(&self.from, None));
        let (mut unseen, mut misplaced) = (nodes.overlapping(level, &onward), Vec::new());
        for _ in 0..NODES_A_LOOK {
            let node = unseen.next();
            match node.map(|node| &node.fences().high) {
                Some(High::Key(high)) => self.from = high.clone(),
                _ if level.above().index() < nodes.count_by_level().len() => {
                    *self = Tour { level: level.above(), from: Key::first() };
                }
                _ => *self = Tour::new(),
            }
            let Some(node) = node.filter(|node| !node.header.is_root) else { break };
            let home = node
                .children()
                .filter(|_| !node.leaving)
                .and_then(|all| better_home(all, nodes.group(), nodes.fanout()));
            misplaced.extend(home.map(|home| (Run { level, fences: node.fences().clone() }, home)));
            if node.fences().high == High::End {
                break;
            }
        }
        misplaced
    }
}

fn better_home(children: &FactMap, home: GroupId, fanout: usize) -> Option<GroupId> {
    let mut counts: BTreeMap<GroupId, usize> = BTreeMap::new();
    children.iter().for_each(|child| *counts.entry(child.group).or_default() += 1);
    let at_home = counts.get(&home).copied().unwrap_or(0);
    let (best, most) = counts.into_iter().max_by_key(|&(_, count)| count)?;
    (most > MAJORITY * at_home && most >= fanout / FANOUT_DIVISOR).then_some(best)
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{Fact, Version};

    use super::*;

    /// Children that an edge has left behind, oldest first: so many in each group.
    fn children(stays: &[(u32, usize)]) -> FactMap {
        let groups = stays.iter().flat_map(|&(group, count)| vec![GroupId(group); count]);
        let child = |(at, group): (u64, GroupId)| {
            let fences = Fences::new(&at.to_be_bytes(), Some(&(at + 1).to_be_bytes()));
            Fact { level: Level::LEAF, fences, version: Version(at), group }
        };
        (1..).zip(groups).map(child).collect()
    }

    #[test]
    fn a_node_follows_its_edge_once_the_edge_has_settled() {
        assert_eq!(better_home(&children(&[(1, 10), (2, 100)]), GroupId(1), 512), None);
        assert_eq!(better_home(&children(&[(1, 100), (2, 150)]), GroupId(1), 512), None);
        assert_eq!(better_home(&children(&[(1, 100), (2, 250)]), GroupId(1), 512), Some(GroupId(2)));
        assert_eq!(better_home(&children(&[(1, 100), (2, 250)]), GroupId(2), 512), None);
    }
}
