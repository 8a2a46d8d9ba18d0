//! `/may-reboot`, which answers as `rightlink may-reboot` does.

use axum::Extension;
use axum::extract::{Query, State};
use rightlink_census::diagnosis;
use rightlink_client::Error;
use rightlink_wire::host_of;
use serde::Deserialize;

use super::Problem;
use super::console::Lookout;
use crate::gateway::Store;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// A host, a zone or a machine's address. By default it is this machine's host.
    of: Option<String>,
}

pub async fn serve(
    State(store): State<Store>,
    Extension(lookout): Extension<Lookout>,
    Query(Question { of }): Query<Question>,
) -> Result<&'static str, Problem> {
    diagnosis::try_disks(&lookout.fleet).await.map_err(Problem::unavailable)?;
    let (name, census) = (of.as_deref().unwrap_or(host_of(&store.address)), lookout.fresh().await?.census);
    let machines = diagnosis::machines_named(name, &census.roster);
    if machines.is_empty() {
        let reason = format!("no machine has the host, zone or address `{}`", name.escape_debug());
        return Err(Error::Invalid { reason: reason.into() }.into());
    }
    match &diagnosis::obstacles_to_reboot(&machines, &census)[..] {
        [] => Ok("may reboot\n"),
        obstacles => Err(Problem::unavailable(obstacles.join(" "))),
    }
}
