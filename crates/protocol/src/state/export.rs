//! Reading out a set of nodes as they were at one moment, while the group goes on changing.

use std::collections::VecDeque;

use super::{Body, Node, NodeImage};
use crate::persist::{Pages, Unread};

/// How many leaves to ask the disk for at once.
const READ_AHEAD: usize = 16;

/// A clone of a node shares its records and keeps its pages from being freed, so taking one is cheap.
pub struct Export {
    unread: VecDeque<Node>,
    read: Vec<NodeImage>,
    read_bytes: usize,
}

impl Export {
    pub fn new<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Export {
        Export { unread: nodes.into_iter().cloned().collect(), read: Vec::new(), read_bytes: 0 }
    }

    /// The next nodes, once they come to `bytes` or there are no more. Call again when pages arrive.
    pub fn next_batch(&mut self, bytes: usize, pages: &mut Pages) -> Result<Vec<NodeImage>, Unread> {
        while self.read_bytes < bytes {
            let Some(node) = self.unread.front_mut() else { break };
            if let Body::Leaf(leaf) = &mut node.body
                && let Err(unread) = leaf.fetch(pages)
            {
                for leaf in self.unread.iter().take(READ_AHEAD).filter_map(Node::leaf) {
                    let _ = leaf.prefetch(pages);
                }
                return Err(unread);
            }
            let node = self.unread.pop_front().expect("just read");
            self.read_bytes += node.bytes();
            self.read.push(node.map_leaf(|leaf| leaf.image().expect("just fetched").clone()));
        }
        self.read_bytes = 0;
        Ok(std::mem::take(&mut self.read))
    }

    pub fn is_finished(&self) -> bool {
        self.unread.is_empty() && self.read.is_empty()
    }
}
