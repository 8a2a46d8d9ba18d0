//! Opening, keeping and releasing snapshots: each takes effect once, holds for the whole snapshot, and answers truly.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Move, Purge, PurgeProgress};
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Party, Setup, World};
use rightlink_tree::{Fences, GroupId, Key, Level};
use rightlink_wire::{
    AtSnapshot, FailureKind, Nonce, Op, OpenSnapshot, Outcome, Requester, Snapshot, SnapshotId,
    SnapshotOwner, SnapshotWish, Snapshots, Write,
};

type Result<T = ()> = std::result::Result<T, Violation>;
type Answer = std::result::Result<Vec<OpenSnapshot>, Error>;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const KEYS: u8 = 24;

/// The first keys are in the first group, and the last leaf is in the `far` one, which is on other machines.
struct Stage {
    world: World,
    client: ClientNo,
    far: GroupId,
}

fn key(number: u8) -> Bytes {
    format!("key{number:02}").into()
}

fn only(number: u8) -> Fences {
    Fences::new(&key(number), Some(&Key::after(&key(number))))
}

fn request(keys: &Fences, wish: SnapshotWish, nonce: u64) -> Snapshots {
    Snapshots { nonce: Nonce::from(nonce), ..Snapshots::of(keys, wish) }
}

fn by(owner: u64, request: Snapshots) -> Snapshots {
    Snapshots { requester: Requester { owner: SnapshotOwner(owner), is_admin: false }, ..request }
}

fn release(id: SnapshotId) -> SnapshotWish {
    SnapshotWish::Keep(id, Duration::ZERO)
}

fn refusal(answer: Answer) -> (FailureKind, Option<Fences>) {
    match answer {
        Err(Error::Refused(Cause::Failed(failure))) => (failure.kind, failure.range),
        other => panic!("it was not refused: {other:?}"),
    }
}

impl Stage {
    fn new(seed: u64) -> Result<Stage> {
        let settings = Settings { leaf_records: 4, ..Settings::default() };
        let mut world = World::new(Setup { seed, machines: 7, settings, ..Setup::default() });
        world.await_groups()?;
        world.hold(rightlink_protocol::admin::Chore::Balance, HOUR);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let roster = world.roster();
        let is_apart = |group: &GroupId| {
            roster.members_of(*group).iter().all(|member| !roster.members_of(FIRST_GROUP).contains(member))
        };
        let far = roster.groups.keys().copied().filter(|&group| group > FIRST_GROUP).find(is_apart);
        let mut stage = Stage { far: far.expect("two groups share no machine"), world, client };
        (0..KEYS).try_for_each(|number| stage.put(number))?;
        stage.move_leaf(KEYS - 1, stage.far)?;
        Ok(stage)
    }

    fn write(&mut self, write: Write) -> Result {
        self.world
            .call(self.client, Op::Write { id: None, write }, 10 * SECOND)?
            .result
            .expect("it is written");
        Ok(())
    }

    fn put(&mut self, number: u8) -> Result {
        let value = format!("{:?}", self.world.now()).into();
        self.write(Write::Put { key: key(number), value })
    }

    fn begin_move(&mut self, number: u8, to: GroupId) {
        let wish =
            AdminRequest::Move(Move { level: Level::LEAF, key: key(number)[..].into(), neighbours: 0, to });
        let live =
            Vec::from_iter(self.world.machines().into_iter().filter(|&id| self.world.machine(id).is_some()));
        self.world.tell(live[0], &wish);
    }

    fn move_leaf(&mut self, number: u8, to: GroupId) -> Result {
        self.world.run_for(SECOND)?;
        self.begin_move(number, to);
        self.world.run_for(2 * SECOND)
    }

    fn ask_by(&mut self, client: ClientNo, request: Snapshots) -> Result<Answer> {
        let result = self.world.call(client, Op::Snapshots(Box::new(request)), 20 * SECOND)?.result;
        Ok(result
            .map(|outcome| if let Outcome::Snapshots(all) = outcome { all } else { panic!("{outcome:?}") }))
    }

    fn ask(&mut self, request: Snapshots) -> Result<Answer> {
        self.ask_by(self.client, request)
    }

    /// Returns how many snapshots the answer names.
    fn count(&mut self, request: Snapshots) -> Result<usize> {
        Ok(self.ask(request)?.expect("it is served").len())
    }

