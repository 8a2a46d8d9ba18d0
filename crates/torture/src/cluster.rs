//! The nodes under test. Dropping this kills them and deletes all that they wrote.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use rightlink_client::{ClusterId, Credentials};
use rightlink_local::{Host, LocalCluster, LocalProxy, PortLease, Settings, lease_ports};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Roster;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::stopwatch::Stopwatch;

/// So small that every level of the tree splits all the time, and that leaves must be read back from disk.
const LEAF_RECORDS: u32 = 8;
const FANOUT: u32 = 16;
const CACHE_MB: u64 = 8;
const START_PATIENCE: Duration = Duration::from_secs(60);
const ADMIN_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_LINES_SHOWN: usize = 8;

pub struct Cluster {
    pub local: LocalCluster,
    pub tls: Option<Credentials>,
    binary: PathBuf,
    /// For the nodes' numbers, which name their marks.
    roster: RefCell<Option<Roster>>,
    runtime: Runtime,
    keep: bool,
    dir: TempDir,
    _ports: PortLease,
}

/// Runs an operator's commands, on any thread.
pub struct Commands {
    binary: PathBuf,
    tls: PathBuf,
    cluster: String,
}

impl Commands {
    fn run(&self, words: &[&str]) -> Result<Output> {
        let mut command = Command::new(&self.binary);
        Ok(command
            .args(words)
            .env("RIGHTLINK_TLS", &self.tls)
            .env("RIGHTLINK_CLUSTER", &self.cluster)
            .output()?)
    }

    /// Fails unless the command exits with 0.
    pub fn require(&self, words: &str) -> Result<()> {
        let ran = self.run(&Vec::from_iter(words.split(' ')))?;
        ensure!(ran.status.success(), "`rightlink {words}` failed: {}", String::from_utf8_lossy(&ran.stderr));
        Ok(())
    }
}

