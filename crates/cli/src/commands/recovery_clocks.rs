//! Clients may hold revisions of the writes that a recovery gives up, and only the time of day takes new ones past those.
//!
//! A group goes by the upper median of its clocks. Two slow ones decide that, and so does a fast one beside only one other, which
//! would spoil a later [restore](super::restore). Nothing says which clock is right. So a recovery waits until all clocks but one,
//! counting this computer's, have passed its start by the latest of them.

use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_census::fleet::for_each;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::recovery::{ForkRequest, RecoveryReply};
use rightlink_wire::Address;

use crate::output::list;
use crate::wall_clock;

const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Returns when any group of these nodes would log a time that is later than now, or says why that would take too long.
pub async fn await_clocks(nodes: &[Address], fleet: &Fleet) -> Result<(), String> {
    let read = async |node: &Address| Some((micros_ahead(node, fleet).await?, node.clone()));
    let mut clocks = Vec::from_iter(for_each(nodes, read).await.into_iter().flatten());
    clocks.push((0, "this computer".into()));
    clocks.sort();
    let (latest, witness) = &clocks[clocks.len() - 1];
    let lag =
        |(ahead, _): &(i128, Address)| Duration::from_micros(u64::try_from(latest - ahead).unwrap_or(0));
    // Of two clocks, neither is outvoted.
    let wait = lag(&clocks[usize::from(clocks.len() > 2)]);
    if wait > LONGEST_WAIT {
        let slow =
            Vec::from_iter(clocks.iter().filter(|clock| lag(clock) > LONGEST_WAIT).map(|(_, node)| node));
        return Err(format!(
            "the clocks disagree, so records might get revisions that they have had before. The time on {witness} is ahead of \
             that on {}, by about {} s. Set the wrong clocks right, and run the command again",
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
