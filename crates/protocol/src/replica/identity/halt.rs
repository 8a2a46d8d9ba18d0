//! A replica whose group the roster has removed. It takes no part in anything again (Rule 11).
//!
//! Usually it is dropped a moment later. If the group was lost, it is kept until the [recovery](crate::recovery) has
//! read its leaves. One that holds more than the recovery read is *unsalvaged*, and only an operator can have it dropped.
//! A [kept](super::fork) replica of a live group is saved and dropped by the same commands, and halts when it is first read.

use rightlink_tree::{Fences, Level, RangeSet};
use rightlink_wire::Outcome;

use crate::base::identity::history::Prefix;
use crate::env::{Context, Env, Network};
use crate::ops::identity::recover;
use crate::recovery::{Doubtful, Listing};
use crate::replica::reads::follower_reads::Guide;
use crate::replica::snapshot::Intake;
use crate::replica::{Core, Replica};
use crate::roster::{RecoveryNumber, is_roster_group};

/// The keys for which recoveries have compared this process's replica with their other sources.
#[derive(Default)]
pub struct Compared {
    keys: RangeSet,
    latest_run: RecoveryNumber,
}

impl Compared {
    fn note(&mut self, keys: &Fences, run: RecoveryNumber) {
        // A run in between went without this replica, and may have rebuilt keys that an earlier one had only read.
        if run > self.latest_run.next() {
            self.keys = RangeSet::default();
        }
        self.keys.insert(keys);
        self.latest_run = run;
    }

    fn covers(&self, keys: &Fences, env: &Context) -> bool {
        self.latest_run == env.roster.recoveries() && self.keys.encloses(keys)
    }
}

impl Core {
    /// Returns the entries that the ending of a removed group must have. Raft proves that the rest of a log was either taken over
    /// or never committed, but not across a leap.
    fn possibly_committed(&self, env: &Context) -> Prefix {
        let Core { consensus, state, .. } = self;
        match consensus.term_at(consensus.committed().next()) {
            Some(term) if env.roster.has_retired_after_leap(state.group(), term) => {
                consensus.ending().whole()
            }
            _ => consensus.committed_prefix(),
        }
    }
}

