//! Two replicas of one group that have applied different entries at one index. See [`History`](crate::base::identity::history::History).
//!
//! Each pulse says what its sender has applied. The replica that is further on can compare, and its own pulse then
//! tells the other. From then on neither follows the other, counts on it, or takes a page from it.
//!
//! One of the two has a history that is not the group's. If it is known to have lost data, and the other leads, it
//! is emptied and rebuilt as a wiped disk is. Otherwise it may hold the last copy of acknowledged writes, as when
//! a majority has gone back together. It is then *kept*: until it is [set aside](super::set_aside), it stays as it is, even once it has lost its seat or its group is
//! removed, takes no part, and tells operators so. It has nothing of the group's history to bear witness to, so it reports
//! as an empty disk does. The finding is logged, and holds until the replica follows a leader of its own history, which takes an
//! operator who chooses that.

use std::time::Duration;

use crate::Index;
use crate::base::identity::history::Comparison;
use crate::env::{Env, Network, Storage};
use crate::message::heartbeat::ReplicaHeartbeat;
use crate::persist::LogRecord;
use crate::replica::{Core, Replica};

/// By this time after a start, a replica has been compared with any leader that it can reach.
pub const TIME_TO_COMPARE: Duration = Duration::from_secs(1);

impl Core {
    pub(crate) fn is_kept(&self) -> bool {
        self.kept_at.is_some_and(|last| last == self.consensus.last())
    }
}

impl ReplicaHeartbeat {
    /// Whether the sender's history and this replica's are known to differ.
    pub(crate) fn shows_fork(&self, core: &Core) -> bool {
        core.consensus.has_forked_from(self.applied)
            || self.refutes.is_some_and(|prefix| core.consensus.has_applied(prefix))
    }

    /// Whether the sender's log lacks what this replica's has taken since an operator's word. Its term cannot rule that
    /// out, since a word for its own disk raises that too. An earlier release reports no leaps, so its index must tell.
    pub(crate) fn lacks_leap(&self, core: &Core) -> bool {
        let last = core.consensus.last();
        last.term.has_leapt_since(self.term)
            || (self.ext.leaps_logged < last.term.leaps() && self.applied.index < last.index)
    }

    /// Whether it may. Its log can have a leap of its own, and no fork shows until both replicas have applied theirs.
    pub(crate) fn may_lack_leap(&self, core: &Core) -> bool {
        let (term, applied) = (core.consensus.last().term, core.consensus.applied_prefix());
        let is_a_term_behind =
            self.applied.index < applied.index && self.applied.signature() != applied.signature();
        self.lacks_leap(core)
            || term.has_leapt_since(core.consensus.applied().term)
            || (term.leaps() > 0 && is_a_term_behind)
    }

    /// Whether the sender's claims were taken for another history's, by a replica that cannot commit its own leap without the
    /// sender. No fork can show before that leap is applied, so waiting would never settle the doubt (bug 561).
    fn stays_foreign(&self, core: &Core) -> bool {
        let consensus = &core.consensus;
        let committed = || consensus.term_at(consensus.committed());
        core.incarnations.is_foreign(self.incarnations)
            && committed().is_some_and(|term| consensus.last().term.has_leapt_since(term))
    }

    fn shows_chosen_fork(&self, core: &Core) -> bool {
        self.ext.leaps_logged > core.consensus.last().term.leaps() && self.shows_fork(core)
    }
}

impl Replica {
    /// Whether the group is led by a replica with another history, on a membership no older than this one's.
    pub(super) fn has_forked_from_leader(&self, env: &Network) -> bool {
        let generation = self.core.consensus.membership().generation;
        let mut leaders = self.core.mates.live_leaders(generation, env);
        leaders.any(|leader| leader.shows_fork(&self.core) || leader.stays_foreign(&self.core))
    }

    /// Whether it has another history than its leader, or was found to have earlier.
    pub fn has_other_history(&self, env: &Network) -> bool {
        self.is_kept() || self.has_forked_from_leader(env)
    }

    pub fn is_kept(&self) -> bool {
        self.core.is_kept() && !self.is_forgetful()
    }

