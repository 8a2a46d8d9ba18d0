//! Room for the sessions of callers that hold few, once a flood has used up that of their depot or their group.
//!
//! The replicated [`Sessions`] know depots and not callers, so a caller that may write to many depots, or to the same
//! keys as another, can take all the room that they offer. A leader does know who sends each write. So it keeps a reserve
//! beyond that room, and shares it out among parties. This decides only which writes are proposed: no session is
//! forgotten for it, and the replicas need not agree on it. A new leader begins with a full reserve.
//!
//! A proxy or a gateway is one party, and names the caller of each write that it passes on. The party's share is divided
//! among those callers. It does not grow with their number, so a stolen proxy gains nothing by inventing more. But it speaks for
//! many, so it gets a larger share, more finely divided, for as long as half of the reserve is left for all the others. Callers that
//! flood some depots cannot take the last part of that share, which is for those who write to other depots.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{CallerNumber, Stamp, Write, depot_from};

use crate::state::{Attempt, Growth, Scope, Sessions};
use crate::{Limits, MachineId, PartyId, Time};

/// A party gets more only while so many bytes are free for each that it holds. The first gets about 500 sessions, and the
/// thousandth about ten.
const FREE_PER_HELD: usize = 256;
/// A named caller gets more only while so many bytes of its party's share are free for each that it holds. So one alone gets
/// a quarter.
const FREE_PER_CALLERS_BYTE: usize = 3;
/// The same two figures for a named caller's draw on what is free beyond half of the reserve. The first caller then gets as
/// much as a party, and the hundredth about thirty sessions.
const SURPLUS_PER_HELD: usize = 4;
const SURPLUS_PER_CALLERS_BYTE: usize = 40;
/// The same two figures for all the callers of one depot, which may go further into the surplus while they hold little.
const SURPLUS_PER_HELD_BY_DEPOTS: usize = 2;
const SURPLUS_PER_DEPOTS_BYTE: usize = 80;
/// Each leader in turn may give out a reserve, but none does beyond this many times [`Limits::session_bytes`].
const CEILING: usize = 4;
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// A party as the machine that took its request knows it, [with the caller](PartyId::with_caller) that it named.
pub type Sender = (MachineId, PartyId);

/// What one leader has given out.
#[derive(Default)]
pub struct SessionReserve {
    accounts: BTreeMap<(MachineId, PartyId), Account>,
    /// The sum over all accounts.
    drawn_bytes: usize,
    review_at: Time,
}

#[derive(Default)]
struct Account {
    /// The size of its sessions at the last review, and the most that its writes since then can add.
    held_bytes: usize,
    /// The part of that which the reserve gave. A session can also grow within its depot's allowance. That counts against
    /// its party's share, but must not leave less for the others.
    drawn_bytes: usize,
    /// What each of its named callers holds, reckoned in the same way.
    held_by: BTreeMap<CallerNumber, usize>,
    /// What the reserve gave for the keys of each depot.
    drawn_for: BTreeMap<u32, usize>,
    grants: BTreeMap<Scope, Grant>,
}

/// A session that has drawn on the reserve.
struct Grant {
    /// The block of numbers that was last paid for.
    block: Option<u64>,
    newest: Stamp,
    /// The part of its size that the reserve gave.
    drawn_bytes: usize,
    /// Who last wrote under it. Only a proxy's own session has several writers.
    caller: Option<CallerNumber>,
    /// The depot of its first write that drew on the reserve.
    depot: u32,
}

