//! A busy machine's turn is divided, so that its messages do not wait for its long work.

use rightlink_wire::Outcome;

use super::trio::{Trio, found, get, put};
use crate::message::Message;
use crate::message::replica::ReplicaMessage;
use crate::{Effect, MachineId};

fn sends(effects: &[Effect], matches: fn(&ReplicaMessage) -> bool) -> bool {
    let is_match = |message: &Message| matches!(message, Message::Replica(_, _, message) if matches(message));
    effects.iter().any(
        |effect| matches!(effect, Effect::Send { envelope, .. } if envelope.messages.iter().any(is_match)),
    )
}

fn outcomes(effects: Vec<Effect>) -> Vec<Outcome> {
    let outcome =
        |effect| if let Effect::Reply(_, response) = effect { Some(response.outcome) } else { None };
    effects.into_iter().filter_map(outcome).collect()
}

/// Returns a leader whose last poll served so many reads, and that has as many confirmed for its next.
fn serving(reads: usize) -> (Trio, MachineId) {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    trio.write(leader, "old");
    for _ in 0..10 {
        (0..reads).for_each(|_| _ = trio.submit(leader, get()));
        trio.run_ms(1);
    }
    (trio, leader)
}

#[test]
fn a_busy_leader_sends_its_entry_and_its_round_before_it_serves_any_read() {
    let (mut trio, leader) = serving(100);
    trio.submit(leader, put("new"));
    trio.submit(leader, get());
    let (now, mut first, mut second) = (trio.now(leader), Vec::new(), Vec::new());
    assert!(trio.machine_mut(leader).divide_turn());
    trio.machine_mut(leader).poll(now, &mut first);
    assert!(sends(&first, |message| matches!(message, ReplicaMessage::Confirm(..))));
    assert!(sends(
        &first,
        |message| matches!(message, ReplicaMessage::Raft(raft) if !raft.entries.is_empty())
    ));
    assert_eq!(outcomes(first), []);
    trio.machine_mut(leader).poll(now, &mut second);
    assert_eq!(outcomes(second), vec![found("old"); 100]);
}

#[test]
fn a_machine_with_little_work_polls_once_in_a_turn() {
    let (mut trio, leader) = serving(5);
    assert!(!trio.machine_mut(leader).divide_turn());
}
