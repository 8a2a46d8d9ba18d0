//! An admin who stores a value and purges it, again and again. So the faults meet machines that are clearing their files.

use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};

use crate::cluster::{Cluster, Commands};

/// No compression shortens it.
const SECRET: &[u8] = b"\x8f\x13\xe2\xa7\x5c\xd9\x01\xbb\x74\xf0\x3e\x96\xc8\x2d\x69\xaa";
const GAP: Duration = Duration::from_secs(2);

pub struct Purger(JoinHandle<usize>);

impl Purger {
    pub fn start(cluster: &Cluster, duration: Duration) -> Result<Purger> {
        let (commands, end) = (cluster.commands(), Instant::now() + duration);
        commands.require("table create people --key bytes")?;
        let round = move |_: &()| {
            _ = put(&commands);
            thread::sleep(GAP);
            commands.require("delete --purge --table people ann --wait 4s --timeout 2s").is_ok()
        };
        let rounds = std::iter::repeat(()).take_while(move |()| Instant::now() < end);
        Ok(Purger(thread::spawn(move || rounds.filter(round).count())))
    }

    /// Purges the healed cluster. A machine may keep the value only if the command says that it has set something aside.
    pub fn finish(self, cluster: &Cluster) -> Result<()> {
        let whole = self.0.join().map_err(|_| anyhow!("the purger panicked"))?;
        put(&cluster.commands())?;
        let purge = cluster.rightlink(&["delete", "--purge", "--table", "people", "ann", "--wait", "2m"])?;
        let report = String::from_utf8_lossy(&purge.stdout);
        let excuses = Vec::from_iter(
            report.lines().filter(|line| line.contains("aside") || line.contains("the remains")),
        );
        ensure!(
            purge.status.success() || !excuses.is_empty(),
            "the healed cluster was not purged: {purge:?}"
        );
        for (node, address) in cluster.addresses().iter().enumerate() {
            let is_excused = excuses.iter().any(|line| line.contains(address));
            ensure!(
                is_excused || !has_secret(&cluster.local.data_dir(node))?,
                "node {node} still has a purged value"
            );
        }
        println!(
            "purges: {whole} were whole during the faults, and the last left {} places out",
            excuses.len()
        );
        Ok(())
    }
}

fn put(commands: &Commands) -> Result<()> {
    let value = String::from_iter(SECRET.iter().map(|byte| format!("{byte:02x}")));
    // The key is `ann`.
    commands.require(&format!("put --table people --hex 616e6e {value}"))
}

fn has_secret(path: &Path) -> Result<bool> {
    if path.is_dir() {
        return path.read_dir()?.try_fold(false, |has, entry| Ok(has || has_secret(&entry?.path())?));
    }
    // A draft of a file may have gone by now.
    let bytes = if path.ends_with("ballast") { Vec::new() } else { std::fs::read(path).unwrap_or_default() };
    Ok(bytes.windows(SECRET.len()).any(|piece| piece == SECRET))
}
