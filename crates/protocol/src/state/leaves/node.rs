//! The primary copy of one node of the tree.

use std::ops::Range;
use std::sync::Arc;

use rightlink_tree::{
    FactMap, Fences, Header, Key, LeafLimits, LeafRevisions, Level, Record, Records, Revision,
};
use serde::{Deserialize, Serialize};

use crate::Index;
use crate::base::dated::TimeOfDay;
use crate::base::extension::extension;
use crate::persist::{Pages, Unread};
use crate::state::{Leaf, LeafRow, NodeKey, Past, Pins, Size};

/// How many leaves to ask the disk for at once, when many are read in turn.
const READ_AHEAD: usize = 32;
const READ_AHEAD_BYTES: usize = 4 << 20;
/// What a node with short keys takes, with its entries in the map of nodes, in its parent and in the disk's directory of
/// pages. A leaf's first page is included. The journal of bug 71 has the measurements.
const METADATA_BYTES: usize = 432;
/// A node's fences are also in its parent, and at a start in its row.
const COPIES_OF_A_FENCE: usize = 3;

/// A stretch of the tree's keys, with the levels laid end to end from the leaves up.
pub type Span = Range<NodeKey>;

/// Returns the span of all keys of all levels.
pub fn everything() -> Span {
    (Level::LEAF, Key::first())..(Level(u8::MAX), Key::first())
}

pub fn span_of(level: Level, fences: &Fences) -> Span {
    let end = fences.high.key().map_or((level.above(), Key::first()), |high| (level, high.clone()));
    (level, fences.low.clone())..end
}

/// `L` is the form that a leaf's records take: live, written out whole, or as the names of pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Node<L = Leaf> {
    pub header: Header,
    pub duties: Duties,
    /// The group has let go of this node. It serves nothing and changes no more.
    pub leaving: bool,
    /// Whether it has changed since this replica last saved it.
    #[serde(skip)]
    pub is_unsaved: bool,
    /// Whether its saved row lacks entries that are in the [redo log](super::redo).
    #[serde(skip)]
    pub is_deferred: bool,
    /// The last log entry that changed anything here.
    pub changed_at: Index,
    /// Encloses every key here that has no date. Retention may drop a leaf unread only if there is none.
    pub undated: Option<Box<Fences>>,
    pub body: Body<L>,
    #[serde(skip)]
    pub ext: NodeExt,
}

extension! {
    pub struct NodeExt for NodeImage {
        1 => pub revisions: LeafRevisions,
        /// Set on a [segment](crate::ops::tree::seal). The records with greater revisions were written after it was sealed.
        2 => pub sealed: Revision,
        3 => pub past: Past,
    }
}
extension!(NodeExt for NodeRow);

/// A node in the form in which it crosses the network.
pub type NodeImage = Node<Arc<Records>>;
/// A node as a checkpoint names it.
type NodeRow = Node<LeafRow>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body<L = Leaf> {
    Leaf(L),
    Interior(FactMap),
}

/// Who is still to be told of this node. These flags are replicated with it, so the second half of a split
/// falls to whoever leads its group next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duties {
    /// Its parent.
    pub unposted: bool,
    /// Its left neighbour, whose right link still names the group that it moved from.
    pub unlinked: bool,
}

impl Duties {
    pub fn any(self) -> bool {
        self.unposted || self.unlinked
    }
}

impl<L> Node<L> {
    pub fn new(header: Header, body: Body<L>, changed_at: Index) -> Node<L> {
        let (duties, ext) = Default::default();
        Node {
            header,
            duties,
            leaving: false,
            is_unsaved: false,
            is_deferred: false,
            changed_at,
            undated: None,
            body,
            ext,
        }
    }

    /// Returns the node with its revisions raised to cover these too.
    pub fn with_revisions(mut self, revisions: LeafRevisions) -> Node<L> {
        self.ext.revisions = self.ext.revisions.join(revisions);
        self
    }

    pub fn is_segment(&self) -> bool {
        self.ext.sealed != Revision::NONE
    }

    pub fn fences(&self) -> &Fences {
        &self.header.fences
    }

    pub fn key(&self) -> NodeKey {
        (self.header.level, self.header.fences.low.clone())
    }

    pub fn span(&self) -> Span {
        span_of(self.header.level, self.fences())
    }

    pub fn leaf(&self) -> Option<&L> {
        match &self.body {
            Body::Leaf(leaf) => Some(leaf),
            Body::Interior(_) => None,
        }
    }

    pub fn children(&self) -> Option<&FactMap> {
        match &self.body {
            Body::Leaf(_) => None,
            Body::Interior(children) => Some(children),
        }
    }

    /// How many facts it would bring to a merge. A wide child that was posted in pieces counts once.
    pub fn distinct_children(&self) -> usize {
        self.children().map_or(0, |children| children.as_one().map_or(children.len(), |_| 1))
    }

    pub fn note_undated(&mut self, key: &[u8]) {
        let only = Fences::new(key, Some(&Key::after(key)));
        let span = self.undated.get_or_insert_with(|| Box::new(only.clone()));
        **span = Fences { low: only.low.min(span.low.clone()), high: only.high.max(span.high.clone()) };
    }

    pub fn map_leaf<M>(self, convert: impl FnOnce(L) -> M) -> Node<M> {
        let body = match self.body {
            Body::Leaf(leaf) => Body::Leaf(convert(leaf)),
            Body::Interior(children) => Body::Interior(children),
        };
        Node {
            header: self.header,
            duties: self.duties,
            leaving: self.leaving,
            is_unsaved: self.is_unsaved,
            is_deferred: self.is_deferred,
            changed_at: self.changed_at,
            undated: self.undated,
            body,
            ext: self.ext,
        }
    }
}

