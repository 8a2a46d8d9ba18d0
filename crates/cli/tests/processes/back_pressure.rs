//! Commands that write many records, on a cluster that asks them to slow down (bug 97).

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Mutex;

use rightlink_wire::{FailureKind, Op, Outcome, Response};

use crate::late_writes::start_relay;
use crate::support::*;

const INPUT: &str = "17,1,P,first\n17,2,P,other\n17,1,P,corrected\n";
/// The client itself makes no more attempts than this of a write that meets an overload.
const ATTEMPTS_OF_A_CALL: u32 = 3;

/// Starts a relay that refuses the first `times` writes of each key as `kind`, and passes none of those on.
fn refusing_relay(cluster: &Cluster, kind: FailureKind, times: u32) -> SocketAddr {
    let refusals = Mutex::new(HashMap::new());
    // A lookup takes the place of the write, since these commands make none of their own.
    let replace = move |op: &mut Op| {
        if let Op::Write { write, .. } = op {
            let (key, mut refusals) = (write.key().clone(), refusals.lock().unwrap());
            let count = refusals.entry(key.clone()).or_insert(0);
            if *count < times {
                (*count, *op) = (*count + 1, Op::Get { key });
            }
        }
        true
    };
    let refuse = move |response: &mut Response| {
        if matches!(response.outcome, Outcome::Value(_)) {
            response.outcome = Outcome::failed(kind, "the relay refuses it");
        }
    };
    start_relay(cluster.local.address(0), replace, refuse)
}

#[tokio::test]
async fn import_and_restore_outlast_an_overload() {
    let cluster = Cluster::up(1, "");
    let overloaded = || refusing_relay(&cluster, FailureKind::Overloaded, ATTEMPTS_OF_A_CALL);
    let imported = run(&mut cluster.command(&format!("import --cluster {}", overloaded())), INPUT).succeeds();
    assert!(imported.starts_with("Imported 2 records from 3 lines."), "{imported}");
    assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "corrected");

    let folder = tempfile::tempdir().unwrap();
    let backup = folder.path().join("backup");
    cluster.run(&format!("backup {}", backup.display())).succeeds();
    cluster.run("delete 17/2/P").succeeds();
    cluster.run(&format!("restore --merge {} --cluster {}", backup.display(), overloaded())).succeeds();
    assert_eq!(cluster.run("get 17/2/P").succeeds().trim(), "other");
}

#[tokio::test]
async fn an_import_does_not_wait_for_a_range_that_is_down() {
    let cluster = Cluster::up(1, "");
    // An import that sent its write again would get it through.
    let relay = refusing_relay(&cluster, FailureKind::Unavailable, 1);
    run(&mut cluster.command(&format!("import --cluster {relay}")), INPUT).fails(3, "the relay refuses it");
    assert_eq!(cluster.run("get 17/1/P").code, Some(1));
}
