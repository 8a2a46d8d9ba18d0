//! Lazy updates (Rules 2 to 4), with the tree's own [`FactMap`] and [`Header::half_split`].
//!
//! Each step is one entry in one group's log, one relay, or one hop of a search. The tree starts as one leaf
//! and splits, merges and moves on every level. Posts and relinks travel for any length of time, and are
//! lost with their leader and sent again. One machine keeps copies; any relay may reach it at any later time,
//! repeatedly or never. Handoffs are taken to be sound, which [`crate::handoff`] checks, and a post is taken
//! to find its parent, as any search does.
//!
//! `tree` has the groups' steps, `search` the searching machine's, and this file the properties.

mod search;
mod tree;

#[cfg(doc)]
use rightlink_tree::{FactMap, Header};
use rightlink_tree::{GroupId, Level};
use stateright::{Model, Property};

use self::search::{Copies, Ending, Search};
use self::tree::{Duty, Tree};

pub const PARENTS_CONVERGE: &str = "with no duty left, every parent knows exactly its children";
pub const LINKS_CONVERGE: &str = "with no duty left, every right link names its neighbour's home";
pub const COPIES_CONVERGE: &str = "with no duty left, copies that get every relay agree with the tree";
pub const NEVER_LOOPS: &str = "a search ends, and waits only for a node that is really on its way";
pub const FINDS: &str = "a search reaches the leaf by forwarding facts alone, or else once posts are done";

pub const POST_MEETS_SPLIT: &str = "a post finds that its parent has split under it";
pub const POST_OVERTAKEN: &str = "a post is overtaken by a newer one";
pub const FORWARDED: &str = "a search follows a forwarding fact";
pub const MOVES_RIGHT: &str = "a search reaches its leaf along a right link";
pub const GOES_UP: &str = "a search reaches its leaf by going up a level";
pub const OUTRUN: &str = "a search under way is outrun by its leaf";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The papers' lost insert: what lies beyond the parent's high key is dropped.
    DropsRestOfPost,
    LastPostWins,
    LastRelayWins,
    LastRelinkWins,
    /// A delivered post ends the duty, even if the node has changed since.
    DischargesAnyVersion,
    MergeKeepsLeftVersion,
    /// A search follows a fact again after it has led nowhere.
    ForgetsSpentLeads,
    NeverGoesUp,
    /// A right link's version is taken to speak of the key that is sought.
    TrustsLinkVersion,
}

#[derive(Clone, Copy, Debug)]
pub struct Lazy {
    pub keys: u8,
    pub groups: u32,
    /// Only nodes up to this level split or move.
    pub top: Level,
    /// How many posts and relinks may be under way at once.
    pub errands: usize,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

/// How often each step may still be taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub splits: u8,
    pub merges: u8,
    pub moves: u8,
    pub dropped_facts: u8,
    pub relays: u8,
    /// Searches that run while the tree changes. Besides these, one for each key is tried in every state.
    pub searches: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    tree: Tree,
    copies: Copies,
    search: Option<Search>,
    budget: Budget,
}

/// Nodes, errands and relays are named by their place in their lists.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Split {
        node: usize,
        cut: u8,
    },
    /// Of two leaves, as when a range is cleared.
    Merge {
        left: usize,
    },
    LetGo {
        node: usize,
        to: GroupId,
    },
    TakeOver {
        node: usize,
    },
    DropForwarding(GroupId),
    Send {
        node: usize,
        duty: Duty,
    },
    Deliver {
        errand: usize,
    },
    Lose {
        errand: usize,
    },
    Relay {
        news: usize,
    },
    Search {
        key: u8,
    },
    Hop,
}

impl Budget {
    /// `None` if the step is used up.
    fn spend(mut self, step: Step) -> Option<Budget> {
        let left = match step {
            Step::Split { .. } => &mut self.splits,
            Step::Merge { .. } => &mut self.merges,
            Step::LetGo { .. } => &mut self.moves,
            Step::DropForwarding(_) => &mut self.dropped_facts,
            Step::Relay { .. } => &mut self.relays,
            Step::Search { .. } => &mut self.searches,
            _ => return Some(self),
        };
        *left = left.checked_sub(1)?;
        Some(self)
    }
}

impl Lazy {
    /// How a new search for each key would end, if the tree stood still.
    fn endings(&self, world: &World) -> impl Iterator<Item = (Ending, Search)> {
        let mut copies = world.copies.clone();
        if self.has_dropped_facts(world) {
            // Going up needs a level to go to. Every machine is told of the root, and asks until it has been.
            copies.learn(&world.tree.root(), None);
        }
        (0..self.keys).map(move |key| Search::new(key).finish(&world.tree, copies.clone(), self.flaw))
    }

