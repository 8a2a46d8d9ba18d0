//! Shutting an identity out.

use std::time::{Duration, Instant};

use rightlink_gateway::proto::{GetRequest, PutRequest};
use rightlink_local::{Host, LocalCluster, Signal};
use rightlink_protocol::admin::{AdminRequest, Chore, Setting};
use rightlink_protocol::recovery::RecoveryRequest;
use rightlink_protocol::roster::{Applicant, FIRST_GROUP, Roster, Settings};
use rightlink_protocol::{MachineId, Start};
use rightlink_wire::{FailureKind, Hello, Outcome, PeerHello, Response};

use super::intruder::{Intruder, failure};
use super::{admin, cert, get, issue, log_of, put};
use crate::support::{BINARY, Cluster, Load, assert_holds_exactly, eventually, key, until};

/// Knocks without a pause from the moment at which the node starts, so as to find any gap.
fn assert_never_let_in(intruder: &Intruder) {
    loop {
        let refusal = intruder.connect().err().expect("it was let in").to_string();
        if refusal.contains("is revoked") {
            return;
        }
    }
}

/// Revokes a name while the third machine is silent. The others obey, and the command names that one.
fn revoke_without_the_third(cluster: &Cluster, name: &str) {
    // The third may have led the roster's group, and an election is no part of the command's two seconds.
    cluster.run("set max-hold 8d").succeeds();
    let complaint = format!("it may still be admitted by {}.", cluster.local.address(2));
    cluster.run(&format!("cert revoke {name} --timeout 2s")).fails(4, &complaint);
}

/// One of the two may be an image from before a revocation that the other has missed. To them that looks like this power cut.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bare_majority_that_has_rebooted_takes_a_word_only_from_its_own_certificates() {
    let cluster = Cluster::up(3, "--secure");
    let thief = Intruder::new(&cluster, 0, Some(&issue(&cluster, "stolen", "admin")));
    cluster.run("put hello world").succeeds();
    cluster.local.kill(&[0, 1, 2]).unwrap();
    let marks = (1..=3).filter_map(|machine| rightlink_disk::mark_path(cluster.id(), MachineId(machine)));
    marks.for_each(|mark| std::fs::remove_file(mark).unwrap());
    cluster.local.start(&[0, 2]).unwrap();
    let command = format!("vouch {} {}", cluster.local.address(0), cluster.local.address(2));
    until("status gives the command", || cluster.run("status").stdout.contains(&command)).await;

    let word = thief.connect().unwrap().call(&admin(&AdminRequest::Vouch)).unwrap();
    assert_eq!(failure(&word), Some(FailureKind::Unavailable));
    cluster.run(&command).fails(3, "its own certificate");
    assert!(cluster.run("status").stdout.contains("its own certificate"));
    let vouch = |node| {
        let own = cluster.local.authority_dir().join(format!("node-{node}"));
        cluster.run(&format!("vouch {} --tls {} --timeout 8s", cluster.local.address(node), own.display()))
    };
    vouch(0).fails(1, "your word stands");
    vouch(2).succeeds();
    until("they serve", || cluster.run("get hello").stdout.trim_end() == "world").await;
}

/// The cluster cannot tell a machine that is cut off from one that is dead, so only an operator can say that it is gone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_waits_for_a_machine_that_was_drained_while_it_was_silent() {
    let cluster = Cluster::up(5, "--secure");
    let [first, third, fourth, fifth] = [0, 2, 3, 4].map(|node| cluster.local.address(node));
    let run = |command: &str| cluster.run(&format!("{command} --cluster {first} --timeout 8s"));
    issue(&cluster, "stolen", "admin");
    assert!(cluster.local.signal(2, Signal::Pause));
    run(&format!("drain {third}")).succeeds();
    run("cert revoke stolen").fails(4, &format!("rightlink drain {third} --gone"));
    // A repeated drain is no such word, and nor is one that the machine belies.
    run(&format!("drain {third}")).fails(2, "not in the cluster");
    run(&format!("drain {fourth} --gone")).fails(3, "answers");

    cluster.local.kill(&[2]).unwrap();
    run(&format!("drain {third} --gone")).succeeds();
    cluster.local.kill(&[4]).unwrap();
    run(&format!("drain {fifth} --gone")).succeeds();
    run("cert revoke stolen").succeeds();
}