impl SessionReserve {
    /// Whether the sender may send a write for which `sessions` has no room. If so, it is charged for that.
    pub fn admits(
        &mut self,
        (machine, party): Sender,
        attempt: &Attempt,
        write: &Write,
        sessions: &Sessions,
        limits: &Limits,
    ) -> bool {
        let Growth { scope, block, bytes, own_bytes } = Growth::of(attempt, write);
        let (party, caller) = party.split();
        let account = self.accounts.get(&(machine, party));
        let grant = account.and_then(|account| account.grants.get(&scope));
        let is_paid = block.is_some() && grant.is_some_and(|grant| grant.block == block);
        let cost = own_bytes + if is_paid { 0 } else { bytes };
        let newest = grant.map_or(Stamp(0), |grant| grant.newest).max(attempt.id.stamp);
        let drawn_bytes = grant.map_or(0, |grant| grant.drawn_bytes) + cost;
        let free = (limits.session_bytes / 2).saturating_sub(self.drawn_bytes);
        let surplus = if caller.is_some() { free.saturating_sub(limits.session_bytes / 4) } else { 0 };
        let claim =
            |per_callers_byte| account.map_or(0, |account| account.claim_of(caller, per_callers_byte));
        let depot = grant.map_or(depot_from(write.key()), |grant| grant.depot);
        let depots_claim = account.map_or(0, |account| account.claim_of_depot(depot));
        let has_share = claim(FREE_PER_CALLERS_BYTE) * FREE_PER_HELD < free
            || claim(SURPLUS_PER_CALLERS_BYTE) * SURPLUS_PER_HELD < surplus
            || depots_claim.max(claim(SURPLUS_PER_DEPOTS_BYTE)) * SURPLUS_PER_HELD_BY_DEPOTS < surplus;
        if (cost > 0 && !has_share) || sessions.total_bytes() >= CEILING * limits.session_bytes {
            return false;
        }
        let account = self.accounts.entry((machine, party)).or_default();
        account.grants.insert(scope, Grant { block, newest, drawn_bytes, caller, depot });
        *account.drawn_for.entry(depot).or_default() += cost;
        if let Some(caller) = caller.filter(|_| cost > 0) {
            *account.held_by.entry(caller).or_default() += cost;
        }
        account.held_bytes += cost;
        account.drawn_bytes += cost;
        self.drawn_bytes += cost;
        true
    }

    /// Charges each party for what its sessions now take. A session is paid for until the group has forgotten it, so a
    /// party gains nothing by keeping its sessions alive.
    pub fn tick(&mut self, sessions: &Sessions, limits: &Limits, now: Time) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        self.accounts.retain(|_, account| {
            account.review(sessions, limits);
            !account.grants.is_empty()
        });
        self.drawn_bytes = self.accounts.values().map(|account| account.drawn_bytes).sum();
    }
}

impl Account {
    /// How large the party's share must be for this caller to get more of it.
    fn claim_of(&self, caller: Option<CallerNumber>, per_callers_byte: usize) -> usize {
        let own = caller.and_then(|caller| self.held_by.get(&caller)).copied().unwrap_or(0);
        self.held_bytes + per_callers_byte * own
    }

    fn claim_of_depot(&self, depot: u32) -> usize {
        self.held_bytes + SURPLUS_PER_DEPOTS_BYTE * self.drawn_for.get(&depot).copied().unwrap_or(0)
    }

    fn review(&mut self, sessions: &Sessions, limits: &Limits) {
        self.held_bytes = 0;
        self.held_by.clear();
        self.drawn_for.clear();
        let mut drawn_by = BTreeMap::<CallerNumber, usize>::new();
        self.grants.retain(|scope, grant| {
            let Some(bytes) = sessions.bytes_to_keep(scope, grant.newest) else { return false };
            grant.drawn_bytes = grant.drawn_bytes.min(bytes);
            *self.drawn_for.entry(grant.depot).or_default() += grant.drawn_bytes;
            match grant.caller {
                Some(caller) => {
                    *self.held_by.entry(caller).or_default() += bytes;
                    *drawn_by.entry(caller).or_default() += grant.drawn_bytes;
                }
                None => self.held_bytes += bytes,
            }
            true
        });
        // Without a surplus, no caller is given this much. What its sessions have beyond it from their depot's allowance must not leave less
        // for the party's other callers. What the reserve gave always counts, since a party can name one caller for all of it.
        let most = limits.session_bytes / 4 / FREE_PER_HELD / FREE_PER_CALLERS_BYTE;
        let charge = |(caller, &bytes): (_, &usize)| bytes.min(most).max(drawn_by[caller]);
        self.held_bytes += self.held_by.iter().map(charge).sum::<usize>();
        self.drawn_bytes = self.drawn_bytes.min(self.held_bytes);
    }
}

#[cfg(test)]
mod tests {
    use rightlink_wire::{SessionId, WriteId};

    use super::*;
    use crate::ClientId;

    #[derive(Default)]
    struct Group {
        sessions: Sessions,
        reserve: SessionReserve,
        limits: Limits,
        now: Time,
        /// Whom the party names in its writes, unless this is zero.
        caller: u16,
        is_in_other_depot: bool,
        /// What other parties have drawn.
        others_bytes: usize,
    }

