//! The accounts of a partition must add up at a snapshot, even if each is read by itself.

use std::time::Duration;

use rightlink_history::{BANK, Ending, History, Timing, ViolationKind};
use rightlink_tree::{Fences, Revision, RowsBuilder};
use rightlink_wire::{
    AtSnapshot, Atomic, Epoch, Op, OpenSnapshot, Outcome, Page, Scan, Snapshot, SnapshotId, SnapshotWish,
    Snapshots, Step, Write,
};

const ACCOUNTS: [(&[u8], &[u8]); 2] = [(b"1/a", b"-5$"), (b"1/b", b"5$")];

/// A transfer overlaps the opening of a snapshot, at which two pages then have or lack its accounts.
fn judge(are_shown: [bool; 2]) -> Option<ViolationKind> {
    let (mut history, id, keep) = (History::new(), SnapshotId(1), Duration::from_secs(1));
    let at = |client, invoked| Timing { client, invoked, completed: invoked + 5 };
    let transfer = Atomic::new(ACCOUNTS.map(|(key, value)| Step::put(BANK.key(key), value))).unwrap();
    let write = Op::Write { id: None, write: Write::Atomic(Box::new(transfer)) };
    history.record(at(0, 1), &write, Ending::Ok(&Outcome::Revised(Revision(7))));

    let epoch = Epoch { cluster: 1, recovery: 0 };
    let snapshot =
        Snapshot { id, revision: Revision(9), epoch, keys: BANK.keys(), gaps: Vec::new(), opened_at: 0 };
    let opening = Op::Snapshots(Box::new(Snapshots::of(&BANK.keys(), SnapshotWish::Open(keep))));
    history.record(
        at(1, 2),
        &opening,
        Ending::Ok(&Outcome::Snapshots(vec![OpenSnapshot { snapshot, time_left: keep }])),
    );

    let ranges = [["1/", "1/b"], ["1/b", "10"]].map(|ends| ends.map(|end| BANK.key(end.as_bytes())));
    for (((key, value), is_shown), [from, to]) in ACCOUNTS.into_iter().zip(are_shown).zip(ranges) {
        let mut rows = RowsBuilder::default();
        is_shown.then(|| rows.push(&BANK.key(key), value));
        let read = AtSnapshot {
            snapshot: id,
            op: Op::Scan(Scan::of(&Fences::new(&from, Some(&to)))),
            wants_differences: false,
        };
        let page = Outcome::Page(Page { rows: rows.finish(), cursor: None });
        history.record(at(1, 10), &Op::AtSnapshot(Box::new(read)), Ending::Ok(&page));
    }
    history.check().err().map(|violation| violation.kind)
}

#[test]
fn a_snapshot_shows_all_of_a_transfer_or_none() {
    assert_eq!([[true; 2], [false; 2]].map(judge), [None; 2]);
    assert_eq!([[true, false], [false, true]].map(judge), [Some(ViolationKind::PartOfAtomic); 2]);
}
