//! `rightlink demo`

mod scanners;
mod view;

use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, Options};
use rightlink_local::{LocalCluster, Settings, lease_ports};
use tokio::signal::unix::{SignalKind, signal};

use self::scanners::Scanners;
use self::view::View;
use super::local;
use crate::failure::{Exit, Result};
use crate::output::{Reader, count, note};
use crate::target;

const FRAME: Duration = Duration::from_secs(1);
/// In frames: a machine is killed this often, and is down for this long.
const CRASH_PERIOD: u64 = 15;
const OUTAGE: u64 = 6;

#[derive(clap::Args)]
pub struct Args {
    /// How many machines
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..=24))]
    nodes: u16,
    /// Operations a second
    #[arg(long, value_name = "R", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(100..=200_000))]
    rate: u32,
    /// Stop by itself after this long, since the data only grows
    #[arg(long, default_value = "30m", value_parser = target::duration)]
    duration: Duration,
}

pub async fn run(args: Args) -> Result {
    let interrupted = interruption()?;
    let ports = lease_ports(args.nodes)?;
    let dir = std::env::temp_dir().join(format!("rightlink-demo-{:08x}", rand::random::<u32>()));
    let settings = Settings {
        secure: false,
        nodes: args.nodes.into(),
        base_port: ports.base(),
        // Small nodes, so that the tree is seen to grow within a minute.
        leaf_records: Some(64),
        fanout: Some(64),
        cache_mb: Some(32),
    };
    let cluster = Disposable(LocalCluster::create(&dir, &local::this_program()?, settings)?);
    note(format!("Starting {} in {}.", count(args.nodes, "machine"), dir.display()));
    tokio::select! {
        outcome = perform(&cluster.0, &args) => outcome,
        () = interrupted => Ok(()),
    }
}

/// Removes the cluster however the demo ends.
struct Disposable(LocalCluster);

impl Drop for Disposable {
    fn drop(&mut self) {
        match self.0.destroy() {
            Ok(()) => note("\nThe demo's machines are stopped, and their data is removed."),
            Err(error) => note(error),
        }
    }
}

/// Listens from now on, so that a signal during start-up cleans up too.
fn interruption() -> Result<impl Future<Output = ()>> {
    let listen = |kind| signal(kind).map_err(|e| Exit::Refused.because(format!("cannot catch signals: {e}")));
    let (mut interrupt, mut terminate, mut hangup) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?, listen(SignalKind::hangup())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

async fn perform(cluster: &LocalCluster, args: &Args) -> Result {
    local::bring_up(cluster).await?;
    let addresses = local::addresses(cluster, &cluster.nodes());
    let scanners = Scanners::start(Client::connect(&addresses, Options::default()).await?, args.rate);
    let mut view = View::new(&addresses);
    let fleet = Fleet::new(addresses, Options::default().timeout, None);

    let (start, mut wrong) = (Instant::now(), 0);
    let mut frames = tokio::time::interval_at((start + FRAME).into(), FRAME);
    frames.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for frame in 1.. {
        frames.tick().await;
        let (census, sample) = (Census::take(&fleet).await?, scanners.take_sample());
        wrong += sample.wrong;
        if view.draw(&census, sample)? == Reader::Gone || start.elapsed() >= args.duration {
            break;
        }
        if let Some(event) = make_trouble(cluster, &census, frame)? {
            view.announce(event)?;
        }
    }
    match wrong {
        0 => Ok(()),
        _ => Err(Exit::Negative.because(format!("the cluster gave {}.", count(wrong, "wrong answer")))),
    }
}

fn make_trouble(cluster: &LocalCluster, census: &Census, frame: u64) -> Result<Option<String>> {
    if frame.is_multiple_of(CRASH_PERIOD) {
        let restarted = cluster.start(&cluster.nodes())?;
        return Ok(restarted.first().map(|&node| format!("restarted {}", cluster.address(node))));
    }
    let is_healthy = census.groups().iter().all(|group| !group.is_under_replicated());
    if frame % CRASH_PERIOD == CRASH_PERIOD - OUTAGE
        && is_healthy
        && let Some(busiest) =
            census.up().max_by_key(|machine| rightlink_census::total(machine, |replica| replica.load))
        && let Some(node) = cluster.node_at(&census.address(busiest.machine))
    {
        cluster.kill(&[node])?;
        return Ok(Some(format!("kill -9 {}, the busiest machine", cluster.address(node))));
    }
    Ok(None)
}
