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
                return Ok(verdict);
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
