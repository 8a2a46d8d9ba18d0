//! Small requests that ask for much work must not make one poll long.

use rightlink_tree::{Fences, RowsBuilder};
use rightlink_wire::{Changes, Conditional, Fill, Op, Outcome, Scan, Write};

use super::trio::Trio;
use crate::base::raft::Kind;
use crate::ops::DECODED;
use crate::roster::Settings;

fn key(number: u32) -> Vec<u8> {
    [17, number].map(u32::to_be_bytes).concat()
}

fn put_if_absent(key: &[u8]) -> Write {
    Write::PutIfAbsent { key: key.to_vec().into(), value: "v".into() }
}

fn fill(key: &[u8]) -> Write {
    let mut rows = RowsBuilder::default();
    rows.push(key, b"v");
    Write::Fill(Fill::new(rows.finish()))
}

#[test]
fn a_leader_looks_at_each_unapplied_command_once_however_many_polls_bring_conditional_writes() {
    for write in [fill, put_if_absent] {
        let mut trio = Trio::with(Settings::default());
        let [leader, ..] = trio.roles();
        trio.hold(|packet| packet.is(Kind::AppendReply));
        let (before, mut requests) = (DECODED.get(), Vec::new());
        for number in 0..1000 {
            requests.push(trio.submit(leader, Op::Write { id: None, write: write(&key(number)) }));
            trio.run_ms(u32::from(number % 20 == 19));
        }
        let decoded = DECODED.get() - before;
        assert!(decoded < 2000, "{decoded} commands were decoded for 1,000 writes");
        assert!(!requests.iter().any(|&request| trio.is_answered(request)), "they were to stay unapplied");
        trio.hold(|_| false);
        requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    }
}

#[test]
fn a_poll_serves_few_feed_requests_that_each_look_through_many_changes() {
    let mut trio = Trio::with(Settings::default());
    let [leader, ..] = trio.roles();
    let first = Write::Conditional(Conditional::new(key(0).into(), Some("v".into()), None));
    let Outcome::Revised(since) = trio.call(leader, Op::Write { id: None, write: first }) else { panic!() };
    let scan = Scan { max_rows: 1, ..Scan::of(&Fences::all()) };
    let feed = Op::Changes(Box::new(Changes::since(scan, since.next())));
    // The leader keeps changes only once somebody has asked for them.
    trio.call(leader, feed.clone());
    for batch in 0..20u32 {
        let put = |number: u32| Write::Put { key: key(1000 * batch + number).into(), value: "v".into() };
        let puts: Vec<_> =
            (0..1000).map(|n| trio.submit(leader, Op::Write { id: None, write: put(n) })).collect();
        puts.into_iter().for_each(|put| assert_eq!(trio.wait(put), Outcome::Written));
    }
    let before = trio.machine(leader).env.polls;
    let requests: Vec<_> = (0..500).map(|_| trio.submit(leader, feed.clone())).collect();
    requests.into_iter().for_each(|request| assert!(matches!(trio.wait(request), Outcome::Changes(_))));
    let polls = trio.machine(leader).env.polls - before;
    assert!(polls >= 50, "ten million changes were looked at in {polls} polls");
}

/// Only real time shows this. The best of several runs is compared with that of as many puts, so the computer may be busy.
#[test]
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it measures the work of a poll")]
fn a_burst_of_fills_takes_about_as_long_as_one_of_conditional_puts() {
    let time_for = |write: fn(&[u8]) -> Write| {
        let mut trio = Trio::with(Settings::default());
        let ([leader, ..], began) = (trio.roles(), std::time::Instant::now());
        let requests: Vec<_> = (0..8000)
            .map(|number| trio.submit(leader, Op::Write { id: None, write: write(&key(number)) }))
            .collect();
        requests.into_iter().for_each(|request| drop(trio.wait(request)));
        began.elapsed()
    };
    let runs = [(); 5].map(|()| [time_for(fill), time_for(put_if_absent)]);
    let [fills, puts] = [0, 1].map(|kind| runs.iter().map(|run| run[kind]).min().unwrap());
    assert!(fills < 4 * puts, "fills took {fills:?}, and puts {puts:?}");
}
