//! Replacing damaged pages with a peer's records.
//!
//! A request or the [`Scrub`] meets a damaged page. Each leaf that needs it is a *wound*. A peer sends its records for
//! that leaf's fences ([`super::repair_transfer`]), and they take the page's place once this replica has applied as much as the peer had.
//! A leaf or a segment can be put together from the parts that each replica can still read of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Point};

use super::compaction::LeafCompactor;
use super::past_sweep::PastSweep;
use super::recount::Recount;
use super::repair_transfer::{Fetch, Replacement, Supplies};
use super::scrub::Scrub;
use crate::admin::UnreadableRun;
use crate::env::{Env, Network, Storage};
use crate::message::leaves::{MendMessage, Want};
use crate::replica::Core;
use crate::state::{Leaf, Node, NodeKey, Nodes};
use crate::storage::PageId;
use crate::storage::segment::PagePart;
use crate::{Index, MachineId, Moment, Time};

/// A truncated file leaves tens of thousands of wounds. These bound what is asked for in one tick.
pub const MENDS_A_TICK: usize = 512;
pub const MEND_BYTES_A_TICK: usize = 1 << 20;
/// Each tick looks at every wound, so more would only slow the mending.
const MAX_WOUNDS: usize = 4 * MENDS_A_TICK;
/// Among how many leaves one tick looks for the damaged pages that requests have met. When there are more than a
/// few, it is the scrub that finds them, and it knows their leaves.
const LOOKS_A_TICK: usize = 8192;
const FEW_PAGES: usize = 64;
/// No peer can answer for fences of which a part has since moved to another group, and no answer fits a leaf that has
/// since grown. So a wound that has been asked about this often is measured again.
const MAX_ASKS: u8 = 20;

#[derive(Default)]
pub struct PageRepair {
    /// By damaged page, and the low key of a leaf that needs it. The parts of a split leaf share pages.
    wounds: BTreeMap<(PageId, Key), DamagedLeaf>,
    /// The machine's damaged pages that have been looked for among this replica's leaves.
    looked_for: Vec<PageId>,
    /// How far that look has come, if it is under way.
    looking_from: Option<Key>,
    /// How many damaged pages the machine had met at the last tick.
    damage_seen: u64,
    has_ticked: bool,
    /// The one request that this replica has open.
    fetch: Option<Fetch>,
    /// See [`Fetch::next_patience`].
    patience: Duration,
    /// A peer's leaves, which wait until this replica has applied as much as that peer had.
    replacements: Vec<Replacement>,
    supplies: Supplies,
    tidier: LeafCompactor,
    scrub: Scrub,
    past_sweep: PastSweep,
    pub recount: Recount,
}

struct DamagedLeaf {
    /// Of the leaf when the damage was found. It may have split since.
    fences: Fences,
    /// Encloses the keys for which it then needed the page.
    wanted: Fences,
    /// The entry that had last changed the leaf by then. Any peer that has applied it can answer, however far behind.
    since: Index,
    bytes: usize,
    asks: u8,
    asked_at: Time,
}

impl PageRepair {
    pub fn damaged(&self) -> usize {
        self.wounds.keys().map(|(page, _)| page).collect::<BTreeSet<_>>().len()
    }

    /// The first run of neighbouring leaves that this replica is known to be unable to read.
    pub fn first_unreadable_run(&self, core: &Core, env: &Env) -> Option<UnreadableRun> {
        if env.storage.pages.may_have_stalled() {
            return None;
        }
        // A wound only says where to look, since its leaf may have been split or cleared after it was found.
        let from = self.wounds.keys().map(|(_, low)| low).min()?;
        let leaves = core.state.nodes.overlapping(Level::LEAF, &Fences::new(from, None)).take(LOOKS_A_TICK);
        let mut unreadable = leaves.filter(|node| node.is_unreadable(&env.storage.pages));
        let first = unreadable.next()?;
        let (mut keys, mut oldest) = (first.fences().clone(), first.changed_at);
        let mut alike = unreadable.take_while(|next| next.leaving == first.leaving);
        while let Some(next) = alike.next().filter(|next| keys.high.is(&next.fences().low)) {
            (keys.high, oldest) = (next.fences().high.clone(), oldest.min(next.changed_at));
        }
        let lacks_all = |&member: &MachineId| {
            core.consensus.needs_snapshot(member)
                && core.mates.live(member, env).is_some_and(|mate| mate.committed < oldest)
        };
        let holders = core.consensus.membership().members().filter(|member| !lacks_all(member)).collect();
        Some(UnreadableRun { keys, holders, is_leaving: first.leaving })
    }

    pub fn tidy(&mut self, leaves: Vec<NodeKey>) {
        self.tidier.add(leaves);
    }

