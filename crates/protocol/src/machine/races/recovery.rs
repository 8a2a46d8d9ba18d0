//! Rule 11: a recovery's roster may be late in reaching a group, or a disk.

use rightlink_tree::Fences;
use rightlink_wire::{INDEX_START, Op, Outcome, Seen, Write};

use super::trio::{FIRST_TIME_OF_DAY, GROUP, Trio, get};
use crate::admin::{AdminReply, AdminRequest, Setting};
use crate::message::Message;
use crate::recovery::{Fence, GroupRequest, RecoveryReply, RecoveryRequest};
use crate::roster::{RecoveryNumber, SpentGroups};

/// A group that had resumed its handoffs would refuse the second fence, as that of a run which is over.
#[test]
fn a_roster_that_has_not_heard_of_a_recovery_does_not_lift_its_fence() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    let recovery = RecoveryNumber::default().next();
    let spent = SpentGroups::below(GROUP);
    let fence = Fence { recovery, edition: 0, barred: Default::default(), live: vec![GROUP], spent };
    let request = AdminRequest::Recover(RecoveryRequest::Live(GROUP, GroupRequest::Fence(fence)));
    for _ in 0..2 {
        let outcome = trio.call(leader, Op::from(&request));
        assert!(matches!(outcome, Outcome::Admin(_)), "{outcome:?}");
        trio.run_ms(1000);
    }
}

/// A machine that has just stood still waits longer for the electors than a request may.
#[test]
fn a_request_that_names_an_unknown_recovery_is_told_so_however_late_the_electors_are() {
    for role in 0..2 {
        let mut trio = Trio::new();
        for _ in 0..4 {
            trio.stand_still_ms(600);
            trio.run_ms(50);
        }
        assert!(trio.machine(trio.roles()[0]).env.peers.lenience() > std::time::Duration::from_secs(1));
        trio.hold(|packet| matches!(packet.message(), Message::Quorum(_)));
        let mut seen = Seen::default();
        seen.recovery = 1;
        let outcome = trio.call_presenting(seen, trio.roles()[role], get());
        assert!(
            matches!(&outcome, Outcome::Failed(failure) if failure.message.contains("not heard of recovery")),
            "{outcome:?}"
        );
    }
}

/// After a power cut, a machine that had the roster only in memory would serve the groups that it retires again.
#[test]
fn a_machine_says_that_it_keeps_a_recoverys_roster_only_once_that_is_synced() {
    let mut trio = Trio::new();
    let [_, keeper, _] = trio.roles();
    let roster = trio.machine(keeper).roster().clone();
    let keep = AdminRequest::Recover(RecoveryRequest::KeepRoster(roster.into()));
    trio.disk(keeper).is_stalled = true;
    for _ in 0..2 {
        assert!(trio.ask(keeper, &keep).is_err_and(|reason| reason.contains("not synced")));
        trio.run_ms(100);
    }
    trio.disk(keeper).is_stalled = false;
    trio.run_ms(1);
    assert!(trio.ask(keeper, &keep).is_ok());
}

/// A follower applies only what its disk has synced, so each switch of the index is in the rest of its log.
#[test]
fn an_older_copy_tells_entries_from_records_by_the_end_of_its_log() {
    let mut trio = Trio::in_format(crate::Format::V9, Default::default());
    let [leader, laggard, _] = trio.roles();
    let scan = [&7u32.to_be_bytes()[..], &FIRST_TIME_OF_DAY.0.to_be_bytes(), b"P"].concat();
    for (is_on, key, records) in [(true, scan, 0), (false, vec![0xff; 9], 1)] {
        trio.disk(laggard).is_stalled = true;
        trio.run_ms(3000);
        trio.ask(leader, &AdminRequest::Set(Setting::ParcelIndex(is_on))).unwrap();
        trio.run_ms(1000);
        let write = Write::Put { key: key.into(), value: "scanned".into() };
        assert_eq!(trio.call(leader, Op::Write { id: None, write }), Outcome::Written);
        trio.run_ms(1000);
        let reply = trio.ask(leader, &AdminRequest::Recover(RecoveryRequest::History(GROUP)));
        let Ok(AdminReply::Recovery(RecoveryReply::History(history))) = reply else { panic!("{reply:?}") };
        let read = RecoveryRequest::OlderCopy(GROUP, Fences::new(INDEX_START, None), history);
        let reply = trio.ask(laggard, &AdminRequest::Recover(read));
        let Ok(AdminReply::Recovery(RecoveryReply::SoundPart { part, .. })) = reply else {
            panic!("{reply:?}")
        };
        assert_eq!(part.changes().len(), records, "{part:?}");
        trio.disk(laggard).is_stalled = false;
        trio.run_ms(1000);
    }
}

/// Bug 871. There the counter follows the time of day, which goes on while the step is being committed.
#[test]
fn a_restore_in_format_9_is_answered_after_one_slow_commit() {
    let mut trio = Trio::in_format(crate::Format::V9, Default::default());
    let [leader, follower, other] = trio.roles();
    trio.run_ms(3000);
    trio.disk(follower).is_stalled = true;
    trio.disk(other).is_stalled = true;
    let raise = AdminRequest::RaiseRevisions { key: b"key"[..].into(), past: Default::default() };
    let request = trio.submit(leader, Op::from(&raise));
    trio.run_ms(300);
    assert!(!trio.is_answered(request));
    trio.sync_one_batch(follower);
    trio.run_ms(100);
    assert!(trio.is_answered(request), "it waits for another commit");
    assert!(matches!(trio.wait(request), Outcome::Admin(_)));
}
