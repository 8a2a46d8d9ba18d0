//! A machine fetches a large map of runs from another, and loses an answer on the way.

use rightlink_tree::{Fact, Fences, GroupId, Level, Version};

use super::trio::{Packet, Trio};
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
