//! Giving up a leaf that two machines cannot read, when the third is behind and has an older copy of it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::support::{Cluster, rightlink, until};

const MARKER: &str = "a-newer-value-that-is-long-enough-to-have-the-whole-leaf-written-again";

/// Returns a machine's file of pages, and where the marker is in it.
fn find_marker(cluster: &Cluster, machine: usize) -> Option<(PathBuf, u64)> {
    let folders = fs::read_dir(cluster.local.data_dir(machine)).unwrap();
    let pages = folders.map(|folder| folder.unwrap().path().join("pages")).find(|path| path.exists())?;
    let offset =
        fs::read(&pages).unwrap().windows(MARKER.len()).position(|bytes| bytes == MARKER.as_bytes())?;
    Some((pages, offset as u64))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_that_status_gives_asks_before_it_goes_back_to_the_older_copy() {
    let cluster = Cluster::up(3, "");
    cluster.run("put older kept").succeeds();
    // The third machine then has the put, but only in its log, and will not know after a restart that it was committed.
    cluster.run("check").succeeds();
    cluster.local.kill(&[2]).unwrap();
    cluster.run(&format!("put newer {MARKER}")).succeeds();
    // A change of the roster brings on a checkpoint. After two, no log holds the put.
    let mut hours = 0;
    until("the leaf is on both disks", || {
        hours += 1;
        cluster.run(&format!("set repair-after {hours}h")).succeeds();
        (0..2).all(|machine| find_marker(&cluster, machine).is_some())
    })
    .await;
    let checkpoints = cluster.counter("checkpoints");
    cluster.run("set repair-after 30m").succeeds();
    until("both have taken another checkpoint", || cluster.counter("checkpoints") >= checkpoints + 2).await;
    cluster.local.kill(&[0, 1]).unwrap();
    for (pages, offset) in (0..2).map(|machine| find_marker(&cluster, machine).unwrap()) {
        File::options().write(true).open(pages).unwrap().write_all_at(b"x", offset).unwrap();
    }
    cluster.local_command("up").succeeds();

    let (mut was_advised, mut was_asked) = (false, false);
    until("status has no more commands to give", || {
        let status = cluster.run("status").stdout;
        was_advised |= status.contains("what to do with the older copy");
        if let Some(flags) = status.split('`').find_map(|words| words.strip_prefix("rightlink delete")) {
            let choice = if was_asked { " --doubtful keep" } else { "" };
            let ran = rightlink(&format!("delete {flags}{choice}"));
            was_asked |= ran.code == Some(4) && ran.stderr.contains("Add `--doubtful keep`");
        }
        was_advised && status.contains("All is well.")
    })
    .await;
    assert!(was_asked, "the leaf went back without the operator's word");
    assert_eq!(cluster.run("get older").stdout.trim(), "kept");
    assert_eq!(cluster.run("get newer").code, Some(1));
}
