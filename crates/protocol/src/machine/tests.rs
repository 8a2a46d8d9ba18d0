//! Messages that come later than the simulator's network would bring them, given to a machine by hand.

use std::time::Duration;

use rightlink_tree::{Fences, Key, Level};
use rightlink_wire::{Op, Request};

use super::*;
use crate::ClusterId;
use crate::admin::{AdminRequest, Move};
use crate::base::codec;
use crate::base::ids::HandoffNumber;
use crate::checkpoint::restart::Recovery;
use crate::message::Message;
use crate::message::leaves::{HandoffMessage, Run};
use crate::roster::{Applicant, FIRST_GROUP, Settings};
use crate::storage::Mark;

const ME: MachineId = MachineId(1);
const SECOND_GROUP: GroupId = GroupId(2);

/// A cluster of one, whose disk does everything at once.
struct Alone(Machine);

impl Alone {
    fn new() -> Alone {
        let founder = Applicant { address: "m1".into(), zone: String::new(), start: Start(1) };
        let roster = Roster::found(ClusterId(1), Settings::default(), &[founder]);
        let config =
            Config { me: ME, start: Start(1), roster, cache_bytes: 1 << 20, limits: Limits::default() };
        let mut alone = Alone(Machine::new(Time::ZERO, config, Recovered::default()));
        alone.run_ms(500);
        alone
    }

    fn run_ms(&mut self, span: u32) {
        for _ in 0..span {
            let (now, mut effects) = (self.0.env.now + Duration::from_millis(1), Vec::new());
            self.0.poll(now, &mut effects);
            for effect in effects {
                match effect {
                    Effect::Disk(DiskRequest::Append(batch)) => {
                        self.0.handle_disk(now, DiskEvent::Logged(batch.seq))
                    }
                    Effect::Disk(DiskRequest::Store(_)) => self.0.handle_disk(now, DiskEvent::Stored),
                    _ => {}
                }
            }
        }
    }

    fn order(&mut self, request: &AdminRequest) {
        let op = Op::Admin(codec::encode(request).into());
        self.0.handle_request(self.0.env.now, ClientId(1), Request::new(1, op));
        self.run_ms(100);
    }

    /// The first wish only makes the machine find the receiver's leader.
    fn move_leaf(&mut self, to: GroupId) {
        let wish = AdminRequest::Move(Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to });
        (0..2).for_each(|_| self.order(&wish));
    }

    fn hear_second_group(&mut self, message: HandoffMessage) {
        self.0.handle_message(
            ME,
            Default::default(),
            Message::Handoff { from: SECOND_GROUP, to: FIRST_GROUP, message },
        );
        self.run_ms(5);
    }

    fn homes(&self) -> Vec<GroupId> {
        self.0
            .inspect()
            .into_iter()
            .filter(|(.., nodes)| !nodes.is_empty())
            .map(|(group, ..)| group)
            .collect()
    }
}

/// A group that is forgotten has no counters, so its old receipt would fit a new handoff.
#[test]
fn the_late_messages_of_a_removed_group_do_not_make_a_giver_drop_its_nodes() {
    let mut alone = Alone::new();
    for group in [SECOND_GROUP, FIRST_GROUP] {
        alone.move_leaf(group);
        assert_eq!(alone.homes(), [group]);
    }
    // The hold keeps the answer to this offer from coming now.
    alone.order(&AdminRequest::Hold(Chore::Moves, Duration::from_secs(1)));
    alone.move_leaf(SECOND_GROUP);
    alone.order(&AdminRequest::Hold(Chore::Moves, Duration::ZERO));
    let mut roster = alone.0.roster().clone();
    roster.groups.remove(&SECOND_GROUP);
    roster.edition += 1;
    alone.0.adopt_roster(roster);
    alone.run_ms(300);

    alone.hear_second_group(HandoffMessage::Ready(Run { level: Level::LEAF, fences: Fences::all() }));
    alone.hear_second_group(HandoffMessage::Taken(HandoffNumber::default().next()));
    alone.run_ms(500);
    assert_eq!(alone.homes(), [FIRST_GROUP]);
}

/// Each start reaches a checkpoint, but its log never syncs, so the mark goes on naming the first start.
#[test]
fn the_mark_still_fits_after_any_number_of_starts_that_never_moved_it() {
    assert_mark_fits_after_many_starts(|mark| mark);
}

/// An empty disk has stood in for this one, and has passed on what the mark said of each group.
#[test]
fn a_mark_that_another_disk_passed_on_still_fits_after_any_number_of_starts() {
    assert_mark_fits_after_many_starts(|mark| Mark {
        start: Start(1000),
        untouched: mark.proven.iter().map(|&group| (group, mark.about(group))).collect(),
        ..mark
    });
}