/// The other four are a quorum, but the fifth may be serving behind a partition (bug 45).
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_succeeds_only_once_every_machine_has_it() {
    let cluster = Cluster::up(5, "--secure");
    let mut line =
        Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "scanner:1"))).connect().unwrap();
    assert!(cluster.local.signal(2, Signal::Pause));
    revoke_without_the_third(&cluster, "stolen");
    assert!(cluster.local.signal(2, Signal::Resume));
    cluster.at_rest(5).await;
    cert(&cluster, "revoke stolen");
    assert!(line.is_hung_up_on());
}

/// A proxy goes by its last list for some seconds, and no machine knows whether it has the new one (bug 45).
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxy_that_has_missed_a_revocation_passes_nothing_on_once_the_command_has_succeeded() {
    let cluster = Cluster::up(3, "--secure");
    let mut proxy = cluster.proxy(0, Some(&issue(&cluster, "depot", "proxy:1 --host 127.0.0.1"))).await;
    let caller =
        Intruder::new(&cluster, 0, Some(&issue(&cluster, "stolen", "scanner:1"))).calling(proxy.address());
    let mut line = caller.connect().unwrap();
    assert_eq!(failure(&line.call(&get(&key(1))).unwrap()), None);
    assert!(proxy.signal(Signal::Pause));
    cert(&cluster, "revoke stolen");
    line.send(&put(&key(1), "late"), 1).unwrap();
    assert!(proxy.signal(Signal::Resume));
    while line.frame().is_ok() {}
    assert_holds_exactly(&cluster, &Default::default()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoking_ends_open_connections_everywhere_and_outlasts_restarts() {
    let cluster = Cluster::up(4, "--secure");
    let (stolen, other) = (issue(&cluster, "stolen", "scanner:1"), issue(&cluster, "other", "scanner:1"));
    let thieves = [0, 1, 2, 3].map(|node| Intruder::new(&cluster, node, Some(&stolen)));
    let mut lines: Vec<_> = thieves.iter().map(|thief| thief.connect().unwrap()).collect();
    let (web, lookup) =
        (thieves[1].connect_to_web().await.unwrap(), GetRequest { key: key(1), ..Default::default() });
    assert_eq!(web.call("Get", &lookup).await.unwrap().0, 0);
    let mut bystander = Intruder::new(&cluster, 1, Some(&other)).connect().unwrap();

    cert(&cluster, "revoke stolen");
    assert!(lines.iter_mut().all(|line| line.is_hung_up_on()));
    assert!(web.call("Get", &lookup).await.is_err());
    assert!(async { thieves[2].connect_to_web().await.ok()?.status_of("/livez").await.ok() }.await.is_none());
    assert!(bystander.call(&get(&key(1))).is_ok());
    assert_eq!(cert(&cluster, "revoked"), "stolen\n");

    cluster.local.kill(&[0, 1, 2, 3]).unwrap();
    cluster.local.start(&[0, 1, 2, 3]).unwrap();
    thieves.iter().for_each(assert_never_let_in);

    cluster.at_rest(4).await;
    cert(&cluster, "reinstate stolen");
    assert!(thieves.iter().all(|thief| thief.connect().is_ok()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_was_down_for_a_revocation_leaves_no_gap_when_it_returns() {
    let cluster = Cluster::up(3, "--secure");
    let thief = Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "admin")));
    cluster.local.kill(&[2]).unwrap();
    revoke_without_the_third(&cluster, "stolen");
    cluster.local.start(&[2]).unwrap();
    assert_never_let_in(&thief);
}

/// Its peers could come back at any moment, and a request that it had taken would reach them before their list reached it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_returns_alone_takes_no_request_for_records_by_its_old_list() {
    let cluster = Cluster::up(3, "--secure");
    let [scanner, proxy] = [("scanner", "scanner:1"), ("proxy", "proxy:1 --host 127.0.0.1")]
        .map(|(name, role)| Intruder::new(&cluster, 2, Some(&issue(&cluster, name, role))));
    cluster.local.kill(&[2]).unwrap();
    revoke_without_the_third(&cluster, "scanner");
    cluster.local.kill(&[0, 1]).unwrap();
    cluster.local.start(&[2]).unwrap();

    let mut line =
        eventually("it stops waiting for the roster's group", async || scanner.connect().ok()).await;
    let for_want_of_a_list = |response: Response| match response.outcome {
        Outcome::Failed(failure) => assert!(failure.message.contains("revoked"), "{failure:?}"),
        outcome => panic!("{outcome:?}"),
    };
    for_want_of_a_list(line.call(&get(&key(1))).unwrap());
    let put = PutRequest { key: key(1), value: "forged".into(), ..Default::default() };
    let response =
        scanner.connect_to_web().await.unwrap().begin("Put", &put, true).await.unwrap().await.unwrap();
    assert!(response.headers()["grpc-message"].to_str().unwrap().contains("revoked"), "{response:?}");
    // A proxy would let the scanner through to any machine by that list.
    let list = admin(&AdminRequest::Revocations { known: None });
    for_want_of_a_list(proxy.connect().unwrap().call(&list).unwrap());
    // An operator must be able to ask it what is wrong.
    let operator = Intruder::new(&cluster, 2, cluster.local.admin_dir().as_deref());
    assert_eq!(failure(&operator.connect().unwrap().call(&admin(&AdminRequest::Roster)).unwrap()), None);

    cluster.local.start(&[0, 1]).unwrap();
    let mut line = proxy.connect().unwrap();
    until("it serves", || failure(&line.call(&get(&key(1))).unwrap()).is_none()).await;
    assert_never_let_in(&scanner);
}

/// A machine's certificate is let in before the list has come, since the list comes from machines.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_machines_certificate_is_served_nothing_while_a_node_starts() {
    let cluster = Cluster::up(3, "--secure");
    let thief = Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "machine --host 127.0.0.1")));
    cluster.local.kill(&[2]).unwrap();
    revoke_without_the_third(&cluster, "stolen");
    let native = thief.clone();
    let native = std::thread::spawn(move || {
        loop {
            match native.connect().and_then(|mut line| line.call(&admin(&AdminRequest::Roster))) {
                Ok(response) => assert_eq!(failure(&response), Some(FailureKind::Denied)),
                Err(error) if error.to_string().contains("is revoked") => return,
                Err(_) => {}
            }
        }
    });
    cluster.local.start(&[2]).unwrap();
    while !native.is_finished() {
        assert!(async { thief.connect_to_web().await.ok()?.status_of("/none").await.ok() }.await.is_none());
    }
    native.join().unwrap();
}

