//! A fill stores all its rows or none, once, and never over a record.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Key, RowsBuilder};
use rightlink_wire::{Fill, Op, Outcome, Scan, SessionId, Stamp, Write, WriteId};

use super::trio::{FIRST_TIME_OF_DAY, Trio};
use crate::base::raft::Kind;
use crate::roster::Settings;
use crate::{ClockReading, MachineId, Retention};

fn fill<K: AsRef<[u8]>>(number: u64, keys: impl IntoIterator<Item = K>) -> Op {
    let mut rows = RowsBuilder::default();
    keys.into_iter().for_each(|key| rows.push(key.as_ref(), b"filled"));
    let id = WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 };
    Op::Write { id: Some(id), write: Write::Fill(Fill::new(rows.finish())) }
}

fn write(write: Write) -> Op {
    Op::Write { id: None, write }
}

fn put(key: &'static str) -> Op {
    write(Write::Put { key: key.into(), value: "put".into() })
}

/// Returns each record as `key=value`.
fn records(trio: &mut Trio, machine: MachineId) -> String {
    let scan = Scan { from: Bytes::new(), to: None, reverse: false, max_rows: 0, max_bytes: 0 };
    let Outcome::Page(page) = trio.call(machine, Op::Scan(scan)) else { panic!("the scan failed") };
    let show = |(key, value): (&[u8], &[u8])| format!("{}={}", key.escape_ascii(), value.escape_ascii());
    page.rows.iter().map(show).collect::<Vec<_>>().join(" ")
}

/// Sends `second` while `first` is in the log and not applied, and returns their outcomes.
fn race(trio: &mut Trio, first: Op, second: Op) -> [Outcome; 2] {
    let [leader, ..] = trio.roles();
    trio.hold(|packet| packet.is(Kind::AppendReply));
    let first = trio.submit(leader, first);
    trio.run_until_sent(|packet| packet.is(Kind::AppendReply));
    let second = trio.submit(leader, second);
    trio.run_ms(5);
    trio.hold(|_| false);
    [trio.wait(first), trio.wait(second)]
}

#[test]
fn a_fill_is_stored_only_where_no_key_has_a_record_and_outlasts_a_restart() {
    let mut trio = Trio::with(Settings::default());
    let [leader, follower, _] = trio.roles();
    assert_eq!(trio.call(leader, put("c")), Outcome::Written);
    for (number, keys) in (1..).zip([["a", "c"], ["b", "d"], ["c", "d"]]) {
        assert_eq!(trio.call(leader, fill(number, keys)), Outcome::Kept);
    }
    assert_eq!(trio.call(follower, fill(4, ["a", "b"])), Outcome::Written);
    trio.roles().into_iter().for_each(|machine| trio.restart(machine));
    trio.run_ms(3000);
    assert_eq!(records(&mut trio, leader), "a=filled b=filled c=put");
}

#[test]
fn a_retry_gets_the_first_answer_and_brings_no_record_back() {
    let mut trio = Trio::new();
    assert_eq!(
        race(&mut trio, fill(1, ["a", "b"]), fill(1, ["a", "b"])),
        [Outcome::Written, Outcome::Written]
    );
    let [leader, ..] = trio.roles();
    trio.call(leader, write(Write::Clear { from: Bytes::new(), to: None }));
    assert_eq!(trio.call(leader, fill(1, ["a", "b"])), Outcome::Written);
    assert_eq!(records(&mut trio, leader), "");
}

#[test]
fn a_fill_gives_way_to_a_put_or_a_fill_that_is_in_the_log_and_not_yet_applied() {
    let mut trio = Trio::with(Settings::default());
    assert_eq!(race(&mut trio, put("b"), fill(1, ["a", "b", "c"])), [Outcome::Written, Outcome::Kept]);
    assert_eq!(race(&mut trio, fill(2, ["e", "g"]), fill(3, ["d", "g"])), [Outcome::Written, Outcome::Kept]);
    let late = write(Write::PutIfAbsent { key: "i".into(), value: "late".into() });
    assert_eq!(race(&mut trio, fill(4, ["h", "i"]), late), [Outcome::Written, Outcome::Kept]);
    let [leader, ..] = trio.roles();
    assert_eq!(records(&mut trio, leader), "b=put e=filled g=filled h=filled i=filled");
}

#[test]
fn a_fill_is_not_declined_for_a_record_that_an_earlier_delete_is_about_to_remove() {
    let mut trio = Trio::with(Settings::default());
    trio.call(trio.roles()[0], put("b"));
    let delete = write(Write::Delete { key: "b".into() });
    assert_eq!(race(&mut trio, delete, fill(1, ["a", "b", "c"])), [Outcome::Written, Outcome::Written]);
}

#[test]
fn a_fill_whose_leaf_is_cut_before_it_is_applied_stores_nothing() {
    let mut trio = Trio::with(Settings::default());
    let cut = write(Write::Clear { from: "b".into(), to: Some(Key::after(b"b").into()) });
    assert_eq!(race(&mut trio, cut, fill(1, ["a", "c"]))[1], Outcome::Kept);
    let [leader, ..] = trio.roles();
    assert_eq!(records(&mut trio, leader), "");
}

#[test]
fn a_fill_is_declined_if_any_of_its_keys_may_have_expired() {
    let anchor = ClockReading { time_of_day: FIRST_TIME_OF_DAY, elapsed: Stamp(0) };
    let retention = Retention::new(Duration::from_secs(3600), "2".parse().unwrap(), anchor);
    let mut trio = Trio::with(Settings { retention: Some(retention), ..Settings::default() });
    let key = |depot: u32, hours_ago: u64| {
        [&depot.to_be_bytes()[..], &(FIRST_TIME_OF_DAY.0 - hours_ago * 3_600_000_000).to_be_bytes(), b"P"]
            .concat()
    };
    let [leader, ..] = trio.roles();
    assert_eq!(trio.call(leader, fill(1, [key(1, 5), key(2, 5), key(2, 0)])), Outcome::Kept);
    assert_eq!(trio.call(leader, fill(2, [key(1, 5), key(2, 0)])), Outcome::Written);
}
