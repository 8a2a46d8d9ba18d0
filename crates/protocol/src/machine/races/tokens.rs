//! Rule 9: the report that a replica leaves with its token stays true, and the token is not void from the start.

use std::time::Duration;

use rightlink_wire::Outcome;

use super::trio::{Packet, Trio, found, get, put};
use crate::admin::AdminRequest;
use crate::base::raft::Kind;
use crate::message::identity::RejoinMessage;
use crate::message::replica::ReplicaMessage;
use crate::{MachineId, TOKEN_TIMEOUT};

/// The holder has asked nothing, so the only message of Rule 9 that it can be sent is a token.
fn is_token_for(holder: MachineId, packet: &Packet) -> bool {
    packet.to == holder && matches!(packet.replica(), Some(ReplicaMessage::Rejoin(_)))
}

/// Whether this is a token that repeats the holder's nonce, and so would be taken if it arrived at once.
fn is_token_with_nonce(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Rejoin(RejoinMessage::Deposit(_, _, Some(_)))))
}

fn is_token_without_nonce(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Rejoin(RejoinMessage::Deposit(_, _, None))))
}

fn is_challenge(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Rejoin(RejoinMessage::Challenge(..))))
}

fn is_acknowledgment(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Rejoin(RejoinMessage::Deposited(_))))
}

/// The holder speaks for the replica from then on, which it must not do for one that a crash would set free.
#[test]
fn a_token_is_synced_before_it_goes_to_its_holder() {
    let mut trio = Trio::new();
    let [leader, stopping, absent] = trio.roles();
    trio.suspend(absent);
    trio.run_ms(1000);
    trio.disk(stopping).is_stalled = true;
    trio.hold(|_| false);
    trio.leave_tokens(stopping);
    trio.run_ms(1000);
    assert!(trio.sent(|packet| is_token_for(leader, packet)).is_none());

    trio.disk(stopping).is_stalled = false;
    trio.run_until_sent(|packet| is_token_for(leader, packet));
}

#[test]
fn a_replica_that_has_left_its_token_takes_no_more_entries() {
    let mut trio = Trio::new();
    let [leader, stopping, absent] = trio.roles();
    trio.suspend(absent);
    trio.run_ms(1000);
    let is_append = move |packet: &Packet| packet.to == stopping && packet.is(Kind::Append);
    trio.hold(is_append);
    let write = trio.submit(leader, put("new"));
    trio.run_until_sent(is_append);
    trio.leave_tokens(stopping);
    trio.run_until_sent(|packet| is_token_for(leader, packet));
    let last_report = trio.last_logged(stopping);

    trio.hold(|_| false);
    trio.release(is_append);
    trio.run_ms(1000);
    assert_eq!(trio.last_logged(stopping), last_report);
    assert!(trio.sent(|packet| packet.from == stopping && packet.raft().is_some()).is_none());
    assert_ne!(trio.wait(write), Outcome::Written);
}

/// The holder hangs before it reads the token, and is replaced. When it wakes, it finds the token in its socket, and then meets an
/// image of the owner from the time of that stop.
#[test]
fn a_holder_takes_no_token_that_arrived_while_it_was_paused() {
    meet_image_after_waking(|_, _, _| {});
}

/// The second pause is too short to count by itself.
#[test]
fn a_holder_takes_no_such_token_if_it_is_paused_again_before_it_reads_it() {
    meet_image_after_waking(|trio, holder, owner| {
        trio.suspend(owner);
        trio.run_ms(60);
        trio.resume(owner);
        let paused = trio.replace_by_image(holder);
        trio.wake(holder, paused, Duration::from_secs(2));
    });
}

/// The holder ticks once between pauses, so it has run for a few milliseconds when it reads the token.
#[test]
fn a_holder_takes_no_such_token_however_often_it_is_paused_again() {
    meet_image_after_waking(|trio, holder, owner| {
        trio.suspend(owner);
        for _ in 0..10 {
            trio.run_ms(1);
            let paused = trio.replace_by_image(holder);
            trio.wake(holder, paused, Duration::from_secs(2));
        }
        trio.resume(owner);
    });
}