/// A peer is believed in everything, so the thief could give the node a roster in which nobody is revoked.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_without_the_list_takes_a_key_for_a_peers_only_if_it_answers_at_its_address() {
    let cluster = Cluster::up(3, "--secure");
    let id = u64::from_str_radix(cluster.status()["cluster"].as_str().unwrap(), 16).unwrap();
    let stolen = issue(&cluster, "stolen", "machine --host 127.0.0.1");
    cluster.local.kill(&[2]).unwrap();
    revoke_without_the_third(&cluster, "stolen");
    cluster.local.kill(&[0, 1]).unwrap();
    cluster.local.start(&[2]).unwrap();
    let thief = Intruder::new(&cluster, 2, Some(&stolen));
    eventually("it listens", async || thief.connect().ok()).await;

    let greet = |caller: &Intruder, address: String| {
        let peer = PeerHello { from: 99, to: 3, address: address.into(), start: 1, checksum: None };
        caller.greet(Hello { peer: Some(peer), ..Hello::of_machine(Some(id)) }).map(drop)
    };
    // Nobody answers at the first address, and another name at the second.
    for node in [0, 2] {
        let refusal = greet(&thief, cluster.local.address(node)).unwrap_err().to_string();
        assert!(refusal.contains("did not find `stolen`"), "{refusal}");
    }
    // Rules 9 and 11: a machine whose number the disk does not know is heard.
    let honest = Intruder::new(&cluster, 2, Some(&cluster.local.authority_dir().join("node-2")));
    greet(&honest, cluster.local.address(2)).unwrap();

    cluster.local.kill(&[2]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(2)).unwrap();
    std::fs::remove_file(cluster.local.authority_dir().join("node-2/revoked.txt")).unwrap();
    cluster.local.start(&[2]).unwrap();
    eventually("it listens", async || thief.connect().ok()).await;
    let refusal = greet(&thief, cluster.local.address(0)).unwrap_err().to_string();
    assert!(refusal.contains("did not find `stolen`"), "{refusal}");
}

