//! A reader's copy is held to every write that was acknowledged before its page.

use rightlink_history::{Ending, FeedCopy, History, Timing, ViolationKind};
use rightlink_tree::{Fences, GroupId, Record, Records, Revision};
use rightlink_wire::{ChangePage, Epoch, Op, Outcome, Write};

fn at(invoked: u64) -> Timing {
    Timing { client: 0, invoked, completed: invoked + 1 }
}

fn page(replaced: &[&str], records: &[(&str, &str, u64)]) -> ChangePage {
    let mut page = ChangePage {
        removals: None,
        replaced: replaced
            .iter()
            .map(|key| Fences::new(key.as_bytes(), Some(&[key.as_bytes(), &[0]].concat())))
            .collect(),
        records: Records::default(),
        end: None,
        next_revision: Revision(99),
        group: GroupId(1),
        epoch: Epoch { cluster: 1, recovery: 0 },
    };
    for &(key, value, revision) in records {
        page.records.push(Record {
            key: key.as_bytes(),
            value: Some(value.as_bytes()),
            revision: Revision(revision),
        });
    }
    page
}

/// The reader has `a`, `b` and `e`. Then `a` is overwritten, `b` is deleted, `c` is added and `e` expires.
fn judge(second: &ChangePage) -> Option<ViolationKind> {
    let (mut history, mut copy) = (History::new(), FeedCopy::default());
    let put = |key: &'static str, value: &'static str| Write::Put { key: key.into(), value: value.into() };
    let writes = [
        put("a", "1"),
        put("b", "2"),
        put("e", "3"),
        put("a", "4"),
        Write::Delete { key: "b".into() },
        put("c", "5"),
    ];
    for (write, time) in writes.into_iter().zip([0, 2, 4, 20, 22, 24]) {
        history.record(at(time), &Op::Write { id: None, write }, Ending::Ok(&Outcome::Written));
    }
    history.allow_expiry(b"e", 15);
    history.record(at(26), &Op::Get { key: "e".into() }, Ending::Ok(&Outcome::Value(None)));
    for (page, time) in [(&page(&[], &[("a", "1", 2), ("b", "2", 3), ("e", "3", 4)]), 10), (second, 30)] {
        copy.apply(page).unwrap();
        history.record_copy(at(time), &copy, &Fences::all());
    }
    history.check().err().map(|violation| violation.kind)
}

#[test]
fn a_feed_that_misses_an_overwrite_a_delete_or_an_insert_is_caught() {
    let (a, c) = (("a", "4", 5), ("c", "5", 7));
    assert_eq!(judge(&page(&["b"], &[a, c])), None);
    assert_eq!(judge(&page(&["b"], &[c])), Some(ViolationKind::StaleRead));
    assert_eq!(judge(&page(&[], &[a, c])), Some(ViolationKind::StaleRead));
    assert_eq!(judge(&page(&["b"], &[a])), Some(ViolationKind::LostWrite));
}

#[test]
fn a_revision_may_come_again_only_in_a_replaced_range_and_never_goes_back() {
    let mut copy = FeedCopy::default();
    assert!(
        copy.apply(&page(&[], &[("a", "1", 5)])).is_ok()
            && copy.apply(&page(&["a"], &[("a", "1", 5)])).is_ok()
    );
    assert!(
        copy.apply(&page(&[], &[("a", "1", 5)])).is_err()
            && copy.apply(&page(&["a"], &[("a", "0", 4)])).is_err()
    );
}