impl Cluster {
    pub fn create(
        (nodes, shards): (usize, u16),
        hosts: Vec<Host>,
        secure: bool,
        trust_watermarks: bool,
        keep: bool,
    ) -> Result<Cluster> {
        let binary = env::current_exe()?.with_file_name("rightlink");
        ensure!(binary.is_file(), "{} is missing. `cargo build --release` makes it.", binary.display());
        let dir = tempfile::Builder::new().prefix("rightlink-torture-").disable_cleanup(keep).tempdir()?;
        let ports = lease_ports(nodes as u16)?;
        let (leaf_records, fanout, cache_mb) = (Some(LEAF_RECORDS), Some(FANOUT), Some(CACHE_MB));
        let settings = Settings {
            nodes,
            base_port: ports.base(),
            leaf_records,
            fanout,
            cache_mb,
            shards: Some(shards),
            secure,
            watermark_dir: None,
            trust_watermarks,
        };
        let local = LocalCluster::create(dir.path(), &binary, settings)?.on_hosts(hosts);
        let tls = local.admin_dir().map(|dir| Credentials::load(&dir)).transpose()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Cluster { local, tls, binary, roster: RefCell::new(None), runtime, keep, dir, _ports: ports })
    }

    pub fn found(&self, stopwatch: &Stopwatch) -> Result<()> {
        self.local.start(&self.nodes())?;
        for node in self.nodes() {
            stopwatch.retry(START_PATIENCE, || self.ask(node, AdminRequest::Roster))?;
        }
        let init = self.rightlink(&[
            "init",
            &format!("--leaf-records={LEAF_RECORDS}"),
            &format!("--fanout={FANOUT}"),
        ])?;
        // Even a founding that failed may have left marks to clean up.
        let _ = self.learn_roster_from(0);
        ensure!(init.status.success(), "`rightlink init` failed: {}", String::from_utf8_lossy(&init.stderr));
        stopwatch.note(String::from_utf8_lossy(&init.stdout).trim());
        Ok(())
    }

    pub fn nodes(&self) -> Vec<usize> {
        (0..self.local.settings().nodes).collect()
    }

    pub fn addresses(&self) -> Vec<String> {
        self.local.addresses()
    }

    pub fn id(&self) -> Result<ClusterId> {
        self.roster.borrow().as_ref().map(|roster| roster.cluster).context("the cluster is not founded")
    }

    /// Puts the cluster's id before these addresses, once it has one.
    fn named(&self, hosts: &str) -> String {
        self.id().map_or_else(|_| hosts.to_owned(), |id| format!("{id}@{hosts}"))
    }

    /// For files of our own, which are deleted with the rest.
    pub fn scratch(&self) -> &Path {
        self.dir.path()
    }

    pub fn rightlink(&self, words: &[&str]) -> Result<Output> {
        self.commands().run(words)
    }

    pub fn commands(&self) -> Commands {
        let (tls, cluster) =
            (self.local.admin_dir().unwrap_or_default(), self.named(&self.addresses().join(",")));
        Commands { binary: self.binary.clone(), tls, cluster }
    }

    pub fn ask(&self, node: usize, request: AdminRequest) -> Result<AdminReply> {
        self.ask_at(&self.local.address(node), request).with_context(|| format!("node {node}"))
    }

    pub fn ask_at(&self, address: &str, request: AdminRequest) -> Result<AdminReply> {
        Ok(self.runtime.block_on(rightlink_client::admin(
            &self.named(address),
            request,
            ADMIN_TIMEOUT,
            self.tls.as_ref(),
        ))?)
    }

    /// Starts a proxy, with a certificate of its own if the cluster has TLS.
    pub fn start_proxy(&self, port: u16) -> Result<LocalProxy> {
        let (name, authority) = (format!("proxy-{port}"), self.local.authority_dir());
        if self.tls.is_some() {
            let dir = authority.to_string_lossy();
            self.rightlink(&[
                "cert",
                "issue",
                &name,
                "--role",
                "proxy",
                "--host",
                "127.0.0.1",
                "--dir",
                &dir,
            ])?;
        }
        let tls = self.tls.is_some().then(|| authority.join(name));
        Ok(LocalProxy::start(&self.local, self.id()?, &self.binary, port, tls.as_deref())?)
    }

    pub fn roster(&self, node: usize) -> Result<Roster> {
        match self.ask(node, AdminRequest::Roster)? {
            AdminReply::Roster(roster) => Ok(*roster),
            _ => bail!("node {node} is in no cluster"),
        }
    }

    pub fn learn_roster_from(&self, node: usize) -> Result<()> {
        self.roster(node).map(|roster| drop(self.roster.replace(Some(roster))))
    }

    /// A node that stopped by itself has broken a promise, whatever was done to its disk.
    pub fn require_all_running(&self) -> Result<()> {
        Ok(self.nodes().into_iter().try_for_each(|node| self.local.require_running(node))?)
    }

    /// What a reboot does to a node, beyond killing it.
    pub fn remove_mark(&self, node: usize) -> Result<()> {
        let roster = self.roster.borrow();
        let roster = roster.as_ref().context("the cluster was not founded")?;
        let machine = roster.machine_at(&self.local.address(node)).context("the node is not listed")?;
        let marks =
            roster.shards_of(machine).filter_map(|shard| rightlink_disk::mark_path(roster.cluster, shard));
        Ok(marks.filter(|mark| mark.exists()).try_for_each(fs::remove_file)?)
    }

    /// The end of each node's log.
    pub fn last_words(&self) -> String {
        let tail = |node| format!("-- node {node}\n{}\n", self.local.end_of_log(node, LOG_LINES_SHOWN));
        self.nodes().into_iter().map(tail).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.local.kill(&self.nodes()) {
            eprintln!("cannot clean up: {error}");
        }
        for node in self.nodes() {
            // It fails only where there is no mark.
            let _ = self.remove_mark(node);
        }
        if self.keep {
            eprintln!("the nodes' logs and data are in {}", self.dir.path().display());
        }
    }
}
