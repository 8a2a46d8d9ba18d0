//! `rightlink init`

use std::time::Duration;

use rightlink_census::fleet::for_each;
use rightlink_protocol::admin::{AdminReply, AdminRequest};

use crate::failure::{Exit, Result};
use crate::founding::{self, Shape};
use crate::output::{self, count};
use crate::target::Target;
use crate::wait;

/// A machine that has been started asks its seeds for admission within this time.
const TIME_TO_APPLY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet()?;
    if let Some(given) = target.cluster_id()? {
        let replies = fleet.probe_all(fleet.seeds(), &AdminRequest::Roster).await;
        return Err(match replies.iter().position(|reply| matches!(reply, Ok(AdminReply::Roster(_)))) {
            Some(member) => founding::is_founded(&fleet.seeds()[member], given),
            None => Exit::BadInput.because(format!(
                "this command was told to keep to cluster {given}, but a new cluster draws an id of its own. Nothing \
                 was changed. Give --cluster without an id, leave out --cluster-id, and unset RIGHTLINK_CLUSTER_ID."
            )),
        });
    }
    let roster = founding::found(&fleet, args.shape, TIME_TO_APPLY).await?;
    for_each(fleet.seeds().chunks(1), |seed| fleet.await_any(seed)).await;
    let founders: Vec<_> = roster.nodes().map(|(_, entry)| entry.address.clone()).collect();
    let census = wait::until_serving(&fleet, &founders, || Ok(())).await.map_err(|failure| {
        Exit::Unknown.because(format!("cluster {} is founded, but {}", roster.cluster, failure.message))
    })?;
    let (machines, groups) = (count(founders.len(), "machine"), count(census.tree_groups().len(), "group"));
    output::line(format!("Founded cluster {}: {machines}, {groups}, all serving.", roster.cluster))?;
    let address = founding::address_of(roster.cluster, &founders);
    output::line(format!("Keep its address, which every client and command needs:\n{address}"))
}
