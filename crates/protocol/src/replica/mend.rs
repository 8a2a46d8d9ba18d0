//! Replacing damaged pages with a peer's records.
//!
//! A request or the [`Scrub`] meets a damaged page. Each leaf that needs it is a *wound*. A peer sends its records for
//! that leaf's fences, and they take the page's place once this replica has applied as much as the peer had.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rightlink_tree::{Fences, Key, Level, Point, Records};
use serde::{Deserialize, Serialize};

use super::scrub::Scrub;
use super::tidy::Tidier;
use super::{Core, ReplicaMessage};
use crate::env::Env;
use crate::persist::Unread;
use crate::state::{Leaf, Node, NodeKey, Nodes};
use crate::storage::PageId;
use crate::{Index, MachineId, Moment};

/// A truncated file leaves tens of thousands of wounds. These bound what is asked for in one tick.
pub const MENDS_A_TICK: usize = 512;
pub const MEND_BYTES_A_TICK: usize = 1 << 20;
/// Each tick looks at every wound, so more would only slow the mending.
const MAX_WOUNDS: usize = 4 * MENDS_A_TICK;
/// Among how many leaves one tick looks for the damaged pages that requests have met. When there are more than a
/// few, it is the scrub that finds them, and it knows their leaves.
const LOOKS_A_TICK: usize = 8192;
const FEW_PAGES: usize = 64;
/// No peer can answer for fences of which a part has since moved to another group. So a wound that has been
/// asked about this often is measured again.
const MAX_ASKS: u8 = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MendMessage {
    /// Your records for these fences, as of this entry or a later one. The page's id is only echoed.
    Want {
        page: PageId,
        fences: Fences,
        since: Index,
    },
    Records {
        page: PageId,
        fences: Fences,
        as_of: Index,
        records: Arc<Records>,
    },
}

impl MendMessage {
    pub fn weight(&self) -> usize {
        match self {
            MendMessage::Want { fences, .. } => 2 * fences.low.len(),
            MendMessage::Records { fences, records, .. } => 2 * fences.low.len() + records.bytes(),
        }
    }
}

#[derive(Default)]
pub struct Mender {
    /// By damaged page, and the low key of a leaf that needs it. The parts of a split leaf share pages.
    wounds: BTreeMap<(PageId, Key), Wound>,
    /// The machine's damaged pages that have been looked for among this replica's leaves.
    looked_for: Vec<PageId>,
    /// How far that look has come, if it is under way.
    looking_from: Option<Key>,
    /// How many damaged pages the machine had met at the last tick.
    damage_seen: u64,
    has_ticked: bool,
    /// What peers have asked for since the last tick that is still being read from disk.
    wanted: Vec<(MachineId, PageId, Fences, Unread)>,
    tidier: Tidier,
    scrub: Scrub,
}

struct Wound {
    /// Of the leaf when the damage was found. It may have split since.
    fences: Fences,
    /// What had been applied when the damage was found.
    since: Index,
    bytes: usize,
    asks: u8,
    /// A peer's records, waiting until this replica has applied as much as that peer had.
    cure: Option<(Index, Arc<Records>)>,
}

impl Mender {
    pub fn damaged(&self) -> usize {
        self.wounds.keys().map(|(page, _)| page).collect::<BTreeSet<_>>().len()
    }

    /// The fences of the lowest leaf that is known to need a damaged page.
    pub fn first_damaged_leaf(&self) -> Option<&Fences> {
        self.wounds.values().map(|wound| &wound.fences).min_by_key(|fences| &fences.low)
    }

    pub fn tidy(&mut self, leaves: Vec<NodeKey>) {
        self.tidier.add(leaves);
    }

