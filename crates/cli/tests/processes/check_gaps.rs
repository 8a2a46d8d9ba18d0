//! `check` says what it could not read, and reads all the rest, however large it is.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminReply, AdminRequest, ContentsReport, Move};
use rightlink_protocol::{Index, codec};
use rightlink_tree::{Fences, GroupId, Level};
use rightlink_wire::{FailureKind, Outcome, Response};

use crate::late_writes::pass_greeting;
use crate::support::*;

/// Runs `check` through relays, which pass every answer of this node to `spoil`. Returns its run, and the name that it
/// has for the node.
fn check_with(
    cluster: &Cluster,
    node: usize,
    flags: &str,
    spoil: fn(AdminReply) -> Outcome,
) -> (Ran, String) {
    let machines = cluster.local.addresses();
    let listeners: Vec<_> = machines.iter().map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let relays: Vec<_> =
        listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
    let names: Arc<Vec<_>> = Arc::new(machines.into_iter().zip(relays.clone()).collect());
    for (index, listener) in listeners.into_iter().enumerate() {
        let (names, spoil) = (names.clone(), if index == node { spoil } else { Outcome::from });
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let (names, machine) = (names.clone(), TcpStream::connect(&names[index].0).unwrap());
                let (mut from, mut to) = (caller.try_clone().unwrap(), machine.try_clone().unwrap());
                thread::spawn(move || {
                    pass_greeting(&mut from, &mut to).and_then(|()| io::copy(&mut from, &mut to))
                });
                thread::spawn(move || relay_answers(machine, caller, &names, spoil));
            }
        });
    }
    (cluster.run(&format!("check {flags} --cluster {}", relays[0])), relays[node].clone())
}

/// `names` pairs each machine with its relay. The roster is made to list the relays, so that `check` calls those.
fn relay_answers(
    mut machine: TcpStream,
    mut caller: TcpStream,
    names: &[(String, String)],
    spoil: fn(AdminReply) -> Outcome,
) -> io::Result<()> {
    let mut is_greeted = false;
    loop {
        let mut length = [0; 4];
        machine.read_exact(&mut length)?;
        let mut payload = vec![0; u32::from_be_bytes(length) as usize];
        machine.read_exact(&mut payload)?;
        let mut frame = [&length[..], &payload].concat();
        if std::mem::replace(&mut is_greeted, true)
            && let Ok(Response { id, outcome: Outcome::Admin(reply), .. }) = Response::decode(payload.into())
        {
            let mut reply = codec::decode(&reply).unwrap();
            if let AdminReply::Roster(roster) = &mut reply {
                for entry in roster.machines.values_mut() {
                    let (real, relay) = names.iter().find(|(real, _)| real == entry.node()).unwrap();
                    entry.address = entry.address.replace(real, relay).into();
                }
            }
            frame.clear();
            Response::plain(id, spoil(reply)).encode_frame(&mut frame);
        }
        caller.write_all(&frame)?;
    }
}

#[tokio::test]
async fn a_check_reports_damage_on_any_replica_and_copies_that_it_could_not_read() {
    let cluster = Cluster::up(3, "--leaf-records 4");
    put_all(&cluster.client().await, &(0..20).map(|_| (key(1), "v".into())).collect()).await;
    cluster.converged().await;
    assert_eq!(check_with(&cluster, 0, "--json --settle 60s", Outcome::from).0.json()["complete"], true);

    let damage = |mut reply| {
        if let AdminReply::Summary { summary, .. } = &mut reply {
            summary.irregular =
                summary.stretches.iter().map(|stretch| stretch.facts.run.fences.clone()).collect();
        }
        if let AdminReply::Nodes { nodes, .. } = &mut reply {
            let leaves = nodes.iter_mut().filter(|node| node.fact.level.0 == 0);
            leaves.for_each(|leaf| leaf.contents = ContentsReport::Unreadable);
        }
        Outcome::from(reply)
    };
    for node in 0..3 {
        let (ran, name) = check_with(&cluster, node, "--json --settle 0s", damage);
        let report = ran.fails(1, "the check failed").json();
        assert!(report["ok"] == false && report["complete"] == false, "{report}");
        assert!(report["problems"].to_string().contains(&format!("of group 1 on {name}.")), "{report}");
    }

    let withhold = |reply| match reply {
        AdminReply::RunDigests(_) => Outcome::failed(FailureKind::Overloaded, "not now"),
        reply => reply.into(),
    };
    assert_eq!(check_with(&cluster, 1, "--json --settle 60s", withhold).0.json()["complete"], false);
    let (ran, name) = check_with(&cluster, 1, "--settle 60s", withhold);
    let text = ran.succeeds();
    assert!(
        text.contains(&format!("interior nodes on {name}.")) && !text.contains("The tree is sound."),
        "{text}"
    );
}

#[tokio::test]
async fn a_check_is_not_complete_while_a_replica_has_none_of_the_records() {
    let cluster = Cluster::up(3, "--leaf-records 4");
    put_all(&cluster.client().await, &(0..20).map(|_| (key(1), "v".into())).collect()).await;
    cluster.converged().await;
    let empty = |reply| match reply {
        AdminReply::Nodes { .. } => AdminReply::Nodes { applied: Index(0), nodes: vec![], next: None }.into(),
        AdminReply::Summary { .. } => {
            AdminReply::Summary { applied: Index(0), summary: Default::default(), next: None }.into()
        }
        reply => Outcome::from(reply),
    };
    for node in 0..3 {
        let (ran, name) = check_with(&cluster, node, "--json --settle 0s", empty);
        let report = ran.json();
        assert!(report["complete"] == false && report["unverified"].to_string().contains(&name), "{report}");
    }
}

