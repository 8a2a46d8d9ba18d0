//! A busy follower has an assistant apply its entries.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rightlink_wire::{Op, Outcome, Write};

use super::trio::{GROUP, Trio};
use crate::admin::AdminRequest;
use crate::ops::DECODED;
use crate::{Assistant, Backlog, Limits, MachineId};

/// Applies each backlog at once, and counts the commands.
struct Counting(Vec<Backlog>, Arc<AtomicUsize>);

impl Assistant for Counting {
    fn lend(&mut self, mut backlog: Backlog) {
        let before = DECODED.get();
        backlog.apply();
        self.1.fetch_add(DECODED.get() - before, Relaxed);
        self.0.push(backlog);
    }

    fn take_back(&mut self) -> Option<Backlog> {
        self.0.pop()
    }
}

fn employ(trio: &mut Trio, machine: MachineId) -> Arc<AtomicUsize> {
    let commands = Arc::<AtomicUsize>::default();
    trio.machine_mut(machine).employ(Box::new(Counting(Vec::new(), commands.clone())));
    commands
}

/// Writes so many records at once, and lets the followers hear of their commit.
fn burst(trio: &mut Trio, leader: MachineId, writes: u32) {
    let put =
        |number: u32| Write::Put { key: number.to_be_bytes().to_vec().into(), value: vec![7; 100].into() };
    let requests = Vec::from_iter(
        (0..writes).map(|number| trio.submit(leader, Op::Write { id: None, write: put(number) })),
    );
    requests.into_iter().for_each(|request| assert_eq!(trio.wait(request), Outcome::Written));
    trio.run_ms(500);
}

#[test]
fn a_follower_that_is_short_of_cores_lends_out_nothing() {
    let mut trio = Trio::new();
    let [leader, assisted, _] = trio.roles();
    let commands = employ(&mut trio, assisted);
    trio.machine_mut(assisted).handle_cpu_use(0.45, 0.5);
    burst(&mut trio, leader, 1000);
    assert_eq!(commands.load(Relaxed), 0);
}

#[test]
fn a_follower_lends_out_a_burst_and_ends_with_the_same_leaves() {
    let mut trio = Trio::new();
    let [leader, assisted, alone] = trio.roles();
    let commands = employ(&mut trio, assisted);
    burst(&mut trio, leader, 5);
    assert_eq!(commands.load(Relaxed), 0, "so little is not worth a thread");
    burst(&mut trio, leader, 1000);
    assert!(commands.load(Relaxed) > 900, "the assistant applied {commands:?} commands");
    assert!(trio.nodes(leader).len() > 3);
    assert_eq!([trio.nodes(assisted), trio.nodes(alone)], [trio.nodes(leader), trio.nodes(leader)]);
}

#[test]
fn a_membership_that_an_assistant_has_applied_is_logged() {
    let mut trio = Trio::new();
    let [leader, assisted, leaver] = trio.roles();
    let has_left = |trio: &Trio| {
        let replica = trio.machine(assisted).replicas.get(GROUP).unwrap();
        !replica.core().consensus.membership().includes(leaver)
    };
    trio.set_limits(Limits { apply_bytes: 1, ..Limits::default() });
    employ(&mut trio, assisted);
    trio.add_spare(leader);
    trio.ask(leader, &AdminRequest::Drain(leaver)).unwrap();
    trio.run_until(has_left);
    [leader, leaver, MachineId(4)].into_iter().for_each(|id| trio.suspend(id));
    trio.restart(assisted);
    trio.run_ms(10);
    assert!(has_left(&trio));
}
