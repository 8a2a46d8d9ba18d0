//! What outside witnesses cost. The scripts `receipts-*` show what receipts detect.

use std::time::Duration;

use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Detail, Setup, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_busy_group_tells_three_witnesses_at_most_five_times_a_second_and_an_idle_one_never()
-> Result<(), Violation> {
    let mut world = World::new(Setup { machines: 9, detail: Detail::Everything, ..Setup::default() });
    world.await_groups()?;
    world.run_for(2 * SECOND)?;
    world.trace.take();
    let (client, end) = (world.add_client(ClientKind::Smart(world.machines())), world.now() + 2 * SECOND);
    while world.now() < end {
        let write = Write::Put { key: "k".into(), value: format!("{:?}", world.now()).into() };
        assert!(world.call(client, Op::Write { id: None, write }, SECOND)?.result.is_ok());
    }
    let sent = world.trace.take().matches("Receipts(").count();
    assert!((3 * 7..=3 * 11).contains(&sent), "{sent}");

    world.run_for(2 * SECOND)?;
    world.trace.take();
    world.run_for(30 * SECOND)?;
    assert_eq!(world.trace.take().matches("Receipts(").count(), 0);
    Ok(())
}
