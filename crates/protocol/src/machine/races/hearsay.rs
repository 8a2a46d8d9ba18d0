//! A write whose id a proxy has used is confirmed only if it is stored.

use bytes::Bytes;
use rightlink_tree::RowsBuilder;
use rightlink_wire::{
    Caller, Condition, Conditional, FailureKind, Fill, Nonce, Op, Outcome, SessionId, Stamp, Via, Write,
    WriteId,
};

use super::trio::Trio;
use crate::roster::Settings;
use crate::{Format, proxy_id};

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
    send_with(trio, Nonce::from(number), via, number, write)
}

/// Sends an even number to the leader, and has an odd one forwarded.
fn send_with(trio: &mut Trio, nonce: Nonce, via: Via, number: u64, write: Write) -> Outcome {
    let id = Some(WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 });
    let to = trio.roles()[number as usize % 2];
    trio.call_for(Caller { via, nonce, ..Caller::default() }, to, Op::Write { id, write })
}

/// Returns a cluster, and a write of each kind that would change it.
fn cluster_and_writes(format: Format) -> (Trio, [Write; 6]) {
    let (mut trio, mut rows) = (
        Trio::in_format(format, Settings { leaf_records: 4, ..Settings::default() }),
        RowsBuilder::default(),
    );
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
    let ((mut trio, writes), mut number) = (cluster_and_writes(Format::NEWEST), 10);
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
fn a_write_that_a_stolen_proxy_has_foreseen_but_for_its_nonce_and_undone_is_not_confirmed() {
    let (mut trio, mut numbers) = (Trio::new(), 1..);
    for (guess, nonce) in [(0, 9), (8, 9), (0, 0), (9, 0)].map(|(guess, nonce)| (guess.into(), nonce.into()))
    {
        for number in numbers.by_ref().take(2) {
            assert_eq!(send_with(&mut trio, guess, through("stolen"), number, put("a")), Outcome::Written);
            send(&mut trio, through("stolen"), 100 + number, Write::Delete { key: key("a") });
            let retry = send_with(&mut trio, nonce, Via::DIRECT, number, put("a"));
            assert!(matches!(retry, Outcome::Failed(failure) if failure.kind == FailureKind::Forgotten));
        }
    }
}

/// Format 9 keeps no nonce, so only this mark tells such a write from a retry.
#[test]
fn a_first_attempt_that_a_stolen_proxy_has_foreseen_and_undone_is_not_confirmed() {
    for format in [Format::V9, Format::NEWEST] {
        let mut trio = Trio::in_format(format, Settings::default());
        for (number, to) in (1..).zip(trio.roles()) {
            let stolen = send_with(&mut trio, Nonce::default(), through("stolen"), number, put("a"));
            assert_eq!(stolen, Outcome::Written);
            send(&mut trio, through("stolen"), 100 + number, Write::Delete { key: key("a") });
            let id = Some(WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 });
            let victim = Caller { is_first_attempt: true, ..Caller::default() };
            let outcome = trio.call_for(victim, to, Op::Write { id, write: put("a") });
            assert!(
                matches!(&outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Forgotten),
                "{outcome:?} at {to} in format {format}"
            );
        }
    }
}

#[test]
fn a_failed_condition_that_leaves_an_honest_proxy_gets_its_first_answer_although_it_now_holds() {
    let mut trio = Trio::new();
    let claim = || Write::PutIfAbsent { key: key("a"), value: "mine".into() };
    for number in [1, 2] {
        send(&mut trio, Via::DIRECT, 10 + number, put("a"));
        assert_eq!(send(&mut trio, through("lost"), number, claim()), Outcome::Kept);
        send(&mut trio, Via::DIRECT, 20 + number, Write::Delete { key: key("a") });
        assert_eq!(send(&mut trio, Via::DIRECT, number, claim()), Outcome::Kept);
        let of_another = send_with(&mut trio, 99.into(), Via::DIRECT, number, claim());
        assert!(matches!(of_another, Outcome::Failed(_)), "a thief's write passes for a failed claim");
    }
}

