//! A further cluster for some seeds, whose machines are stopped, copied, rebooted and restored in any order.
//!
//! It tests the mark, the watermark, and the operator's word that lets a watermark stand in for a silent member's report.
//! It is drawn from a generator of its own, so a seed's other clusters do the same with it as without.

use std::collections::BTreeSet;
use std::time::Duration;

use enumset::EnumSet;
use fastrand::Rng;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::{MachineId, Moment, Time};

use super::mix_up::MixUp;
use super::{CRASHES, INJURIES, Plan, Theme, Workload, injure, millis, pick};
use crate::world::{Crash, Fault, Injury, Strike, World};
use crate::{Broken, Violation};

const ONE_SEED_IN: u8 = 4;
const STEPS: u32 = 24;
/// How long the clients work before the first fault.
const LEAD_IN: Duration = Duration::from_millis(100);
/// The time within which two sound disks of three are promised to serve.
const PROMISED: Duration = Duration::from_secs(10);
const MOMENTS: [Moment; 4] =
    [Moment::IncarnationClaimed, Moment::IncarnationRecorded, Moment::TrustedByWatermark, Moment::Vouched];

pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(seed.rotate_left(32) ^ 9);
    let mut plan = Plan::draw_further(ONE_SEED_IN, &mut rng, |plan| (3..=6).contains(&plan.setup.machines))?;
    plan.setup.trusts_watermarks = rng.u8(..3) == 0;
    Some((Plan { theme: Theme::Reboots, mischief: EnumSet::empty(), length: LEAD_IN, ..plan }, rng))
}

/// Draws the plan of one more such cluster, in which machines also get twins and start without their volumes.
pub fn draw_with_mix_ups(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(seed.rotate_left(32) ^ 12);
    let suits = |plan: &Plan| (3..=5).contains(&plan.setup.machines) && !plan.upkeep;
    let mut plan = Plan::draw_further(3 * ONE_SEED_IN, &mut rng, suits)?;
    plan.setup.trusts_watermarks = rng.bool();
    Some((Plan { theme: Theme::MixUps, mischief: EnumSet::empty(), length: LEAD_IN, ..plan }, rng))
}

/// Plays the faults, and leaves the cluster healed.
pub fn stage(
    plan: &Plan,
    world: &mut World,
    workload: &mut Workload,
    rng: &mut Rng,
) -> Result<(), Violation> {
    // A repair would give the rebooted machine new replicas, which have to be filled first.
    if !plan.upkeep {
        demand_two_of_three(world, workload, rng)?;
    }
    let mut mixer = Mixer { copied: BTreeSet::new(), injured: None, mix_up: None, is_outdated: false };
    for _ in 0..STEPS {
        if plan.theme == Theme::MixUps {
            mixer.mix_up(world, rng)?;
        }
        mixer.step(world, rng)?;
        workload.run_for(millis(&[0, 20, 150, 400], rng), world)?;
        if rng.u8(..6) == 0 {
            // Long enough for a replica to rely on its watermark.
            world.run_for(Duration::from_millis(2200))?;
        }
    }
    mixer.advance_mix_up(Time::NEVER, world)?;
    world.heal();
    Ok(())
}

/// One machine goes down and another reboots. The second must prove all of its replicas by one word, which may
/// have been given in advance.
fn demand_two_of_three(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    let mut machines = world.machines();
    rng.shuffle(&mut machines);
    let (absent, rebooted) = (machines[0], machines[1]);
    world.inject(Fault::Crash(absent, pick(&CRASHES, rng)))?;
    workload.run_for(Duration::from_millis(700), world)?;
    if rng.bool() {
        world.stop(&[rebooted])?;
    }
    world.inject(Fault::Crash(rebooted, Crash::PowerCut))?;
    world.run_for(millis(&[0, 50, 1000], rng))?;
    world.inject(Fault::Restart(rebooted))?;
    if !world.setup().trusts_watermarks {
        world.run_for(millis(&[0, 50, 1000], rng))?;
        world.tell(rebooted, &AdminRequest::Vouch);
    }
    for _ in 0..PROMISED.as_millis() / 100 {
        world.run_for(Duration::from_millis(100))?;
        if world.has_recovered(rebooted) {
            return Ok(());
        }
    }
    Err(Broken::Progress.by(format!("{rebooted} has not proven its disk while only {absent} is down")))
}

