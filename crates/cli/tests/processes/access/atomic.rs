//! Each step of an atomic write needs the right to its own key.

use super::issue;
use crate::support::{Cluster, run};

#[test]
fn each_step_needs_its_own_right() {
    let cluster = Cluster::up(1, "--secure");
    cluster.run("table create loads --key bytes --atomic").succeeds();
    for key in ["17/a", "17/log/1", "17/secret", "17/truck"] {
        cluster.run(&format!("put --table loads {key} old")).succeeds();
    }
    let role = "app:loads/17/a*=write,loads/17/log/*=add,loads/17/truck*=read,loads/17/z*=write";
    let tls = issue(&cluster, "dock", role);
    let atomic = |middle: &str| {
        let steps =
            format!(r#"{{"put": "17/a", "value": "new"}} {middle} {{"put": "17/z", "value": "new"}}"#);
        run(&mut cluster.command(&format!("atomic --table loads --tls {}", tls.display())), &steps)
    };
    for (middle, complaint) in [
        (r#"{"check": "17/secret", "if_absent": true}"#, "outside its depots or prefixes"),
        (r#"{"delete": "17/truck"}"#, "may only read"),
        (r#"{"delete": "17/log/1"}"#, "may only add"),
        (r#"{"put": "17/log/1", "value": "forged"}"#, "may not overwrite"),
    ] {
        atomic(middle).fails(3, complaint);
    }
    assert!(!cluster.run("scan --table loads").succeeds().contains("new"));
    atomic(r#"{"put": "17/log/2", "value": "new"} {"check": "17/truck-9", "if_absent": true}"#).succeeds();
    assert_eq!(cluster.run("scan --table loads").succeeds().matches("new").count(), 3);
}
