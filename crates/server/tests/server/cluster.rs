//! Three servers as one cluster.

use std::fs;

use bytes::Bytes;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Roster;
use rightlink_server::Options;
use rightlink_wire::{FailureKind, Op, Outcome, Write};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

/// Only the first is told to found it. The others learn of it when they next ask to join.
fn three_nodes() -> (TempDir, [Node; 3]) {
    let root = tempdir().unwrap();
    let first = Node::with_io_threads(options(&root.path().join("0")), 0);
    let [second, third] =
        [1, 2].map(|n| Node::with_io_threads(joining(&root.path().join(n.to_string()), first.address()), n));
    let founders = eventually("all have applied", || Some(first.applicants()).filter(|all| all.len() == 3));
    assert_eq!(first.connect().admin(&AdminRequest::Found(new_roster(&founders))), Ok(AdminReply::Done));
    (root, [first, second, third])
}

fn served(node: &Node, op: Op) -> Outcome {
    eventually("the request is served", || match node.connect().ask(op.clone()) {
        Outcome::Failed(failure) if failure.kind != FailureKind::Invalid => None,
        outcome => Some(outcome),
    })
}

fn put(node: &Node, key: &'static str) {
    let write = Write::Put { key: key.into(), value: key.into() };
    assert_eq!(served(node, Op::Write { id: None, write }), Outcome::Written);
}

fn assert_has(node: &Node, key: &'static str) {
    assert_eq!(served(node, Op::Get { key: key.into() }), Outcome::Value(Some(Bytes::from(key))));
}

#[test]
fn writes_outlive_each_stop_and_a_restart_of_all() {
    let (_root, mut nodes) = three_nodes();
    for key in ["a", "b", "c"] {
        let [first, second, third] = nodes;
        put(&first, "early");
        let options = first.stop();
        put(&second, key);
        assert_has(&third, key);
        nodes = [second, third, Node::start(options)];
        assert_has(&nodes[2], key);
    }
    for node in nodes.map(Node::stop).map(Node::start).iter() {
        ["early", "a", "b", "c"].into_iter().for_each(|key| assert_has(node, key));
    }
}

#[test]
fn a_wiped_machine_with_no_seeds_finds_its_way_back() {
    let (_root, [first, second, third]) = three_nodes();
    [&first, &second, &third].into_iter().for_each(|node| put(node, "kept"));
    let options = first.stop();
    fs::remove_dir_all(&options.dir).unwrap();
    assert_has(&Node::start(options), "kept");
}

#[test]
fn founding_again_is_harmless_and_founding_another_cluster_is_refused() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let founders = node.applicants();
    let found = AdminRequest::Found(new_roster(&founders));
    assert_eq!(node.connect().admin(&found), Ok(AdminReply::Done));
    assert_eq!(node.connect().admin(&found), Ok(AdminReply::Done));
    let refusal = node.connect().admin(&AdminRequest::Found(new_roster(&founders))).unwrap_err();
    assert_eq!(refusal.kind, FailureKind::Invalid);
}

/// After a recovery the cluster may have moved, and left nobody at the addresses that an old member knows.
#[test]
fn a_restarted_machine_takes_a_newer_roster_from_a_seed_that_its_own_does_not_list() {
    let roster_of = |node: &Node| match node.connect().admin(&AdminRequest::Roster) {
        Ok(AdminReply::Roster(roster)) => roster,
        other => panic!("it is no member: {other:?}"),
    };
    let (_root, nodes) = three_nodes();
    put(&nodes[0], "kept");
    let mut newer = roster_of(&nodes[0]);
    // The cluster may make more editions before it stops. Only a later era, as after a recovery, follows them all.
    newer.edition += 1 << 40;
    assert_eq!(Roster::era_of(newer.edition), 1);
    let [mut options, ..] = nodes.map(Node::stop);
    options.join = vec![stand_in_member(newer.clone())];
    let node = Node::start(options);
    eventually("it has the seed's roster", || (roster_of(&node).edition == newer.edition).then_some(()));
}

/// Its disk may be an image from before the cluster grew in format 7. If it was drained since, no machine will ever call it.
#[test]
fn a_machine_that_is_alone_asks_its_seeds_and_stands_aside_if_they_know_better() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    node.found_alone();
    put(&node, "old");
    let Ok(AdminReply::Roster(mut later)) = node.connect().admin(&AdminRequest::Roster) else {
        panic!("it is no member")
    };
    let (seed, (_, mut entry)) = (free_address(), later.machines.pop_first().unwrap());
    entry.address = seed.as_str().into();
    later.machines.insert(MachineId(2), entry);
    later.edition += 1000;

    let node = Node::start(Options { join: vec![stand_in_member_at(seed, later)], ..node.stop() });
    eventually("it stands aside", || match node.connect().ask(Op::Get { key: "old".into() }) {
        Outcome::Failed(failure) => failure.message.contains("stood aside").then_some(()),
        _ => None,
    });
}

/// Nobody calls it afterwards, so a kill at any later moment must leave a directory that the next start erases (bug 85).
#[test]
fn a_drained_machine_has_begun_its_erasure_when_its_farewell_is_heard() {
    let (root, nodes) = three_nodes();
    let dir = root.path().join("3");
    let drained = Node::start(joining(&dir, nodes[0].address()));
    let roster = || match nodes[0].connect().admin(&AdminRequest::Roster) {
        Ok(AdminReply::Roster(roster)) => Some(roster),
        _ => None,
    };
    let id = eventually("it has joined", || drained.cluster().and(roster()?.machine_at(drained.address())));
    eventually("the drain has begun", || {
        nodes.iter().find_map(|node| node.connect().admin(&AdminRequest::Drain(id)).ok())
    });
    eventually("it has said farewell", || {
        roster().filter(|roster| roster.has_removed_machine(id) && roster.untold.is_empty())
    });
    let has_note = fs::read_dir(&dir)
        .unwrap()
        .any(|entry| entry.unwrap().path().extension() == Some("drained".as_ref()));
    assert!(has_note || !dir.join("identity").exists());
}
