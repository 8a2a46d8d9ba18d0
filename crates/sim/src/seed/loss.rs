//! Rule 11: a further cluster for some seeds, in which groups lose their majority and an operator accepts the loss,
//! or forks if too few machines are left.
//!
//! Clients and moves go on throughout. The operator does what `status` advises, and is interrupted by crashes and by
//! further losses. Afterwards every promise is demanded again: first while the dead machines are still away, and then
//! when they have returned with their disks, all at once and perhaps beside a survivor that was rolled back.

use std::time::Duration;

use enumset::{EnumSet, enum_set};
use fastrand::Rng;
use rightlink_census::Census;
use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::{REPLICAS, Stage};
use rightlink_protocol::{Format, Machine, MachineId, Moment};
use rightlink_tree::{Fences, Level};
use rightlink_wire::{Op, Scan};

use super::{CRASHES, Plan, Theme, Workload, millis, pick};
use crate::world::{ClientKind, Crash, Fault, Injury, Party, Strike, World};
use crate::{Broken, Violation};

/// No other cluster reaches these, so crashes are aimed at them here.
pub const MOMENTS: EnumSet<Moment> = enum_set!(
    Moment::Fenced
        | Moment::HandoffStranded
        | Moment::NodeRebuilt
        | Moment::RootRebuilt
        | Moment::StrandedDropped
);
const ONE_SEED_IN: u8 = 5;
const LENGTH: Duration = Duration::from_millis(1000);
/// How long the operator waits before looking at `status`.
const LOOK_AFTER: Duration = Duration::from_millis(700);
/// How many times the operator looks, once nothing more goes wrong, before the cluster is taken to be stuck.
const CALM_LOOKS: u32 = 12;

/// Draws the plan of this cluster, if the seed has one. It has dice of its own, and so changes no other cluster.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(!seed.rotate_left(32) ^ 1);
    let plan = Plan::draw_further(ONE_SEED_IN, &mut rng, |plan| plan.setup.machines >= 3 && !plan.upkeep)?;
    Some((Plan { theme: Theme::Loss, length: LENGTH, ..plan }, rng))
}

/// Draws the plan of one more such cluster, in which machines also join, are drained and are replaced.
pub fn draw_with_upkeep(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(!seed.rotate_left(16) ^ 2);
    let plan = Plan::draw_further(2 * ONE_SEED_IN, &mut rng, |plan| plan.setup.machines >= 4 && plan.upkeep)?;
    Some((Plan { theme: Theme::Loss, length: LENGTH, ..plan }, rng))
}

/// Draws the plan of one that loses its majority before its upgrade is finalized.
pub fn draw_before_upgrade(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(!seed.rotate_left(8) ^ 3);
    let mut plan = Plan::draw_further(4 * ONE_SEED_IN, &mut rng, |plan| plan.setup.machines >= 3)?;
    plan.setup.format = Format::OLDEST_SERVED;
    Some((Plan { theme: Theme::Loss, length: LENGTH, ..plan }, rng))
}

/// Destroys a majority, has the operator recover from that, and brings back the machines that were only stopped.
pub fn stage(
    plan: &Plan,
    world: &mut World,
    workload: &mut Workload,
    rng: &mut Rng,
) -> Result<(), Violation> {
    world.await_groups()?;
    let mut disaster =
        Disaster { world, workload, rng, dead: Vec::new(), has_drains: plan.upkeep, has_wiped: false };
    let imaged = pick(&disaster.living(), disaster.rng);
    disaster.world.inject(Fault::Backup(imaged))?;
    disaster.run_for(&[100, 500])?;
    disaster.strike()?;
    for _ in 0..pick(&[0, 0, 1, 2], disaster.rng) {
        disaster.botch_a_run()?;
    }
    disaster.follow_advice()?;
    // A fork may have ended although its command was interrupted.
    disaster.world.remove_leave_flags();
    disaster.demand_service()?;
    if disaster.rng.bool() && disaster.can_spare(imaged) {
        disaster.roll_back_beside_the_dead(imaged)?;
    }
    disaster.bring_back_the_dead()?;
    disaster.world.drain_the_departed()?;
    if disaster.has_wiped { Ok(()) } else { world.check_nothing_destroyed() }
}

struct Disaster<'a> {
    world: &'a mut World,
    workload: &'a mut Workload,
    rng: &'a mut Rng,
    /// The machines that are stopped, and stay so until the recovery is over.
    dead: Vec<MachineId>,
    /// Whether a drain is begun just before each loss.
    has_drains: bool,
    /// Whether a disk has been emptied, which may have been the last to hold some write.
    has_wiped: bool,
}

