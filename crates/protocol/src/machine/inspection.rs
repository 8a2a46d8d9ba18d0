//! A replica's nodes, as `rightlink check` and the simulator see them.

use std::hash::Hasher;
use std::sync::Arc;

use rightlink_tree::{Fences, GroupId, Key, Level, MAX_KEY_BYTES, Records};

use crate::admin::{AdminReply, ContentsReport, NodeReport};
use crate::base::codec;
use crate::env::Env;
use crate::persist::{Pages, Unread};
use crate::replica::Core;
use crate::state::{Body, Leaf, Node};
use crate::{ClientId, Index, Limits};

/// Bound the pause that one page of a `check` causes.
const NODES_A_PAGE: usize = 1024;
const BYTES_A_PAGE: usize = 2 << 20;
const MAX_INSPECTIONS: usize = 256;

/// Pages of nodes that wait for their leaves to be read.
#[derive(Default)]
pub struct Inspections(Vec<Inspection>);

struct Inspection {
    asker: (ClientId, u64),
    group: GroupId,
    applied: Index,
    nodes: Vec<Node>,
    next: Option<Key>,
}

impl Inspections {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_INSPECTIONS
    }

    pub fn begin(&mut self, asker: (ClientId, u64), core: &Core, level: Level, keys: &Fences, env: &mut Env) {
        let inspection = Inspection::new(asker, core, level, keys, &env.limits);
        // What a cache holds, this machine's or the system's, says nothing about what a restart would find.
        let pages = inspection.nodes.iter().filter_map(Node::leaf).flat_map(Leaf::pages);
        pages.for_each(|page| env.storage.pages.verify(page));
        self.0.push(inspection);
    }

    pub fn poll(&mut self, env: &mut Env) {
        let read: Vec<_> =
            self.0.extract_if(.., |inspection| inspection.read(&mut env.storage.pages)).collect();
        for Inspection { asker: (client, id), group, applied, nodes, next } in read {
            let nodes = nodes.iter().map(|node| report(node, group)).collect();
            env.reply(client, id, AdminReply::Nodes { applied, nodes, next }.into());
        }
    }
}

impl Inspection {
    fn new(asker: (ClientId, u64), core: &Core, level: Level, keys: &Fences, limits: &Limits) -> Inspection {
        let (mut nodes, mut bytes, mut reply_bytes, mut next) = (Vec::new(), 0, 0, None);
        for node in core.state.nodes.overlapping(level, keys) {
            if nodes.len() >= NODES_A_PAGE || bytes >= BYTES_A_PAGE || reply_bytes >= limits.frame_bytes {
                next = Some(node.fences().low.clone());
                break;
            }
            bytes += node.bytes();
            reply_bytes += report_bytes(node);
            nodes.push(node.clone().map_leaf(Leaf::uncached));
        }
        Inspection { asker, group: core.state.group(), applied: core.consensus.applied().index, nodes, next }
    }

    /// Returns whether every leaf is now in memory or known to be damaged.
    fn read(&mut self, pages: &mut Pages) -> bool {
        let mut all_read = true;
        for node in &mut self.nodes {
            if let Body::Leaf(leaf) = &mut node.body {
                all_read &= !matches!(leaf.fetch(pages), Err(Unread::Reading(_)));
            }
        }
        all_read
    }
}

pub fn inspect(core: &Core) -> (GroupId, Index, Vec<NodeReport>) {
    let group = core.state.group();
    (group, core.consensus.applied().index, core.state.nodes.iter().map(|node| report(node, group)).collect())
}

/// Returns the most that the report of `node` can take when it is encoded. It need not read a leaf.
fn report_bytes(node: &Node) -> usize {
    /// Enough for the flags, the counts and the lengths.
    const SMALL_FIELDS: usize = 64;
    // The report of a leaf has its first and last keys.
    let contents = node.children().map_or(2 * MAX_KEY_BYTES, codec::encoded_len);
    SMALL_FIELDS + codec::encoded_len(&node.header) + contents
}

fn report(node: &Node, group: GroupId) -> NodeReport {
    NodeReport {
        fact: node.header.fact(group),
        right: node.header.right,
        is_root: node.header.is_root,
        unposted: node.duties.unposted,
        unlinked: node.duties.unlinked,
        leaving: node.leaving,
        changed_at: node.changed_at,
        contents: match &node.body {
            Body::Interior(children) => {
                ContentsReport::Interior { children: children.iter().cloned().collect() }
            }
            Body::Leaf(leaf) => leaf.image().map_or(ContentsReport::Unreadable, summarise),
        },
    }
}

fn summarise(records: &Arc<Records>) -> ContentsReport {
    let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
    for record in records.iter() {
        for field in [record.key, record.value.unwrap_or_default()] {
            digest.write(&(field.len() as u32).to_le_bytes());
            digest.write(field);
        }
        // A record of format 7 keeps its digest, which `check` may compare with an older release's.
        if record.revision != Default::default() {
            digest.write(&record.revision.0.to_le_bytes());
        }
    }
    let ends = records.iter().next().zip(records.iter().next_back());
    let keys = ends.map(|(first, last)| (first.key.into(), last.key.into()));
    ContentsReport::Leaf { records: records.len() as u64, digest: digest.finish(), keys }
}
