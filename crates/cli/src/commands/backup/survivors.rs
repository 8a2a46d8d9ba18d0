//! Finding the records that a retention might have removed, and did not.
//!
//! A link spares all that may have expired, and a spared record does not go when its leaf is replaced. So once a retention has
//! ended, the backup copies again whatever it has left. Those records can then be deleted like any other.

use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_client::Client;
use rightlink_tree::{Fences, High, Revision};

use super::links::decode;
use crate::archive::removals::Expired;
use crate::bulk::first_key;
use crate::commands::set::retention::await_logs;
use crate::failure::Result;

/// Returns `cursor`, set back wherever the cluster still has records that these retentions covered.
/// No group may go by them any more. It also returns the places that those keys had.
pub async fn rewind(
    cursor: &[u8],
    lapsed: &[Expired],
    client: &Client,
    fleet: &Fleet,
    timeout: Duration,
) -> Result<(Vec<u8>, Vec<(Fences, Revision)>)> {
    let (mut cursor, mut places) = (decode(cursor)?, Vec::new());
    await_logs(fleet, timeout).await?;
    for Expired { retention, horizon } in lapsed {
        let mut rest = cursor.range().clone();
        let next_range = |rest: &Fences| retention.expired_range_from(&rest.low, *horizon)?.intersect(rest);
        // Most depots have no records, so it asks for the next key and not about each range.
        while let Some(Fences { low, .. }) = next_range(&rest)
            && let Some(key) = first_key(&Fences { low, ..rest.clone() }, client).await?
        {
            rest.low = key;
            if let Some(range) = next_range(&rest).filter(|range| range.contains(&rest.low)) {
                places.extend(cursor.rewind(&range));
                let High::Key(next) = range.high else { break };
                rest.low = next;
            }
        }
    }
    // Two retentions may cover the same keys.
    places.retain(|&(_, since)| since != Revision::NONE);
    Ok((cursor.encode(), places))
}
