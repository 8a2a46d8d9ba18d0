//! Retention removes a record for good, so each of its guards is staged here by itself.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminRequest, Chore, Move, Setting};
use rightlink_protocol::client::Error;
use rightlink_protocol::client::feed::Until;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::seed::Mirror;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Party, Setup, World};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::{Op, Outcome, Reason, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
/// Long enough for whatever has expired to be removed.
const PASSES: Duration = Duration::from_secs(12);
const DEPOT: u32 = 7;

/// A cluster with small leaves, and one client of it.
struct Stage {
    world: World,
    client: ClientNo,
}

impl Stage {
    fn new(setup: Setup) -> Result<Stage> {
        let settings = Settings { leaf_records: 4, ..Settings::default() };
        let mut world = World::new(Setup { settings, ..setup });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        Ok(Stage { world, client })
    }

    /// A key of the depot that is dated so long ago.
    fn key(&self, age: Duration, parcel: &str) -> Bytes {
        let time = World::time_of_day(self.world.now()).earlier_by(age);
        [&DEPOT.to_be_bytes()[..], &time.0.to_be_bytes(), parcel.as_bytes()].concat().into()
    }

    fn put(&mut self, key: &Bytes) -> Result {
        let write = Write::Put { key: key.clone(), value: "scanned".into() };
        self.world
            .call(self.client, Op::Write { id: None, write }, 5 * SECOND)?
            .result
            .expect("it is served");
        Ok(())
    }

    fn refuses_as_expired(&mut self, key: &Bytes) -> Result<bool> {
        let write = Write::Put { key: key.clone(), value: "scanned".into() };
        match self.world.call(self.client, Op::Write { id: None, write }, 5 * SECOND)?.result {
            Ok(_) => Ok(false),
            Err(Error::Invalid(refusal)) if refusal.reason == Reason::Expired => Ok(!self.holds(key)?),
            other => panic!("{other:?}"),
        }
    }

    fn holds(&mut self, key: &Bytes) -> Result<bool> {
        match self.world.call(self.client, Op::Get { key: key.clone() }, 5 * SECOND)?.result {
            Ok(Outcome::Value(value)) => Ok(value.is_some()),
            other => panic!("{other:?}"),
        }
    }

    fn retain(&mut self, span: Duration) -> Result {
        let leader = self.world.leader_of(self.world.roster().home()).expect("the roster has a leader");
        let request = self.world.retention(span, &DEPOT.to_string());
        self.world.ask(leader, &request)?.expect("the roster takes it");
        Ok(())
    }

    /// Sets every wall clock so far ahead. With `restart`, that happens while every machine is down.
    fn set_clocks(&mut self, ahead: Duration, restart: bool) -> Result {
        let machines = self.world.machines();
        for &machine in &machines {
            if restart {
                self.world.inject(Fault::Crash(machine, Crash::PowerCut))?;
            }
            self.world.inject(Fault::WallClock(machine, ahead.as_micros() as i64))?;
        }
        machines.into_iter().try_for_each(|machine| self.world.inject(Fault::Restart(machine)))?;
        self.world.await_groups()?;
        self.world.run_for(PASSES)
    }

    fn says_that_expiry_has_stopped(&self) -> bool {
        let mut machines = self.world.machines().into_iter().filter_map(|id| self.world.machine(id));
        machines.any(|machine| machine.status().expiry_stopped)
    }
}

#[test]
fn the_leaders_clock_alone_expires_nothing() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    let (old, young) = (stage.key(2 * HOUR, "p"), stage.key(HOUR - 30 * SECOND, "p"));
    [&old, &young].into_iter().try_for_each(|key| stage.put(key))?;
    let leader = stage.world.leader_of(FIRST_GROUP).expect("it has served");
    stage.world.inject(Fault::WallClock(leader, 10 * HOUR.as_micros() as i64))?;
    stage.retain(HOUR)?;
    stage.world.run_for(PASSES)?;
    assert!(!stage.holds(&old)? && stage.holds(&young)?);
    Ok(())
}

