//! When the entries of the parcel index must wait, so that users' writes need not.
//!
//! Every member applies whatever its group commits, so the leader goes by the member that is worst off. Each says in its
//! heartbeat whether it needs a pause. Entries that are refused stay with the group that has the records, which sends them again.

use crate::base::condition::Condition;
use crate::checkpoint::Checkpoints;
use crate::env::Env;
use crate::replica::Core;

/// Whether this machine is short of memory, or has a backlog that would make it so. The backlog of a faulty disk does not
/// count, since no pause would end it. Nor does a cache that is only squeezed, as a small one can be at rest.
pub fn needs_pause(env: &Env) -> bool {
    let cache = &env.storage.cache;
    let has_backlog = env.now < env.storage.pages.tidying_lags_until || Checkpoints::is_backlog(env);
    cache.metadata(&env.limits).is_near_limit()
        || Checkpoints::is_awaited_by_index(env)
        || (has_backlog && env.health.condition(env.now) < Condition::Faulty)
}

/// Whether this machine or a member that is in touch needs a pause.
pub fn must_wait(core: &Core, env: &Env) -> bool {
    let has_asked = |member| core.mates.live(member, env).is_some_and(|mate| mate.ext.needs_pause);
    needs_pause(env) || core.consensus.membership().members().any(has_asked)
}

/// Whether clients' requests wait for the thread of this machine, or of a member that is in touch.
pub fn are_requests_queueing(core: &Core, env: &Env) -> bool {
    let has_said = |member| core.mates.live(member, env).is_some_and(|mate| mate.ext.is_queueing);
    env.load.gauge.is_queueing(env.now, &env.limits) || core.consensus.membership().members().any(has_said)
}
