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
    /// Let these groups serve what is left to them, although acknowledged writes may be gone
    #[arg(long, value_name = "GROUP,...", value_delimiter = ',')]
    accept_loss: Vec<u32>,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet_of(args.machines)?;
    // A mistyped address should be found before any machine has been vouched for.
    for address in fleet.seeds() {
        fleet.ask(address, AdminRequest::Status).await?;
    }
    let word = match &args.accept_loss[..] {
        [] => AdminRequest::Vouch,
        groups => AdminRequest::AcceptLoss(groups.iter().copied().map(GroupId).collect()),
    };
    for (done, address) in fleet.seeds().iter().enumerate() {
        fleet.ask(address, word.clone()).await.map_err(|error| partway(done, error))?;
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
