//! Clients may hold revisions of the writes that a recovery gives up, and only the time of day takes new ones past those.
//!
//! A group goes by the upper median of its clocks, which two slow ones decide. As in a [restore](super::restore), nothing says which
//! clock is right. So a recovery waits until any such median has passed its start, by the latest of this computer's clock and the
//! survivors'.

use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_census::fleet::for_each;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::recovery::{ForkRequest, LostGroup, RecoveryReply};
use rightlink_wire::Address;

use crate::output::list;
use crate::wall_clock;

const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Returns when any group of these nodes would log a time that is later than now, or says why that would take too long.
pub async fn await_clocks(nodes: &[Address], lost: &[LostGroup], fleet: &Fleet) -> Result<(), String> {
    let read = async |node: &Address| Some((micros_ahead(node, fleet).await?, node.clone()));
    let mut clocks = Vec::from_iter(for_each(nodes, read).await.into_iter().flatten());
    clocks.sort();
    let is_survivor =
        |node: &Address| lost.iter().flat_map(|group| &group.survivors).any(|(it, ..)| it == node);
    let latest = clocks.iter().rfind(|(ahead, node)| *ahead > 0 && is_survivor(node));
    let (latest, witness) = latest.cloned().unwrap_or((0, "this computer".into()));
    let lag =
        |(ahead, _): &(i128, Address)| Duration::from_micros(u64::try_from(latest - ahead).unwrap_or(0));
    let wait = clocks.iter().take(2).map(lag).min().unwrap_or_default();
    if wait > LONGEST_WAIT {
        let slow =
            Vec::from_iter(clocks.iter().filter(|clock| lag(clock) > LONGEST_WAIT).map(|(_, node)| node));
        return Err(format!(
            "the clocks disagree, so records might get revisions that they have had before. The time on {} is behind that on \
             {witness}, by about {} s. Set the wrong clocks right, and run the command again",
            list(&slow),
            wait.as_secs()
        ));
    }
    tokio::time::sleep(wait).await;
    Ok(())
}

/// Returns how far a node's clock is ahead of this computer's.
async fn micros_ahead(node: &Address, fleet: &Fleet) -> Option<i128> {
    // A fork's spare has no roster yet, and would leave a request for its status unanswered.
    if let Ok(AdminReply::Recovery(RecoveryReply::Candidate(found))) =
        fleet.probe(node, ForkRequest::Inspect.into()).await
        && found.edition == 0
    {
        return None;
    }
    let Ok(AdminReply::Status(status)) = fleet.ask(node, AdminRequest::Status).await else { return None };
    Some(i128::from(status.time_of_day.0) - i128::from(wall_clock::now().0))
}
