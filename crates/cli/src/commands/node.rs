//! `rightlink node`

use std::path::PathBuf;

use rightlink_access::Credentials;
use rightlink_client::ClusterId;
use rightlink_gateway::Gateway;
use rightlink_protocol::roster::MAX_SHARDS;
use rightlink_server::{LogFormat, Options, Web};
use rightlink_wire::{is_host, parse_address, split_list};

use crate::failure::{Exit, Result, at_start};
use crate::settings;
use crate::target::Target;

/// Beyond this the cache gives way, so the node will need no more memory.
const WARM_BEYOND_CACHE_MB: usize = 200;

#[derive(clap::Args)]
pub struct Args {
    /// The data directory, which is made if it does not exist
    #[arg(long, value_name = "D", value_parser = settings::directory())]
    dir: PathBuf,
    /// Where to keep the watermark, which shows after a reboot that --dir is not an old copy. It is synced with
    /// every commit, and is best on another disk [default: ~/.local/state/rightlink]
    #[arg(long, value_name = "D", value_parser = settings::directory())]
    watermark_dir: Option<PathBuf>,
    /// You attest that this machine is never restored from an image or a snapshot that includes its watermark. It then
    /// serves after a power loss although a member of its group is down. If your word is false, writes can be lost
    #[arg(long)]
    trust_watermark: bool,
    /// Where to listen for clients and other machines, as HOST:PORT
    #[arg(long, value_name = "ADDR", value_parser = settings::trimmed)]
    listen: String,
    /// Where others reach this machine, if not at --listen. The cluster knows it by this address
    #[arg(long, value_name = "ADDR", value_parser = settings::trimmed)]
    advertise: Option<String>,
    /// The cluster's address, for admission while the directory is empty. Before `init` there is no id to give. A name
    /// stands for all of its IP addresses
    #[arg(long, value_name = "[ID@]ADDR,...")]
    join: Vec<String>,
    /// Take no part in this cluster, and wait for `rightlink fork` to make a new one. Give it also to an empty spare that is to
    /// be in the new cluster. It has no effect once the fork has ended
    #[arg(long, value_name = "OLD-ID")]
    leave_cluster: Option<ClusterId>,
    /// A name shared by machines that may fail together, such as a rack. A group's replicas avoid sharing one, or a host
    #[arg(long, value_name = "Z", value_parser = settings::trimmed)]
    zone: Option<String>,
    /// Memory for leaves, in MiB. The node takes up to 256 more. Give it 1024 for every 2 TB of records. It is lowered to
    /// fit the cgroup's limit
    #[arg(long, value_name = "M", default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..))]
    cache_mb: u32,
    /// How many protocol threads to run. Each holds a part of the machine's data, so a restart can raise the number
    /// but not lower it [default: what the directory has; in a new cluster what suits the cores; else what the other nodes have]
    #[arg(long, value_name = "N", value_parser = shard_count())]
    shards: Option<u16>,
    /// Listen beyond loopback without TLS. Whoever can reach the port may then do anything
    #[arg(long)]
    insecure: bool,
    /// On loopback without TLS, serve callers that name no cluster, as the nodes of `local up` do. Never set it behind a tunnel
    #[arg(long)]
    trial: bool,
    /// Further host names by which a browser may open the console, where there is no TLS
    #[arg(long, value_name = "NAME,...")]
    console_hosts: Vec<String>,
    /// Refuse gRPC calls that name no cluster even in a trial
    #[arg(long)]
    require_cluster_id: bool,
    /// Write the log as one JSON object a line
    #[arg(long)]
    log_json: bool,
}

pub fn run(
    target: &Target,
    Args {
        dir,
        watermark_dir,
        trust_watermark,
        listen,
        advertise,
        join,
        leave_cluster,
        zone,
        cache_mb,
        shards,
        insecure,
        trial,
        console_hosts,
        require_cluster_id,
        log_json,
    }: Args,
) -> Result {
    let zone = zone.unwrap_or_default();
    let cache_mb = rightlink_server::largest_cache_mb().unwrap_or(usize::MAX).min(cache_mb as usize);
    let join = target.complete(&join)?;
    let mut options = Options {
        dir,
        watermark_dir,
        trust_watermark,
        listen,
        advertise,
        join: join.hosts.iter().map(ToString::to_string).collect(),
        cluster: join.id,
        leave_cluster,
        zone,
        cache_mb,
        shards: shards.map(usize::from),
        take_memory_reading: crate::memory::take_reading,
        tls: None,
        insecure,
        trial,
        web: None,
    };
    options.tls = target
        .tls_dir()
        .map(|dir| Credentials::load_for_machine(dir, address(&options)))
        .transpose()
        .map_err(at_start)?;
    options.web = Some(gateway(&options, host_names(&console_hosts)?, require_cluster_id));
    let usual_bytes = options.cache_mb.saturating_add(WARM_BEYOND_CACHE_MB).saturating_mul(1 << 20);
    if options.is_small() {
        crate::memory::keep_small(usual_bytes);
    } else {
        crate::memory::keep_warm(usual_bytes);
    }
    rightlink_server::run(options, if log_json { LogFormat::Json } else { LogFormat::Text })
        .map_err(|error| if error.is_bad_input() { Exit::BadInput } else { Exit::Negative }.because(error))
}

/// Reads `--shards`.
pub fn shard_count() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=MAX_SHARDS as i64)
}

/// Reads the lists of `--console-hosts`.
fn host_names(lists: &[String]) -> Result<Vec<String>> {
    let names: Vec<_> = lists.iter().flat_map(|list| split_list(list)).map(String::from).collect();
    match names.iter().find(|name| !is_host(name) && parse_address(name).is_err()) {
        Some(name) => Err(Exit::BadInput.because(format!(
            "`{}` cannot be used for --console-hosts: write a host's whole name, such as store.example.com. Nothing \
             was changed.",
            name.escape_debug()
        ))),
        None => Ok(names),
    }
}

fn address(options: &Options) -> &str {
    options.advertise.as_ref().unwrap_or(&options.listen)
}

fn gateway(options: &Options, mut hosts: Vec<String>, requires_cluster_id: bool) -> Web {
    hosts.extend([&options.listen, address(options)].map(String::from));
    let (address, tls) = (address(options).into(), options.tls.clone());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if options.is_small() { 1 } else { cores.div_ceil(2) };
    let gateway = Gateway::new(rightlink_gateway::Options {
        address,
        hosts,
        threads,
        requires_cluster_id,
        tls,
        proxy: None,
    });
    Web::new(move |caller| gateway.serve(caller))
}
