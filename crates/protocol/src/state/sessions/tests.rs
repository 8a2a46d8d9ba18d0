use rightlink_wire::Write;

use super::session::{BLOCK, BLOCK_BYTES, MAX_CURSORS};
use super::*;
use crate::base::codec;

const REPEAT: Verdict = Verdict::AlreadyApplied(Ending::Written);

impl Attempt {
    pub fn direct(id: WriteId) -> Attempt {
        Attempt::new(id, Some(Via::DIRECT))
    }
}

impl Sessions {
    /// Admits a put that has come through no proxy.
    pub fn put(&mut self, id: &WriteId, key: &[u8]) -> Verdict {
        self.admit(&Attempt::direct(*id), key, &Ending::Written)
    }

    /// Admits a put of a scan. With no way, it is an entry of format 7.
    fn put_via(&mut self, via: impl Into<Option<Via>>, id: WriteId, depot: u32) -> Verdict {
        self.admit(
            &Attempt::new(id, via.into()),
            &[&depot.to_be_bytes()[..], &[0; 8]].concat(),
            &Ending::Written,
        )
    }

    fn has_room(&self, id: &WriteId, write: &Write, limits: &Limits) -> bool {
        self.has_room_for(&Attempt::direct(*id), write, 0, limits)
    }

    fn revoke_at(&mut self, edition: u64, proxies: &[u8]) {
        let proxies = proxies.iter().map(|&proxy| ProxyId([proxy; 4])).collect();
        self.revoke(Revoked { version: (RecoveryNumber::default(), edition), proxies });
    }
}

/// Returns the way through these proxies. Those with odd numbers are confined to some depots.
fn through(proxies: &[u8]) -> Via {
    proxies.iter().fold(Via::DIRECT, |via, &proxy| via.through(ProxyId([proxy; 4]), proxy % 2 == 1))
}

fn id(number: u64, settled_below: u64, stamp: u64) -> WriteId {
    WriteId { session: SessionId(7), number, stamp: Stamp(stamp), settled_below }
}

#[test]
fn pipelined_writes_apply_once_in_any_order() {
    let mut sessions = Sessions::default();
    let verdicts = [3, 1, 3, 2, 1].map(|number| sessions.put(&id(number, 1, 10), b"k"));
    use Verdict::*;
    assert_eq!(verdicts, [New, New, REPEAT, New, REPEAT]);
}

#[test]
fn a_settled_write_is_not_applied_when_a_copy_arrives_late() {
    let mut sessions = Sessions::default();
    sessions.put(&id(1, 1, 10), b"k");
    sessions.put(&id(2, 2, 10), b"k");
    assert_eq!(sessions.put(&id(1, 1, 10), b"k"), Verdict::TooOld);
}

fn delete_in(depot: u32) -> Write {
    Write::Delete { key: depot.to_be_bytes().to_vec().into() }
}

/// Admits the ids that `id_of` gives for as long as there is room, and returns how many. Each depot has other sessions.
fn flood(sessions: &mut Sessions, depot: u32, id_of: impl Fn(u64) -> WriteId) -> usize {
    let write = delete_in(depot);
    let mut admit = |id: WriteId| {
        let id = WriteId { session: SessionId(id.session.0 ^ u64::from(depot - 1) << 32), ..id };
        sessions.has_room(&id, &write, &Limits::default()) && sessions.put(&id, write.key()) == Verdict::New
    };
    (0..1_000_000).take_while(|&n| admit(id_of(n))).count()
}

fn invented(session: u64) -> WriteId {
    WriteId { session: SessionId(session), ..id(1, 1, 10) }
}

