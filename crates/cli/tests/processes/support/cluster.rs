//! A local cluster that lasts as long as one test.

use std::cell::RefCell;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Condvar, Mutex, PoisonError, Weak};

use bytes::Bytes;
use rightlink_client::{Binding, Client, ClusterId, Credentials, Options};
use rightlink_local::{LocalCluster, LocalProxy, Settings, lease_ports};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Move};
use rightlink_tree::{GroupId, Level};
use serde_json::Value;
use tempfile::TempDir;

use super::{BINARY, PATIENCE, Ran, eventually, release, rightlink, run};

/// Room for the nodes that a test adds.
const SPARE_PORTS: u16 = 9;
const CORES_PER_CLUSTER: usize = 4;

pub struct Cluster {
    pub local: LocalCluster,
    id: Option<ClusterId>,
    dir: TempDir,
    /// Keeps other tests off the ports.
    _ports: Box<dyn Send + Sync>,
    _turn: Arc<Turn>,
}

impl Cluster {
    pub fn up(nodes: u16, options: &str) -> Cluster {
        let (turn, dir) = (Turn::take(), tempfile::tempdir().unwrap());
        let ports = lease_ports(nodes + SPARE_PORTS).unwrap();
        let (path, port) = (dir.path().display(), ports.base());
        let export =
            rightlink(&format!("local up --dir {path} --nodes {nodes} --base-port {port} {options}"))
                .succeeds();
        Cluster::running(&export, dir, Box::new(ports), turn)
    }

    /// Starts four nodes on the directories that a release left.
    pub fn of_release(archive: &str) -> Cluster {
        Cluster::of_release_run_by(BINARY, archive)
    }

    pub fn of_release_run_by(program: &str, archive: &str) -> Cluster {
        let (turn, dir) = (Turn::take(), release::unpack(archive));
        let lock = release::pose_as_their_computer(dir.path());
        let export = run(Command::new(program).args(["local", "up", "--dir"]).arg(dir.path()), "").succeeds();
        Cluster::running(&export, dir, Box::new(lock), turn)
    }

    /// Takes charge of a cluster for which `local up` has printed `export`.
    fn running(export: &str, dir: TempDir, ports: Box<dyn Send + Sync>, turn: Arc<Turn>) -> Cluster {
        let local = LocalCluster::open(dir.path(), Path::new(BINARY)).unwrap();
        let id = Some(export.split(['=', '@']).nth(1).unwrap().parse().unwrap());
        Cluster { local, id, dir, _ports: ports, _turn: turn }
    }

