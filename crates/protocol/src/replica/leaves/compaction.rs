//! Rewriting leaves that are spread over too many pages, or that share one, and laying out new segments.
//!
//! Each replica does this as fast as its disk allows. If writes still come faster, the leader makes those wait that
//! would add a page to a leaf which has its fill.
//!
//! A segment takes nearly as much memory as its leaves did until it is laid out. So a replica that lags in this and is short of
//! memory tells its leaders, and a bulk load then waits for it.
//!
//! A follower cannot make a write wait, and each page that it has not tidied counts as metadata. So a replica with a long queue
//! tells its leaders too, and the parcel index then waits for it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Point, Version};

use crate::env::{Env, Storage};
use crate::persist::Unread;
use crate::state::{Leaf, Node, NodeKey, Nodes, PendingLayout};

/// Clients' reads queue behind the reads of so many leaves. This also bounds the work of one poll.
const TIDIES_AT_ONCE: usize = 32;
/// Laying out a segment counts as so many.
const TIDIES_A_SEGMENT: usize = 16;
/// About so many may be waiting for the store at full pace.
const SEGMENTS_UNDER_WAY: usize = 8;
/// A replica *lags* with so many in its queue. That is more than a leader's own pending segments come to.
const LAGGING_UNTIDY: usize = 64;
/// It says so only for this long after it has finished a layout, so one whose disk has stopped holds nobody up.
const LAG_LASTS: Duration = Duration::from_millis(200);
/// The parcel index waits while a replica has more in its queue, and for a moment afterwards, which outlasts a slow turn.
const LONG_QUEUE: usize = 1024;
const LONG_QUEUE_LASTS: Duration = Duration::from_millis(500);
const MAX_UNTIDY: usize = 1 << 16;
/// Among how many leaves one tick looks for those that are missing from the queue.
const LOOKS_A_TICK: usize = 4096;
/// While the cache has no room for more upper pages, so many leaves drop theirs in each tick.
const FORGOTTEN_A_TICK: usize = 256;

pub struct LeafCompactor {
    /// Their low keys.
    untidy: VecDeque<Key>,
    /// Each with its weight, in tidies.
    reading: Vec<(Key, usize, Unread)>,
    /// The segments whose pages the disk is making, by their low keys and with their versions.
    layouts: BTreeMap<Key, (Version, PendingLayout)>,
    /// The segments for whose pages the disk has no room, by their low keys and with their sizes.
    too_large: BTreeMap<Key, usize>,
    /// Some untidy leaves may be missing from the queue, as after a start or once it has been full.
    has_missed_some: bool,
    /// How far the look for those has come, if it is under way.
    looking_from: Option<Key>,
    /// The leaves that drop their upper pages next begin here.
    forgetting_from: Key,
}

impl Default for LeafCompactor {
    fn default() -> LeafCompactor {
        LeafCompactor {
            untidy: VecDeque::new(),
            reading: Vec::new(),
            layouts: BTreeMap::new(),
            too_large: BTreeMap::new(),
            has_missed_some: true,
            looking_from: None,
            forgetting_from: Key::first(),
        }
    }
}

impl LeafCompactor {
    pub fn add(&mut self, leaves: Vec<NodeKey>) {
        let room = MAX_UNTIDY.saturating_sub(self.untidy.len());
        self.has_missed_some |= leaves.len() > room;
        self.untidy.extend(leaves.into_iter().take(room).map(|(_, low)| low));
    }

    /// Queues the segments that fit by now, and goes on with the look for leaves that are missing from the queue.
    pub fn tick(&mut self, nodes: &mut Nodes, storage: &Storage) {
        if !storage.pages.keeps_uppers && nodes.upper_bytes() > 0 {
            self.forgetting_from = nodes.forget_uppers(&self.forgetting_from, FORGOTTEN_A_TICK);
        }
        self.too_large.retain(|low, bytes| {
            let fits = storage.log.room.fits_page(*bytes);
            self.untidy.extend(fits.then(|| low.clone()));
            !fits
        });
        if self.looking_from.is_none() && std::mem::take(&mut self.has_missed_some) {
            self.looking_from = Some(Key::first());
        }
        let Some(from) = self.looking_from.take_if(|_| self.untidy.len() < MAX_UNTIDY / 2) else { return };
        let mut leaves = nodes.overlapping(Level::LEAF, &Fences::new(&from, None));
        let untidy =
            leaves.by_ref().take(LOOKS_A_TICK).filter(|node| node.leaf().is_some_and(Leaf::is_untidy));
        self.untidy.extend(untidy.map(|node| node.fences().low.clone()));
        self.looking_from = leaves.next().map(|node| node.fences().low.clone());
    }

    pub fn poll(&mut self, nodes: &mut Nodes, env: &mut Env) {
        self.finish_layouts(nodes, env);
        nodes.take_new_segments().into_iter().for_each(|low| self.untidy.push_back(low));
        let read = self.reading.extract_if(.., |(.., unread)| !env.storage.pages.is_still(*unread));
        read.for_each(|(low, ..)| self.untidy.push_front(low));
        let mut work: usize = self.reading.iter().map(|(_, weight, _)| weight).sum();
        while work < TIDIES_AT_ONCE && !self.untidy.is_empty() && has_room(env) {
            let low = self.untidy.pop_front().expect("there is one");
            // The leaf may have become part of a segment since it was queued.
            let Some(node) = nodes.covering(Level::LEAF, Point::At(&low)) else { continue };
            let (low, new_segment) =
                (node.fences().low.clone(), node.leaf().filter(|_| node.awaits_layout()));
            if self.layouts.contains_key(&low) {
                continue;
            }
            let weight = if new_segment.is_some() { TIDIES_A_SEGMENT } else { 1 };
            work += weight;
            if let Some(bytes) = new_segment.and_then(|leaf| size_that_does_not_fit(leaf, &mut env.storage)) {
                self.too_large.insert(low, bytes);
                continue;
            }
            let begun = match new_segment.is_some_and(|leaf| leaf.image().is_none()) {
                true => begin_layout(&low, nodes, &mut env.storage)
                    .map(|layout| _ = self.layouts.insert(low.clone(), layout)),
                false => tidy(Point::At(&low), nodes, env),
            };
            if let Err(unread @ Unread::Reading(_)) = begun {
                self.reading.push((low, weight, unread));
            }
        }
        if self.untidy.len() > LONG_QUEUE {
            env.storage.pages.tidying_lags_until = env.now + LONG_QUEUE_LASTS;
        }
    }