impl Node {
    /// Returns a node whose records go straight to disk.
    pub fn spilled(image: NodeImage, pages: &mut Pages) -> Node {
        let mut node = image.map_leaf(Leaf::new);
        if node.leaf().is_some() {
            node.save_leaf(pages);
            node.leaf_mut().uncache();
        }
        node
    }

    /// Returns the body of a node on the lowest level.
    pub fn leaf_mut(&mut self) -> &mut Leaf {
        match &mut self.body {
            Body::Leaf(leaf) => leaf,
            Body::Interior(_) => unreachable!("the lowest level holds only leaves"),
        }
    }

    /// Puts whatever a leaf or a segment has only in memory into pages.
    pub fn save_leaf(&mut self, pages: &mut Pages) -> LeafRow {
        let (changed_at, sealed) = (self.changed_at, self.ext.sealed);
        if self.is_segment() {
            // A staged segment has not been told so by its group's nodes.
            self.leaf_mut().set_segment(true);
            self.leaf_mut().lay_out(sealed, changed_at, pages);
        }
        self.leaf_mut().save(changed_at, pages)
    }

    /// Returns how many leaves beyond the first a segment of this `size` needs. It may have been cut into more.
    #[inline]
    pub fn further_leaves(&self, size: Size, limits: LeafLimits) -> usize {
        if !self.is_segment() {
            return 0;
        }
        size.records
            .div_ceil(limits.records)
            .max(size.bytes.div_ceil(limits.bytes).min(size.records))
            .saturating_sub(1)
    }

    /// Whether it is a segment that has yet to be written as one.
    pub fn awaits_layout(&self) -> bool {
        let awaits = |leaf: &Leaf| !leaf.is_laid_out() && leaf.image().is_none_or(|image| !image.is_empty());
        self.is_segment() && self.leaf().is_some_and(awaits)
    }

    /// Returns the node with all its records, or asks for the pages that those are waiting for. What is read does not
    /// enter the cache. It leaves out the records of its past.
    pub fn image(&self, pages: &mut Pages) -> Result<NodeImage, Unread> {
        self.leaf().map_or(Ok(()), |leaf| leaf.request_pages(pages))?;
        let mut image =
            self.clone().map_leaf(|mut leaf| leaf.fetch(pages).expect("its pages are at hand").clone());
        image.forget_past();
        Ok(image)
    }

    /// Whether it is a leaf that is not in memory, and that needs a page which this machine has failed to read.
    pub fn is_unreadable(&self, pages: &Pages) -> bool {
        let on_disk = self.leaf().filter(|leaf| leaf.image().is_none());
        on_disk.is_some_and(|leaf| leaf.pages().any(|page| pages.damaged().contains(&page)))
    }

    /// Whether a read takes only the parts of its pages that it needs. An ordinary leaf is read whole, unless that has failed.
    #[inline]
    pub fn is_read_by_parts(&self, pages: &Pages) -> bool {
        self.is_segment() || self.is_unreadable(pages)
    }

    /// Roughly the memory that it takes besides its records, which no cache can win back.
    #[inline]
    pub fn metadata_bytes(&self) -> usize {
        let key_bytes = |fences: &Fences| fences.bounds().map(Key::heap_bytes).sum::<usize>();
        let undated_bytes = self.undated.as_deref().map_or(0, |span| size_of::<Fences>() + key_bytes(span));
        METADATA_BYTES + COPIES_OF_A_FENCE * key_bytes(self.fences()) + undated_bytes + self.ext.past.memory()
    }

    /// Roughly what it takes to send this node.
    pub fn bytes(&self) -> usize {
        let fact_bytes = 24 + 2 * self.header.fences.low.len();
        fact_bytes
            + match &self.body {
                Body::Leaf(leaf) => leaf.size().bytes + self.ext.past.bytes(),
                Body::Interior(children) => children.len() * fact_bytes,
            }
    }
}

/// Makes a change that has this revision. A deletion leaves the revision only with the leaf.
pub fn change_leaf(mut change: Record<'_>, revision: Revision, node: &mut Node, pins: &Pins) {
    node.keep_record(change.key, pins);
    node.ext.revisions = node.ext.revisions.join(if change.value.is_some() {
        change.revision = revision;
        LeafRevisions::of_put(revision)
    } else {
        LeafRevisions::of_erasure(revision)
    });
    if change.value.is_some() && TimeOfDay::of_key(change.key).is_none() {
        node.note_undated(change.key);
    }
    let Body::Leaf(leaf) = &mut node.body else { unreachable!("the lowest level holds only leaves") };
    leaf.write(change);
}

/// Asks the disk for the first few leaves among `coming`, so that they are at hand when their turn comes.
pub fn read_ahead<'a>(coming: impl Iterator<Item = &'a Node>, pages: &mut Pages) {
    read_ahead_by(READ_AHEAD, coming, pages);
}

/// Does the same for at most so many `leaves`.
pub fn read_ahead_by<'a>(leaves: usize, coming: impl Iterator<Item = &'a Node>, pages: &mut Pages) {
    let mut bytes = 0;
    for leaf in coming.take(leaves).filter_map(Node::leaf) {
        _ = leaf.request_pages(pages);
        bytes += leaf.size().bytes;
        if bytes >= READ_AHEAD_BYTES {
            break;
        }
    }
}
