//! Retention removes a record for good, so each of its guards is staged here by itself.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::{FIRST_GROUP, ROSTER_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Fault, Setup, World};
use rightlink_wire::{Op, Outcome, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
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

    fn holds(&mut self, key: &Bytes) -> Result<bool> {
        match self.world.call(self.client, Op::Get { key: key.clone() }, 5 * SECOND)?.result {
            Ok(Outcome::Value(value)) => Ok(value.is_some()),
            other => panic!("{other:?}"),
        }
    }

    fn retain(&mut self, span: Duration) -> Result {
        let leader = self.world.leader_of(ROSTER_GROUP).expect("the roster has a leader");
        let request = AdminRequest::Set(Setting::Retention(Some(span)));
        self.world.ask(leader, &request)?.expect("the roster takes it");
        Ok(())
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
    stage.world.run_for(12 * SECOND)?;
    assert!(!stage.holds(&old)? && stage.holds(&young)?);
    Ok(())
}

/// With slow disks, the put is in the log and not yet applied when the leader finds that its leaf can go unread.
#[test]
fn an_undated_key_that_overtakes_the_expiry_of_its_leaf_is_kept() -> Result {
    for delay in (0..200).step_by(10).map(Duration::from_millis) {
        let mut stage = Stage::new(Setup { sync_time: Duration::from_millis(40), ..Setup::default() })?;
        let old: Vec<_> = (0..20).map(|n| stage.key(2 * HOUR - n * SECOND, "p")).collect();
        old.iter().try_for_each(|key| stage.put(key))?;
        let undated = old[10].slice(..12);
        let leader = stage.world.leader_of(ROSTER_GROUP).expect("the roster has a leader");
        stage.world.tell(leader, &AdminRequest::Set(Setting::Retention(Some(HOUR))));
        stage.world.run_for(delay)?;
        stage.put(&undated)?;
        stage.world.run_for(12 * SECOND)?;
        assert!(stage.holds(&undated)? && !stage.holds(&old[10])?, "put after {delay:?}");
    }
    Ok(())
}
