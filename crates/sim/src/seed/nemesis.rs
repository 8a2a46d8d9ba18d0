//! Draws faults, and ends each after a while. It keeps within the promise unless the plan says otherwise.

use std::collections::{BTreeMap, BTreeSet};

use enumset::{EnumSet, EnumSetType};
use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Chore};
use rightlink_protocol::roster::GroupEntry;
use rightlink_protocol::{MachineId, Moment, Time};

use super::mix_up::MixUp;
use super::{CRASHES, INJURIES, Plan, Theme, Workload, flood, injure, millis, pick, roughly};
use crate::Violation;
use crate::world::{ClientNo, Crash, DiskHealth, Fault, Injury, Party, Strike, Weather, World};

const MAX_MACHINES: usize = 12;

#[derive(Debug, EnumSetType)]
pub enum Mischief {
    Crash,
    CrashAll,
    Pause,
    PrepareToStop,
    Partition,
    Weather,
    CloseLink,
    AilingDisk,
    LoseDisk,
    DamagePages,
    Join,
    Hold,
    Vouch,
    Ambush,
    Twin,
    MissingMount,
    GreyLink,
}

pub struct Nemesis {
    plan: Plan,
    rng: Rng,
    clients: Vec<ClientNo>,
    strike_at: Time,
    /// Faults that are to come, most of which end earlier ones.
    due: Vec<(Time, Fault)>,
    /// The machines that are down or paused, and when that ends.
    absent: BTreeMap<MachineId, Time>,
    /// The machines whose disks have lost something, and have not recovered.
    injured: BTreeSet<MachineId>,
    /// Those of them that cannot be seen to have recovered, because they may not know yet that they were replaced.
    outdated: BTreeSet<MachineId>,
    mix_up: Option<MixUp>,
    backed_up: BTreeSet<MachineId>,
    stopping: BTreeSet<MachineId>,
}

impl Nemesis {
    pub fn new(plan: &Plan, workload: &Workload, rng: Rng) -> Nemesis {
        let (strike_at, due, absent, injured, outdated, mix_up, backed_up, stopping) = Default::default();
        let (plan, clients) = (plan.clone(), workload.clients().to_vec());
        Nemesis { plan, rng, clients, strike_at, due, absent, injured, outdated, mix_up, backed_up, stopping }
    }