    fn open(&mut self, keys: &Fences, keep: Duration, nonce: u64) -> Result<Snapshot> {
        Ok(self.ask(request(keys, SnapshotWish::Open(keep), nonce))?.expect("it opens").remove(0).snapshot)
    }

    fn listed(&mut self) -> Result<Vec<SnapshotId>> {
        let all = self.ask(Snapshots::of(&Fences::all(), SnapshotWish::List))?.expect("they are listed");
        Ok(all.iter().map(|open| open.snapshot.id).collect())
    }

    fn can_read(&mut self, snapshot: SnapshotId, number: u8) -> Result<bool> {
        let read = AtSnapshot { snapshot, op: Op::Get { key: key(number) }, wants_differences: false };
        Ok(self.world.call(self.client, Op::AtSnapshot(Box::new(read)), 10 * SECOND)?.result.is_ok())
    }

    fn members(&self, group: GroupId) -> Vec<MachineId> {
        self.world.roster().members_of(group).to_vec()
    }

    fn crash_far_group(&mut self) -> Result {
        self.members(self.far)[..2]
            .iter()
            .try_for_each(|&id| self.world.inject(Fault::Crash(id, Crash::Kill)))
    }

    fn restart_far_group(&mut self) -> Result {
        self.members(self.far)[..2].iter().try_for_each(|&id| self.world.inject(Fault::Restart(id)))?;
        self.world.run_for(3 * SECOND)
    }
}

#[test]
fn keeping_or_releasing_a_snapshot_ends_those_that_other_attempts_open() -> Result {
    for span in [HOUR, Duration::ZERO] {
        let (mut stage, all) = (Stage::new(1)?, Fences::all());
        let [_, given, _] = [(); 3].map(|()| stage.open(&all, HOUR, 7).unwrap().id);
        assert_eq!(stage.count(request(&all, SnapshotWish::Keep(given, span), 8))?, 1);
        assert!(
            stage.ask(request(&all, SnapshotWish::Open(HOUR), 7))?.is_err(),
            "a late attempt opens another"
        );
        assert_eq!(stage.listed()?, Vec::from_iter((span == HOUR).then_some(given)));
    }
    Ok(())
}

#[test]
fn an_opening_that_is_withdrawn_leaves_nothing_even_if_it_comes_later() -> Result {
    let (mut stage, all) = (Stage::new(1)?, Fences::all());
    stage.open(&all, HOUR, 7)?;
    let other = stage.open(&all, HOUR, 8)?.id;
    stage.count(request(&all, SnapshotWish::Withdraw, 7))?;
    assert!(stage.ask(request(&all, SnapshotWish::Open(HOUR), 7))?.is_err());
    assert_eq!(stage.listed()?, [other]);
    Ok(())
}

#[test]
fn a_repeat_of_a_release_gets_the_same_answer_and_that_of_a_keep_undoes_no_later_one() -> Result {
    let (mut stage, all) = (Stage::new(1)?, Fences::all());
    let id = stage.open(&all, HOUR, 7)?.id;
    for (span, nonce) in [(2 * SECOND, 8), (HOUR, 9), (2 * SECOND, 8)] {
        stage.count(request(&all, SnapshotWish::Keep(id, span), nonce))?;
    }
    stage.world.run_for(5 * SECOND)?;
    assert_eq!([10, 10, 11].map(|nonce| stage.count(request(&all, release(id), nonce)).unwrap()), [1, 1, 0]);
    Ok(())
}

#[test]
fn a_keep_or_a_release_holds_for_the_whole_snapshot_whatever_keys_it_names() -> Result {
    let mut stage = Stage::new(1)?;
    for (keys, asked) in [(Fences::all(), only(0)), (only(KEYS - 1), only(0))] {
        let id = stage.open(&keys, 2 * SECOND, 0)?.id;
        let kept = stage.ask(request(&asked, SnapshotWish::Keep(id, HOUR), 0))?.unwrap();
        assert_eq!(kept[0].snapshot.keys, asked, "the answer shows other keys");
        stage.world.run_for(5 * SECOND)?;
        assert!(stage.can_read(id, KEYS - 1)?);
        assert_eq!(stage.count(request(&asked, release(id), 0))?, 1);
        assert!(!stage.can_read(id, KEYS - 1)? && stage.listed()?.is_empty());
    }
    Ok(())
}