#[test]
fn a_put_of_an_expired_key_is_refused_but_not_by_one_fast_clock() -> Result {
    for ahead in [Duration::ZERO, 200 * SECOND, 10 * HOUR] {
        let mut stage = Stage::new(Setup::default())?;
        let leader = stage.world.leader_of(FIRST_GROUP).expect("the groups serve");
        stage.world.inject(Fault::WallClock(leader, ahead.as_micros() as i64))?;
        stage.retain(HOUR)?;
        stage.world.run_for(SECOND)?;
        let (old, young) = (stage.key(HOUR + 2 * SECOND, "p"), stage.key(HOUR - 2 * SECOND, "p"));
        assert!(stage.refuses_as_expired(&old)?, "{ahead:?}");
        assert!(
            !stage.refuses_as_expired(&young)? && !stage.refuses_as_expired(&old.slice(..12))?,
            "{ahead:?}"
        );
    }
    Ok(())
}

#[test]
fn a_feed_misses_nothing_while_its_leaves_expire_and_merge_and_gives_no_record_that_has_gone() -> Result {
    let (mut stage, mut follower, mut away) =
        (Stage::new(Setup::default())?, Mirror::default(), Mirror::default());
    let (mut rng, mut keys) = (fastrand::Rng::with_seed(1), Vec::new());
    stage.retain(10 * SECOND)?;
    away.judge(&mut stage.world)?;
    for number in 0..400 {
        let age = if number % 4 == 0 { Duration::from_millis(rng.u64(..9000)) } else { Duration::ZERO };
        keys.push(stage.key(age, &number.to_string()));
        stage.world.allow_expiry(&keys[number], stage.world.now() + (10 * SECOND - age));
        stage.put(&keys[number])?;
        if number % 9 == 0 {
            let write = Write::Delete { key: keys[rng.usize(..=number)].clone() };
            stage.world.call(stage.client, Op::Write { id: None, write }, 5 * SECOND)?;
        }
        follower.step(&mut stage.world, Until::Dropped)?;
        stage.world.run_for(SECOND / 10)?;
    }
    assert!(!stage.holds(&keys[1])? && stage.holds(&keys[399])?);
    assert!(follower.judge(&mut stage.world)?.records < 20);
    // The leader still has all 400 puts in memory, if nothing but expiry has told it to drop them.
    assert!((50..150).contains(&away.judge(&mut stage.world)?.records));
    stage.world.check_history()
}

/// With slow disks, the put is in the log and not yet applied when the leader finds that its leaf can go unread.
#[test]
fn an_undated_key_that_overtakes_the_expiry_of_its_leaf_is_kept() -> Result {
    let mut stage = Stage::new(Setup { sync_time: Duration::from_millis(100), ..Setup::default() })?;
    stage.world.hold(Chore::Moves, HOUR);
    let old: Vec<_> = (0..20).map(|n| stage.key(2 * HOUR - n * SECOND, "p")).collect();
    old.iter().try_for_each(|key| stage.put(key))?;
    stage.retain(HOUR)?;
    stage.world.run_for(2 * SECOND)?;

    let undated = old[10].slice(..12);
    let write = Write::Put { key: undated.clone(), value: "scanned".into() };
    stage.world.submit(stage.client, Op::Write { id: None, write }, 5 * SECOND);
    stage.world.run_for(Duration::from_millis(10))?;
    stage.world.hold(Chore::Moves, Duration::ZERO);
    stage.world.run_for(2 * SECOND)?;
    assert!(stage.holds(&undated)?);
    // Had the leader seen the put, it would have trimmed the leaf by now. Its dated keys wait for the next pass.
    assert!(stage.holds(&old[10])? && !stage.holds(&old[0])?, "the race was not reached");
    stage.world.run_for(PASSES)?;
    assert!(stage.holds(&undated)? && !stage.holds(&old[10])?);
    Ok(())
}

#[test]
fn expiry_stops_while_every_clock_is_ahead_and_resumes_when_they_are_right_or_confirmed() -> Result {
    for (machines, restart) in [(3, false), (3, true), (1, false), (1, true)] {
        let mut stage = Stage::new(Setup { machines, ..Setup::default() })?;
        let (old, young) = (stage.key(2 * HOUR, "p"), stage.key(SECOND, "p"));
        stage.put(&young)?;
        stage.retain(HOUR)?;
        stage.world.run_for(PASSES)?;
        assert!(!stage.says_that_expiry_has_stopped());

        stage.set_clocks(2 * HOUR, restart)?;
        stage.put(&old)?;
        stage.world.run_for(PASSES)?;
        assert!(stage.says_that_expiry_has_stopped() && stage.holds(&old)? && stage.holds(&young)?);
        stage.set_clocks(Duration::ZERO, restart)?;
        assert!(!stage.says_that_expiry_has_stopped() && !stage.holds(&old)? && stage.holds(&young)?);

        // To the machines, an outage is the same as a jump. Here the operator confirms that the time is right.
        for machine in stage.world.machines() {
            stage.world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        }
        stage.world.run_for(2 * HOUR)?;
        stage.set_clocks(Duration::ZERO, true)?;
        assert!(stage.says_that_expiry_has_stopped() && stage.holds(&young)?);
        stage.retain(HOUR)?;
        stage.world.run_for(PASSES)?;
        assert!(!stage.says_that_expiry_has_stopped() && !stage.holds(&young)?);
    }
    Ok(())
}

