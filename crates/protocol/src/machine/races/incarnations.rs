//! Rule 12: once a machine has a new incarnation, nothing that an earlier one promised is counted.

use rightlink_wire::Outcome;

use super::disk::Disk;
use super::trio::{GROUP, Packet, Trio, put};
use crate::admin::ProofStatus;
use crate::base::identity::incarnation::{Claim, Incarnation};
use crate::base::raft::Kind;
use crate::message::replica::ReplicaMessage;
use crate::persist::LogRecord;
use crate::persist::identity::Token;
use crate::{MachineId, Start};

fn is_incarnation_map(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Incarnations(_)))
}

/// Gives `witness` a roster in which an older release has recorded that a copy of `replaced` was vouched for.
fn tell_of_renewal(trio: &mut Trio, witness: MachineId, replaced: MachineId) {
    let machine = trio.machine_mut(witness);
    let mut roster = machine.roster().clone();
    let renewed = Incarnation { replacement: None, renewal: Some(Claim { number: 900, start: Start(77) }) };
    roster.groups.get_mut(&GROUP).unwrap().vouched.0.insert(replaced, renewed);
    machine.env.net.cx.roster = roster.into();
    machine.replicas.follow_roster(&mut machine.env);
}

/// An image may have gone on by the token, with the holder as its only witness.
#[test]
fn a_token_of_an_older_release_makes_the_mark_count_only_as_a_watermark() {
    let mut trio = Trio::new();
    let [_, owner, holder] = trio.roles();
    let token = Some(Token { secret: 7, holder, generation: 1, needs_watermark: true });
    trio.disk(owner).extend_last_batch(&LogRecord::Token { group: GROUP, token });
    trio.suspend(holder);
    for _ in 0..2 {
        trio.restart(owner);
        trio.run_ms(4000);
        assert_eq!(trio.proof(owner), ProofStatus::AwaitingWord { from: vec![holder], forgetful: false });
    }
    trio.resume(holder);
    trio.run_until(|trio| trio.proof(owner) == ProofStatus::Proven);
    trio.run_ms(10);
    trio.restart(owner);
    assert_eq!(trio.proof(owner), ProofStatus::Proven);
}

#[test]
fn a_claim_is_synced_before_anyone_hears_of_it() {
    let mut trio = Trio::new();
    let [_, claimant, _] = trio.roles();
    trio.disk(claimant).lose_mark();
    trio.disk(claimant).is_stalled = true;
    trio.restart(claimant);
    trio.hold(|_| false);
    trio.run_ms(1000);
    assert!(trio.sent(is_incarnation_map).is_none());

    trio.disk(claimant).is_stalled = false;
    trio.run_until_sent(is_incarnation_map);
}

/// After a crash, a witness that had the claim only in memory would work with the replaced process again.
#[test]
fn a_witness_syncs_a_claim_before_it_reports_to_the_claimant() {
    let mut trio = Trio::new();
    let [_, claimant, witness] = trio.roles();
    trio.disk(witness).is_stalled = true;
    *trio.disk(claimant) = Disk::default();
    trio.restart(claimant);
    trio.hold(|_| false);
    trio.run_until_sent(|packet| packet.to == witness && is_incarnation_map(packet));
    trio.run_ms(1000);
    assert_eq!(trio.proof(claimant), ProofStatus::AwaitingWord { from: vec![witness], forgetful: true });

    trio.disk(witness).is_stalled = false;
    trio.run_until(|trio| trio.proof(claimant) == ProofStatus::Proven);
}

/// A witness that has rebooted may lose power again, and then be vouched for.
#[test]
fn a_witness_without_its_mark_syncs_a_claim_too() {
    let mut trio = Trio::new();
    let [_, claimant, witness] = trio.roles();
    trio.disk(witness).is_stalled = true;
    for machine in [claimant, witness] {
        trio.disk(machine).reboot();
        trio.restart(machine);
    }
    trio.run_ms(4000);
    assert_eq!(trio.proof(claimant), ProofStatus::AwaitingWord { from: vec![witness], forgetful: false });

    trio.disk(witness).is_stalled = false;
    trio.run_until(|trio| trio.proof(claimant) == ProofStatus::Proven);
}

/// The leader never hears from the new process. It learns of the claim from the third machine.
#[test]
fn a_leader_stops_counting_an_acknowledgment_when_it_is_told_of_a_later_incarnation() {
    let mut trio = Trio::new();
    let [leader, replaced, third] = trio.roles();
    let keeps_entry_from_third = move |packet: &Packet| packet.to == third && packet.is(Kind::Append);
    trio.hold(keeps_entry_from_third);
    trio.disk(leader).is_stalled = true;
    let write = trio.submit(leader, put("new"));
    trio.run_until_sent(|packet| packet.from == replaced && packet.is(Kind::AppendReply));

    trio.hold(move |packet| {
        keeps_entry_from_third(packet) || (packet.involves(leader) && packet.involves(replaced))
    });
    // The new process would claim only with the leader's report. An older release did so on an operator's word.
    tell_of_renewal(&mut trio, third, replaced);
    trio.run_until_sent(|packet| (packet.from, packet.to) == (third, leader) && is_incarnation_map(packet));
    assert!(trio.led_term(leader).is_some(), "the race was not reached");
    trio.disk(leader).is_stalled = false;
    assert_ne!(trio.wait(write), Outcome::Written, "the write is on one disk only");
}

/// Otherwise it would pass for a witness that has forgotten nothing, although it lacks what its replacement promised.
#[test]
fn a_disk_that_has_learned_of_its_replacement_counts_as_forgetful_after_a_restart() {
    let mut trio = Trio::new();
    let [_, replaced, third] = trio.roles();
    let old_disk = std::mem::take(trio.disk(replaced));
    trio.restart(replaced);
    trio.run_ms(2000);
    assert_eq!(trio.proof(replaced), ProofStatus::Proven);

    trio.suspend(third);
    *trio.disk(replaced) = old_disk;
    trio.restart(replaced);
    trio.run_until(|trio| trio.proof(replaced) != ProofStatus::Proven);
    trio.run_ms(10);
    trio.restart(replaced);
    assert!(matches!(trio.proof(replaced), ProofStatus::AwaitingWord { forgetful: true, .. }));
}

/// The disk is copied to a second computer, claims an incarnation there, and is copied back. The mark on the first
/// computer still fits it, but the process on the second may be alive.
#[test]
fn a_mark_does_not_pass_on_an_incarnation_that_was_claimed_on_another_computer() {
    let mut trio = Trio::new();
    let [_, copied, _] = trio.roles();
    let mut first_computer = trio.disk(copied).clone();
    trio.disk(copied).lose_mark();
    trio.restart(copied);
    trio.run_until(|trio| trio.proof(copied) == ProofStatus::Proven);
    trio.run_ms(10);

    first_computer.restore(trio.disk(copied).clone());
    *trio.disk(copied) = first_computer;
    trio.restart(copied);
    assert!(matches!(trio.proof(copied), ProofStatus::AwaitingWord { .. }));
    assert!(!trio.machine(copied).replicas.get(GROUP).unwrap().is_forgetful());
}
