//! The `rightlink-sim` program.

use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use rightlink_sim::batch::{Batch, ENOUGH_FOR_COVERAGE, replay_command};
use rightlink_sim::seed::{self, Plan, Run};
use rightlink_sim::world::Detail;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole clusters under simulated faults, and exits with 1 if a promise is broken
#[derive(Parser)]
#[command(name = "rightlink-sim", version)]
struct Args {
    /// The seeds to run. A thousand or more must also reach every dangerous moment
    #[arg(long, default_value = "0..1000", value_parser = parse_range, conflicts_with = "seed")]
    seeds: Range<u64>,
    /// Runs this one seed, in the same way every time
    #[arg(long)]
    seed: Option<u64>,
    /// Prints the seed's faults, operations and dangerous moments
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Prints every message and every request to a disk as well
    #[arg(long, requires = "trace")]
    messages: bool,
    /// Runs only the clusters whose plan, as --trace prints it, contains this text: for example "theme: Loss" or Twin
    #[arg(long, value_name = "TEXT")]
    only: Option<String>,
    /// Runs one cluster of this kind for each seed, in place of its usual ones
    #[arg(long, conflicts_with = "only")]
    kind: Option<Kind>,
    /// How many seeds to run at once [default: one on each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    Clear,
    Condition,
    Combined,
    Contest,
    Crowd,
    Feed,
    Fill,
    Index,
    Shard,
    Table,
}

impl Args {
    fn run(&self, seed: u64, detail: Detail) -> Run {
        match self.kind {
            None => seed::run_chosen(seed, detail, |plan| self.chooses(plan)),
            Some(Kind::Clear) => seed::run_clearing_in_place(seed, detail),
            Some(Kind::Condition) => seed::run_conditional(seed, detail),
            Some(Kind::Combined) => seed::run_combined(seed, detail),
            Some(Kind::Contest) => seed::run_contested(seed, detail),
            Some(Kind::Crowd) => seed::run_crowded(seed, detail),
            Some(Kind::Feed) => seed::run_mirrored(seed, detail),
            Some(Kind::Fill) => seed::run_filled(seed, detail),
            Some(Kind::Index) => seed::run_indexed(seed, detail),
            Some(Kind::Table) => seed::run_tabled(seed, detail),
            Some(Kind::Shard) => seed::run_sharded(seed, detail),
        }
    }

    fn replay_command(&self, seed: u64) -> String {
        let kind = self.kind.and_then(|kind| kind.to_possible_value());
        replay_command(seed) + &kind.map_or(String::new(), |kind| format!(" --kind {}", kind.get_name()))
    }

    fn chooses(&self, plan: &Plan) -> bool {
        self.only.as_ref().is_none_or(|text| format!("{plan:?}").contains(text))
    }
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range
        .filter(|range| !range.is_empty())
        .ok_or("expected a range of one seed or more, such as 0..1000".into())
}

fn main() -> ExitCode {
    let args = Args::parse();
    let passed = match args.seed {
        Some(seed) if args.messages => replay(seed, Detail::Everything, &args),
        Some(seed) => replay(seed, if args.trace { Detail::Story } else { Detail::Nothing }, &args),
        None => run_batch(&args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, detail: Detail, args: &Args) -> bool {
    let run = args.run(seed, detail);
    let verdict = run.verdict.as_ref().map_or_else(|violation| violation.to_string(), |()| "ok".into());
    // The reader may be `head`, which goes away early.
    let _ = writeln!(std::io::stdout(), "{}seed {seed}: {verdict}", run.trace);
    if run.verdict.is_err() && detail == Detail::Nothing {
        eprintln!("  replay: {}", args.replay_command(seed));
    }
    run.verdict.is_ok()
}

fn run_batch(args: &Args) -> bool {
    let jobs = args.jobs.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let run = |seed| args.run(seed, Detail::Nothing);
    let batch = Batch::run_with(args.seeds.clone(), jobs, run, |seed, violation| {
        println!("seed {seed}: {violation}\n  replay: {}", args.replay_command(seed));
    });
    println!("{batch}");
    let demands_coverage = args.only.is_none() && args.kind.is_none() && batch.seeds >= ENOUGH_FOR_COVERAGE;
    let missed = if demands_coverage { batch.missed() } else { Vec::new() };
    if !missed.is_empty() {
        println!("never reached: {}", missed.join(", "));
    }
    batch.failures.is_empty() && missed.is_empty()
}