/// `kept` is given the mark of the first start, and returns the one that all later starts find.
fn assert_mark_fits_after_many_starts(kept: impl Fn(Mark) -> Mark) {
    let roster = Alone::new().0.roster().clone();
    let (mut disk, mut rows) = (Recovered::default(), std::collections::BTreeMap::new());
    for start in (1..=100).map(Start) {
        let config =
            Config { me: ME, start, roster: roster.clone(), cache_bytes: 1 << 20, limits: Limits::default() };
        let (mut machine, mut effects) = (Machine::new(Time::ZERO, config, disk.clone()), Vec::new());
        machine.poll(Time::ZERO + Duration::from_secs(1), &mut effects);
        for effect in effects {
            match effect {
                Effect::Disk(DiskRequest::Append(batch)) => {
                    let first = disk.mark.get_or_insert_with(|| kept(batch.mark.clone()));
                    assert!(!first.proven.is_empty() && batch.mark.proven == first.proven, "{start:?}");
                }
                Effect::Disk(DiskRequest::Store(write)) => {
                    rows.extend(write.rows);
                    disk.covered = write.covers.expect("a checkpoint");
                }
                _ => {}
            }
        }
        disk.rows = rows.iter().filter_map(|(name, row)| Some((name.clone(), row.clone()?))).collect();
    }
    assert!(disk.covered.0 >= 100, "not every start reached a checkpoint");
}

/// The disk is one batch behind its mark. A start logs a batch of that number, and dies before the mark moves.
#[test]
fn a_mark_that_was_ahead_of_the_disk_proves_nothing_once_the_log_has_reached_it() {
    let roster = Alone::new().0.roster().clone();
    let log_first_batch = |start, disk: &mut Recovered| {
        let config =
            Config { me: ME, start, roster: roster.clone(), cache_bytes: 1 << 20, limits: Limits::default() };
        let mut effects = Vec::new();
        Machine::new(Time::ZERO, config, disk.clone()).poll(Time::ZERO, &mut effects);
        let batch = effects.into_iter().find_map(|effect| match effect {
            Effect::Disk(DiskRequest::Append(batch)) => Some(batch),
            _ => None,
        });
        let batch = batch.expect("every start logs a batch");
        disk.log.push(batch.bytes);
        batch.mark
    };
    for is_ahead in [false, true] {
        let mut disk = Recovered::default();
        let mut mark = log_first_batch(Start(1), &mut disk);
        mark.synced.0 += u64::from(is_ahead);
        disk.mark = Some(mark);
        log_first_batch(Start(2), &mut disk);
        let mark = log_first_batch(Start(3), &mut disk);
        assert_eq!([mark.proven, mark.provisional, mark.watermarked].iter().all(Vec::is_empty), is_ahead);
    }
}

/// The disk is one batch behind a mark or a watermark. A start then takes it past that number, by its log or by a
/// checkpoint alone, and leaves the mark where it was. That start may not even have seen the mark: it ran as another
/// user, or on another computer.
#[test]
fn a_disk_that_fell_behind_a_mark_never_fits_it_again() {
    let roster = Alone::new().0.roster().clone();
    // Starts a machine, saves either its batch or its checkpoint, and returns the mark of the batch.
    let run = |start, disk: &mut Recovered, by_checkpoint: bool| {
        let config =
            Config { me: ME, start, roster: roster.clone(), cache_bytes: 1 << 20, limits: Limits::default() };
        let (mut effects, mut mark) = (Vec::new(), None);
        Machine::new(Time::ZERO, config, disk.clone())
            .poll(Time::ZERO + Duration::from_secs(1), &mut effects);
        for effect in effects {
            match effect {
                Effect::Disk(DiskRequest::Append(batch)) => {
                    disk.log.extend((!by_checkpoint).then_some(batch.bytes));
                    mark = Some(batch.mark);
                }
                Effect::Disk(DiskRequest::Store(write)) if by_checkpoint => {
                    disk.rows = write.rows.into_iter().filter_map(|(name, row)| Some((name, row?))).collect();
                    (disk.covered, disk.log) = (write.covers.expect("a checkpoint"), Vec::new());
                }
                _ => {}
            }
        }
        mark.expect("every start logs a batch")
    };
    for case in 0..16 {
        let [is_behind, is_watermark, is_seen, by_checkpoint] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut disk = Recovered::default();
        let mut mark = run(Start(1), &mut disk, false);
        mark.synced.0 += u64::from(is_behind);
        let show_mark = |disk: &mut Recovered| match is_watermark {
            true => disk.watermark = Some(mark.clone()),
            false => disk.mark = Some(mark.clone()),
        };
        if is_seen {
            show_mark(&mut disk);
        }
        run(Start(2), &mut disk, by_checkpoint);
        assert!(disk.covered.0 + disk.log.len() as u64 >= mark.synced.0);
        show_mark(&mut disk);
        let recovery = Recovery::new(disk, roster.clone(), Start(3));
        let replica = &recovery.replicas[&FIRST_GROUP];
        assert_eq!(replica.forgetful, is_behind, "case {case}");
        assert_eq!(replica.proven || replica.fits_watermark, !is_behind, "case {case}");
    }
}
