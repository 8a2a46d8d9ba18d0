//! Keeping leaves that a replica is about to give up, if they may be the last copy of some writes.
//!
//! The replica goes on, and the leaves become a *stash*: a [halted](super::halt) replica with a number of its own, which shares
//! their pages. It is reported, saved and dropped like what is left of a removed group. There are three kinds.
//!
//! - The leaves that the end of a log would have changed are stashed if nobody can tell whether that was committed. The group
//!   may have [leapt](crate::Term::after_leap) past it on an operator's word, or a recovery may have left out its conditional writes. Only an operator
//!   can have these dropped.
//! - So is a whole replica that is [set aside](super::set_aside), and what an unfinished copy has of a partition.
//! - The leaves that left the group while the replica [lagged](super::lag) are stashed until their keys are seen to be served. An
//!   operator hears of them only if a recovery has rebuilt those keys meanwhile.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, GroupId, Level, RangeSet, Revision, Version};

use crate::base::identity::history::History;
use crate::base::raft::{Position, RaftMessage};
use crate::checkpoint::restart::RecoveredReplica;
use crate::env::{Context, Env};
use crate::ops::identity::preview;
use crate::ops::index;
use crate::replica::{Core, Replica};
use crate::roster::{IndexBuild, RecoveryNumber, STASH_NUMBERS, is_stash};
use crate::state::{Cause, GroupMeta, Leaf, Node};
use crate::{Index, Term};

/// Leaves that do not overlap, on their way to becoming a stash.
pub struct Stash {
    leaves: Vec<Node>,
    needs_operator: bool,
    ledger: GroupMeta,
}

/// A replica's part in making stashes.
#[derive(Default)]
pub struct Stasher {
    /// The machine has yet to make replicas of these.
    new: Vec<Stash>,
    durability: Durability,
    /// Where the log ended when its end was last stashed.
    stashed_log: Option<Position>,
    /// In a stash, the keys of which a recovery has salvaged a later state.
    superseded: RangeSet,
}

/// How far the latest stash that needs an operator is from the disk.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Durability {
    AwaitsCheckpoint,
    InCheckpoint,
    #[default]
    Durable,
}

impl Stash {
    /// Makes the replica. Its number is random, so that a late command to discard an earlier stash does not meet this one.
    pub fn into_replica(self, is_taken: impl Fn(GroupId) -> bool, env: &mut Env) -> (GroupId, Replica) {
        let mut numbers = std::iter::repeat_with(|| GroupId(env.rng.u32(STASH_NUMBERS)));
        let number = numbers.find(|&number| !is_taken(number)).expect("the numbers never end");
        let mut stash = RecoveredReplica::empty(number, &env.roster.settings);
        (stash.forgetful, stash.kept_at) = (false, self.needs_operator.then(|| stash.saved.last()));
        stash.state.ledger.replace(self.ledger);
        for leaf in self.leaves {
            // A stash is in no handoff, and a leaf that is leaving would count neither as records nor as memory.
            let mut leaf = leaf.map_leaf(Leaf::detached);
            leaf.forget_past();
            stash.state.nodes.insert(Node { leaving: false, ..leaf });
        }
        let mut replica = Replica::new(stash, env);
        replica.halt(env);
        (number, replica)
    }
}

impl Stasher {
    pub(super) fn add(&mut self, leaves: Vec<Node>, ledger: GroupMeta, needs_operator: bool) {
        self.new.push(Stash { leaves, needs_operator, ledger });
        if needs_operator {
            self.durability = Durability::AwaitsCheckpoint;
        }
    }

    /// Whether the replica is no longer needed for its stashes' sake.
    pub(super) fn is_settled(&self) -> bool {
        self.new.is_empty() && self.is_durable()
    }

    /// Whether a crash would spare the stashes. Until then the log must not be told to forget what they hold.
    pub fn is_durable(&self) -> bool {
        self.durability == Durability::Durable
    }

    pub fn awaits_checkpoint(&self) -> bool {
        self.durability == Durability::AwaitsCheckpoint
    }

    pub fn handle_checkpoint_taken(&mut self) {
        assert!(self.new.is_empty(), "a checkpoint must not give up leaves without their stash");
        if self.awaits_checkpoint() {
            self.durability = Durability::InCheckpoint;
        }
    }

    pub fn handle_checkpoint_durable(&mut self) {
        if self.durability == Durability::InCheckpoint {
            self.durability = Durability::Durable;
        }
    }
}

