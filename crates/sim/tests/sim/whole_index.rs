//! A lookup by parcel that claims to be whole is so, and entries and records stay apart, however leaves change hands.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminRequest, Chore, Move, Setting};
use rightlink_protocol::roster::{FIRST_GROUP, Settings, TableChange};
use rightlink_protocol::{Format, Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::seed::count_all;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Injury, Party, Setup, World};
use rightlink_tree::{Fences, GroupId, Level, Revision};
use rightlink_wire::{
    Changes, Grouping, INDEX_START, Op, Outcome, Scan, Summary, Wanted, Where, Whereabouts, Write,
};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const SCANS: usize = 20;
/// The first group and the roster are on the machines 1 to 3. `MIDDLE` is on 4 to 6, and the others are on 7 to 9.
const MIDDLE: GroupId = GroupId(7);
const LEFT: GroupId = GroupId(13);
const LAST: GroupId = GroupId(18);
const USERS_KEY: &[u8] = &[0xff; 9];

/// Nine machines with small leaves, which stay where they are put, and some scans of the parcel `P`.
struct Stage {
    world: World,
    client: ClientNo,
    scans: Vec<Bytes>,
}

impl Stage {
    fn new(setup: Setup) -> Result<Stage> {
        let settings = Settings { leaf_records: 4, ..Settings::default() };
        let mut world = World::new(Setup { machines: 9, settings, ..setup });
        world.await_groups()?;
        world.hold(Chore::Balance, HOUR);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut stage = Stage { world, client, scans: Vec::new() };
        for _ in 0..SCANS {
            let key = stage.scan("P")?;
            stage.scans.push(key);
        }
        // These keep the scans out of the leaf in which the index begins.
        (0..8).try_for_each(|number| stage.put(&[b'z', number]))?;
        Ok(stage)
    }

    fn call(&mut self, op: Op) -> Result<Outcome> {
        Ok(self.world.call(self.client, op, 10 * SECOND)?.result.expect("it is served"))
    }

    /// Asks with a new client on each side of a partition, until one is served.
    fn call_any(&mut self, op: Op) -> Result<Outcome> {
        for group in [FIRST_GROUP, LEFT, MIDDLE] {
            let client = self.world.add_client(ClientKind::Smart(self.members(group)));
            if let Ok(outcome) = self.world.call(client, op.clone(), 5 * SECOND)?.result {
                return Ok(outcome);
            }
        }
        panic!("nobody serves {op:?}")
    }

    fn put(&mut self, key: &[u8]) -> Result {
        let write = Write::Put { key: Bytes::copy_from_slice(key), value: "scanned".into() };
        self.call(Op::Write { id: None, write }).map(drop)
    }

    fn holds(&mut self, key: &[u8]) -> Result<bool> {
        Ok(self.call(Op::Get { key: Bytes::copy_from_slice(key) })? != Outcome::Value(None))
    }

    /// Deletes every key from `first` on.
    fn clear_from(&mut self, first: &'static [u8]) -> Result {
        let mut cursor = Some(Bytes::from(first));
        while let Some(from) = cursor {
            let write = Write::Clear { from, to: None };
            let Outcome::Cleared { cursor: rest } = self.call(Op::Write { id: None, write })? else {
                panic!()
            };
            cursor = rest;
        }
        Ok(())
    }

    /// Puts a scan at depot 7 that is two hours old.
    fn scan(&mut self, parcel: &str) -> Result<Bytes> {
        let time = World::time_of_day(self.world.now()).earlier_by(2 * HOUR);
        let key = [&7u32.to_be_bytes()[..], &time.0.to_be_bytes(), parcel.as_bytes()].concat();
        self.put(&key).map(|()| key.into())
    }

    fn set(&mut self, setting: Setting) -> Result {
        self.world.ask(self.members(FIRST_GROUP)[0], &AdminRequest::Set(setting))?.expect("it is taken");
        self.world.run_for(3 * SECOND)
    }