#[test]
fn a_keep_a_release_and_a_list_name_the_keys_of_a_group_that_is_away() -> Result {
    let (mut stage, all) = (Stage::new(1)?, Fences::all());
    let (id, near) = (stage.open(&all, HOUR, 0)?.id, stage.open(&only(0), HOUR, 0)?.id);
    stage.crash_far_group()?;
    for wish in [SnapshotWish::Keep(id, HOUR), SnapshotWish::List, release(id), release(id)] {
        let (kind, keys) = refusal(stage.ask(Snapshots::of(&all, wish))?);
        assert!(kind == FailureKind::Unavailable && keys.unwrap().contains(&key(KEYS - 1)), "{wish:?}");
    }
    assert_eq!(stage.count(Snapshots::of(&all, SnapshotWish::ListReachable))?, 1);
    assert_eq!(stage.count(Snapshots::of(&all, release(near)))?, 1);
    let partial = stage.open(&all, HOUR, 0)?.id;
    assert_eq!(stage.count(Snapshots::of(&all, SnapshotWish::Keep(partial, HOUR)))?, 1);
    assert_eq!(stage.count(Snapshots::of(&all, release(partial)))?, 1);

    stage.restart_far_group()?;
    let (_, keys) = refusal(stage.ask(Snapshots::of(&all, SnapshotWish::Keep(id, HOUR)))?);
    assert!(keys.unwrap().contains(&key(0)), "it is released for those");
    assert_eq!(stage.count(Snapshots::of(&all, release(id)))?, 1);
    assert_eq!(stage.listed()?, []);
    Ok(())
}

/// Bug 837.
#[test]
fn a_snapshot_of_a_group_that_is_away_is_not_called_closed_through_other_keys() -> Result {
    let mut stage = Stage::new(1)?;
    let (whole, far) = (stage.open(&Fences::all(), HOUR, 0)?.id, stage.open(&only(KEYS - 1), HOUR, 0)?.id);
    stage.crash_far_group()?;
    for wish in [SnapshotWish::Keep(far, HOUR), release(far), release(whole), release(whole)] {
        let (kind, _) = refusal(stage.ask(Snapshots::of(&only(0), wish))?);
        assert_eq!(kind, FailureKind::Unavailable, "{wish:?}");
    }
    stage.restart_far_group()?;
    for (id, open) in [(whole, 1), (far, 1), (far, 0)] {
        assert_eq!(stage.count(Snapshots::of(&only(0), release(id)))?, open);
    }
    Ok(())
}

#[test]
fn a_keep_reaches_keys_that_are_moving() -> Result {
    let mut stage = Stage::new(1)?;
    for turn in 0..40 {
        let id = stage.open(&only(0), SECOND, 0)?.id;
        stage.begin_move(0, [stage.far, FIRST_GROUP][turn % 2]);
        stage.world.run_for(Duration::from_micros(400) * turn as u32)?;
        assert_eq!(stage.count(Snapshots::of(&Fences::all(), SnapshotWish::Keep(id, HOUR)))?, 1);
        stage.world.run_for(2 * SECOND)?;
        assert!(stage.can_read(id, 0)?, "turn {turn}");
        stage.count(Snapshots::of(&only(0), release(id)))?;
    }
    Ok(())
}

#[test]
fn a_machine_that_has_just_started_ends_no_snapshot_by_a_keep() -> Result {
    let (mut stage, all) = (Stage::new(1)?, Fences::all());
    let absent = *stage.world.machines().last().unwrap();
    stage.world.inject(Fault::Crash(absent, Crash::PowerCut))?;
    stage.world.run_for(20 * SECOND)?;
    let id = stage.open(&all, HOUR, 0)?.id;
    for other in stage.world.machines().into_iter().filter(|&other| other != absent) {
        stage.world.inject(Fault::Distance(Party::Machine(other), Party::Machine(absent), SECOND / 20))?;
    }
    stage.world.inject(Fault::Restart(absent))?;
    let client = stage.world.add_client(ClientKind::Smart(vec![absent]));
    stage.ask_by(client, Snapshots::of(&all, SnapshotWish::Keep(id, 10 * SECOND)))?.expect("it is kept");
    stage.world.run_for(3 * SECOND)?;
    assert!(stage.can_read(id, 0)?);
    Ok(())
}