    /// Running machines on which nobody has founded a cluster.
    pub fn waiting(nodes: u16) -> Cluster {
        let (turn, dir) = (Turn::take(), tempfile::tempdir().unwrap());
        let ports = lease_ports(nodes + SPARE_PORTS).unwrap();
        let (nodes, base_port) = (nodes.into(), ports.base());
        let settings = Settings {
            nodes,
            base_port,
            leaf_records: None,
            fanout: None,
            cache_mb: None,
            shards: None,
            secure: false,
            watermark_dir: None,
            trust_watermarks: false,
        };
        let local = LocalCluster::create(dir.path(), Path::new(BINARY), settings).unwrap();
        let cluster = Cluster { local, id: None, dir, _ports: Box::new(ports), _turn: turn };
        for node in 0..nodes {
            cluster.local_command(&format!("start --node {node}")).succeeds();
        }
        cluster
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn local_command(&self, words: &str) -> Ran {
        rightlink(&format!("local {words} --dir {}", self.dir().display()))
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.env("RIGHTLINK_CLUSTER", self.local.addresses().join(",")).args(words.split_whitespace());
        command.env("RIGHTLINK_TLS", self.local.admin_dir().unwrap_or_default());
        command.envs(self.required_id().map(|id| ("RIGHTLINK_CLUSTER_ID", id.to_string())));
        if !words.contains("--timeout") {
            command.args(["--timeout", "60s"]);
        }
        command
    }

    pub fn run(&self, words: &str) -> Ran {
        run(&mut self.command(words), "")
    }

    /// Starts a proxy on one of the last ports of the cluster's lease, and waits until it serves.
    pub async fn proxy(&self, number: u16, tls: Option<&Path>) -> LocalProxy {
        let Settings { base_port, nodes, .. } = *self.local.settings();
        let port = base_port + nodes as u16 + SPARE_PORTS - 1 - number;
        let proxy = LocalProxy::start(&self.local, self.id(), Path::new(BINARY), port, tls).unwrap();
        let client = self.client_of(&[proxy.address().to_owned()]).await;
        eventually("the proxy serves", async || {
            client.admin(proxy.address(), AdminRequest::Roster).await.ok()
        })
        .await;
        proxy
    }

    pub async fn client(&self) -> Client {
        self.client_of(&self.local.addresses()).await
    }

    /// Returns a client that is given these addresses in place of the nodes'.
    pub async fn client_of(&self, addresses: &[String]) -> Client {
        let tls = self.local.admin_dir().map(|dir| Credentials::load(&dir).unwrap());
        let cluster = self.required_id().map_or_else(Binding::default, Binding::to);
        let options = Options { timeout: PATIENCE, tls, cluster, ..Options::default() };
        Client::connect(addresses, options).await.unwrap()
    }

    /// Returns the id that `local up` printed.
    pub fn id(&self) -> ClusterId {
        self.id.expect("`local up` founded the cluster")
    }

    /// Returns the id if callers need it. The other tests call as a trial's users do.
    fn required_id(&self) -> Option<ClusterId> {
        self.id.filter(|_| self.local.settings().secure)
    }

    pub fn status(&self) -> Value {
        self.run("status --json").json()
    }

    /// Summed over the machines that are up.
    pub fn counter(&self, name: &str) -> u64 {
        self.status()["counters"][name].as_u64().unwrap()
    }

    pub fn node_at(&self, address: &str) -> usize {
        self.local.node_at(address).unwrap()
    }

    /// Gives each group the right edge of at least one of the depots, which must be under load, and holds balancing.
    pub async fn deal_edges(&self, depots: u32) {
        self.run("hold balance 1h").succeeds();
        let (client, groups) = (self.client().await, self.groups());
        // The depots are far apart, so that they soon have leaves of their own.
        for (depot, &to) in (1..=depots).step_by(depots as usize / groups.len()).zip(&groups) {
            move_edge(&client, depot, to).await;
        }
    }

    /// Moves the right edge of each of the depots, which must be under load, to another group. Balancing goes on.
    ///
    /// Left to itself, a light load's edges may stay where they are for five minutes.
    pub async fn move_every_edge(&self, depots: u32) {
        let (client, groups) = (self.client().await, self.groups());
        for depot in 1..=depots {
            let home = client.locate(super::key(depot)).await.unwrap().route.group;
            let others = groups.iter().cycle().skip(depot as usize);
            move_edge(&client, depot, others.copied().find(|&group| group != home).unwrap()).await;
        }
    }

    pub fn groups(&self) -> Vec<GroupId> {
        let status = self.status();
        let groups = status["group_details"].as_array().unwrap().iter();
        groups.map(|group| GroupId(group["group"].as_u64().unwrap() as u32)).collect()
    }

    /// Moves the leaf that covers `key` to a group on other machines, and returns two of those. Killing them
    /// takes down that leaf alone, provided that `hold balance` has kept the others where they began.
    pub async fn move_leaf_apart(&self, key: &[u8]) -> [usize; 2] {
        let (client, key) = (self.client().await, Bytes::copy_from_slice(key));
        let home = client.locate(key.clone()).await.unwrap().route;
        let AdminReply::Roster(roster) = client.admin(&home.leader, AdminRequest::Roster).await.unwrap()
        else {
            panic!("a machine of the cluster has a roster");
        };
        let is_outside = |machine: &MachineId| !home.replicas.contains(roster.address_of(*machine).unwrap());
        let mut groups = roster.groups.iter().filter(|(group, _)| roster.is_open(**group));
        let (&to, entry) =
            groups.find(|(_, entry)| entry.members.iter().all(is_outside)).expect("six machines");
        let wish = Move { level: Level::LEAF, key: key[..].into(), neighbours: 0, to };
        eventually("the leaf moved", async || {
            let _ = client.admin(&home.leader, AdminRequest::Move(wish.clone())).await;
            (client.locate(key.clone()).await.ok()?.route.group == to).then_some(())
        })
        .await;
        [0, 1].map(|member| self.node_at(roster.address_of(entry.members[member]).unwrap()))
    }

    /// The tree must be sound now, whatever else is going on.
    pub fn check(&self) -> Value {
        let report = self.run("check --json --settle 60s").json();
        assert_eq!(report["ok"], true, "{report:#}");
        report
    }

    /// Waits until so many machines are up, every group is whole, and no replica is moving or left over.
    pub async fn at_rest(&self, nodes_up: usize) -> Value {
        let counts = ["groups_unavailable", "groups_under_replicated", "groups_moving"];
        let is_at_rest = |status: &Value| {
            let seats =
                status["nodes"].as_array().unwrap().iter().map(|node| node["replicas"].as_u64().unwrap());
            status["nodes_up"] == nodes_up
                && counts.iter().all(|&field| status[field] == 0)
                && status["groups"].as_u64().unwrap() * nodes_up.min(3) as u64 == seats.sum::<u64>()
        };
        eventually("the cluster is at rest", async || Some(self.status()).filter(is_at_rest)).await
    }

    /// Waits until every post and relay has arrived, and every replica is there to be compared.
    pub async fn converged(&self) -> Value {
        let is_converged = |report: &Value| {
            ["unposted_splits", "stale_copies", "replicas_unread"].iter().all(|&field| report[field] == 0)
        };
        eventually("the tree converged", async || Some(self.check()).filter(is_converged)).await
    }
}

pub async fn move_edge(client: &Client, depot: u32, to: GroupId) {
    move_leaf(client, || super::key(depot), to).await;
}

pub async fn move_leaf(client: &Client, key: impl Fn() -> Bytes, to: GroupId) {
    eventually("the leaf moved", async || {
        let key = key();
        let route = client.locate(key.clone()).await.unwrap().route;
        let wish = Move { level: Level::LEAF, key: key[..].into(), neighbours: 0, to };
        _ = client.admin(&route.leader, AdminRequest::Move(wish)).await;
        (route.group == to).then_some(())
    })
    .await;
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let nodes = self.local.nodes();
        let _ = self.local.kill(&nodes);
        let logs =
            nodes.iter().map(|&node| fs::read_to_string(self.local.log_path(node)).unwrap_or_default());
        let logs: Vec<String> = logs.collect();
        // The others would have covered for it, and the test might not have noticed.
        let has_crashed = logs.iter().any(|log| log.contains("panicked"));
        if std::thread::panicking() || has_crashed {
            for (node, log) in nodes.iter().zip(&logs) {
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- node {node}\n{}", lines[lines.len().saturating_sub(12)..].join("\n"));
            }
        }
        assert!(std::thread::panicking() || !has_crashed, "a node panicked");
    }
}

/// The test runner gives each test a core, but a cluster under load uses several.
struct Turn;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

thread_local! {
    static OWN_TURN: RefCell<Weak<Turn>> = const { RefCell::new(Weak::new()) };
}

impl Turn {
    /// All the clusters of one test share a turn. Otherwise its second could wait for its first to end.
    fn take() -> Arc<Turn> {
        if let Some(turn) = OWN_TURN.with_borrow(Weak::upgrade) {
            return turn;
        }
        let room =
            std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(CORES_PER_CLUSTER));
        *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= room).unwrap() += 1;
        let turn = Arc::new(Turn);
        OWN_TURN.set(Arc::downgrade(&turn));
        turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
        ENDED.notify_one();
    }
}