/// Even a thief that has the nonce must get every other part right.
#[test]
fn a_write_that_a_stolen_proxy_has_all_but_foreseen_and_undone_is_not_confirmed() {
    let mut trio = Trio::new();
    let guesses = [
        (Stamp(2), put("a")),
        (Stamp(1), put("aa")),
        (Stamp(1), Write::Put { key: key("a"), value: "other".into() }),
        (
            Stamp(1),
            Write::Conditional(Conditional::new(key("a"), Some("scanned".into()), Some(Condition::AddsOnly))),
        ),
    ];
    for (number, (stamp, write)) in (1..).zip(guesses) {
        let id = Some(WriteId { session: SessionId(7), number, stamp, settled_below: 1 });
        let thief = Caller { via: through("stolen"), nonce: number.into(), ..Caller::default() };
        let stolen = trio.call_for(thief, trio.roles()[0], Op::Write { id, write });
        assert!(matches!(stolen, Outcome::Written | Outcome::Revised(_)));
        // A second guess is a repeat, and must not count as applied.
        send(&mut trio, through("stolen"), number, put("a"));
        send(&mut trio, through("stolen"), 100 + number, Write::Delete { key: key("a") });
        assert!(
            matches!(send(&mut trio, Via::DIRECT, number, put("a")), Outcome::Failed(_)),
            "guess {number}"
        );
    }
}

#[test]
fn a_retry_that_leaves_an_honest_proxy_gets_the_first_answer_from_a_new_leader_after_its_keys_are_written_again()
 {
    for format in [Format::V9, Format::NEWEST] {
        let (mut trio, writes) = cluster_and_writes(format);
        let send_all = |trio: &mut Trio, via| {
            Vec::from_iter((10..).zip(writes.clone()).map(|(number, write)| send(trio, via, number, write)))
        };
        let first = send_all(&mut trio, through("lost"));
        assert!(
            !first.iter().any(|outcome| matches!(outcome, Outcome::Failed(_) | Outcome::Kept)),
            "{first:?}"
        );
        let deletes = ["d", "e", "f", "g"].map(|name| Write::Delete { key: key(name) });
        for (number, write) in (20..).zip([put("a"), put("b1")].into_iter().chain(deletes)) {
            assert_eq!(send(&mut trio, through("lost"), number, write), Outcome::Written);
        }
        let restarted = &trio.roles();
        for &id in restarted {
            trio.machine_mut(id).env.net.cx.limits.checkpoint_interval =
                std::time::Duration::from_millis(100);
        }
        trio.run_ms(500);
        trio.suspend(restarted[0]);
        trio.run_ms(3000);
        trio.resume(restarted[0]);
        restarted.iter().for_each(|&id| trio.restart(id));
        trio.run_ms(2000);
        assert_eq!(send_all(&mut trio, through("other")), first);
        assert_eq!(trio.call(trio.roles()[0], Op::Get { key: key("d") }), Outcome::Value(None));
    }
}

#[test]
fn a_retry_that_leaves_an_honest_proxy_gets_the_first_answer_even_from_a_leaf_on_disk() {
    let (mut trio, writes) = cluster_and_writes(Format::NEWEST);
    let unmet = Write::PutIfAbsent { key: key("d"), value: "other".into() };
    for (number, write) in (10..).zip(writes.into_iter().chain([unmet])) {
        for id in trio.roles() {
            trio.machine_mut(id).env.net.cx.limits.checkpoint_interval =
                std::time::Duration::from_millis(100);
        }
        let first = send(&mut trio, through("honest"), number, write.clone());
        trio.run_ms(500);
        trio.roles().into_iter().for_each(|id| trio.restart(id));
        trio.run_ms(2000);
        assert_eq!(send(&mut trio, Via::DIRECT, number, write), first);
    }
}
