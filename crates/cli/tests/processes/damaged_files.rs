//! Damage to the files that no peer can repair: what is kept, and what `status` says.

use std::fs;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rightlink_local::lease_ports;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::recovery::advised_command;
use crate::support::*;

const STAMP: [&str; 2] = ["stamp", "stamp.mirror"];

fn file_of(cluster: &Cluster, machine: usize, name: &str) -> PathBuf {
    let folders = fs::read_dir(cluster.local.data_dir(machine)).unwrap();
    folders.map(|folder| folder.unwrap().path().join(name)).find(|path| path.exists()).unwrap()
}

/// Returns a stopped cluster whose first two machines have a write that the third lacks.
async fn with_write_on_two() -> Cluster {
    let cluster = Cluster::up(3, "");
    cluster.at_rest(3).await;
    cluster.local.kill(&[2]).unwrap();
    until("the put is acknowledged", || cluster.run("put parcel saved").code == Some(0)).await;
    cluster.local.stop(&[0, 1]).unwrap();
    cluster
}

fn start(cluster: &Cluster, machines: Range<usize>) {
    machines.for_each(|machine| _ = cluster.local_command(&format!("start --node {machine}")).succeeds());
}

/// Returns such a cluster, running, once those two machines have had these files zeroed.
async fn after_zeroing(names: [&str; 2]) -> Cluster {
    let cluster = with_write_on_two().await;
    for path in (0..2).flat_map(|machine| names.map(|name| file_of(&cluster, machine, name))) {
        fs::write(&path, vec![0; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    }
    start(&cluster, 0..3);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_outlives_the_stamps_of_both_machines_that_have_it() {
    assert_advice_keeps_the_write(&after_zeroing(STAMP).await).await;
}

async fn assert_advice_keeps_the_write(cluster: &Cluster) {
    until("the advice has been followed", || {
        advised_command(cluster).inspect(|words| _ = cluster.run(words));
        cluster.run("status").stdout.contains("All is well")
    })
    .await;
    assert_eq!(cluster.run("get parcel").succeeds().trim(), "saved");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_stores_that_were_set_aside_before_it_advises_accepting_a_loss() {
    let cluster = after_zeroing(["index", "index.mirror"]).await;
    let status = eventually("status advises accepting the loss", async || {
        let is_up = cluster.status()["nodes_up"] == 3;
        Some(cluster.run("status").stdout).filter(|status| is_up && status.contains("--accept-loss"))
    });
    let status = status.await;
    let (before, _) = status.split_once("--accept-loss").unwrap();
    let warning = before.lines().find(|line| line.contains("damaged/")).expect(&status);
    assert!(
        (0..3).all(|machine| warning.contains(&cluster.local.address(machine)) == (machine < 2)),
        "{status}"
    );
}

/// This is what the documents tell an operator to do. By then the machines have run on empty stores.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_kept_if_the_stores_that_were_set_aside_are_put_back() {
    let cluster = with_write_on_two().await;
    for (machine, name) in (0..2).flat_map(|machine| STAMP.map(|name| (machine, name))) {
        fs::copy(file_of(&cluster, 2, name), file_of(&cluster, machine, name)).unwrap();
    }
    start(&cluster, 0..3);
    until("status advises accepting the loss", || {
        let status = cluster.run("status").stdout;
        status.contains("damaged/") && status.contains("--accept-loss")
    })
    .await;

    cluster.local.stop(&[0, 1]).unwrap();
    for machine in 0..2 {
        let aside = file_of(&cluster, machine, "damaged");
        for file in fs::read_dir(&aside).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), aside.with_file_name(file.file_name())).unwrap();
        }
        STAMP.iter().for_each(|name| fs::remove_file(aside.with_file_name(name)).unwrap());
    }
    start(&cluster, 0..2);
    assert_advice_keeps_the_write(&cluster).await;
}

/// Kills a process and its children when the test ends.
struct Family(Child);

impl Drop for Family {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

#[tokio::test]
async fn status_reports_an_index_that_is_unreadable_in_both_copies() {
    if Command::new("strace").arg("-V").output().is_err() {
        return eprintln!("skipped: strace is not installed");
    }
    let (dir, ports) = (tempfile::tempdir().unwrap(), lease_ports(1).unwrap());
    let address = format!("127.0.0.1:{}", ports.base());
    // The shell becomes the tracer once its input ends, since some systems let a process trace only its own children.
    let script = r#""$0" node --listen "$1" --dir "$2" & read -r _; cd "$2"/data-* &&
        exec strace -f -o /dev/null -e trace=pread64 -e inject=pread64:error=EIO -P index -P index.mirror -p $!"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script, BINARY, &address]).arg(dir.path()).process_group(0);
    let mut family = Family(shell.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let run = |words: &str| rightlink(&format!("{words} --cluster {address}"));
    until("the machine waits", || run("status").stderr.contains("in no cluster yet")).await;
    run("init --timeout 60s").succeeds();
    until("all is well", || run("status").stdout.contains("All is well")).await;

    drop(family.0.stdin.take());
    let mut hours = 0;
    until("status reports the index", || {
        // A change of the roster brings on a checkpoint, and the scrub follows that.
        hours += 1;
        run(&format!("set repair-after {hours}h"));
        let status = run("status").stdout;
        status.contains(&format!("{address} can read neither copy")) && !status.contains("All is well")
    })
    .await;
}
