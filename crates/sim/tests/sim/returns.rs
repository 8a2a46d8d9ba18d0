//! A machine of three returns to two survivors that are at their limit.

use std::time::Duration;

use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{Costs, Crash, Fault, Injury, Setup, World};

use crate::sweep::sweep;

const SECOND: Duration = Duration::from_secs(1);
/// Two machines can just serve this.
const RATE: u32 = 7200;
const AWAY: MachineId = MachineId(2);

fn limits() -> Limits {
    Limits {
        batch_rate: (RATE / 10) as f32,
        tail_bytes: 20_000,
        tails_for_absentee: 1,
        piece_bytes: 2000,
        copy_batch_bytes: 32 << 10,
        ..Limits::default()
    }
}

/// Returns a cluster whose edges have spread for a load of this `rate`.
fn loaded(seed: u64, limits: Limits, rate: u32) -> Result<(World, Load), Violation> {
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let costs = Some(Costs { requests_per_turn: 32, queue_limit: 65_536, ..Costs::on_cores(3) });
    let mut world = World::new(Setup { seed, limits, settings, costs, ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 4);
    load.offer(&mut world, rate / 2, 4 * SECOND)?;
    load.offer(&mut world, rate, 2 * SECOND)?;
    Ok((world, load))
}

/// Returns a cluster whose machine has been down for so long that it must copy every busy group.
fn after_absence(seed: u64) -> Result<(World, Load), Violation> {
    let (mut world, mut load) = loaded(seed, limits(), RATE)?;
    world.inject(Fault::Crash(AWAY, Crash::Kill))?;
    let away = load.offer(&mut world, RATE, 8 * SECOND)?;
    assert_eq!(away.failed, 0, "{away:?}");
    Ok((world, load))
}

fn rate_led_by(machine: MachineId, world: &World) -> u64 {
    let replicas = world.machine(machine).expect("it is up").status().replicas;
    replicas.iter().filter(|replica| replica.serving).map(|replica| replica.load).sum()
}

#[test]
fn it_fails_no_request_and_soon_leads_again() -> Result<(), Violation> {
    for (seed, injury) in [(1, None), (2, Some(Injury::Wipe))] {
        let (mut world, mut load) = after_absence(seed)?;
        injury.into_iter().try_for_each(|injury| world.inject(Fault::Injure(AWAY, injury)))?;
        world.inject(Fault::Restart(AWAY))?;
        for _ in 0..8 {
            let report = load.offer(&mut world, RATE, 2 * SECOND)?;
            assert_eq!(report.failed, 0, "{report:?}");
        }
        assert!(rate_led_by(AWAY, &world) > u64::from(RATE) / 6);
        world.check_history()?;
    }
    Ok(())
}

/// The machine is killed, frozen or cut off, and catches up from the log or by a copy. It used to lead nothing for 2 to over 10 s.
#[test]
fn under_nine_tenths_of_the_survivors_limit_no_request_waits_a_second_and_it_leads_within_two() {
    sweep(0..6, |seed| {
        let rate = RATE / 10 * 9;
        let limits = Limits { tails_for_absentee: [1, 100][seed as usize % 2], ..limits() };
        let (mut world, mut load) = loaded(seed, limits, rate)?;
        let (strike, heal) = match seed / 2 % 3 {
            0 => (Fault::Crash(AWAY, Crash::Kill), Fault::Restart(AWAY)),
            1 => (Fault::Pause(AWAY), Fault::Resume(AWAY)),
            _ => (Fault::Isolate(AWAY), Fault::Reconnect),
        };
        for (fault, seconds) in [(Some(strike), 5), (Some(heal), 2), (None, 3)] {
            let is_back = !matches!(fault, Some(Fault::Crash(..) | Fault::Pause(_) | Fault::Isolate(_)));
            fault.into_iter().try_for_each(|fault| world.inject(fault))?;
            let report = load.offer(&mut world, rate, seconds * SECOND)?;
            assert!(report.failed == 0 && report.slowest < SECOND, "{report:?}");
            assert!(!is_back || rate_led_by(AWAY, &world) > u64::from(rate) / 6, "it is left idle");
        }
        world.check_history()
    })
}
