use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Record, Records, Revision};
use rightlink_wire::{Epoch, Groups, Outcome, Swept};

use super::*;

fn page(end: Option<Bytes>, next_revision: u64) -> ChangePage {
    let (next_revision, epoch) = (Revision(next_revision), Epoch { cluster: 1, recovery: 1 });
    ChangePage {
        removals: None,
        replaced: Vec::new(),
        records: Records::default(),
        end,
        next_revision,
        group: GroupId(1),
        epoch,
    }
}

#[test]
fn the_pieces_of_a_long_first_read_become_one_in_two_more() {
    let mut poller = Poller::new(Cursor::new(b"", None), Until::CaughtUp);
    let mut sizes = Vec::new();
    for revision in 1000..2000u16 {
        let Poll { span, .. } = poller.poll(Time::ZERO).unwrap();
        let end = (revision < 1500).then(|| revision.to_be_bytes().to_vec().into());
        poller.handle_page(Time::ZERO, span, &page(end, revision.into()), None).unwrap();
        if poller.has_ended() {
            let bytes = poller.cursor().encode();
            poller = Poller::new(Cursor::decode(&bytes).unwrap(), Until::CaughtUp);
            sizes.push(bytes.len());
        }
    }
    assert!(sizes[0] > 3000 && sizes[2] < 32, "{sizes:?}");
}

/// Bug 550.
#[test]
fn the_keys_after_those_that_an_earlier_feed_found_down_are_asked_about_at_once() {
    let mut poller = Poller::new(Cursor::new(b"", None), Until::CaughtUp);
    let down = Vec::from_iter((0..100).map(|n| Fences::new(&[2 * n], Some(&[2 * n + 1]))));
    poller.set_apart(&down, 1);
    let mut served = 0;
    while let Some(Poll { span, .. }) = poller.poll(Time::ZERO + LONGEST_PAUSE) {
        if !down.iter().any(|keys| keys.overlaps(&span.keys)) {
            poller.handle_page(Time::ZERO, span, &page(None, 5), None).unwrap();
            served += 1;
        }
    }
    assert_eq!((served, poller.held_back()), (101, down));
}

/// Bug 562. Each feed is dropped at its first refusal, and the first follows an outage of all keys.
#[test]
fn each_feed_gets_past_one_more_damaged_leaf() {
    let damaged = Vec::from_iter([0, 1, 2, 7].map(|n| Fences::new(&[n], Some(&[n + 1]))));
    let (mut cursor, mut held_back) = (Cursor::new(&[0], None), vec![Fences::new(&[0], None)]);
    let mut last_served = None;
    for seed in 0..=damaged.len() as u64 {
        let (mut poller, mut refused) = (Poller::new(cursor, Until::CaughtUp), Vec::new());
        poller.set_apart(&held_back, seed);
        while let Some(Poll { span, .. }) = poller.poll(Time::ZERO + LONGEST_PAUSE) {
            match damaged.iter().find(|leaf| leaf.overlaps(&span.keys)) {
                Some(leaf) if leaf.contains(&span.keys.low) => refused.push((span, leaf)),
                next => {
                    last_served = last_served.max(Some(span.keys.low.clone()));
                    let end = next.map(|leaf| Bytes::copy_from_slice(&leaf.low));
                    poller.handle_page(Time::ZERO, span, &page(end, 5), None).unwrap();
                }
            }
        }
        for (span, leaf) in refused {
            poller.handle_failure(Time::ZERO, span, Some(leaf));
        }
        (cursor, held_back) = (poller.cursor().clone(), poller.held_back());
    }
    assert_eq!((last_served, held_back), (Some([8][..].into()), damaged));
}

#[test]
fn a_range_that_is_down_holds_back_only_itself() {
    let mut poller = Poller::new(Cursor::new(b"a", None), Until::Dropped);
    let Poll { span, .. } = poller.poll(Time::ZERO).unwrap();
    let held = poller.handle_failure(Time::ZERO, span, Some(&Fences::new(b"", Some(b"m"))));
    assert_eq!(held, Fences::new(b"a", Some(b"m")));
    assert_eq!(poller.poll(Time::ZERO).unwrap().span.keys, Fences::new(b"m", None));
    assert!(poller.poll(Time::ZERO).is_none());
    let Poll { span, request, .. } = poller.poll(Time::ZERO + LONGEST_PAUSE).unwrap();
    assert_eq!((span.keys, request.since), (held, Revision::NONE));
}

/// Follows two extents, which meet within a depot, for a minute. `changes` is given the time and whether the extent is the
/// second, and returns its changes a second. Returns the times at which each was asked about.
fn follow(changes: impl Fn(Duration, bool) -> f64) -> [Vec<Duration>; 2] {
    let mut poller = Poller::new(Cursor::new(b"", None), Until::Dropped);
    let (mut asked, mut owed) = ([vec![Duration::ZERO], vec![Duration::ZERO]], [0.0; 2]);
    while let now = poller.wake_at()
        && now < Time::ZERO + Duration::from_secs(60)
    {
        let Poll { span, .. } = poller.poll(now).unwrap();
        let (elapsed, extent) = (now - Time::ZERO, usize::from(!span.keys.low.is_empty()));
        let end = (extent == 0 && span.keys.high == High::End).then(|| "depot-m".into());
        let mut page = ChangePage { group: GroupId(extent as u32), ..page(end, now.as_micros() + 1) };
        owed[extent] +=
            changes(elapsed, extent == 1) * (elapsed - *asked[extent].last().unwrap()).as_secs_f64();
        while owed[extent] >= 1.0 {
            page.records.push(Record::new(
                &[&b"depot-"[..], &[b"am"[extent]], &page.records.len().to_be_bytes()].concat(),
                Some(b""),
            ));
            owed[extent] -= 1.0;
        }
        asked[extent].push(elapsed);
        poller.handle_page(now, span, &page, None).unwrap();
    }
    assert!(poller.cursor().encode().len() < 100);
    asked
}

