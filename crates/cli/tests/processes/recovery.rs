//! Recovery from a lost majority, by the command that `status` gives.

use std::fs;
use std::net::TcpListener;

use rightlink_protocol::admin::{AdminRequest, Move};
use rightlink_tree::{GroupId, Level};

use crate::support::*;

/// The words of the command for accepting a loss, if `status` gives one.
pub fn advised_command(cluster: &Cluster) -> Option<String> {
    let status = cluster.run("status").stdout;
    let command = status.split('`').find(|text| text.starts_with("rightlink vouch --accept-loss"))?;
    Some(command.trim_start_matches("rightlink ").to_owned())
}

#[test]
fn leaves_that_are_in_no_handoff_are_not_given_up() {
    let cluster = Cluster::up(1, "");
    cluster.run("put hello world").succeeds();
    cluster.run("delete --in-handoff 1").fails(2, "--yes");
    cluster
        .run("delete --hex --in-handoff 1 --yes")
        .fails(2, "not whole leaves that the group has let go of");
    assert_eq!(cluster.run("get hello").succeeds().trim(), "world");
}

/// The survivor has every write, though some are only in its log. So although the loss is accepted, nothing is lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_disks_of_three_are_lost_with_the_roster_and_the_advised_command_brings_every_key_back() {
    let cluster = Cluster::up(3, "--leaf-records 8 --fanout 16 --cache-mb 8");
    let survivor = cluster.local.address(2);
    cluster.run(&format!("vouch --accept-loss 1 {survivor}")).fails(3, "group 1 has lost nothing");

    // With one machine down, the survivor is part of every majority.
    cluster.local.kill(&[0]).unwrap();
    let load = Load::start(&cluster, 16, 4).await;
    load.advance(2_000).await;
    let acknowledged = load.finish().await;
    cluster.local.kill(&[1]).unwrap();
    for node in [0, 1] {
        std::fs::remove_dir_all(cluster.dir().join(format!("node-{node}"))).unwrap();
        cluster.local_command(&format!("start --node {node}")).succeeds();
    }
    let all = Vec::from_iter((0..=6 * shards()).map(|group| group.to_string())).join(",");
    let is_every_group_named = |command: String| command.contains(&format!("--accept-loss {all} "));
    until("status gives the command", || {
        cluster.status()["nodes_up"] == 3 && advised_command(&cluster).is_some_and(is_every_group_named)
    })
    .await;

    // An address that the roster does not list could be the survivor's under another name.
    let mistyped = format!("vouch --accept-loss {all} {} 127.0.0.1:1", cluster.local.address(0));
    cluster.run(&mistyped).fails(3, "127.0.0.1:1 does not answer");

    let command = advised_command(&cluster).unwrap();
    let ran = cluster.run(&command);
    for said in [
        "Found the roster's group again",
        "Retire group 1, and salvage",
        "Writes may have been lost in 1 range",
        "--merge --from LOW --to HIGH",
    ] {
        assert!(ran.stderr.contains(said), "{}", ran.stderr);
    }
    assert_eq!(ran.succeeds(), "");
    assert_holds_exactly(&cluster, &acknowledged).await;
    cluster.converged().await;

    assert!(cluster.run(&command).stderr.contains("retired already"));
    cluster.run("set repair-after 7m").succeeds();
    cluster.run("put hello world").succeeds();
    assert_eq!(advised_command(&cluster), None);
}

/// Merges each backup in `saved`, and returns what that lists. Those are the writes beside a damaged page, and the last
/// ones, which a killed machine does not know to be committed.
fn merge_taking_doubts(cluster: &Cluster, saved: &std::path::Path) -> String {
    let merge = |backup: std::io::Result<fs::DirEntry>| {
        let words = format!("restore {} --merge --partial", backup.unwrap().path().display());
        let merge = cluster.run(&words);
        if !merge.stdout.contains("In doubt") {
            return merge.succeeds();
        }
        assert_eq!(merge.code, Some(1), "{merge:?}");
        cluster.run(&format!("{words} --doubtful replace")).succeeds();
        merge.stdout
    };
    fs::read_dir(saved).unwrap().map(merge).collect()
}

