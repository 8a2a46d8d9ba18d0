//! The receipts that a client keeps, and when it presents them.
//!
//! A group can go back in time only by electing a leader, and that changes the hash in its receipts. So a receipt is
//! presented on each connection until that connection has itself given one with the same hash, and most requests carry none.
//!
//! A client may not know which group will serve a request, or the connection may lead to a proxy. An answer can then come
//! with a new hash although the receipt of its group was not presented. Such a read is made again, with the receipt. Such a
//! write has been made, so both receipts are kept and presented until the group has accepted the older.
//!
//! A range may also leave a group after that has gone back. So when a route changes its group, the former group's receipts are
//! presented to the new one, which has them checked. That costs a message, so it is left out if the former has just answered.
//!
//! Some keys have no route that could change: it has been evicted, or they came from a proxy or from a lookup by parcel. For each
//! group, one range encloses all such keys that it has served, and it counts as a former group of everything in that range.
//! A request has room for only some of those. So a read is made again until each of them has been accepted with an answer
//! whose [date](Receipt::date) is no earlier than its own. Once such keys have a route, their former groups take turns.
//! A write cannot be made again, so it names the date up to which the others have been accepted. A later group refuses it, and
//! it is then preceded by such a read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use indexmap::IndexMap;
use rightlink_tree::{Fences, GroupId, High, Key};
use rightlink_wire::{Receipt, Seen};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use super::connections::ConnectionId;
use crate::Time;
use crate::base::planted::planted;

/// Twice the groups of the largest cluster. Beyond that, the group that answered longest ago is forgotten.
const MAX_GROUPS: usize = 4096;
/// How many receipts of earlier leaders are kept for one group.
const MAX_UNCHECKED: usize = 2;
/// How many former groups are remembered for one group. A request has room for a receipt of each.
const MAX_FORMERS: usize = Seen::MAX_OF_A_CLIENT - 1;
/// How many receipts a gateway, and then a proxy, can add to the most that their caller may present.
const ROOM_OF_A_RELAY: usize = (Seen::MAX_RECEIPTS - Seen::MAX_OF_A_CLIENT) / 2;
/// No group's machines are restored from images and started, elect a leader and give a range away within so long.
const QUICKEST_ROLLBACK: Duration = Duration::from_secs(1);

/// A connection, after the number of its router among those that share their receipts.
type Source = (usize, ConnectionId);

/// One router's handle on its receipts. A clone is for another router, which then presents what this one has seen.
#[derive(Default)]
pub struct SharedReceipts {
    all: Arc<Mutex<Receipts>>,
    router: usize,
}

impl SharedReceipts {
    /// Returns a handle that counts as no further router.
    pub fn for_same_router(&self) -> SharedReceipts {
        SharedReceipts { all: self.all.clone(), router: self.router }
    }

    /// Returns a copy with a lock of its own, for a router that has presented none of them.
    pub fn detached(&self) -> SharedReceipts {
        let mut all = self.lock().clone();
        all.groups.values_mut().for_each(|held| held.heard.clear());
        SharedReceipts { all: Arc::new(Mutex::new(all)), router: self.router }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Receipts> {
        self.all.lock().expect("nothing panics while it holds the lock")
    }

    pub(super) fn source(&self, connection: ConnectionId) -> Source {
        (self.router, connection)
    }
}

impl Clone for SharedReceipts {
    fn clone(&self) -> SharedReceipts {
        let mut all = self.lock();
        all.last_router += 1;
        SharedReceipts { all: self.all.clone(), router: all.last_router }
    }
}

impl fmt::Debug for SharedReceipts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SharedReceipts").finish_non_exhaustive()
    }
}

/// The latest receipt of each group, and the highest recovery number.
#[derive(Clone, Default)]
pub(super) struct Receipts {
    last_router: usize,
    groups: IndexMap<GroupId, Held, FxBuildHasher>,
    /// For a group, those that had some of its ranges before, and whose receipts it has yet to accept.
    formers: IndexMap<GroupId, Formers, FxBuildHasher>,
    /// The low key of each group's [range without a route](Held::unrouted), by its high key. Most requests are for a depot's
    /// latest keys, and so pass over all the groups that hold its past.
    unrouted: BTreeMap<(High, GroupId), Key>,
    /// The group that answered last. It is the best guess for a request that has no route.
    last_group: Option<GroupId>,
    recovery: u16,
    answers: u64,
}

