//! `rightlink demo`

mod entrance;
mod ledger;
mod saboteur;
mod scanners;
mod screen;
mod story;
mod terminal;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, Options};
use rightlink_local::{LocalCluster, Settings, lease_ports};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use self::entrance::Entrance;
use self::ledger::Ledger;
use self::saboteur::Saboteur;
use self::scanners::Scanners;
use self::screen::Screen;
use self::story::Story;
use self::terminal::Key;
use super::local;
use crate::failure::{Exit, Result};
use crate::output::{Reader, count, note};
use crate::target;

const FRAME: Duration = Duration::from_secs(1);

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
    // One more than the machines need, for the console.
    let ports = lease_ports(args.nodes + 1)?;
    let dir = std::env::temp_dir().join(format!("rightlink-demo-{:08x}", rand::random::<u32>()));
    let settings = Settings {
        secure: false,
        watermark_dir: None,
        trust_watermarks: false,
        nodes: args.nodes.into(),
        base_port: ports.base(),
        // Small nodes, so that the tree is seen to grow within a minute.
        leaf_records: Some(64),
        fanout: Some(64),
        cache_mb: Some(32),
        shards: Some(1),
    };
    let cluster = Disposable(LocalCluster::create(&dir, &local::this_program()?, settings)?);
    note(format!("Starting {} in {}.", count(args.nodes, "machine"), dir.display()));
    let mut story = Story::new();
    tokio::select! {
        outcome = perform(&cluster.0, &args, &mut story) => outcome?,
        () = interrupted => {}
    }
    story.conclude()
}

/// Removes the cluster however the demo ends.
struct Disposable(LocalCluster);

impl Drop for Disposable {
    fn drop(&mut self) {
        match self.0.destroy() {
            Ok(()) => note("The demo's machines are stopped, and their data is removed."),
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

async fn perform(cluster: &LocalCluster, args: &Args, story: &mut Story) -> Result {
    local::bring_up(cluster).await?;
    let addresses = local::addresses(cluster, &cluster.nodes());
    let entrance = Entrance::open(&cluster.address(args.nodes.into()), addresses.clone()).await?;
    let (client, ledger) = (Client::connect(&addresses, Options::default()).await?, Arc::<Ledger>::default());
    let scanners = Scanners::start(&client, &ledger, args.rate);
    let mut audits = pin!(ledger.audits(client.clone()));
    let mut screen = Screen::open(&entrance.url, &addresses)?;
    let mut saboteur = Saboteur::new(cluster, !screen.takes_keys());
    let fleet = Fleet::new(addresses, Options::default().timeout, None).bound_by(client.binding());

    let end = Instant::now() + args.duration;
    let mut frames = interval_at(Instant::now() + FRAME, FRAME);
    frames.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut census = Census::take(&fleet).await?;
    story.begin();
    while Instant::now() < end {
        tokio::select! {
            _ = frames.tick() => {
                census = Census::take(&fleet).await?;
                story.advance(&census, scanners.take_sample());
                saboteur.tick(&census, story)?;
            }
            Some(audit) = audits.next() => story.note_audit(audit),
            key = screen.key_or_refresh() => match key {
                Some(Key::Kill) => saboteur.kill_busiest(&census, story)?,
                Some(Key::Quit) => break,
                None => {}
            }
        }
        if screen.draw(story, &census, &scanners.latest())? == Reader::Gone {
            break;
        }
    }
    Ok(())
}