    pub fn tick(&mut self, core: &mut Core, env: &mut Env) {
        self.has_ticked = true;
        if self.wounds.len() < MAX_WOUNDS / 2
            && let Some(verified) =
                self.scrub.tick(core, env).filter(|_| !env.storage.pages.damaged().is_empty())
        {
            self.look(&verified, usize::MAX, core, &env.storage);
        }
        self.recount.tick(&mut core.state, &mut self.tidier, env);
        self.tidier.tick(&mut core.state.nodes, &env.storage);
        self.past_sweep.tick(&mut core.state, env);
        self.find_wounds(core, &mut env.storage);
        // The groups share one file, so damage to any of them is a warning to all.
        let seen_before = std::mem::replace(&mut self.damage_seen, env.counters.pages_damaged);
        if self.damage_seen > seen_before || !self.wounds.is_empty() {
            self.scrub.alarm();
        }
        self.ask_for_cures(core, env);
    }

    /// Asks one peer for the leaves of some wounds, once the last request has been dealt with and the disk has caught up.
    fn ask_for_cures(&mut self, core: &Core, env: &mut Env) {
        if let Some(fetch) = self.fetch.take_if(|fetch| fetch.is_over(core, env)) {
            self.patience = fetch.next_patience(env.now);
        }
        let earliest = self.wounds.values().map(|wound| wound.since).min();
        let is_ready =
            self.fetch.is_none() && self.replacements.is_empty() && !env.storage.pages.is_store_behind();
        let Some(earliest) = earliest.filter(|_| is_ready) else { return };
        // A member that is behind cannot answer, and may be waiting for a snapshot that needs this page.
        let members = core.consensus.membership().members();
        let peers = members.filter_map(|member| Some((member, core.mates.live(member, env)?.committed)));
        let able: Vec<_> = peers.filter(|&(_, committed)| committed >= earliest).collect();
        let Some((peer, committed)) = env.rng.choice(able) else { return };
        // Wounds take turns, or those that no peer can cure would fill every request. Within a turn the newest page
        // comes first, since a cure also replaces all the pages beneath the one that it is for.
        let mut due: Vec<_> =
            self.wounds.iter_mut().rev().filter(|(_, wound)| wound.since <= committed).collect();
        due.sort_by_key(|(_, wound)| wound.asked_at);
        let (mut wants, mut bytes) = (Vec::new(), 0);
        for (&(page, _), wound) in due {
            if wants.len() >= MENDS_A_TICK || bytes >= MEND_BYTES_A_TICK {
                break;
            }
            (bytes, wound.asks, wound.asked_at) = (bytes + wound.bytes, wound.asks + 1, env.now);
            wants.push(Want { page, fences: wound.wanted.clone(), since: wound.since });
        }
        self.fetch = Some(Fetch::begin(peer, wants, self.patience, core, env));
    }

    fn find_wounds(&mut self, core: &mut Core, storage: &mut Storage) {
        let damaged = storage.pages.damaged();
        self.wounds.retain(|(page, _), _| damaged.contains(page));
        // They are measured again at once, since operators are told only of the wounds that are known.
        let is_stale = |wound: &DamagedLeaf| wound.asks >= MAX_ASKS;
        let stale: Vec<_> = self.wounds.values().filter(|w| is_stale(w)).map(|w| w.fences.clone()).collect();
        self.wounds.retain(|_, wound| !is_stale(wound));
        stale.iter().for_each(|fences| _ = self.look(fences, LOOKS_A_TICK, core, storage));
        if self.looking_from.is_none() && !damaged.iter().eq(&self.looked_for) {
            (self.looked_for, self.looking_from) = (damaged.iter().copied().collect(), Some(Key::first()));
        }
        if let Some(from) = self.looking_from.take() {
            let most = if damaged.len() <= FEW_PAGES { LOOKS_A_TICK } else { LOOKS_A_TICK / 16 };
            self.looking_from = self.look(&Fences::new(&from, None), most, core, storage);
        }
    }

    /// Notes the wounds of at most `most` of these leaves, and returns where it stopped short.
    fn look(&mut self, keys: &Fences, most: usize, core: &Core, storage: &Storage) -> Option<Key> {
        let damaged = storage.pages.damaged();
        for (looked_at, node) in core.state.nodes.overlapping(Level::LEAF, keys).enumerate() {
            if looked_at == most || self.wounds.len() >= MAX_WOUNDS {
                return Some(node.fences().low.clone());
            }
            let Some(leaf) = node.leaf() else { continue };
            for page in leaf.pages().filter(|page| damaged.contains(page)) {
                let (fences, since) = (node.fences().clone(), node.changed_at);
                let span = |a: Fences, b: Fences| Fences { low: a.low.min(b.low), high: a.high.max(b.high) };
                let wanted = leaf.keys_in(page, &fences).reduce(span).unwrap_or_else(|| fences.clone());
                let wound =
                    DamagedLeaf { fences, wanted, since, bytes: node.bytes(), asks: 0, asked_at: Time::ZERO };
                self.wounds.entry((page, wound.fences.low.clone())).or_insert(wound);
            }
        }
        None
    }