#[derive(Clone)]
struct Formers {
    groups: SmallVec<[GroupId; 4]>,
    /// Encloses the ranges that have moved.
    keys: Fences,
    /// The list has been full. Those that it left out count as having served `keys` without a route.
    is_partial: bool,
}

#[derive(Clone)]
struct Held {
    latest: Receipt,
    /// Receipts with other hashes, which the group has yet to accept. The oldest is first.
    unchecked: Vec<Receipt>,
    /// What each router has heard of the latest hash, by the router's number. It is empty while anything is in doubt.
    heard: SmallVec<[Heard; 1]>,
    /// The count of the client's answers when this group last gave one.
    answered_at: u64,
    /// Encloses the keys that the group has served, and for which the client has no route to it.
    unrouted: Option<Box<Fences>>,
    /// No rollback up to this date has lost these receipts.
    checked_through: u32,
}

#[derive(Clone, Copy, Default)]
struct Heard {
    /// The last connections that gave it without asking another machine: a leader's and a follower's.
    given_on: [Option<ConnectionId>; 2],
    /// Until then, no range can have left the group after a rollback.
    trusted_until: Time,
}

/// The group that a request is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Expected {
    Group(GroupId),
    /// It is not known, and a read can be made again once it is.
    AnyForRead,
    AnyForWrite,
}

impl Receipts {
    /// Returns what to present on a connection. A proxy's or a gateway's caller may have `passed` more, which is never
    /// kept, so that it can refuse only that caller's requests.
    #[inline]
    pub fn present(&self, now: Time, expected: Expected, source: Source, passed: Option<&Seen>) -> Seen {
        self.present_with(now, expected, &[], source, passed)
    }

    /// Does the same, and adds the receipts of `others` as far as there is room.
    #[inline]
    pub fn present_with(
        &self,
        now: Time,
        expected: Expected,
        others: &[GroupId],
        source: Source,
        passed: Option<&Seen>,
    ) -> Seen {
        let guess = if let Expected::Group(group) = expected { Some(group) } else { self.last_group };
        let held = guess.and_then(|group| self.groups.get(&group)).filter(|held| !held.was_given_on(source));
        let formers = guess.and_then(|group| self.formers.get(&group)).map(|formers| &formers.groups);
        let recovery = passed.map_or(0, |passed| passed.recovery).max(self.recovery);
        let passed = passed.map_or(&[][..], Seen::receipts);
        if held.is_none() && formers.is_none() && others.is_empty() && passed.is_empty() {
            return Seen::new(recovery, Vec::new());
        }
        let formers =
            others.iter().chain(formers.into_iter().flatten()).filter_map(|former| self.groups.get(former));
        let formers =
            formers.filter(|former| held.is_none_or(|held| held.latest.group != former.latest.group));
        let all =
            held.into_iter().flat_map(Held::receipts).chain(passed).chain(formers.flat_map(Held::receipts));
        let is_due = |receipt: &&Receipt| {
            [Expected::AnyForWrite, Expected::Group(receipt.group)].contains(&expected)
                || self.trusted_hash(now, receipt.group, source) != Some(receipt.hash)
        };
        let room = (passed.len() + ROOM_OF_A_RELAY).clamp(Seen::MAX_OF_A_CLIENT, Seen::MAX_RECEIPTS);
        Seen::new(recovery, all.filter(is_due).take(room).copied().collect())
    }

    /// Notes that `group` has served some of these keys, and that no route says so.
    pub fn note_unrouted(&mut self, group: GroupId, keys: &Fences) {
        let Some(held) = self.groups.get_mut(&group) else { return };
        if !held.unrouted.as_ref().is_some_and(|all| all.encloses(keys)) {
            let all = held.unrouted.get_or_insert_with(|| Box::new(keys.clone()));
            self.unrouted.remove(&(all.high.clone(), group));
            widen(all, keys);
            self.unrouted.insert((all.high.clone(), group), all.low.clone());
        }
    }

