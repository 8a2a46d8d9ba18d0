//! `rightlink local up`, `start` and `down`

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rightlink_census::fleet::was_answered;
use rightlink_census::{Census, Fleet, Group};
use rightlink_client::{ClusterId, Credentials};
use rightlink_local::{LocalCluster, LocalError, Settings};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_wire::Address;

use crate::failure::{Exit, Result};
use crate::founding::{self, Shape};
use crate::output::{self, count, note};
use crate::target::Target;
use crate::wait;

const DEFAULT_NODES: usize = 3;
const DEFAULT_BASE_PORT: u16 = 7400;
/// Hundreds of processes that start at once on one box answer slowly.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Holds the settings, and node I's data (node-I/), pid (node-I.pid) and log (node-I.log)
    #[arg(long, global = true, value_name = "D", default_value = "rightlink-data")]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a cluster and return when it serves. On an existing directory, restart the nodes that are down
    Up(Wishes),
    /// Start one node, again or as a new one. It waits for a new one to be admitted, but not for its groups
    Start {
        /// The node's number, from 0
        #[arg(long, value_name = "I")]
        node: u16,
        /// Start it with this flag, for `rightlink fork`. If it is running, it is stopped first
        #[arg(long, value_name = "OLD-ID")]
        leave_cluster: Option<ClusterId>,
    },
    /// Stop every node. The data stays
    Down,
}

#[derive(clap::Args)]
struct Wishes {
    /// How many nodes: three or more, or one, to which none can be added [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Node I listens on 127.0.0.1:(P+I) [default: 7400]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Each node's memory for leaves, in MiB
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u64).range(1..=1 << 24))]
    cache_mb: Option<u64>,
    /// How many protocol threads each node runs [default: what suits its share of the cores]
    #[arg(long, value_name = "N", value_parser = super::node::shard_count())]
    shards: Option<u16>,
    /// Node I keeps its watermark in W/node-I/ [default: D/watermarks]
    #[arg(long, value_name = "W", value_parser = absolute_path)]
    watermark_dir: Option<PathBuf>,
    /// Start each node with --trust-watermark, so that any two members serve after a power cut
    #[arg(long)]
    trust_watermarks: bool,
    /// Use TLS, under an authority of its own in D/certs. The line that is printed makes you its admin
    #[arg(long)]
    secure: bool,
    #[command(flatten)]
    shape: Shape,
}

pub async fn run(target: &Target, Args { dir, action }: Args) -> Result {
    let opened = LocalCluster::open(&dir, &this_program()?);
    match action {
        Action::Up(wishes) => {
            let (local, cluster) = up(&dir, opened, &wishes).await?;
            announce(&local, cluster, target)
        }
        Action::Start { node, leave_cluster } => start(&opened?, node.into(), leave_cluster).await,
        Action::Down => {
            let local = opened?;
            note(format!("Stopped {}.", count(local.stop(&local.nodes())?, "node")));
            Ok(())
        }
    }
}

/// The cluster may be restarted from another working directory.
fn absolute_path(text: &str) -> io::Result<PathBuf> {
    std::path::absolute(text)
}

pub fn this_program() -> Result<PathBuf> {
    std::env::current_exe()
        .map_err(|error| Exit::Refused.because(format!("cannot find this program: {error}")))
}

async fn up(
    dir: &Path,
    opened: std::result::Result<LocalCluster, LocalError>,
    wishes: &Wishes,
) -> Result<(LocalCluster, ClusterId)> {
    if let Err(LocalError::NoCluster(_)) = opened {
        if wishes.nodes == Some(2) {
            return Err(Exit::BadInput.because(founding::NOT_TWO));
        }
        let usual = Settings {
            nodes: DEFAULT_NODES,
            base_port: DEFAULT_BASE_PORT,
            leaf_records: None,
            fanout: None,
            cache_mb: None,
            shards: None,
            secure: false,
            watermark_dir: None,
            trust_watermarks: false,
        };
        let local = LocalCluster::create(dir, &this_program()?, wishes.over(&usual))?;
        // Files that were there before the settings are not ours to delete.
        let is_fresh = !local.has_node_files();
        let failure = match bring_up(&local).await {
            Ok(cluster) => return Ok((local, cluster)),
            Err(failure) => failure,
        };
        let undone = if is_fresh { local.destroy() } else { local.kill(&local.nodes()) };
        let sequel =
            undone.map_or_else(|error| format!("Then {error}"), |()| "No node was left running.".into());
        return Err(failure.exit.because(format!("{}\n{sequel}", failure.message)));
    }
    let local = opened?;
    if wishes.over(local.settings()) != *local.settings() {
        return Err(Exit::BadInput.because(format!(
            "{} holds a cluster with other settings (see local.json there). Nothing was changed. Give only \
             --dir to restart it, or add a node with `rightlink local start`. To begin afresh, run `rightlink \
             local down` and remove the directory.",
            dir.display()
        )));
    }
    bring_up(&local).await.map(|cluster| (local, cluster))
}

impl Wishes {
    fn over(&self, settings: &Settings) -> Settings {
        Settings {
            nodes: self.nodes.map_or(settings.nodes, usize::from),
            base_port: self.base_port.unwrap_or(settings.base_port),
            leaf_records: self.shape.leaf_records.or(settings.leaf_records),
            fanout: self.shape.fanout.or(settings.fanout),
            cache_mb: self.cache_mb.or(settings.cache_mb),
            shards: self.shards.or(settings.shards),
            secure: self.secure || settings.secure,
            watermark_dir: self.watermark_dir.clone().or(settings.watermark_dir.clone()),
            trust_watermarks: self.trust_watermarks || settings.trust_watermarks,
        }
    }
}

