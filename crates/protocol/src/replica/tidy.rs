//! Rewriting leaves that are spread over too many pages, or that share one.

use std::collections::VecDeque;

use rightlink_tree::{Key, Level, Point};

use crate::env::Env;
use crate::persist::Unread;
use crate::state::{Leaf, Node, NodeKey, Nodes};

const TIDIES_A_TICK: usize = 32;
const MAX_UNTIDY: usize = 1 << 16;

#[derive(Default)]
pub struct Tidier {
    /// Their low keys.
    untidy: VecDeque<Key>,
}

impl Tidier {
    pub fn add(&mut self, leaves: Vec<NodeKey>) {
        let room = MAX_UNTIDY.saturating_sub(self.untidy.len());
        self.untidy.extend(leaves.into_iter().take(room).map(|(_, low)| low));
    }

    pub fn tick(&mut self, nodes: &mut Nodes, env: &mut Env) {
        let due: Vec<Key> = self.untidy.drain(..self.untidy.len().min(TIDIES_A_TICK)).collect();
        // Backwards, so that those which are still being read keep their places at the front.
        for low in due.into_iter().rev() {
            let point = Point::At(&low);
            if !nodes.covering(Level::LEAF, point).and_then(Node::leaf).is_some_and(Leaf::is_untidy) {
                continue;
            }
            match nodes.fetch(point, &mut env.pages, &mut env.cache) {
                Some((_, Ok(_))) => nodes.rearrange(point, Leaf::tidy),
                Some((_, Err(Unread::Reading(_)))) => self.untidy.push_front(low),
                _ => {}
            }
        }
    }
}
