//! `rightlink bench`

use futures::{StreamExt, stream};
use rightlink_bench::workload::is_invented;
use rightlink_bench::{Args, BenchError};
use rightlink_client::{Client, ScanKey, ScanRange};

use crate::failure::{Exit, Result};
use crate::output::{self, count};
use crate::runtime::block_on;
use crate::target::Target;
use crate::wall_clock;

const DEPOTS_AT_ONCE: usize = 64;
const ROWS_A_SAMPLE: u64 = 64;

pub fn run(target: &Target, mut args: Args) -> Result {
    // A generator that waits for new memory sends late, and the cluster would get the blame.
    crate::memory::keep_warm(usize::MAX);
    let addresses = if args.large.merge.is_empty() { target.addresses()? } else { Vec::new() };
    let cluster: Vec<String> = addresses.iter().map(ToString::to_string).collect();
    let json = args.json;
    let (binding, tls) = (target.binding()?, target.credentials()?);
    block_on(async { Ok(binding.compare(&addresses, target.timeout, tls.as_ref()).await?) })?;
    if let Some(name) = &args.table_name {
        block_on(target.enter_table(name))?;
        args.table = target.table().cloned();
    }
    if args.large.merge.is_empty() && !args.beside_real_records {
        block_on(async { refuse_real_records(&target.client().await?, args.depots).await })?;
    }
    let report =
        rightlink_bench::run(&cluster, binding, target.timeout, tls.as_ref(), args).map_err(|error| {
            let exit = match error {
                _ if error.is_bad_input() => Exit::BadInput,
                BenchError::Preload { .. } => Exit::Unknown,
                _ => Exit::Refused,
            };
            exit.because(error)
        })?;
    if json {
        output::line(serde_json::json!(report))?
    } else {
        output::line(&report)?
    }
    match (report.wrong_answers, report.read_back.and_then(|read_back| read_back.gave_up)) {
        (0, None) if report.overall.worst.errors == 0 => Ok(()),
        // Other requests have changed the cluster, and so may some of these.
        (0, None) => {
            Err(Exit::Unknown.because(format!("{} failed.", count(report.overall.worst.errors, "request"))))
        }
        (0, Some(cause)) => {
            Err(Exit::Refused.because(format!("not everything could be read back.\n{cause}")))
        }
        (wrong, _) => {
            Err(Exit::Negative.because(format!("the cluster gave {}.", count(wrong, "wrong answer"))))
        }
    }
}

/// Fails if one of the depots from 1 to `depots` is in real use, since invented scans would stay among its own.
async fn refuse_real_records(client: &Client, depots: u32) -> Result {
    let mut samples =
        stream::iter(1..=depots).map(|depot| real_key_of(client, depot)).buffered(DEPOTS_AT_ONCE);
    while let Some(sample) = samples.next().await {
        if let Some(key) = sample? {
            return Err(Exit::BadInput.because(format!(
                "depots 1 to {depots} have real records, such as {key}, and the benchmark would leave invented scans among \
                 them. Nothing was written. Use another cluster, or add --beside-real-records."
            )));
        }
    }
    Ok(())
}

/// Looks for a key that no benchmark made among the depot's first records, its last, and those just before the present.
///
/// To read them all would take hours after a large preload, and would warm the caches that are to be measured.
async fn real_key_of(client: &Client, depot: u32) -> Result<Option<String>> {
    let until = |end| ScanRange::between(ScanKey::bound(depot, None), end).limit(ROWS_A_SAMPLE);
    let (all, past) =
        (until(ScanKey::bound(depot + 1, None)), until(ScanKey::bound(depot, Some(wall_clock::now().0))));
    for range in [all.clone(), all.reversed(), past.reversed()] {
        let mut pages = client.scan(range);
        while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
            if let Some((key, _)) = rows.iter().find(|(key, _)| !is_invented(key)) {
                return Ok(Some(ScanKey::show_key(key)));
            }
        }
    }
    Ok(None)
}
