//! A write is acknowledged only from two disks (Rule 6), and refused only if it can never apply (Rule 8).

use std::time::Duration;

use bytes::Bytes;
use rightlink_wire::{FailureKind, Op, Outcome, Reason, SessionId, Stamp, Write, WriteId};

use super::trio::{FIRST_TIME_OF_DAY, Packet, Trio, found, get, put};
use crate::admin::{AdminRequest, Setting};
use crate::base::raft::Kind;
use crate::message::Message;
use crate::message::query::Answer;
use crate::{ClockReading, Retention};

#[track_caller]
fn assert_unknown(outcome: Outcome) {
    let is_unknown = matches!(&outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Unknown);
    assert!(is_unknown, "{outcome:?}");
}

#[test]
fn a_leader_counts_its_own_disk_only_for_the_batches_that_were_synced() {
    let mut trio = Trio::new();
    let [leader, _, absent] = trio.roles();
    trio.disk(leader).is_stalled = true;
    trio.write(leader, "on both followers");
    trio.suspend(absent);
    let write = trio.submit(leader, put("on one follower"));
    trio.run_ms(10);

    trio.sync_one_batch(leader);
    trio.run_ms(10);
    assert!(!trio.is_answered(write), "the write is on one disk only");
    trio.sync_one_batch(leader);
    assert_eq!(trio.wait(write), Outcome::Written);
}

/// Rule 9: if the mark did not cover the write, a copy of the disk that lacks it would pass for whole.
#[test]
fn what_a_crash_left_beyond_the_mark_is_not_acknowledged_until_the_mark_has_moved() {
    let mut trio = Trio::new();
    let [leader, follower, absent] = trio.roles();
    trio.suspend(absent);
    let before = trio.disk(follower).clone();
    trio.hold(|packet| packet.is(Kind::AppendReply));
    let write = trio.submit(leader, put("new"));
    trio.run_until_sent(|packet| packet.is(Kind::AppendReply));

    // The process died after its sync, and before it had saved the mark.
    let after = std::mem::replace(trio.disk(follower), before);
    trio.disk(follower).restore(after);
    trio.disk(follower).is_stalled = true;
    trio.restart(follower);
    trio.hold(|_| false);
    trio.run_ms(300);
    assert!(!trio.is_answered(write));
    trio.disk(follower).is_stalled = false;
    assert_eq!(trio.wait(write), Outcome::Written);
}

#[test]
fn a_deposed_leader_does_not_refuse_a_write_that_is_in_its_log() {
    let mut trio = Trio::new();
    let [leader, follower, _] = trio.roles();
    trio.hold(|packet| packet.is(Kind::AppendReply));
    let write = trio.submit(leader, put("new"));
    trio.run_until_sent(|packet| packet.is(Kind::AppendReply));

    trio.hold(move |packet| packet.involves(leader));
    assert_unknown(trio.wait(write));
    assert_eq!(trio.call(follower, get()), found("new"));
}

#[test]
fn a_machine_does_not_refuse_a_write_that_it_forwarded_and_heard_no_more_of() {
    let mut trio = Trio::new();
    let [leader, forwarder, _] = trio.roles();
    trio.hold(|_| false);
    let write = trio.submit(forwarder, put("new"));
    trio.run_until_sent(
        |packet: &Packet| matches!(packet.message(), Message::Query { ask, .. } if ask.is_write()),
    );

    trio.hold(move |packet| packet.involves(forwarder));
    assert_unknown(trio.wait(write));
    assert_eq!(trio.call(leader, get()), found("new"));
}

fn is_answer(packet: &Packet) -> bool {
    matches!(
        packet.message(),
        Message::Answer { answer: Answer::Served { outcome: Outcome::Written, .. }, .. }
    )
}

#[test]
fn a_forwarded_write_whose_time_runs_out_is_not_refused() {
    let mut trio = Trio::new();
    let [leader, forwarder, _] = trio.roles();
    trio.hold(is_answer);
    let write = trio.submit_within(Duration::from_millis(200), forwarder, put("new"));
    assert_unknown(trio.wait(write));
    assert_eq!(trio.call(leader, get()), found("new"));
}

