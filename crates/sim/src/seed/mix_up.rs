//! An operator's mix-ups about which process is which machine: twins, replaced machines that wake, and starts before
//! the volume is mounted. One is under way at a time.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::{MachineId, Time};

use super::{CRASHES, pick, roughly};
use crate::Violation;
use crate::world::{Fault, Injury, TwinDisk, World};

/// Long enough for a process to be taken for dead, and for its replacement to catch up.
const STAGE: Duration = Duration::from_millis(500);

/// A mix-up that is under way.
pub struct MixUp {
    /// Their disks are in doubt until it is over.
    pub victims: Vec<MachineId>,
    /// The faults that are still to come, in order. Those of one instant belong together.
    steps: Vec<(Time, Fault)>,
}

impl MixUp {
    /// A second computer runs as `victim`, on an empty disk or a copy, and perhaps with the address.
    pub fn twin(victim: MachineId, now: Time, rng: &mut Rng) -> MixUp {
        let mut steps = Vec::new();
        let away = match rng.u8(..5) {
            0 => None,
            1 => Some(Fault::Crash(victim, pick(&CRASHES, rng))),
            2 => Some(Fault::Suspend(victim)),
            _ => Some(Fault::Pause(victim)),
        };
        steps.extend(away.map(|fault| (now, fault)));
        steps
            .push((now, Fault::Twin(victim, pick(&[TwinDisk::Empty, TwinDisk::Copy, TwinDisk::Image], rng))));
        steps.extend((rng.u8(..4) > 0).then_some((now, Fault::MoveAddress(victim))));
        let mut at = now;
        for _ in 0..rng.u8(1..3) {
            at = at + roughly(STAGE, rng);
            // The worst moment to wake is when the other process is away.
            steps.extend(rng.bool().then_some((at, Fault::Pause(victim))));
            let wakings = [Fault::Resume(victim), Fault::Restart(victim)];
            steps.extend(wakings.map(|fault| (at, Fault::OnTwin(victim, Box::new(fault)))));
        }
        at = at + roughly(STAGE, rng);
        steps.extend((rng.u8(..4) == 0).then_some((at, Fault::MoveAddress(victim))));
        steps.push((at, Fault::ScrapTwin(victim)));
        MixUp { victims: vec![victim], steps }
    }

    /// The victims start on empty directories, and later on their own disks again.
    pub fn missing_mount(victims: Vec<MachineId>, now: Time, rng: &mut Rng) -> MixUp {
        let mut steps = Vec::new();
        for (at, injury) in [(now, Injury::Unmount), (now + roughly(STAGE, rng), Injury::Mount)] {
            for &victim in &victims {
                let crash = Fault::Crash(victim, pick(&CRASHES, rng));
                steps.extend(
                    [crash, Fault::Injure(victim, injury), Fault::Restart(victim)].map(|fault| (at, fault)),
                );
            }
        }
        MixUp { victims, steps }
    }

    /// Injects the faults that are due by `until`. Returns a machine whose remaining disk may have been replaced without
    /// knowing it, because the computer that has just been scrapped had claimed its place.
    pub fn step(&mut self, until: Time, world: &mut World) -> Result<Option<MachineId>, Violation> {
        let mut outdated = None;
        for (_, fault) in self.steps.extract_if(.., |(at, _)| *at <= until) {
            if let Fault::ScrapTwin(victim) = fault {
                outdated = world.has_twin_claimed(victim).then_some(victim);
            }
            world.inject(fault)?;
        }
        Ok(outdated)
    }

    pub fn is_over(&self) -> bool {
        self.steps.is_empty()
    }
}
