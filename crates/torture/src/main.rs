//! `rightlink-torture`: faults on real processes under load, with every answer recorded and checked.
//!
//! `load` keeps the clients busy while `nemesis` breaks things: processes through `cluster`, links through
//! `network`, and files through `disk`. A large cluster meets one `disaster` instead. If the
//! clients go through `proxies`, those are harmed at the same time.
//! Then all is healed, and `verdict` decides whether the promises held.

mod bank;
mod census;
mod cluster;
mod contention;
mod departure;
mod disaster;
mod disk;
mod follower;
mod latecomers;
mod load;
mod nemesis;
mod network;
mod proxies;
mod purger;
mod recorder;
mod stopwatch;
mod tenants;
mod toll;
mod turnover;
mod verdict;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::cluster::Cluster;
use crate::disaster::Disaster;
use crate::follower::Follower;
use crate::load::Load;
use crate::nemesis::{Fault, Nemesis};
use crate::network::Network;
use crate::proxies::Proxies;
use crate::purger::Purger;
use crate::recorder::Recorder;
use crate::stopwatch::{Interrupted, Stopwatch};
use crate::tenants::Tenants;

/// Kills, pauses, cuts off and corrupts the nodes of a local cluster under load, and checks every answer.
///
/// Exits 0 if every promise held, 1 if one did not, and 2 if the run could not be set up.
#[derive(Parser)]
#[command(name = "rightlink-torture")]
struct Args {
    /// How long the load and the faults go on
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Picks the workload and the faults. Real processes do not repeat their timing [default: random]
    #[arg(long, default_value_t = fastrand::u64(..1_000_000_000), hide_default_value = true)]
    seed: u64,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..=1000))]
    nodes: u16,
    /// How many shards each node runs
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    shards: u16,
    /// Operations a second of the standard workload. The contended keys get half as many again
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(2..))]
    rate: u32,
    /// Put the standard workload on one depot and pipeline it, so that followers serve reads
    #[arg(long)]
    hot: bool,
    /// Turn the parcel index on, and look parcels up too
    #[arg(long)]
    parcel_index: bool,
    /// Use TLS, for clients and between machines
    #[arg(long)]
    secure: bool,
    /// Start each node with --trust-watermark
    #[arg(long)]
    trust_watermarks: bool,
    /// Send the load through this many proxies, and kill and freeze those too
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=30))]
    proxies: Option<u16>,
    /// Only these faults [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Instead of those, kill a tenth of the nodes at once and cut off one of three zones
    #[arg(long, conflicts_with = "faults")]
    disaster: bool,
    /// Write what the clients sent and got back, for `tools/porcupine`
    #[arg(long, value_name = "FILE")]
    save_history: Option<PathBuf>,
    /// Leave the nodes' logs and data behind
    #[arg(long)]
    keep: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let (stopwatch, cluster, network) = match set_up(&args) {
        Ok(parts) => parts,
        Err(error) => {
            eprintln!("cannot set up the run, so nothing was tested: {error:#}");
            return ExitCode::from(2);
        }
    };
    match torture(&args, &stopwatch, &cluster, network.as_ref()) {
        Ok(()) => {
            println!("ok: every promise held (seed {})", args.seed);
            ExitCode::SUCCESS
        }
        Err(error) if error.is::<Interrupted>() || stopwatch.is_interrupted() => {
            eprintln!("interrupted, so there is no verdict");
            ExitCode::from(130)
        }
        Err(violation) => {
            eprintln!("{}", cluster.last_words());
            println!("VIOLATION: {violation:#}\nreplay: {}", args.replay());
            ExitCode::FAILURE
        }
    }
}

fn set_up(args: &Args) -> Result<(Stopwatch, Cluster, Option<Network>)> {
    let (nodes, fewest) = (usize::from(args.nodes), disaster::FEWEST_NODES);
    ensure!(!args.disaster || args.nodes >= fewest, "--disaster needs at least {fewest} nodes");
    let network = match network::enter_own_namespace() {
        Ok(proof) => Some(Network::build(proof, if args.disaster { disaster::ZONES } else { nodes })?),
        Err(reason) => {
            println!("partitions are SKIPPED, since network namespaces cannot be made here: {reason:#}");
            None
        }
    };
    eprintln!("{}", args.replay());
    let stopwatch = Stopwatch::start()?;
    let hosts =
        |network: &Network| if args.disaster { network.hosts_in_zones(nodes) } else { network.hosts() };
    let cluster = Cluster::create(
        (nodes, args.shards),
        network.as_ref().map(hosts).unwrap_or_default(),
        args.secure,
        args.trust_watermarks,
        args.keep,
    )?;
    Ok((stopwatch, cluster, network))
}