impl Replica {
    /// Makes the replica step down, and from now on neither send nor hear anything.
    pub fn halt(&mut self, env: &mut Env) {
        self.is_halted = true;
        self.intake.halt(&mut self.core);
        self.committed_at_halt.get_or_insert_with(|| self.core.possibly_committed(env));
        // This disk may stand in for one that was not mounted. The mark must no longer prove that one for this group.
        env.storage.log.touch(self.core.state.group());
        self.core.consensus.follow(self.core.consensus.term(), None);
        self.change_role(env);
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Whether it has a leaf, or log entries that may give it one.
    pub fn may_hold_records(&self) -> bool {
        let state = &self.core.state;
        let has_leaf =
            !state.is_whole() || state.nodes.overlapping(Level::LEAF, &Fences::all()).next().is_some();
        !is_roster_group(state.group()) && (has_leaf || self.has_unapplied())
    }

    /// Whether it has log entries, or leaves of an unfinished copy, that its nodes do not show.
    pub(crate) fn has_unapplied(&self) -> bool {
        let Core { consensus, state, .. } = &self.core;
        consensus.last().index > consensus.applied().index
            || (matches!(self.intake, Intake::Fetching(_)) && state.staged.fetched_leaves().next().is_some())
    }

    /// Whether it may hold writes that a recovery did not read, or that its group never had.
    pub fn is_unsalvaged(&self, env: &Network) -> bool {
        let group = self.core.state.group();
        if !env.roster.has_removed_group(group) {
            return self.is_kept() || self.awaits_choice(env);
        }
        if self.is_stash() {
            return self.core.is_kept() || self.core.overlooked_leaves(env).next().is_some();
        }
        let (last, staged) = (self.core.consensus.last(), &self.core.state.staged);
        // Across a leap, the newer log need not have all that was committed.
        let goes_further = || {
            env.roster
                .salvaged_up_to(group)
                .is_some_and(|read| last > read || read.term.has_leapt_since(last.term))
        };
        let has_copied_more = || {
            staged.fetched_leaves().next().is_some()
                && staged.progress().is_some_and(|copy| !env.roster.accounts_for(group, copy.newest()))
        };
        let may_have_forked =
            || self.committed_at_halt.is_some_and(|committed| !env.roster.accounts_for(group, committed));
        self.is_halted
            && !env.roster.is_salvaging(group)
            && (goes_further()
                || has_copied_more()
                || may_have_forked()
                || self.is_kept()
                || self.may_hold_unfound_leaf(env)
                || self.may_hold_later_leaf(env))
            && self.may_hold_records()
    }

    /// Whether it has a leaf of keys for which some recovery found none, or log entries that may give it one.
    fn may_hold_unfound_leaf(&self, env: &Context) -> bool {
        let state = &self.core.state;
        env.roster.unfound().any(|(keys, replaced_at)| {
            self.has_unapplied()
                || state.nodes.overlapping(Level::LEAF, keys).any(|leaf| leaf.header.version < replaced_at)
        })
    }

    /// Whether it has a leaf of keys that some recovery rebuilt without seeing that leaf, or log entries that may give it one.
    ///
    /// A log that is behind the one that was read shows nothing: the group may have given the leaf away in between, and the
    /// recovery may have found only an older copy elsewhere.
    fn may_hold_later_leaf(&self, env: &Context) -> bool {
        let Core { consensus, state, .. } = &self.core;
        // The recovery that read this very log has seen the same leaves.
        let aware = usize::from(env.roster.salvaged_up_to(state.group()) == Some(consensus.last()));
        let was_overlooked = |leaf: &Fences, version| {
            let is_unseen =
                |keys: &Fences| keys.intersect(leaf).is_some_and(|keys| !self.compared.covers(&keys, env));
            env.roster.rebuilt_since(version).filter(|rebuilt| rebuilt.iter().any(is_unseen)).count() > aware
        };
        was_overlooked(&Fences::all(), Default::default())
            && (self.has_unapplied()
                || state
                    .nodes
                    .overlapping(Level::LEAF, &Fences::all())
                    .any(|leaf| was_overlooked(leaf.fences(), leaf.header.version)))
    }

    /// Passes on the reads that were waiting, and lets what is in the log reach the disk.
    pub(crate) fn poll_halted(&mut self, env: &mut Env) {
        if self.is_unsalvaged(env) {
            // Only then can it tell the operator how many records it has, or find that it has none.
            self.apply_whole_log(env);
        }
        self.proxy.poll(Guide::Nobody, &mut self.core, env);
        self.core.consensus.flush(&mut env.storage.log, |_, _| {});
        // What it applies from here on may never have been committed, so no copy must learn of it.
        self.core.state.nodes.take_news();
    }

    /// Reads a page of the leaves, or returns `None` if the disk has yet to deliver them.
    ///
    /// The [whole log](super::uncommitted) is applied first.
    pub fn read_remains(&mut self, keys: Fences, env: &mut Env) -> Option<Outcome> {
        if !self.is_halted {
            self.halt(env);
        }
        if !self.apply_whole_log(env) {
            return None;
        }
        if self.is_unsalvaged(env) {
            return recover::list_for_saving(&keys, &mut self.core.state, env).ok();
        }
        if env.roster.is_salvaging(self.core.state.group()) {
            self.compared.note(&keys, env.roster.recoveries());
        }
        recover::list(&Listing::Leaves(keys), true, &mut self.core.state, env).ok()
    }

    /// Applies the whole log, and returns whether that is done and the present run of a recovery has yet to read it.
    pub fn begin_salvage(&mut self, env: &mut Env) -> bool {
        self.is_halted && self.apply_whole_log(env) && self.compared.latest_run < env.roster.recoveries()
    }

    /// Returns false if some entry waits for the disk, or for the operator.
    pub(super) fn apply_whole_log(&mut self, env: &mut Env) -> bool {
        let is_applied = !self.awaits_word(env) && self.settle(Doubtful::Keep, false, env).is_some();
        if is_applied {
            self.intake.salvage(&mut self.core, env);
        }
        is_applied && self.core.stasher.is_durable()
    }
}
