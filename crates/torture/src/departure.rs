//! Nodes that leave their groups for good, and then come back to be filled again.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rightlink_protocol::roster::{Roster, Settings, is_roster_group};

use crate::cluster::Cluster;
use crate::stopwatch::Stopwatch;
use crate::verdict::RECOVERY_PATIENCE;

/// A node and the three that must be left.
pub const FEWEST_NODES: usize = 4;

/// Kills the node, and waits until every group that holds keys has a new member in its place.
pub fn have_replaced(node: usize, cluster: &Cluster, stopwatch: &Stopwatch) -> Result<()> {
    let repair_after = |span: Duration| {
        let set = || run(cluster, &["set", "repair-after", &format!("{}s", span.as_secs())]);
        stopwatch.retry(RECOVERY_PATIENCE, set)
    };
    let (roster, address) = (witness(node, cluster)?, cluster.local.address(node));
    let shards = Vec::from_iter(roster.shards_of(roster.machine_at(&address).context("it is not listed")?));
    repair_after(Duration::from_secs(1))?;
    cluster.local.kill(&[node])?;
    let replaced = stopwatch.retry(RECOVERY_PATIENCE, || {
        for (group, entry) in witness(node, cluster)?.groups {
            ensure!(
                is_roster_group(group) || entry.holders().all(|holder| !shards.contains(&holder)),
                "{group:?} is {entry:?}"
            );
        }
        Ok(())
    });
    replaced.context("a dead node was not replaced")?;
    repair_after(Settings::default().repair_after)
}

/// Drains the node, running or dead, and waits until it has erased its data and stopped.
pub fn drain(node: usize, dead: bool, cluster: &Cluster, stopwatch: &Stopwatch) -> Result<()> {
    if dead {
        cluster.local.kill(&[node])?;
    }
    // The last fault may have left a machine listed as missing, and a drain is then rightly refused.
    let address = cluster.local.address(node);
    stopwatch
        .retry(RECOVERY_PATIENCE, || run(cluster, &["drain", &address]))
        .context("a drain did not finish")?;
    if dead {
        cluster.local.start(&[node])?;
    }
    stopwatch.retry(RECOVERY_PATIENCE, || {
        ensure!(cluster.local.pid(node).is_none(), "a drained node is still running");
        ensure!(
            cluster.local.data_dir(node).read_dir()?.next().is_none(),
            "a drained node left files behind"
        );
        Ok(())
    })
}

/// The roster of another node.
fn witness(node: usize, cluster: &Cluster) -> Result<Roster> {
    cluster.roster(usize::from(node == 0))
}

fn run(cluster: &Cluster, words: &[&str]) -> Result<()> {
    let output = cluster.rightlink(words)?;
    ensure!(
        output.status.success(),
        "`rightlink {}`: {}",
        words.join(" "),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
