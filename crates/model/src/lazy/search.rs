//! A search and the answers that it gets: the protocol's `routing/trail.rs` and `replica/serve.rs`.

use rightlink_tree::{Fact, FactMap, Fences, Key, Level, Point, Version};

use super::{Flaw, Tree, key_of};

/// No search of so small a tree needs half as many.
const MAX_HOPS: usize = 32;

/// One machine's runs, level by level.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Copies(Vec<FactMap>);

impl Copies {
    pub fn learn(&mut self, fact: &Fact, flaw: Option<Flaw>) {
        self.0.resize_with(self.0.len().max(fact.level.index() + 1), FactMap::default);
        let level = &mut self.0[fact.level.index()];
        if flaw == Some(Flaw::LastRelayWins) {
            level.forget(&fact.fences);
        }
        level.merge(&fact.as_run());
    }

    pub fn agree_with(&self, fact: &Fact) -> bool {
        let truth = FactMap::from_iter([fact.as_run()]).digest(&fact.fences);
        self.0.get(fact.level.index()).is_some_and(|level| level.digest(&fact.fences) == truth)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Search {
    pub key: u8,
    /// For each level, the newest version that has led nowhere.
    spent: [Version; 4],
    right_link: Option<Fact>,
    furthest_right: Key,
    has_followed_link: bool,
    /// For each level, whether a node has named its child.
    has_answered: [bool; 4],
    pub ways: Ways,
}

/// The kinds of hop that a search has made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ways {
    pub forwarded: bool,
    pub right: bool,
    pub up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Found,
    /// It has been told that the node is about to arrive, and will ask the same group again.
    Waits,
    OutOfLeads,
    Loops,
}

enum Answer {
    Leaf(Fact),
    Child(Vec<Fact>),
    Moved(Fact),
    Right(Fact),
    NotYet,
    NotHere,
}

impl Search {
    pub fn new(key: u8) -> Search {
        Search { key, ..Search::default() }
    }

    pub fn finish(mut self, tree: &Tree, mut copies: Copies, flaw: Option<Flaw>) -> (Ending, Search) {
        ((0..MAX_HOPS).find_map(|_| self.hop(tree, &mut copies, flaw)).unwrap_or(Ending::Loops), self)
    }

    /// Asks one group, and learns from its answer.
    pub fn hop(&mut self, tree: &Tree, copies: &mut Copies, flaw: Option<Flaw>) -> Option<Ending> {
        let key = key_of(self.key);
        let Some(lead) = self.lead(&key, copies, flaw) else { return Some(Ending::OutOfLeads) };
        let answer = answer(tree, &lead, &key, flaw);
        if !matches!(answer, Answer::NotYet) && flaw != Some(Flaw::ForgetsSpentLeads) {
            self.spend(&lead);
        }
        match answer {
            Answer::Leaf(fact) => {
                copies.learn(&fact, None);
                return Some(Ending::Found);
            }
            Answer::NotYet => return Some(Ending::Waits),
            Answer::Child(facts) => {
                self.has_answered[lead.level.index()] = true;
                facts.iter().for_each(|fact| copies.learn(fact, None));
            }
            Answer::Moved(fact) => {
                self.ways.forwarded = true;
                copies.learn(&fact, None);
            }
            Answer::Right(link) if self.furthest_right < link.fences.low => {
                (self.ways.right, self.furthest_right) = (true, link.fences.low.clone());
                self.right_link = Some(link);
            }
            Answer::Right(_) | Answer::NotHere => self.ways.up = true,
        }
        None
    }

    /// The lowest fact about the key that has not led nowhere, or else a right link on that level. Before a second link, it
    /// asks the parent.
    fn lead(&self, key: &[u8], copies: &Copies, flaw: Option<Flaw>) -> Option<Fact> {
        let levels = if flaw == Some(Flaw::NeverGoesUp) { 1 } else { copies.0.len() };
        let unspent = |level: usize| {
            copies.0[level].covering(Point::At(key)).filter(|fact| fact.version > self.spent[level])
        };
        let by_link = |level| {
            let link = self.right_link.as_ref().filter(|link| link.level.index() == level)?;
            let above =
                (level + 1..levels).take_while(|&level| self.has_followed_link && !self.has_answered[level]);
            above.filter_map(unspent).next().or(Some(link))
        };
        (0..levels).find_map(|level| unspent(level).or_else(|| by_link(level))).cloned()
    }

    fn spend(&mut self, lead: &Fact) {
        match self.right_link.take_if(|link| link == lead) {
            Some(_) => self.has_followed_link = true,
            None => self.spent[lead.level.index()] = lead.version,
        }
    }
}

/// What the group that `followed` names says about `key`.
fn answer(tree: &Tree, followed: &Fact, key: &[u8], flaw: Option<Flaw>) -> Answer {
    let Fact { level, group, .. } = *followed;
    let nearest = tree.level(level).rfind(|node| node.home == group && node.header.fences.low[..] <= *key);
    if let Some(node) = nearest.filter(|node| node.header.fences.contains(key) && node.bound_for.is_none()) {
        let child = node.children.covering(Point::At(key)).cloned();
        let facts = child.into_iter().chain([node.fact()]).collect();
        return if level == Level::LEAF { Answer::Leaf(node.fact()) } else { Answer::Child(facts) };
    }
    match tree.forwarding(group, level, key) {
        Some(fact) if followed.version < fact.version => return Answer::Moved(fact.clone()),
        // The search knows of a later move than the last one from here, so that move leads back here.
        Some(_) => return Answer::NotYet,
        None => {}
    }
    let right_link = || {
        let part = &nearest.filter(|node| node.header.fences.overlaps(&followed.fences))?.header;
        let (link, low) = (part.right?, part.fences.high.key().filter(|high| high[..] <= *key)?.clone());
        let version = if flaw == Some(Flaw::TrustsLinkVersion) { link.version } else { Version::default() };
        Some(Fact {
            level,
            fences: Fences { low, high: followed.fences.high.clone() },
            version,
            group: link.group,
        })
    };
    right_link().map_or(Answer::NotHere, Answer::Right)
}
