//! The router's use of its [receipts](crate::client::receipts): which an attempt presents, and whether its answer is believed.

use bytes::Bytes;
use rightlink_tree::{Fences, GroupId, Key};
use rightlink_wire::{Op, Outcome, Page, Response, Scan, Seen, Whereabouts};

use super::Router;
use crate::Time;
use crate::client::agenda::Slot;
use crate::client::connections::ConnectionId;
use crate::client::operation::{Attempt, Operation, Purpose};
use crate::client::receipts::{Expected, SharedReceipts};

/// Returns what an attempt at `op` presents. `group` is that of its route.
#[inline]
pub(super) fn to_present<T>(
    now: Time,
    (operation, op): (&Operation<T>, &Op),
    group: Option<GroupId>,
    connection: ConnectionId,
    passed: Option<&Seen>,
    receipts: &SharedReceipts,
) -> Seen {
    let (source, mut receipts) = (receipts.source(connection), receipts.lock());
    let is_write = matches!(op, Op::Write { .. });
    let mut seen =
        if let (Some(group), [], false) = (group, &operation.doubted[..], operation.must_read_first) {
            receipts.present(now, Expected::Group(group), source, passed)
        } else {
            let unknown = if is_write { Expected::AnyForWrite } else { Expected::AnyForRead };
            let expected = operation.doubted.first().copied().or(group).map_or(unknown, Expected::Group);
            let mut others = operation.doubted.to_vec();
            others.extend(op.keys().iter().flat_map(|keys| receipts.unrouted_in(now, keys, source)));
            receipts.present_with(now, expected, &others, source, passed)
        };
    if is_write {
        let may_lack_room = seen.receipts().len() + 1 >= Seen::MAX_OF_A_CLIENT
            || group.is_some_and(|group| receipts.has_unlisted_formers(group));
        let keys = may_lack_room.then(|| op.keys()).flatten();
        let own = keys.map(|keys| receipts.check_left_out(now, &keys, group, &seen, source));
        let dates = own.into_iter().chain(passed.map(|passed| passed.checked_before));
        seen.checked_before = dates.filter(|&date| date != 0).min().unwrap_or(0);
    }
    seen
}

/// Returns the read that has a write's receipts checked.
pub(super) fn first_row_of(write: &Op) -> Op {
    let Fences { low, high } = write.keys().expect("a write has keys");
    let to = high.key().map(|high| Bytes::copy_from_slice(high));
    Op::Scan(Scan { from: Bytes::copy_from_slice(&low), to, reverse: false, max_rows: 1, max_bytes: 0 })
}

/// Returns the keys of which an answer tells. A scan often asks up to its depot's end, and if all of that counted, every group
/// with some of the depot's past would be a former group of its newest keys.
fn keys_answered(op: &Op, outcome: &Outcome) -> Option<Fences> {
    match (op, outcome) {
        (Op::Scan(Scan { from, to, reverse, .. }), Outcome::Page(Page { cursor: Some(cursor), .. })) => {
            Some(if *reverse { Fences::new(cursor, to.as_deref()) } else { Fences::new(from, Some(cursor)) })
        }
        _ => op.keys(),
    }
}

impl<T> Router<T> {
    /// Keeps the receipts of an answer. Returns false if the read must be made again, with others that it did not present.
    #[inline]
    pub(super) fn believes(&mut self, now: Time, slot: Slot, attempt: &Attempt, response: &Response) -> bool {
        if let Outcome::Whereabouts(page) = &response.outcome {
            return self.believes_whereabouts(slot, attempt, page);
        }
        let Some(receipt) = response.receipt else { return true };
        let operation = &mut self.operations[slot.0];
        let may_repeat =
            !matches!(operation.op, Op::Write { .. }) || (operation.must_read_first && !attempt.writes);
        let source = self.receipts.source(self.connections.id(attempt.peer));
        let mut receipts = self.receipts.lock();
        // A request that presented nothing had room for all that was listed as due.
        let may_lack_room =
            !attempt.seen.receipts().is_empty() || receipts.has_unlisted_formers(receipt.group);
        let may_have_moved = receipts.settle_formers(now, &receipt, &attempt.seen, source)
            && operation.doubted.first().copied().or(operation.group) != Some(receipt.group);
        let keys = may_lack_room.then(|| operation.op.keys()).flatten();
        let had_no_room =
            keys.is_some_and(|keys| receipts.settle_unrouted(now, &receipt, &attempt.seen, &keys, source));
        if may_repeat && (receipts.doubt(&receipt, &attempt.seen) || may_have_moved || had_no_room) {
            operation.doubted = [receipt.group].into();
            return false;
        }
        receipts.keep(receipt, &attempt.seen, operation.submitted, source, response.forwards == 0);
        if operation.group.is_none()
            && response.route.is_none()
            && let Some(keys) = keys_answered(&operation.op, &response.outcome)
        {
            receipts.note_unrouted(receipt.group, &keys);
        }
        true
    }

