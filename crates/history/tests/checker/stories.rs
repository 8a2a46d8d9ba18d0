//! One small history for each promise, and one for each excuse that the checker must accept.

use bytes::Bytes;
use rightlink_history::{Ending, History, Timing, ViolationKind};
use rightlink_tree::RowsBuilder;
use rightlink_wire::{Op, Outcome, Page, Scan, Write};

use crate::generate::{Shape, generate};

type Span = std::ops::Range<u64>;

#[derive(Default)]
struct Story(History);

impl Story {
    fn add(mut self, time: Span, op: Op, ending: Ending<'_>) -> Story {
        self.0.record(Timing { client: 0, invoked: time.start, completed: time.end }, &op, ending);
        self
    }

    fn try_put(self, time: Span, key: &'static str, value: &'static str, ending: Ending<'_>) -> Story {
        self.add(
            time,
            Op::Write { id: None, write: Write::Put { key: key.into(), value: value.into() } },
            ending,
        )
    }

    fn put(self, time: Span, key: &'static str, value: &'static str) -> Story {
        self.try_put(time, key, value, Ending::Ok(&Outcome::Written))
    }

    fn delete(self, time: Span, key: &'static str) -> Story {
        self.add(
            time,
            Op::Write { id: None, write: Write::Delete { key: key.into() } },
            Ending::Ok(&Outcome::Written),
        )
    }

    /// A write that ends as unknown at 1, and whose timeout passes at 4.
    fn give_up(mut self, write: Write) -> Story {
        self.0.record_given_up(
            Timing { client: 0, invoked: 0, completed: 1 },
            &Op::Write { id: None, write },
            4,
        );
        self
    }

    fn clear_all(self, time: Span) -> Story {
        let write = Write::Clear { from: Bytes::new(), to: None };
        self.add(time, Op::Write { id: None, write }, Ending::Ok(&Outcome::Cleared { cursor: None }))
    }

    fn get(self, time: Span, key: &'static str, value: Option<&'static str>) -> Story {
        self.add(time, Op::Get { key: key.into() }, Ending::Ok(&Outcome::Value(value.map(Bytes::from))))
    }

    /// A page of at most three rows of `["a", "y")`, in which each key has itself as its value.
    fn scan(self, reverse: bool, keys: &str, cursor: Option<&'static str>) -> Story {
        let mut rows = RowsBuilder::default();
        keys.bytes().for_each(|key| rows.push(&[key], &[key]));
        let scan = Scan { from: "a".into(), to: Some("y".into()), reverse, max_rows: 3, max_bytes: 0 };
        let page = Page { rows: rows.finish(), cursor: cursor.map(Bytes::from) };
        self.add(10..11, Op::Scan(scan), Ending::Ok(&Outcome::Page(page)))
    }

    fn verdict(self) -> Option<ViolationKind> {
        self.0.check().err().map(|violation| violation.kind)
    }
}

fn story() -> Story {
    Story::default()
}

#[test]
fn an_acknowledged_put_is_never_missed() {
    assert_eq!(story().put(0..1, "k", "1").get(2..3, "k", None).verdict(), Some(ViolationKind::LostWrite));
    assert_eq!(story().put(0..2, "k", "1").get(2..3, "k", None).verdict(), None);
}

#[test]
fn a_value_that_was_replaced_stays_gone() {
    let replaced = || story().put(0..1, "k", "1").put(2..9, "k", "2").get(3..4, "k", Some("2"));
    assert_eq!(replaced().get(5..6, "k", Some("1")).verdict(), Some(ViolationKind::StaleRead));
    assert_eq!(replaced().get(4..6, "k", Some("1")).verdict(), None);
}

#[test]
fn a_read_needs_a_put_that_came_first_and_was_not_refused() {
    let read = || story().get(2..3, "k", Some("1"));
    assert_eq!(read().verdict(), Some(ViolationKind::UnwrittenValue));
    assert_eq!(read().put(4..5, "k", "1").verdict(), Some(ViolationKind::ReadBeforeWrite));
    assert_eq!(
        read().try_put(0..1, "k", "1", Ending::Refused).verdict(),
        Some(ViolationKind::RefusedWriteApplied)
    );
}

