//! Starting, finding and stopping the nodes of a local cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crate::certificates::Certificates;
use crate::settings::SETTINGS_FILE;
use crate::{LocalError, Settings, Signal, process};

/// Each node is told of this many founders and added nodes, so that it can join with an empty disk even if some are down.
const SPONSORS: usize = 4;
const SPAWNING_THREADS: usize = 8;
/// How long nodes get to stop by themselves before they are killed.
const GRACE: Duration = Duration::from_secs(10);
const LOG_LINES_QUOTED: usize = 5;
/// Holds the watermarks, unless the settings name another place.
const WATERMARKS: &str = "watermarks";

/// A place for one node other than the loopback interface, such as a network namespace.
#[derive(Clone, Debug)]
pub struct Host {
    pub ip: Ipv4Addr,
    /// The words to put before the node's command line. They must `exec` it, so that it keeps their pid.
    pub launcher: Vec<String>,
    pub zone: Option<String>,
}

/// Dropping this leaves the nodes running.
#[derive(Debug)]
pub struct LocalCluster {
    dir: PathBuf,
    binary: PathBuf,
    settings: Settings,
    /// If it is secure.
    certificates: Option<Certificates>,
    hosts: Vec<Host>,
    /// Kept so that a long-lived parent does not collect zombies.
    children: Mutex<Vec<Child>>,
}

impl LocalCluster {
    /// Makes the directory and records the settings. `binary` is the `rightlink` program. Starts nothing.
    pub fn create(dir: &Path, binary: &Path, settings: Settings) -> Result<LocalCluster, LocalError> {
        (0..settings.nodes).try_for_each(|node| settings.require_free_port(node))?;
        if settings.secure {
            Certificates::of(dir).require_none()?;
        }
        settings.record_in(dir)?;
        let cluster = LocalCluster::open(dir, binary)?;
        cluster.certificates.iter().try_for_each(Certificates::create)?;
        Ok(cluster)
    }

    pub fn open(dir: &Path, binary: &Path) -> Result<LocalCluster, LocalError> {
        let settings = Settings::read_from(dir)?;
        let dir = dir.canonicalize().map_err(LocalError::io("resolve", dir))?;
        Ok(LocalCluster {
            certificates: settings.secure.then(|| Certificates::of(&dir)),
            dir,
            binary: binary.into(),
            settings,
            hosts: Vec::new(),
            children: Mutex::default(),
        })
    }

    /// Runs node I on `hosts[I]`. The directory does not remember this.
    pub fn on_hosts(self, hosts: Vec<Host>) -> LocalCluster {
        LocalCluster { hosts, ..self }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The founders, and every node that was started since.
    pub fn nodes(&self) -> Vec<usize> {
        let number = |name: &str| name.strip_prefix("node-")?.split('.').next()?.parse().ok();
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let seen = entries.filter_map(|entry| number(entry.file_name().to_str()?));
        (0..self.settings.nodes).chain(seen).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn address(&self, node: usize) -> String {
        self.settings.address(self.ip(node), node)
    }

    fn ip(&self, node: usize) -> Ipv4Addr {
        self.hosts.get(node).map_or(Ipv4Addr::LOCALHOST, |host| host.ip)
    }

    pub fn authority_dir(&self) -> PathBuf {
        Certificates::of(&self.dir).dir
    }

    /// The certificate that came with the cluster, if it is secure.
    pub fn admin_dir(&self) -> Option<PathBuf> {
        self.certificates.as_ref().map(Certificates::admin)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.nodes().into_iter().map(|node| self.address(node)).collect()
    }

    pub fn node_at(&self, address: &str) -> Option<usize> {
        let port: usize = address.rsplit_once(':')?.1.parse().ok()?;
        port.checked_sub(self.settings.base_port.into()).filter(|&node| self.address(node) == address)
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("node-{node}"))
    }

    /// Where the node keeps its watermark.
    pub fn watermark_dir(&self, node: usize) -> PathBuf {
        let all = self.settings.watermark_dir.clone().unwrap_or_else(|| self.dir.join(WATERMARKS));
        all.join(format!("node-{node}"))
    }

    pub fn log_path(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("log")
    }

    fn pid_path(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("pid")
    }

    /// The node's process, if it is running or paused.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.recorded_pid(node)
            .filter(|&pid| process::runs_node(pid, &self.data_dir(node)) || self.is_live_child(pid))
    }

    fn recorded_pid(&self, node: usize) -> Option<u32> {
        fs::read_to_string(self.pid_path(node)).ok()?.trim().parse().ok()
    }

