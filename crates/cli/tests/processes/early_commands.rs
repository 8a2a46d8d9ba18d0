//! Commands that begin while no machine is up.

use std::process::Stdio;

use crate::support::*;

#[tokio::test]
async fn a_command_waits_for_a_machine_for_as_long_as_its_timeout() {
    let cluster = Cluster::up(1, "");
    let dir = cluster.dir().display();
    cluster.run("put hello world").succeeds();
    cluster.run(&format!("backup {dir}/first")).succeeds();
    cluster.run("delete hello").succeeds();
    cluster.local.kill(&[0]).unwrap();

    let commands = [format!("restore {dir}/first"), format!("backup {dir}/second"), "status --json".into()];
    let spawn = |words: String| cluster.command(&words).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let children = commands.map(|words| spawn(words).unwrap());
    // This gives the others the time to find the machine down.
    cluster.run("check --timeout 1s").fails(3, "cannot be reached");
    cluster.run("get hello --timeout 500ms").fails(3, "refused");
    cluster.local.start(&[0]).unwrap();
    for child in children {
        let output = child.wait_with_output().unwrap();
        assert!(!output.stdout.is_empty(), "{output:?}");
    }
    assert_eq!(cluster.run("get hello").succeeds().trim(), "world");
}