/// Sorts leaves by their build of the index. Those that are leaving may have an earlier one than their `ledger`.
fn by_build(leaves: impl IntoIterator<Item = Node>, ledger: &GroupMeta) -> BTreeMap<IndexBuild, Vec<Node>> {
    let mut sorted = BTreeMap::<_, Vec<_>>::new();
    for leaf in leaves {
        sorted.entry(index::build_of(leaf.fences(), ledger)).or_default().push(leaf);
    }
    sorted
}

impl Core {
    /// `build` must be of the same moment as the leaves. It says whether their keys in the index's range are entries or records.
    fn stash(&mut self, leaves: Vec<Node>, build: IndexBuild, needs_operator: bool) {
        self.stash_with_deletes(leaves, &[], build, needs_operator);
    }

    /// A merge takes only these `deletes` as proof that a key which the stash lacks was removed.
    fn stash_with_deletes(
        &mut self,
        mut leaves: Vec<Node>,
        deletes: &[(Fences, Revision)],
        build: IndexBuild,
        needs_operator: bool,
    ) {
        let mut ledger = GroupMeta::default();
        ledger.ext.indexed.build = build;
        ledger.ext.descent.take_over(self.state.ledger.ext.descent.lineage());
        let is_empty = |leaf: &Node| leaf.leaf().and_then(Leaf::exact_records) == Some(0);
        leaves.retain(|leaf| {
            (!is_empty(leaf) || deletes.iter().any(|(keys, _)| keys.overlaps(leaf.fences())))
                && index::may_have_records(leaf.fences(), &ledger)
        });
        if leaves.iter().all(is_empty) {
            return;
        }
        deletes.iter().for_each(|(keys, revision)| ledger.ext.removals.note(Cause::Delete, keys, *revision));
        ledger.handoffs.pause(self.known_recovery(), 0);
        self.stasher.add(leaves, ledger, needs_operator);
    }

    /// Stashes these of its own leaves, until an operator has them dropped.
    pub(crate) fn stash_for_operator(&mut self, leaves: Vec<Node>) {
        for (build, leaves) in by_build(leaves, &self.state.ledger) {
            self.stash(leaves, build, true);
        }
    }

    /// Returns the latest recovery that began before this state. A group that was founded since has only the stamps of its
    /// writes to show that.
    fn known_recovery(&self) -> RecoveryNumber {
        let (sessions, handoffs) = (&self.state.ledger.sessions, &self.state.ledger.handoffs);
        handoffs.fenced_by().max(RecoveryNumber::before(sessions.stamps().fold(sessions.floor(), Ord::max)))
    }

    /// Returns the leaves whose keys a recovery has rebuilt since this state, without reading them.
    pub(super) fn overlooked_leaves(&self, env: &Context) -> impl Iterator<Item = &Node> {
        let known = self.known_recovery();
        let was_rebuilt = move |leaf: &&Node| {
            let version = Version::max(leaf.header.version, known.first_version());
            env.roster.rebuilt_since(version).flatten().any(|keys| keys.overlaps(leaf.fences()))
        };
        let leaves = self.state.nodes.overlapping(Level::LEAF, &Fences::all());
        leaves.take_while(move |_| known < env.roster.recoveries()).filter(was_rebuilt)
    }

    /// Stashes the leaves that the entries from `first` on would change, as they would be at the end of the log.
    pub(super) fn stash_log_from(&mut self, first: Index, env: &Context) {
        let (applied, last) = (self.consensus.applied().index, self.consensus.last());
        if first <= last.index && self.stasher.stashed_log.replace(last) != Some(last) {
            let entries: Vec<_> = self.consensus.entries_after(applied).collect();
            let after = preview::leaves_after(
                None,
                applied,
                &entries,
                &self.state,
                &env.roster.settings,
                &env.limits,
            );
            let changed =
                after.nodes.overlapping(Level::LEAF, &Fences::all()).filter(|leaf| leaf.changed_at >= first);
            let (all, since) = (Fences::all(), self.state.ledger.last_revision().next());
            let noted = |cause| after.ledger.ext.removals.since(cause, &all, since);
            let deletes = Vec::from_iter([Cause::Delete, Cause::RangeDelete].into_iter().flat_map(noted));
            for (build, leaves) in by_build(changed.cloned(), &after.ledger) {
                self.stash_with_deletes(leaves, &deletes, build, true);
            }
        }
    }