/// The cluster's clock runs fast here, so it would bear out the one wall clock that is only a little ahead.
#[test]
fn one_clock_does_not_decide_alone_when_the_others_are_far_ahead() -> Result {
    let mut stage = Stage::new(Setup { clock_error: 1.5, ..Setup::default() })?;
    stage.retain(HOUR)?;
    stage.set_clocks(2 * HOUR, false)?;
    stage.world.run_for(100 * SECOND)?;
    let young = stage.key(HOUR - PASSES - 2 * SECOND, "p");
    stage.put(&young)?;
    stage.world.inject(Fault::WallClock(stage.world.machines()[0], 60_000_000))?;
    stage.world.run_for(PASSES)?;
    assert!(stage.says_that_expiry_has_stopped() && stage.holds(&young)?);
    Ok(())
}

#[test]
fn a_jump_that_is_too_small_to_stop_expiry_removes_nothing_early() -> Result {
    for restart in [false, true] {
        let mut stage = Stage::new(Setup::default())?;
        let (old, young) = (stage.key(2 * HOUR, "p"), stage.key(HOUR - 60 * SECOND, "p"));
        stage.put(&young)?;
        stage.retain(HOUR)?;
        stage.set_clocks(200 * SECOND, restart)?;
        // A put that was lost on a connection from before the restart would end as unknown.
        assert!(stage.holds(&young)? && stage.refuses_as_expired(&old)?);
        // A restart delays expiry, so the oldest key that is taken may be more than an hour old.
        let (mut old, mut age) = (old, HOUR + 60 * SECOND);
        while stage.refuses_as_expired(&old)? {
            age -= SECOND / 2;
            old = stage.key(age, "p");
        }
        // It expires within a second, is spared for two passes of five seconds, and goes with the third.
        stage.world.run_for(16 * SECOND)?;
        assert!(!stage.says_that_expiry_has_stopped() && !stage.holds(&old)? && stage.holds(&young)?);
    }
    Ok(())
}

#[test]
fn whole_leaves_of_other_depots_and_of_keys_with_no_plausible_date_stay() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    let (mut doomed, mut spared) = (Vec::new(), Vec::new());
    for n in 0..20 {
        let old = stage.key(2 * HOUR + n * SECOND, "p");
        let in_millis = u64::from_be_bytes(old[4..12].try_into().unwrap()) / 1000;
        spared.push([&old[..4], &in_millis.to_be_bytes(), b"p"].concat().into());
        spared.extend(
            [DEPOT - 1, DEPOT + 1].map(|depot| Bytes::from([&depot.to_be_bytes(), &old[4..]].concat())),
        );
        doomed.push(old);
    }
    doomed.iter().chain(&spared).try_for_each(|key| stage.put(key))?;
    stage.retain(HOUR)?;
    stage.world.run_for(PASSES)?;
    for key in doomed.iter().chain(&spared) {
        assert_eq!(stage.holds(key)?, spared.contains(key), "{key:?}");
    }
    Ok(())
}

/// After a reboot the cluster's clock goes on from the last checkpoint, and an idle machine takes one every 20 s.
#[test]
fn only_a_reboot_of_every_machine_delays_expiry_and_by_little_more_than_its_length() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    stage.retain(HOUR)?;
    let (world, outage) = (&mut stage.world, 10 * SECOND);
    let (machines, mut delay) = (world.machines(), Duration::ZERO);
    let outages = [Crash::PowerCut, Crash::Kill].map(|crash| [1, 0, 1, 0, 0].map(|spared| (crash, spared)));
    for (crash, spared) in outages.concat() {
        world.run_for(17 * SECOND)?;
        machines[spared..].iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, crash)))?;
        world.run_for(outage)?;
        world.heal();
        world.await_groups()?;
        let census = world.status(World::run_for)?;
        let total = census.roster.settings.retention.as_ref().unwrap().delay(census.clocks().unwrap());
        let added = total.saturating_sub(std::mem::replace(&mut delay, total));
        let expected = if (crash, spared) == (Crash::PowerCut, 0) {
            outage - SECOND..outage + 21 * SECOND
        } else {
            Duration::ZERO..SECOND
        };
        assert!(expected.contains(&added), "{added:?} with {spared} spared by {crash:?}");
    }
    Ok(())
}

