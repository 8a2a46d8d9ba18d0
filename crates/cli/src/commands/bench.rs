//! `rightlink bench`

use rightlink_bench::workload::is_invented;
use rightlink_bench::{Args, BenchError};
use rightlink_client::{Client, ScanKey, Selection};

use crate::failure::{Exit, Result};
use crate::notation::KeyForm;
use crate::output::{self, count};
use crate::runtime::block_on;
use crate::target::Target;

/// To read more takes long enough to be worth a word.
const MANY_RECORDS: usize = 1_000_000;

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
        let depots = Some(args.depots).filter(|_| KeyForm::of(target.table()) != KeyForm::Bytes);
        block_on(async { refuse_real_records(&target.client().await?, depots).await })?;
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

/// Fails if one of the depots from 1 to `depots` is in real use, since invented scans would stay among its own. A table of bytes
/// has no depots, so all of it is in use.
///
/// It reads every record. Real ones may lie anywhere among those of an earlier run, so no sample would do.
async fn refuse_real_records(client: &Client, depots: Option<u32>) -> Result {
    let keys = match depots {
        Some(last) => Selection::between(&ScanKey::bound(1, None), Some(&ScanKey::bound(last + 1, None))),
        None => Selection::between(&[], None),
    };
    let (mut pages, mut read) = (client.export(keys), 0);
    while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
        if let Some((key, _)) = rows.iter().find(|(key, _)| !is_invented(key)) {
            let found = match depots {
                Some(last) => {
                    format!("depots 1 to {last} have real records, such as {}", ScanKey::show_key(key))
                }
                None => format!("the table has real records, such as {}", ScanKey::show_bytes(key)),
            };
            return Err(Exit::BadInput.because(format!(
                "{found}, and the benchmark would leave invented scans among them. Nothing was written. Use another cluster \
                 or a --table of its own, or add --beside-real-records."
            )));
        }
        if (read..read + rows.len()).contains(&MANY_RECORDS) {
            output::note(
                "Reading all records, to see that none is real. That warms the caches, and --beside-real-records skips it.",
            );
        }
        read += rows.len();
    }
    Ok(())
}