#[test]
fn snapshots_whose_keys_have_moved_are_released_and_leave_their_places_free() -> Result {
    let mut stage = Stage::new(1)?;
    let ids = Vec::from_iter((0..192).map(|_| stage.open(&only(0), HOUR, 0).unwrap().id));
    stage.move_leaf(0, stage.far)?;
    for id in ids {
        assert_eq!(stage.count(Snapshots::of(&only(0), release(id)))?, 1);
    }
    assert_eq!(stage.listed()?, []);
    stage.open(&only(12), HOUR, 0).map(drop)
}

#[test]
fn a_caller_can_neither_end_nor_crowd_out_anothers_snapshot() -> Result {
    let (mut stage, keys) = (Stage::new(1)?, only(0));
    let opening = || Snapshots::of(&keys, SnapshotWish::Open(HOUR));
    let id = stage.ask(by(1, opening()))?.unwrap()[0].snapshot.id;
    assert_eq!(refusal(stage.ask(by(2, Snapshots::of(&keys, release(id))))?).0, FailureKind::Denied);
    stage.count(by(2, Snapshots::of(&keys, SnapshotWish::Keep(id, SECOND))))?;
    stage.move_leaf(0, stage.far)?;
    assert!(stage.can_read(id, 0)?);

    while stage.ask(by(2, opening()))?.is_ok() {}
    assert_eq!(stage.count(by(3, opening()))?, 1);
    let admin = Requester { owner: SnapshotOwner(4), is_admin: true };
    assert_eq!(stage.count(Snapshots { requester: admin, ..Snapshots::of(&keys, release(id)) })?, 1);
    Ok(())
}

#[test]
fn a_snapshot_that_is_overtaken_by_another_and_a_range_delete_can_be_read() -> Result {
    let mut stage = Stage::new(1)?;
    let opener = stage.world.leader_of(FIRST_GROUP).unwrap();
    let slow = Party::Machine(stage.world.leader_of(stage.far).unwrap());
    stage.world.inject(Fault::Distance(slow, Party::Machine(opener), SECOND / 10))?;
    let client = stage.world.add_client(ClientKind::Simple(opener));
    let opening = Op::Snapshots(Box::new(Snapshots::of(&Fences::all(), SnapshotWish::Open(HOUR))));
    let ticket = stage.world.submit(client, opening, 10 * SECOND);
    stage.world.run_for(SECOND / 100)?;
    // The first group's counter leaps beyond the slow snapshot's revision, or to it.
    for _ in 0..2 {
        stage.open(&only(0), HOUR, 0)?;
    }
    stage.write(Write::Clear { from: key(8), to: Some(key(16)) })?;
    assert!(!stage.world.has_ended(ticket), "the opening was not overtaken");
    let Ok(Outcome::Snapshots(opened)) = stage.world.wait(ticket)?.result else { panic!("it does not open") };
    assert!(stage.can_read(opened[0].snapshot.id, 10)?);
    Ok(())
}

#[test]
fn one_cut_link_makes_no_gap() -> Result {
    let mut stage = Stage::new(1)?;
    let [opener, leader] = [FIRST_GROUP, stage.far].map(|group| stage.world.leader_of(group).unwrap());
    stage.world.inject(Fault::Cut(vec![Party::Machine(opener)], vec![Party::Machine(leader)]))?;
    let client = stage.world.add_client(ClientKind::Simple(opener));
    let opened = stage.ask_by(client, Snapshots::of(&Fences::all(), SnapshotWish::Open(HOUR)))?.unwrap();
    assert_eq!(opened[0].snapshot.gaps, []);
    Ok(())
}

#[test]
fn a_group_that_is_silent_for_as_long_as_a_slow_election_makes_no_gap() -> Result {
    let mut stage = Stage::new(1)?;
    let members = stage.members(stage.far);
    members.iter().try_for_each(|&id| stage.world.inject(Fault::Disk(id, DiskHealth::Hung)))?;
    let client = stage.world.add_client(ClientKind::Simple(stage.members(FIRST_GROUP)[0]));
    let opening = Op::Snapshots(Box::new(Snapshots::of(&Fences::all(), SnapshotWish::Open(HOUR))));
    let ticket = stage.world.submit(client, opening, 10 * SECOND);
    stage.world.run_for(SECOND * 3 / 2)?;
    stage.world.heal();
    let Ok(Outcome::Snapshots(opened)) = stage.world.wait(ticket)?.result else { panic!("it does not open") };
    assert_eq!(opened[0].snapshot.gaps, []);
    Ok(())
}