    /// Returns the groups that may have served some of these keys without a route, and have not just answered.
    fn due_for(&self, keys: &Fences, now: Time, source: Source) -> impl Iterator<Item = &Held> {
        let reaching = self.unrouted.range((High::Key(keys.low.clone()), GroupId(0))..);
        reaching
            .filter(|((high, _), low)| keys.high.is_above(low) && high.is_above(&keys.low))
            .map(|((_, group), _)| &self.groups[group])
            .filter(move |held| !held.is_trusted(now, source))
    }

    /// Lists the groups that may have served some of these keys without a route, and have not just answered. Those that have
    /// gone longest without a check are first, and of those the one that answered last.
    pub fn unrouted_in(&self, now: Time, keys: &Fences, source: Source) -> Vec<GroupId> {
        let mut due: Vec<_> = self.due_for(keys, now, source).collect();
        due.sort_unstable_by_key(|held| (held.checked_through, Reverse(held.answered_at)));
        due.iter().take(MAX_FORMERS).map(|held| held.latest.group).collect()
    }

    /// Returns [`Seen::checked_before`] for a write of these keys that has room for no more than is `presented`. `group` is that
    /// of its route.
    pub fn check_left_out(
        &mut self,
        now: Time,
        keys: &Fences,
        group: Option<GroupId>,
        presented: &Seen,
        source: Source,
    ) -> u32 {
        if let Some(formers) = group.and_then(|group| self.formers.get(&group)) {
            let (listed, keys) = (formers.groups.clone(), formers.keys.clone());
            listed.into_iter().for_each(|former| self.note_unrouted(former, &keys));
        }
        let left_out = self
            .due_for(keys, now, source)
            .filter(|held| Some(held.latest.group) != group && !held.is_among(presented));
        left_out.map(|held| held.checked_through.saturating_add(1)).min().unwrap_or(0)
    }

    /// Notes that an answer about these keys has accepted what was `presented`. Says whether they may have come from the
    /// rollback of another group, for whose receipts the request had no room.
    pub fn settle_unrouted(
        &mut self,
        now: Time,
        receipt: &Receipt,
        presented: &Seen,
        keys: &Fences,
        source: Source,
    ) -> bool {
        let is_behind =
            |held: &Held| held.checked_through < receipt.date() && held.latest.group != receipt.group;
        for accepted in presented.receipts() {
            let held = self.groups.get_mut(&accepted.group);
            if let Some(held) = held.filter(|held| is_behind(held) && held.is_among(presented)) {
                held.checked_through = receipt.date();
            }
        }
        self.due_for(keys, now, source).any(is_behind)
    }

    /// Returns the hash with which the group has just answered the router, if it has.
    fn trusted_hash(&self, now: Time, group: GroupId, source: Source) -> Option<u64> {
        self.groups.get(&group).filter(|held| held.is_trusted(now, source)).map(|held| held.latest.hash)
    }

    /// Notes that `keys`, of which `former` may have served some, are now in `group`.
    pub fn note_move(&mut self, former: GroupId, group: GroupId, keys: &Fences) {
        let earlier = self.formers.get(&former).map(|formers| formers.groups.clone()).unwrap_or_default();
        for former in earlier.into_iter().rev().chain([former]) {
            if former != group && self.groups.contains_key(&former) && !planted!(ForgetFormerGroup) {
                let new = || Formers { groups: SmallVec::new(), keys: keys.clone(), is_partial: false };
                let formers = self.formers.entry(group).or_insert_with(new);
                widen(&mut formers.keys, keys);
                formers.groups.retain(|other| *other != former);
                formers.groups.insert(0, former);
                // The group itself may have taken one place in the list from which these came.
                formers.is_partial |= formers.groups.len() + 1 >= MAX_FORMERS;
                if formers.groups.len() > MAX_FORMERS {
                    let (left_out, keys) = (formers.groups.remove(MAX_FORMERS), formers.keys.clone());
                    self.note_unrouted(left_out, &keys);
                }
            }
        }
    }

    /// Whether the group may have more former groups than its requests present.
    #[inline]
    pub fn has_unlisted_formers(&self, group: GroupId) -> bool {
        self.formers.get(&group).is_some_and(|formers| formers.is_partial)
    }