    impl Group {
        /// Returns a group that has given out half of its reserve.
        fn without_surplus() -> Group {
            let mut group = Group { others_bytes: Limits::default().session_bytes / 4, ..Group::default() };
            group.review();
            group
        }

        /// Whether the reserve admits the write. It is not applied.
        fn admits(&mut self, party: u64, id: &WriteId) -> bool {
            let party = ClientId(party << (u64::BITS - ClientId::PARTY_BITS)).party();
            let sender = (MachineId(1), party.with_caller(CallerNumber::new(self.caller)));
            let write = Write::Delete { key: if self.is_in_other_depot { "l" } else { "k" }.into() };
            self.reserve.admits(sender, &Attempt::direct(*id), &write, &self.sessions, &self.limits)
        }

        fn writes(&mut self, party: u64, id: WriteId) -> bool {
            self.admits(party, &id).then(|| self.sessions.put(&id, b"k")).is_some()
        }

        /// Begins new sessions until one is refused, and returns how many.
        fn flood(&mut self, party: u64) -> usize {
            let first = self.sessions.stamps().len() as u64;
            (first..).take_while(|&session| self.writes(party, id(session, 1))).count()
        }

        fn review(&mut self) {
            self.now = self.now + REVIEW_EVERY;
            self.reserve.tick(&self.sessions, &self.limits, self.now);
            self.reserve.drawn_bytes += self.others_bytes;
        }
    }

    fn id(session: u64, number: u64) -> WriteId {
        WriteId { session: SessionId(session), number, stamp: Stamp(10), settled_below: number }
    }

    #[test]
    fn a_thousand_parties_that_flood_leave_room_for_another_to_go_on_writing() {
        let mut group = Group::default();
        (1..=1000).for_each(|party| assert!(group.flood(party) >= 10));
        assert!(group.sessions.total_bytes() <= group.limits.session_bytes / 2);
        for second in 0..10 {
            assert!((0..500).all(|number| group.writes(1001, id(u64::MAX, 500 * second + number))));
            group.review();
        }
    }

    #[test]
    fn a_party_gets_its_share_back_only_when_its_sessions_are_forgotten() {
        let mut group = Group::default();
        let share = group.flood(1);
        group.sessions.raise_floor(Stamp(11));
        group.review();
        assert_eq!(group.flood(1), 0);
        group.sessions.forget_before(Stamp(11));
        group.review();
        let is_admitted = |&session: &u64| group.admits(1, &WriteId { stamp: Stamp(11), ..id(session, 1) });
        assert_eq!((0..).take_while(is_admitted).count(), share);
    }

    /// The sessions grow within their depot's allowance, and then each draws on the reserve for one more write.
    #[test]
    fn a_party_with_long_sessions_leaves_room_for_another() {
        let mut group = Group::default();
        let unsettled = |session, block: u64| WriteId { settled_below: 0, ..id(session, 64 * block) };
        for session in 0..100 {
            (0..5000).for_each(|block| _ = group.sessions.put(&unsettled(session, block), b"k"));
            assert!(group.writes(1, unsettled(session, 5000)));
        }
        group.review();
        assert!(!group.writes(1, id(100, 1)));
        assert!((0..400).all(|session| group.writes(2, id(1000 + session, 1))));
    }

    #[test]
    fn a_hundred_callers_that_flood_through_a_proxy_leave_room_for_another_to_go_on_writing() {
        let mut group = Group::default();
        for caller in 1..=100 {
            group.caller = caller;
            assert!(group.flood(1) >= if caller <= 2 { 350 } else { 10 });
            group.review();
            assert_eq!(group.flood(1), 0);
        }
        group.caller = 101;
        for second in 0..10 {
            assert!((0..300).all(|number| group.writes(1, id(u64::MAX, 300 * second + number))));
            group.review();
        }
    }

    #[test]
    fn any_number_of_callers_that_flood_one_depot_through_a_proxy_leave_room_for_another_depot() {
        let mut group = Group::default();
        for caller in 1..=1000 {
            group.caller = caller;
            group.flood(1);
        }
        group.review();
        for caller in 1..=1000 {
            group.caller = caller;
            group.flood(1);
        }
        (group.caller, group.is_in_other_depot) = (1001, true);
        assert!(group.flood(1) >= 150);
    }

