//! Setting a [kept](super::fork) replica aside, so that its machine can take part in the group again.
//!
//! Nobody can say whether such a replica has the last copy of some writes, and nobody needs to. While its group serves without
//! it, all of it becomes a [stash](super::stash), which only an operator can have dropped. An empty replica then catches up in its
//! place. The group loses nothing by that, since a kept replica already reports as an empty disk does.
//!
//! While the group does not serve, the replica stays as it is, since an operator may yet choose its history.

use rightlink_tree::{Fences, Level};

use crate::env::Env;
use crate::replica::Replica;
use crate::state::GroupMeta;

/// How far a replica has come with being set aside. After a crash it begins again, and may then leave two stashes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    ApplyingLog,
    SavingStash,
}

impl Replica {
    /// Takes the next step in setting a kept replica aside, if it should be. Returns whether that is done, and it may be dropped.
    pub fn set_aside(&mut self, env: &mut Env) -> bool {
        if self.is_kept() && !self.is_halted && self.core.state.is_whole() && self.can_be_rebuilt(env) {
            self.halt(env);
            self.setting_aside = Some(Step::ApplyingLog);
        }
        // Its last entries may have been acknowledged, and the stash has no log.
        if self.setting_aside == Some(Step::ApplyingLog) && self.apply_whole_log(env) {
            self.stash_everything();
            self.setting_aside = Some(Step::SavingStash);
        }
        self.setting_aside == Some(Step::SavingStash)
            && self.core.stasher.is_settled()
            && self.proxy.is_idle()
    }

    /// Whether the group serves without this replica, and the machine has room for a copy of it beside the stash.
    fn can_be_rebuilt(&self, env: &Env) -> bool {
        let (group, generation) = (self.core.state.group(), self.core.consensus.membership().generation);
        let fits = |bytes| {
            let metadata = env.storage.cache.metadata(&env.limits);
            let memory = metadata.bytes + self.core.state.nodes.metadata_bytes() as u64;
            let needs_copy = env.roster.members_of(group).contains(&env.me);
            memory <= metadata.limit_bytes
                && !env.health.disk_full
                && env.health.space.is_none_or(|space| !needs_copy || space.headroom > bytes)
        };
        let mut leaders = self.core.mates.live_leaders(generation, env);
        // Until its restart check, the machine may not know which of its other replicas this one casts doubt on.
        !env.identity.roster_check.is_pending()
            && env.roster.recovery().is_none()
            && leaders.any(|leader| !leader.leads_in_vain && fits(leader.bytes))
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