    fn look_up(&mut self, parcel: &'static str) -> Result<Whereabouts> {
        match self.call(Op::Where(Box::new(Where { parcel: parcel.into(), ..Where::default() })))? {
            Outcome::Whereabouts(page) => Ok(*page),
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn demand_whole_answer(&mut self) -> Result {
        self.world.run_for(10 * SECOND)?;
        let page = self.look_up("P")?;
        assert_eq!((page.scans.len(), page.gap), (SCANS, None));
        Ok(())
    }

    fn members(&self, group: GroupId) -> Vec<MachineId> {
        self.world.roster().members_of(group).to_vec()
    }

    fn cut(&mut self, one: GroupId, other: GroupId) -> Result {
        let [one, other] =
            [one, other].map(|group| self.members(group).into_iter().map(Party::Machine).collect());
        self.world.inject(Fault::Cut(one, other))
    }

    /// Runs until the group of the leaf at `key` has decided to let go of it.
    fn begin_move(&mut self, key: &[u8], neighbours: u32, to: GroupId) -> Result {
        let from = self.world.node_at(Level::LEAF, key)?.expect("it is served").fact.group;
        let wish = AdminRequest::Move(Move { level: Level::LEAF, key: key.into(), neighbours, to });
        let decisions = |world: &World| world.coverage().reached.get(&Moment::LetGoProposed).copied();
        let before = decisions(&self.world);
        for _ in 0..10 {
            self.world.tell(self.world.leader_of(from).expect("it serves"), &wish);
            self.world.run_until(SECOND, |world| decisions(world) != before)?;
            if decisions(&self.world) != before {
                break;
            }
        }
        Ok(())
    }

    fn move_leaves(&mut self, key: &[u8], neighbours: u32, to: GroupId) -> Result {
        self.begin_move(key, neighbours, to)?;
        self.world.run_for(SECOND)?;
        assert_eq!(self.world.node_at(Level::LEAF, key)?.map(|leaf| leaf.fact.group), Some(to));
        Ok(())
    }

    /// Puts eight keys, and gives the leaf in which the index begins to `LEFT`, and the last key's to `MIDDLE`.
    fn divide(&mut self, keys: &[Bytes]) -> Result {
        keys.iter().try_for_each(|key| self.put(key))?;
        self.move_leaves(&keys[7], 0, MIDDLE)?;
        self.move_leaves(INDEX_START, 0, LEFT)?;
        // Otherwise the leaves would come together again once they are emptied.
        self.world.hold(Chore::Moves, HOUR);
        Ok(())
    }

    /// Returns how many records and entries the group's leaves hold.
    fn size_of(&self, group: GroupId) -> u64 {
        let leader = self.world.leader_of(group).and_then(|leader| self.world.machine(leader));
        leader.unwrap().status().replicas.iter().find(|replica| replica.group == group).unwrap().records
    }

    /// Loses two machines of `MIDDLE`, and returns the groups that go with them.
    fn lose_middle(&mut self) -> Result<Vec<GroupId>> {
        for &machine in &self.members(MIDDLE)[1..] {
            self.world.inject(Fault::Crash(machine, Crash::Kill))?;
        }
        self.world.run_for(2 * SECOND)?;
        Ok((7..=12).map(GroupId).collect())
    }

    fn accept_loss(&mut self, groups: &[GroupId]) -> Result {
        self.world.accept_loss(groups, &self.members(FIRST_GROUP))?.expect("it recovers");
        Ok(())
    }
}

/// Returns a setup for each format.
fn formats() -> [Setup; 2] {
    [Format::OLDEST_SERVED, Format::NEWEST].map(|format| Setup { format, ..Setup::default() })
}

/// Bug 353.
#[test]
fn an_entry_stays_until_its_record_has_expired() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    stage.move_leaves(INDEX_START, 0, MIDDLE)?;
    let without_entries = stage.size_of(MIDDLE);
    stage.set(Setting::ParcelIndex(true))?;
    let slow = stage.members(FIRST_GROUP)[1];
    stage.world.inject(Fault::WallClock(slow, -600_000_000))?;
    stage.world.run_for(SECOND)?;
    stage.world.ask(slow, &stage.world.retention(8 * SECOND, "7"))?.expect("it is taken");
    stage.demand_whole_answer()?;

    stage.world.inject(Fault::WallClock(slow, 0))?;
    stage.world.run_for(10 * SECOND)?;
    assert_eq!((stage.look_up("P")?.scans.len(), stage.size_of(MIDDLE)), (0, without_entries));
    Ok(())
}

/// Bug 354.
#[test]
fn leaves_that_are_taken_back_are_indexed() -> Result {
    for setup in formats() {
        let mut stage = Stage::new(setup)?;
        let first = stage.scans[0].clone();
        stage.move_leaves(&first, 3, MIDDLE)?;
        stage.begin_move(&first, 3, LAST)?;
        stage.cut(MIDDLE, LAST)?;
        stage.set(Setting::ParcelIndex(true))?;
        stage.world.ask(stage.members(FIRST_GROUP)[0], &AdminRequest::Drain(stage.members(LAST)[0]))?;
        let is_taken_back = |world: &World| world.coverage().reached.contains_key(&Moment::RunTakenBack);
        stage.world.run_until(120 * SECOND, |world| is_taken_back(world))?;
        assert!(is_taken_back(&stage.world));
        stage.world.heal();
        stage.demand_whole_answer()?;
    }
    Ok(())
}

/// Bug 355. The giver is offered an emptied leaf of the index while its own entries wait.
#[test]
fn entries_in_a_stalled_handoff_go_when_the_index_is_turned_off() -> Result {
    for setup in formats() {
        let mut stage = Stage::new(setup)?;
        let records = count_all(&mut stage.world)?;
        stage.set(Setting::ParcelIndex(true))?;
        stage.move_leaves(USERS_KEY, 0, MIDDLE)?;
        stage.begin_move(INDEX_START, 2, LAST)?;
        stage.cut(FIRST_GROUP, LAST)?;
        stage.set(Setting::ParcelIndex(false))?;
        stage.begin_move(USERS_KEY, 0, FIRST_GROUP)?;
        stage.world.run_for(SECOND)?;
        // The next leader writes the payload anew.
        stage.world.inject(Fault::Crash(stage.world.leader_of(FIRST_GROUP).unwrap(), Crash::Kill))?;
        stage.world.heal();
        stage.world.run_for(10 * SECOND)?;
        assert_eq!(count_all(&mut stage.world)?, records);
        stage.set(Setting::ParcelIndex(true))?;
        stage.demand_whole_answer()?;
    }
    Ok(())
}

/// Bug 355.
#[test]
fn a_recovery_salvages_no_entry_as_a_record() -> Result {
    for setup in formats() {
        let mut stage = Stage::new(setup)?;
        let records = count_all(&mut stage.world)?;
        stage.move_leaves(INDEX_START, 0, MIDDLE)?;
        stage.set(Setting::ParcelIndex(true))?;
        let lost = stage.lose_middle()?;
        stage.set(Setting::ParcelIndex(false))?;
        stage.accept_loss(&lost)?;
        assert_eq!(count_all(&mut stage.world)?, records);
        stage.set(Setting::ParcelIndex(true))?;
        stage.demand_whole_answer()?;
    }
    Ok(())
}

/// Returns a cluster in which users can have keys in the index's range.
fn in_format_9() -> Result<Stage> {
    Stage::new(Setup { format: Format::V9, ..Setup::default() })
}

/// Returns a cluster whose index is blocked by a record in `MIDDLE`.
fn blocked() -> Result<Stage> {
    let mut stage = in_format_9()?;
    stage.put(USERS_KEY)?;
    stage.move_leaves(USERS_KEY, 0, MIDDLE)?;
    stage.set(Setting::ParcelIndex(true))?;
    assert!(stage.look_up("")?.gap.is_some_and(|gap| gap.is_blocked));
    Ok(stage)
}

/// Bug 356.
#[test]
fn a_record_that_blocks_the_index_outlives_a_move_and_a_recovery() -> Result {
    for is_lost in [false, true] {
        let mut stage = blocked()?;
        if is_lost {
            let lost = stage.lose_middle()?;
            stage.accept_loss(&lost)?;
        } else {
            stage.begin_move(USERS_KEY, 0, LAST)?;
        }
        stage.world.run_for(3 * SECOND)?;
        assert!(stage.holds(USERS_KEY)?);
        stage.set(Setting::ParcelIndex(false))?;
        assert!(stage.holds(USERS_KEY)?);
    }
    Ok(())
}

/// Bug 356.
#[test]
fn a_range_delete_removes_the_record_that_blocks_the_index() -> Result {
    let mut stage = blocked()?;
    stage.clear_from(b"z")?;
    assert!(!stage.holds(USERS_KEY)?);
    stage.demand_whole_answer()
}

#[test]
fn a_range_delete_removes_a_record_that_was_put_as_the_index_began() -> Result {
    let mut stage = delete_a_late_put()?;
    stage.world.run_for(3 * SECOND)?;
    stage.demand_whole_answer()
}

/// Returns a cluster in which the index's range begins in `LEFT` and ends in `MIDDLE`, and a key of that last part.
fn divided() -> Result<(Stage, Bytes)> {
    let mut stage = in_format_9()?;
    let keys: Vec<_> = (0..8).map(|number| Bytes::from([USERS_KEY, &[number]].concat())).collect();
    stage.divide(&keys)?;
    stage.clear_from(USERS_KEY)?;
    Ok((stage, keys[7].clone()))
}

/// Bug 524.
#[test]
fn a_group_that_still_has_the_index_on_hides_no_record_of_another() -> Result {
    for stale in [LEFT, MIDDLE] {
        let (stage, last) = divided()?;
        let key = if stale == LEFT { last } else { INDEX_START.into() };
        find_key_past(stale, &key, &[Fences::new(b"z", None)], stage)?;
    }
    Ok(())
}

/// The same in format 10, where the records beyond the index are those of tables.
#[test]
fn a_group_that_still_has_the_index_on_hides_no_record_of_a_table() -> Result {
    for (stale, number) in [(LEFT, 7), (MIDDLE, 0)] {
        let mut stage = Stage::new(Setup::default())?;
        let create = TableChange::Create { is_timed: false, is_atomic: false, retention: None };
        stage.set(Setting::Table("loads".into(), create))?;
        let table = stage.world.roster().tables().named("loads").expect("it was made").id;
        let keys = Vec::from_iter((0..8).map(|number| Bytes::from(table.key(&[number]))));
        stage.divide(&keys)?;
        for key in &keys {
            stage.call(Op::Write { id: None, write: Write::Delete { key: key.clone() } })?;
        }
        find_key_past(stale, &keys[number], &[Fences::new(b"z", None), table.keys()], stage)?;
    }
    Ok(())
}

/// Puts `key` while `stale` has not heard that the index is off. Every kind of walk must then find it.
/// A reverse scan and a range delete keep to one table, so one is made of each of the `ranges`.
fn find_key_past(stale: GroupId, key: &[u8], ranges: &[Fences], mut stage: Stage) -> Result {
    let records = count_all(&mut stage.world)?;
    stage.set(Setting::ParcelIndex(true))?;
    stage.demand_whole_answer()?;
    let members = stage.members(stale);
    let (inside, outside) = stage
        .world
        .machines()
        .into_iter()
        .map(Party::Machine)
        .partition(|party| members.iter().any(|&it| *party == Party::Machine(it)));
    stage.world.inject(Fault::Cut(inside, outside))?;
    stage.set(Setting::ParcelIndex(false))?;
    stage.put(key)?;

    let whole = Scan::of(&Fences::new(b"z", None));
    for (reverse, ranges) in [(false, &ranges[..1]), (true, ranges)] {
        let mut rows = 0;
        for range in ranges {
            let mut scan = Scan { reverse, ..Scan::of(range) };
            loop {
                let Outcome::Page(page) = stage.call_any(Op::Scan(scan.clone()))? else { panic!() };
                rows += page.rows.iter().count();
                let Some(cursor) = page.cursor else { break };
                scan.resume(cursor);
            }
        }
        assert_eq!(rows, 9, "{stale} {reverse}");
    }
    let (mut next, mut counted) = (Some(whole.from.clone()), 0);
    while let Some(from) = next {
        let request = Summary { from, to: None, wanted: Wanted::Counts(Grouping::Total) };
        let Outcome::Summary(page) = stage.call_any(Op::Summary(request.into()))? else { panic!() };
        (counted, next) = (counted + page.counts.iter().map(|it| it.1).sum::<u64>(), page.end);
    }
    let (mut next, mut fed) = (Some(whole.from.clone()), 0);
    while let Some(from) = next {
        let request = Changes {
            scan: Scan { from, ..whole.clone() },
            since: Revision::NONE,
            steps: Vec::new(),
            cluster: None,
        };
        let Outcome::Changes(page) = stage.call_any(Op::Changes(request.into()))? else { panic!() };
        (fed, next) = (fed + page.entries().count(), page.end);
    }
    assert_eq!((counted, fed), (9, 9));
    for range in ranges {
        let Scan { from, to, .. } = Scan::of(range);
        let mut next = Some(from);
        while let Some(from) = next {
            let op = Op::Write { id: None, write: Write::Clear { from, to: to.clone() } };
            let Outcome::Cleared { cursor } = stage.call_any(op)? else { panic!() };
            next = cursor;
        }
    }
    stage.world.heal();
    stage.world.run_for(3 * SECOND)?;
    assert_eq!(count_all(&mut stage.world)?, records - 8);
    Ok(())
}

#[test]
fn a_range_delete_by_a_stale_route_goes_on_in_the_range_of_a_former_index() -> Result {
    let mut stage = in_format_9()?;
    stage.set(Setting::ParcelIndex(true))?;
    stage.set(Setting::ParcelIndex(false))?;
    stage.put(USERS_KEY)?;
    stage.put(b"zz")?;
    stage.move_leaves(b"zz", 0, MIDDLE)?;
    // A client that had not heard from the machine lately would ask for the route first.
    stage.scan("A")?;
    stage.clear_from(b"zz")?;
    assert!(!stage.holds(USERS_KEY)?);
    Ok(())
}

/// Sends `MIDDLE` a put after a group to its left has begun to look whether the index's range is empty.
/// `MIDDLE` has yet to hear of the switch then.
fn put_late(late: &Bytes, stage: &mut Stage) -> Result {
    // Only the two leaders stay in touch. They are not neighbours in the overlay, so the roster does not pass between them.
    let link = [MIDDLE, LEFT].map(|group| stage.world.leader_of(group).expect("it serves"));
    let (inside, mut outside) = (stage.members(MIDDLE), stage.world.machines());
    outside.retain(|machine| !inside.contains(machine));
    for one in inside {
        let others = outside.iter().filter(|&&other| [one, other] != link).copied().map(Party::Machine);
        stage.world.inject(Fault::Cut(vec![Party::Machine(one)], others.collect()))?;
    }
    stage.set(Setting::ParcelIndex(true))?;
    let write = Write::Put { key: late.clone(), value: "scanned".into() };
    let client = stage.world.add_client(ClientKind::Smart(vec![link[0]]));
    let put = stage.world.call(client, Op::Write { id: None, write }, SECOND)?.result;
    assert!(put.is_ok(), "the put does not need the roster's group");
    Ok(())
}

/// Bug 356.
#[test]
fn a_record_that_was_put_as_the_index_began_outlives_a_move() -> Result {
    let (mut stage, ref late) = divided()?;
    put_late(late, &mut stage)?;
    stage.world.hold(Chore::Moves, Duration::ZERO);
    stage.begin_move(late, 0, LEFT)?;
    stage.world.inject(Fault::Reconnect)?;
    stage.world.run_for(3 * SECOND)?;
    assert!(stage.holds(late)?, "the record is hidden");
    Ok(())
}

fn delete_a_late_put() -> Result<Stage> {
    let (mut stage, ref late) = divided()?;
    put_late(late, &mut stage)?;
    stage.world.inject(Fault::Reconnect)?;
    stage.world.run_for(3 * SECOND)?;
    stage.clear_from(b"z")?;
    assert!(!stage.holds(late)?, "the range delete left the record");
    Ok(stage)
}

/// Returns a cluster in which an operator has given up a leaf of the index, while it was on its way to `LAST`.
fn with_entries_given_up(format: Format) -> Result<Stage> {
    let limits = Limits { tail_bytes: 0, checkpoint_interval: SECOND, ..Limits::default() };
    let mut stage = Stage::new(Setup { format, limits, cache_bytes: 0, ..Setup::default() })?;
    let giver = GroupId(12);
    stage.set(Setting::ParcelIndex(true))?;
    stage.move_leaves(USERS_KEY, 0, giver)?;
    let keys = stage.world.node_at(Level::LEAF, USERS_KEY)?.unwrap().fact.fences;
    stage.begin_move(USERS_KEY, 0, LAST)?;
    stage.cut(giver, LAST)?;
    stage.world.run_for(3 * SECOND)?;
    for machine in stage.members(giver) {
        stage.world.inject(Fault::Crash(machine, Crash::Kill))?;
        stage.world.inject(Fault::Injure(machine, Injury::DamagePages(1.0)))?;
    }
    stage.world.heal();
    stage.world.run_for(8 * SECOND)?;
    assert!(stage.world.delete_in_handoff(giver, keys)?);
    stage.world.ask(stage.members(FIRST_GROUP)[0], &AdminRequest::Drain(stage.members(giver)[0]))?;
    stage.world.run_until(120 * SECOND, |world| world.roster().has_removed_group(giver))?;
    assert!(stage.world.roster().has_removed_group(giver));
    Ok(stage)
}

/// Bug 357.
#[test]
fn entries_that_were_given_up_are_made_again_although_their_group_retires() -> Result {
    with_entries_given_up(Format::NEWEST)?.demand_whole_answer()
}

/// Bug 358.
#[test]
fn a_partial_answer_vouches_for_no_time_after_a_scan_that_it_lacks() -> Result {
    for ahead in [Duration::ZERO, 24 * HOUR] {
        let mut stage = Stage::new(Setup::default())?;
        stage.move_leaves(INDEX_START, 0, MIDDLE)?;
        stage.set(Setting::ParcelIndex(true))?;
        for error in [ahead, Duration::ZERO] {
            for machine in stage.world.machines() {
                stage.world.inject(Fault::WallClock(machine, error.as_micros() as i64))?;
            }
            stage.world.run_for(SECOND)?;
            stage.scan("A")?;
            stage.world.run_for(SECOND)?;
        }
        // The index can be read, but takes no entry.
        for machine in stage.members(MIDDLE) {
            stage.world.inject(Fault::Disk(machine, rightlink_sim::world::DiskHealth::Hung))?;
        }
        stage.scan("Q")?;
        let written = World::time_of_day(stage.world.now());
        (0..70).try_for_each(|_| stage.scan("Q").map(drop))?;
        let until = stage.look_up("Q")?.gap.and_then(|gap| gap.complete_until).expect("it vouches");
        assert!((written.earlier_by(2 * SECOND).0..=written.0).contains(&until), "{until} for {written:?}");
    }
    Ok(())
}

/// Bug 359.
#[test]
fn a_scan_that_is_dated_in_nanoseconds_is_found() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    let key =
        |depot: u32| [&depot.to_be_bytes()[..], &1_790_000_000_000_000_000u64.to_be_bytes(), b"N"].concat();
    stage.put(&key(7))?;
    stage.set(Setting::ParcelIndex(true))?;
    stage.put(&key(8))?;
    let page = stage.look_up("N")?;
    assert_eq!((page.scans.len(), page.gap), (2, None));
    Ok(())
}

