//! A write whose id a proxy has used is confirmed only if it is stored.

use bytes::Bytes;
use rightlink_tree::RowsBuilder;
use rightlink_wire::{Conditional, FailureKind, Fill, Op, Outcome, SessionId, Stamp, Via, Write, WriteId};

use super::trio::Trio;
use crate::proxy_id;

fn key(name: &str) -> Bytes {
    [&17u32.to_be_bytes(), name.as_bytes()].concat().into()
}

fn put(name: &str) -> Write {
    Write::Put { key: key(name), value: "scanned".into() }
}

fn through(proxy: &str) -> Via {
    Via::DIRECT.through(proxy_id(proxy), true)
}

fn send(trio: &mut Trio, via: Via, number: u64, write: Write) -> Outcome {
    let id = Some(WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 });
    trio.call_via(via, trio.roles()[0], Op::Write { id, write })
}

/// Returns a cluster, and a write of each kind that would change it.
fn cluster_and_writes() -> (Trio, [Write; 6]) {
    let (mut trio, mut rows) = (Trio::new(), RowsBuilder::default());
    for (number, name) in [(1, "a"), (2, "b1")] {
        assert_eq!(send(&mut trio, Via::DIRECT, number, put(name)), Outcome::Written);
    }
    rows.push(&key("g"), b"scanned");
    let writes = [
        Write::Delete { key: key("a") },
        Write::Clear { from: key("b"), to: Some(key("c")) },
        put("d"),
        Write::PutIfAbsent { key: key("e"), value: "scanned".into() },
        Write::Conditional(Conditional::new(key("f"), Some("scanned".into()), None)),
        Write::Fill(Fill::new(rows.finish())),
    ];
    (trio, writes)
}

#[test]
fn a_write_whose_id_a_stolen_proxy_has_used_for_another_is_not_confirmed() {
    let ((mut trio, writes), mut number) = (cluster_and_writes(), 10);
    let decoys =
        [put("x"), Write::Reserve { key: key("x") }, Write::Clear { from: key("y"), to: Some(key("z")) }];
    for (thief, victim) in [
        (through("stolen"), Via::DIRECT),
        (through("stolen"), through("honest")),
        (through("stolen").through(proxy_id("honest"), true), through("honest")),
    ] {
        for (decoy, write) in decoys.iter().flat_map(|decoy| writes.iter().map(move |write| (decoy, write))) {
            number += 1;
            send(&mut trio, thief, number, decoy.clone());
            match send(&mut trio, victim, number, write.clone()) {
                Outcome::Failed(failure) => assert_eq!(failure.kind, FailureKind::Forgotten),
                // A group may decline any fill, whose sender then puts the rows one by one.
                outcome => assert!(
                    matches!((&outcome, write), (Outcome::Kept, Write::Fill(_))),
                    "{write:?}: {outcome:?}"
                ),
            }
        }
    }
}

#[test]
fn a_write_that_a_stolen_proxy_has_foreseen_and_undone_is_not_confirmed() {
    let mut trio = Trio::new();
    send(&mut trio, through("stolen"), 1, put("a"));
    send(&mut trio, through("stolen"), 2, Write::Delete { key: key("a") });
    assert!(matches!(send(&mut trio, Via::DIRECT, 1, put("a")), Outcome::Failed(_)));
}

#[test]
fn a_retry_that_leaves_an_honest_proxy_gets_the_first_answer_even_from_a_leaf_on_disk() {
    let (mut trio, writes) = cluster_and_writes();
    let unmet = Write::PutIfAbsent { key: key("d"), value: "other".into() };
    for (number, write) in (10..).zip(writes.into_iter().chain([unmet])) {
        for id in trio.roles() {
            trio.machine_mut(id).env.limits.checkpoint_interval = std::time::Duration::from_millis(100);
        }
        let first = send(&mut trio, through("honest"), number, write.clone());
        trio.run_ms(500);
        trio.roles().into_iter().for_each(|id| trio.restart(id));
        trio.run_ms(2000);
        assert_eq!(send(&mut trio, Via::DIRECT, number, write), first);
    }
}