    /// Gives segments those of their new pages that are stored.
    fn finish_layouts(&mut self, nodes: &mut Nodes, env: &mut Env) {
        let pages = &mut env.storage.pages;
        let stored = |(low, (_, pending)): (&Key, &(_, PendingLayout))| {
            pages.take_layout(&pending.page).map(|layout| (low.clone(), layout))
        };
        for (low, layout) in self.layouts.iter().filter_map(stored).collect::<Vec<_>>() {
            let (version, pending) = self.layouts.remove(&low).expect("it was just seen");
            env.storage.log.room.note_rewrite(layout.size.bytes, env.net.health.disk_full);
            if nodes.get(&(Level::LEAF, low.clone())).is_some_and(|node| node.header.version == version) {
                nodes.rearrange(Point::At(&low), |leaf| leaf.finish_layout(pending, layout, pages));
            }
            self.untidy.push_back(low);
            if self.untidy.len() > LAGGING_UNTIDY && env.storage.cache.is_squeezed() {
                pages.layouts_lag_until = env.net.cx.now + LAG_LASTS;
            }
        }
    }
}

/// A disk that is full, or nearly so, lays out one segment at a time, since that frees no page before it is stored.
fn has_room(env: &Env) -> bool {
    let (pages, room) = (&env.storage.pages, &env.storage.log.room);
    let is_short = env.health.disk_full
        || room.store_bytes().is_some()
        || room.rewrite_allowance() < (SEGMENTS_UNDER_WAY * env.limits.segment_bytes) as u64;
    !pages.is_store_busy() && room.may_rewrite() && !(is_short && pages.has_unstored_segment())
}

/// Returns the size of a segment that has been read, if the store has no room for its page. Every later checkpoint would wait
/// behind that. The size that the segment records is no guide, since the parts of a cut are all taken to be equal.
fn size_that_does_not_fit(segment: &Leaf, storage: &mut Storage) -> Option<usize> {
    let (room, pages) = (&storage.log.room, &mut storage.pages);
    room.store_bytes()?;
    pages.request_in_background(segment.pages()).ok()?;
    Some(segment.most_bytes(pages)).filter(|&bytes| !room.fits_page(bytes))
}

fn begin_layout(
    low: &Key,
    nodes: &mut Nodes,
    storage: &mut Storage,
) -> Result<(Version, PendingLayout), Unread> {
    let (point, pages) = (Point::At(low), &mut storage.pages);
    let node = nodes.covering(Level::LEAF, point).expect("the segment is here");
    let (version, sealed, changed_at) = (node.header.version, node.ext.sealed, node.changed_at);
    node.leaf().map_or(Ok(()), |leaf| pages.request_in_background(leaf.pages()))?;
    nodes.rearrange(point, |leaf| drop(leaf.save(changed_at, pages)));
    Ok((
        version,
        leaf_at(point, nodes).expect("the segment is here").begin_layout(sealed, changed_at, pages)?,
    ))
}

/// Returns the page for which a write at `point` must wait, since it would give its leaf a page too many. The leaf is
/// tidied as soon as it has been read. A write needs no page, so it does not wait for one that is damaged or hangs.
pub fn obstacle_to_write(point: Point<'_>, nodes: &mut Nodes, env: &mut Env) -> Option<Unread> {
    nodes.has_any_most_pages().then(|| leaf_at(point, nodes))?.filter(|leaf| leaf.has_most_pages())?;
    tidy(point, nodes, env).err().filter(|&unread| !env.storage.pages.is_unreadable(unread))
}

/// Rewrites the leaf at `point` if it is untidy, or says what that is waiting for.
fn tidy(point: Point<'_>, nodes: &mut Nodes, env: &mut Env) -> Result<(), Unread> {
    let is_due = |node: &&Node| node.awaits_layout() || node.leaf().is_some_and(Leaf::is_untidy);
    let Some(node) = nodes.covering(Level::LEAF, point).filter(is_due) else { return Ok(()) };
    // The new page is made now and not by the next checkpoint, so that it counts among those that wait for the store.
    let unstored_bytes = env.storage.pages.unstored_bytes();
    if node.is_segment() {
        nodes.tidy_segment(point, &mut env.storage.pages)?;
    } else {
        let (node, fetched) =
            nodes.fetch(point, &mut env.storage.pages, &mut env.storage.cache).expect("the leaf is here");
        let changed_at = fetched.map(|_| node.changed_at)?;
        nodes.rearrange(point, |leaf| {
            if leaf.is_hollow() {
                leaf.flatten();
            }
            leaf.save(changed_at, &mut env.storage.pages);
        });
    }
    env.storage
        .log
        .room
        .note_rewrite(env.storage.pages.unstored_bytes() - unstored_bytes, env.health.disk_full);
    Ok(())
}

fn leaf_at<'a>(point: Point<'_>, nodes: &'a Nodes) -> Option<&'a Leaf> {
    nodes.covering(Level::LEAF, point).and_then(Node::leaf)
}
