//! The parcel index is spread over the cluster as users' keys are.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_protocol::Limits;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_tree::Level;
use rightlink_wire::{INDEX_START, Op, Write};

const SECOND: Duration = Duration::from_secs(1);

/// The index begins in one group, which would otherwise store an entry for each insert of the whole cluster.
#[test]
fn the_entries_of_a_busy_cluster_count_as_load_and_are_spread() -> Result<(), Violation> {
    const RATE: u32 = 4000;
    let limits = Limits { batch_rate: 1000.0, ..Limits::default() };
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let mut world = World::new(Setup { machines: 12, settings, limits, ..Setup::default() });
    world.await_groups()?;
    world.ask(world.machines()[0], &AdminRequest::Set(Setting::ParcelIndex(true)))?;
    let (client, mut rng) =
        (world.add_client(ClientKind::Smart(world.machines())), fastrand::Rng::with_seed(1));
    for micros in 0..u64::from(12 * RATE) {
        let key = [&rng.u32(..20).to_be_bytes()[..], &micros.to_be_bytes(), &rng.u64(..).to_be_bytes()];
        let write = Write::Put { key: key.concat().into(), value: "belt 4".into() };
        world.submit(client, Op::Write { id: None, write }, 5 * SECOND);
        world.run_for(SECOND / RATE)?;
    }
    assert!(world.take_all_ended().iter().all(|ended| ended.result.is_ok()));

    let statuses = world.machines().into_iter().filter_map(|id| Some(world.machine(id)?.status()));
    let loads: Vec<u64> = statuses.map(|status| status.replicas.iter().map(|it| it.load).sum()).collect();
    assert!(loads.iter().sum::<u64>() > u64::from(RATE) * 3 / 2, "entries do not count: {loads:?}");

    let mut shares = BTreeMap::<_, usize>::new();
    for first_byte in 0..=u8::MAX {
        let leaf = world.node_at(Level::LEAF, &[INDEX_START, &[8, first_byte, 128]].concat())?;
        *shares.entry(leaf.and_then(|leaf| world.leader_of(leaf.fact.group))).or_default() += 1;
    }
    assert!(shares.values().all(|&share| share < 128), "one machine leads half of the index: {shares:?}");
    world.check_history()
}
