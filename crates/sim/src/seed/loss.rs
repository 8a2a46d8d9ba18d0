//! Rule 11: a further cluster for some seeds, in which groups lose their majority and an operator accepts the loss.
//!
//! Clients and moves go on throughout. The operator does what `status` advises, and is interrupted by crashes and by
//! further losses. Afterwards every promise is demanded again: first while the dead machines are still away, and then
//! when they have returned with their disks.

use std::time::Duration;

use enumset::{EnumSet, enum_set};
use fastrand::Rng;
use rightlink_census::Census;
use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::Stage;
use rightlink_protocol::{Machine, MachineId, Moment};
use rightlink_tree::Level;

use super::{CRASHES, Plan, Theme, Workload, millis, pick};
use crate::world::{Crash, Fault, Injury, Strike, World};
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
/// Far more than a run takes, so that missing it means being stuck.
const LONGEST_RUN: Duration = Duration::from_secs(120);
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
    disaster.run_for(&[100, 500])?;
    disaster.strike()?;
    for _ in 0..pick(&[0, 0, 1, 2], disaster.rng) {
        disaster.botch_a_run()?;
    }
    disaster.follow_advice()?;
    disaster.demand_service()?;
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
            let is_no_help =
                |&other: &MachineId| other == victim || self.world.roster().has_removed_machine(other);
            if self.living().contains(&victim) && self.living().iter().all(is_no_help) {
                continue;
            }
            self.world.inject(Fault::Crash(victim, pick(&CRASHES, self.rng)))?;
            if self.rng.f64() < share_wiped {
                self.world.inject(Fault::Injure(victim, Injury::Wipe))?;
                self.has_wiped = true;
            } else if !self.dead.contains(&victim) {
                self.dead.push(victim);
            }
        }
        if self.living().len() < 2 || self.rng.u8(..4) == 0 {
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
                Advice::VouchForRoster { machine } => self.world.tell(machine, &AdminRequest::VouchForRoster),
                Advice::AcceptLoss { groups, machines, waivers } => {
                    self.world.begin_recovery_with(&groups, &machines, waivers)
                }
                Advice::AddMachine => self.world.inject(Fault::Join)?,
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
            if !self.workload.run_until(LONGEST_RUN, self.world, |world| !world.is_recovering())? {
                return Err(Broken::Progress.by("a recovery neither ends nor gives up"));
            }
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

    /// They return one at a time, as the command tells the operator. Together they might be an old majority.
    fn bring_back_the_dead(&mut self) -> Result<(), Violation> {
        while let Some(machine) = self.dead.pop() {
            self.world.inject(Fault::Restart(machine))?;
            let roster = self.world.roster().clone();
            let has_heard = |world: &World| {
                world.machine(machine).is_none_or(Machine::stands_aside)
                    || world.has_caught_up_with(machine, &roster)
            };
            if !self.workload.run_until(20 * LOOK_AFTER, self.world, has_heard)? {
                return Err(Broken::Progress.by(format!("{machine} does not hear of the recovery")));
            }
            if self.world.machine(machine).is_some_and(Machine::stands_aside) {
                let is_rival = |up: &Machine| up.roster().is_rival_of(roster.edition, roster.lineage());
                if !roster.has_overlooked_machine(machine)
                    && !self.world.machine(machine).is_some_and(is_rival)
                {
                    return Err(Broken::Progress.by(format!("{machine} stands aside, and is no rival")));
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
