use bytes::Bytes;
use rightlink_tree::{Record, Records, Revision};
use rightlink_wire::Epoch;

use super::*;

fn page(end: Option<Bytes>, next_revision: u64) -> ChangePage {
    let (next_revision, epoch) = (Revision(next_revision), Epoch { cluster: 1, recovery: 1 });
    ChangePage {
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
        let (span, _) = poller.poll(Time::ZERO).unwrap();
        let end = (revision < 1500).then(|| revision.to_be_bytes().to_vec().into());
        poller.handle_page(Time::ZERO, span, &page(end, revision.into())).unwrap();
        if poller.has_ended() {
            let bytes = poller.cursor().encode();
            poller = Poller::new(Cursor::decode(&bytes).unwrap(), Until::CaughtUp);
            sizes.push(bytes.len());
        }
    }
    assert!(sizes[0] > 3000 && sizes[2] < 32, "{sizes:?}");
}

#[test]
fn a_range_that_is_down_holds_back_only_itself() {
    let mut poller = Poller::new(Cursor::new(b"a", None), Until::Dropped);
    let (span, _) = poller.poll(Time::ZERO).unwrap();
    let held = poller.handle_failure(Time::ZERO, span, Some(&Fences::new(b"", Some(b"m"))));
    assert_eq!(held, Fences::new(b"a", Some(b"m")));
    assert_eq!(poller.poll(Time::ZERO).unwrap().0.keys, Fences::new(b"m", None));
    assert!(poller.poll(Time::ZERO).is_none());
    let (span, request) = poller.poll(Time::ZERO + LONGEST_PAUSE).unwrap();
    assert_eq!((span.keys, request.since), (held, Revision::NONE));
}

#[test]
fn an_edge_is_asked_about_often_and_old_keys_once_a_second() {
    let mut poller = Poller::new(Cursor::new(b"", None), Until::Dropped);
    let (mut at_edge, mut at_start, mut requests) = (0, 0, 0);
    while let now = poller.wake_at()
        && now < Time::ZERO + Duration::from_secs(100)
    {
        let (span, _) = poller.poll(now).unwrap();
        let (key, mut page) = (now.as_micros().to_be_bytes(), page(None, now.as_micros() + 1));
        if span.keys.high == High::End {
            page.records.push(Record::new(&key, Some(b"")));
            at_edge += 1;
        }
        at_start += u32::from(span.keys.low.is_empty());
        requests += 1;
        poller.handle_page(now, span, &page).unwrap();
    }
    assert!(
        at_edge == 10_000 && (100..250).contains(&at_start) && requests < 40_000,
        "{at_edge} {at_start} {requests}"
    );
    assert!(poller.cursor().encode().len() < 1000);
}

#[test]
fn a_page_of_another_epoch_does_not_move_the_cursor() {
    let mut poller = Poller::new(Cursor::new(b"", None), Until::Dropped);
    let mut answer = |cluster, recovery, revision| {
        let now = poller.wake_at();
        let (span, request) = poller.poll(now).unwrap();
        let page = ChangePage { epoch: Epoch { cluster, recovery }, ..page(None, revision) };
        (request.since.0, poller.handle_page(now, span, &page))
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
