//! Moving a cluster from format 7 to the newest. Seeds do the same among random faults.

use std::time::Duration;

use rightlink_protocol::{Format, MachineId};
use rightlink_sim::world::{Crash, Fault, Finalizer, Injury, Setup, World};

fn in_format_7() -> World {
    World::new(Setup { machines: 6, format: Format::V7, ..Setup::default() })
}

#[test]
fn no_machine_forgets_the_new_format_in_a_power_cut() {
    let mut world = in_format_7();
    world.await_groups().unwrap();
    Finalizer::default().finish(&mut world).unwrap();
    world.run_for(Duration::from_millis(20)).unwrap();
    for machine in world.machines() {
        world.inject(Fault::Crash(machine, Crash::PowerCut)).unwrap();
        world.inject(Fault::Restart(machine)).unwrap();
        assert_eq!(world.machine(machine).unwrap().roster().format(), Format::NEWEST);
    }
}

#[test]
fn a_disk_from_before_the_upgrade_is_sealed_before_it_stores_anything_newer() {
    for injury in [Injury::Restore, Injury::RestoreWithWatermark] {
        let (mut world, machine) = (in_format_7(), MachineId(2));
        world.await_groups().unwrap();
        world.inject(Fault::Backup(machine)).unwrap();
        Finalizer::default().finish(&mut world).unwrap();
        world.run_for(Duration::from_secs(1)).unwrap();
        world.inject(Fault::Crash(machine, Crash::PowerCut)).unwrap();
        world.inject(Fault::Injure(machine, injury)).unwrap();
        assert_eq!(world.directory_format(machine), Format::V7);

        world.heal();
        world.await_groups().unwrap();
        world.settle().unwrap();
        assert_eq!(world.directory_format(machine), Format::NEWEST);
    }
}