/// Bug 361. Each election leaves a debt of all keys, as each step of a salvage does.
#[test]
fn debts_of_the_same_keys_are_paid_in_one_pass() -> Result {
    const RECORDS: usize = 12_000;
    let mut stage = Stage::new(Setup::default())?;
    stage.move_leaves(INDEX_START, 0, LAST)?;
    stage.set(Setting::ParcelIndex(true))?;
    stage.cut(FIRST_GROUP, LAST)?;
    for number in 1..=RECORDS {
        stage.scan(&number.to_string())?;
        if number % 1000 == 0 {
            let leader = stage.world.leader_of(FIRST_GROUP).unwrap();
            for fault in [Fault::Pause(leader), Fault::Resume(leader)] {
                stage.world.inject(fault)?;
                stage.world.run_for(2 * SECOND)?;
            }
        }
    }
    let writes = |stage: &Stage| -> u64 {
        let machines = stage.members(LAST).into_iter().filter_map(|id| stage.world.machine(id));
        machines.map(|machine| machine.status().counters.writes).sum()
    };
    let before = writes(&stage);
    stage.world.heal();
    stage.demand_whole_answer()?;
    // A query has up to 256 entries.
    let (for_debts, for_one_pass) = (writes(&stage) - before, RECORDS.div_ceil(256) as u64);
    assert!(for_debts < 2 * for_one_pass, "{for_debts} writes, and {for_one_pass} for one pass");
    Ok(())
}

