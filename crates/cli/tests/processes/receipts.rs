//! Machines that are restored from images, and the receipts that give them away.

use std::fs;
use std::time::Duration;

use rightlink_client::{Client, Error, FailureKind};
use rightlink_wire::{Op, Receipt, Seen};

use crate::reboots::{rebooter, replace_with_copy, write_over};
use crate::recovery::advised_command;
use crate::support::*;

/// Kills the nodes, copies their disks and watermarks, and starts them again.
fn take_images(cluster: &Cluster, nodes: &[usize]) {
    cluster.local.kill(nodes).unwrap();
    for &node in nodes {
        replace_with_copy(&cluster.local.data_dir(node), &cluster.dir().join(format!("image-{node}")));
        replace_with_copy(
            &cluster.local.watermark_dir(node),
            &cluster.dir().join(format!("second-image-{node}")),
        );
    }
    cluster.local.start(nodes).unwrap();
}

/// Kills the nodes, and boots them from their images.
async fn restore_images(cluster: &Cluster, nodes: &[usize]) {
    let reboot = rebooter(cluster).await;
    cluster.local.kill(nodes).unwrap();
    for &node in nodes {
        replace_with_copy(&cluster.dir().join(format!("image-{node}")), &cluster.local.data_dir(node));
        write_over(&cluster.dir().join(format!("second-image-{node}")), &cluster.local.watermark_dir(node));
        reboot(node);
    }
}

async fn put(client: &Client, value: &'static str) {
    eventually("the put is acknowledged", async || client.put("k", value).await.ok()).await;
}

