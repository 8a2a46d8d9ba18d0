//! The upkeep of a replica's pages: finding damaged ones, replacing them from a peer, and rewriting leaves
//! that are spread over too many.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rightlink_tree::{Fences, High, Key, Level, Point, Records};
use serde::{Deserialize, Serialize};

use super::{Core, ReplicaMessage};
use crate::env::Env;
use crate::persist::Unread;
use crate::state::{Leaf, Node, NodeKey};
use crate::storage::PageId;
use crate::{Index, MachineId, Moment, Time};

/// At twenty ticks a second, the scrub reads 5 GB in about twenty minutes.
const SCRUBS_A_TICK: usize = 8;
/// After damage has been found, the rest of it must be found before another replica fails. Then the scrub keeps
/// pace with the mending, in leaves and in bytes.
const ALARMED_SCRUBS_A_TICK: usize = 2 * MENDS_A_TICK;
/// The scrub rests for this many times as long as a pass took.
const REST_FACTOR: u32 = 10;
const TIDIES_A_TICK: usize = 32;
const MAX_UNTIDY: usize = 1 << 16;
/// A truncated file leaves tens of thousands of wounds. These bound what is asked for in one tick.
const MENDS_A_TICK: usize = 512;
const MEND_BYTES_A_TICK: usize = 1 << 20;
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
    untidy: VecDeque<Key>,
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

#[derive(Default)]
struct Scrub {
    next: Key,
    /// The keys whose pages were asked for last, and the last of those pages.
    reading: Option<(Fences, PageId)>,
    began: Option<Time>,
    rest_until: Time,
    /// Damage has been found since the last pass began. It seldom comes alone, so another follows at once.
    is_alarmed: bool,
    /// This pass has met damage, or follows one that did.
    is_hurried: bool,
}

impl Mender {
    pub fn damaged(&self) -> usize {
        self.wounds.keys().map(|(page, _)| page).collect::<BTreeSet<_>>().len()
    }

    pub fn tidy(&mut self, leaves: Vec<NodeKey>) {
        let room = MAX_UNTIDY.saturating_sub(self.untidy.len());
        self.untidy.extend(leaves.into_iter().take(room).map(|(_, low)| low));
    }