    /// Forgets the former groups whose receipts a group has accepted by giving this `receipt`, and says whether any are left.
    /// If none is, those that had no room are listed next, as long as any of them is behind the receipt's date.
    #[inline]
    pub fn settle_formers(&mut self, now: Time, receipt: &Receipt, presented: &Seen, source: Source) -> bool {
        let Some(mut formers) = self.formers.swap_remove(&receipt.group) else { return false };
        formers.groups.retain(|&mut former| {
            self.groups.contains_key(&former)
                && self.trusted_hash(now, former, source).is_none()
                && !presented.receipts().iter().any(|receipt| receipt.group == former)
        });
        let are_any_left = !formers.groups.is_empty();
        if !are_any_left
            && formers.is_partial
            && self.settle_unrouted(now, receipt, presented, &formers.keys, source)
        {
            formers.groups = self.unrouted_in(now, &formers.keys, source).into();
            formers.groups.retain(|former| *former != receipt.group);
        }
        if !formers.groups.is_empty() {
            self.formers.insert(receipt.group, formers);
        }
        are_any_left
    }

    /// Says whether an answer with this receipt may lack something that the client has seen and has not `presented`. If
    /// so, the next request for that group presents it on any connection.
    #[inline]
    pub fn doubt(&mut self, receipt: &Receipt, presented: &Seen) -> bool {
        let Some(held) = self.groups.get_mut(&receipt.group) else { return false };
        let is_unchecked = |held: &Receipt| {
            let is_same_term = |other: &Receipt| (other.group, other.hash) == (held.group, held.hash);
            !is_same_term(receipt) && !presented.receipts().iter().any(is_same_term)
        };
        let is_doubtful = is_unchecked(&held.latest) || held.unchecked.iter().any(is_unchecked);
        if is_doubtful {
            held.heard.clear();
            self.last_group = Some(receipt.group);
        }
        is_doubtful && !planted!(TrustUncheckedRead)
    }

    /// Keeps the receipt of an answer to a request that had `presented` these, and was made no sooner than `asked_at`. It
    /// `is_direct` unless the machine at `source` had to ask another.
    #[inline]
    pub fn keep(
        &mut self,
        receipt: Receipt,
        presented: &Seen,
        asked_at: Time,
        source: Source,
        is_direct: bool,
    ) {
        self.answers += 1;
        self.recovery = self.recovery.max(receipt.recovery);
        self.last_group = Some(receipt.group);
        let place = self.groups.get_index_of(&receipt.group).unwrap_or_else(|| self.add(receipt));
        let held = &mut self.groups[place];
        held.answered_at = self.answers;
        if held.latest.hash != receipt.hash || !held.unchecked.is_empty() {
            held.reconcile(receipt, presented);
        }
        held.latest.index = held.latest.index.max(receipt.index);
        if held.unchecked.is_empty() {
            held.note_answer(asked_at, source, is_direct);
        }
    }

    /// Makes a place for a group's first receipt.
    #[cold]
    fn add(&mut self, latest: Receipt) -> usize {
        if self.groups.len() >= MAX_GROUPS
            && let Some(stalest) = (0..self.groups.len()).min_by_key(|&place| self.groups[place].answered_at)
            && let Some((group, Held { unrouted: Some(keys), .. })) = self.groups.swap_remove_index(stalest)
        {
            self.unrouted.remove(&(keys.high, group));
        }
        let held = Held {
            latest,
            unchecked: Vec::new(),
            heard: SmallVec::new(),
            answered_at: 0,
            unrouted: None,
            checked_through: latest.date(),
        };
        self.groups.insert_full(latest.group, held).0
    }
}

/// Makes `all` enclose `keys`.
fn widen(all: &mut Fences, keys: &Fences) {
    if !all.encloses(keys) {
        *all = Fences { low: (&all.low).min(&keys.low).clone(), high: (&all.high).max(&keys.high).clone() };
    }
}