    /// Call this before the entries from `first` on are given up on the word of a leader of `term`. Raft's proof that they were
    /// never committed does not reach across a leap.
    fn give_up_log_from(&mut self, first: Index, term: Term, env: &Context) {
        let first_term = self.consensus.term_at(first);
        if first_term.is_some_and(|own| term.has_leapt_since(own)) {
            self.stash_log_from(first, env);
        }
    }

    /// Stashes what `append` would overwrite, if need be, and returns whether it may be taken now.
    pub(crate) fn may_overwrite(&mut self, append: &RaftMessage, env: &Context) -> bool {
        let Some(first) = self.consensus.first_conflict_with(append) else { return true };
        self.give_up_log_from(first, append.term, env);
        self.stasher.is_durable()
    }

    /// Stashes what a complete copy with this `history` is about to replace. One checkpoint will hold both.
    pub(crate) fn stash_before_install(&mut self, history: &History, env: &Context) {
        let shared = self.consensus.unapplied_entries_of(history).count() as u64;
        let first = Index(self.consensus.applied().index.next().0 + shared);
        self.give_up_log_from(first, self.consensus.term(), env);
        let departed = self.state.staged.departed_leaves(&self.state.nodes);
        for (build, leaves) in by_build(departed, &self.state.ledger) {
            self.stash(leaves, build, false);
        }
    }

    /// Stashes the runs whose handoffs have just ended, if the replica has heard late of that.
    pub(crate) fn stash_departed_runs(&mut self, env: &Context) {
        for (run, build) in std::mem::take(&mut self.state.departed_runs) {
            if self.lag.may_lag(env.now) && !self.consensus.leads() {
                self.stash(run, build, false);
            }
        }
    }
}

impl Replica {
    pub fn is_stash(&self) -> bool {
        is_stash(self.core.state.group())
    }

    /// Returns those of this stash's leaves that were committed, and of which `survivor` has only earlier states. A key's version
    /// rises whenever it changes group, so the indices of two leaves of one version are of one log.
    pub fn leaves_later_than<'a>(&'a self, survivor: &'a Replica) -> impl Iterator<Item = &'a Node> {
        let (own, theirs) = (&self.core.state, &survivor.core.state);
        let age = |leaf: &Node| (leaf.header.version, leaf.changed_at);
        let is_later = move |leaf: &&Node| {
            let latest = theirs.nodes.overlapping(Level::LEAF, leaf.fences()).map(age).max();
            latest.is_some_and(|latest| latest < age(leaf))
                && index::build_of(leaf.fences(), &theirs.ledger) == own.ledger.ext.indexed.build
        };
        let leaves = own.nodes.overlapping(Level::LEAF, &Fences::all());
        leaves.take_while(|_| self.is_stash() && !self.core.is_kept()).filter(is_later)
    }

    pub fn lineage(&self) -> rightlink_wire::Lineage {
        self.core.state.ledger.ext.descent.lineage()
    }

    /// Drops those of a stash's leaves whose keys had all moved on, and were `salvaged` from where they went.
    pub fn prune_stash(&mut self, salvaged: &[(Fences, Version)]) {
        if !self.is_stash() || self.core.is_kept() {
            return;
        }
        let Core { state, stasher, .. } = &mut self.core;
        for (keys, version) in salvaged {
            // One of format 7 may be of an unfinished copy, and a merge that was never committed would look like its move.
            let is_earlier = |leaf: &&Node| {
                version.has_moved_on_from(leaf.header.version) && leaf.ext.revisions.newest != Revision::NONE
            };
            let earlier = state.nodes.overlapping(Level::LEAF, keys).filter(is_earlier);
            for leaf in Vec::from_iter(earlier.map(|leaf| leaf.fences().clone())) {
                stasher.superseded.insert(&leaf.intersect(keys).expect("they overlap"));
                if stasher.superseded.encloses(&leaf) {
                    state.nodes.remove_overlapping(Level::LEAF, &leaf);
                }
            }
        }
    }

    pub fn take_stashes(&mut self) -> Vec<Stash> {
        std::mem::take(&mut self.core.stasher.new)
    }

    /// Stashes what only this replica may have, although it is dismissed. Returns whether it may be dropped now.
    pub fn prepare_to_be_dropped(&mut self, env: &Context) -> bool {
        let core = &mut self.core;
        if !self.is_halted && core.state.is_whole() {
            core.give_up_log_from(core.consensus.committed().next(), core.consensus.term(), env);
            if self.stashed_overlooked.replace(env.roster.recoveries()) != Some(env.roster.recoveries()) {
                core.stash_for_operator(core.overlooked_leaves(env).cloned().collect());
            }
        }
        core.stasher.is_settled()
    }
}
