//! `rightlink may-reboot`

use std::collections::BTreeSet;

use rightlink_census::{Census, diagnosis};

use crate::failure::{Exit, Result};
use crate::output::{self, list};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The hosts, zones or machines' addresses that would reboot together
    #[arg(required = true, value_name = "HOST|ZONE")]
    names: Vec<String>,
}

pub async fn run(target: &Target, Args { names }: Args) -> Result {
    let fleet = target.fleet()?;
    diagnosis::try_disks(&fleet).await?;
    let census = Census::take_confirmed(&fleet).await?;
    let mut machines = BTreeSet::new();
    for name in &names {
        let named = diagnosis::machines_named(name, &census.roster);
        if named.is_empty() {
            return Err(Exit::BadInput.because(format!(
                "no machine has the host, zone or address `{}`. Write it as `rightlink status` does.",
                name.escape_debug()
            )));
        }
        machines.extend(named);
    }
    match &diagnosis::obstacles_to_reboot(&machines, &census)[..] {
        [] => output::line(format!("Every group serves without {}.", list(census.addresses(machines)))),
        obstacles => Err(Exit::Negative.because(format!(
            "do not reboot {} now. {}",
            list(&names),
            obstacles.join(" ")
        ))),
    }
}
