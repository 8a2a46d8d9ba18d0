//! A build sorts its entries, and sends them in the index's order.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Chore, Move, Setting};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::{INDEX_START, Op, Outcome, Where, Write, scan_key};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);
/// Each has its own three machines.
const SECOND_GROUP: GroupId = GroupId(7);
const INDEX_GROUP: GroupId = GroupId(13);

fn parcel(number: u64) -> [u8; 8] {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()
}

/// Begins a build over so many scans. A quarter of them are in the second group, so that it has sorted them long before the first.
fn building(scans: u64, run_bytes: usize) -> Result<(World, ClientNo), Violation> {
    let settings = Settings { leaf_records: 16, ..Settings::default() };
    let limits = Limits { run_bytes, stage_bytes: 4096, ..Limits::default() };
    let mut world = World::new(Setup { machines: 9, settings, limits, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let put =
        |key: Vec<u8>| Op::Write { id: None, write: Write::Put { key: key.into(), value: "scanned".into() } };
    for key in (0..40).flat_map(|number| [vec![0, 0, 0, 1, 0xff, number], vec![b'z', number]]) {
        world.call(client, put(key), SECOND)?;
    }
    for (key, to) in [(&b""[..], SECOND_GROUP), (INDEX_START, INDEX_GROUP)] {
        let wish = Move { level: Level::LEAF, key: key.into(), neighbours: 0, to };
        world.tell(world.leader_of(FIRST_GROUP).expect("it serves"), &AdminRequest::Move(wish));
        world.run_for(SECOND)?;
        assert_eq!(world.node_at(Level::LEAF, key)?.map(|leaf| leaf.fact.group), Some(to));
    }
    for number in 0..scans {
        world.submit(
            client,
            put(scan_key(1 + u32::from(number % 4 > 0), number, &parcel(number))),
            5 * SECOND,
        );
        world.run_for(STEP / 100)?;
    }
    world.run_for(SECOND)?;
    assert!(world.take_all_ended().iter().all(|ended| ended.result.is_ok()));
    world.ask(world.machines()[0], &AdminRequest::Set(Setting::ParcelIndex(true)))?.expect("it is taken");
    Ok((world, client))
}

/// Returns what a group's leader says is left to index, once it has begun.
fn records_left(world: &World, group: GroupId) -> Option<u64> {
    let status = world.machine(world.leader_of(group)?)?.status();
    Some(status.replicas.iter().find(|replica| replica.group == group)?.ext.index?.records_left)
}

fn run_until_left(world: &mut World, group: GroupId, most: u64) -> Result<(), Violation> {
    let deadline = world.now() + 60 * SECOND;
    while records_left(world, group).is_none_or(|left| left > most) {
        assert!(world.now() < deadline, "{:?} are left", records_left(world, group));
        world.run_for(STEP)?;
    }
    Ok(())
}

fn writes(world: &World, machine: MachineId) -> u64 {
    world.machine(machine).expect("it is up").status().counters.writes
}

fn demand_every_scan(world: &mut World, client: ClientNo, scans: u64) -> Result<(), Violation> {
    [FIRST_GROUP, SECOND_GROUP].into_iter().try_for_each(|group| run_until_left(world, group, 0))?;
    world.run_for(SECOND)?;
    world.take_all_ended();
    for number in 0..scans {
        let request = Where { parcel: parcel(number).to_vec().into(), ..Where::default() };
        world.submit(client, Op::Where(Box::new(request)), 5 * SECOND);
        world.run_for(STEP / 1000)?;
    }
    world.run_for(5 * SECOND)?;
    let is_found = |result: &_| matches!(result, Ok(Outcome::Whereabouts(page)) if page.gap.is_none() && page.scans.len() == 1);
    assert_eq!(world.take_all_ended().iter().filter(|ended| is_found(&ended.result)).count() as u64, scans);
    Ok(())
}

/// With pages this small, each entry is one query.
#[test]
fn groups_send_abreast_and_a_new_leader_sends_only_the_rest() -> Result<(), Violation> {
    const SCANS: u64 = 4000;
    let (mut world, client) = building(SCANS, 1500)?;
    run_until_left(&mut world, FIRST_GROUP, SCANS * 3 / 4 * 8 / 10)?;
    assert!(records_left(&world, SECOND_GROUP) > Some(SCANS / 4 * 7 / 10), "the second group has not waited");
    run_until_left(&mut world, FIRST_GROUP, SCANS / 4)?;
    world.inject(Fault::Crash(world.leader_of(FIRST_GROUP).expect("it serves"), Crash::Kill))?;
    demand_every_scan(&mut world, client, SCANS)?;
    let queries = writes(&world, world.leader_of(INDEX_GROUP).expect("it serves"));
    assert!((SCANS..SCANS * 11 / 10).contains(&queries), "{queries} entries were sent");
    Ok(())
}

/// The runs are so short that a group has more records than one sort takes.
#[test]
fn a_group_that_is_too_large_for_one_sort_is_indexed_in_several_through_crashes() -> Result<(), Violation> {
    const SCANS: u64 = 3000;
    let (mut world, client) = building(SCANS, 64)?;
    for left in [SCANS * 6 / 10, SCANS * 4 / 10, SCANS / 10] {
        run_until_left(&mut world, FIRST_GROUP, left)?;
        let leader = world.leader_of(FIRST_GROUP).expect("it serves");
        world.inject(Fault::Crash(leader, Crash::Kill))?;
        world.run_for(SECOND)?;
        world.inject(Fault::Restart(leader))?;
    }
    demand_every_scan(&mut world, client, SCANS)
}

#[test]
fn a_build_lands_in_many_groups() -> Result<(), Violation> {
    const SCANS: u64 = 20_000;
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let limits = Limits { run_bytes: 16 << 10, ..Limits::default() };
    let mut world = World::new(Setup { machines: 9, settings, limits, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for number in 0..SCANS {
        let key = scan_key(1 + (number % 20) as u32, number, &parcel(number)).into();
        world.submit(
            client,
            Op::Write { id: None, write: Write::Put { key, value: "scanned".into() } },
            5 * SECOND,
        );
        world.run_for(STEP / 100)?;
    }
    world.run_for(3 * SECOND)?;
    world.ask(world.machines()[0], &AdminRequest::Set(Setting::ParcelIndex(true)))?.expect("it is taken");
    for group in Vec::from_iter(world.roster().groups.keys().copied().filter(|&group| group >= FIRST_GROUP)) {
        run_until_left(&mut world, group, 0)?;
    }

    let mut shares = BTreeMap::<_, usize>::new();
    for first_byte in 0..=u8::MAX {
        let leaf = world.node_at(Level::LEAF, &[INDEX_START, &[8, first_byte, 128]].concat())?;
        *shares.entry(leaf.map(|leaf| leaf.fact.group)).or_default() += 1;
    }
    assert!(shares.values().all(|&share| share < 256 / 2), "{shares:?}");
    demand_every_scan(&mut world, client, 2000)
}

/// Bug 796. Every machine hears of each handoff, and the first ones all go through one group.
#[test]
fn a_build_spreads_the_index_gradually_while_the_cluster_has_clients() -> Result<(), Violation> {
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let limits = Limits { run_bytes: 4 << 10, ..Limits::default() };
    let mut world = World::new(Setup { machines: 9, settings, limits, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for number in 0..20_000 {
        let key = scan_key(100 + (number % 20) as u32, number, &parcel(number)).into();
        let write = Write::Put { key, value: "scanned".into() };
        world.submit(client, Op::Write { id: None, write }, 5 * SECOND);
        world.run_for(STEP / 100)?;
    }
    let mut load = Load::of_depots(&mut world, 2, 2);
    load.offer(&mut world, 1000, 3 * SECOND)?;
    world.tell(world.machines()[0], &AdminRequest::Set(Setting::ParcelIndex(true)));
    let reports = (0..20).map(|_| load.offer(&mut world, 1000, SECOND / 4)).collect::<Result<Vec<_>, _>>()?;
    let handoffs = Vec::from_iter(reports.iter().map(|report| report.handoffs));
    let all: u64 = handoffs.iter().sum();
    assert!(all >= 12 && handoffs.iter().all(|&quarter| quarter <= all / 3), "{handoffs:?}");
    assert!(reports.iter().all(|report| report.failed == 0));
    Ok(())
}