/// Waits for a refusal as rolled back, and fails if the key is served first.
async fn await_rolled_back(client: &Client) {
    let is_rolled_back = |error| matches!(error, Error::Refused { kind: Some(FailureKind::RolledBack), .. });
    eventually("the lookup is refused", async || {
        is_rolled_back(client.get("k").await.unwrap_err()).then_some(())
    })
    .await;
    assert!(is_rolled_back(client.put("k", "later").await.unwrap_err()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_saw_a_write_are_refused_once_it_is_rolled_back_and_the_alarm_is_raised() {
    let (cluster, all) = (Cluster::up(3, "--cache-mb 8"), [0, 1, 2]);
    cluster.run("put k old").succeeds();
    take_images(&cluster, &all);
    let (lasting, mut replaced) = (cluster.proxy(0, None).await, cluster.proxy(1, None).await);
    let (direct, behind_proxy) =
        (cluster.client().await, cluster.client_of(&[replaced.address().into()]).await);
    put(&direct, "new").await;
    put(&cluster.client_of(&[lasting.address().into()]).await, "newer").await;
    assert_eq!(behind_proxy.get("k").await, Ok(Some("newer".into())));
    replaced.kill();
    restore_images(&cluster, &all).await;
    let replaced = cluster.proxy(1, None).await;

    await_rolled_back(&direct).await;
    await_rolled_back(&behind_proxy).await;
    // A proxy keeps receipts for callers that have none, but never takes one caller's word against another.
    await_rolled_back(&cluster.client_of(&[lasting.address().into()]).await).await;
    assert_eq!(cluster.client_of(&[replaced.address().into()]).await.get("k").await, Ok(Some("old".into())));

    assert!(cluster.status()["problems"].to_string().contains("Rolled back: 1 group (1)"));
    let has_metric =
        |node| fetch(&cluster.local.address(node), "/metrics").unwrap().1.contains("groups_rolled_back 1");
    assert!(all.into_iter().any(has_metric));
    let has_logged = |node| fs::read_to_string(cluster.local.log_path(node)).unwrap().contains("rolled_back");
    until("the event is logged", || all.into_iter().any(has_logged)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sound_receipt_without_a_tag_does_not_silence_the_alarm_of_a_lost_one() {
    let (cluster, all) = (Cluster::up(3, "--cache-mb 8"), [0, 1, 2]);
    let present = async |receipts: &[Receipt]| {
        cluster.client().await.pass_on(Op::Get { key: "k".into() }, Seen::new(0, receipts.into())).await
    };
    let receipt_after = async |value| {
        put(&cluster.client().await, value).await;
        eventually("a receipt comes", async || present(&[]).await.ok()?.receipt).await
    };
    let old = receipt_after("old").await;
    take_images(&cluster, &all);
    let both = [Receipt { index: old.log_index(), ..old }, receipt_after("new").await];
    restore_images(&cluster, &all).await;
    eventually("the lookup is refused", async || {
        matches!(present(&both).await, Err(Error::Refused { kind: Some(FailureKind::RolledBack), .. }))
            .then_some(())
    })
    .await;
    assert!(cluster.status()["problems"].to_string().contains("Rolled back: 1 group (1)"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_receipt_whose_tag_proves_nothing_is_refused_and_raises_only_the_lesser_alarm() {
    let (cluster, all) = (Cluster::up(3, "--cache-mb 8"), [0, 1, 2]);
    let present = async |receipts: &[Receipt]| {
        cluster.client().await.pass_on(Op::Get { key: "k".into() }, Seen::new(0, receipts.into())).await
    };
    take_images(&cluster, &all);
    put(&cluster.client().await, "new").await;
    let lost = eventually("a receipt comes", async || present(&[]).await.ok()?.receipt).await;
    restore_images(&cluster, &all).await;
    // A caller is known by the connection's shard too, so all three go by the route that this put has taught.
    let caller = cluster.client().await;
    put(&caller, "other").await;
    let any_metric = |line| {
        all.into_iter().any(|node| fetch(&cluster.local.address(node), "/metrics").unwrap().1.contains(line))
    };
    assert!(!any_metric("groups_lacking_receipts 1"));

    // After a wrong tag, its caller's right one may be a lucky guess.
    for receipt in [lost.with_tag(0), Receipt { index: lost.index ^ 1, ..lost }, lost] {
        let refusal =
            caller.pass_on(Op::Get { key: "k".into() }, Seen::new(0, vec![receipt])).await.unwrap_err();
        assert!(matches!(refusal, Error::Refused { kind: Some(FailureKind::RolledBack), .. }), "{refusal}");
        let status = cluster.run("status").stdout;
        assert!(
            status.contains("receipts that 1 group (1) cannot find") && !status.contains("Rolled back"),
            "{status}"
        );
    }
    assert!(any_metric("groups_lacking_receipts 1") && !any_metric("groups_rolled_back 1"));
    let has_logged =
        |node| fs::read_to_string(cluster.local.log_path(node)).unwrap().contains("receipt_unknown");
    until("the event is logged", || all.into_iter().any(has_logged)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lookup_by_parcel_gives_receipts_and_checks_them() {
    let (cluster, all) = (Cluster::up(3, "--cache-mb 8"), [0, 1, 2]);
    cluster.run("set parcel-index on").succeeds();
    take_images(&cluster, &all);
    let key = [&17u32.to_be_bytes()[..], &1_790_000_000_000_000u64.to_be_bytes(), b"1Z9"].concat();
    let (writer, reader) = (cluster.client().await, cluster.client().await);
    eventually("the put is acknowledged", async || writer.put(key.clone(), "belt 4").await.ok()).await;
    assert_eq!(reader.where_is("1Z9").await.unwrap().scans.len(), 1);
    restore_images(&cluster, &all).await;
    let newcomer = cluster.client().await;
    eventually("the index is whole", async || {
        newcomer.where_is("1Z9").await.ok().filter(|found| found.gap.is_none())
    })
    .await;

    for refusal in [writer.where_is("1Z9").await.unwrap_err(), reader.get(key).await.unwrap_err()] {
        assert!(matches!(refusal, Error::Refused { kind: Some(FailureKind::RolledBack), .. }), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witnesses_keep_a_group_that_was_rolled_back_from_serving_until_its_loss_is_accepted() {
    let cluster = Cluster::up(6, "--cache-mb 8");
    cluster.run("put k old").succeeds();
    let replicas = cluster.client().await.locate("k").await.unwrap().route.replicas;
    let members: Vec<_> = replicas.iter().map(|address| cluster.node_at(address)).collect();
    take_images(&cluster, &members);
    // No write waits for the witnesses, so only a series of them is sure to be heard of.
    for _ in 0..20 {
        put(&cluster.client().await, "new").await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    restore_images(&cluster, &members).await;

    until("status reports the loss", || cluster.run("status").stdout.contains("The group has lost data"))
        .await;
    cluster.run("get k --timeout 2s").fails(3, "refused");
    let accepts_loss =
        || advised_command(&cluster).is_some_and(|command| cluster.run(&command).code == Some(0));
    until("the advised command succeeds", accepts_loss).await;
    assert_eq!(cluster.run("get k").succeeds().trim(), "old");
}
