//! `rightlink proxy`

use std::net::SocketAddr;
use std::time::Duration;

use rightlink_access::Credentials;
use rightlink_gateway::Gateway;
use rightlink_server::{LogFormat, ProxyMonitor, ProxyOptions, Web};

use crate::failure::{Exit, Result, at_start};
use crate::runtime::block_on;
use crate::settings;
use crate::target::Target;

/// A longer wait would make clients take the proxy for a silent one.
const MAX_GATHER: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// Where to listen for clients, as HOST:PORT
    #[arg(long, value_name = "ADDR", value_parser = settings::trimmed)]
    listen: String,
    /// Where clients reach this proxy, if not at --listen. Its certificate must name that host
    #[arg(long, value_name = "ADDR", value_parser = settings::trimmed)]
    advertise: Option<String>,
    /// The longest that a request waits for others, to share a packet. It waits only while its machine owes answers
    #[arg(long, value_name = "DURATION", default_value = "1ms", value_parser = gather)]
    gather: Duration,
    /// Listen beyond loopback without TLS. Whoever can reach the port may then read or change any key
    #[arg(long)]
    insecure: bool,
    /// On loopback without TLS, serve callers that name no cluster, as the nodes of `local up` do. Never set it behind a tunnel
    #[arg(long)]
    trial: bool,
    /// Refuse gRPC calls that name no cluster even in a trial
    #[arg(long)]
    require_cluster_id: bool,
    /// Write the log as one JSON object a line
    #[arg(long)]
    log_json: bool,
}

fn gather(text: &str) -> std::result::Result<Duration, &'static str> {
    let gather = humantime::parse_duration(text).ok();
    gather.filter(|gather| *gather <= MAX_GATHER).ok_or("write a time from 0s to 50ms")
}

/// Returns the address at which the proxy's gateway calls the proxy, if `--advertise` does not say.
fn own_address(listen: &str, target: &Target) -> Result<String> {
    let Some(socket) = listen.parse().ok().filter(|socket: &SocketAddr| socket.ip().is_unspecified()) else {
        return Ok(listen.to_owned());
    };
    if target.tls_dir().is_some() {
        return Err(Exit::BadInput.because(format!(
            "{listen} is no host that a certificate can name. Add --advertise HOST:PORT, or listen on one interface."
        )));
    }
    Ok(format!("{}:{}", if socket.is_ipv4() { "127.0.0.1" } else { "[::1]" }, socket.port()))
}

pub fn run(
    target: &Target,
    Args { listen, advertise, gather, insecure, trial, require_cluster_id, log_json }: Args,
) -> Result {
    let address = advertise.map_or_else(|| own_address(&listen, target), Ok)?;
    let tls = target
        .tls_dir()
        .map(|dir| Credentials::load_for_proxy(dir, &address))
        .transpose()
        .map_err(at_start)?;
    let (machines, binding) = (target.addresses()?, target.binding()?);
    block_on(async { Ok(binding.compare(&machines, target.timeout, tls.as_ref()).await?) })?;

    let monitor = ProxyMonitor::default();
    let gateway = Gateway::new(rightlink_gateway::Options {
        hosts: vec![listen.clone(), address.clone()],
        address: address.clone(),
        threads: std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2),
        requires_cluster_id: require_cluster_id,
        tls: tls.clone(),
        proxy: Some(monitor.clone()),
    });
    let web = Some(Web::new(move |caller| gateway.serve(caller)));
    let (advertise, cluster) = (Some(address), binding.cluster());
    let options = ProxyOptions {
        listen,
        advertise,
        machines,
        cluster,
        is_adopted: target.cluster_id()?.is_none(),
        gather,
        tls,
        insecure,
        trial,
        web,
        monitor,
    };
    crate::memory::keep_warm(usize::MAX);
    rightlink_server::run_proxy(options, if log_json { LogFormat::Json } else { LogFormat::Text })
        .map_err(|error| if error.is_bad_input() { Exit::BadInput } else { Exit::Negative }.because(error))
}
