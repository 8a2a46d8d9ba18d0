//! A revoked certificate outlives its cluster.

use std::path::{Path, PathBuf};
use std::process::Command;

use super::{cert, issue};
use crate::support::{BINARY, Cluster, Service, rightlink, until};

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
