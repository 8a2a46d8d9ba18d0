//! Proxies between the clients and the cluster, and their faults.
//!
//! A thread of its own kills and freezes them, so that their faults overlap with those of the nodes. A frozen proxy is
//! the harder case: its clients retry through another, and it then wakes and sends their old writes once more.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use rightlink_local::{LocalProxy, PortLease, Signal, lease_ports};
use rightlink_protocol::admin::AdminRequest;

use crate::cluster::Cluster;
use crate::stopwatch::Stopwatch;

/// In milliseconds: from shorter than a client waits before it tries another, to longer than it keeps a connection.
const OUTAGE_MS: Range<u64> = 50..2500;
const CALM_MS: Range<u64> = 100..600;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The proxies under test. Dropping this kills them.
pub struct Proxies {
    proxies: Vec<LocalProxy>,
    _ports: PortLease,
}

impl Proxies {
    /// Returns once all of them serve.
    pub fn start(cluster: &Cluster, count: u16, stopwatch: &Stopwatch) -> Result<Proxies> {
        let ports = lease_ports(count)?;
        let proxies = (0..count).map(|number| cluster.start_proxy(ports.base() + number));
        let proxies = proxies.collect::<Result<Vec<_>>>()?;
        for proxy in &proxies {
            stopwatch.retry(START_TIMEOUT, || cluster.ask_at(proxy.address(), AdminRequest::Roster))?;
        }
        Ok(Proxies { proxies, _ports: ports })
    }

    pub fn addresses(&self) -> Vec<String> {
        self.proxies.iter().map(|proxy| proxy.address().to_owned()).collect()
    }

    /// Harms one proxy after another until the load is over, and returns with all of them running.
    pub fn harm(&mut self, seed: u64, stopwatch: &Stopwatch, is_over: impl Fn() -> bool) -> Result<()> {
        let (mut rng, mut faults) = (Rng::with_seed(!seed), 0);
        while !is_over() {
            stopwatch.sleep(Duration::from_millis(rng.u64(CALM_MS)))?;
            let (number, outage) =
                (rng.usize(..self.proxies.len()), Duration::from_millis(rng.u64(OUTAGE_MS)));
            let signal = [Signal::Pause, Signal::Kill, Signal::Pause, Signal::Terminate][faults % 4];
            let proxy = &mut self.proxies[number];
            ensure!(proxy.signal(signal), "proxy {number} stopped by itself:\n{}", proxy.log());
            stopwatch.note(format!("{signal:?}: proxy {number}, for {outage:?}"));
            stopwatch.sleep(outage)?;
            if signal == Signal::Pause {
                proxy.signal(Signal::Resume);
            } else {
                proxy.restart()?;
            }
            faults += 1;
        }
        println!("faults of proxies: {faults}");
        let crashed = self.proxies.iter().map(LocalProxy::log).find(|log| log.contains("panicked"));
        crashed.map_or(Ok(()), |log| Err(anyhow::anyhow!("a proxy panicked:\n{log}")))
    }
}