#[test]
fn a_forwarder_does_not_pass_on_a_refusal_while_its_earlier_attempt_is_in_doubt() {
    for kind in [FailureKind::Overloaded, FailureKind::DiskFull, FailureKind::Unavailable] {
        let mut trio = Trio::new();
        let [leader, forwarder, _] = trio.roles();
        let write = trio.submit(forwarder, put("new"));
        for _attempt in 1..=2 {
            trio.hold(is_answer);
            trio.run_until_sent(is_answer);
        }
        trio.release_instead(|message| {
            if let Message::Answer { answer, .. } = message {
                *answer = Answer::failed(kind, "the second attempt changed nothing");
            }
        });
        trio.run_ms(1);
        assert!(trio.is_answered(write), "the refusal did not end the search");
        assert_unknown(trio.wait(write));
        assert_eq!(trio.call(leader, get()), found("new"));
    }
}

/// Expiry drops whole leaves unread, so each part of a split must remember the keys in it that have no date.
#[test]
fn a_key_without_a_date_outlasts_splits_and_expiry() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let yesterday = FIRST_TIME_OF_DAY.earlier_by(Duration::from_secs(24 * 3600));
    let key = |micros: u64, parcel: &str| -> Bytes {
        [&7u32.to_be_bytes()[..], &(yesterday.0 + micros).to_be_bytes(), parcel.as_bytes()].concat().into()
    };
    // A key with no parcel has no date. This one sorts among the dated keys, and is there before any split.
    let (undated, dated) = (key(20, ""), (0..40).map(|micros| key(micros, "parcel")));
    for key in [undated.clone()].into_iter().chain(dated) {
        let write = Write::Put { key, value: "value".into() };
        assert_eq!(trio.call(leader, Op::Write { id: None, write }), Outcome::Written);
    }

    let anchor = ClockReading { time_of_day: FIRST_TIME_OF_DAY, elapsed: Stamp(0) };
    let retention = Retention::new(Duration::from_secs(3600), "7".parse().unwrap(), anchor);
    trio.call(leader, Op::from(&AdminRequest::Set(Setting::Retention(Some(retention)))));
    trio.run_ms(5000);
    assert_eq!(trio.call(leader, Op::Get { key: key(20, "parcel") }), Outcome::Value(None));
    assert_eq!(trio.call(leader, Op::Get { key: undated }), found("value"));
}

/// The key expires between two attempts. To refuse the second would be to say that nothing was written.
#[test]
fn a_retry_is_recognised_before_its_key_is_found_expired() {
    for is_applied in [true, false] {
        let mut trio = Trio::new();
        let [leader, ..] = trio.roles();
        let anchor = ClockReading { time_of_day: FIRST_TIME_OF_DAY, elapsed: Stamp(0) };
        let retention = Retention::new(Duration::from_millis(1), "7".parse().unwrap(), anchor);
        trio.ask(leader, &AdminRequest::Set(Setting::Retention(Some(retention)))).unwrap();
        trio.run_ms(500);
        let status = trio.machine(leader).status();
        let key: Bytes = [&7u32.to_be_bytes()[..], &status.time_of_day.0.to_be_bytes(), b"p"].concat().into();
        let put = |number| Op::Write {
            id: Some(WriteId {
                session: SessionId(7),
                number,
                stamp: status.clock.unwrap(),
                settled_below: 1,
            }),
            write: Write::Put { key: key.clone(), value: "value".into() },
        };

        trio.hold(move |packet| !is_applied && packet.raft().is_some());
        let first = trio.submit(leader, put(1));
        trio.run_ms(250);
        assert_eq!(trio.is_answered(first), is_applied);
        let (retry, other) = (trio.submit(leader, put(1)), trio.call(leader, put(2)));
        assert!(matches!(&other, Outcome::Failed(failure) if failure.reason == Reason::Expired), "{other:?}");
        trio.hold(|_| false);
        assert_eq!([trio.wait(first), trio.wait(retry)], [Outcome::Written, Outcome::Written]);
    }
}