fn keys() -> impl Iterator<Item = String> {
    (0..40).map(|n| format!("parcel-{n}"))
}

/// Returns a cluster that has given up the [`keys`], and the two stopped machines that have them.
async fn after_a_loss() -> (Cluster, [usize; 2]) {
    let cluster = Cluster::up(6, "--leaf-records 8 --fanout 16 --cache-mb 8");
    cluster.run("hold balance 1h").succeeds();
    let home = cluster.run("locate hello --json").json();
    let members = home["replicas"].as_array().unwrap().iter();
    let members: Vec<_> = members.map(|address| cluster.node_at(address.as_str().unwrap())).collect();
    cluster.run("put hello world").succeeds();
    cluster.at_rest(6).await;
    cluster.local.kill(&members[2..]).unwrap();
    for key in keys() {
        until("the put is acknowledged", || cluster.run(&format!("put {key} scanned")).code == Some(0)).await;
    }
    cluster.local.kill(&members[..2]).unwrap();
    cluster.local_command(&format!("start --node {}", members[2])).succeeds();
    until("the loss is accepted", || {
        advised_command(&cluster).is_some_and(|words| cluster.run(&words).code == Some(0))
    })
    .await;
    assert_eq!(cluster.run("get parcel-0").code, Some(1));
    (cluster, [members[0], members[1]])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_that_only_a_returning_member_has_are_saved_by_the_advised_command_and_restored() {
    let (cluster, members) = after_a_loss().await;
    cluster.local_command(&format!("start --node {}", members[0])).succeeds();
    let advice = eventually("status reports the replica", async || {
        let status = cluster.run("status").stdout;
        Some(status.split('`').find_map(|text| text.strip_prefix("rightlink remains "))?.to_owned())
    });
    let (advice, saved) = (advice.await, cluster.dir().join("saved"));
    let address = cluster.local.address(members[0]);
    cluster.run(&format!("remains {address} --groups 1")).fails(2, "--save");
    cluster.run(&format!("remains {address} --groups 999 --discard")).fails(3, "no unsalvaged replica");
    cluster.run(&format!("remains {}", advice.replace("DIR", saved.to_str().unwrap()))).succeeds();
    assert_eq!(cluster.status()["unsalvaged"], serde_json::json!([]));
    assert!(merge_taking_doubts(&cluster, &saved).matches("In doubt").count() <= 2);
    for key in keys() {
        assert_eq!(cluster.run(&format!("get {key}")).succeeds().trim(), "scanned");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remains_are_reported_and_saved_although_another_machine_has_their_address() {
    let (cluster, [node, _]) = after_a_loss().await;
    let (address, dir) = (cluster.local.address(node), cluster.local.data_dir(node));
    let is_up = || {
        let status = cluster.status();
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|node| node["address"] == *address && node["up"] == true)
    };
    cluster.run(&format!("drain {address}")).succeeds();
    fs::rename(&dir, cluster.dir().join("old-disk")).unwrap();
    cluster.local_command(&format!("start --node {node}")).succeeds();
    until("the new machine has joined", is_up).await;
    cluster.local.kill(&[node]).unwrap();
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(cluster.dir().join("old-disk"), &dir).unwrap();
    cluster.local.start(&[node]).unwrap();
    until("status reports the old disk", || cluster.run("status").stdout.contains("keeps what is left"))
        .await;
    let save = format!("remains {address} --groups 1 --save {}", cluster.dir().join("saved").display());
    assert!(cluster.run(&save).succeeds().contains("Saved 41 records"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sound_writes_beside_a_damaged_page_of_a_returning_member_are_saved() {
    let cluster = Cluster::up(6, "");
    cluster.run("hold balance 1h").succeeds();
    let home = cluster.run("locate hello --json").json();
    let members = home["replicas"].as_array().unwrap().iter();
    let members: Vec<_> = members.map(|address| cluster.node_at(address.as_str().unwrap())).collect();
    let folders = fs::read_dir(cluster.local.data_dir(members[0])).unwrap();
    let pages =
        folders.map(|folder| folder.unwrap().path().join("pages")).find(|path| path.exists()).unwrap();
    let find = |file: &[u8], value: &str| {
        let start = &value.as_bytes()[..value.len().min(15)];
        file.windows(start.len()).position(|at| at == start)
    };
    let mut hours = 0;
    let mut put_in_a_page = async |key: &str, value: &str| {
        until("the put is acknowledged", || cluster.run(&format!("put {key} {value}")).code == Some(0)).await;
        until("it is in a page", || {
            // A change of the roster brings on a checkpoint.
            hours += 1;
            cluster.run(&format!("set repair-after {hours}h"));
            find(&fs::read(&pages).unwrap(), value).is_some()
        })
        .await;
    };
    // The second value is so much shorter that it gets a page of its own. Compression leaves the start of this one as it is.
    let doomed = "this-is-damaged".to_owned() + &"x".repeat(6000);
    put_in_a_page("hello", &doomed).await;
    cluster.at_rest(6).await;
    cluster.local.kill(&members[2..]).unwrap();
    put_in_a_page("parcel", "scanned").await;
    cluster.local.kill(&members[..2]).unwrap();
    let mut file = fs::read(&pages).unwrap();
    while let Some(offset) = find(&file, &doomed) {
        file[offset] = 0;
    }
    fs::write(&pages, file).unwrap();
    let start = |node: usize| cluster.local_command(&format!("start --node {node}")).succeeds();
    start(members[2]);
    until("the loss is accepted", || {
        advised_command(&cluster).is_some_and(|words| cluster.run(&words).code == Some(0))
    })
    .await;
    assert_eq!(cluster.run("get parcel").code, Some(1));

    start(members[0]);
    let advice = eventually("status reports the replica", async || {
        let status = cluster.run("status").stdout;
        Some(status.split('`').find_map(|text| text.strip_prefix("rightlink remains "))?.to_owned())
    });
    let (advice, saved) = (advice.await, cluster.dir().join("saved"));
    cluster.run(&format!("remains {}", advice.replace("DIR", saved.to_str().unwrap()))).fails(1, "left out");
    assert!(merge_taking_doubts(&cluster, &saved).contains("In doubt: parcel "));
    assert_eq!(cluster.run("get parcel").succeeds().trim(), "scanned");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remains_drops_no_replica_of_a_machine_that_was_not_meant() {
    let (cluster, nodes) = after_a_loss().await;
    let [first, second] = nodes.map(|node| cluster.local.address(node));
    let advised_groups = |address: &str| {
        let status = cluster.run("status").stdout;
        let (_, rest) = status.split_once(&format!("`rightlink remains {address} --groups "))?;
        Some(rest.split(' ').next()?.split(',').map(String::from).collect::<Vec<_>>())
    };
    let start = async |node: usize| {
        cluster.local_command(&format!("start --node {node}")).succeeds();
        eventually("status reports the replica", async || advised_groups(&cluster.local.address(node))).await
    };
    let (of_first, of_second) = (start(nodes[0]).await, start(nodes[1]).await);
    let group = of_first.iter().find(|group| of_second.contains(group)).unwrap();
    let keeps = |address| advised_groups(address).is_some_and(|groups| groups.contains(group));

    // A name leads to the first machine until its replica has been saved, and then to the second.
    let (saved, listener) = (cluster.dir().join("saved"), TcpListener::bind("127.0.0.1:0").unwrap());
    let name = listener.local_addr().unwrap();
    let (dir, ends) = (saved.clone(), [first.clone(), second.clone()]);
    forward(listener, move || {
        let mut backups = fs::read_dir(&dir).into_iter().flatten().flatten();
        ends[usize::from(backups.any(|backup| backup.path().join("manifest").exists()))].clone()
    });
    cluster.run(&format!("remains {name} --groups {group} --save {}", saved.display())).succeeds();
    until("one of them has dropped it", || !keeps(&first) || !keeps(&second)).await;
    assert!(!keeps(&first), "a replica was dropped that had not been saved");

    // The first machine's own address leads to the second.
    cluster.local.kill(&nodes[..1]).unwrap();
    let target = second.clone();
    forward(TcpListener::bind(&first).unwrap(), move || target.clone());
    cluster
        .run(&format!("remains {first} --groups {group} --discard"))
        .fails(3, &format!("which the cluster knows as {second}"));
    until("the second still has its replica", || keeps(&second)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_page_of_one_group_does_not_keep_remains_from_saving_the_next() {
    const DOOMED: &str = "QwJzKvYmHgUtRsLp";
    let cluster = Cluster::up(3, "--leaf-records 8");
    let home = |key: &str| cluster.run(&format!("locate {key} --json")).json()["group"].clone();
    let put = async |key: &str, value: &str| {
        until("the put is acknowledged", || cluster.run(&format!("put {key} {value}")).code == Some(0)).await
    };
    cluster.run("hold balance 1h").succeeds();
    put("a-first-key", DOOMED).await;
    for key in keys() {
        put(&key, "scanned").await;
    }
    let client = cluster.client().await;
    eventually("the last leaf is in group 2", async || {
        for node in 0..3 {
            let wish =
                Move { level: Level::LEAF, key: b"the-last-key"[..].into(), neighbours: 0, to: GroupId(2) };
            _ = client.admin(&cluster.local.address(node), AdminRequest::Move(wish)).await;
        }
        (home("the-last-key") == 2).then_some(())
    })
    .await;
    assert_eq!(home("a-first-key"), 1);
    let (data, disk) = (cluster.local.data_dir(0), cluster.dir().join("disk"));
    let folders = fs::read_dir(&data).unwrap();
    let pages =
        folders.map(|folder| folder.unwrap().path().join("pages")).find(|path| path.exists()).unwrap();
    let find = |file: &[u8]| file.windows(DOOMED.len()).position(|at| at == DOOMED.as_bytes());
    until("the value is in a page", || find(&fs::read(&pages).unwrap()).is_some()).await;
    // One checkpoint ends before the next begins, so the page counts by the time that a later value has one.
    put("parcel-5", "ZxCvBnMaSdFgHjKl").await;
    until("a later value is in a page", || {
        fs::read(&pages).unwrap().windows(16).any(|at| at == b"ZxCvBnMaSdFgHjKl")
    })
    .await;
    cluster.at_rest(3).await;

    cluster.local.kill(&[2]).unwrap();
    put("parcel-2-late", "scanned").await;
    put("the-last-key", "scanned").await;
    cluster.local.kill(&[0, 1]).unwrap();
    let mut file = fs::read(&pages).unwrap();
    while let Some(offset) = find(&file) {
        file[offset] = 0;
    }
    fs::write(&pages, file).unwrap();
    fs::rename(&data, &disk).unwrap();
    fs::remove_dir_all(cluster.local.data_dir(1)).unwrap();
    let start = |node: usize| cluster.local_command(&format!("start --node {node}")).succeeds();
    _ = [0, 1, 2].map(start);
    until("the loss is accepted", || {
        advised_command(&cluster).is_some_and(|words| cluster.run(&words).code == Some(0))
    })
    .await;
    cluster.local.kill(&[0]).unwrap();
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&disk, &data)).unwrap();
    start(0);

    let remains = format!("remains {} --groups 1,2", cluster.local.address(0));
    until("status reports both replicas", || cluster.run("status").stdout.contains(&remains)).await;
    let saved = cluster.dir().join("saved");
    let ran = cluster.run(&format!("{remains} --save {}", saved.display())).fails(1, "left out");
    merge_taking_doubts(&cluster, &saved);
    for key in ["parcel-2-late", "the-last-key"] {
        assert_eq!(cluster.run(&format!("get {key}")).succeeds().trim(), "scanned");
    }
    ran.fails(1, "--groups 1 --discard");
}