    pub fn tick(&mut self, core: &mut Core, env: &mut Env) {
        self.has_ticked = true;
        self.wanted.clear();
        if self.wounds.len() < MAX_WOUNDS / 2
            && let Some(verified) = self.scrub.tick(core, env).filter(|_| !env.pages.damaged().is_empty())
        {
            self.look(&verified, usize::MAX, core, env);
        }
        self.tidier.tick(&mut core.state.nodes, env);
        self.find_wounds(core, env);
        // The groups share one file, so damage to any of them is a warning to all.
        let seen_before = std::mem::replace(&mut self.damage_seen, env.counters.pages_damaged);
        if self.damage_seen > seen_before || !self.wounds.is_empty() {
            self.scrub.alarm();
        }
        self.ask_for_cures(core, env);
    }

    fn ask_for_cures(&mut self, core: &Core, env: &mut Env) {
        let members = core.consensus.membership().members();
        let peers: Vec<_> =
            members.filter_map(|member| Some((member, core.mates.live(member, env)?.committed))).collect();
        // Newest first, since a cure also replaces all the pages beneath the one that it is for.
        let mut bytes = 0;
        let uncured = self.wounds.iter_mut().rev().filter(|(_, wound)| wound.cure.is_none());
        for (&(page, _), wound) in uncured.take(MENDS_A_TICK) {
            if bytes >= MEND_BYTES_A_TICK {
                break;
            }
            bytes += wound.bytes;
            // A member that is behind cannot answer, and may be waiting for a snapshot that needs this page.
            let able: Vec<_> = peers.iter().filter(|(_, committed)| *committed >= wound.since).collect();
            if let Some(&&(peer, _)) = env.rng.choice(&able) {
                wound.asks += 1;
                let want = MendMessage::Want { page, fences: wound.fences.clone(), since: wound.since };
                core.send(peer, ReplicaMessage::Mend(want), env);
            }
        }
    }

    fn find_wounds(&mut self, core: &mut Core, env: &mut Env) {
        let damaged = env.pages.damaged();
        self.wounds.retain(|(page, _), _| damaged.contains(page));
        let before = self.wounds.len();
        self.wounds.retain(|_, wound| wound.cure.is_some() || wound.asks < MAX_ASKS);
        if self.wounds.len() < before {
            self.looked_for.clear();
        }
        if self.looking_from.is_none() && !damaged.iter().eq(&self.looked_for) {
            (self.looked_for, self.looking_from) = (damaged.iter().copied().collect(), Some(Key::first()));
        }
        if let Some(from) = self.looking_from.take() {
            let most = if damaged.len() <= FEW_PAGES { LOOKS_A_TICK } else { LOOKS_A_TICK / 16 };
            self.looking_from = self.look(&Fences::new(&from, None), most, core, env);
        }
    }

    /// Notes the wounds of at most `most` of these leaves, and returns where it stopped short.
    fn look(&mut self, keys: &Fences, most: usize, core: &Core, env: &Env) -> Option<Key> {
        let (since, damaged) = (core.consensus.applied().index, env.pages.damaged());
        for (looked_at, node) in core.state.nodes.overlapping(Level::LEAF, keys).enumerate() {
            if looked_at == most || self.wounds.len() >= MAX_WOUNDS {
                return Some(node.fences().low.clone());
            }
            for page in node.leaf().into_iter().flat_map(Leaf::pages).filter(|page| damaged.contains(page)) {
                let wound =
                    Wound { fences: node.fences().clone(), since, bytes: node.bytes(), asks: 0, cure: None };
                self.wounds.entry((page, wound.fences.low.clone())).or_insert(wound);
            }
        }
        None
    }

    pub fn handle(&mut self, from: MachineId, message: MendMessage, core: &mut Core, env: &mut Env) {
        match message {
            MendMessage::Want { page, fences, since } => {
                if core.consensus.applied().index >= since {
                    self.supply(from, page, fences, core, env);
                }
            }
            MendMessage::Records { page, fences, as_of, records } => {
                if let Some(wound) = self.wounds.get_mut(&(page, fences.low.clone()))
                    && wound.fences == fences
                    && as_of >= wound.since
                {
                    wound.cure.get_or_insert((as_of, records));
                }
            }
        }
    }