impl Disaster<'_> {
    fn run_for(&mut self, options_ms: &[u64]) -> Result<(), Violation> {
        self.workload.run_for(millis(options_ms, self.rng), self.world)
    }

    fn living(&self) -> Vec<MachineId> {
        self.world.machines().into_iter().filter(|machine| !self.dead.contains(machine)).collect()
    }

    /// Takes a majority, or every member, from the home of some node or of the roster. Often the member that is
    /// spared has been away for a while, and so has missed handoffs.
    fn strike(&mut self) -> Result<(), Violation> {
        if self.has_drains {
            let [via, subject] =
                [self.living(), self.world.machines()].map(|machines| pick(&machines, self.rng));
            self.world.tell(via, &AdminRequest::Drain(subject));
            self.run_for(&[10, 40, 150])?;
        }
        self.world.check_tree()?;
        let role = self.rng.u8(..6);
        let homes = self.world.nodes().filter(|node| match role {
            0 => node.is_root,
            1 => node.fact.level > Level::LEAF,
            _ => role < 5,
        });
        let home = self.rng.choice(homes.map(|node| node.fact.group).collect::<Vec<_>>());
        let group = home.unwrap_or(self.world.roster().home());
        let mut victims = self.world.roster().members_of(group).to_vec();
        self.rng.shuffle(&mut victims);
        let spared = victims.split_off(
            if self.rng.u8(..4) == 0 { victims.len() } else { victims.len() / 2 + 1 }.min(victims.len()),
        );
        self.world.remark(format_args!("group {group} loses {victims:?}"));
        if self.rng.bool() {
            spared.iter().try_for_each(|&laggard| self.world.inject(Fault::Crash(laggard, Crash::Kill)))?;
            self.run_for(&[50, 400])?;
        }
        let share_wiped = pick(&[0.0, 0.5, 1.0], self.rng);
        for victim in victims {
            // An empty disk gets the roster from another machine. With none left, there is no cluster to recover. A drained
            // machine may run on for the sake of a replica, but it is no member.
            let shards = self.world.shards_of(victim);
            let is_no_help = |&other: &MachineId| {
                shards.contains(&other) || self.world.roster().has_removed_machine(other)
            };
            if self.living().contains(&victim) && self.living().iter().all(is_no_help) {
                continue;
            }
            self.world.inject(Fault::CrashNode(victim, pick(&CRASHES, self.rng)))?;
            if self.rng.f64() < share_wiped {
                self.world.inject(Fault::Injure(victim, Injury::Wipe))?;
                self.has_wiped = true;
            } else if !self.dead.contains(&victim) {
                self.dead.extend(shards);
            }
        }
        if self.rng.u8(..4) == 0 {
            self.world.inject(Fault::Join)?;
        }
        self.restart_the_living()
    }

    fn restart_the_living(&mut self) -> Result<(), Violation> {
        self.living().into_iter().try_for_each(|machine| self.world.inject(Fault::Restart(machine)))
    }

    /// Begins what `status` advises, and lets something go wrong in the middle of it.
    fn botch_a_run(&mut self) -> Result<(), Violation> {
        self.workload.run_for(LOOK_AFTER, self.world)?;
        let census = self.workload.status(self.world)?;
        if !self.begin_what_is_advised(&census)? {
            return Ok(());
        }
        let (moment, strike) = (self.rng.choice(MOMENTS).expect("there are some"), pick(&CRASHES, self.rng));
        self.world.inject(Fault::Ambush {
            moment,
            strike: Strike::Crash(strike),
            cuts_short: self.rng.bool(),
        })?;
        self.run_for(&[5, 20, 100, 400, 800, 1500])?;
        match self.rng.u8(..4) {
            0 => self.strike()?,
            1 => self.world.inject(Fault::Crash(pick(&self.living(), self.rng), pick(&CRASHES, self.rng)))?,
            _ => {}
        }
        self.world.interrupt_recovery();
        self.world.call_off_ambushes();
        self.restart_the_living()
    }

    /// Returns whether `status` gives any command.
    fn begin_what_is_advised(&mut self, census: &Census) -> Result<bool, Violation> {
        let mut has_command = false;
        for advice in advice(census) {
            match advice {
                Advice::Vouch { machines } => {
                    machines.into_iter().for_each(|machine| self.world.tell(machine, &AdminRequest::Vouch));
                }
                Advice::AcceptLoss { groups, machines, waivers } => {
                    self.world.begin_recovery_with(&groups, &machines, waivers)
                }
                Advice::Fork { machines, waivers, .. } => {
                    let spares = if machines.len() < 3 { pick(&[0, 1, 2, 2], self.rng) } else { 0 };
                    self.world.begin_fork(&machines, spares, waivers)?
                }
                Advice::Restart { .. } | Advice::Delete(_) | Advice::NameCluster { .. } => continue,
            }
            has_command = true;
        }
        Ok(has_command)
    }

    /// Runs every command that `status` gives, until it gives none and every group serves.
    fn follow_advice(&mut self) -> Result<(), Violation> {
        let mut awaits_only_unborn_groups = false;
        for _ in 0..CALM_LOOKS {
            self.workload.run_for(LOOK_AFTER, self.world)?;
            let census = self.workload.status(self.world)?;
            let has_command = self.begin_what_is_advised(&census)?;
            if !has_command && census.is_serving() {
                return Ok(());
            }
            awaits_only_unborn_groups = !has_command
                && census
                    .groups()
                    .iter()
                    .all(|group| group.leader().is_some() || group.entry.stage == Stage::Unborn);
            self.workload.await_recovery(self.world)?;
        }
        if awaits_only_unborn_groups {
            // Such a group has no keys, and the roster gives it up by itself, but only after this time.
            self.workload.run_for(self.world.setup().limits.stillborn_after, self.world)?;
            let census = self.workload.status(self.world)?;
            if !self.begin_what_is_advised(&census)? && census.is_serving() {
                return Ok(());
            }
        }
        let problems = problems(&self.workload.status(self.world)?).join(" ");
        Err(Broken::Progress.by(format!("following the advice does not help: {problems}")))
    }

    /// With the dead machines still away, every key must be served.
    fn demand_service(&mut self) -> Result<(), Violation> {
        self.run_for(&[300, 800])?;
        self.world.read_back(self.rng.bool()).map(drop)
    }

    /// Restores an image of one survivor from before the recovery, and starts it with the dead where they reach no other
    /// machine. Clients reach both sides, so a retired group that served again would show in their history.
    fn roll_back_beside_the_dead(&mut self, survivor: MachineId) -> Result<(), Violation> {
        self.world.inject(Fault::Crash(survivor, Crash::PowerCut))?;
        self.world.inject(Fault::Injure(survivor, Injury::RestoreWithWatermark))?;
        self.has_wiped = true;
        self.dead.push(survivor);
        let sides = [self.dead.clone(), self.living()];
        let [old, new] = sides.map(|side| side.into_iter().map(Party::Machine).collect());
        self.world.inject(Fault::Cut(old, new))?;
        self.dead.clone().into_iter().try_for_each(|machine| self.world.inject(Fault::Restart(machine)))?;
        self.run_for(&[2000])?;
        for machine in self.dead.clone() {
            let client = self.world.add_client(ClientKind::Simple(machine));
            self.world.call(client, Op::Scan(Scan::of(&Fences::all())), LOOK_AFTER)?;
        }
        self.world.inject(Fault::Reconnect)
    }

    /// Says whether the machine's groups can bear its going back: each has all its members, proven.
    fn can_spare(&self, machine: MachineId) -> bool {
        let (roster, living) = (self.world.roster(), self.living());
        let is_sound = |member| living.contains(&member) && self.world.has_recovered(member);
        let mut seats =
            roster.groups.values().filter(|entry| entry.holders().any(|holder| holder == machine));
        is_sound(machine)
            && seats.all(|entry| entry.members.len() >= REPLICAS && entry.holders().all(is_sound))
    }

    /// They all return together. Those of the old cluster then run beside the new one for a while, and are replaced.
    fn bring_back_the_dead(&mut self) -> Result<(), Violation> {
        self.dead.clone().into_iter().try_for_each(|machine| self.world.inject(Fault::Restart(machine)))?;
        if !self.world.left_behind().is_empty() {
            self.run_for(&[300, 1500])?;
            self.world.replace_left_behind()?;
            self.has_wiped = true;
        }
        while let Some(machine) = self.dead.pop() {
            let roster = self.world.roster().clone();
            let has_heard = |world: &World| {
                world.machine(machine).is_none_or(Machine::stands_aside)
                    || world.has_caught_up_with(machine, &roster)
            };
            if !self.workload.run_until(20 * LOOK_AFTER, self.world, has_heard)? {
                return Err(Broken::Progress.by(format!("{machine} does not hear of the recovery")));
            }
            if self.world.machine(machine).is_some_and(Machine::stands_aside) {
                if !roster.has_overlooked_machine(machine) {
                    return Err(
                        Broken::Progress.by(format!("{machine} stands aside, and was not overlooked"))
                    );
                }
                self.world.discard_rival_history(machine)?;
                self.has_wiped = true;
                self.run_for(&[1000])?;
            }
        }
        self.run_for(&[100, 500])?;
        self.save_remains()
    }

    /// A machine that was drained meanwhile takes a moment to report what it keeps.
    fn save_remains(&mut self) -> Result<(), Violation> {
        for _ in 0..CALM_LOOKS {
            let keeps =
                |machine| self.world.machine(machine).is_some_and(|up| !up.status().unsalvaged.is_empty());
            if !self.world.machines().into_iter().any(keeps) {
                return Ok(());
            }
            self.world.save_remains()?;
            self.workload.run_for(LOOK_AFTER, self.world)?;
        }
        Err(Broken::Status.by("an unsalvaged replica is not reported"))
    }
}