#[test]
fn keys_that_move_between_live_groups_are_no_gap_beside_a_dead_one() -> Result {
    let mut stage = Stage::new(1)?;
    let dead = stage.members(stage.far)[..2].to_vec();
    stage.crash_far_group()?;
    stage.world.run_for(3 * SECOND)?;
    let is_led_apart = |group: &GroupId| {
        let leader = stage.world.leader_of(*group).filter(|_| *group > FIRST_GROUP);
        let missing = stage.members(*group).iter().filter(|id| dead.contains(id)).count();
        missing < 2 && leader.is_some() && leader != stage.world.leader_of(FIRST_GROUP)
    };
    let other = stage.world.roster().groups.keys().copied().find(is_led_apart).expect("another group lives");
    let [giver, receiver] = [FIRST_GROUP, other].map(|group| stage.world.leader_of(group).unwrap());
    let is_apart = |id: &MachineId| !dead.contains(id) && ![giver, receiver].contains(id);
    let opener = stage.world.machines().into_iter().find(is_apart).expect("there are seven");
    stage.client = stage.world.add_client(ClientKind::Simple(opener));
    let moved =
        |stage: &Stage| stage.world.coverage().reached.get(&Moment::TakenOver).copied().unwrap_or_default();
    let before = moved(&stage);
    // A handoff then takes longer than several passes.
    stage.world.inject(Fault::Distance(Party::Machine(giver), Party::Machine(receiver), SECOND / 3))?;
    for turn in 0..20 {
        stage.move_leaf(0, FIRST_GROUP)?;
        stage.begin_move(0, other);
        stage.world.run_for(Duration::from_millis(50) * turn)?;
        let snapshot = stage.open(&Fences::all(), SECOND, 0)?;
        assert!(snapshot.gaps.iter().all(|gap| !gap.contains(&key(0))), "turn {turn}");
        stage.world.run_for(2 * SECOND)?;
    }
    assert!(moved(&stage) > before + 20, "the leaf did not move");
    Ok(())
}

#[test]
fn a_caller_that_opens_snapshots_without_pause_keeps_nobody_from_opening_one() -> Result {
    let mut stage = Stage::new(1)?;
    let flooder = stage.world.add_client(ClientKind::Smart(stage.world.machines()));
    let brief = || Op::Snapshots(Box::new(Snapshots::of(&only(0), SnapshotWish::Open(SECOND / 1000))));
    let base = stage.world.roster().revision_base();
    // A hold's aim takes the counters as near to the ceiling as any caller can.
    let place = rightlink_protocol::roster::Place { unseen: base, aim: rightlink_tree::Revision(1 << 62) };
    let mut ticket = stage.world.submit(flooder, brief(), 10 * SECOND);
    for _ in 0..5 {
        let hold = AdminRequest::PlaceHold { name: "far".into(), place: Some(place) };
        stage.world.ask(stage.world.machines()[0], &hold)?;
        stage.world.run_for(SECOND / 5)?;
        let began = stage.world.now();
        let opening = Op::Snapshots(Box::new(Snapshots::of(&Fences::all(), SnapshotWish::Open(SECOND))));
        let own = stage.world.submit(stage.client, opening, 10 * SECOND);
        while !stage.world.has_ended(own) {
            if stage.world.take_ended(ticket).is_some() {
                ticket = stage.world.submit(flooder, brief(), 10 * SECOND);
            }
            stage.world.run_for(SECOND / 10_000)?;
        }
        stage.world.wait(own)?.result.expect("it opens");
        assert!(stage.world.now() - began < SECOND);
    }
    Ok(())
}

