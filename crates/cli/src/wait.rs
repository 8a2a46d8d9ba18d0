//! Waiting for a cluster to serve, and how often to ask it meanwhile.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet, diagnosis};
use rightlink_protocol::Format;
use rightlink_protocol::admin::MachineStatus;
use rightlink_wire::Address;

use crate::failure::{Exit, Result};

/// Once every group serves, how much longer to wait for the replicas that are still catching up.
const STRAGGLERS: Duration = Duration::from_secs(10);

/// Waits until every group serves and every `expected` machine is up. It also gives the remaining replicas a
/// while to catch up, so that the cluster can lose a machine as soon as this returns. `still_hopeful` may end
/// the wait early.
pub async fn until_serving(
    fleet: &Fleet,
    expected: &[Address],
    still_hopeful: impl Fn() -> Result,
) -> Result<Census> {
    let machines = fleet.seeds().len().max(expected.len());
    let mut deadline = Instant::now() + patience(machines);
    loop {
        still_hopeful()?;
        let census = Census::take(fleet).await;
        let expired = Instant::now() > deadline;
        match census {
            Ok(census) if is_serving(&census, expected) => {
                if expired || is_caught_up(&census) {
                    return Ok(census);
                }
                deadline = deadline.min(Instant::now() + STRAGGLERS);
            }
            Ok(census) if expired => {
                let problems = diagnosis::problems(&census).join("\n");
                return Err(Exit::Refused.because(format!("the cluster is not serving yet.\n{problems}")));
            }
            Err(failure) if expired => return Err(failure.into()),
            _ => {}
        }
        pause(machines).await;
    }
}

/// How long so many machines may take to start.
pub fn patience(machines: usize) -> Duration {
    Duration::from_secs(60) + crowding(machines)
}

/// The part of [`patience`] that allows for so many machines sharing their cores.
pub fn crowding(machines: usize) -> Duration {
    Duration::from_millis(100) * machines as u32
}

/// Between two rounds of questions to so many machines, which have better things to do.
pub async fn pause(machines: usize) {
    tokio::time::sleep(Duration::from_millis(20 + machines as u64)).await;
}

/// A machine that found a group down refuses its keys until it next asks after it, which it does ten times a
/// second. A command that ends an outage outwaits that, so that the next command is served.
pub async fn let_good_news_spread() {
    tokio::time::sleep(Duration::from_millis(300)).await;
}

fn is_serving(census: &Census, expected: &[Address]) -> bool {
    let up: BTreeSet<_> = census.up().map(|status| census.shard_address(status.machine)).collect();
    let shards =
        expected.iter().flat_map(|node| census.roster.shards_at(node)).map(|(_, entry)| &entry.address);
    expected.iter().chain(shards).all(|address| up.contains(address)) && census.is_serving()
}

fn is_caught_up(census: &Census) -> bool {
    // A machine can stand in for another only once the roster has its capacity.
    let is_measured = |status: &MachineStatus| {
        census.roster.format() < Format::V11 || census.roster.machines[&status.machine].ext.capacity.is_some()
    };
    census.up().all(is_measured)
        && census.groups().iter().all(|group| {
            group.sound_members() >= group.members.iter().filter(|&&member| census.is_up(member)).count()
        })
}