/// Bug 352. The second time, the roster's old leader sleeps through the change, and wakes up on the group's side of the cut.
#[test]
fn a_group_that_is_cut_off_from_the_roster_stops_expiring() -> Result {
    for has_old_leader in [false, true] {
        let mut stage = Stage::new(Setup { machines: 9, ..Setup::default() })?;
        let (group, home) = (GroupId(13), stage.world.roster().home());
        stage.world.hold(Chore::Balance, HOUR);
        while stage.world.node_at(Level::LEAF, b"")?.is_none_or(|leaf| leaf.fact.group != group) {
            let wish = Move { level: Level::LEAF, key: b""[..].into(), neighbours: 0, to: group };
            stage.world.tell(stage.world.machines()[0], &AdminRequest::Move(wish));
            stage.world.run_for(SECOND)?;
        }
        stage.retain(HOUR)?;
        stage.world.run_for(3 * SECOND)?;
        assert!(stage.refuses_as_expired(&stage.key(2 * HOUR, "p"))?);

        let old_leader = stage.world.leader_of(home).filter(|_| has_old_leader);
        let is_cut_off =
            |id: &_| stage.world.roster().members_of(group).contains(id) || Some(*id) == old_leader;
        let sides: (Vec<_>, Vec<_>) = stage.world.machines().into_iter().partition(is_cut_off);
        let [one, other] = [sides.0, sides.1].map(|side| side.into_iter().map(Party::Machine).collect());
        stage.world.inject(Fault::Cut(one, other))?;
        old_leader.into_iter().try_for_each(|leader| stage.world.inject(Fault::Suspend(leader)))?;
        stage.world.run_for(10 * SECOND)?;
        let leader =
            stage.world.leader_of(home).filter(|&new| Some(new) != old_leader).expect("one is elected");
        stage.world.ask(leader, &AdminRequest::Set(Setting::Retention(None)))?.expect("the roster takes it");
        stage.world.run_for(5 * SECOND)?;

        let key = stage.key(HOUR - SECOND, "p");
        stage.put(&key)?;
        stage.world.run_for(2 * PASSES)?;
        old_leader.into_iter().try_for_each(|leader| stage.world.inject(Fault::Resume(leader)))?;
        stage.world.run_for(PASSES)?;
        assert!(stage.holds(&key)? && stage.says_that_expiry_has_stopped());
    }
    Ok(())
}

/// The key is a table's number, a serial number and a column. See "A binary key spells a scan" in docs/fault-model.md.
#[test]
fn a_binary_key_that_spells_an_expired_scan_goes_and_its_next_put_is_refused() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    let key_at = |depot: u32| [&depot.to_be_bytes()[..], &(1u64 << 50).to_be_bytes(), &[1]].concat().into();
    let (inside, outside) = (key_at(DEPOT), key_at(DEPOT + 1));
    stage.put(&inside)?;
    stage.put(&outside)?;
    stage.retain(HOUR)?;
    stage.world.run_for(PASSES)?;
    assert!(!stage.holds(&inside)? && stage.refuses_as_expired(&inside)?);
    assert!(stage.holds(&outside)?);
    Ok(())
}

/// The clocks are a minute ahead when the retention is set, the operator's too, and stay so. See docs/fault-model.md.
#[test]
fn records_expire_early_by_no_more_than_every_clock_is_ahead() -> Result {
    let mut stage = Stage::new(Setup::default())?;
    stage.set_clocks(60 * SECOND, false)?;
    let (within, beyond) = (stage.key(HOUR - 70 * SECOND, "p"), stage.key(HOUR - 102 * SECOND, "p"));
    stage.put(&within)?;
    stage.put(&beyond)?;
    let mut request = stage.world.retention(HOUR, &DEPOT.to_string());
    let AdminRequest::Set(Setting::Retention(Some(retention))) = &mut request else { unreachable!() };
    retention.anchor.time_of_day = World::time_of_day(stage.world.now() + 60 * SECOND);
    stage.world.ask(stage.world.machines()[0], &request)?.expect("the roster takes it");
    stage.world.run_for(40 * SECOND)?;
    assert!(!stage.holds(&within)? && stage.holds(&beyond)?);
    Ok(())
}