#[test]
fn a_leaf_that_changes_and_moves_while_a_snapshot_is_being_opened_can_be_read_at_it() -> Result {
    let mut stage = Stage::new(1)?;
    let is_elsewhere =
        |id: &MachineId| ![FIRST_GROUP, stage.far].iter().any(|&group| stage.members(group).contains(id));
    let opener = stage.world.machines().into_iter().find(is_elsewhere).expect("seven machines have one more");
    let giver = Party::Machine(stage.world.leader_of(FIRST_GROUP).unwrap());
    stage.world.inject(Fault::Distance(Party::Machine(opener), giver, SECOND / 10))?;
    let client = stage.world.add_client(ClientKind::Simple(opener));
    // Of these keys the first group has only one leaf.
    let opening =
        Op::Snapshots(Box::new(Snapshots::of(&Fences::new(&key(20), None), SnapshotWish::Open(HOUR))));
    let ticket = stage.world.submit(client, opening, 10 * SECOND);
    // The far group has the pin, and the first has yet to get it. That one passes its revision, and gives the changed leaf away.
    stage.world.run_for(SECOND * 11 / 100)?;
    for _ in 0..2 {
        let id = stage.open(&only(0), HOUR, 0)?.id;
        stage.count(Snapshots::of(&only(0), release(id)))?;
    }
    stage.put(20)?;
    stage.begin_move(20, stage.far);
    assert!(!stage.world.has_ended(ticket), "the opening was not overtaken");
    let Ok(Outcome::Snapshots(opened)) = stage.world.wait(ticket)?.result else { panic!("it does not open") };
    assert!(stage.can_read(opened[0].snapshot.id, 20)?);
    Ok(())
}

#[test]
fn a_leaf_with_a_large_past_splits_and_gives_up_no_snapshot() -> Result {
    let settings = Settings { leaf_bytes: 1 << 20, ..Settings::default() };
    let mut world = World::new(Setup { settings, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let (mut stage, mut ids) = (Stage { world, client, far: FIRST_GROUP }, Vec::new());
    for round in 0..160 {
        for number in 0..4 {
            let value = vec![round; 60_000].into();
            stage.write(Write::Put { key: key(number), value })?;
        }
        ids.push(stage.open(&Fences::all(), HOUR, 0)?.id);
        stage.world.run_for(SECOND / 5)?;
    }
    stage.world.run_for(5 * SECOND)?;
    assert!(stage.can_read(ids[0], 0)? && stage.can_read(ids[0], 3)?);
    Ok(())
}

#[test]
fn reads_that_fail_for_a_moment_cost_a_snapshot_no_history() -> Result {
    let mut stage = Stage::new(1)?;
    let id = stage.open(&Fences::all(), HOUR, 0)?.id;
    stage.put(0)?;
    stage.world.run_for(15 * SECOND)?;
    // A restart empties the cache, and begins a scrub.
    for machine in stage.members(FIRST_GROUP) {
        stage.world.inject(Fault::Crash(machine, Crash::Kill))?;
        stage.world.inject(Fault::Disk(machine, DiskHealth::FailingReads))?;
        stage.world.inject(Fault::Restart(machine))?;
    }
    stage.world.run_for(3 * SECOND)?;
    stage.world.heal();
    stage.world.run_for(3 * SECOND)?;
    assert!(stage.can_read(id, 0)?);
    Ok(())
}

#[test]
fn a_snapshot_keeps_no_history_for_other_keys() -> Result {
    let mut stage = Stage::new(1)?;
    stage.open(&only(0), HOUR, 0)?;
    stage.write(Write::Put { key: key(12), value: "not of the snapshot".into() })?;
    stage.open(&only(0), HOUR, 0)?;
    for _ in 0..2 {
        stage.put(12)?;
        stage.world.run_for(30 * SECOND)?;
    }
    assert!(!stage.world.has_bytes(b"not of the snapshot")[0]);
    Ok(())
}

#[test]
fn a_snapshot_that_is_opened_after_a_purge_keeps_its_history() -> Result {
    // The command may also be interrupted after its first round.
    for rounds in [&[false, true][..], &[false]] {
        let mut stage = Stage::new(1)?;
        stage.write(Write::Delete { key: key(0) })?;
        stage.world.run_for(SECOND)?;
        for &wipes in rounds {
            let purge = AdminRequest::Purge(Purge { id: 1, keys: vec![only(0)], applied: Vec::new(), wipes });
            for machine in stage.world.machines() {
                while !matches!(
                    stage.world.ask(machine, &purge)?,
                    Some(AdminReply::Purge(PurgeProgress::Done { .. }))
                ) {
                    stage.world.run_for(SECOND / 10)?;
                }
            }
        }
        let id = stage.open(&Fences::all(), HOUR, 0)?.id;
        stage.put(1)?;
        stage.world.run_for(2 * SECOND)?;
        assert!(stage.can_read(id, 1)?);
    }
    Ok(())
}
