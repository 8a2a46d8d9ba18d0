//! Two recoveries that reach no disk in common, and what happens when the machines of the first return.
//!
//! These run on real processes because the simulator's judges know only one true tree.

use crate::recovery::advised_command;
use crate::support::*;

const FIRST_SIDE: [usize; 2] = [0, 1];
const SECOND_SIDE: [usize; 2] = [2, 3];

/// Runs a command that knows only one machine.
fn via(cluster: &Cluster, node: usize, words: &str) -> Ran {
    cluster.run(&format!("{words} --cluster {} --timeout 2s", cluster.local.address(node)))
}

/// Two machines of five that have restarted hold no election without the word that `status` asks for.
fn vouch_if_advised(cluster: &Cluster) {
    let status = cluster.run("status").stdout;
    let mut commands = status.split('`').filter_map(|text| text.strip_prefix("rightlink "));
    if let Some(command) = commands.find(|text| text.starts_with("vouch ") && !text.contains("--accept-loss"))
    {
        cluster.run(&format!("{command} --timeout 2s"));
    }
}

/// Accepts the loss as `status` advises, with the two machines that are up.
async fn recover(cluster: &Cluster) {
    until("the advised command succeeds", || {
        vouch_if_advised(cluster);
        advised_command(cluster).is_some_and(|command| cluster.run(&command).code == Some(0))
    })
    .await;
}

async fn await_value(cluster: &Cluster, node: usize, value: &str) {
    until("the value is served", || via(cluster, node, "get k").stdout.trim() == value).await;
}

async fn await_standing_aside(cluster: &Cluster, node: usize) {
    until("the machine logs that it stands aside", || {
        cluster.local.end_of_log(node, 50).contains("stood_aside")
    })
    .await;
    via(cluster, node, "get k").fails(3, "two histories");
    via(cluster, node, "put k third").fails(3, "two histories");
    assert!(via(cluster, node, "status").stderr.contains("two histories"));
}

fn wipe(cluster: &Cluster, node: usize) {
    cluster.local.kill(&[node]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(node)).unwrap();
    cluster.local.start(&[node]).unwrap();
}

/// A cluster of five, of which only the first side is left, and has recovered.
async fn first_history() -> Cluster {
    let cluster = Cluster::up(5, "--cache-mb 8");
    cluster.run("put k original").succeeds();
    cluster.local.kill(&[2, 3, 4]).unwrap();
    recover(&cluster).await;
    cluster.run("put k first").succeeds();
    cluster
}

async fn begin_second_history(cluster: &Cluster) {
    cluster.local.kill(&FIRST_SIDE).unwrap();
    cluster.local.start(&SECOND_SIDE).unwrap();
    recover(cluster).await;
    cluster.run("put k second").succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machines_that_return_from_a_rival_recovery_stand_aside_and_can_rejoin_with_empty_disks() {
    let cluster = first_history().await;
    begin_second_history(&cluster).await;
    for node in FIRST_SIDE {
        cluster.local.start(&[node]).unwrap();
        await_standing_aside(&cluster, node).await;
    }
    assert_eq!(cluster.run("get k").succeeds().trim(), "second");
    let names = format!("Standing aside: {}", cluster.local.address(0));
    assert!(cluster.run("status").stdout.contains(&names));

    // The first side's other machine stands aside still, and must not admit this one.
    for node in FIRST_SIDE {
        wipe(&cluster, node);
        await_value(&cluster, node, "second").await;
    }
    cluster.check();
}

/// The first side is an era ahead, so its roster would replace the second's if editions alone decided.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_side_that_recovered_twice_erases_nothing_and_either_history_can_be_chosen() {
    let cluster = first_history().await;
    wipe(&cluster, FIRST_SIDE[1]);
    recover(&cluster).await;
    cluster.run("put k first").succeeds();
    begin_second_history(&cluster).await;

    cluster.local.start(&FIRST_SIDE).unwrap();
    for node in FIRST_SIDE {
        await_standing_aside(&cluster, node).await;
    }
    await_value(&cluster, SECOND_SIDE[0], "second").await;

    cluster.local.kill(&[SECOND_SIDE, FIRST_SIDE].concat()).unwrap();
    cluster.local.start(&FIRST_SIDE).unwrap();
    until("the first history serves", || {
        vouch_if_advised(&cluster);
        via(&cluster, FIRST_SIDE[0], "get k").stdout.trim() == "first"
    })
    .await;
    cluster.local.start(&[SECOND_SIDE[0]]).unwrap();
    await_standing_aside(&cluster, SECOND_SIDE[0]).await;
    assert_eq!(cluster.run("get k").succeeds().trim(), "first");
}
