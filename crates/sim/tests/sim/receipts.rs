//! Outside witnesses, where a script cannot tell the story. The scripts `receipts-*` have the rest.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, ProofStatus, Setting};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Detail, Fault, Injury, Setup, World};
use rightlink_wire::{Op, Outcome, Write};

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

/// Makes one request through `machine`, as a client that keeps no receipts.
fn call(world: &mut World, machine: MachineId, op: Op) -> Result<Option<Outcome>, Violation> {
    let client = world.add_client(ClientKind::Simple(machine));
    Ok(world.call(client, op, 5 * SECOND)?.result.ok())
}

fn proven_learner(world: &World) -> Option<MachineId> {
    world.machines().into_iter().find(|&id| {
        let replicas = world.machine(id).into_iter().flat_map(|machine| machine.status().replicas);
        let mut proven = replicas.filter(|replica| replica.proof == ProofStatus::Proven);
        proven.any(|replica| replica.group == FIRST_GROUP && replica.learners.contains(&id))
    })
}

/// A learner votes when it is asked, since it may have been promoted.
#[test]
fn an_image_from_before_a_promotion_waits_for_the_witnesses_although_it_is_vouched_for()
-> Result<(), Violation> {
    let mut world = World::new(Setup { machines: 9, ..Setup::default() });
    world.await_groups()?;
    let put = |value: &'static str| Op::Write {
        id: None,
        write: Write::Put { key: "k".into(), value: value.into() },
    };
    let [replaced, holder, laggard] = [1, 2, 3].map(MachineId);
    assert_eq!(call(&mut world, holder, put("old"))?, Some(Outcome::Written));
    world.tell(holder, &AdminRequest::Set(Setting::RepairAfter(20 * SECOND)));
    world.run_for(SECOND)?;
    world.inject(Fault::Crash(replaced, Crash::Kill))?;
    world.run_for(19 * SECOND)?;
    assert!(world.run_until(30 * SECOND, |world| proven_learner(world).is_some())?);
    let imaged = proven_learner(&world).unwrap();
    world.inject(Fault::Isolate(imaged))?;
    world.run_for(SECOND / 10)?;
    assert_eq!(proven_learner(&world), Some(imaged));
    world.inject(Fault::Backup(imaged))?;
    world.inject(Fault::Reconnect)?;
    world.run_for(5 * SECOND)?;
    assert!(!world.roster().members_of(FIRST_GROUP).contains(&replaced));

    world.inject(Fault::Isolate(laggard))?;
    world.run_for(2 * SECOND)?;
    assert_eq!(call(&mut world, holder, put("new"))?, Some(Outcome::Written));
    world.run_for(SECOND)?;
    world.exceed_fault_model();
    world.inject(Fault::Crash(holder, Crash::Kill))?;
    world.inject(Fault::Crash(imaged, Crash::PowerCut))?;
    world.inject(Fault::Injure(imaged, Injury::RestoreWithWatermark))?;
    world.inject(Fault::Restart(imaged))?;
    world.inject(Fault::Restart(replaced))?;
    world.run_for(SECOND)?;
    world.tell(imaged, &AdminRequest::Vouch);
    world.run_for(3 * SECOND)?;
    world.inject(Fault::Reconnect)?;
    world.run_for(5 * SECOND)?;
    assert_eq!(call(&mut world, laggard, Op::Get { key: "k".into() })?, None);

    world.inject(Fault::Restart(holder))?;
    world.run_for(5 * SECOND)?;
    assert_eq!(
        call(&mut world, laggard, Op::Get { key: "k".into() })?,
        Some(Outcome::Value(Some("new".into())))
    );
    Ok(())
}
