//! What can be seen of a cluster whose machines cannot be reached at their own addresses.
//!
//! Behind a load balancer, a forwarded port or a proxy, a tool gets the roster and then hears from no machine. That
//! silence says nothing about the cluster, so only the answers at the given address count.

use std::collections::BTreeSet;

use rightlink_client::{Error, FailureKind};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Roster;
use rightlink_tree::GroupId;
use rightlink_wire::Address;

use crate::fleet::{Fleet, Reply, for_each};

/// The answers at an address that leads into the cluster. Of a group that is in neither set, nothing is known.
pub struct IndirectView {
    pub address: Address,
    /// The groups that served a read there.
    pub serving: BTreeSet<GroupId>,
    /// The groups that were said there to have no majority.
    pub refused: BTreeSet<GroupId>,
}

impl IndirectView {
    /// Tries every group through the first of the fleet's seeds that answers, and if possible has this roster.
    pub(crate) async fn take(fleet: &Fleet, roster: &Roster) -> Option<IndirectView> {
        let replies = fleet.probe_all(fleet.seeds(), &AdminRequest::Roster).await;
        let is_current =
            |reply: &Reply| matches!(reply, Ok(AdminReply::Roster(own)) if own.edition >= roster.edition);
        let first = replies.iter().position(is_current).or_else(|| replies.iter().position(Result::is_ok));
        let address = fleet.seeds().get(first.unwrap_or(0))?;
        let groups: Vec<_> = roster.groups.keys().copied().collect();
        let read = |group| async move { (group, fleet.probe(address, AdminRequest::try_group(group)).await) };
        let (mut serving, mut refused) = (BTreeSet::new(), BTreeSet::new());
        for (group, reply) in for_each(groups, read).await {
            match reply {
                Ok(_) => _ = serving.insert(group),
                Err(Error::Refused { kind: Some(FailureKind::Unavailable), .. }) => _ = refused.insert(group),
                Err(_) => {}
            }
        }
        Some(IndirectView { address: address.clone(), serving, refused })
    }
}