#[test]
fn invented_sessions_are_refused_to_their_depots_alone() {
    let mut sessions = Sessions::default();
    let admitted: usize = (1..=20).map(|depot| flood(&mut sessions, depot, invented)).sum();
    assert!((250_000..350_000).contains(&admitted), "{admitted}");
    assert!(sessions.has_room(&invented(0), &delete_in(40), &Limits::default()));
    // A client of a flooded depot that has its session goes on, whatever its numbers.
    assert!(sessions.has_room(&WriteId { number: 1000, ..invented(0) }, &delete_in(1), &Limits::default()));
    assert_eq!(sessions.usage.get(), Some(&sessions.add_up()));
    sessions.forget_before(Stamp(11));
    assert!(sessions.has_room(&invented(u64::MAX), &delete_in(1), &Limits::default()));
}

#[test]
fn the_scans_of_each_depot_above_65535_have_room_of_their_own() {
    let scan_in = |depot: u32| Write::Delete { key: [&depot.to_be_bytes()[..], &[0; 8]].concat().into() };
    for flooded in [scan_in(70_000), delete_in(70_000)] {
        let (mut sessions, limits) = (Sessions::default(), Limits::default());
        for id in (0..).map(invented) {
            if !sessions.has_room(&id, &flooded, &limits) {
                break;
            }
            sessions.put(&id, flooded.key());
        }
        assert!(sessions.has_room(&invented(u64::MAX), &scan_in(70_001), &limits));
    }
}

/// An honest client of a confined proxy does this if its keys are a hashed id and then a small number.
#[test]
fn the_depots_above_65535_together_leave_room_for_the_others() {
    let (mut sessions, limits) = (Sessions::default(), Limits::default());
    for depot in 70_000..1_000_000u32 {
        let write = Write::Delete { key: [&depot.to_be_bytes()[..], &[0; 8]].concat().into() };
        if sessions.has_room_for(&Attempt::new(invented(0), Some(through(&[1]))), &write, 0, &limits) {
            sessions.put_via(through(&[1]), invented(0), depot);
        }
    }
    assert!(sessions.has_room(&invented(1), &delete_in(17), &limits));
    assert!(sessions.has_room(&invented(1), &Write::Delete { key: "text".into() }, &limits));
    assert_eq!(sessions.usage.get(), Some(&sessions.add_up()));
}

#[test]
fn numbers_that_are_never_settled_count_too() {
    let sparse = |n| WriteId { number: BLOCK * (n / 100), settled_below: 0, ..invented(n % 100) };
    assert!(flood(&mut Sessions::default(), 1, sparse) < Limits::default().session_bytes / BLOCK_BYTES);
}

/// A leader judges a write by what it has applied, so it takes all of a burst or none.
#[test]
fn bursts_under_known_sessions_do_not_use_up_the_room_of_other_depots() {
    let (mut sessions, write, limits) = (Sessions::default(), delete_in(1), Limits::default());
    for session in 0..flood(&mut sessions, 1, invented).min(2000) {
        let ids = (1..1000).map(|block| WriteId { number: BLOCK * block, ..invented(session as u64) });
        let taken: Vec<_> = ids.filter(|id| sessions.has_room(id, &write, &limits)).collect();
        taken.iter().for_each(|id| _ = sessions.put(id, write.key()));
    }
    let admitted = flood(&mut sessions, 2, invented);
    assert!(admitted > 9000, "another depot could begin {admitted} sessions");
    assert!(sessions.total_bytes() < limits.session_bytes);
}

#[test]
fn no_caller_can_tell_which_sessions_collide() {
    let hash = || Sessions::default().by_id.hasher().hash_one(Scope { session: SessionId(7), depot: None });
    assert_ne!(hash(), hash());
}

#[test]
fn ids_and_the_floor_survive_a_move() {
    let (mut giver, mut taker) = (Sessions::default(), Sessions::default());
    giver.put(&id(1, 1, 10), b"k");
    taker.merge(giver.clone());
    assert_eq!(taker.put(&id(1, 1, 10), b"k"), REPEAT);

    giver.forget_before(Stamp(11));
    let mut taker = Sessions::default();
    taker.merge(giver);
    assert_eq!(taker.put(&id(2, 1, 20), b"k"), Verdict::New);
    assert_eq!(taker.put(&id(1, 1, 10), b"k"), Verdict::TooOld);
}

