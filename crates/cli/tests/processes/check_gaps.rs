//! `check` says what it could not read. Here it reaches each machine through a relay that spoils some answers.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use rightlink_protocol::admin::{AdminReply, ContentsReport};
use rightlink_protocol::codec;
use rightlink_wire::{FailureKind, Outcome, Response};

use crate::support::*;

/// Runs `check`, passing every answer of this node to `spoil`. Returns its run, and the name that it has for the node.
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
                thread::spawn(move || io::copy(&mut from, &mut to));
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
                    entry.address =
                        names.iter().find(|(real, _)| **real == *entry.address).unwrap().1[..].into();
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
        AdminReply::Copies { .. } => Outcome::failed(FailureKind::Overloaded, "not now"),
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
