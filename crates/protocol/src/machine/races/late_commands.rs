//! Commands that are held up until their senders have given up, and later ones have succeeded.

use std::time::Duration;

use rightlink_wire::{Condition, Conditional, Op, Outcome, Reading, Request, Stamp, Validity, Write};

use super::trio::{Trio, found, get, put};
use crate::admin::{AdminRequest, Setting};
use crate::message::Message;
use crate::{ClientId, Effect, MachineId};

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

fn is_forwarded_write(message: &Message) -> bool {
    matches!(message, Message::Query { ask, .. } if ask.is_write())
}

#[test]
fn a_write_that_is_read_after_a_pause_is_not_judged_by_the_time_before_it() {
    let mut trio = Trio::new();
    let [leader, follower, _] = trio.roles();
    trio.write(leader, "kept");
    trio.hold(|packet| is_forwarded_write(packet.message()));
    trio.submit_within(Duration::from_millis(100), follower, put("given up"));
    trio.run_until_sent(|packet| is_forwarded_write(packet.message()));
    let woken_at = trio.now(leader) + Duration::from_secs(1);
    trio.machine_mut(leader).note_arrival(woken_at);
    trio.release(|_| true);
    trio.run_ms(200);
    assert_eq!(trio.call(leader, get()), found("kept"));
}

#[test]
fn a_forwarded_write_gains_no_time_when_the_clock_jumps_before_its_envelope_leaves() {
    let mut trio = Trio::new();
    let [leader, follower, _] = trio.roles();
    trio.write(follower, "kept");
    let issuer = trio.machine(leader).env.issuer();
    let (now, mut effects) = (trio.now(follower), Vec::new());
    let machine = trio.machine_mut(follower);
    let not_after = machine.env.clock.read(now).0 + 1000;
    let validity = Validity::until(Some(Reading { stamp: Stamp(not_after), run: machine.env.run() }));
    machine.handle_request(now, ClientId(1), Request { validity, ..Request::new(1, put("late")) });
    machine.env.net.cx.clock.hear(now, Stamp(not_after - 100));
    machine.env.peer_clocks.hear(issuer, Stamp(not_after - 100), now);
    machine.poll(now, &mut effects);
    let named = effects.iter().find_map(|effect| {
        let Effect::Send { envelope, .. } = effect else { return None };
        let Message::Query { time_left, .. } =
            envelope.messages.iter().find(|sent| is_forwarded_write(sent))?
        else {
            return None;
        };
        Some(envelope.clock.0 + time_left.as_ref()?.as_millis() as u64)
    });
    assert_eq!(named, Some(not_after - crate::base::clock::ROUNDING_MS));
}

#[test]
fn a_condition_does_not_fail_by_a_record_that_an_earlier_delete_is_about_to_remove() {
    for condition in [Condition::Absent, Condition::AddsOnly] {
        let mut trio = Trio::new();
        let [leader, ..] = trio.roles();
        trio.write(leader, "first claim");
        let Op::Get { key } = get() else { unreachable!() };
        trio.hold(|packet| packet.raft().is_some());
        trio.submit(leader, Op::Write { id: None, write: Write::Delete { key: key.clone() } });
        trio.run_ms(20);
        let claim = Conditional::new(key, Some("second claim".into()), Some(condition));
        let claim = trio.submit(leader, Op::Write { id: None, write: Write::Conditional(claim) });
        trio.run_ms(20);
        trio.hold(|_| false);
        trio.release(|_| true);
        trio.wait(claim);
        assert_eq!(trio.call(leader, get()), found("second claim"));
    }
}

#[test]
fn a_write_that_was_forwarded_before_a_restart_of_all_machines_has_lapsed() {
    let mut trio = Trio::new();
    let all @ [_, follower, _] = trio.roles();
    trio.write(follower, "first");
    trio.hold(|packet| is_forwarded_write(packet.message()));
    // This stands for a long outage, during which the clock does not run.
    trio.submit_within(Duration::from_secs(60), follower, put("given up"));
    trio.run_until_sent(|packet| is_forwarded_write(packet.message()));
    let mut late = trio.sent(|packet| is_forwarded_write(packet.message())).unwrap().clone();
    trio.hold(|_| false);
    all.into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(3000);
    let [leader, ..] = trio.roles();
    trio.write(leader, "confirmed");
    late.to = leader;
    trio.deliver(late);
    trio.run_ms(200);
    assert_eq!(trio.call(leader, get()), found("confirmed"));
}

/// Puts the follower's clock 30 ms ahead, and lets no other machine hear of that. Returns a deadline by it, 50 ms away.
fn deadline_by_a_clock_ahead(trio: &mut Trio, follower: MachineId) -> Validity {
    trio.write(follower, "kept");
    trio.run_ms(1000);
    trio.write(follower, "kept");
    trio.hold(move |packet| packet.involves(follower) && packet.to != follower);
    let now = trio.now(follower);
    let env = &mut trio.machine_mut(follower).env;
    let stamp = env.clock.read(now).0 + 30;
    env.net.cx.clock.hear(now, Stamp(stamp));
    Validity::until(Some(Reading { stamp: Stamp(stamp + 50), run: env.run() }))
}

#[test]
fn a_leader_that_lags_judges_a_deadline_by_the_clock_that_it_was_reckoned_from() {
    for (delay_ms, expected) in [(10, "sent"), (51, "kept")] {
        let mut trio = Trio::new();
        let [leader, follower, _] = trio.roles();
        let validity = deadline_by_a_clock_ahead(&mut trio, follower);
        trio.run_ms(delay_ms);
        let request = trio.submit_valid(validity, leader, put("sent"));
        trio.wait(request);
        assert_eq!(trio.call(leader, get()), found(expected));
    }
}

#[test]
fn a_forwarded_write_gains_no_time_from_a_leader_that_lags() {
    for (delay_ms, expected) in [(10, "sent"), (51, "kept")] {
        let mut trio = Trio::new();
        let [leader, follower, _] = trio.roles();
        let validity = deadline_by_a_clock_ahead(&mut trio, follower);
        trio.submit_valid(validity, follower, put("sent"));
        trio.run_ms(delay_ms);
        trio.release(|packet| is_forwarded_write(packet.message()));
        trio.run_ms(50);
        assert_eq!(trio.call(leader, get()), found(expected));
    }
}

/// Only that reason brings its client a stamp, from which to reckon another deadline.
#[test]
fn a_search_that_is_past_its_deadline_says_that_it_has_lapsed() {
    let mut trio = Trio::new();
    let [_, follower, _] = trio.roles();
    let env = &trio.machine(follower).env;
    let passed = Reading { stamp: Stamp(1), run: env.run() };
    let request = trio.submit_valid(Validity::until(Some(passed)), follower, put("late"));
    let outcome = trio.wait(request);
    assert!(
        matches!(&outcome, rightlink_wire::Outcome::Failed(failure) if failure.is_lapsed()),
        "{outcome:?}"
    );
}
