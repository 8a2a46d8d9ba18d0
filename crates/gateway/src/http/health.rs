//! `/livez` and `/readyz`. Each speaks only of this machine, and any caller may ask.

use axum::extract::State;
use rightlink_protocol::admin::{ProofStatus, ReplicaStatus};
use rightlink_protocol::roster::Stage;

use super::{Member, Problem};
use crate::gateway::Store;

/// The machine's thread answers. Whatever else is wrong, a restart would not mend it.
pub async fn live(State(store): State<Store>) -> Result<&'static str, Problem> {
    Member::ask(&store).await.map(|_| "live\n")
}

/// The machine does its part in all its groups, so the next one may be restarted.
pub async fn ready(State(store): State<Store>) -> Result<&'static str, Problem> {
    Member::require(&store)
        .await?
        .unreadiness()
        .map_or(Ok("ready\n"), |reason| Err(Problem::unavailable(reason)))
}

impl Member {
    /// Its replicas, but for those that no group relies on: of a group that is unborn, or has moved away.
    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.status.replicas.iter().filter(|replica| {
            self.roster.groups.get(&replica.group).is_some_and(|entry| {
                entry.stage != Stage::Unborn && entry.holders().any(|holder| holder == self.status.machine)
            })
        })
    }

    /// A seat that is changing hands does not count, or every repair would make healthy machines unready.
    pub fn unreadiness(&self) -> Option<String> {
        let is_settled = |replica: &&ReplicaStatus| {
            let (entry, me) = (&self.roster.groups[&replica.group], &self.status.machine);
            !entry.arriving().contains(me) && !entry.leaving().contains(me)
        };
        self.replicas().filter(is_settled).find_map(|replica| {
            let trouble = match replica.proof {
                ProofStatus::Proven if replica.leader.is_some() && replica.repair.stranded_runs == 0 => {
                    return None;
                }
                ProofStatus::Proven => "has no leader",
                ProofStatus::CatchingUp => "is catching up",
                _ => "has yet to prove that its disk forgot nothing",
            };
            Some(format!("its replica of group {} {trouble}. See `rightlink status`", replica.group))
        })
    }
}