    /// Acts on the refusal of a write for receipts that it had no room for. Returns false if those are its caller's.
    pub(super) fn read_first(&mut self, slot: Slot, attempt: &Attempt) -> bool {
        let operation = &mut self.operations[slot.0];
        let Purpose::Caller(tag) = &operation.purpose else { return false };
        let passed = (self.seen_by)(tag).map_or(0, |passed| passed.checked_before);
        operation.must_read_first = passed != attempt.seen.checked_before;
        operation.must_read_first
    }

    /// Every group has a part in this answer. Those in doubt may need several repeats, so the others' receipts are kept at once.
    fn believes_whereabouts(&mut self, slot: Slot, attempt: &Attempt, page: &Whereabouts) -> bool {
        let operation = &mut self.operations[slot.0];
        let source = self.receipts.source(self.connections.id(attempt.peer));
        let mut receipts = self.receipts.lock();
        let keys = || page.scans.iter().map(|(key, _)| key);
        let keys =
            keys().min().zip(keys().max()).map(|(low, last)| Fences::new(low, Some(&Key::after(last))));
        let mut doubted = Vec::new();
        for &receipt in &page.receipts {
            if receipts.doubt(&receipt, &attempt.seen) {
                doubted.push(receipt.group);
            } else {
                receipts.keep(receipt, &attempt.seen, operation.submitted, source, false);
                keys.iter().for_each(|keys| receipts.note_unrouted(receipt.group, keys));
            }
        }
        operation.doubted = doubted.into();
        operation.doubted.is_empty()
    }
}

#[test]
fn a_page_and_the_rest_of_its_scan_divide_the_keys_between_them() {
    let (asked, cursor) = (Fences::new(b"b", Some(b"y")), Bytes::from("m"));
    for reverse in [false, true] {
        let scan = Scan { reverse, ..Scan::of(&asked) };
        let answered = |cursor| {
            keys_answered(&Op::Scan(scan.clone()), &Outcome::Page(Page { cursor, ..Page::default() }))
        };
        let mut rest = scan.clone();
        rest.resume(cursor.clone());
        let rest = Op::Scan(rest).keys().unwrap();
        assert_eq!(Vec::from_iter(answered(Some(cursor.clone()))), Vec::from_iter(asked.without(&rest)));
        assert_eq!(answered(None), Some(asked.clone()));
    }
}

#[test]
fn a_receipt_follows_a_range_whose_route_has_been_evicted() {
    use rightlink_tree::Point;
    use rightlink_wire::{Receipt, Route};

    let mut router = Router::<()>::new(1, &["a".into()]);
    let peer = router.connections.introduce(&"a".into());
    let (connection, later) = (router.connections.id(peer), Time::ZERO + std::time::Duration::from_secs(9));
    let route = |low: u32, group| Route {
        neighbours: Vec::new(),
        fences: Fences::new(&low.to_be_bytes(), Some(&(low + 1).to_be_bytes())),
        group: GroupId(group),
        leader: "a".into(),
        replicas: Vec::new(),
    };
    let (seen, source) =
        (Receipt { group: GroupId(1), index: 5, hash: 7, recovery: 0 }, router.receipts.source(connection));
    router.learn(Time::ZERO, connection, &route(0, 1));
    router.receipts.lock().keep(seen, &Seen::default(), Time::ZERO, source, true);
    (1..=crate::client::routes::MAX_RANGES as u32)
        .for_each(|low| router.learn(later, connection, &route(low, 2)));
    assert!(router.routes.find(Point::At(&[0; 4])).is_none());
    router.learn(later, connection, &route(0, 3));
    assert_eq!(
        router.receipts.lock().present(later, Expected::Group(GroupId(3)), source, None).receipts(),
        [seen]
    );
}
