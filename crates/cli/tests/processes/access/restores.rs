//! A revoked certificate outlives its cluster.

use std::path::{Path, PathBuf};
use std::process::Command;

use super::{cert, issue};
use crate::backup::{Job, SMALL_NODES, fill, scans};
use crate::backup_links::now;
use crate::support::bucket::{Fault, MockBucket};
use crate::support::{BINARY, Cluster, Service, rightlink, run, until};

/// A cluster of one machine, founded beside another.
struct Successor {
    /// The flags with which its admin calls it.
    flags: String,
    _node: (Service, tempfile::TempDir, rightlink_local::PortLease),
}

impl Successor {
    async fn found(machine: &Path, admin: &Path) -> Successor {
        let (dir, ports) = (tempfile::tempdir().unwrap(), rightlink_local::lease_ports(1).unwrap());
        let (address, mut node) = (format!("127.0.0.1:{}", ports.base()), Command::new(BINARY));
        node.args(["node", "--cache-mb", "8", "--listen", &address, "--tls"])
            .arg(machine)
            .arg("--dir")
            .arg(dir.path());
        let (node, mut founded) = (Service::start(&mut node), String::new());
        until("it is founded", || {
            founded = rightlink(&format!("init --cluster {address} --tls {}", admin.display())).stdout;
            !founded.is_empty()
        })
        .await;
        let flags =
            format!("--cluster {} --tls {} --timeout 60s", founded.lines().last().unwrap(), admin.display());
        Successor { flags, _node: (node, dir, ports) }
    }

    fn run(&self, words: &str) -> String {
        rightlink(&format!("{words} {}", self.flags)).succeeds()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_revokes_the_names_of_its_founders_and_of_a_backup_under_the_same_authority() {
    let old = Cluster::up(1, "--secure");
    let (admin, backup) = (old.local.admin_dir().unwrap(), old.dir().join("backup").display().to_string());
    let unaware = old.dir().join("unaware");
    std::fs::rename(issue(&old, "spare", "machine --host 127.0.0.1"), &unaware).unwrap();
    old.run("put hello world").succeeds();
    for name in ["in-full-copy", "in-link"] {
        issue(&old, name, "reader");
        cert(&old, &format!("revoke {name}"));
        old.run(&format!("backup {backup} --incremental")).succeeds();
    }
    let names = "in-full-copy\nin-link\n";

    let informed = Successor::found(&issue(&old, "informed", "machine --host 127.0.0.1"), &admin).await;
    assert_eq!(informed.run("cert revoked"), names);

    let restored = Successor::found(&unaware, &admin).await;
    assert_eq!(restored.run("cert revoked"), "");
    restored.run(&format!("restore {backup}"));
    assert_eq!([restored.run("cert revoked"), restored.run("get hello")], [names, "world\n"]);

    // The backup's own cluster knows better.
    cert(&old, "reinstate in-link");
    old.run(&format!("restore {backup} --merge")).succeeds();
    assert_eq!(cert(&old, "revoked"), "in-full-copy\n");

    // Under another authority, those are other holders' names.
    let other = |words: &str| {
        rightlink(&format!("cert {words} --dir {}", old.dir().join("other").display())).succeeds()
    };
    other("init");
    let [machine, admin] = ["in-link --role machine --host 127.0.0.1", "ann --role admin"]
        .map(|words| PathBuf::from(other(&format!("issue {words}")).trim()));
    let foreign = Successor::found(&machine, &admin).await;
    foreign.run(&format!("restore {backup}"));
    assert_eq!(foreign.run("cert revoked"), "");
}

/// Bugs 726 and 730.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_outlasts_a_renewal_and_notes_revoked_names_under_the_new_key() {
    let old = Cluster::up(1, "--secure");
    let (admin, backup) = (old.local.admin_dir().unwrap(), old.dir().join("backup").display().to_string());
    let job = issue(&old, "job", "backup");
    let mut follower = Job::start(&old, &format!("backup {backup} --follow --tls {}", job.display()));
    let mut await_point = async |key: &str, records: &str| {
        until("the put is confirmed", || old.run(&format!("put {key} v")).code == Some(0)).await;
        until("the follower has stored it", || {
            follower.assert_running();
            rightlink(&format!("backup {backup} --verify")).stdout.contains(records)
        })
        .await;
    };
    await_point("first", "holds 1 record").await;
    let key = std::fs::read(job.join("key.pem")).unwrap();
    std::fs::write(job.join("key.pem"), "half a ke").unwrap();
    await_point("second", "holds 2 records").await;
    std::fs::write(job.join("key.pem"), key).unwrap();

    let renewals = || super::log_of(&old, 0).matches("took up new certificates").count();
    let before = renewals();
    cert(&old, "rotate");
    until("the node trusts both keys", || renewals() > before).await;
    for (name, role) in [("job", "backup"), ("admin", "admin"), ("node-0", "machine --host 127.0.0.1")] {
        issue(&old, name, role);
    }
    cert(&old, "retire");
    let unaware = old.dir().join("unaware");
    std::fs::rename(issue(&old, "spare", "machine --host 127.0.0.1"), &unaware).unwrap();
    issue(&old, "gone", "reader");
    until("the node is of the new key", || old.run("get first").code == Some(0)).await;
    cert(&old, "revoke gone");
    await_point("third", "holds 3 records").await;
    let restored = Successor::found(&unaware, &admin).await;
    restored.run(&format!("restore {backup}"));
    assert_eq!(restored.run("cert revoked"), "gone\n");
}

/// Bug 726.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_revokes_the_latest_names_although_an_older_link_is_pruned_meanwhile() {
    let (old, bucket) = (Cluster::up(1, &format!("--secure {SMALL_NODES}")), MockBucket::start());
    let unaware = old.dir().join("unaware");
    std::fs::rename(issue(&old, "spare", "machine --host 127.0.0.1"), &unaware).unwrap();
    let back_up = |flags: &str| {
        run(&mut bucket.admit("job", old.command(&format!("backup s3://scans/north {flags}"))), "").succeeds()
    };
    fill(&old, &scans(1_000)).await;
    (0..2).for_each(|_| _ = back_up("--incremental"));
    let time = now();
    issue(&old, "gone", "reader");
    cert(&old, "revoke gone");
    back_up("--incremental");

    let restored = Successor::found(&unaware, &old.local.admin_dir().unwrap()).await;
    let (hold, mut restore) = (bucket.trap("restorer GET .part", Fault::Hold, 1), Command::new(BINARY));
    // The prune leaves the parts of these keys as they are, so the restore meets no missing file.
    restore
        .args(["restore", "s3://scans/north", "--merge", "--to", "2"])
        .args(restored.flags.split_whitespace());
    let restore = Job::of(bucket.admit("restorer", restore));
    hold.sprung().await;
    back_up(&format!("--prune-before {time}"));
    drop(hold);
    restore.succeeds();
    assert_eq!(restored.run("cert revoked"), "gone\n");
}
