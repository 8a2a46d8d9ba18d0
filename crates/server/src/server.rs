//! Starting a machine. Everything that can be wrong with its options is found before anything is written.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use mio::net::TcpListener;
use rightlink_access::Credentials;
use rightlink_protocol::admin::ShardOffer;
use rightlink_protocol::roster::Applicant;
use rightlink_protocol::{ClusterId, Start};
use rightlink_wire::Address;

use crate::identity::directory::{Contents, Directory};
use crate::identity::join::Joiner;
use crate::identity::waiting::Waiting;
use crate::identity::{directory, fork, seeds, shard_folders};
use crate::meter::Readings;
use crate::net::address;
use crate::net::cert_reloader::Sentry;
use crate::net::clients::{Clients, IoThreads};
use crate::net::format::StatedFormat;
use crate::net::listener::{Door, Rooms};
use crate::net::naming::Naming;
use crate::runtime::driver::{Driver, Host, Node, Phase};
use crate::runtime::mailbox::{EventLoop, Mailbox, Worker};
use crate::runtime::memory::Memory;
use crate::runtime::notice::Notice;
use crate::runtime::shards::Shards;
use crate::{ServerError, Web};

#[derive(Clone, Debug)]
pub struct Options {
    pub dir: PathBuf,
    /// A directory on another disk, for the watermark that shows after a reboot that `dir` has lost nothing. By default it
    /// is the user's state directory.
    pub watermark_dir: Option<PathBuf>,
    /// The operator's word that the watermark is never restored together with `dir`.
    pub trust_watermark: bool,
    /// As `host:port`, like the other addresses.
    pub listen: String,
    /// Where others reach this machine, if not at `listen`. The cluster knows the machine by this address.
    pub advertise: Option<String>,
    /// Machines to ask for admission. After a restart they are only asked whether the roster has changed.
    pub join: Vec<String>,
    /// The only cluster that it may be in. Without this, an empty directory joins the one that `join` leads to.
    pub cluster: Option<ClusterId>,
    /// The cluster that the machine stops taking part in, so that `rightlink fork` can move it to a new one.
    pub leave_cluster: Option<ClusterId>,
    /// Empty if the machine shares its fate with no other.
    pub zone: String,
    /// For all the shards together.
    pub cache_mb: usize,
    /// The least number of shards to run. Without it, a new node gets as many as suit it, and any other keeps those that it has.
    pub shards: Option<usize>,
    /// Asked at every turn for a new reading of the memory in use. Without any, the cache never gives way.
    pub take_memory_reading: fn() -> Option<usize>,
    /// With these, everyone who calls or is called must show a certificate.
    pub tls: Option<Credentials>,
    /// Allows it to listen beyond loopback without TLS.
    pub insecure: bool,
    /// On loopback without TLS, it serves callers that name no cluster.
    pub trial: bool,
    /// Without it, the port serves only the native protocol.
    pub web: Option<Web>,
}

impl Options {
    /// So little memory marks one of many nodes on a box, which should make do with few threads.
    pub fn is_small(&self) -> bool {
        self.cache_mb <= 32
    }
}

/// A machine that has its port and its directory. Unlike [`run`](crate::run), it leaves the process's
/// signals, limits and logging alone.
pub struct Server {
    host: Host,
    contents: Contents,
    seeds: Vec<Address>,
    door: Worker,
}

/// Why a [`Server`] has ended without an error.
pub(crate) enum Ending {
    Stopped,
    /// Its directory now belongs to a new cluster, in which it must be started again.
    Forked,
}

/// Asks a [`Server`] to hand over its groups and stop, or a [`ProxyServer`](crate::ProxyServer) to stop.
#[derive(Clone)]
pub struct Stopper(pub(crate) Mailbox<Notice>);

impl Stopper {
    pub fn stop(&self) {
        self.0.post(Notice::Stop);
    }
}

