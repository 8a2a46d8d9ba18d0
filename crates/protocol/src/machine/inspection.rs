//! A replica's nodes, as `rightlink check` and the simulator see them.

use rightlink_tree::{Fences, GroupId, Key, LeafLimits, Level, MAX_KEY_BYTES};

use crate::admin::{AdminReply, ContentsReport, NodeReport, NodeReportExt, count_entries, has_stray_entries};
use crate::base::codec;
use crate::env::Env;
use crate::persist::{Pages, Unread};
use crate::replica::Core;
use crate::roster::Roster;
use crate::state::{Body, Leaf, Node};
use crate::{ClientId, Format, Index, Limits};

/// Bound the pause that one page of a `check` causes.
pub(super) const NODES_A_PAGE: usize = 1024;
pub(super) const BYTES_A_PAGE: usize = 2 << 20;
pub(super) const MAX_INSPECTIONS: usize = 256;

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
        inspection.nodes.iter().for_each(|node| verify_pages(node, &mut env.storage.pages));
        self.0.push(inspection);
    }

    /// Answers at most one, so that many checks at once do not lengthen a turn.
    pub fn poll(&mut self, env: &mut Env) {
        let pages = &mut env.storage.pages;
        let read: Vec<_> = (0..self.0.len()).filter(|&place| self.0[place].read(pages)).collect();
        if read.len() > 1 {
            env.net.wake_at(env.now);
        }
        if let Some(&place) = read.first() {
            let Inspection { asker: (client, id), group, applied, nodes, next } = self.0.remove(place);
            let (limits, format) = (env.roster.settings.leaf_limits(), env.format());
            let nodes = nodes.iter().map(|node| report(node, group, limits, format)).collect();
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
        self.nodes.iter_mut().map(|node| is_read(node, pages)).filter(|is_read| !is_read).count() == 0
    }
}

/// Has a leaf read from the device. What a cache holds, this machine's or the system's, says nothing about what a restart
/// would find.
pub(super) fn verify_pages(node: &Node, pages: &mut Pages) {
    node.leaf().into_iter().flat_map(Leaf::pages).for_each(|page| pages.verify(page));
}

/// Takes in the pages that have come, and returns whether the node is now in memory or known to be damaged.
pub(super) fn is_read(node: &mut Node, pages: &mut Pages) -> bool {
    let Body::Leaf(leaf) = &mut node.body else { return true };
    !matches!(leaf.fetch(pages), Err(Unread::Reading(_)))
}

pub fn inspect(core: &Core, roster: &Roster) -> (GroupId, Index, Vec<NodeReport>) {
    // Until it has the roster's build, a group may have the entries that format 10 made.
    let is_current = core.state.ledger.ext.indexed.build == roster.parcel_index();
    let (limits, format) =
        (roster.settings.leaf_limits(), if is_current { roster.format() } else { Format::V10 });
    let group = core.state.group();
    (
        group,
        core.consensus.applied().index,
        core.state.nodes.iter().map(|node| report(node, group, limits, format)).collect(),
    )
}

/// Returns the most that the report of `node` can take when it is encoded. It need not read a leaf.
fn report_bytes(node: &Node) -> usize {
    /// Enough for the flags, the counts and the lengths.
    const SMALL_FIELDS: usize = 64;
    // The report of a leaf has its first and last keys.
    let contents = node.children().map_or(2 * MAX_KEY_BYTES, codec::encoded_len);
    SMALL_FIELDS + codec::encoded_len(&node.header) + contents
}

pub(super) fn report(node: &Node, group: GroupId, limits: LeafLimits, format: Format) -> NodeReport {
    let image = node.leaf().and_then(Leaf::image).filter(|_| format >= Format::V11);
    let size = node.leaf().map(Leaf::size).unwrap_or_default();
    NodeReport {
        ext: NodeReportExt {
            further_leaves: node.further_leaves(size, limits) as u64,
            has_stray_entries: image.is_some_and(|image| has_stray_entries(image)),
            entries: image.map_or(0, |image| count_entries(image)),
        },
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
            Body::Leaf(leaf) => {
                leaf.image().map_or(ContentsReport::Unreadable, |image| ContentsReport::of_leaf(image))
            }
        },
    }
}
