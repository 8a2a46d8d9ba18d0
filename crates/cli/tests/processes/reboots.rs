//! Two sound disks of three serve after a reboot, by an operator's word, and an old copy of a disk does not.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClusterId, MachineId, Start};

use crate::support::*;

const SMALL_NODES: &str = "--leaf-records 8 --fanout 16 --cache-mb 8";

/// Returns a function that does to a stopped node what a reboot does: it clears the node's mark, and starts it.
pub async fn rebooter(cluster: &Cluster) -> impl Fn(usize) {
    let reply =
        rightlink_client::admin(&cluster.local.address(0), AdminRequest::Roster, PATIENCE, None).await;
    let Ok(AdminReply::Roster(roster)) = reply else { panic!("{reply:?}") };
    move |node| {
        let (id, machine) = (roster.cluster, roster.machine_at(&cluster.local.address(node)));
        rightlink_disk::mark_path(id, machine.unwrap()).into_iter().try_for_each(fs::remove_file).unwrap();
        cluster.local_command(&format!("start --node {node}")).succeeds();
    }
}

pub fn replace_with_copy(of: &Path, at: &Path) {
    let _ = fs::remove_dir_all(at);
    assert!(Command::new("cp").arg("-a").arg(of).arg(at).status().unwrap().success());
}

/// Puts a copy back as an image of the device would. The files keep their times of creation.
pub fn write_over(from: &Path, at: &Path) {
    assert!(Command::new("cp").arg("-a").arg(from.join(".")).arg(at).status().unwrap().success());
}