#[test]
fn a_write_from_after_a_recovery_shuts_out_every_write_from_before_it_even_after_a_move() {
    let recovery = RecoveryNumber::default().next().first_stamp().0;
    let (mut giver, mut taker) = (Sessions::default(), Sessions::default());
    assert_eq!(giver.put(&id(1, 1, recovery + 500), b"k"), Verdict::New);
    taker.merge(giver.clone());
    for mut sessions in [giver, taker] {
        let of_another_session = |stamp| WriteId { session: SessionId(8), ..id(1, 1, stamp) };
        assert_eq!(sessions.put(&of_another_session(recovery - 1), b"k"), Verdict::TooOld);
        assert_eq!(sessions.put(&of_another_session(recovery), b"k"), Verdict::New);
    }
}

#[test]
fn the_answers_to_repeat_survive_a_move_and_are_bounded() {
    let (mut giver, mut taker) = (Sessions::default(), Sessions::default());
    let cleared = Ending::Cleared(Some(Key::after(b"k")));
    for number in 0..=MAX_CURSORS as u64 {
        giver.admit(&Attempt::direct(id(number, 0, 10)), b"k", &cleared);
    }
    giver.admit(&Attempt::direct(id(40, 0, 10)), b"k", &Ending::Kept);
    taker.put(&id(41, 0, 10), b"k");
    taker.merge(giver.batch_before(usize::MAX, &Fences::all(), &Limits::default()).0);
    assert_eq!(
        [0, 1, 40, 41].map(|number| taker.put(&id(number, 0, 10), b"k")),
        [Ending::Written, cleared, Ending::Kept, Ending::Written].map(Verdict::AlreadyApplied)
    );
}

#[test]
fn a_run_takes_along_only_the_sessions_that_may_have_written_to_it() {
    let keys: [&[u8]; 5] = [b"a", b"depot-07/", b"depot-07/12", b"depot-08", b"z"];
    let of = |session: usize| WriteId { session: SessionId(session as _), ..id(1, 1, 10) };
    let (mut giver, mut taker) = (Sessions::default(), Sessions::default());
    keys.iter().enumerate().for_each(|(session, key)| _ = giver.put(&of(session), key));
    let run = Fences::new(b"depot-07/", Some(b"depot-07/2"));
    taker.merge(giver.batch_before(usize::MAX, &run, &Limits::default()).0);
    // The next move must carry them on.
    let (mut third, _) = taker.batch_before(usize::MAX, &run, &Limits::default());
    assert_eq!(third.stamps().len(), 2);
    assert_eq!([1, 2].map(|session| third.put(&of(session), keys[session])), [REPEAT; 2]);
}

#[test]
fn no_write_is_new_after_a_move_although_sessions_were_forgotten_between_its_batches() {
    let of = |session: u64| WriteId { session: SessionId(session), ..id(1, 1, 10 + session % 7) };
    let (mut giver, mut taker) = (Sessions::default(), Sessions::default());
    (0..100).for_each(|session| _ = giver.put(&of(session), b"k"));
    let (limits, mut end) = (Limits { piece_bytes: 500, ..Limits::default() }, usize::MAX);
    for round in 0.. {
        giver.forget_before(Stamp(10 + round.min(3)));
        let (batch, start) = giver.batch_before(end, &Fences::all(), &limits);
        taker.merge(batch);
        end = start;
        if end == 0 {
            assert!(round > 3);
            break;
        }
    }
    assert!((0..100).all(|session| taker.put(&of(session), b"k") != Verdict::New));
}

#[test]
fn a_client_has_one_session_for_all_depots_unless_its_proxy_is_confined() {
    for (via, expected) in
        [(Via::DIRECT, 1), (through(&[2]), 1), (through(&[1]), 1000), (through(&[1, 2]), 1000)]
    {
        let mut sessions = Sessions::default();
        (0..1000).for_each(|n| _ = sessions.put_via(via, id(n.into(), 0, 10), 1000 * n));
        assert_eq!(sessions.stamps().len(), expected);
    }
}