    fn supply(&mut self, to: MachineId, page: PageId, fences: Fences, core: &mut Core, env: &mut Env) {
        match gather(&fences, core, env) {
            Some(Ok(records)) => {
                let (as_of, records) = (core.consensus.applied().index, Arc::new(records));
                let cure = MendMessage::Records { page, fences, as_of, records };
                core.send(to, ReplicaMessage::Mend(cure), env);
            }
            Some(Err(unread @ Unread::Reading(_))) => self.wanted.push((to, page, fences, unread)),
            _ => {}
        }
    }

    pub fn poll(&mut self, core: &mut Core, env: &mut Env) {
        let read: Vec<_> = self.wanted.extract_if(.., |(.., unread)| !env.pages.is_still(*unread)).collect();
        read.into_iter().for_each(|(to, page, fences, _)| self.supply(to, page, fences, core, env));
        self.treat_wounds(core, env);
    }

    fn treat_wounds(&mut self, core: &mut Core, env: &mut Env) {
        let (applied, has_ticked) = (core.consensus.applied().index, std::mem::take(&mut self.has_ticked));
        let mut treated = BTreeSet::new();
        self.wounds.retain(|&(page, _), wound| {
            // There may be thousands, and a poll comes with every request.
            let is_worth_a_look = wound.cure.is_some() || has_ticked;
            let is_healed = is_worth_a_look && wound.treat(page, applied, &mut core.state.nodes, env);
            treated.extend(is_healed.then_some(page));
            !is_healed
        });
        for page in treated {
            if !self.has_wound_from(page) {
                env.pages.write_off(page);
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

impl Wound {
    /// Frees its leaves of `page`, by the cure or by their own records in memory. Returns whether it could.
    fn treat(&mut self, page: PageId, applied: Index, nodes: &mut Nodes, env: &mut Env) -> bool {
        let uses_page = |node: &&Node| node.leaf().is_some_and(|leaf| leaf.pages().any(|id| id == page));
        // A left neighbour that shares the page may have grown into these fences. The cure lacks its keys.
        let is_part = |node: &&Node| self.fences.low <= node.fences().low;
        let hurt: Vec<&Node> =
            nodes.overlapping(Level::LEAF, &self.fences).filter(is_part).filter(uses_page).collect();
        let in_memory = hurt.iter().all(|node| node.leaf().and_then(Leaf::image).is_some());
        // Records from this replica's future would show writes that it has not applied.
        let cure = self.cure.take_if(|(as_of, _)| *as_of <= applied);
        let sound = cure.map(|(_, records)| env.pages.save(records));
        if !in_memory && sound.is_none() {
            return false;
        }
        for fences in hurt.into_iter().map(|node| node.fences().clone()).collect::<Vec<_>>() {
            nodes.rearrange(Point::At(&fences.low), |leaf| match &sound {
                Some(sound) => leaf.mend(page, sound, fences.clone()),
                None => leaf.flatten(),
            });
        }
        true
    }
}

/// This replica's records for `fences`, or what they wait for. `None` unless it has leaves for all of them.
fn gather(fences: &Fences, core: &mut Core, env: &mut Env) -> Option<Result<Records, Unread>> {
    let (mut gathered, mut unread) = (Records::default(), None);
    let mut next = Some(fences.low.clone());
    while let Some(low) = next.filter(|low| fences.contains(low)) {
        let (node, records) = core.state.nodes.fetch(Point::At(&low), &mut env.pages, &mut env.cache)?;
        match records {
            Ok(records) => assert!(records.within(fences).all(|record| gathered.push(record))),
            Err(reason) => unread = Some(reason),
        }
        next = node.fences().high.key().cloned();
    }
    Some(unread.map_or(Ok(gathered), Err))
}