fn longest_pause_after_ten_seconds(asked: &[Duration]) -> Duration {
    asked.windows(2).filter(|pair| pair[0].as_secs() >= 10).map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn a_busy_edge_is_asked_about_often_even_after_a_stall_and_old_keys_seldom() {
    let is_stalled = |at: Duration| at.as_secs() == 30 && at.subsec_millis() < 500;
    let [old, edge] = follow(|at, is_edge| {
        if is_stalled(at) {
            0.0
        } else if is_edge {
            25_000.0
        } else {
            10.0
        }
    });
    assert!(longest_pause_after_ten_seconds(&edge) < Duration::from_millis(15) && edge.len() <= 6001);
    assert!(longest_pause_after_ten_seconds(&old) <= LONGEST_PAUSE && old.len() < 700, "{}", old.len());
}

#[test]
fn an_edge_that_moves_into_keys_that_were_empty_for_long_is_followed_at_once() {
    let [_, next] = follow(|at, is_next| if is_next == (at.as_secs() >= 30) { 25_000.0 } else { 0.0 });
    assert!(longest_pause_after_ten_seconds(&next) < Duration::from_millis(50));
}

#[test]
fn an_idle_reader_asks_promptly_at_its_last_keys_and_once_a_second_elsewhere() {
    let [old, edge] = follow(|_, _| 0.0);
    assert!(
        (60..80).contains(&old.len()) && (600..610).contains(&edge.len()),
        "{} {}",
        old.len(),
        edge.len()
    );
}

#[test]
fn a_cursor_presents_the_latest_receipt_of_each_history_that_served_its_keys() {
    let receipt = |hash, index| Receipt { group: GroupId(1), index, hash, recovery: 1 };
    let mut poller = Poller::new(Cursor::new(b"", None), Until::CaughtUp);
    for (end, receipt) in [(Some("a"), receipt(7, 1)), (Some("b"), receipt(7, 2)), (None, receipt(8, 5))] {
        let Poll { span, seen, request, .. } = poller.poll(Time::ZERO).unwrap();
        assert!(seen.is_empty() && request.since == Revision::NONE);
        poller
            .handle_page(Time::ZERO, span, &page(end.map(Bytes::from), receipt.index), Some(receipt))
            .unwrap();
    }
    let mut poller = Poller::new(Cursor::decode(&poller.cursor().encode()).unwrap(), Until::CaughtUp);
    let Poll { seen, request, .. } = poller.poll(Time::ZERO).unwrap();
    assert_eq!((seen, request.cluster), (Seen::new(1, vec![receipt(8, 5), receipt(7, 2)]), Some(1)));
}

#[test]
fn a_page_of_another_epoch_does_not_move_the_cursor() {
    let mut poller = Poller::new(Cursor::new(b"", None), Until::Dropped);
    let mut answer = |cluster, recovery, revision| {
        let now = poller.wake_at();
        let Poll { span, request, .. } = poller.poll(now).unwrap();
        let page = ChangePage { epoch: Epoch { cluster, recovery }, ..page(None, revision) };
        (request.since.0, poller.handle_page(now, span, &page, None))
    };
    assert_eq!(answer(1, 1, 5), (0, Ok(())));
    assert_eq!(answer(2, 1, 6), (5, Err(WrongEpoch::OtherCluster(ClusterId(1), ClusterId(2)))));
    assert_eq!(answer(1, 2, 7), (5, Err(WrongEpoch::LossAccepted)));
    assert_eq!(answer(1, 0, 8), (5, Err(WrongEpoch::GroupIsBehind)));
    assert_eq!(answer(1, 1, 9), (5, Ok(())));
}

#[test]
fn a_cursor_that_is_cut_or_has_a_flipped_bit_is_refused() {
    let bytes = Cursor::new(b"a", Some(b"b")).encode();
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(Cursor::decode(&flipped).is_err() && Cursor::decode(&bytes[..bit / 8]).is_err());
    }
}

/// Bug 774. The group's answer to the first walk comes too late for it.
#[test]
fn a_walk_takes_no_page_that_was_fetched_for_an_earlier_one() {
    let sweeping = Sweeping { few_extents: 0, ahead_bytes: 1 << 20, many_pieces: usize::MAX };
    let mut poller = Poller::sweeping(Cursor::new(b"", None), Until::Dropped, sweeping);
    let walk = |poller: &mut Poller, revision| {
        for end in [Some("m".into()), None] {
            let now = poller.queues[0].wake_at();
            let Poll { span, answer, .. } = poller.poll(now).unwrap();
            let page = answer.map_or_else(|| page(end, revision), |(ahead, _)| *ahead);
            assert_eq!(page.next_revision, Revision(revision), "the feed has gone back");
            poller.handle_page(now, span, &page, None).unwrap();
        }
    };
    walk(&mut poller, 5);
    let groups = Groups { groups: vec![GroupId(1)], keys: Fences::new(b"m", None), coverage: 0 };
    let late = vec![("m".into(), Outcome::Changes(page(None, 4).into()))];
    for swept in [Swept::Groups(groups), Swept::Pages { pages: late, next: None }] {
        let SweepPoll { ticket, .. } = poller.poll_sweep(Time::ZERO).unwrap();
        poller.handle_swept(Time::ZERO, ticket, swept, None).unwrap();
    }
    walk(&mut poller, 6);
}
