//! Starting the gateway, when its first connection comes.

use std::error::Error;
use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Mutex};

use rightlink_access::Credentials;
use rightlink_client::{Binding, Client, Host};
use rightlink_server::{InProcess, Naming, ProxyMonitor, WebCaller};

use crate::browsers::Hosts;
use crate::front::Front;
use crate::member::Inquiry;
use crate::worker::Worker;
use crate::{connection, grpc, http};

/// Each has a connection of its own to every leader that it asks.
const MOST_THREADS: usize = 8;

#[derive(Clone, Debug)]
pub struct Options {
    /// The address by which the cluster knows this machine.
    pub address: String,
    /// The host names, besides IP addresses and `localhost`, under which browsers are served without TLS.
    pub hosts: Vec<String>,
    pub threads: usize,
    /// Whether the store's gRPC calls are refused unless they name their cluster.
    pub requires_cluster_id: bool,
    /// The machine's own. The store lets it do anything, so every route must check its caller's role.
    pub tls: Option<Credentials>,
    /// Present if the port is a proxy's. Calls then go through that proxy, and HTTP shows only its own figures.
    pub proxy: Option<ProxyMonitor>,
}

pub struct Gateway {
    options: Options,
    running: Mutex<Option<Running>>,
}

struct Running {
    workers: Vec<Worker>,
    front: Arc<Front>,
}

/// What both halves of the router work with.
#[derive(Clone)]
pub(crate) struct Store {
    /// For the gateway's own questions. A caller's go through its lane.
    pub client: Client,
    /// This machine's.
    pub address: String,
    pub inquiry: Inquiry,
    /// See [`Options::proxy`].
    pub proxy: Option<ProxyMonitor>,
}

#[derive(Debug)]
struct OwnProcess {
    address: String,
    door: InProcess,
}

impl Host for OwnProcess {
    fn connect(&self, address: &str) -> Option<io::Result<TcpStream>> {
        (address == self.address).then(|| self.door.connect())
    }
}

impl Gateway {
    pub fn new(options: Options) -> Gateway {
        Gateway { options, running: Mutex::new(None) }
    }

    /// Takes over a connection, and returns without waiting for it.
    pub fn serve(&self, caller: WebCaller) {
        let mut running = self.running.lock().expect("a panic stops the process");
        if running.is_none() {
            let warn = |error: &_| tracing::warn!("cannot start serving gRPC and HTTP: {error}");
            let own = OwnProcess { address: self.options.address.clone(), door: caller.in_process.clone() };
            let cluster = Binding::following(caller.cluster.clone()).inside(Arc::new(own));
            *running = Running::start(&self.options, cluster, caller.naming.clone()).inspect_err(warn).ok();
        }
        if let Some(Running { workers, front }) = &mut *running {
            let worker = workers.iter_mut().min_by_key(|worker| worker.tasks()).expect("there is a thread");
            let lane = worker.lanes.of(caller.share.party());
            worker.runtime.spawn(connection::serve(caller, self.options.tls.clone(), lane, front.clone()));
        }
    }
}

impl Running {
    fn start(options: &Options, cluster: Binding, naming: Arc<Naming>) -> Result<Running, Box<dyn Error>> {
        let Options { address, hosts, threads, requires_cluster_id, tls, proxy } = options.clone();
        let hosts = if tls.is_some() { Hosts::Certified } else { Hosts::Listed(hosts.into()) };
        let options = rightlink_client::Options { tls, cluster: cluster.clone(), ..Default::default() };
        let workers = (0..threads.min(MOST_THREADS)).map(|_| Worker::start(&address, options.clone()));
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        let Worker { runtime, client, .. } = &workers[0];
        let store = Store { client: client.clone(), address, inquiry: Default::default(), proxy };
        let router = runtime.block_on(async { grpc::routes(&store).merge(http::routes(&store)) });
        let front = Arc::new(Front { hosts, cluster, naming, requires_cluster_id, router });
        Ok(Running { workers, front })
    }
}
