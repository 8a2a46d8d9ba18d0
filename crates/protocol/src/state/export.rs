//! Reading out a set of nodes as they were at one moment, while the group goes on changing.

use std::collections::VecDeque;

use super::{Body, Node, NodeImage, Nodes};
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
                    let _ = leaf.request_pages(pages);
                }
                return Err(unread);
            }
            let node = self.unread.pop_front().expect("just read");
            self.read_bytes += node.bytes();
            self.read.push(node.map_leaf(|leaf| leaf.image().expect("just fetched").clone()));
        }
        Ok(self.take_read())
    }

    /// The next nodes that have been read, however few.
    pub fn take_read(&mut self) -> Vec<NodeImage> {
        self.read_bytes = 0;
        std::mem::take(&mut self.read)
    }

    pub fn has_read_any(&self) -> bool {
        !self.read.is_empty()
    }

    /// For when the next leaf has a damaged page. Only the live leaf is mended, so this takes its pages, and
    /// returns false if it no longer holds the same records.
    pub fn renew_next(&mut self, nodes: &Nodes) -> bool {
        let Some(next) = self.unread.front_mut() else { return true };
        let live = nodes.get(&next.key()).filter(|live| live.changed_at == next.changed_at);
        live.map(|live| next.clone_from(live)).is_some()
    }

    pub fn is_finished(&self) -> bool {
        self.unread.is_empty() && self.read.is_empty()
    }
}