/// The node would pass such a request on under its own name, and the roster's leader could come back at any moment.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_change_of_the_roster_is_taken_by_a_list_that_its_leader_has_not_confirmed() {
    let cluster = Cluster::up(3, "--secure");
    let thief = Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "admin")));
    cluster.local.kill(&[2]).unwrap();
    revoke_without_the_third(&cluster, "stolen");
    cluster.local.kill(&[0, 1]).unwrap();
    cluster.local.start(&[2]).unwrap();

    let mut line = eventually("it stops waiting for the roster's group", async || thief.connect().ok()).await;
    let mut lacks_list_for = |request: &AdminRequest| {
        line.send(&admin(request), 1).unwrap();
        let outcome = Response::decode(line.frame().unwrap()).unwrap().outcome;
        matches!(outcome, Outcome::Failed(failure) if failure.message.contains("revoked"))
    };
    let changes = [AdminRequest::Set(Setting::Reinstate("stolen".into())), AdminRequest::Drain(MachineId(1))];
    let hold = AdminRequest::Hold(Chore::Posts, Duration::ZERO);
    assert!(changes.iter().chain([&hold]).all(&mut lacks_list_for));
    let discard = AdminRequest::Recover(RecoveryRequest::Discard(FIRST_GROUP));
    assert!([AdminRequest::Vouch, discard].iter().all(&mut lacks_list_for));
    assert!(!lacks_list_for(&AdminRequest::Status));

    // A machine that has lost its disk must get its number back without the roster's group.
    std::fs::remove_dir_all(cluster.local.data_dir(1)).unwrap();
    cluster.local.start(&[1]).unwrap();
    until("it is a member", || cluster.local.data_dir(1).join("identity").exists()).await;
}

/// It can know of no revocation, and the alert for a machine that is not ready needs its metrics.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_metrics_of_an_empty_node_show_no_more_than_its_handshake_and_readyz() {
    let cluster = Cluster::up(1, "--secure");
    let reader = Intruder::new(&cluster, 0, Some(&issue(&cluster, "reader", "reader")));
    cluster.local.kill(&[0]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(0)).unwrap();
    cluster.local.start(&[0]).unwrap();

    let page = eventually("it answers", async || {
        let request = http::Request::get("https://machine/metrics").body(()).unwrap();
        let mut sender = reader.connect_to_web().await.ok()?.0.ready().await.ok()?;
        let response = sender.send_request(request, true).ok()?.0.await.ok()?;
        response.status().is_success().then_some(response)?.into_body().data().await?.ok()
    })
    .await;
    let lines = std::str::from_utf8(&page).unwrap().lines().filter(|line| !line.starts_with('#'));
    let names: Vec<_> = lines.filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(names, ["rightlink_ready", "rightlink_certificate_expiry_seconds"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_to_a_node_on_a_new_disk_is_not_carried_into_the_cluster() {
    const UNAVAILABLE: &str = "14";
    let cluster = Cluster::up(3, "--secure");
    let thief = Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "scanner:1")));
    cert(&cluster, "revoke stolen");
    cluster.local.kill(&[0, 1, 2]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(2)).unwrap();
    std::fs::remove_file(cluster.local.authority_dir().join("node-2/revoked.txt")).unwrap();
    // Without the id, it would refuse every call for being in no cluster.
    let launcher = vec!["env".into(), format!("RIGHTLINK_CLUSTER_ID={}", cluster.id())];
    let hosts = vec![Host { ip: std::net::Ipv4Addr::LOCALHOST, launcher, zone: None }; 3];
    LocalCluster::open(cluster.dir(), BINARY.as_ref()).unwrap().on_hosts(hosts).start(&[2]).unwrap();

    let web = eventually("it lets callers in", async || thief.connect_to_web().await.ok()).await;
    let put = PutRequest { key: key(1), value: "forged".into(), ..Default::default() };
    let response = web.begin("Put", &put, true).await.unwrap().await.unwrap();
    assert_eq!(response.headers()["grpc-status"], UNAVAILABLE);
    // It was refused for want of a list, and not after trying until its time ran out.
    assert!(response.headers()["grpc-message"].to_str().unwrap().contains("revoked"), "{response:?}");
}