    fn has_dropped_facts(&self, world: &World) -> bool {
        world.budget.dropped_facts < self.budget.dropped_facts
    }

    fn never_loops(&self, world: &World) -> bool {
        let under_way =
            world.search.clone().map(|search| search.finish(&world.tree, world.copies.clone(), self.flaw));
        self.endings(world).chain(under_way).all(|(ending, search)| match ending {
            Ending::Loops => false,
            Ending::Waits => world.tree.is_moving(search.key),
            Ending::Found | Ending::OutOfLeads => true,
        })
    }

    /// A search that runs out of leads tries again, and in the end asks every group. Here that is a failure.
    fn finds(&self, world: &World) -> bool {
        let excused = self.has_dropped_facts(world) && !world.tree.is_settled();
        excused
            || self
                .endings(world)
                .all(|(ending, search)| ending == Ending::Found || world.tree.is_moving(search.key))
    }

    fn finds_by(&self, world: &World, way: impl Fn(&search::Ways) -> bool) -> bool {
        self.endings(world).any(|(ending, search)| ending == Ending::Found && way(&search.ways))
    }

    fn copies_converge(&self, world: &World) -> bool {
        let mut copies = world.copies.clone();
        // Newest first, which is the worst order.
        let mut news: Vec<_> = world.tree.news.iter().collect();
        news.sort_by_key(|fact| std::cmp::Reverse(fact.version));
        news.into_iter().for_each(|fact| copies.learn(fact, self.flaw));
        world.tree.facts().all(|fact| copies.agree_with(&fact))
    }
}

impl Model for Lazy {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (tree, mut copies) = (Tree::new(self.budget.relays > 0), Copies::default());
        copies.learn(&tree.root(), None);
        vec![World { tree, copies, search: None, budget: self.budget }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.tree.steps(self, steps);
        steps.extend((0..world.tree.news.len()).map(|news| Step::Relay { news }));
        match world.search {
            None => steps.extend((0..self.keys).map(|key| Step::Search { key })),
            Some(_) => steps.push(Step::Hop),
        }
        steps.retain(|&step| world.budget.spend(step).is_some());
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = World { budget: before.budget.spend(step)?, ..before.clone() };
        match step {
            Step::Relay { news } => world.copies.learn(&world.tree.news[news], self.flaw),
            Step::Search { key } => world.search = Some(Search::new(key)),
            Step::Hop => {
                let ending = world.search.as_mut()?.hop(&world.tree, &mut world.copies, self.flaw);
                world.search.take_if(|_| matches!(ending, Some(Ending::Found | Ending::OutOfLeads)));
            }
            step => world.tree.take(step, self.flaw)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Claim = Property<Lazy>;
        vec![
            Claim::always(PARENTS_CONVERGE, |_, world| {
                !world.tree.is_settled() || world.tree.parents_agree()
            }),
            Claim::always(LINKS_CONVERGE, |_, world| !world.tree.is_settled() || world.tree.links_agree()),
            Claim::always(COPIES_CONVERGE, |model, world| {
                model.budget.relays == 0 || !world.tree.is_settled() || model.copies_converge(world)
            }),
            Claim::always(NEVER_LOOPS, Lazy::never_loops),
            Claim::always(FINDS, Lazy::finds),
            Claim::sometimes(POST_MEETS_SPLIT, |_, world| world.tree.has_post_across_parents()),
            Claim::sometimes(POST_OVERTAKEN, |_, world| world.tree.has_overtaken_post()),
            // These run searches, so they are tried only where the tree is at rest.
            Claim::sometimes(FORWARDED, |model, world| {
                world.tree.is_settled() && model.finds_by(world, |ways| ways.forwarded)
            }),
            Claim::sometimes(MOVES_RIGHT, |model, world| {
                world.tree.is_settled() && model.finds_by(world, |ways| ways.right)
            }),
            Claim::sometimes(GOES_UP, |model, world| {
                world.tree.is_settled() && model.finds_by(world, |ways| ways.up)
            }),
            Claim::sometimes(OUTRUN, |_, world| {
                world
                    .search
                    .as_ref()
                    .is_some_and(|search| search.ways.forwarded && world.tree.is_moving(search.key))
            }),
        ]
    }
}

/// The key with this number. The first is the empty key, where the tree begins.
fn key_of(number: u8) -> rightlink_tree::Key {
    [number][..usize::from(number > 0)].into()
}