    #[test]
    fn proxies_that_invent_callers_leave_nearly_half_of_the_reserve() {
        let (share, mut group) = (Group::default().flood(1), Group::default());
        for proxy in 1..=20 {
            for caller in 1..400 {
                group.caller = caller;
                group.flood(proxy);
            }
            assert!(proxy > 1 || group.sessions.total_bytes() <= group.limits.session_bytes / 19);
        }
        group.caller = 0;
        assert!(group.flood(21) > share * 9 / 20);
    }

    #[test]
    fn a_proxy_gains_nothing_by_inventing_callers() {
        let (share, mut group) = (Group::without_surplus().flood(1), Group::without_surplus());
        for caller in (1..2000).chain([0]) {
            group.caller = caller;
            group.flood(1);
            group.review();
        }
        assert_eq!(group.sessions.stamps().len(), share);
    }

    /// A session is counted for its last writer, so a proxy can put all that it was given under one caller.
    #[test]
    fn a_proxy_gains_nothing_by_moving_its_sessions_among_callers() {
        let share = Limits::default().session_bytes / 4 / FREE_PER_HELD;
        let (mut group, mut session) = (Group::without_surplus(), 0);
        for _ in 0..100 {
            // The second attempt costs nothing, since the first is not applied yet.
            while [2, 1].into_iter().all(|caller| {
                group.caller = caller;
                group.admits(1, &id(session, 1))
            }) {
                group.sessions.put(&id(session, 1), b"k");
                session += 1;
            }
            group.review();
        }
        assert!(group.sessions.total_bytes() <= share, "{session} new sessions");

        let (mut group, mut block) = (Group::without_surplus(), 0);
        for caller in 1..100 {
            group.caller = caller;
            while group.writes(1, WriteId { settled_below: 0, ..id(7, 64 * block) }) {
                block += 1;
            }
            group.review();
        }
        assert!(group.sessions.total_bytes() <= share, "one session of {block} blocks");
    }

    /// Each caller's session grows within its depot's allowance, and then draws on the reserve for one more write.
    #[test]
    fn callers_with_long_sessions_cost_their_proxy_a_third_each_and_other_parties_one_share() {
        let mut group = Group::without_surplus();
        let unsettled = |session, block: u64| WriteId { settled_below: 0, ..id(session, 64 * block) };
        for caller in 1..=3 {
            group.caller = caller;
            (0..5000).for_each(|block| _ = group.sessions.put(&unsettled(caller.into(), block), b"k"));
            assert!(group.writes(1, unsettled(caller.into(), 5000)));
            group.review();
            assert_eq!(group.flood(1), 0);
            // A neighbour pays for each new block. That must not add up to more than the share.
            group.caller = 9;
            for block in 0..1000 {
                assert_eq!(
                    group.writes(1, id(u64::MAX, 64 * (1000 * u64::from(caller) + block))),
                    caller < 3
                );
                group.review();
            }
        }
        assert!(
            group.reserve.drawn_bytes - group.others_bytes <= group.limits.session_bytes / 4 / FREE_PER_HELD
        );
    }

    /// Writes that come without an id are numbered under the proxy's own session.
    #[test]
    fn a_session_that_many_callers_share_is_paid_for_once() {
        let mut group = Group::default();
        for caller in 1..5000 {
            group.caller = caller;
            assert!(group.writes(1, id(7, 64 * u64::from(caller))));
            group.review();
        }
    }

    #[test]
    fn writes_that_are_not_applied_yet_are_charged_too() {
        let mut group = Group::default();
        assert!((0..1000).any(|session| !group.admits(1, &id(session, 1))));
        group.review();
        assert!(!group.admits(1, &id(1000, 1)));
        assert!((0..1000).any(|block| !group.admits(2, &id(0, 64 * block))));
    }

    #[test]
    fn changes_of_leader_do_not_add_up_without_bound() {
        let mut group =
            Group { limits: Limits { session_bytes: 9000, ..Limits::default() }, ..Group::default() };
        for _ in 0..1000 {
            group.reserve = SessionReserve::default();
            group.flood(1);
        }
        assert_eq!(group.sessions.total_bytes(), CEILING * 9000);
    }
}
