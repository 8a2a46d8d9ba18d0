//! Founding a cluster, and waiting for one to serve. `init`, `local up` and `demo` share these.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet, diagnosis};
use rightlink_protocol::ClusterId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster, Settings};
use rightlink_wire::Address;

use crate::failure::{Exit, Result, unexpected};
use crate::output::note;

/// Once every group serves, how much longer to wait for the replicas that are still catching up.
const STRAGGLERS: Duration = Duration::from_secs(10);

/// The tree's shape, which is fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Shape {
    /// Split a leaf beyond this many records, to get a deep tree from little data [default: split by size]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(2..))]
    pub leaf_records: Option<u32>,
    /// Split an interior node beyond this many children [default: 512]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(4..=4096))]
    pub fanout: Option<u32>,
}

/// Founds a cluster on the fleet's machines, and on those that have asked to join them.
pub async fn found(fleet: &Fleet, shape: Shape) -> Result<Roster> {
    let applicants = applicants(fleet).await?;
    if applicants.len() < 3 {
        note("warning: with fewer than three machines, the loss of one stops the cluster and may lose data.");
    }
    let usual = Settings::default();
    let leaf_records = shape.leaf_records.unwrap_or(usual.leaf_records);
    let settings = Settings { leaf_records, fanout: shape.fanout.unwrap_or(usual.fanout), ..usual };
    let roster = Roster::found(ClusterId(rand::random()), settings, &applicants);

    // Two operators who found at once both go to the same machine first, and it takes only one of them.
    let mut founders = applicants.iter().map(|applicant| &applicant.address);
    if let Some(first) = founders.next() {
        enrol(fleet, first, &roster).await?;
    }
    for outcome in for_each(founders, |address| enrol(fleet, address, &roster)).await {
        outcome.map_err(|failure| {
            Exit::Unknown.because(format!(
                "{}\nThe cluster is founded, but not every machine has heard. Start the others with --join.",
                failure.message
            ))
        })?;
    }
    Ok(roster)
}

/// Each machine is asked about itself: one that has restarted since it asked to join is a new applicant.
async fn applicants(fleet: &Fleet) -> Result<Vec<Applicant>> {
    let mut applicants = BTreeMap::new();
    let mut asked = BTreeSet::new();
    let mut next: BTreeSet<Address> = fleet.seeds().iter().cloned().collect();
    while !next.is_empty() {
        let replies = for_each(&next, |address| fleet.ask(address, AdminRequest::Roster)).await;
        let mut listed = BTreeSet::new();
        for (address, reply) in next.iter().zip(replies) {
            match reply {
                Ok(AdminReply::Waiting(waiting)) => {
                    listed.extend(waiting.iter().skip(1).map(|other| other.address.clone()));
                    applicants.extend(waiting.into_iter().take(1).map(|own| (own.address.clone(), own)));
                }
                Ok(AdminReply::Roster(roster)) => {
                    return Err(Exit::Refused.because(format!(
                        "{address} is already in cluster {}, and a cluster is founded only once. Nothing was \
                         changed. To add a machine, start it with --join {address}.",
                        roster.cluster
                    )));
                }
                Ok(_) => return Err(unexpected(address)),
                Err(error) if fleet.seeds().contains(address) => return Err(error.into()),
                Err(_) => {
                    note(format!("warning: {address} asked to join but does not answer. It may join later."))
                }
            }
        }
        asked.append(&mut next);
        next = &listed - &asked;
    }
    Ok(applicants.into_values().collect())
}

async fn enrol(fleet: &Fleet, address: &Address, roster: &Roster) -> Result {
    let Err(error) = fleet.ask(address, AdminRequest::Found(Box::new(roster.clone()))).await else {
        return Ok(());
    };
    // It may have had the roster from another founder, which it had been asking to join.
    match fleet.ask(address, AdminRequest::Roster).await {
        Ok(AdminReply::Roster(held)) if held.cluster == roster.cluster => Ok(()),
        _ => Err(error.into()),
    }
}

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
    Duration::from_secs(60) + Duration::from_millis(100) * machines as u32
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
    let up: BTreeSet<_> = census.up().map(|status| census.address(status.machine)).collect();
    expected.iter().all(|address| up.contains(address)) && census.is_serving()
}

fn is_caught_up(census: &Census) -> bool {
    census.groups().iter().all(|group| {
        group.sound_members() >= group.members.iter().filter(|&&member| census.is_up(member)).count()
    })
}