/// Draws one fault at a time, and lets only one disk forget at a time.
struct Mixer {
    copied: BTreeSet<MachineId>,
    injured: Option<MachineId>,
    /// Its victim counts as the injured machine.
    mix_up: Option<MixUp>,
    /// The injured machine may have run elsewhere without this disk's knowledge, so that it only seems to have recovered.
    is_outdated: bool,
}

impl Mixer {
    /// Goes on with the mix-up that is under way, or may begin one.
    fn mix_up(&mut self, world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
        if self.mix_up.is_none() && rng.u8(..3) == 0 {
            let victim = *self.injured.get_or_insert_with(|| pick(&world.machines(), rng));
            if rng.bool() {
                world.stop(&[victim])?;
            }
            self.mix_up = Some(match rng.u8(..3) {
                0 => MixUp::missing_mount(vec![victim], world.now(), rng),
                _ => MixUp::twin(victim, world.now(), rng),
            });
        }
        self.advance_mix_up(world.now(), world)
    }

    fn advance_mix_up(&mut self, until: Time, world: &mut World) -> Result<(), Violation> {
        if let Some(mix_up) = &mut self.mix_up {
            self.is_outdated |= mix_up.step(until, world)?.is_some();
        }
        self.mix_up.take_if(|mix_up| mix_up.is_over());
        Ok(())
    }

    fn step(&mut self, world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
        if self.mix_up.is_none() && !self.is_outdated {
            self.injured.take_if(|&mut machine| world.has_recovered(machine));
        }
        let machine = pick(&world.machines(), rng);
        if world.machine(machine).is_none() {
            return self.bring_back(machine, world, rng);
        }
        match rng.u8(..12) {
            0..=3 => {
                let mut machines = vec![machine];
                machines.extend((rng.u8(..5) == 0).then(|| pick(&world.machines(), rng)));
                world.stop(&machines)?;
                // A stopped machine is the one that operators copy.
                if rng.bool() { self.copy(machine, world) } else { Ok(()) }
            }
            4 | 5 => world.inject(Fault::Crash(machine, pick(&CRASHES, rng))),
            6 => self.copy(machine, world),
            7 => world.inject(Fault::Isolate(machine)),
            8 => {
                let strike = Strike::Crash(pick(&CRASHES, rng));
                world.inject(Fault::Ambush { moment: pick(&MOMENTS, rng), strike, cuts_short: rng.bool() })
            }
            // The operator's word must be true.
            9 if self.injured != Some(machine) => {
                world.tell(machine, &AdminRequest::Vouch);
                Ok(())
            }
            _ => world.inject(Fault::Reconnect),
        }
    }

    fn copy(&mut self, machine: MachineId, world: &mut World) -> Result<(), Violation> {
        self.copied.insert(machine);
        world.inject(Fault::Backup(machine))
    }

    fn bring_back(&mut self, machine: MachineId, world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
        if self.injured.is_none_or(|injured| injured == machine) && self.mix_up.is_none() {
            let faults = self.draw_injuries(machine, world, rng);
            self.injured = self.injured.or((!faults.is_empty()).then_some(machine));
            faults.into_iter().try_for_each(|fault| world.inject(fault))?;
        }
        if rng.u8(..3) > 0 {
            world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        }
        world.inject(Fault::Restart(machine))
    }

    /// A disk without its watermark counts as injured, since nothing tells it from an old copy.
    fn draw_injuries(&mut self, machine: MachineId, world: &World, rng: &mut Rng) -> Vec<Fault> {
        let mut faults = Vec::new();
        if self.copied.contains(&machine) && rng.bool() {
            let injury = if rng.bool() { Injury::Restore } else { pick(&INJURIES, rng) };
            faults = injure(machine, injury, !world.setup().trusts_watermarks, rng);
        }
        match rng.u8(..if self.is_outdated { 6 } else { 12 }) {
            0 | 1 => faults.push(Fault::Injure(machine, Injury::LoseWatermark)),
            2 | 3 => {
                self.is_outdated = true;
                faults.push(Fault::Injure(machine, pick(&[Injury::Move, Injury::SwapWatermark], rng)));
            }
            _ => {}
        }
        faults
    }
}
