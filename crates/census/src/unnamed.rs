//! Finding out which callers the cluster refuses, or would refuse after an upgrade.

use rightlink_client::Error;
use rightlink_protocol::admin::{AdminReply, AdminRequest, NamingReply, NamingRequest, UnnamedCaller};
use rightlink_protocol::roster::Roster;
use rightlink_tree::{Fences, Level};
use rightlink_wire::Reason;

use crate::fleet::{Fleet, for_each};

impl Fleet {
    /// Fails if the seeds refuse this fleet for naming no cluster. It is for a command that would take their refusals for faults.
    pub async fn require_id(&self) -> Result<(), Error> {
        let request = AdminRequest::Copies { level: Level::LEAF, keys: Fences::all() };
        let mut errors = self.probe_all(self.seeds(), &request).await.into_iter().filter_map(Result::err);
        errors.find(|error| error.why() == Reason::NamesNoCluster).map_or(Ok(()), Err)
    }
}

/// Returns the proxies that the newest format would shut out. It fails unless every machine
/// answers, and if the fleet itself names no cluster, unless that is a trial.
pub async fn unnamed_callers(fleet: &Fleet, roster: &Roster) -> Result<Vec<UnnamedCaller>, Error> {
    let request = AdminRequest::Naming(NamingRequest::ListUnnamed);
    let mut callers = Vec::new();
    for reply in for_each(roster.nodes(), |(_, entry)| fleet.ask(&entry.address, request.clone())).await {
        let AdminReply::Naming(NamingReply::Unnamed(more)) = reply? else {
            return Err(Error::Refused { reason: "a machine did not list its callers".into(), kind: None });
        };
        callers.extend(more);
    }
    callers.sort_by(|a, b| (&a.who, a.idle_for).cmp(&(&b.who, b.idle_for)));
    callers.dedup_by(|later, first| later.who == first.who);
    Ok(callers)
}