fn torture(args: &Args, stopwatch: &Stopwatch, cluster: &Cluster, network: Option<&Network>) -> Result<()> {
    cluster.found(stopwatch)?;
    turnover::switch_on(cluster)?;
    bank::open(cluster)?;
    let recorder = Recorder::new(cluster.id()?, cluster.addresses(), cluster.tls.clone(), stopwatch.clone());
    let mut proxies = args.proxies.map(|count| Proxies::start(cluster, count, stopwatch)).transpose()?;
    let addresses = proxies.as_ref().map_or_else(|| cluster.addresses(), Proxies::addresses);
    let clients = recorder.knowing(addresses);
    let sound_proxy = (!args.disaster).then(|| Proxies::start(cluster, 1, stopwatch)).transpose()?;
    let [follower, bank_follower] = verdict::tables().map(|keys| Follower::start(&keys, &clients, stopwatch));
    let followers = [follower?, bank_follower?];
    let mut load = Load::start(&clients, args.seed, args.rate, args.duration, args.hot)?;
    for proxy in sound_proxy.iter().flat_map(Proxies::addresses) {
        load.add_latecomers(&recorder, &proxy, args.seed)?;
    }
    let tenants = Tenants::start(cluster, args.duration)?;
    let purger = Purger::start(cluster, args.duration)?;
    if args.parcel_index {
        let set = cluster.rightlink(&["set", "parcel-index", "on"])?;
        ensure!(set.status.success(), "cannot turn the index on: {}", String::from_utf8_lossy(&set.stderr));
        load.track_parcels(&clients, args.seed)?;
    }

    let mut excusable_delay = Duration::ZERO;
    let survived = std::thread::scope(|scope| {
        let proxy_faults = proxies
            .as_mut()
            .map(|proxies| scope.spawn(|| proxies.harm(args.seed, stopwatch, || load.is_over())));
        let survived = if args.disaster {
            Disaster { cluster, network, recorder: &recorder, stopwatch }.run(args.seed)
        } else {
            let mut nemesis = Nemesis::new(cluster, network, stopwatch, args.seed, &args.faults);
            let survived = nemesis.run(|| load.is_over());
            println!("faults: {}", nemesis.counts());
            excusable_delay = nemesis.excusable_delay();
            survived
        };
        survived
            .and(proxy_faults.map_or(Ok(()), |thread| thread.join().expect("harming proxies does not panic")))
    });
    let survived = survived
        .and_then(|()| load.finish())
        .and_then(|()| verdict::recover(cluster, &recorder, excusable_delay, stopwatch))
        .and_then(|()| followers.into_iter().try_for_each(Follower::finish));

    // A wrong answer is the worse news, and may be the cause of the other, so look for one in any case.
    stopwatch.sleep(Duration::ZERO)?;
    match (verdict::check_history(&recorder, args.save_history.as_deref()), survived) {
        (Err(wrong), Err(other)) => Err(anyhow::anyhow!("{wrong:#}\nand also: {other:#}")),
        (history, survived) => history
            .and(survived)
            .and_then(|()| tenants.finish(cluster, stopwatch))
            .and_then(|()| purger.finish(cluster))
            .and_then(|()| verdict::check_tree(cluster)),
    }
}

impl Args {
    fn replay(&self) -> String {
        let Args { seed, nodes, rate, .. } = self;
        let duration = humantime::format_duration(self.duration).to_string().replace(' ', "");
        let faults: String = self.faults.iter().map(|fault| format!(" --faults {fault}")).collect();
        let faults = if self.disaster { " --disaster" } else { &faults };
        let secure = if self.secure { " --secure" } else { "" };
        let hot = if self.hot { " --hot" } else { "" };
        let index = if self.parcel_index { " --parcel-index" } else { "" };
        let watermarks = if self.trust_watermarks { " --trust-watermarks" } else { "" };
        let proxies = self.proxies.map_or(String::new(), |count| format!(" --proxies {count}"));
        let shards = if self.shards > 1 { format!(" --shards {}", self.shards) } else { String::new() };
        format!(
            "rightlink-torture --duration {duration} --seed {seed} --nodes {nodes} --rate {rate}{faults}{secure}{hot}{index}{watermarks}{proxies}{shards}"
        )
    }
}

#[test]
fn the_command_that_replays_a_run_has_all_that_shaped_it() {
    for flags in
        ["--faults kill --faults wipe --secure --hot", "--disaster", "--parcel-index --proxies 2 --shards 3"]
    {
        let command = format!("rightlink-torture --duration 1m30s --seed 7 --nodes 21 --rate 100 {flags}");
        assert_eq!(Args::parse_from(command.split(' ')).replay(), command);
    }
}