    /// Records the finding, or withdraws it, by the pulse of a leader. A replica that has a leader of its own is not kept.
    pub(crate) fn compare_with_leader(&mut self, leader: &ReplicaHeartbeat, env: &mut Env) {
        let consensus = &self.core.consensus;
        let is_leaderless = consensus.leader().is_none() && !self.is_forgetful();
        self.has_agreed_with_leader |= consensus.compare(leader.applied) == Comparison::Shared;
        if leader.applied == consensus.applied_prefix() {
            self.core.kept_at = None;
        } else if is_leaderless && self.has_forked_from_leader(env) {
            self.keep(&mut env.storage);
        }
    }

    /// Whether a mate with another history has gone on by an operator's word, which chose that history.
    pub(crate) fn is_passed_over(&self, env: &Network) -> bool {
        let mates = self.mates(env).into_iter();
        mates
            .filter_map(|mate| self.core.mates.live(mate, env))
            .any(|mate| mate.shows_chosen_fork(&self.core))
    }

    /// Whether a mate's other history has gone on by as many words as this one, which has no majority at hand. Nothing says
    /// which word came last, so an operator may save and drop this replica, and so choose the other.
    pub(crate) fn awaits_choice(&self, env: &Network) -> bool {
        let consensus = &self.core.consensus;
        let leaps = consensus.last().term.leaps();
        let has_forked = |voter| {
            let mate = self.core.mates.live(voter, env).filter(|mate| mate.ext.leaps_logged == leaps)?;
            Some(mate.shows_fork(&self.core))
        };
        leaps > 0
            && consensus.leader().is_none()
            && !self.is_forgetful()
            && consensus.membership().voters.iter().any(|&voter| has_forked(voter) == Some(true))
            && !consensus
                .membership()
                .has_majority(|voter| voter == env.me || has_forked(voter) == Some(false))
    }

    /// Records the finding by the pulse of a mate whose history was chosen, and which may have no majority to lead.
    pub(crate) fn compare_with_vouched(&mut self, mate: &ReplicaHeartbeat, env: &mut Env) {
        if mate.shows_chosen_fork(&self.core)
            && self.core.consensus.leader().is_none()
            && !self.is_forgetful()
        {
            self.keep(&mut env.storage);
        }
    }

    /// Records that the replica may have another history than its group.
    pub fn keep(&mut self, storage: &mut Storage) {
        let (group, last) = (self.core.state.group(), self.core.consensus.last());
        if self.core.kept_at.replace(last) != Some(last) {
            storage.log.append(&LogRecord::Kept { group, last });
        }
    }

    /// Whether the copies may be told what this replica knows of the tree. The facts of another history could outrank the
    /// true ones. So after a start, a follower waits until it agrees with a leader, or has had time to differ from one.
    pub fn may_announce(&self, uptime: Duration, env: &Network) -> bool {
        let is_compared = self.has_agreed_with_leader || uptime >= TIME_TO_COMPARE;
        self.leads() || (is_compared && !self.has_other_history(env))
    }

    /// A replica of the roster's group has lost data if it has made an edition of which its machine has heard otherwise.
    pub fn check_roster(&mut self, env: &mut Env) {
        let made = self.core.state.ledger.roster.as_ref();
        if made.is_some_and(|made| env.roster.has_forked_from(made.edition, made.ancestry()))
            && !self.is_forgetful()
        {
            self.admit_loss(env);
        }
    }

    /// Whether any replica that is in touch has another history, even if nobody leads.
    pub fn has_forked_mate(&self, env: &Network) -> bool {
        let mates = self.mates(env).into_iter();
        // An empty replica may have another history's claims, but it has none of its entries.
        self.core.consensus.applied().index >= Index::FOUNDING
            && mates
                .filter_map(|mate| self.core.mates.live(mate, env))
                .any(|mate| mate.shows_fork(&self.core))
    }

    /// Whether this replica must be dropped, so that an empty one can take its place.
    pub fn needs_rebuilding(&self, env: &Network) -> bool {
        let has_only_foreign_claims = || {
            self.core.consensus.last().index < Index::FOUNDING
                && !self.may_hold_records()
                && self.is_passed_over(env)
        };
        self.is_forgetful()
            && !self.is_halted
            && self.proxy.is_idle()
            && (self.has_forked_from_leader(env) || has_only_foreign_claims())
    }
}