    /// Fails with the node's last words if it is not running.
    pub fn require_running(&self, node: usize) -> Result<(), LocalError> {
        if self.pid(node).is_some() {
            return Ok(());
        }
        let last_words = self.end_of_log(node, LOG_LINES_QUOTED);
        Err(LocalError::Exited { node, log: self.log_path(node), last_words })
    }

    /// Whether this is a child that has not exited. Until a new child is next given a core, it may still show its parent's
    /// command line, and so pass for a stranger.
    fn is_live_child(&self, pid: u32) -> bool {
        let mut children = self.children.lock().unwrap_or_else(PoisonError::into_inner);
        children.iter_mut().any(|child| child.id() == pid && matches!(child.try_wait(), Ok(None)))
    }

    pub fn end_of_log(&self, node: usize, lines: usize) -> String {
        let text = String::from_utf8_lossy(&fs::read(self.log_path(node)).unwrap_or_default()).into_owned();
        let all: Vec<_> = text.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }

    /// Waits until no other process has this turn, which lasts until the file is dropped. A start takes a tenth of a second of
    /// processor time, so dozens at once would take the cores from the nodes that are serving.
    pub fn await_turn_to_start(&self) -> Result<File, LocalError> {
        let path = self.dir.join(SETTINGS_FILE);
        File::open(&path).and_then(|file| file.lock().map(|()| file)).map_err(LocalError::io("lock", &path))
    }

    /// Starts those of `nodes` that are down, and returns them without waiting for them to listen. If one
    /// cannot be started, none is left running.
    pub fn start(&self, nodes: &[usize]) -> Result<Vec<usize>, LocalError> {
        self.start_with(nodes, &[])
    }

    /// Starts nodes as [`LocalCluster::start`] does, with further flags for this one start.
    pub fn start_with(&self, nodes: &[usize], flags: &[&str]) -> Result<Vec<usize>, LocalError> {
        self.reap();
        let down: Vec<usize> = nodes.iter().copied().filter(|&node| self.pid(node).is_none()).collect();
        down.iter().try_for_each(|&node| self.settings.require_free_port(node))?;
        let outcome = thread::scope(|scope| {
            let shares = down.chunks(down.len().div_ceil(SPAWNING_THREADS).max(1));
            let spawn_all = |share: &[usize]| share.iter().try_for_each(|&node| self.spawn(node, flags));
            let threads: Vec<_> = shares.map(|share| scope.spawn(move || spawn_all(share))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("spawning does not panic"))
        });
        if outcome.is_err() {
            self.kill(&down)?;
        }
        outcome.map(|()| down)
    }