impl Held {
    fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.unchecked.iter().chain([&self.latest])
    }

    fn is_among(&self, presented: &Seen) -> bool {
        let is_presented = |held: &Receipt| {
            presented.receipts().iter().any(|other| (other.group, other.hash) == (held.group, held.hash))
        };
        self.receipts().all(is_presented)
    }

    fn is_trusted(&self, now: Time, (router, _): Source) -> bool {
        self.heard.get(router).is_some_and(|heard| now < heard.trusted_until)
    }

    #[inline]
    fn was_given_on(&self, (router, connection): Source) -> bool {
        self.heard.get(router).is_some_and(|heard| heard.given_on.contains(&Some(connection)))
    }

    #[inline]
    fn note_answer(&mut self, asked_at: Time, (router, connection): Source, is_direct: bool) {
        if self.heard.len() <= router {
            self.heard.resize(router + 1, Heard::default());
        }
        let Heard { given_on, trusted_until } = &mut self.heard[router];
        *trusted_until = (asked_at + QUICKEST_ROLLBACK).max(*trusted_until);
        if is_direct && !given_on.contains(&Some(connection)) {
            *given_on = [Some(connection), given_on[0]];
        }
    }

    /// Makes the hash of `receipt` the latest, and drops the receipts that its group has just accepted.
    #[cold]
    fn reconcile(&mut self, receipt: Receipt, presented: &Seen) {
        self.unchecked.push(self.latest);
        self.latest =
            self.unchecked.extract_if(.., |held| held.hash == receipt.hash).last().unwrap_or(receipt);
        // A leader whose disks are full accepts entries that it has logged, but its receipt names only those it has applied.
        let is_accepted = |held: &Receipt| {
            held.index <= receipt.index
                && presented.receipts().iter().any(|presented| presented.implies(held))
        };
        self.unchecked.retain(|held| !is_accepted(held));
        if self.unchecked.len() > MAX_UNCHECKED {
            self.unchecked.remove(1);
        }
        self.checked_through = self.receipts().map(Receipt::date).min().unwrap_or(0);
        self.heard.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::super::connections::Connections;
    use super::*;

    const GROUP: GroupId = GroupId(1);
    const START: Time = Time::ZERO;

    fn connections() -> [Source; 2] {
        let mut all = Connections::new(fastrand::Rng::with_seed(0), &[]);
        ["a", "b"].map(|address| all.introduce(&address.into())).map(|peer| (0, all.id(peer)))
    }

    fn receipt(hash: u64, index: u64) -> Receipt {
        Receipt { group: GROUP, index, hash, recovery: 0 }
    }

    #[test]
    fn the_index_finds_exactly_the_ranges_that_overlap_even_after_groups_are_forgotten() {
        let (mut receipts, [source, _], mut rng) =
            (Receipts::default(), connections(), fastrand::Rng::with_seed(1));
        let mut draw_keys = |width| {
            let low = rng.u16(..1000);
            let high = Some((low + rng.u16(1..width)).to_be_bytes()).filter(|_| rng.u8(..) > 0);
            Fences::new(&low.to_be_bytes(), high.as_ref().map(|high| &high[..]))
        };
        for group in (0..MAX_GROUPS as u32 + 100).map(GroupId) {
            receipts.keep(Receipt { group, ..receipt(7, 20) }, &Seen::default(), START, source, false);
            (0..group.0 % 3).for_each(|_| receipts.note_unrouted(group, &draw_keys(5)));
        }
        for keys in (0..50).map(|_| draw_keys(3)) {
            let overlaps = |held: &&Held| held.unrouted.as_ref().is_some_and(|all| all.overlaps(&keys));
            let group = |held: &Held| held.latest.group;
            let mut found: Vec<_> =
                receipts.due_for(&keys, START + QUICKEST_ROLLBACK, source).map(group).collect();
            let mut expected: Vec<_> = receipts.groups.values().filter(overlaps).map(group).collect();
            [&mut found, &mut expected].into_iter().for_each(|groups| groups.sort());
            assert_eq!(found, expected);
        }
    }

    #[test]
    fn routers_that_share_receipts_do_not_make_each_other_present_them_again() {
        let (mut receipts, [(_, connection), _]) = (Receipts::default(), connections());
        let sources = (0..8).map(|router| (router, connection));
        sources
            .clone()
            .for_each(|source| receipts.keep(receipt(7, 20), &Seen::default(), START, source, true));
        for source in sources {
            assert!(receipts.present(START, Expected::Group(GROUP), source, None).is_empty());
        }
    }

    #[test]
    fn a_receipt_follows_its_range_until_it_is_accepted_but_not_while_its_group_has_just_answered() {
        let (mut receipts, [source, _]) = (Receipts::default(), connections());
        let (later, heir) = (START + QUICKEST_ROLLBACK, GroupId(3));
        receipts.keep(receipt(7, 20), &Seen::default(), START, source, true);
        receipts.note_move(GROUP, GroupId(2), &Fences::all());
        receipts.note_move(GroupId(2), heir, &Fences::all());
        let passed = Seen::new(0, vec![receipt(6, 10), receipt(7, 15)]);
        let presented = receipts.present(START, Expected::Group(heir), source, Some(&passed));
        assert_eq!(presented.receipts(), [receipt(6, 10)]);
        let presented = receipts.present(later, Expected::Group(heir), source, None);
        assert_eq!(presented.receipts(), [receipt(7, 20)]);
        let of_heir = Receipt { group: heir, ..receipt(9, 1) };
        assert!(receipts.settle_formers(later, &of_heir, &Seen::default(), source));
        assert!(!receipts.settle_formers(later, &of_heir, &presented, source));
        assert!(receipts.present(later, Expected::Group(heir), source, None).is_empty());
    }

    #[test]
    fn a_router_presents_what_another_has_seen_although_their_connections_have_one_number() {
        let (one, [(_, connection), _]) = (SharedReceipts::default(), connections());
        let other = one.clone();
        one.lock().keep(receipt(7, 20), &Seen::default(), START, one.source(connection), true);
        assert!(one.lock().present(START, Expected::Group(GROUP), one.source(connection), None).is_empty());
        let presented = other.lock().present(START, Expected::Group(GROUP), other.source(connection), None);
        assert_eq!(presented.receipts(), [receipt(7, 20)]);
    }

    #[test]
    fn a_receipt_is_presented_until_the_connection_has_itself_given_its_hash() {
        let (mut receipts, [first, second]) = (Receipts::default(), connections());
        receipts.keep(receipt(7, 20), &Seen::default(), START, first, true);
        receipts.keep(receipt(7, 10), &Seen::default(), START, first, false);
        assert!(receipts.present(START, Expected::Group(GROUP), first, None).is_empty());
        let presented = receipts.present(START, Expected::Group(GROUP), second, None);
        assert_eq!(presented.receipts(), [receipt(7, 20)]);
        receipts.keep(receipt(8, 21), &presented, START, second, true);
        assert!(receipts.present(START, Expected::Group(GROUP), second, None).is_empty());
        assert_eq!(receipts.present(START, Expected::AnyForWrite, first, None).receipts(), [receipt(8, 21)]);
    }

    #[test]
    fn a_new_leaders_receipt_replaces_no_receipt_that_it_was_not_shown() {
        let (mut receipts, [connection, _]) = (Receipts::default(), connections());
        (1..10).for_each(|term| {
            receipts.keep(receipt(term, 10 * term), &Seen::default(), START, connection, true)
        });
        let presented = receipts.present(START, Expected::Group(GROUP), connection, None);
        assert_eq!(presented.receipts(), [receipt(1, 10), receipt(8, 80), receipt(9, 90)]);
        assert!(
            receipts.doubt(&receipt(9, 91), &Seen::default()) && !receipts.doubt(&receipt(9, 91), &presented)
        );
        receipts.keep(receipt(9, 91), &presented, START, connection, true);
        assert!(receipts.present(START, Expected::Group(GROUP), connection, None).is_empty());
    }

    #[test]
    fn the_group_that_answered_longest_ago_is_forgotten_but_not_its_recovery_number() {
        let (mut receipts, [connection, _]) = (Receipts::default(), connections());
        for group in (2..2 * MAX_GROUPS as u32).map(GroupId) {
            let recovery = u16::from(group.0 == 2);
            receipts.keep(
                Receipt { group, recovery, ..receipt(1, 1) },
                &Seen::default(),
                START,
                connection,
                false,
            );
            receipts.keep(receipt(1, 1), &Seen::default(), START, connection, false);
        }
        assert_eq!(receipts.groups.len(), MAX_GROUPS);
        assert_eq!(
            receipts.present(START, Expected::Group(GROUP), connection, None),
            Seen::new(1, vec![receipt(1, 1)])
        );
        assert_eq!(
            receipts.present(START, Expected::Group(GroupId(2)), connection, None),
            Seen::new(1, Vec::new())
        );
    }
}