impl Server {
    /// While no I/O threads do, the thread that calls [`Server::serve`] serves the clients' sockets too.
    pub fn open(mut options: Options, io_threads: impl Into<IoThreads>) -> Result<Server, ServerError> {
        let (listen, address) = address::own(&options.listen, options.advertise.as_deref())?;
        address::check_exposure(listen, &options.listen, options.tls.is_some() || options.insecure)?;
        options.join.iter().try_for_each(|seed| address::check("--join", seed))?;

        let listener = address::bind(listen, &options.listen)?;
        if let Some(watermark_dir) = &mut options.watermark_dir {
            *watermark_dir = directory::resolve_watermark_dir(watermark_dir, &options.dir)
                .map_err(|cause| ServerError::BadWatermarkDir { path: watermark_dir.clone(), cause })?;
        }
        let directory = Directory::lock(&options.dir)?;
        let contents = shard_folders::reconcile(&directory, &address, directory.inspect(&address)?)?;
        if options.watermark_dir.is_none() && cluster_of(&contents).is_none() {
            crate::identity::default_watermark::check(&options.dir).map_err(ServerError::NoWatermark)?;
        }
        fork::settle_options(&mut options, &contents)?;
        let seeds: Vec<_> =
            options.join.iter().map(|s| Address::from(&**s)).filter(|s| *s != address).collect();

        if let (Some(ours), Some(given)) = (cluster_of(&contents), options.cluster)
            && ours != given
        {
            return Err(ServerError::NotTheGivenCluster { ours, given });
        }

        let (tls, is_cluster_given) = (options.tls.clone(), options.cluster.is_some());
        let (host, door) = start_threads(options, address, directory, &contents, listener, io_threads.into())
            .map_err(ServerError::while_trying_to("start the server's threads"))?;
        // The door is open by now, so machines that restart together do not keep each other waiting here.
        if let Contents::Member(identity) = &contents
            && !is_cluster_given
        {
            seeds::check(identity.roster.cluster, &seeds, tls.as_ref())?;
        }
        Ok(Server { host, contents, seeds, door })
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.host.notices.clone())
    }

    /// Runs the machine on this thread until it is stopped or drained, has changed cluster in a fork, or its disk fails.
    pub fn serve(self) -> Result<(), ServerError> {
        self.serve_then(drop).map(drop)
    }

    pub(crate) fn serve_then(self, clean_up: impl FnOnce(Driver)) -> Result<Ending, ServerError> {
        let Server { host, contents, seeds, door } = self;
        let wait = |owner| {
            let seeds = seeds.clone();
            let guard = host.node.guard();
            let opened =
                guard.iter().try_for_each(|guard| guard.open_without_list()).map_err(io::Error::other);
            opened.map_err(ServerError::while_trying_to("read the revoked names"))?;
            let (applicant, cluster) = (host.me.clone(), Arc::new(OnceLock::clone(&host.node.cluster)));
            let joiner = Joiner { applicant, owner, cluster, seeds, guard, driver: host.notices.clone() };
            let offer = ShardOffer {
                wanted: host.node.shards.map(|shards| shards as u32),
                cores: std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32),
                cache_mb: host.node.memory.cache_bytes as u64 >> 20,
            };
            Waiting::begin(joiner, offer)
                .map(Box::new)
                .map_err(ServerError::while_trying_to("start a thread"))
        };
        let (phase, shards) = match contents {
            Contents::Member(identity) => {
                // First, so that all the disks are read at once.
                let (shards, rosters) = Shards::restart(&host)?;
                let mut member = host.start_member(*identity)?;
                // The first shard's disk may be from before they were admitted.
                rosters
                    .into_iter()
                    .for_each(|roster| member.handle_seed_roster(Instant::now(), roster.into()));
                member.ask_seeds(&seeds, host.node.guard(), &host.notices);
                (Phase::Member(member), shards)
            }
            Contents::Orphaned(owner) => (Phase::Waiting(wait(Some(owner))?), Shards::default()),
            Contents::Drained(owner) => return host.erase(owner).map(|()| Ending::Stopped),
            Contents::Empty => (Phase::Waiting(wait(None)?), Shards::default()),
        };
        let mut driver = Driver::new(host, phase, shards);
        let result = driver.run();
        // First, so that peers who see their links close are refused when they dial again.
        drop(door);
        if result.is_ok() && driver.is_removed() {
            return driver.erase().map(|()| Ending::Stopped);
        }
        if let Some(identity) = driver.next_identity().filter(|_| result.is_ok()) {
            return driver.change_cluster(&identity).map(|()| Ending::Forked);
        }
        if matches!(result, Err(ServerError::Replaced { .. })) && driver.has_further_shards() {
            driver.drop_marks();
        } else {
            clean_up(driver);
        }
        result.map(|()| Ending::Stopped)
    }
}

/// Returns the cluster whose data the directory holds.
fn cluster_of(contents: &Contents) -> Option<ClusterId> {
    contents.owner().map(|owner| owner.cluster)
}

fn start_threads(
    options: Options,
    address: Address,
    directory: Directory,
    contents: &Contents,
    listener: TcpListener,
    io_threads: IoThreads,
) -> io::Result<(Host, Worker)> {
    let start = Start(getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?);
    let me = Applicant { address, zone: options.zone, start };
    let cluster =
        Arc::new(cluster_of(contents).or(options.cluster).map_or_else(OnceLock::new, OnceLock::from));
    let events = EventLoop::new()?;
    let notices = events.mailbox();
    let readings = Readings::default();
    let clients = Clients::new(io_threads, &events, &readings)?;
    let format = StatedFormat::default();
    if let Contents::Member(identity) = contents {
        // Callers are greeted before the disk is open. A format that cannot be read ends the start later.
        format.raise(directory.check_format(identity.owner()).unwrap_or_default());
    }
    // Linux takes a call to the unspecified address for one to loopback.
    let socket = listener.local_addr()?;
    let naming = Naming::new(socket, options.tls.is_some(), options.trial);
    let rooms = Rooms {
        format: format.clone(),
        naming: naming.clone(),
        clients: clients.exchange().clone(),
        driver: notices.clone(),
        web: options.web,
        readings: readings.clone(),
    };
    let sentry = options.tls.map(Sentry::start).transpose()?;
    // The number of I/O threads is already fitted to the machine.
    let tls = sentry.as_ref().map(|sentry| (&sentry.guard, io_threads.count().max(1)));
    let door = Door::open(listener, cluster.clone(), tls, rooms)?;
    let node = Arc::new(Node {
        address: me.address.clone(),
        socket,
        dir: options.dir,
        shards: options.shards,
        memory: Memory::new(options.cache_mb.saturating_mul(1 << 20), options.take_memory_reading),
        commit_turns: Arc::default(),
        cluster,
        format,
        naming,
        sentry,
        watermark_dir: options.watermark_dir,
        trust_watermark: options.trust_watermark,
        may_leave: options.leave_cluster,
    });
    Ok((Host { me, shard: 0, node, events, notices, clients, readings, directory }, door))
}