#[test]
fn a_retry_is_recognised_and_a_settled_write_shut_out_whichever_ways_they_take() {
    let ways = [Via::DIRECT, Via::UNKNOWN, through(&[1]), through(&[2]), through(&[3]), through(&[1, 2])];
    for first in ways.map(Some).into_iter().chain([None]) {
        for second in ways {
            let mut sessions = Sessions::default();
            assert_eq!(sessions.put_via(first, id(2, 2, 10), 17), Verdict::New);
            let mut sessions: Sessions = codec::decode(&codec::encode(&sessions)).unwrap();
            let verdicts = [2, 1, 3].map(|number| sessions.put_via(second, id(number, 1, 10), 17));
            assert_eq!(verdicts, [REPEAT, Verdict::TooOld, Verdict::New], "{first:?}, then {second:?}");
        }
    }
}

#[test]
fn entries_of_format_7_keep_their_effect_and_their_encoding() {
    let mut sessions = Sessions::default();
    sessions.admit(&Attempt::new(id(5, 5, 10), None), b"", &Ending::Kept);
    assert_eq!(sessions.put_via(None, id(1, 1, 11), 0), Verdict::New);
    // Each has its session and depot, the newest stamp, `settled_below`, one block, no cursor, and its reach.
    let (first, second) = ([7, 0, 10, 5, 1, 0, 32, 32, 0, 0, 0], [7, 1, 0, 11, 1, 1, 0, 2, 0, 0, 0, 0]);
    assert_eq!(codec::encode(&sessions), [&[2][..], &first, &second, &[0]].concat());
    assert_eq!(sessions.put_via(None, id(1, 1, 11), 1), Verdict::New);
}

#[test]
fn a_revoked_proxys_word_is_doubted_after_a_move_and_stops_no_newer_write() {
    for thief in [through(&[1]), through(&[1, 2]), through(&[4, 1]), through(&[1, 2, 4, 6])] {
        let (mut giver, mut taker) = (Sessions::default(), Sessions::default());
        giver.put_via(Via::DIRECT, id(1, 1, 10), 17);
        giver.put_via(thief, id(2, 1, 10), 17);
        giver.put_via(thief, id(u64::MAX, u64::MAX, 10), 18);
        taker.merge(giver.batch_before(usize::MAX, &Fences::all(), &Limits::default()).0);
        taker.revoke_at(5, &[1]);
        // The roster of the next leader lags.
        taker.revoke_at(4, &[]);
        let mut put = |number, stamp, depot| taker.put_via(through(&[2]), id(number, 1, stamp), depot);
        assert_eq!(
            [put(1, 10, 17), put(2, 10, 17), put(3, 10, 18)],
            [REPEAT, Verdict::Doubtful, Verdict::Doubtful]
        );
        assert_eq!([put(4, 10, 17), put(5, 11, 18), put(5, 11, 18)], [Verdict::New, Verdict::New, REPEAT]);
        taker.revoke_at(6, &[]);
        assert_eq!(taker.put_via(Via::DIRECT, id(2, 1, 10), 17), REPEAT);
    }
}

#[test]
fn a_proxy_that_invents_others_behind_it_gets_few_parts_and_costs_no_other_way_its_answers() {
    let mut sessions = Sessions::default();
    sessions.revoke_at(1, &(50..100).collect::<Vec<_>>());
    (10..100).for_each(|n| _ = sessions.put_via(through(&[n, 1, 2]), id(n.into(), 0, 10), 17));
    assert_eq!(sessions.by_id[0].by_chain.len(), MAX_CHAINS_A_PROXY + 1);
    sessions.revoke_at(2, &[1]);
    assert!((10..100).all(|n| sessions.put_via(Via::DIRECT, id(n, 0, 10), 17) == Verdict::Doubtful));
    for (number, via) in (100..).zip((100..120).map(|proxy| through(&[proxy])).chain([through(&[3, 2])])) {
        assert_eq!(
            [via, Via::DIRECT].map(|via| sessions.put_via(via, id(number, 0, 10), 17)),
            [Verdict::New, REPEAT]
        );
    }
}