/// After a drain, some groups are still taking in new members. Each refuses at first, while it installs its copy.
#[tokio::test]
async fn a_check_asks_a_replica_again_that_was_not_ready() {
    static HAS_REFUSED: AtomicBool = AtomicBool::new(false);
    let cluster = Cluster::up(3, "--leaf-records 4");
    put_all(&cluster.client().await, &(0..20).map(|_| (key(1), "v".into())).collect()).await;
    cluster.converged().await;
    let refuse_once = |reply| match reply {
        AdminReply::Summary { .. } | AdminReply::Nodes { .. } if !HAS_REFUSED.swap(true, SeqCst) => {
            Outcome::failed(FailureKind::Busy, "the machine is installing a new copy of the group")
        }
        reply => reply.into(),
    };
    let report = check_with(&cluster, 1, "--json --settle 60s", refuse_once).0.json();
    assert!(HAS_REFUSED.load(SeqCst) && report["complete"] == true, "{report}");
}

#[tokio::test]
async fn a_check_finds_a_replica_whose_records_differ() {
    let cluster = Cluster::up(3, "--leaf-records 4");
    put_all(&cluster.client().await, &(0..20).map(|_| (key(1), "v".into())).collect()).await;
    cluster.converged().await;
    let alter = |mut reply| {
        if let AdminReply::Summary { summary, .. } = &mut reply {
            summary.stretches.iter_mut().for_each(|stretch| stretch.digest ^= 1);
        }
        if let AdminReply::Nodes { nodes, .. } = &mut reply {
            for node in nodes {
                if let ContentsReport::Leaf { digest, .. } = &mut node.contents {
                    *digest ^= 1;
                }
            }
        }
        Outcome::from(reply)
    };
    for node in 0..3 {
        let report =
            check_with(&cluster, node, "--json --settle 60s", alter).0.fails(1, "the check failed").json();
        assert!(report["problems"].to_string().contains("differ on this node"), "{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leaves_that_move_during_a_check_are_each_counted_once() {
    const KEYS: u64 = 600;
    let cluster = Cluster::up(3, "--leaf-records 2 --fanout 8");
    let (client, key) = (cluster.client().await, |n: u64| Bytes::from(format!("{n:04}")));
    put_all(&client, &(0..KEYS).map(|n| (key(n), Bytes::new())).collect()).await;
    cluster.converged().await;
    let mover = tokio::spawn(async move {
        for n in 0u64.. {
            let (key, to) = (key(n * 37 % KEYS), GroupId(1 + n as u32 % 5));
            let wish = Move { level: Level(u8::from(n % 7 == 0)), key: key[..].into(), neighbours: 2, to };
            let leader = client.locate(key).await.unwrap().route.leader;
            _ = client.admin(&leader, AdminRequest::Move(wish)).await;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    });
    let before = cluster.counter("handoffs");
    until("many leaves have moved", || {
        assert_eq!(cluster.check()["records"], KEYS);
        cluster.counter("handoffs") > before + 60
    })
    .await;
    mover.abort();
}

#[tokio::test]
async fn a_check_finds_stale_copies_beyond_their_first_frame() {
    const KEYS: u64 = 1200;
    let cluster = Cluster::up(6, "--leaf-records 2");
    cluster.run("hold balance 1h").succeeds();
    let client = cluster.client().await;
    let key = |n: u64| Bytes::from([&[b'k'; 1016][..], &n.to_be_bytes()].concat());
    put_all(&client, &(0..KEYS).map(|n| (key(n), Bytes::new())).collect()).await;

    // Copies consist of runs. Leaves that alternate between two groups make about 600 runs, each with two fences of 1 KiB.
    let (leader, to) = (client.locate(key(0)).await.unwrap().route.leader, GroupId(2));
    let mut waiting: Vec<_> = (2..KEYS - 4).step_by(4).collect();
    eventually("the leaves alternate", async || {
        for n in std::mem::take(&mut waiting) {
            let located = client.locate(key(n)).await.unwrap();
            let leaf = &located.path.last().unwrap().fences;
            let has_split = !leaf.contains(&key(n - 2)) && !leaf.contains(&key(n + 2));
            if located.route.group != to {
                waiting.push(n);
                if has_split {
                    let wish = Move { level: Level::LEAF, key: key(n)[..].into(), neighbours: 0, to };
                    _ = client.admin(&located.route.leader, AdminRequest::Move(wish)).await;
                }
            }
        }
        waiting.is_empty().then_some(())
    })
    .await;
    cluster.converged().await;
    let (last, request) = (key(KEYS - 1), AdminRequest::Copies { level: Level(1), keys: Fences::all() });
    let first_frame = client.admin(&leader, request).await.unwrap();
    assert!(matches!(first_frame, AdminReply::Copies { next: Some(next), .. } if next[..] < last[..]));

    cluster.run("hold relays 1h").succeeds();
    cluster.move_leaf_apart(&last).await;
    let report = cluster.check();
    assert!(report["complete"] == true && report["stale_copies"] != 0, "{report:#}");
}