    fn spawn(&self, node: usize, flags: &[&str]) -> Result<(), LocalError> {
        let (log_path, pid_path) = (self.log_path(node), self.pid_path(node));
        let open_log = || {
            File::options()
                .create(true)
                .append(true)
                .open(&log_path)
                .map_err(LocalError::io("open", &log_path))
        };
        let mut command = self.command(node)?;
        command.args(flags);
        // A group of its own keeps the node from the Ctrl-C that is meant for whoever started it.
        command.stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?).process_group(0);
        let mut child = command.spawn().map_err(LocalError::io("run", &self.binary))?;
        let recorded = fs::write(&pid_path, format!("{}\n", child.id()));
        if recorded.is_err() {
            // Nobody could find it again.
            let _ = child.kill();
        }
        self.children.lock().unwrap_or_else(PoisonError::into_inner).push(child);
        recorded.map_err(LocalError::io("write", &pid_path))
    }

    fn command(&self, node: usize) -> Result<Command, LocalError> {
        let founders = self.settings.nodes;
        let others = (1..=founders).map(|step| (node + step) % founders).filter(|&other| other != node);
        // The founders may all have been drained since, and a node with seeds joins through nobody else.
        let added = self.nodes().into_iter().rev().filter(|&other| other >= founders && other != node);
        let sponsors = others.take(SPONSORS).chain(added.take(SPONSORS));
        let sponsors: Vec<_> = sponsors.map(|other| self.address(other)).collect();
        let mut command = Command::new(&self.binary);
        if let Some((launcher, words)) = self.hosts.get(node).and_then(|host| host.launcher.split_first()) {
            command = Command::new(launcher);
            command.args(words).arg(&self.binary);
        }
        command.arg("node").arg("--dir").arg(self.data_dir(node)).args(["--listen", &self.address(node)]);
        // These are meant for whoever starts the node, or for a machine of a real cluster.
        for setting in ["TLS", "CONFIG", "ADVERTISE", "JOIN", "CLUSTER_ID"] {
            command.env_remove(format!("RIGHTLINK_{setting}"));
        }
        command.env("RIGHTLINK_TRIAL", "true");
        if let Some(certificates) = &self.certificates {
            command.arg("--tls").arg(certificates.of_node(node, self.ip(node))?);
        } else if node < self.hosts.len() {
            command.arg("--insecure");
        }
        if let Some(zone) = self.hosts.get(node).and_then(|host| host.zone.as_ref()) {
            command.args(["--zone", zone]);
        }
        if !sponsors.is_empty() {
            command.args(["--join", &sponsors.join(",")]);
        }
        command.arg("--watermark-dir").arg(self.watermark_dir(node));
        command.args(self.settings.trust_watermarks.then_some("--trust-watermark"));
        command.args(self.settings.shards.map(|shards| format!("--shards={shards}")));
        if let Some(megabytes) = self.settings.cache_mb {
            command.args(["--cache-mb", &megabytes.to_string()]);
        }
        Ok(command)
    }

    /// Returns whether the node was running.
    pub fn signal(&self, node: usize, signal: Signal) -> bool {
        self.pid(node).is_some_and(|pid| process::send(pid, signal))
    }

    /// Crashes the nodes, as nearly at once as can be, and returns when they are gone.
    pub fn kill(&self, nodes: &[usize]) -> Result<(), LocalError> {
        let pids: Vec<u32> = nodes.iter().filter_map(|&node| self.pid(node)).collect();
        for &pid in &pids {
            process::send(pid, Signal::Kill);
        }
        pids.into_iter().for_each(|pid| process::await_end(|| self.is_live_child(pid)));
        for &node in nodes {
            if let Some(pid) = self.pid(node) {
                return Err(LocalError::Undying { node, pid });
            }
        }
        self.reap();
        Ok(())
    }

    /// Asks the nodes to stop, kills those that do not, and returns how many were running.
    pub fn stop(&self, nodes: &[usize]) -> Result<usize, LocalError> {
        let running = nodes.iter().filter(|&&node| self.signal(node, Signal::Terminate)).count();
        let deadline = Instant::now() + GRACE;
        // A paused node cannot act on the request until it is resumed.
        while nodes.iter().filter(|&&node| self.signal(node, Signal::Resume)).count() > 0
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(20));
        }
        self.kill(nodes)?;
        Ok(running)
    }

    /// Whether any node has a file in the directory. If so before the first start, the file is not this crate's.
    pub fn has_node_files(&self) -> bool {
        let files = |node| [self.data_dir(node), self.log_path(node), self.pid_path(node)];
        self.nodes()
            .into_iter()
            .flat_map(files)
            .chain([self.dir.join(WATERMARKS)])
            .any(|path| path.symlink_metadata().is_ok())
    }

    /// Kills every node and deletes all that this crate made in the directory. Other files stay, and so does a
    /// directory that was given for watermarks, which others may share. A watermark names its cluster, so it misleads no other.
    pub fn destroy(&self) -> Result<(), LocalError> {
        let nodes = self.nodes();
        self.kill(&nodes)?;
        for node in nodes {
            remove(&self.data_dir(node), fs::remove_dir_all)?;
            if self.settings.watermark_dir.is_none() {
                remove(&self.watermark_dir(node), fs::remove_dir_all)?;
            }
            remove(&self.log_path(node), fs::remove_file)?;
            remove(&self.pid_path(node), fs::remove_file)?;
        }
        if let Some(certificates) = &self.certificates {
            remove(&certificates.dir, fs::remove_dir_all)?;
        }
        remove(&self.dir.join(SETTINGS_FILE), fs::remove_file)?;
        // These fail, as they should, if anything else is kept there.
        let _ = fs::remove_dir(self.dir.join(WATERMARKS));
        let _ = fs::remove_dir(&self.dir);
        Ok(())
    }

    fn reap(&self) {
        let mut children = self.children.lock().unwrap_or_else(PoisonError::into_inner);
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }
}

fn remove<'p>(path: &'p Path, by: fn(&'p Path) -> std::io::Result<()>) -> Result<(), LocalError> {
    match by(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(LocalError::io("remove", path)(error)),
        _ => Ok(()),
    }
}

/// Bug 861.
#[test]
fn a_node_is_killed_before_it_shows_its_own_command_line() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(SETTINGS_FILE), r#"{"nodes": 1, "base_port": 1}"#).unwrap();
    let cluster = LocalCluster::open(dir.path(), Path::new("never run")).unwrap();
    let child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let process = PathBuf::from(format!("/proc/{}", child.id()));
    fs::write(cluster.pid_path(0), child.id().to_string()).unwrap();
    cluster.children.lock().unwrap().push(child);
    cluster.kill(&[0]).unwrap();
    assert!(!process.exists());
}
