//! Histories of conditional writes, from a model that is right or that makes one kind of mistake.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_history::{Contender, Ending, History, Timing, Violation, ViolationKind};
use rightlink_wire::{Condition, Fill, Op, Outcome, Revision, Write};

/// Runs operations on one key, and judges them. Now and then the model makes the `mistake`. Unless the history
/// `is_blurred`, no operations overlap and every outcome is known.
fn verdict(seed: u64, mistake: Option<ViolationKind>, is_blurred: bool) -> Option<Violation> {
    let (mut rng, mut history, mut contender) = (Rng::with_seed(seed), History::new(), Contender::default());
    let (key, mut record, mut last) = (Bytes::from("k"), None::<(Bytes, Revision)>, 1000);
    let (spread, unknown_one_in) =
        if is_blurred { (rng.u64(1..60), rng.u32(10..200)) } else { (1, u32::MAX) };
    for now in (100..1600).step_by(10) {
        let mut op = contender.draw(key.clone(), now.to_string().into(), &mut rng);
        let mistake = mistake.filter(|_| rng.u8(..10) == 0);
        let outcome = if let Op::Write { write: Write::Conditional(write), .. } = &mut op {
            write.wants_revision = rng.u8(..8) > 0;
            let holds = match (write.condition, mistake) {
                (None, _) | (_, Some(ViolationKind::ConditionIgnored)) => true,
                (_, Some(ViolationKind::ConditionFailedWrongly)) => false,
                (Some(Condition::Revision(required)), _) => {
                    record.as_ref().is_some_and(|record| record.1 == required)
                }
                _ => record.is_none(),
            };
            if holds {
                last = match mistake {
                    Some(ViolationKind::RevisionReused) => last,
                    Some(ViolationKind::RevisionsOutOfOrder) => last - 1,
                    _ => last + 100,
                };
                record = write.value.clone().map(|value| (value, Revision(last)));
                if write.wants_revision { Outcome::Revised(Revision(last)) } else { Outcome::Written }
            } else {
                Outcome::Kept
            }
        } else {
            record
                .clone()
                .map_or(Outcome::Value(None), |(value, revision)| Outcome::Found { value, revision })
        };
        let timing =
            Timing { client: 0, invoked: now - rng.u64(..spread), completed: now + rng.u64(..spread) };
        if rng.u32(..unknown_one_in) == 0 {
            history.record(timing, &op, Ending::Unknown);
        } else {
            history.record(timing, &op, Ending::Ok(&outcome));
            contender.note(&key, &outcome);
        }
    }
    history.check().err()
}

#[test]
fn a_store_that_is_right_passes() {
    (0..2000).for_each(|seed| assert_eq!(verdict(seed, None, seed % 10 > 0), None, "seed {seed}"));
}

#[test]
fn each_mistake_is_found_in_most_histories_and_is_named() {
    use ViolationKind::*;
    for mistake in [RevisionReused, RevisionsOutOfOrder, ConditionIgnored, ConditionFailedWrongly] {
        let mut counts = BTreeMap::<_, u32>::new();
        for seed in 0..100 {
            // Nearly any write that overlaps a failed condition explains it.
            let found = verdict(seed, Some(mistake), mistake != ConditionFailedWrongly);
            *counts.entry(found.map(|found| found.kind == mistake)).or_default() += 1;
        }
        println!("{mistake:?}: {counts:?}");
        assert!(counts[&Some(true)] >= 75, "{mistake:?}: {counts:?}");
    }
}

#[test]
fn a_fill_must_not_overwrite_a_record() {
    for (outcome, expected) in
        [(Outcome::Kept, None), (Outcome::Written, Some(ViolationKind::ConditionIgnored))]
    {
        let (mut history, mut rows) = (History::new(), rightlink_tree::RowsBuilder::default());
        rows.push(b"a", b"new");
        rows.push(b"b", b"new");
        let put = Write::Put { key: "b".into(), value: "old".into() };
        for (at, write, outcome) in
            [(1, put, &Outcome::Written), (5, Write::Fill(Fill::new(rows.finish())), &outcome)]
        {
            let timing = Timing { client: 0, invoked: at, completed: at + 1 };
            history.record(timing, &Op::Write { id: None, write }, Ending::Ok(outcome));
        }
        assert_eq!(history.check().err().map(|violation| violation.kind), expected);
    }
}