#[test]
fn an_attempt_is_logged_in_fewer_bytes_than_its_id_but_for_four_for_each_proxy() {
    for (number, settled_below) in [(1, 1), (200, 200), (20_000, 19_000), (1 << 60, 1 << 60), (0, u64::MAX)] {
        for proxies in [&[][..], &[1], &[2], &[1, 2, 3]] {
            let id = WriteId { session: SessionId(1 << 62), ..id(number, settled_below, 1 << 30) };
            let attempt = Attempt::new(id, Some(through(proxies)));
            assert_eq!(codec::decode(&codec::encode(&attempt)), Ok(attempt));
            assert!(codec::encoded_len(&attempt) < codec::encoded_len(&id) + 4 * proxies.len());
        }
    }
    let absurd = Attempt::direct(id(1, 2, 10));
    assert_eq!(codec::decode(&codec::encode(&absurd)), Ok(absurd));
}

#[test]
fn revisions_are_kept_through_a_move_until_they_are_settled_and_are_bounded() {
    use super::session::{MAX_REVISIONS, SESSION_BYTES};
    let ending = |number| Ending::Revised(Revision(1000 + number));
    let (mut giver, mut receiver, last) =
        (Sessions::default(), Sessions::default(), MAX_REVISIONS as u64 + 1);
    for number in 1..=last {
        let sessions = if number % 2 == 0 { &mut giver } else { &mut receiver };
        sessions.admit(&Attempt::direct(id(number, 1, 10)), b"k", &ending(number));
    }
    receiver.merge(codec::decode(&codec::encode(&giver)).unwrap());
    for number in [2, 3, last] {
        assert_eq!(receiver.put(&id(number, 1, 10), b"k"), Verdict::AlreadyApplied(ending(number)));
    }
    assert_eq!(receiver.put(&id(1, 1, 10), b"k"), REPEAT);
    receiver.put(&id(last + 1, last + 1, 10), b"k");
    assert_eq!(receiver.total_bytes(), SESSION_BYTES + BLOCK_BYTES);
}

#[test]
fn the_shortcut_for_plain_writes_changes_no_verdict_and_no_state() {
    let mut shortcuts = 0;
    for seed in 0..200 {
        let (mut rng, mut quick, mut general) =
            (fastrand::Rng::with_seed(seed), Sessions::default(), Sessions::default());
        let mut ways = [Via::DIRECT, through(&[1]), through(&[2])];
        rng.shuffle(&mut ways);
        for step in 0..300u64 {
            let via = ways[if rng.u16(..300) == 0 { rng.usize(..3) } else { 0 }];
            let id = id(
                step + rng.u64(..20),
                step.saturating_sub(rng.u64(..80)) + rng.u64(..8),
                step + rng.u64(..9),
            );
            let key = [&rng.u32(..2).to_be_bytes()[..], &[0; 8]].concat();
            let ending = match rng.u8(..) {
                0 => Ending::Kept,
                1 => Ending::Revised(Revision(step)),
                2 => Ending::Cleared(None),
                _ => Ending::Written,
            };
            if rng.u8(..) == 0 {
                [&mut quick, &mut general]
                    .into_iter()
                    .for_each(|sessions| sessions.raise_floor(Stamp(step + 5)));
            }
            let attempt = Attempt::new(id, Some(via));
            shortcuts += usize::from(quick.clone().admit_as_next(&attempt, &key));
            assert_eq!(quick.admit(&attempt, &key, &ending), general.admit_any(&attempt, &key, &ending));
            assert_eq!((codec::encode(&quick), quick.bytes), (codec::encode(&general), general.bytes));
        }
    }
    assert!(shortcuts > 5_000, "{shortcuts}");
}