/// Starts the nodes that are down, founds the cluster if nobody has, and waits until it serves. Returns its id.
pub async fn bring_up(local: &LocalCluster) -> Result<ClusterId> {
    let nodes = local.nodes();
    let started = local.start(&nodes)?;
    let fleet = fleet(local, &nodes)?;
    until_answering(local, &fleet, &started).await?;

    let replies = fleet.probe_all(fleet.seeds(), &AdminRequest::Roster).await;
    let is_new = replies.iter().all(|reply| matches!(reply, Ok(AdminReply::Waiting(_))));
    if is_new {
        let Settings { leaf_records, fanout, .. } = *local.settings();
        founding::found(&fleet, Shape { leaf_records, fanout }, Duration::ZERO).await?;
    }
    let all_running = || Ok(started.iter().try_for_each(|&node| local.require_running(node))?);
    let census = wait::until_serving(&fleet, &addresses(local, &started), all_running).await?;
    if !is_new {
        wait::let_good_news_spread().await;
    }
    Ok(census.roster.cluster)
}

async fn start(local: &LocalCluster, node: usize, leave_cluster: Option<ClusterId>) -> Result {
    if node != 0 && leave_cluster.is_none() && local.nodes() == [0] {
        return Err(Exit::BadInput.because(
            "this cluster has one node, and such a cluster cannot grow. Nothing was changed. Make one of three nodes or \
             more, and move the records to it with `rightlink backup` and `rightlink restore`.",
        ));
    }
    let turn = local.await_turn_to_start()?;
    let started = match leave_cluster {
        Some(old) => {
            local.stop(&[node])?;
            local.start_with(&[node], &["--leave-cluster", &old.to_string()])?
        }
        None => local.start(&[node])?,
    };
    until_answering(local, &fleet(local, &started)?, &started).await?;
    drop(turn);
    until_admitted(local, node).await?;
    let state = if started.is_empty() { "was already running" } else { "is running" };
    note(format!("Node {node} {state} on {}.", local.address(node)));
    Ok(())
}

/// Waits for a new node to join, so that the next command can count on it. It does not wait for a cluster that can admit nobody.
async fn until_admitted(local: &LocalCluster, node: usize) -> Result {
    /// A census calls every node, so many starts at once would crowd out the clients.
    const CENSUS_PAUSE_A_NODE: Duration = Duration::from_millis(5);
    let census_every = CENSUS_PAUSE_A_NODE * local.nodes().len() as u32;
    let newcomer = fleet(local, &[node])?;
    let (fleet, address) = (fleet(local, &local.nodes())?, Address::from(local.address(node)));
    let (began, mut census_at) = (Instant::now(), Instant::now() + census_every);
    let can_admit = |census: Census| {
        let is_electing = |group: &Group| group.id == census.roster.home() && group.is_electing();
        census.roster_is_serving() || census.groups().iter().any(is_electing)
    };
    while began.elapsed() < TIMEOUT
        && local.pid(node).is_some()
        && newcomer.probe(&address, AdminRequest::Status).await.is_err()
    {
        if Instant::now() >= census_at {
            if !Census::take(&fleet).await.is_ok_and(can_admit) {
                break;
            }
            census_at = Instant::now() + census_every;
        }
        wait::pause(1).await;
    }
    Ok(())
}

async fn until_answering(local: &LocalCluster, fleet: &Fleet, nodes: &[usize]) -> Result {
    let deadline = Instant::now() + wait::patience(nodes.len());
    let mut silent = nodes.to_vec();
    loop {
        let replies = fleet.probe_all(&addresses(local, &silent), &AdminRequest::Status).await;
        silent = silent
            .into_iter()
            .zip(replies)
            .filter(|(_, reply)| !was_answered(reply))
            .map(|(n, _)| n)
            .collect();
        let Some(&node) = silent.first() else { return Ok(()) };
        silent.iter().try_for_each(|&node| local.require_running(node))?;
        if Instant::now() > deadline {
            let log = local.log_path(node);
            return Err(Exit::Refused.because(format!("node {node} does not answer. See {}.", log.display())));
        }
        wait::pause(silent.len()).await;
    }
}

fn fleet(local: &LocalCluster, nodes: &[usize]) -> Result<Fleet> {
    let admin = local.admin_dir().map(|dir| Credentials::load(&dir)).transpose()?;
    Ok(Fleet::new(addresses(local, nodes), TIMEOUT, admin))
}

pub fn addresses(local: &LocalCluster, nodes: &[usize]) -> Vec<Address> {
    nodes.iter().map(|&node| local.address(node).into()).collect()
}

/// Stdout is a line for the shell, so that `eval $(rightlink local up)` works.
fn announce(local: &LocalCluster, cluster: ClusterId, target: &Target) -> Result {
    let addresses = local.addresses();
    let scheme = if local.settings().secure { "https" } else { "http" };
    let (nodes, console) = (count(addresses.len(), "node"), format!("{scheme}://{}/", addresses[0]));
    let lead = if io::stdout().is_terminal() { "\nTo use it:" } else { "" };
    note(format!("The cluster is serving on {nodes}, and its console is at {console}{lead}"));
    // The shell may still hold the certificate or the id of an earlier cluster, which this one would not take.
    let tls = local.admin_dir().or(target.tls_dir().map(|_| PathBuf::new()));
    let quoted = |dir: PathBuf| format!(" RIGHTLINK_TLS='{}'", dir.to_string_lossy().replace('\'', r"'\''"));
    let seeds = founding::address_of(cluster, &addresses);
    let id = if std::env::var_os("RIGHTLINK_CLUSTER_ID").is_some() { " RIGHTLINK_CLUSTER_ID=" } else { "" };
    output::line(format!("export RIGHTLINK_CLUSTER={seeds}{id}{}", tls.map(quoted).unwrap_or_default()))
}