/// Waits until every group has a leader, and the machines have heard so.
async fn until_serving(cluster: &Cluster) {
    until("every group serves", || cluster.status()["groups_unavailable"] == 0).await;
    until("a scan is served", || !cluster.run("scan").stderr.contains("refused")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_machine_down_each_reboot_of_another_takes_one_word() {
    let cluster = Cluster::up(3, SMALL_NODES);
    let status = cluster.run("status").succeeds();
    assert!(!status.contains("No watermark") && status.contains("All is well."), "{status}");
    let reboot = rebooter(&cluster).await;
    let load = Load::start(&cluster, 16, 4).await;
    load.advance(500).await;
    cluster.local.kill(&[2]).unwrap();
    load.advance(500).await;
    let acknowledged = load.finish().await;

    let copy = cluster.dir().join("copy");
    let old_watermark = cluster.dir().join("old-watermark");
    for node in [1, 0] {
        cluster.local.stop(&[node]).unwrap();
        replace_with_copy(&cluster.local.data_dir(node), &copy);
        replace_with_copy(&cluster.local.watermark_dir(node), &old_watermark);
        let log = cluster.local.end_of_log(node, 50);
        let vouch = log.split('`').rfind(|text| text.starts_with("rightlink vouch")).expect(&log);
        reboot(node);
        let says_both =
            |status: String| status.contains(&format!("`{vouch}`")) && status.contains("/rightlink-");
        until("status gives that command, and the mark's place", || says_both(cluster.run("status").stdout))
            .await;
        assert!(cluster.local.end_of_log(node, 50).contains(".mark is missing"));
        cluster.run("scan --timeout 1s").fails(3, "refused");
        cluster.run(&vouch["rightlink ".len()..]).succeeds();
        until_serving(&cluster).await;
        assert_holds_exactly(&cluster, &acknowledged).await;
    }

    // The copy is from before the word, and the watermark goes back with it.
    cluster.run("put 1/1/later x").succeeds();
    cluster.local.kill(&[0]).unwrap();
    replace_with_copy(&copy, &cluster.local.data_dir(0));
    write_over(&old_watermark, &cluster.local.watermark_dir(0));
    reboot(0);
    until("status asks for an operator", || cluster.run("status").stdout.contains("`rightlink vouch")).await;
    cluster.run("get 1/1/later --timeout 2s").fails(3, "refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_trusted_watermarks_any_two_machines_serve_after_a_power_cut_unless_one_was_restored() {
    let other_disk = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(
        3,
        &format!("{SMALL_NODES} --trust-watermarks --watermark-dir {}", other_disk.path().display()),
    );
    let status = cluster.status();
    assert_eq!(status["nodes"][0]["watermark"], true);
    assert!(status["notes"][0].as_str().unwrap().contains("same file system"), "{status}");
    let files = fs::read_dir(other_disk.path().join("node-2")).unwrap().map(|file| file.unwrap().path());
    let mut kinds: Vec<_> = files.map(|file| file.extension().unwrap().to_owned()).collect();
    kinds.sort();
    assert_eq!(kinds, ["watermark"].repeat(shards() as usize));
    let reboot = rebooter(&cluster).await;
    let load = Load::start(&cluster, 16, 4).await;
    load.advance(1_000).await;
    let acknowledged = load.finish().await;

    let copy = cluster.dir().join("copy");
    cluster.local.kill(&[0, 1, 2]).unwrap();
    replace_with_copy(&cluster.local.data_dir(0), &copy);
    [0, 1].into_iter().for_each(&reboot);
    until_serving(&cluster).await;
    assert_holds_exactly(&cluster, &acknowledged).await;

    // Only nodes 0 and 1 have this write. Node 0 forgets it, and node 1 stays away.
    cluster.run("put 1/1/later x").succeeds();
    cluster.local.kill(&[0, 1]).unwrap();
    replace_with_copy(&copy, &cluster.local.data_dir(0));
    [0, 2].into_iter().for_each(&reboot);
    until("status sees the loss", || cluster.run("status").stdout.contains("--accept-loss")).await;
    cluster.run("get 1/1/later --timeout 2s").fails(3, "refused");
    reboot(1);
    until("the write is back", || cluster.run("get 1/1/later").stdout.trim() == "x").await;
}

/// With so many electors, the nodes share their rounds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_power_cut_a_dead_machine_holds_up_only_its_own_groups() {
    let cluster = Cluster::up(18, SMALL_NODES);
    let reboot = rebooter(&cluster).await;
    cluster.run("put hello world").succeeds();
    cluster.local.kill(&Vec::from_iter(0..18)).unwrap();

    (0..9).for_each(&reboot);
    let says_why = |said: String| said.contains("only 9 of 18 did (waiting for: ");
    until("a refusal says why", || says_why(cluster.run("get hello --timeout 2s").stderr)).await;
    until("a log says why", || cluster.local.end_of_log(0, 50).contains("awaiting_machines")).await;
    reboot(9);
    until("a majority serves", || cluster.run("get hello").stdout.trim_end() == "world").await;
    (10..17).for_each(&reboot);
    until("only six groups wait", || cluster.status()["groups_unavailable"] == 6).await;
}

/// Kills every founder, and starts them again without the marks that they had for `cluster`.
fn cut_power(founders: &Cluster, cluster: ClusterId) {
    founders.local.kill(&[0, 1, 2]).unwrap();
    let marks = (1..=3).filter_map(|machine| rightlink_disk::mark_path(cluster, MachineId(machine)));
    marks.for_each(|mark| drop(fs::remove_file(mark)));
    (0..3).for_each(|node| drop(founders.local.start(&[node]).unwrap()));
}

/// Returns the cluster for which a node has a data folder.
fn cluster_on_disk(founders: &Cluster, node: usize) -> Option<ClusterId> {
    let mut entries = fs::read_dir(founders.local.data_dir(node)).unwrap();
    entries.find_map(|entry| {
        let name = entry.unwrap().file_name().into_string().unwrap();
        Some(ClusterId(u64::from_str_radix(name.strip_prefix("data-")?.split('-').next()?, 16).unwrap()))
    })
}

#[tokio::test]
async fn founders_that_lose_power_as_soon_as_one_is_a_member_need_no_operator() {
    let founders = Cluster::waiting(3);
    let init = Node(founders.command("init").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let deadline = Instant::now() + PATIENCE;
    let first = loop {
        assert!(Instant::now() < deadline, "no machine became a member");
        let is_member = |&node: &usize| founders.local.data_dir(node).join("identity").exists();
        if let Some(cluster) = (0..3).filter(is_member).find_map(|node| cluster_on_disk(&founders, node)) {
            break cluster;
        }
    };
    drop(init);
    cut_power(&founders, first);
    until("a put is served", || founders.run("put parcel scanned --timeout 2s").code == Some(0)).await;
    until("all is well", || founders.run("status").stdout.contains("All is well.")).await;
}

#[tokio::test]
async fn founders_that_lose_power_before_any_is_a_member_can_found_another_cluster() {
    let (founders, abandoned) = (Cluster::waiting(3), ClusterId(rand::random()));
    let applicant =
        |address: String| Applicant { address: address.into(), zone: String::new(), start: Start(1) };
    let applicants: Vec<_> = founders.local.addresses().into_iter().map(applicant).collect();
    let draft = AdminRequest::Draft(Box::new(Roster::found(abandoned, Default::default(), &applicants)));
    for node in 0..3 {
        rightlink_client::admin(&founders.local.address(node), draft.clone(), PATIENCE, None).await.unwrap();
        assert_eq!(cluster_on_disk(&founders, node), Some(abandoned));
    }
    cut_power(&founders, abandoned);
    until("it is founded", || founders.run("init").code == Some(0)).await;
    for node in 0..3 {
        assert_eq!(
            fs::read_dir(founders.local.data_dir(node)).unwrap().count(),
            1 + shards() as usize,
            "an identity, and a folder for each shard"
        );
        assert_ne!(cluster_on_disk(&founders, node), Some(abandoned));
    }
}

/// Each founder's only seed is itself under another name, so only their drafts lead the other two to the first one's cluster.
#[tokio::test]
async fn founders_follow_a_caller_from_the_cluster_of_their_drafts_with_no_operator() {
    let (founders, id) = (Cluster::waiting(3), ClusterId(rand::random()));
    let local = &founders.local;
    let start = |node: usize| {
        let (address, mut command) = (local.address(node), Command::new(BINARY));
        let seed = address.replace("127.0.0.1", "localhost");
        command.args(["node", "--cache-mb", "8", "--listen", &address, "--join", &seed]);
        command.arg("--dir").arg(local.data_dir(node)).arg("--watermark-dir").arg(local.watermark_dir(node));
        Node(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let status_with = async |words: &str| {
        let status = async || Some(founders.run("status").stdout).filter(|status| status.contains(words));
        eventually(&format!("status says `{words}`"), status).await
    };
    local.kill(&[0, 1, 2]).unwrap();
    let (nodes, mut applicants) = ([0, 1, 2].map(start), Vec::new());
    let admin =
        async |node, request| rightlink_client::admin(&local.address(node), request, PATIENCE, None).await;
    for node in 0..3 {
        let reply = eventually("it answers", async || admin(node, AdminRequest::Roster).await.ok()).await;
        let AdminReply::Waiting(mut listed) = reply else { panic!("{reply:?}") };
        applicants.push(listed.remove(0));
    }
    let ask = async |node, request: fn(Box<Roster>) -> AdminRequest, cluster| {
        admin(node, request(Box::new(Roster::found(cluster, Default::default(), &applicants))))
            .await
            .unwrap();
    };
    ask(0, AdminRequest::Draft, id).await;
    ask(0, AdminRequest::Found, id).await;

    // A draft for another cluster does not make up for a lost disk.
    for node in [1, 2] {
        ask(node, AdminRequest::Draft, ClusterId(!id.0)).await;
    }
    assert!(status_with("rightlink fork").await.contains("Running with a lost disk"));

    let [member, others @ ..] = nodes;
    drop(member);
    for node in [1, 2] {
        ask(node, AdminRequest::Draft, id).await;
    }
    drop(others);
    let marks = (1..=3).filter_map(|machine| rightlink_disk::mark_path(id, MachineId(machine)));
    marks.for_each(|mark| drop(fs::remove_file(mark)));
    let _founders = [0, 1, 2].map(start);
    until("a put is served", || founders.run("put parcel scanned --timeout 2s").code == Some(0)).await;
    status_with("All is well.").await;
}

/// Kills the node when the test ends.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A cluster of one has no other witness, so it serves after a reboot only if it has kept a watermark.
#[tokio::test]
async fn a_node_keeps_a_watermark_in_the_users_state_directory_unless_it_is_told_otherwise() {
    let (home, ports) = (tempfile::tempdir().unwrap(), rightlink_local::lease_ports(1).unwrap());
    let address = format!("127.0.0.1:{}", ports.base());
    let start = || {
        let mut node = Command::new(BINARY);
        node.args(["node", "--cache-mb", "8", "--listen", &address, "--dir"]).arg(home.path().join("data"));
        Node(
            node.env("HOME", home.path()).env_remove("XDG_STATE_HOME").stderr(Stdio::null()).spawn().unwrap(),
        )
    };
    let ask = |words: &str| rightlink(&format!("{words} --cluster {address}"));
    let mut node = start();
    until("it is founded", || ask("init").code == Some(0)).await;
    ask("put parcel scanned").succeeds();
    let id =
        ClusterId(u64::from_str_radix(ask("status --json").json()["cluster"].as_str().unwrap(), 16).unwrap());
    let stop = |node| {
        drop::<Node>(node);
        rightlink_disk::mark_path(id, MachineId(1)).into_iter().try_for_each(fs::remove_file).unwrap();
    };
    stop(node);

    // For one start, every call that names the watermark's directory fails.
    let (state, aside) = (home.path().join(".local/state/rightlink"), home.path().join("aside"));
    fs::rename(&state, &aside).and_then(|()| std::os::unix::fs::symlink(&state, &state)).unwrap();
    node = start();
    let exit = eventually("the start fails", async || node.0.try_wait().unwrap()).await;
    assert!(!exit.success());
    fs::remove_file(&state).and_then(|()| fs::rename(&aside, &state)).unwrap();
    node = start();
    until("it serves", || ask("get parcel").stdout.trim() == "scanned").await;

    stop(node);
    fs::remove_file(rightlink_disk::watermark_path(&state, id, MachineId(1))).unwrap();
    node = start();
    let vouch = format!("vouch {address} --cluster-id {id}");
    until("status says why it waits", || ask("status").stdout.contains("No watermark fits the disk")).await;
    rightlink(&vouch).fails(3, "has no watermark that fits it");
    ask("get parcel --timeout 2s").fails(3, "refused");
    stop(node);
}

#[test]
fn a_watermark_inside_the_data_directory_is_refused() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), rightlink_local::lease_ports(1).unwrap());
    let (path, port) = (dir.path().display(), ports.base());
    rightlink(&format!("node --dir {path}/d --watermark-dir {path}/d/w --listen 127.0.0.1:{port}"))
        .fails(2, "inside the data directory");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_makes_its_removed_mark_again() {
    let cluster = Cluster::up(3, SMALL_NODES);
    let marks = [1, 2, 3].map(|machine| rightlink_disk::mark_path(cluster.id(), MachineId(machine)).unwrap());
    marks.iter().try_for_each(fs::remove_file).unwrap();
    // A mark is made, locked and written, in that order.
    until("the marks are back", || marks.iter().all(|mark| mark.metadata().is_ok_and(|it| it.len() > 0)))
        .await;
    assert!(fs::File::open(&marks[0]).unwrap().try_lock().is_err(), "a second process could take the mark");
    cluster.local.kill(&[2]).unwrap();
    cluster.local.stop(&[1]).unwrap();
    cluster.local_command("start --node 1").succeeds();
    until_serving(&cluster).await;
}
