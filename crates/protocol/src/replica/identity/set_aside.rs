//! Setting a [kept](super::fork) replica aside, so that its machine can take part in the group again.
//!
//! Nobody can say whether such a replica has the last copy of some writes, and nobody needs to. While its group serves without
//! it, all of it becomes a [stash](super::stash), which only an operator can have dropped. An empty replica then catches up in its
//! place. The group loses nothing by that, since a kept replica already reports as an empty disk does.
//!
//! While the group does not serve, the replica stays as it is, since an operator may yet choose its history.

use rightlink_tree::{Fences, Level};

use crate::env::Env;
use crate::message::heartbeat::ReplicaHeartbeat;
use crate::replica::Replica;
use crate::state::GroupMeta;

/// How far a replica has come with being set aside. After a crash it begins again, and may then leave two stashes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    ApplyingLog,
    SavingStash,
}

impl Replica {
    /// Begins to set a kept replica aside.
    pub fn begin_setting_aside(&mut self, env: &mut Env) {
        self.halt(env);
        self.setting_aside = Some(Step::ApplyingLog);
    }

    /// Takes the next step in that, if it has begun. Returns whether it is done, and the replica may be dropped.
    pub fn set_aside(&mut self, env: &mut Env) -> bool {
        // Its last entries may have been acknowledged, and the stash has no log.
        if self.setting_aside == Some(Step::ApplyingLog) && self.apply_whole_log(env) {
            self.stash_everything();
            self.setting_aside = Some(Step::SavingStash);
        }
        self.setting_aside == Some(Step::SavingStash)
            && self.core.stasher.is_settled()
            && self.proxy.is_idle()
    }

    /// If the replica is kept and its group serves without it, returns the size of the records that would take its place.
    pub fn bytes_to_rebuild(&self, env: &Env) -> Option<u64> {
        // Until its restart check, the machine may not know which of its other replicas this one casts doubt on.
        let may_begin = self.is_kept()
            && !self.is_halted
            && self.core.state.is_whole()
            && !env.identity.roster_check.is_pending()
            && env.roster.recovery().is_none();
        let generation = may_begin.then(|| self.core.consensus.membership().generation)?;
        let leaders = self.core.mates.live_leaders(generation, env);
        // Its own vote may have elected a leader that has no other follower. If that has its history, the finding will be withdrawn.
        let may_need_it = |leader: &ReplicaHeartbeat| {
            leader.term == self.core.consensus.term() && !self.has_forked_from_leader(env)
        };
        leaders
            .filter(|leader| !leader.leads_in_vain && !may_need_it(leader))
            .map(|leader| leader.bytes)
            .min()
    }

    fn stash_everything(&mut self) {
        if self.may_hold_records() {
            let state = &self.core.state;
            let leaves = state.nodes.overlapping(Level::LEAF, &Fences::all()).cloned();
            let (leaving, leaves): (Vec<_>, Vec<_>) = leaves.partition(|leaf| leaf.leaving);
            // The notes of deletes and the revisions go with the leaves, since a merge needs them.
            let ledger = GroupMeta { sessions: Default::default(), ..state.ledger.clone() };
            if !leaves.is_empty() {
                self.core.stasher.add(leaves, ledger, true);
            }
            // Another group may have written these keys since, so that ledger does not speak for them.
            self.core.stash_for_operator(leaving);
        }
    }
}