    pub fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        let now = world.now();
        for (_, fault) in self.due.extract_if(.., |(at, _)| *at <= now) {
            world.inject(fault)?;
        }
        self.advance_mix_up(now, world)?;
        self.bring_back_absent(world)?;
        if now >= self.strike_at {
            self.strike_at = now + roughly(self.plan.fault_gap, &mut self.rng);
            self.injured.retain(|&machine| self.outdated.contains(&machine) || !world.has_recovered(machine));
            self.injured.extend(self.mix_up.iter().flat_map(|mix_up| &mix_up.victims));
            if let Some(mischief) = self.rng.choice(self.plan.mischief) {
                self.strike(mischief, world)?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self, world: &mut World) -> Result<(), Violation> {
        self.advance_mix_up(Time::NEVER, world)?;
        self.stopping.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
        world.heal();
        Ok(())
    }

    fn advance_mix_up(&mut self, until: Time, world: &mut World) -> Result<(), Violation> {
        if let Some(mix_up) = &mut self.mix_up {
            self.outdated.extend(mix_up.step(until, world)?);
        }
        if let Some(mix_up) = self.mix_up.take_if(|mix_up| mix_up.is_over()) {
            self.note_double_losses(&mix_up.victims, world);
        }
        Ok(())
    }

    /// A mix-up ends with the loss of its second disk. Since it began, a repair or a drain may have seated that disk
    /// beside one that is still injured, and then their group has lost more than it promises to survive.
    fn note_double_losses(&self, victims: &[MachineId], world: &mut World) {
        let is_other_injured = |machine| {
            !victims.contains(&machine) && self.injured.contains(&machine) && !world.has_recovered(machine)
        };
        let groups = world.roster().groups.iter().filter(|(_, entry)| {
            entry.holders().any(|holder| victims.contains(&holder)) && entry.holders().any(is_other_injured)
        });
        let groups: Vec<_> = groups.map(|(&group, _)| group).collect();
        world.doubly_injured.extend(groups);
    }

    /// A mix-up counts as the loss of the victim's disk, and a copy is a loss that nothing can detect.
    fn begin_mix_up(
        &mut self,
        mischief: Mischief,
        victim: MachineId,
        world: &mut World,
    ) -> Result<(), Violation> {
        if self.mix_up.is_some() || self.plan.theme == Theme::BeyondPromise || !self.may_injure(victim, world)
        {
            return Ok(());
        }
        let mix_up = if mischief == Mischief::Twin {
            MixUp::twin(victim, world.now(), &mut self.rng)
        } else {
            // Two empty starts must harm nothing if the two share all their groups, so that neither takes part.
            let is_fixed = !self.plan.upkeep && !self.plan.mischief.contains(Mischief::Join);
            let may_pair = is_fixed
                && world.machines().len() == 3
                && self.plan.setup.shards == 1
                && self.injured.is_empty();
            let other = Some(self.victim(world)).filter(|&other| may_pair && other != victim);
            MixUp::missing_mount(other.into_iter().chain([victim]).collect(), world.now(), &mut self.rng)
        };
        self.injured.extend(&mix_up.victims);
        self.mix_up = Some(mix_up);
        self.advance_mix_up(world.now(), world)
    }

    /// An ambush chooses its own victim, so absences are noticed rather than planned.
    fn bring_back_absent(&mut self, world: &mut World) -> Result<(), Violation> {
        for machine in world.machines() {
            let cure = match world.machine(machine) {
                None => Fault::Restart(machine),
                Some(_) if world.is_paused(machine) => Fault::Resume(machine),
                Some(_) => continue,
            };
            let back_at = *self
                .absent
                .entry(machine)
                .or_insert_with(|| world.now() + roughly(self.plan.fault_span, &mut self.rng));
            if world.now() >= back_at {
                self.absent.remove(&machine);
                world.inject(cure)?;
            }
        }
        Ok(())
    }

    fn later(&mut self, fault: Fault, world: &World) {
        self.due.push((world.now() + roughly(self.plan.fault_span, &mut self.rng), fault));
    }

    /// Half the time, the leader of some node of the tree.
    fn victim(&mut self, world: &World) -> MachineId {
        let homes: Vec<_> = world.nodes().map(|node| node.fact.group).collect();
        let leader = self.rng.choice(homes).and_then(|group| world.leader_of(group));
        leader.filter(|_| self.rng.bool()).unwrap_or_else(|| pick(&world.machines(), &mut self.rng))
    }

    fn strike(&mut self, mischief: Mischief, world: &mut World) -> Result<(), Violation> {
        let (victim, crash) = (self.victim(world), pick(&CRASHES, &mut self.rng));
        match mischief {
            Mischief::Crash if self.plan.setup.shards > 1 => world.inject(Fault::CrashNode(victim, crash))?,
            Mischief::Crash => world.inject(Fault::Crash(victim, crash))?,
            Mischief::CrashAll if self.rng.u8(..3) == 0 => {
                world
                    .machines()
                    .into_iter()
                    .try_for_each(|machine| world.inject(Fault::Crash(machine, crash)))?;
            }
            Mischief::Pause if crash == Crash::Vanish => world.inject(Fault::Suspend(victim))?,
            Mischief::Pause => world.inject(Fault::Pause(victim))?,
            Mischief::PrepareToStop => {
                self.stopping.insert(victim);
                self.later(Fault::Crash(victim, Crash::Kill), world);
                world.inject(Fault::PrepareToStop(victim))?;
            }
            Mischief::Partition => self.partition(victim, world)?,
            Mischief::Weather => world.inject(Fault::Weather(self.weather()))?,
            Mischief::GreyLink if self.rng.bool() => {
                self.later(Fault::ThinLink(victim, None), world);
                world.inject(Fault::ThinLink(victim, Some(pick(&[1 << 18, 1 << 20], &mut self.rng))))?
            }
            Mischief::GreyLink => {
                world.inject(Fault::Lossy(victim, pick(&[0.0, 0.01, 0.1], &mut self.rng)))?
            }
            Mischief::CloseLink => {
                world.inject(Fault::CloseLink(pick(&world.machines(), &mut self.rng), victim))?
            }
            Mischief::AilingDisk => {
                use DiskHealth::*;
                let health = pick(
                    &[Slow(10), Slow(100), Hung, StoreHung, FailingReads, NearlyFull, LogFull, Full],
                    &mut self.rng,
                );
                self.later(Fault::Disk(victim, Sound), world);
                world.inject(Fault::Disk(victim, health))?;
            }
            Mischief::LoseDisk => self.lose_disk(victim, crash, world)?,
            Mischief::DamagePages if self.may_injure(victim, world) => {
                self.injured.insert(victim);
                world.inject(Fault::Injure(
                    victim,
                    Injury::DamagePages(pick(&[0.05, 0.3, 1.0], &mut self.rng)),
                ))?;
            }
            Mischief::Join
                if world.node_count() < MAX_MACHINES.min(self.plan.setup.machines as usize + 3) =>
            {
                world.inject(Fault::Join)?;
            }
            Mischief::Hold => {
                let span = roughly(self.plan.fault_span * 2, &mut self.rng);
                world.hold(pick(&[Chore::Posts, Chore::Relays], &mut self.rng), span);
            }
            // The operator's word must be true.
            Mischief::Vouch if self.injured.is_empty() => world.tell(victim, &AdminRequest::Vouch),
            Mischief::Ambush => self.ambush(crash, world)?,
            Mischief::Twin | Mischief::MissingMount => self.begin_mix_up(mischief, victim, world)?,
            Mischief::CrashAll | Mischief::DamagePages | Mischief::Join | Mischief::Vouch => {}
        }
        Ok(())
    }

    fn partition(&mut self, victim: MachineId, world: &mut World) -> Result<(), Violation> {
        let machines = world.machines().into_iter().map(Party::Machine);
        let everyone = machines.chain(self.clients.iter().copied().map(Party::Client));
        let share = pick(&[0.0, 0.25, 0.5], &mut self.rng);
        let (near, mut far): (Vec<_>, Vec<_>) =
            everyone.partition(|&party| party == Party::Machine(victim) || self.rng.f64() < share);
        if self.rng.bool() {
            // Those that are left out make a bridge: they reach both sides.
            far.retain(|_| self.rng.bool());
        }
        self.later(Fault::Reconnect, world);
        world.inject(match self.rng.u8(..5) {
            0 => Fault::CutOneWay(near, far),
            1 => Fault::CutOneWay(far, near),
            2 => Fault::Isolate(victim),
            _ => Fault::Cut(near, far),
        })
    }

    fn weather(&mut self) -> Weather {
        let rng = &mut self.rng;
        Weather {
            loss: pick(&[0.0, 0.01, 0.05, 0.25], rng),
            repeat: pick(&[0.0, 0.02, 0.2], rng),
            straggle: pick(&[0.0, 0.02, 0.3], rng),
            longest_delay: millis(&[20, 300, 2500], rng),
        }
    }

    fn ambush(&mut self, crash: Crash, world: &mut World) -> Result<(), Violation> {
        for _ in 0..2 {
            let moment = self
                .rng
                .choice(EnumSet::<Moment>::all() - flood::MOMENTS - super::loss::MOMENTS)
                .expect("there are moments");
            let strikes = [Strike::Crash(crash), Strike::Crash(crash), Strike::Pause, Strike::Isolate];
            world.inject(Fault::Ambush {
                moment,
                strike: pick(&strikes, &mut self.rng),
                cuts_short: self.rng.bool(),
            })?;
        }
        self.later(Fault::Reconnect, world);
        Ok(())
    }

    fn lose_disk(&mut self, victim: MachineId, crash: Crash, world: &mut World) -> Result<(), Violation> {
        let beyond = self.plan.theme == Theme::BeyondPromise;
        if self.rng.u8(..3) == 0 && has_company(victim, world) {
            self.backed_up.insert(victim);
            return world.inject(Fault::Backup(victim));
        }
        let victim = self.rng.choice(&self.backed_up).copied().filter(|_| self.rng.bool()).unwrap_or(victim);
        if !self.may_injure(victim, world) {
            return Ok(());
        }
        let injury = pick(&INJURIES, &mut self.rng);
        self.injured.insert(victim);
        world.inject(Fault::Crash(victim, crash))?;
        injure(victim, injury, !beyond, &mut self.rng)
            .into_iter()
            .try_for_each(|fault| world.inject(fault))?;
        if self.rng.u8(..3) == 0 {
            // The only other holder of a write may be away when this machine comes back.
            let other = self.victim(world);
            world.inject(Fault::Crash(other, Crash::Kill))?;
        }
        if self.rng.u8(..3) == 0 {
            // It starts twice before it has caught up.
            let soon = world.now() + millis(&[0, 5, 60], &mut self.rng);
            world.inject(Fault::Restart(victim))?;
            self.due.push((soon, Fault::Crash(victim, pick(&CRASHES, &mut self.rng))));
        }
        Ok(())
    }

    /// The promise is that each group survives one forgetful disk at a time, if it has another.
    fn may_injure(&self, victim: MachineId, world: &World) -> bool {
        let shares_group = |other: &MachineId| {
            let mut groups = world.roster().groups.values();
            let has = |entry: &GroupEntry, machine| entry.holders().any(|holder| holder == machine);
            *other != victim && groups.any(|entry| has(entry, victim) && has(entry, *other))
        };
        let is_mixed_up = self.mix_up.as_ref().is_some_and(|mix_up| mix_up.victims.contains(&victim));
        self.plan.theme == Theme::BeyondPromise
            || (has_company(victim, world) && !is_mixed_up && !self.injured.iter().any(shares_group))
    }
}

/// Whether the machine is up and is the only voter of no group, in its own eyes or in another's.
fn has_company(id: MachineId, world: &World) -> bool {
    world.machine(id).is_some() && !world.is_sole_voter(id)
}
