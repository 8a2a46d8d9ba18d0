//! Machines leave the cluster, and the groups that it no longer needs retire.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_protocol::admin::AdminRequest;

use crate::support::*;

const SMALL: &str = "--leaf-records 16 --fanout 8 --cache-mb 16";

fn drain(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) -> Ran {
    let addresses: Vec<_> = nodes.into_iter().map(|node| cluster.local.address(node)).collect();
    cluster.run(&format!("drain {}", addresses.join(" ")))
}

async fn until_gone_without_trace(cluster: &Cluster, node: usize) {
    until("the drained node has exited", || cluster.local.pid(node).is_none()).await;
    assert_eq!(std::fs::read_dir(cluster.local.data_dir(node)).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_machines_grow_to_twelve_and_shrink_to_four_others_under_load() {
    let cluster = Cluster::up(3, SMALL);
    let load = Load::start(&cluster, 48, 48).await;
    load.advance(3_000).await;
    (3..12).for_each(|node| drop(cluster.local_command(&format!("start --node {node}")).succeeds()));
    let grown = cluster.at_rest(12).await;
    assert!(
        grown["nodes"].as_array().unwrap().iter().all(|node| node["replicas"] == 6 * shards()),
        "{grown:#}"
    );
    load.advance(10_000).await;

    drain(&cluster, [0]).succeeds();
    drain(&cluster, 1..8).succeeds();
    assert_eq!(cluster.at_rest(4).await["groups"], 8 * shards());
    for node in 0..8 {
        until_gone_without_trace(&cluster, node).await;
    }
    load.advance(1_000).await;
    let records = load.finish().await;
    assert_holds_exactly(&cluster, &records).await;
    assert_eq!(cluster.converged().await["records"], records.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_machine_is_drained_and_its_address_joins_again() {
    let cluster = Cluster::up(4, SMALL);
    let load = Load::start(&cluster, 16, 16).await;
    load.advance(3_000).await;
    cluster.local.kill(&[3]).unwrap();
    drain(&cluster, [0]).fails(3, "2 working machines would be left");
    drain(&cluster, [3]).succeeds();
    assert_eq!(cluster.at_rest(3).await["nodes"].as_array().unwrap().len(), 3);
    drain(&cluster, [3]).fails(2, "is not in the cluster");

    cluster.local.start(&[3]).unwrap();
    until_gone_without_trace(&cluster, 3).await;
    cluster.local_command("start --node 3").succeeds();
    assert_eq!(cluster.at_rest(4).await["groups"], 8 * shards());
    assert_holds_exactly(&cluster, &load.finish().await).await;
    cluster.converged().await;
}

/// Returns a cluster in which no group can retire, and its records.
async fn with_moves_held() -> (Cluster, Records) {
    let cluster = Cluster::up(4, SMALL);
    let load = Load::start(&cluster, 64, 64).await;
    load.advance(3_000).await;
    cluster.deal_edges(64).await;
    until("every group holds records", || {
        cluster.status()["group_details"]
            .as_array()
            .unwrap()
            .iter()
            .all(|group| group["records"].as_u64() > Some(0))
    })
    .await;
    cluster.run("hold moves 1h").succeeds();
    let records = load.finish().await;
    (cluster, records)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiting_drain_ends_when_it_is_cancelled() {
    let (cluster, _) = with_moves_held().await;
    let address = cluster.local.address(1);
    let mut watcher = cluster.command(&format!("drain {address}")).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(watcher.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("Left to move")));
    cluster.run(&format!("drain --cancel {address}")).succeeds();
    let (last, code) = (said.last().unwrap(), watcher.wait().unwrap().code());
    assert!(code == Some(1) && last.contains("was cancelled"), "{code:?}: {last}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stuck_drain_gives_its_reason_and_survives_a_restart_of_everything() {
    let (cluster, records) = with_moves_held().await;
    let address = cluster.local.address(1);
    cluster.run(&format!("drain {address} --patience 3s")).fails(4, "has yet to hand over its keys");

    cluster.local.kill(&cluster.local.nodes()).unwrap();
    cluster.local.start(&cluster.local.nodes()).unwrap();
    until_gone_without_trace(&cluster, 1).await;
    assert_eq!(cluster.at_rest(3).await["groups"], 6 * shards());
    assert_holds_exactly(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_machine_erases_itself_though_all_that_it_knew_have_left() {
    let cluster = Cluster::up(3, SMALL);
    cluster.local.kill(&[2]).unwrap();
    (3..6).for_each(|node| drop(cluster.local_command(&format!("start --node {node}")).succeeds()));
    drain(&cluster, 0..3).succeeds();
    for node in 0..2 {
        until_gone_without_trace(&cluster, node).await;
    }
    cluster.local.start(&[2]).unwrap();
    until_gone_without_trace(&cluster, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_is_asked_of_another_machine_if_the_first_fails() {
    let cluster = Cluster::up(4, SMALL);
    let seeds = [3, 0].map(|node| cluster.local.address(node).to_string().into());
    let fleet = Fleet::new(seeds.to_vec(), Duration::from_secs(30), None);
    let leaver = fleet.any_roster().await.unwrap().machine_at(&seeds[0]).unwrap();
    cluster.local.kill(&[3]).unwrap();
    cluster.run("set repair-after 1h").succeeds();
    fleet.ask_any(AdminRequest::Drain(leaver)).await.unwrap();
    until("it is removed", || cluster.status()["nodes"].as_array().unwrap().len() == 3).await;
}

/// Its disk may have the last copy of the stopped group, from before it was replaced there.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_machine_is_not_drained_while_a_group_has_no_majority() {
    let cluster = Cluster::up(9, SMALL);
    let fleet = Fleet::new(vec![cluster.local.address(0).to_string().into()], Duration::from_secs(30), None);
    let roster = fleet.any_roster().await.unwrap();
    let is_spare = |machine: &&_| !roster.members_of(roster.home()).contains(machine);
    let spares = |group| roster.members_of(group).iter().filter(is_spare).collect::<Vec<_>>();
    let stopped = roster.groups.keys().copied().find(|&group| spares(group).len() >= 2).unwrap();
    let silent =
        roster.machines.keys().find(|machine| !roster.members_of(stopped).contains(machine)).unwrap();
    let victims = [silent, spares(stopped)[0], spares(stopped)[1]];
    let victims = victims.map(|&machine| cluster.node_at(roster.address_of(machine).unwrap()));
    cluster.local.kill(&victims).unwrap();
    until("status advises accepting a loss", || crate::recovery::advised_command(&cluster).is_some()).await;
    cluster.run("set repair-after 1h --timeout 30s").succeeds();
    drain(&cluster, [victims[0]]).fails(3, "may have the last copy");
}

#[tokio::test]
async fn a_drain_is_refused_if_a_machine_that_it_counted_on_has_begun_to_leave() {
    let cluster = Cluster::up(5, "");
    let (client, first) = (cluster.client().await, cluster.local.address(0));
    let roster = Fleet::new(vec![first.as_str().into()], PATIENCE, None).any_roster().await.unwrap();
    let machine = |node| roster.machine_at(&cluster.local.address(node)).unwrap();
    let judged_earlier =
        AdminRequest::DrainOnto { machine: machine(4), staying: (0..4).map(machine).collect() };
    drain(&cluster, [3]).succeeds();
    let refusal = client.admin(&first, judged_earlier).await.unwrap_err();
    assert!(refusal.reason().contains("another drain"), "{refusal}");
    drain(&cluster, [4]).succeeds();
}

/// Both commands usually pass their own checks, and the roster then refuses the later request.
#[test]
fn a_drain_that_loses_a_race_with_another_exits_as_refused() {
    let cluster = Cluster::up(4, "");
    let mut codes = std::thread::scope(|scope| {
        let cluster = &cluster;
        [2, 3].map(|node| scope.spawn(move || drain(cluster, [node]).code)).map(|run| run.join().unwrap())
    });
    codes.sort_unstable();
    assert_eq!(codes, [Some(0), Some(3)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drains_that_begin_together_all_go_ahead_but_for_one_too_many() {
    let cluster = Cluster::up(7, SMALL);
    let begin = |node| {
        cluster.command(&format!("drain {}", cluster.local.address(node))).stderr(Stdio::piped()).spawn()
    };
    let ended =
        [2, 3, 4, 5, 6].map(|node| begin(node).unwrap()).map(|drain| drain.wait_with_output().unwrap());
    let refusals = ended.iter().filter(|output| !output.status.success());
    let refusals = Vec::from_iter(refusals.map(|output| String::from_utf8_lossy(&output.stderr)));
    assert!(
        matches!(&refusals[..], [only] if only.contains("2 working machines would be left")),
        "{refusals:?}"
    );
}