/// The machine's monotonic clock has not counted the time, and the scan's group is down by then.
#[test]
fn a_machine_that_was_suspended_does_not_take_its_watermark_for_recent() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    stage.move_leaves(INDEX_START, 0, MIDDLE)?;
    stage.set(Setting::ParcelIndex(true))?;
    let asked = stage.members(LAST)[0];
    let client = stage.world.add_client(ClientKind::Simple(asked));
    let look_up = |stage: &mut Stage| -> Result<Whereabouts> {
        let request = Where { parcel: "Q".into(), max_staleness: 2 * SECOND, ..Where::default() };
        match stage.world.call(client, Op::Where(Box::new(request)), 5 * SECOND)?.result {
            Ok(Outcome::Whereabouts(page)) => Ok(*page),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(look_up(&mut stage)?.gap, None);
    let fresh = look_up(&mut stage)?.staleness.expect("it says how far");
    assert!(Duration::ZERO < fresh && fresh < SECOND, "{fresh:?}");

    stage.world.inject(Fault::Suspend(asked))?;
    stage.cut(FIRST_GROUP, MIDDLE)?;
    stage.client = stage.world.add_client(ClientKind::Smart(stage.members(FIRST_GROUP)));
    stage.scan("Q")?;
    for machine in stage.members(FIRST_GROUP) {
        stage.world.inject(Fault::Crash(machine, Crash::Kill))?;
    }
    stage.world.run_for(10 * SECOND)?;
    stage.world.inject(Fault::Resume(asked))?;
    let page = look_up(&mut stage)?;
    assert!(page.gap.is_some() && page.staleness > Some(10 * SECOND), "{page:?}");
    Ok(())
}

#[test]
fn lookups_share_their_rounds_and_get_every_receipt_only_until_they_know_the_terms() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    stage.move_leaves(INDEX_START, 0, MIDDLE)?;
    stage.move_leaves(&[b'z', 0], 0, LEFT)?;
    stage.set(Setting::ParcelIndex(true))?;
    let first = stage.look_up("Q")?;
    let lookup = |max_staleness| {
        Op::Where(Box::new(Where {
            parcel: "Q".into(),
            known_terms: first.terms,
            max_staleness,
            ..Where::default()
        }))
    };
    let has_left = |page: &Whereabouts| page.receipts.iter().any(|receipt| receipt.group == LEFT);
    let machines = stage.world.machines();
    let clients = Vec::from_iter(machines.iter().map(|&id| stage.world.add_client(ClientKind::Simple(id))));
    let reads = |world: &World| -> u64 {
        machines.iter().map(|&id| world.machine(id).unwrap().status().counters.reads).sum()
    };
    for (max_staleness, most_rounds) in [(Duration::ZERO, 10), (HOUR, 3)] {
        let before = reads(&stage.world);
        let submit = |&client| stage.world.submit(client, lookup(max_staleness), SECOND);
        assert_eq!(clients.iter().cycle().take(900).map(submit).count(), 900);
        stage.world.run_for(SECOND)?;
        let ended = stage.world.take_all_ended();
        let is_lean = |page: &Whereabouts| page.gap.is_none() && !has_left(page);
        let lean =
            ended.iter().filter(|it| matches!(&it.result, Ok(Outcome::Whereabouts(page)) if is_lean(page)));
        assert_eq!(lean.count(), 900);
        let of_rounds = reads(&stage.world) - before - 900;
        assert!(of_rounds <= most_rounds * 18, "{of_rounds} questions");
    }
    assert!(has_left(&first));

    let leader = stage.world.leader_of(LEFT).unwrap();
    stage.world.inject(Fault::Crash(leader, Crash::Kill))?;
    stage.world.run_for(3 * SECOND)?;
    let Outcome::Whereabouts(page) = stage.call(lookup(Duration::ZERO))? else { panic!() };
    assert!(page.gap.is_none() && has_left(&page) && page.terms != first.terms, "{page:?}");
    Ok(())
}

/// Bug 703: format 10 gave the records of tables entries too.
#[cfg(debug_assertions)]
#[test]
fn entries_for_the_records_of_tables_are_never_shown_and_go_with_the_upgrade() -> Result {
    const KEY: &str = "a key of the table";
    let mut stage = Stage::new(Setup { format: Format::V10, ..Setup::default() })?;
    let create = TableChange::Create { is_timed: false, is_atomic: false, retention: None };
    stage.set(Setting::Table("loads".into(), create))?;
    stage.set(Setting::ParcelIndex(true))?;
    let table = stage.world.roster().tables().named("loads").expect("it was made").id;
    let before = stage.world.settle()?.records;
    rightlink_protocol::planted::Bug::TableKeysAreIndexed.plant_during(|| {
        stage.put(&table.key(KEY.as_bytes()))?;
        stage.world.run_for(SECOND)
    })?;
    assert_eq!(stage.world.settle()?.records, before + 2);
    assert!(stage.look_up(KEY)?.scans.is_empty());

    rightlink_sim::world::Finalizer::default().finish(&mut stage.world)?;
    stage.demand_whole_answer()?;
    assert_eq!(stage.world.settle()?.records, before + 1);
    Ok(())
}
