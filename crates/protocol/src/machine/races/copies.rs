//! A machine fetches a large map of runs from another, and loses an answer on the way.

use rightlink_tree::{Fact, Fences, GroupId, Level, Version};

use super::trio::{FIRST_TIME_OF_DAY, Packet, Trio};
use crate::MachineId;
use crate::message::Message;
use crate::message::routing::RelayMessage;

/// More than one message of digests covers.
const RUNS: u32 = 150_000;
const MACHINES: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];

fn run(number: u32, version: Version) -> Fact {
    let fences = Fences::new(&number.to_be_bytes(), Some(&(number + 1).to_be_bytes()));
    Fact { level: Level::LEAF, fences, version, group: GroupId(1 + number % 6) }
}

fn runs_in(packet: &Packet) -> usize {
    match packet.message() {
        Message::Relay(RelayMessage::News(runs) | RelayMessage::Runs(_, runs, _)) => runs.len(),
        _ => 0,
    }
}

fn copies_agree(trio: &Trio) -> bool {
    let digests = MACHINES.map(|id| trio.copies(id).digest());
    digests.iter().all(|&digest| digest == digests[0])
}

#[test]
fn runs_are_fetched_in_small_pages_and_only_where_they_differ() {
    let (mut trio, moved) = (Trio::new(), Version(1).after_move().next());
    trio.copies_mut(MACHINES[0]).merge_all(&(0..RUNS).map(|number| run(number, moved)).collect::<Vec<_>>());
    trio.run_until(|trio| trio.copies(MACHINES[1]).runs() > 10_000);
    trio.hold(|packet| runs_in(packet) > 0);
    trio.run_ms(10);
    trio.hold(|_| false);
    assert!(!copies_agree(&trio));

    trio.run_until(copies_agree);
    assert!(
        trio.sent(|packet| runs_in(packet) > 1024 || packet.message().encoded_len() > 32 << 10).is_none()
    );
    assert!(trio.sent(|packet| matches!(packet.message(), Message::Relay(RelayMessage::News(_)))).is_none());

    // Pulls that began before the copies agreed come to their end.
    trio.run_ms(500);
    trio.hold(|_| false);
    let missed = run(RUNS - 1, moved.after_move());
    trio.copies_mut(MACHINES[0]).merge(&missed);
    trio.run_until(copies_agree);
    let is_elsewhere = |packet: &Packet| matches!(packet.message(), Message::Relay(RelayMessage::WantRuns(_, _, page)) if !page.overlaps(&missed.fences));
    assert!(trio.sent(is_elsewhere).is_none());
}

/// The runs that 200 depots leave behind in so many days, if two edges move in every second.
fn history(days: u64) -> impl Iterator<Item = Vec<Fact>> {
    const SECONDS_BETWEEN_MOVES: u64 = 100;
    let key = |depot: u64, nth: u64| {
        let micros =
            FIRST_TIME_OF_DAY.0 + nth * SECONDS_BETWEEN_MOVES * 1_000_000 + (nth + depot) * 7919 % 100_000;
        [&(depot as u32).to_be_bytes()[..], &micros.to_be_bytes()].concat()
    };
    let runs_of = move |depot| {
        let run = |version: &mut Version, nth| {
            *version = version.after_move().next();
            let (fences, group) =
                (Fences::new(&key(depot, nth), Some(&key(depot, nth + 1))), 1 + (nth * 7 + depot) % 600);
            Some(Fact { level: Level::LEAF, fences, version: *version, group: GroupId(group as u32) })
        };
        (0..days * 86_400 / SECONDS_BETWEEN_MOVES).scan(Version(1), run).collect()
    };
    (1..=200).map(runs_of)
}

/// `DAYS=30` runs a whole month, and `--nocapture` shows the figures.
#[test]
fn after_days_of_moves_the_copies_are_small_and_so_is_the_repair_of_a_lost_relay() {
    let (mut trio, days) = (Trio::new(), std::env::var("DAYS").map_or(3, |days| days.parse().unwrap()));
    let mut some_runs = Vec::new();
    for runs in history(days) {
        MACHINES.iter().for_each(|&id| trio.copies_mut(id).merge_all(&runs));
        some_runs.push(runs[runs.len() / 2].clone());
    }
    let runs = trio.copies(MACHINES[0]).level(Level::LEAF).unwrap();
    println!("{} runs in {} MB", runs.runs(), runs.bytes() / 1_000_000);
    assert!(runs.bytes() < 16 * runs.runs());

    let is_relay = |packet: &Packet| matches!(packet.message(), Message::Relay(_));
    trio.hold(|_| false);
    trio.run_ms(2000);
    assert_eq!(trio.sent_bytes(is_relay), 0);

    // Only the second machine has missed this move.
    let missed = Fact { version: some_runs[100].version.after_move().next(), ..some_runs[100].clone() };
    [MACHINES[0], MACHINES[2]].iter().for_each(|&id| _ = trio.copies_mut(id).merge(&missed));
    trio.run_until(copies_agree);
    trio.run_ms(500);
    let bytes = trio.sent_bytes(|packet| is_relay(packet) && packet.to == MACHINES[1]);
    println!("{bytes} bytes repaired it");
    // The one page of runs takes 33 kB.
    assert!(bytes < 45_000, "{bytes}");
}
