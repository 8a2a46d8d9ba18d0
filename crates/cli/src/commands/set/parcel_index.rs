//! `rightlink set parcel-index`

use std::time::{Duration, Instant};

use rightlink_client::{Client, Gap, ScanRange};
use rightlink_protocol::admin::Setting;
use rightlink_wire::RESERVED_START;

use super::change;
use crate::failure::{Exit, Failure, Result};
use crate::output::{count, note};
use crate::target::Target;

/// Each look asks every group. So the pause between two is as long as the wait has been, within these bounds.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// It stops waiting if the index has got no further for so many timeouts.
const PATIENCE_IN_TIMEOUTS: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Switch {
    On,
    Off,
}

pub async fn run(target: &Target, switch: Switch) -> Result {
    let (client, is_on) = (target.client().await?, switch == Switch::On);
    if is_on && has_keys_in_the_way(&client).await? {
        return Err(keys_in_the_way());
    }
    change(target, Setting::ParcelIndex(is_on)).await?;
    match await_groups(&client, is_on, target.timeout * PATIENCE_IN_TIMEOUTS).await {
        None if is_on => note("The parcel index is on, and complete."),
        None => note("The parcel index is off, and its entries are removed."),
        Some(Gap { is_blocked: true, .. }) if is_on => {
            change(target, Setting::ParcelIndex(false)).await?;
            return Err(keys_in_the_way());
        }
        Some(Gap { reason, .. }) => note(format!(
            "The setting is changed, but {reason}. The cluster goes on by itself, and this command shows how far it is."
        )),
    }
    Ok(())
}

async fn has_keys_in_the_way(client: &Client) -> Result<bool> {
    let mut scan =
        client.scan(ScanRange { from: RESERVED_START.into(), limit: Some(1), ..ScanRange::default() });
    Ok(scan.next_page().await.map_err(|stopped| stopped.error)?.is_some())
}

fn keys_in_the_way() -> Failure {
    Exit::BadInput.because(format!(
        "the index needs the keys that begin with eight bytes of 0xff, and there are records among them. Nothing was \
         changed. `rightlink scan --hex --from {}` lists them", hex::encode(RESERVED_START)
    ))
}

/// Shows the progress until no group lacks anything. Returns the gap that is left if there has been none for `patience`.
async fn await_groups(client: &Client, is_on: bool, patience: Duration) -> Option<Gap> {
    let (mut reported_at, mut progressed_at, mut was_left) = (Instant::now(), Instant::now(), 0);
    let began = Instant::now();
    loop {
        let gap = client.parcel_index_gap().await;
        let gap =
            gap.unwrap_or_else(|error| Some(Gap { reason: error.reason().into(), ..Gap::default() }))?;
        if std::mem::replace(&mut was_left, gap.records_left) > gap.records_left {
            progressed_at = Instant::now();
        }
        if (gap.is_blocked && is_on) || progressed_at.elapsed() > patience {
            return Some(gap);
        }
        if gap.records_left > 0 && reported_at.elapsed() >= REPORT_EVERY {
            note(format!(
                "About {} to index. It goes on if this command is interrupted.",
                count(gap.records_left, "record")
            ));
            reported_at = Instant::now();
        }
        tokio::time::sleep(began.elapsed().clamp(LOOK_EVERY.0, LOOK_EVERY.1)).await;
    }
}