    pub fn tick(&mut self, core: &mut Core, env: &mut Env) {
        self.has_ticked = true;
        self.wanted.clear();
        if self.wounds.len() < MAX_WOUNDS / 2
            && let Some(verified) = self.scrub.tick(core, env).filter(|_| !env.pages.damaged().is_empty())
        {
            self.look(&verified, usize::MAX, core, env);
        }
        self.rewrite_untidy(core, env);
        self.find_wounds(core, env);
        // The groups share one file, so damage to any of them is a warning to all.
        let seen_before = std::mem::replace(&mut self.damage_seen, env.counters.pages_damaged);
        self.scrub.is_alarmed |= self.damage_seen > seen_before || !self.wounds.is_empty();
        let members = core.consensus.membership().members();
        let peers: Vec<_> =
            members.filter_map(|member| Some((member, core.mates.live(member, env)?.committed))).collect();
        // Newest first, since a cure also replaces all the pages beneath the one that it is for.
        let mut bytes = 0;
        for (&(page, _), wound) in
            self.wounds.iter_mut().rev().filter(|(_, wound)| wound.cure.is_none()).take(MENDS_A_TICK)
        {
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

    fn rewrite_untidy(&mut self, core: &mut Core, env: &mut Env) {
        for low in
            self.untidy.drain(..self.untidy.len().min(TIDIES_A_TICK)).collect::<Vec<_>>().into_iter().rev()
        {
            let nodes = &mut core.state.nodes;
            if !nodes.covering(Level::LEAF, Point::At(&low)).and_then(Node::leaf).is_some_and(Leaf::is_untidy)
            {
                continue;
            }
            match nodes.fetch(Point::At(&low), &mut env.pages, &mut env.cache) {
                Some((_, Ok(_))) => nodes.rearrange(Point::At(&low), Leaf::tidy),
                Some((_, Err(Unread::Reading(_)))) => self.untidy.push_front(low),
                _ => {}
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
                if let Some(wound) = self
                    .wounds
                    .get_mut(&(page, fences.low.clone()))
                    .filter(|wound| wound.fences == fences && as_of >= wound.since)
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
                core.send(
                    to,
                    ReplicaMessage::Mend(MendMessage::Records { page, fences, as_of, records }),
                    env,
                );
            }
            Some(Err(unread @ Unread::Reading(_))) => self.wanted.push((to, page, fences, unread)),
            _ => {}
        }
    }

    pub fn poll(&mut self, core: &mut Core, env: &mut Env) {
        let read: Vec<_> = self.wanted.extract_if(.., |(.., unread)| !env.pages.is_still(*unread)).collect();
        read.into_iter().for_each(|(to, page, fences, _)| self.supply(to, page, fences, core, env));
        let applied = core.consensus.applied().index;
        let (mut treated, has_ticked) = (BTreeSet::new(), std::mem::take(&mut self.has_ticked));
        self.wounds.retain(|&(page, _), wound| {
            // There may be thousands, and a poll comes with every request.
            if wound.cure.is_none() && !has_ticked {
                return true;
            }
            let nodes = &mut core.state.nodes;
            let uses_page = |node: &&Node| node.leaf().is_some_and(|leaf| leaf.pages().any(|id| id == page));
            // A left neighbour that shares the page may have grown into these fences. The cure lacks its keys.
            let is_part = |node: &&Node| wound.fences.low <= node.fences().low;
            let hurt: Vec<&Node> =
                nodes.overlapping(Level::LEAF, &wound.fences).filter(is_part).filter(uses_page).collect();
            let in_memory = hurt.iter().all(|node| node.leaf().and_then(Leaf::image).is_some());
            // Records from this replica's future would show writes that it has not applied.
            let cure = wound
                .cure
                .take_if(|(as_of, _)| *as_of <= applied)
                .map(|(_, records)| env.pages.save(records));
            if !in_memory && cure.is_none() {
                return true;
            }
            for fences in hurt.into_iter().map(|node| node.fences().clone()).collect::<Vec<_>>() {
                nodes.rearrange(Point::At(&fences.low), |leaf| match &cure {
                    Some(sound) => leaf.mend(page, sound, fences.clone()),
                    None => leaf.flatten(),
                });
            }
            treated.insert(page);
            false
        });
        treated.retain(|&page| {
            self.wounds.range((page, Key::first())..).next().is_none_or(|(next, _)| next.0 != page)
        });
        for page in treated {
            env.pages.write_off(page);
            env.counters.pages_repaired += 1;
            env.moments |= Moment::PageMended;
            self.looked_for.clear();
        }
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

impl Scrub {
    /// Reads pages that nobody is asking for, so that damage is found while other replicas are still sound.
    /// Returns the keys whose pages have been read since the last call.
    fn tick(&mut self, core: &Core, env: &mut Env) -> Option<Fences> {
        // Clients' reads queue behind these, so a slow disk sets the pace.
        if self.reading.as_ref().is_some_and(|(_, last)| env.pages.is_still(Unread::Reading(*last))) {
            return None;
        }
        let verified = self.reading.take().map(|(keys, _)| keys);
        if env.now >= self.rest_until || self.is_alarmed {
            self.read_on(core, env);
        }
        verified
    }

    fn read_on(&mut self, core: &Core, env: &mut Env) {
        self.is_hurried |= self.is_alarmed;
        if self.began.is_none() {
            (self.is_alarmed, self.rest_until) = (false, env.now);
        }
        let began = *self.began.get_or_insert(env.now);
        let mut keys = Fences::new(&self.next, None);
        let mut leaves = core.state.nodes.overlapping(Level::LEAF, &keys);
        let most = if self.is_hurried { ALARMED_SCRUBS_A_TICK } else { SCRUBS_A_TICK };
        let (mut bytes, mut last) = (0, None);
        for leaf in leaves.by_ref().take(most).filter_map(Node::leaf) {
            last = leaf.pages().inspect(|&page| env.pages.verify(page)).last().or(last);
            bytes += leaf.size().bytes;
            if bytes >= 2 * MEND_BYTES_A_TICK {
                break;
            }
        }
        match leaves.next() {
            Some(node) => {
                self.next = node.fences().low.clone();
                keys.high = High::Key(self.next.clone());
            }
            None => {
                let rest_until =
                    env.now + ((env.now - began) * REST_FACTOR).max(env.limits.shortest_scrub_rest);
                *self = Scrub { rest_until, is_alarmed: self.is_alarmed, ..Scrub::default() };
            }
        }
        self.reading = last.map(|last| (keys, last));
    }
}