#[test]
fn an_unknown_put_may_apply_late_but_only_once() {
    let late =
        || story().try_put(0..1, "k", "1", Ending::Unknown).get(2..3, "k", None).get(4..5, "k", Some("1"));
    assert_eq!(late().verdict(), None);
    assert_eq!(
        late().put(6..7, "k", "2").get(8..9, "k", Some("1")).verdict(),
        Some(ViolationKind::StaleRead)
    );
}

#[test]
fn a_write_that_was_given_up_comes_before_those_that_begin_after_its_timeout() {
    for (write, left) in [
        (Write::Put { key: "k".into(), value: "late".into() }, Some("late")),
        (Write::Delete { key: "k".into() }, None),
        (Write::Clear { from: Bytes::new(), to: None }, None),
    ] {
        let given_up = || story().put(0..0, "k", "1").give_up(write.clone());
        assert_eq!(
            given_up().put(5..6, "k", "2").get(7..8, "k", left).verdict(),
            Some(ViolationKind::LateWrite)
        );
        assert_eq!(
            given_up().put(4..6, "k", "2").get(7..8, "k", left).verdict(),
            None,
            "its time had not passed"
        );
        let in_the_log = || given_up().get(6..7, "k", Some("1")).get(8..9, "k", left);
        assert_eq!(in_the_log().verdict(), None);
        assert_eq!(in_the_log().put(5..10, "k", "2").get(11..12, "k", Some("2")).verdict(), None);
    }
}

#[test]
fn a_delete_and_a_clear_each_apply_once() {
    let twice = || story().put(1..2, "k", "1").get(3..4, "k", None).put(5..6, "k", "2").get(7..8, "k", None);
    assert_eq!(twice().delete(0..9, "k").verdict(), Some(ViolationKind::LostWrite));
    assert_eq!(twice().clear_all(0..9).verdict(), Some(ViolationKind::LostWrite));
    let survived = story().put(0..1, "k", "1").clear_all(2..3).get(4..5, "k", Some("1"));
    assert_eq!(survived.verdict(), Some(ViolationKind::StaleRead));
}

#[test]
fn a_page_is_complete_up_to_its_cursor() {
    let filled = || story().put(0..1, "b", "b").put(0..1, "c", "c").put(0..1, "d", "d");
    assert_eq!(filled().scan(false, "bcd", None).verdict(), None);
    assert_eq!(filled().scan(false, "b", Some("c")).verdict(), None);
    assert_eq!(filled().scan(true, "dc", Some("c")).verdict(), None);
    for (reverse, keys, cursor) in [(false, "bd", None), (false, "b", Some("d")), (true, "d", Some("c"))] {
        assert_eq!(filled().scan(reverse, keys, cursor).verdict(), Some(ViolationKind::LostWrite), "{keys}");
    }
}

#[test]
fn a_page_is_ordered_and_in_bounds() {
    let pages = [
        (false, "cb", None),
        (true, "bc", None),
        (false, "bb", None),
        (false, "by", None),
        (false, "bcde", None),
        (false, "bc", Some("c")),
        (true, "cb", Some("c")),
        (false, "", Some("A")),
    ];
    for (reverse, keys, cursor) in pages {
        let verdict = story().scan(reverse, keys, cursor).verdict();
        assert!(matches!(verdict, Some(ViolationKind::Malformed(_))), "{keys} {cursor:?}: {verdict:?}");
    }
}

#[test]
fn a_long_contended_history_passes_and_one_wrong_read_in_it_is_told_briefly() {
    let shape = Shape { operations: 200_000, keys: 4, overlap: 200, unknown_share: 0.0, bugs: 0 };
    let history = Story(generate(1, &shape));
    assert!(history.0.check().unwrap().accesses > shape.operations);

    let end = u64::from(u32::MAX);
    let history = history.put(end..end + 1, "b", "last").get(end + 2..end + 3, "b", None);
    let violation = history.0.check().unwrap_err();
    assert_eq!((violation.kind, violation.evidence.len()), (ViolationKind::LostWrite, 2), "{violation}");
}

#[test]
#[ignore = "a measurement, which takes gigabytes: run it with --release and --nocapture"]
fn twenty_million_operations_on_eight_keys() {
    let history =
        generate(1, &Shape { operations: 20_000_000, keys: 8, overlap: 1000, unknown_share: 0.01, bugs: 0 });
    let began = std::time::Instant::now();
    println!("{:?} in {:?}", history.check().unwrap(), began.elapsed());
}
