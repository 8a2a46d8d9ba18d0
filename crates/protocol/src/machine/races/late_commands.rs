//! Commands that are held up until their senders have given up, and later ones have succeeded.

use std::time::Duration;

use rightlink_wire::{Op, Outcome, Validity, Write};

use super::trio::{Trio, found, get};
use crate::MachineId;
use crate::admin::{AdminRequest, Setting};
use crate::message::Message;

fn roster_leader(trio: &Trio, among: &[MachineId]) -> Option<MachineId> {
    among.iter().copied().find(|&id| {
        let machine = trio.machine(id);
        machine.replicas.current_state(machine.roster().home(), &machine.env).is_ok()
    })
}

fn draw_ticket(trio: &mut Trio, at: MachineId) -> Validity {
    let machine = trio.machine_mut(at);
    Validity { ticket: Some(machine.tickets.issue(machine.roster_lead())), ..Validity::default() }
}

/// Returns whether the setting was made.
fn set(trio: &mut Trio, at: MachineId, validity: Validity, hours: u64) -> bool {
    let request = AdminRequest::Set(Setting::RepairAfter(Duration::from_secs(3600 * hours)));
    let request = trio.submit_valid(validity, at, Op::from(&request));
    !matches!(trio.wait(request), Outcome::Failed(_))
}

#[test]
fn a_setting_is_not_made_after_a_later_one_that_another_leader_took() {
    let mut trio = Trio::new();
    let all = trio.roles();
    let tickets = all.map(|machine| draw_ticket(&mut trio, machine));
    let first = roster_leader(&trio, &all).unwrap();
    let depose = |trio: &mut Trio, leader: MachineId| {
        let others: Vec<_> = all.into_iter().filter(|&machine| machine != leader).collect();
        trio.hold(move |packet| packet.involves(leader));
        trio.run_until(|trio| roster_leader(trio, &others).is_some());
        roster_leader(trio, &others).unwrap()
    };
    let second = depose(&mut trio, first);
    let ticket = draw_ticket(&mut trio, second);
    assert!(set(&mut trio, second, ticket, 2));

    // The first leader sees no other command, so only the elections can void its ticket by the time that it leads again.
    for _ in 0..20 {
        trio.hold(|_| false);
        trio.run_ms(1000);
        trio.run_until(|trio| roster_leader(trio, &all).is_some());
        let leader = roster_leader(&trio, &all).unwrap();
        for (machine, ticket) in all.into_iter().zip(tickets.clone()) {
            assert!((machine == first && leader != first) || !set(&mut trio, machine, ticket, 1));
        }
        if leader == first {
            return assert_eq!(trio.machine(first).roster().settings.repair_after.as_secs(), 7200);
        }
        depose(&mut trio, leader);
    }
    panic!("the lead never came back");
}

#[test]
fn a_range_delete_that_is_held_up_between_machines_spares_a_later_put() {
    let mut trio = Trio::new();
    let [leader, follower, _] = trio.roles();
    trio.hold(|packet| matches!(packet.message(), Message::Query { ask, .. } if ask.is_write()));
    let clear = Op::Write { id: None, write: Write::Clear { from: "".into(), to: None } };
    trio.submit_within(Duration::from_millis(100), follower, clear);
    trio.run_until_sent(|packet| matches!(packet.message(), Message::Query { ask, .. } if ask.is_write()));
    trio.run_ms(110);
    trio.write(leader, "later");
    trio.release(|_| true);
    trio.run_ms(100);
    assert_eq!(trio.call(leader, get()), found("later"));
}

#[test]
fn a_range_delete_whose_time_runs_out_while_it_waits_for_the_audit_trail_is_refused() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    trio.hold(|packet| matches!(packet.message(), Message::Audit(_)));
    let clear = Op::Write { id: None, write: Write::Clear { from: "a".into(), to: Some("z".into()) } };
    let clear = trio.submit_within(Duration::from_secs(1), leader, clear);
    trio.run_ms(2000);
    trio.write(leader, "later");
    trio.hold(|_| false);
    assert!(matches!(trio.wait(clear), Outcome::Failed(_)));
    assert_eq!(trio.call(leader, get()), found("later"));
}
