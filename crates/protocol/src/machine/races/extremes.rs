//! Operators' requests that are well formed and have extreme values. A program can send what the command line cannot.

use std::ops::RangeInclusive;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, Level};
use rightlink_wire::{Op, Outcome, Stamp, Write};

use super::trio::{FIRST_TIME_OF_DAY, Trio, found, get};
use crate::admin::{AdminRequest, Chore, Move, Setting};
use crate::roster::{Applicant, Settings};
use crate::{ClockReading, Depots, MachineId, Retention, Start, TimeOfDay, codec};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const SPANS: [Duration; 4] = [Duration::ZERO, DAY, Duration::from_micros(u64::MAX), Duration::MAX];

/// Returns these runs as they are, which the parser would sort and join.
fn depots(runs: &[RangeInclusive<u32>]) -> Depots {
    codec::decode(&codec::encode(&runs.to_vec())).unwrap()
}

fn retention(span: Duration) -> Retention {
    let anchor = ClockReading { time_of_day: FIRST_TIME_OF_DAY, elapsed: Stamp(10_000) };
    Retention::new(span, depots(&[0..=17]), anchor)
}

fn assert_serves(trio: &mut Trio) {
    trio.run_ms(2000);
    let [leader, ..] = trio.roles();
    let key = [&17u32.to_be_bytes()[..], &FIRST_TIME_OF_DAY.0.to_be_bytes(), b"parcel"].concat().into();
    let scan = Op::Write { id: None, write: Write::Put { key, value: "scanned".into() } };
    assert_eq!(trio.call(leader, scan), Outcome::Written);
    trio.write(leader, "served");
    assert_eq!(trio.call(leader, get()), found("served"));
}

#[test]
fn a_change_that_is_out_of_bounds_is_refused_and_leaves_the_roster_alone() {
    let with_depots = |runs: &[_]| Retention { depots: depots(runs), ..retention(DAY) };
    let retentions = [
        retention(Duration::MAX),
        retention(Duration::ZERO),
        with_depots(&[]),
        with_depots(&[9..=9, 3..=3]),
        with_depots(&[3..=9, 5..=12]),
        with_depots(&[RangeInclusive::new(9, 3)]),
    ];
    let settings = (retentions.into_iter().map(Some).map(Setting::Retention))
        .chain([Duration::ZERO, Duration::MAX].map(Setting::RepairAfter));
    let long = "x".repeat(500_000);
    let applicants = [(&long[..], ""), ("host:7400", &long[..])].map(|(address, zone)| Applicant {
        address: address.into(),
        zone: zone.into(),
        start: Start(9),
    });
    let mut trio = Trio::new();
    let before = trio.machine(MachineId(1)).roster().edition;
    for request in settings.map(AdminRequest::Set).chain(applicants.map(AdminRequest::Join)) {
        for machine in trio.roles() {
            assert!(trio.ask(machine, &request).is_err_and(|error| error.contains("Nothing was changed")));
        }
    }
    assert_serves(&mut trio);
    assert_eq!(trio.machine(MachineId(1)).roster().edition, before);
}

#[test]
fn a_cluster_whose_roster_has_endless_settings_serves_and_restarts() {
    let retention = Some(retention(Duration::MAX));
    let mut trio = Trio::with(Settings { retention, repair_after: Duration::MAX, ..Settings::default() });
    assert_serves(&mut trio);
    trio.roles().into_iter().for_each(|machine| trio.restart(machine));
    assert_serves(&mut trio);
}

#[test]
fn no_sequence_of_extreme_requests_stops_a_machine() {
    for seed in 0..8 {
        let (mut trio, mut rng) = (Trio::new(), fastrand::Rng::with_seed(seed));
        for _ in 0..300 {
            trio.submit(MachineId(rng.u32(1..=3)), Op::from(&extreme_request(&mut rng)));
            trio.run_ms(rng.u32(..40));
        }
        trio.roles().into_iter().for_each(|machine| trio.restart(machine));
        assert_serves(&mut trio);
    }
}

fn extreme_request(rng: &mut fastrand::Rng) -> AdminRequest {
    let mut number = || rng.choice([0, 1, 2, FIRST_TIME_OF_DAY.0, u64::MAX / 2, u64::MAX]).unwrap();
    let anchor = ClockReading { time_of_day: TimeOfDay(number()), elapsed: Stamp(number()) };
    let (group, level, count) = (GroupId(number() as _), Level(number() as _), number() as u32);
    let [unseen, aim] = [anchor.time_of_day.0, anchor.elapsed.0].map(rightlink_tree::Revision);
    let place = crate::roster::Place { unseen, aim };
    let bounds: [&[u8]; 5] = [b"", &[0], b"key", &[0xff; 1025], &[0x7f; 70_000]];
    let [low, high] = [(); 2].map(|()| rng.choice(bounds).unwrap());
    let (keys, key) = (Fences::new(low, rng.bool().then_some(high)), Key::from(low));
    let span = rng.choice(SPANS).unwrap();
    let depots = depots(&[rng.choice([0..=0, 0..=u32::MAX, u32::MAX..=u32::MAX]).unwrap()]);
    match rng.u8(..18) {
        0 => AdminRequest::Set(Setting::Retention(Some(Retention::new(span, depots, anchor)))),
        1 => AdminRequest::Set(Setting::RepairAfter(span)),
        2 => AdminRequest::Set(Setting::Revoke("x".repeat(low.len()))),
        3 => AdminRequest::Set(Setting::ParcelIndex(rng.bool())),
        4 => AdminRequest::Hold(Chore::Balance, span),
        5 => AdminRequest::NoteBackup(span),
        6 => AdminRequest::Move(Move { level, key, neighbours: count, to: group }),
        7 => AdminRequest::Scatter(keys),
        8 => AdminRequest::EmptyLeaving { group, keys },
        9 => AdminRequest::Nodes { group, level, keys },
        10 => AdminRequest::Summary { group, level, keys },
        11 => AdminRequest::Copies { level, keys },
        12 => AdminRequest::RunDigests { level, pages: vec![keys] },
        13 => AdminRequest::Extents { group, from: key },
        14 => AdminRequest::Audit { before: None, most: count },
        15 => AdminRequest::Set(Setting::MaxHold(span)),
        16 => AdminRequest::PlaceHold { name: "x".repeat(low.len()), place: rng.bool().then_some(place) },
        _ => AdminRequest::CancelDrain(MachineId(count)),
    }
}