/// A node on a new disk takes any admin's roster, which may name the machines of a cluster that has revoked that admin.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founder_waits_for_the_rosters_leader_before_it_lets_callers_in() {
    let cluster = Cluster::up(3, "--secure");
    let thief = Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "admin")));
    cluster.local.kill(&[0, 1, 2]).unwrap();
    std::fs::remove_dir_all(cluster.local.data_dir(2)).unwrap();
    cluster.local.start(&[2]).unwrap();
    let mut line = eventually("it lets callers in", async || thief.connect().ok()).await;

    let founder = |node| Applicant {
        address: cluster.local.address(node).into(),
        zone: String::new(),
        start: Start(1),
    };
    let roster = Roster::found(cluster.id(), Settings::default(), &[0, 1, 2].map(founder));
    let began = Instant::now();
    assert_eq!(failure(&line.call(&admin(&AdminRequest::Found(Box::new(roster)))).unwrap()), None);
    eventually("it stops waiting", async || thief.connect().ok()).await;
    assert!(began.elapsed() > Duration::from_secs(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_machine_is_cut_off_and_replaced_under_load() {
    let cluster = Cluster::up(4, "--secure");
    cluster.run("set repair-after 1s").succeeds();
    let load = Load::start(&cluster, 8, 8).await;
    load.advance(300).await;
    // The machine itself may hear of that just before its peers hang up. If it does not, the command names it.
    let ran = cluster.run("cert revoke node-3 --timeout 10s");
    assert!(ran.stderr.contains("`node-3` is revoked"), "{}", ran.stderr);
    if ran.code != Some(0) {
        ran.fails(4, &format!("it may still be admitted by {}.", cluster.local.address(3)));
    }
    until("its peers refuse it", || log_of(&cluster, 3).contains("`node-3` (machine) is revoked")).await;
    let (address, others) = (cluster.local.address(3), cluster.local.address(0));
    eventually("no group counts on it", async || {
        let status = cluster.run(&format!("status --json --cluster {others}")).json();
        let groups = status["group_details"].as_array().unwrap();
        (!groups.iter().any(|group| group["replicas"].to_string().contains(&address))).then_some(())
    })
    .await;
    load.advance(300).await;
    assert_holds_exactly(&cluster, &load.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_that_restarts_without_a_dead_machine_lets_clients_in_and_keeps_the_revoked_out() {
    let cluster = Cluster::up(4, "--secure");
    let thief = Intruder::new(&cluster, 2, Some(&issue(&cluster, "stolen", "admin")));
    cluster.run("put hello world").succeeds();
    cluster.local.kill(&[2]).unwrap();
    revoke_without_the_third(&cluster, "stolen");
    cluster.local.kill(&[0, 1, 3]).unwrap();

    cluster.local.start(&[1, 2]).unwrap();
    assert_never_let_in(&thief);
    cluster.run("get hello").fails(3, "from a majority of the machines");
    cluster.local.start(&[3]).unwrap();
    until("they serve", || cluster.run("get hello").stdout.trim_end() == "world").await;
}
