//! Reading the time of day for a new cluster's [base of revisions](rightlink_protocol::roster::revision_base).
//!
//! A time that is too early would give out lost revisions again, and one that is too late would spoil a later
//! restore. Nothing says which clock is right. So a command takes the latest, and waits until all clocks have
//! passed that. One true clock among them is then enough.

use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_census::fleet::for_each;
use rightlink_protocol::TimeOfDay;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::recovery::{ForkRequest, RecoveryReply};
use rightlink_protocol::roster::Roster;
use rightlink_wire::Address;

use crate::failure::{Exit, Failure};
use crate::output::list;
use crate::wall_clock;

/// How long a command that has no patience of its own waits for a slow clock.
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Returns the earliest of these nodes' clocks and this computer's. A cluster that begins empty has no lost revisions to pass.
pub async fn earliest(nodes: &[Address], fleet: &Fleet) -> TimeOfDay {
    now_plus(read_all(nodes, fleet).await[0].0)
}

/// Returns a time that is no earlier than the call and no later than its return, or says why that would take over `longest`.
pub async fn await_clocks(nodes: &[Address], fleet: &Fleet, longest: Duration) -> Result<TimeOfDay, String> {
    let clocks = read_all(nodes, fleet).await;
    let (latest, witness) = &clocks[clocks.len() - 1];
    let lag =
        |(ahead, _): &(i128, Address)| Duration::from_micros(u64::try_from(latest - ahead).unwrap_or(0));
    let wait = lag(&clocks[0]);
    if wait > longest {
        let slow = Vec::from_iter(clocks.iter().filter(|clock| lag(clock) > longest).map(|(_, node)| node));
        return Err(format!(
            "the clocks disagree, so records might get revisions that they have had before. The time on {witness} is ahead of \
             that on {}, by about {} s. Set the wrong clocks right, and run the command again",
            list(&slow),
            wait.as_secs()
        ));
    }
    let time = now_plus(*latest);
    tokio::time::sleep(wait).await;
    Ok(time)
}

/// Waits for the clocks of all the roster's nodes that answer, before a command raises the base of revisions.
pub async fn require_agreement(roster: &Roster, fleet: &Fleet, longest: Duration) -> Result<(), Failure> {
    let first_shards = roster.machines.iter().filter(|&(&machine, _)| roster.is_first_shard(machine));
    let nodes = Vec::from_iter(first_shards.map(|(_, entry)| entry.address.clone()));
    await_clocks(&nodes, fleet, longest)
        .await
        .map(drop)
        .map_err(|reason| Exit::Refused.because(format!("{reason}.")))
}

/// Returns how many microseconds each clock that can be read is ahead of this computer's, the earliest first.
async fn read_all(nodes: &[Address], fleet: &Fleet) -> Vec<(i128, Address)> {
    let read = async |node: &Address| Some((micros_ahead(node, fleet).await?, node.clone()));
    let mut clocks = Vec::from_iter(for_each(nodes, read).await.into_iter().flatten());
    clocks.push((0, "this computer".into()));
    clocks.sort();
    clocks
}

fn now_plus(micros: i128) -> TimeOfDay {
    TimeOfDay(u64::try_from(i128::from(wall_clock::now().0) + micros).unwrap_or(0))
}

/// Returns how far a node's clock is ahead of this computer's.
async fn micros_ahead(node: &Address, fleet: &Fleet) -> Option<i128> {
    // A founder or a fork's spare has no roster yet, and would leave a request for its status unanswered.
    let request = match fleet.probe(node, ForkRequest::Inspect.into()).await {
        Ok(AdminReply::Recovery(RecoveryReply::Candidate(found))) if found.edition == 0 => {
            ForkRequest::ReadClock.into()
        }
        _ => AdminRequest::Status,
    };
    let time = match fleet.ask(node, request).await.ok()? {
        AdminReply::Status(status) => status.time_of_day,
        AdminReply::Recovery(RecoveryReply::Clock(time)) => time,
        _ => return None,
    };
    Some(i128::from(time.0) - i128::from(wall_clock::now().0))
}