/// Pauses this short pass for the time between ticks, so no count of time could tell that the token is old.
#[test]
fn a_holder_takes_no_such_token_after_a_second_of_ticks() {
    meet_image_after_waking(|trio, holder, owner| {
        trio.suspend(owner);
        for _ in 0..10 {
            trio.run_ms(1);
            let paused = trio.replace_by_image(holder);
            trio.wake(holder, paused, Duration::from_millis(150));
        }
        trio.resume(owner);
    });
}

/// Returns the holder, the owner and the absent voter. The message that the holder would take is held back.
fn with_token_on_its_way() -> (Trio, [MachineId; 3]) {
    let mut trio = Trio::new();
    let [holder, owner, absent] = trio.roles();
    trio.write(holder, "old");
    trio.suspend(absent);
    trio.run_ms(1000);
    trio.hold(is_token_with_nonce);
    trio.leave_tokens(owner);
    trio.run_until_sent(is_token_with_nonce);
    trio.hold(|_| false);
    (trio, [holder, owner, absent])
}

fn meet_image_after_waking(before_reading: fn(&mut Trio, MachineId, MachineId)) {
    let (mut trio, [holder, owner, absent]) = with_token_on_its_way();
    let paused = trio.replace_by_image(holder);
    trio.disk(owner).reboot();
    let image = trio.disk(owner).clone();
    [owner, absent].into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(5000);
    trio.write(owner, "new");

    trio.suspend(absent);
    *trio.disk(owner) = image;
    trio.restart(owner);
    trio.wake(holder, paused, Duration::from_secs(60));
    before_reading(&mut trio, holder, owner);
    trio.release(is_token_with_nonce);
    trio.run_ms(5000);
    let outcome = trio.call(owner, get());
    assert!(matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
}

/// An envelope names the starts of both machines, so a restart needs no nonce to stop a late token.
#[test]
fn a_late_token_is_taken_only_if_neither_holder_nor_owner_has_restarted() {
    for restarted in [None, Some(0), Some(1)] {
        let (mut trio, roles @ [_, owner, _]) = with_token_on_its_way();
        trio.suspend(owner);
        restarted.into_iter().for_each(|role| trio.restart(roles[role]));
        trio.run_ms(1000);
        trio.release(is_token_with_nonce);
        trio.run_ms(100);
        assert_eq!(trio.sent(is_acknowledgment).is_some(), restarted.is_none(), "{restarted:?}");
    }
}

/// The owner has the nonce from before the pause, and is told the new one.
#[test]
fn a_token_reaches_a_holder_that_is_paused_during_the_stop() {
    let (mut trio, [holder, owner, _]) = with_token_on_its_way();
    let paused = trio.replace_by_image(holder);
    trio.wake(holder, paused, Duration::from_secs(60));
    trio.run_ms(200);
    assert!(!trio.machine(owner).is_leaving_tokens());
    trio.disk(owner).reboot();
    trio.restart(owner);
    trio.run_ms(5000);
    assert_eq!(trio.call(owner, get()), found("old"));
}

/// Returns the holder, the owner and the absent voter, just before the owner is stopped.
fn with_voter_away() -> (Trio, [MachineId; 3]) {
    let mut trio = Trio::new();
    let roles @ [holder, _, absent] = trio.roles();
    trio.write(holder, "old");
    trio.suspend(absent);
    trio.run_ms(1000);
    (trio, roles)
}

/// The holder took the token before its pause. Copies of both messages arrive after it, before the holder has heard of any restart.
#[test]
fn copies_of_its_messages_do_not_bring_back_a_token_that_the_holder_has_forgotten() {
    let (mut trio, [holder, owner, absent]) = with_voter_away();
    trio.leave_tokens(owner);
    trio.run_until_sent(is_acknowledgment);
    let copies = [is_token_without_nonce, is_token_with_nonce].map(|kind| trio.sent(kind).unwrap().clone());
    let paused = trio.replace_by_image(holder);
    trio.disk(owner).reboot();
    let image = trio.disk(owner).clone();
    [owner, absent].into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(5000);
    trio.write(owner, "new");

    trio.suspend(absent);
    *trio.disk(owner) = image;
    trio.restart(owner);
    trio.wake(holder, paused, Duration::from_secs(5));
    copies.iter().cycle().take(4).for_each(|copy| trio.deliver(copy.clone()));
    trio.run_ms(5000);
    let outcome = trio.call(owner, get());
    assert!(matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
}

/// For a second, each message of the exchange is lost, or arrives late and any number of times. The holder changes its nonce meanwhile.
#[test]
fn a_token_is_left_although_its_messages_are_lost_repeated_and_reordered() {
    let kinds = [is_token_without_nonce, is_challenge, is_token_with_nonce, is_acknowledgment];
    for seed in 0..8 {
        let (mut trio, [holder, owner, _]) = with_voter_away();
        let (mut rng, mut sent) = (fastrand::Rng::with_seed(seed), Vec::new());
        trio.leave_tokens(owner);
        let mut has_paused = false;
        for _ in 0..200 {
            trio.hold(move |packet| kinds.iter().any(|kind| kind(packet)));
            trio.run_ms(5);
            sent.extend(kinds.iter().filter_map(|kind| trio.sent(kind).cloned()));
            if !has_paused && sent.iter().any(is_challenge) {
                let paused = trio.replace_by_image(holder);
                trio.wake(holder, paused, Duration::from_secs(5));
                has_paused = true;
            }
            rng.choice(&sent).into_iter().for_each(|packet| trio.deliver(packet.clone()));
        }
        trio.hold(|_| false);
        trio.run_ms(200);
        assert!(has_paused && !trio.machine(owner).is_leaving_tokens(), "seed {seed}");
        trio.disk(owner).reboot();
        trio.restart(owner);
        trio.run_ms(5000);
        assert_eq!(trio.call(owner, get()), found("old"), "seed {seed}");
    }
}

/// Stops the holder just after the roll call, for so long by the owner's clock and so long by its own. The owner exits if its stop
/// has timed out by then. Returns what the owner reads after a reboot.
fn reboot_beside_paused_holder(pause: Duration, noticed: Duration) -> Outcome {
    let (mut trio, [holder, owner, _]) = with_voter_away();
    trio.hold(move |packet| is_token_for(holder, packet));
    let stop = trio.now(owner);
    trio.leave_tokens(owner);
    trio.run_until_sent(|packet| is_token_for(holder, packet));
    trio.suspend(holder);
    let time_left = TOKEN_TIMEOUT - (trio.now(owner) - stop);
    trio.run_ms(pause.min(time_left).as_millis() as u32);
    if pause >= time_left {
        trio.suspend(owner);
    }

    trio.hold(|_| false);
    trio.resume(holder);
    let paused = trio.replace_by_image(holder);
    trio.wake(holder, paused, noticed);
    trio.release(|packet| is_token_for(holder, packet));
    trio.run_ms(100);
    trio.disk(owner).reboot();
    trio.restart(owner);
    trio.run_ms(5000);
    trio.call(owner, get())
}

/// The stop outlasts the pause, so the owner is still there to repeat the nonce.
#[test]
fn a_holder_that_is_paused_for_up_to_five_seconds_after_the_roll_call_takes_the_token() {
    for pause in [3000, 5000].map(Duration::from_millis) {
        assert_eq!(reboot_beside_paused_holder(pause, pause), found("old"), "the group refuses");
    }
}

/// Nobody answers the roll call at first, so it goes on until the holder does.
#[test]
fn a_holder_that_is_paused_as_the_stop_begins_takes_the_token() {
    let (mut trio, [holder, owner, _]) = with_voter_away();
    trio.suspend(holder);
    trio.leave_tokens(owner);
    trio.run_ms(4000);
    trio.resume(holder);
    let paused = trio.replace_by_image(holder);
    trio.wake(holder, paused, Duration::from_secs(4));
    trio.run_ms(1000);
    assert!(!trio.machine(owner).is_leaving_tokens());
    trio.disk(owner).reboot();
    trio.restart(owner);
    trio.run_ms(5000);
    assert_eq!(trio.call(owner, get()), found("old"), "the group refuses");
}

/// This is the last machine of a cluster that is being shut down.
#[test]
fn a_stop_does_not_wait_for_voters_whose_processes_are_gone() {
    let (mut trio, [holder, owner, absent]) = with_voter_away();
    trio.suspend(holder);
    let now = trio.now(owner);
    [holder, absent].into_iter().for_each(|id| trio.machine_mut(owner).handle_link_closed(now, id, None));
    trio.leave_tokens(owner);
    trio.run_ms(1);
    assert!(!trio.machine(owner).is_leaving_tokens());
}

/// Expected to fail (bug 63). The holder is silent for the whole stop, although its clock shows only three seconds.
/// When it reads the token, nobody is left to repeat its nonce.
#[test]
#[should_panic(expected = "the group refuses")]
fn known_63_a_holder_that_is_paused_until_the_owner_has_exited_takes_no_token() {
    assert_eq!(
        reboot_beside_paused_holder(TOKEN_TIMEOUT, Duration::from_secs(3)),
        found("old"),
        "the group refuses"
    );
}

/// To the holder and the owner's disk, this run is the same as the one above. But the holder is replaced during its pause, of
/// which its clock shows three seconds, and the disk is an image. So whatever served there would give an old value here.
#[test]
fn a_holder_that_is_replaced_before_it_has_read_any_token_takes_none_although_its_pause_seems_short() {
    let (mut trio, [holder, owner, absent]) = with_voter_away();
    trio.hold(move |packet| is_token_for(holder, packet));
    trio.leave_tokens(owner);
    trio.run_until_sent(|packet| is_token_for(holder, packet));
    trio.hold(|_| false);
    let paused = trio.replace_by_image(holder);
    trio.disk(owner).reboot();
    let image = trio.disk(owner).clone();
    [owner, absent].into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(2500);
    trio.write(owner, "new");

    [owner, absent].into_iter().for_each(|id| trio.suspend(id));
    trio.wake(holder, paused, Duration::from_secs(3));
    trio.release(|packet| is_token_for(holder, packet));
    trio.run_ms(100);
    *trio.disk(owner) = image;
    trio.restart(owner);
    trio.run_ms(5000);
    let outcome = trio.call(owner, get());
    assert!(matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
}

/// The stop is long enough for the holder to be replaced. That takes the owner's report, so the owner heeds the old process no
/// more, and an image of the owner from before the replacement finds no token there.
#[test]
fn an_owner_that_is_still_stopping_leaves_no_token_with_a_holder_that_has_been_replaced() {
    let (mut trio, [holder, owner, absent]) = with_voter_away();
    trio.hold(move |packet| is_token_for(holder, packet));
    trio.leave_tokens(owner);
    trio.run_until_sent(|packet| is_token_for(holder, packet));
    trio.hold(|_| false);
    let mut image = trio.disk(owner).clone();
    image.reboot();
    let paused = trio.replace_by_image(holder);
    trio.restart(absent);
    trio.run_ms(2500);
    trio.write(absent, "new");

    trio.suspend(absent);
    trio.wake(holder, paused, Duration::from_secs(3));
    trio.release(|packet| is_token_for(holder, packet));
    trio.run_ms(2000);
    *trio.disk(owner) = image;
    trio.restart(owner);
    trio.run_ms(5000);
    let outcome = trio.call(owner, get());
    assert!(matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
}

/// The owner sends it again until it is acknowledged.
#[test]
fn a_holder_that_has_just_woken_takes_a_token_before_the_stop_gives_up() {
    let mut trio = Trio::new();
    let [holder, owner, absent] = trio.roles();
    trio.write(holder, "old");
    trio.suspend(absent);
    trio.run_ms(1000);
    let paused = trio.replace_by_image(holder);
    trio.wake(holder, paused, Duration::from_secs(60));
    trio.leave_tokens(owner);
    trio.run_ms(1500);
    assert!(!trio.machine(owner).is_leaving_tokens());
    trio.disk(owner).reboot();
    trio.restart(owner);
    trio.run_ms(5000);
    assert_eq!(trio.call(owner, get()), found("old"));
}

/// The change would void the token, and until then the replica would be of no help in committing it.
#[test]
fn no_token_is_left_while_a_change_of_membership_is_in_the_log() {
    for is_changing in [false, true] {
        let mut trio = Trio::new();
        let [leader, stopping, absent] = trio.roles();
        trio.add_spare(leader);
        if is_changing {
            trio.hold(|packet| packet.is(Kind::AppendReply));
            trio.ask(leader, &AdminRequest::Drain(absent)).unwrap();
            trio.run_until_sent(|packet| packet.to == stopping && packet.membership().is_some());
        }
        trio.suspend(absent);
        trio.hold(|packet| packet.is(Kind::AppendReply));
        trio.leave_tokens(stopping);
        trio.run_ms(1000);
        assert_eq!(
            trio.sent(|packet| packet.from == stopping && is_token_for(leader, packet)).is_some(),
            !is_changing
        );
    }
}
