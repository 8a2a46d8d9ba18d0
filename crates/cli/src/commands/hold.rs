//! `rightlink hold`, which shows that no answer depends on background work.

use std::time::Duration;

use rightlink_census::fleet::{Reply, for_each};
use rightlink_census::words::distinct;
use rightlink_census::{Census, Fleet};
use rightlink_client::{CommandId, Error};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore};
use rightlink_wire::node_address;

use crate::failure::{Exit, Result};
use crate::output::{count, list, note};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    work: Work,
    /// For how long, such as 30s. 0s resumes the work
    #[arg(value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Work {
    /// Spreading news to the copies of interior nodes
    Relays,
    /// Telling parents of splits and moves
    Posts,
    /// Handoffs between groups, merges and retention
    Moves,
    /// Only the handoffs that even out the load
    Balance,
    /// Sending a misled search along a right link to another group
    RightLinks,
    /// Sending a misled search after a leaf that has moved
    Forwarding,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let chore = match args.work {
        Work::Relays => Chore::Relays,
        Work::Posts => Chore::Posts,
        Work::Moves => Chore::Moves,
        Work::Balance => Chore::Balance,
        Work::RightLinks => Chore::RightLinks,
        Work::Forwarding => Chore::Forwarding,
    };
    let fleet = target.fleet()?;
    let roster = Census::take(&fleet).await?.roster;
    let addresses: Vec<_> = roster.machines.values().map(|entry| &entry.address).collect();
    let (command, hold) = (CommandId::random(), AdminRequest::Hold(chore, args.duration));
    let replies =
        for_each(&roster.machines, |(&id, entry)| tell(&fleet, id, &entry.address, command, hold.clone()))
            .await;
    let missed: Vec<_> =
        addresses.iter().zip(replies).filter_map(|(at, reply)| Some((at, reply.err()?))).collect();
    if let Some((_, error)) = missed.first() {
        if missed.len() == addresses.len() && missed.iter().all(|(_, e)| !matches!(e, Error::Unknown { .. }))
        {
            return Err(error.clone().into());
        }
        let (names, reason) = (list(distinct(missed.iter().map(|(at, _)| node_address(at)))), error.reason());
        return Err(
            Exit::Unknown.because(format!("not confirmed by {names}: {reason}. Any others were told."))
        );
    }
    note(format!("Told {}.", count(roster.node_count(), "machine")));
    Ok(())
}

/// Sends the request to `machine`, and not to another that answers at its address.
async fn tell(
    fleet: &Fleet,
    machine: MachineId,
    address: &str,
    command: CommandId,
    request: AdminRequest,
) -> Reply {
    let mut connection = fleet.connect_to_probe(address);
    match connection.call(AdminRequest::Status).await? {
        AdminReply::Status(status) if status.machine != machine => {
            Err(Error::Refused { reason: format!("{address} leads to another machine").into(), kind: None })
        }
        _ => connection.call_as(command, request).await,
    }
}
