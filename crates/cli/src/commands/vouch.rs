//! `rightlink vouch`

use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::AdminRequest;
use rightlink_tree::GroupId;
use rightlink_wire::Address;

use crate::failure::{Result, partway};
use crate::output::note;
use crate::target::{self, Target};
use crate::wait;

#[derive(clap::Args)]
pub struct Args {
    /// The machines, as `rightlink status` names them
    #[arg(required = true, value_name = "ADDR", value_parser = target::address)]
    machines: Vec<Address>,
    /// Retire these groups and serve what is left of their keys, although acknowledged writes may be gone. You attest
    /// that every machine which does not answer is stopped. Name the survivors: it changes nothing unless they all answer
    #[arg(long, value_name = "GROUP,...", value_delimiter = ',')]
    accept_loss: Vec<u32>,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet_of(args.machines)?;
    if !args.accept_loss.is_empty() {
        return super::accept_loss::run(&fleet, args.accept_loss.into_iter().map(GroupId).collect()).await;
    }
    // A mistyped address should be found before any machine has been vouched for.
    for address in fleet.seeds() {
        fleet.ask(address, AdminRequest::Status).await?;
    }
    for (done, address) in fleet.seeds().iter().enumerate() {
        fleet.ask(address, AdminRequest::Vouch).await.map_err(|error| partway(done, error))?;
        note(format!("Vouched for the disk of {address}."));
    }
    match tokio::time::timeout(target.timeout, until_all_groups_serve(&fleet)).await {
        Ok(()) => {
            wait::let_good_news_spread().await;
            note("Every group is serving.");
        }
        Err(_) => note("Some groups are still not serving. See `rightlink status`."),
    }
    Ok(())
}

async fn until_all_groups_serve(fleet: &Fleet) {
    while !Census::take(fleet).await.is_ok_and(|census| census.is_serving()) {
        wait::pause(fleet.seeds().len()).await;
    }
}