    pub fn handle(&mut self, from: MachineId, message: MendMessage, env: &mut Network) {
        match message {
            MendMessage::Request(id, wants, pull) => self.supplies.handle_request(from, id, wants, pull, env),
            MendMessage::Pull(pull) => self.supplies.handle_pull(from, pull, env),
            MendMessage::Piece(id, piece) => {
                let Some(fetch) = &mut self.fetch else { return };
                let arrived = fetch.handle_piece(id, piece, env);
                // A snapshot may have replaced the leaf meanwhile, and the peer may have gigabytes more in its fences.
                if !arrived.is_empty() && !arrived.iter().any(|leaf| self.has_wound_from(leaf.page)) {
                    self.fetch = None;
                }
                self.replacements.extend(arrived);
            }
        }
    }

    pub fn poll(&mut self, core: &mut Core, env: &mut Env) {
        self.supplies.poll(core, env);
        self.tidier.poll(&mut core.state.nodes, env);
        // Records from this replica's future would show writes that it has not applied.
        let applied = core.consensus.applied().index;
        let reached = self.replacements.extract_if(.., |leaf| leaf.as_of.index <= applied);
        // Those of a peer with another history would show writes that the group never made.
        let usable: Vec<_> = reached.filter(|leaf| core.consensus.has_applied(leaf.as_of)).collect();
        // There may be thousands of wounds, and a poll comes with every request.
        if std::mem::take(&mut self.has_ticked) || !usable.is_empty() {
            for Replacement { page, fences, as_of, records } in usable {
                replace_page(
                    page,
                    PagePart { fences, records },
                    as_of.index,
                    &mut core.state.nodes,
                    &mut env.storage,
                );
            }
            self.close_wounds(core, env);
        }
        if let Some(fetch) = self.fetch.as_mut().filter(|_| self.replacements.is_empty()) {
            fetch.poll(core, env);
        }
    }

    /// Forgets the wounds whose leaves no longer need their page, and writes off each page that has none left.
    fn close_wounds(&mut self, core: &mut Core, env: &mut Env) {
        let mut treated = BTreeSet::new();
        self.wounds.retain(|&(page, _), wound| {
            let is_healed = release_page(page, &wound.fences, &mut core.state.nodes);
            treated.extend(is_healed.then_some(page));
            !is_healed
        });
        for page in treated {
            if !self.has_wound_from(page) {
                env.storage.pages.write_off(page);
                env.counters.pages_repaired += 1;
                env.moments |= Moment::PageMended;
                self.looked_for.clear();
            }
        }
    }

    fn has_wound_from(&self, page: PageId) -> bool {
        self.wounds.range((page, Key::first())..).next().is_some_and(|((next, _), _)| *next == page)
    }
}

/// Returns the leaves that begin within `fences` and need `page`. A left neighbour that shares the page may have grown
/// into the fences, but a peer's records for them would lack its keys.
fn leaves_using<'a>(page: PageId, fences: &'a Fences, nodes: &'a Nodes) -> impl Iterator<Item = &'a Node> {
    let uses_page = move |node: &&Node| node.leaf().is_some_and(|leaf| leaf.pages().any(|id| id == page));
    nodes.overlapping(Level::LEAF, fences).filter(|node| fences.low <= node.fences().low).filter(uses_page)
}

/// Puts records that are as of the entry `as_of` in the place of the damaged page, for those of their keys that still need it.
/// They are of no use to a leaf that has absorbed a neighbour since, whose wound is measured again after [`MAX_ASKS`].
fn replace_page(page: PageId, part: PagePart, as_of: Index, nodes: &mut Nodes, storage: &mut Storage) {
    let mut hurt = Vec::new();
    for node in nodes.overlapping(Level::LEAF, &part.fences) {
        let Some(leaf) = node.leaf().filter(|leaf| leaf.merged_at() <= as_of) else { continue };
        // Keys that are mended already may have newer records, beneath which these would bring back deleted ones.
        let ranges = leaf.keys_in(page, node.fences()).filter_map(|keys| keys.intersect(&part.fences));
        hurt.extend(ranges.map(|keys| (keys, node.fences().clone(), node.changed_at.min(as_of))));
    }
    if !hurt.is_empty() {
        let sound = storage.pages.save(part.records);
        for (keys, fences, as_of) in hurt {
            nodes.rearrange(Point::At(&fences.low), |leaf| leaf.mend(&sound, keys, &fences, as_of));
        }
    }
}

/// Frees the leaves within `fences` of `page`, if all that still need it have their records in memory. Returns whether
/// they are free of it now.
fn release_page(page: PageId, fences: &Fences, nodes: &mut Nodes) -> bool {
    let in_memory = |node: &Node| node.leaf().and_then(Leaf::image).map(|_| node.fences().low.clone());
    let lows: Option<Vec<Key>> = leaves_using(page, fences, nodes).map(in_memory).collect();
    lows.iter().flatten().for_each(|low| nodes.rearrange(Point::At(low), Leaf::flatten));
    lows.is_some()
}
