//! `rightlink check`
//!
//! The machines verify their own nodes, and the tool joins their [summaries]. It compares the [copies] with those, and then
//! reads whatever is still in [doubt](doubts). Writes, splits and moves go on meanwhile.

mod copies;
mod doubts;
mod reader;
mod summaries;
mod verdict;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet, Group};
use rightlink_check::Overview;
use rightlink_client::ScanRange;

use self::reader::{PAUSE, Reader};
use self::summaries::Walk;
use self::verdict::Verdict;
use crate::failure::{Exit, Result};
use crate::output;
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::target::Target;

/// Under load there are always posts and relays on their way, so they are waited for only briefly.
const CONVERGENCE: Duration = Duration::from_secs(1);
/// A tree with fewer nodes than this is checked in a moment.
const NODES_WORTH_A_BAR: u64 = 100_000;

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// How long a handoff, an election or a lagging replica may keep the tree from looking whole
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    settle: Duration,
}

pub fn run(target: &Target, args: Args) -> Result {
    let (fleet, began) = (target.fleet()?, Instant::now());
    let verdict = block_on(async {
        target.require_id(&fleet).await?;
        loop {
            let verdict = check(&fleet, began, args.settle).await?;
            let may_converge = verdict.is_ok() && !verdict.report.is_converged();
            if !may_converge || began.elapsed() >= CONVERGENCE.min(args.settle) {
                return Ok(Verdict {
                    has_dropped_records: has_dropped_records(&verdict, target).await,
                    ..verdict
                });
            }
            tokio::time::sleep(PAUSE).await;
        }
    })?;
    if args.json {
        output::line(verdict.to_json())?;
        // A script that reads only `ok` should still leave this in its log.
        verdict.unverified().iter().for_each(output::note);
    } else {
        output::line(verdict.to_text())?
    }
    if verdict.is_ok() { Ok(()) } else { Err(Exit::Negative.because("the check failed.")) }
}

/// Whether a table that has been dropped is found to have a record left. A range that cannot be read is reported anyway.
async fn has_dropped_records(verdict: &Verdict, target: &Target) -> bool {
    for keys in verdict.tables.dropped_keys().iter().filter(|_| verdict.is_ok()) {
        let Ok(client) = target.client().await else { break };
        let (from, to) = (keys.low.clone().into(), keys.high.key().cloned().map(Into::into));
        let mut pages = client.with_all_tables().scan(ScanRange { from, to, reverse: false, limit: Some(1) });
        while let Ok(Some(rows)) = pages.next_page().await {
            if !rows.is_empty() {
                return true;
            }
        }
    }
    false
}

async fn check(fleet: &Fleet, began: Instant, settle: Duration) -> Result<Verdict> {
    let reader = Reader::when_ready(fleet, began + settle).await?;
    Ok(read_and_judge(&reader, settle).await)
}

async fn read_and_judge(reader: &Reader<'_>, settle: Duration) -> Verdict {
    let (top, nodes) = (reader.roll().top(), count_nodes(&reader.roll().census));
    let progress = (nodes >= NODES_WORTH_A_BAR).then(|| Progress::begin("Checking", nodes));
    let walk =
        Walk { reader, overview: RefCell::new(Overview::new(top)), progress: progress.as_ref(), settle };
    let mut unreachable = walk.read_all(top).await;
    let copies = copies::compare(reader, top, &walk.overview).await;
    let (mut tally, doubts) = walk.overview.into_inner().finish();
    doubts::resolve(reader, doubts, settle, &mut tally, &mut unreachable).await;
    let mut report = tally.finish();
    report.most_copies = copies.holders;

    let ([unread, behind], roll) = (reader.omissions(), reader.roll());
    let roster = &roll.census.roster;
    Verdict {
        report,
        fanout: roster.settings.fanout,
        stray_replicas: roll.census.stray_replicas(),
        tables: roster.tables().clone(),
        has_dropped_records: false,
        unreachable,
        unread,
        behind,
        unread_copies: copies.unread,
        addresses: roster.machines.iter().map(|(&id, entry)| (id, entry.node().into())).collect(),
    }
}

fn count_nodes(census: &Census) -> u64 {
    census.tree_groups().iter().filter_map(Group::freshest).flat_map(|replica| &replica.nodes).sum()
}
