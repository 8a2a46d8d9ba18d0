//! Balance. Each leader decides for itself what to give away, from the loads that gossip brings.
//!
//! Old leaves stay where they were written, if they can. What moves first is an *edge*: the range that a
//! depot's keys are about to reach, and with it go the depot's future writes and most of its reads. Only
//! a group that stays too busy or too full for all that hands over its lead, or copies runs of older leaves.

mod ahead;
mod deal;
mod heat;
mod interior;
mod plan;
mod runs;
mod scatter;

use std::time::Duration;

use rightlink_tree::{GroupId, Level, Point};

use self::deal::Dealer;
use self::heat::{Heat, HeatMap};
use self::interior::Tour;
use self::plan::Planner;
pub use self::scatter::Scatterer;
use super::Core;
use crate::Time;
use crate::admin::Chore;
use crate::env::Env;
use crate::load::{Bid, Load, Reason, Scale};
use crate::ops::handoff::{Giver, Run};
use crate::ops::{Command, Proposals};
use crate::roster::is_roster_group;
use crate::state::{GroupState, Nodes};

/// How far one window moves the rate that is reported.
const SMOOTHING: f32 = 0.25;
/// A group that is busier for no more windows than this may only be catching up after a stall.
const BURST: u32 = 3;
/// For how many windows a group is too busy, with no spot to give, before it looks for other relief. Until
/// then the cause may be the reads that trail behind an edge which has left.
const PATIENCE: u32 = 10;
/// For how many more it tries to hand over its lead, before it copies leaves.
const LEAD_FIRST: u32 = 2;
/// Copying leaves is not worth it for less than this share of the machine's requests.
const WARM_SHARE: f32 = 0.2;
/// What a group takes in one window, however many offer.
const INTAKE_BYTES: f32 = (2 << 20) as f32;
/// A heavy edge stays for so many windows, however soon it fills a machine or seems to busy it. Each move misleads all
/// its clients.
const SHORTEST_STAY: u32 = 40;
/// A machine whose syncs take this long gives one cold run a second, and the rest grows with the square.
const SLUGGISH_SYNC: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_secs(60);

pub type Offer = (Run, GroupId, Bid);

pub struct Balancer {
    window_began: Time,
    heat: Heat,
    dealer: Dealer,
    tour: Tour,
    /// Chosen, and waiting for their cut or their pages.
    preparing: Vec<Offer>,
    /// Made in this window.
    offered: Vec<Offer>,
    intake_bytes: f32,
    /// For how many windows it has been busier than some other group, and for how many with no spot to give.
    busier_for: u32,
    stuck_for: u32,
    /// For how many it has given no edge.
    settled_for: u32,
    keeps_edge_until: Time,
    gave_cold_at: Time,
}

impl Balancer {
    pub fn new(now: Time) -> Balancer {
        Balancer {
            window_began: now,
            heat: Heat::new(),
            dealer: Dealer::default(),
            tour: Tour::new(),
            preparing: Vec::new(),
            offered: Vec::new(),
            intake_bytes: 0.0,
            busier_for: 0,
            stuck_for: 0,
            settled_for: 0,
            keeps_edge_until: now,
            gave_cold_at: now,
        }
    }

    #[inline]
    pub fn count(&mut self, point: Point<'_>, is_write: bool, nodes: &Nodes, env: &mut Env) {
        if self.heat.count()
            && let Some(leaf) = nodes.serving(Level::LEAF, point)
        {
            self.heat.sample(point, leaf.fences(), is_write, &mut env.rng);
        }
    }

    pub fn poll(&mut self, nodes: &Nodes, giver: &mut Giver, env: &mut Env) {
        self.dealer.poll(self.heat.requests(), nodes, giver, env);
    }

    /// Whether only another leader, or copying, can relieve this one. A new leader costs less.
    pub fn is_stuck(&self) -> bool {
        self.stuck_for > PATIENCE
    }

    pub fn accepts(&mut self, bid: &Bid, group: GroupId, env: &mut Env) -> bool {
        let scale = Scale::new(&env.loads, &env.roster.settings);
        let has_room = bid.bytes == 0.0 || self.intake_bytes + bid.bytes <= INTAKE_BYTES;
        let accepts = has_room && env.loads.get(group).is_some_and(|own| scale.favours(bid, &own));
        if accepts {
            self.intake_bytes += bid.bytes;
            if bid.bytes == 0.0 && scale.is_heavy(bid.rate) {
                self.keeps_edge_until = env.now + SHORTEST_STAY * env.limits.balance_window;
            }
            env.loads.shift(group, bid.rate, bid.bytes);
        }
        accepts
    }

    /// Returns the offers to make now. `is_open` says that the group could take nodes itself.
    pub fn tick(
        &mut self,
        is_open: bool,
        proposals: &mut Proposals,
        core: &mut Core,
        env: &mut Env,
    ) -> Vec<Offer> {
        let (elapsed, window) = (env.now - self.window_began, env.limits.balance_window);
        if elapsed >= window && !is_roster_group(core.state.group()) {
            (self.window_began, self.intake_bytes) = (env.now, 0.0);
            self.take_back_refused(&core.state.nodes, env);
            report(self.heat.end_window(elapsed), is_open, core, env);
            if env.is_held(Chore::Moves) || env.is_held(Chore::Balance) || env.log.is_swamped(env.now) {
                self.stuck_for = 0;
            } else if core.state.ledger.handoffs.outgoing().is_empty() {
                self.preparing = self.plan(&core.state, env);
                let uncut = self.preparing.iter().filter(|(run, ..)| needs_cut(run, &core.state.nodes));
                uncut.for_each(|(run, ..)| proposals.push(&Command::Cut(run.fences.low.clone())));
            }
        }
        self.take_prepared(&mut core.state.nodes, env)
    }

    /// A run is out of service from when it is let go, so it must not have to wait for the disk then.
    fn take_prepared(&mut self, nodes: &mut Nodes, env: &mut Env) -> Vec<Offer> {
        // A cache that cannot hold all of it at once gets no more than half of a window to try.
        let is_due = env.now - self.window_began >= env.limits.balance_window / 2;
        let is_prepared = |(run, ..): &mut Offer| !needs_cut(run, nodes) && (run.load(nodes, env) || is_due);
        let prepared: Vec<Offer> = self.preparing.extract_if(.., is_prepared).collect();
        self.offered.extend(prepared.iter().cloned());
        prepared
    }

    /// What was offered was counted as gone.
    fn take_back_refused(&mut self, nodes: &Nodes, env: &mut Env) {
        for (run, _, bid) in self.offered.drain(..).chain(self.preparing.drain(..)) {
            if nodes.serves(run.level, run.fences.top()) {
                env.loads.shift(nodes.group(), bid.rate, 0.0);
            }
        }
    }

    fn plan(&mut self, state: &GroupState, env: &mut Env) -> Vec<Offer> {
        let (scale, window) = (Scale::new(&env.loads, &env.roster.settings), env.limits.balance_window);
        let own = env.loads.get(state.group()).expect("just reported");
        let may_give_cold = env.now - self.gave_cold_at >= rest(scale.relative_fullness(&own), env);
        let may_give_edge = env.now >= self.keeps_edge_until;
        let mut planner = Planner { state, env, scale, offers: Vec::new() };
        let [busier, filled, fuller] =
            [Reason::Busier, Reason::Filled, Reason::Fuller].map(|reason| planner.has_cause(reason));
        let lopsided = planner.is_lopsided();
        let heat = if busier || filled || fuller {
            self.heat.map(&own, window, lopsided, &state.nodes)
        } else {
            HeatMap::default()
        };

        self.busier_for = if busier { self.busier_for.saturating_add(1) } else { 0 };
        let gave_heavy_edge = may_give_edge && planner.give_heavy_edge(&heat);
        if !gave_heavy_edge && (self.busier_for > BURST || lopsided) {
            planner.give_spots(&heat, self.settled_for <= PATIENCE, may_give_edge);
        }
        let gave_edge = planner.offers.iter().any(|(run, ..)| heat.has_edge_at(&run.fences.high));
        self.settled_for = if gave_edge { 0 } else { self.settled_for.saturating_add(1) };
        let is_warm = heat.diffuse_rate() >= planner.env.limits.warm_rate.max(WARM_SHARE * own.burden.rate);
        let is_stuck = busier && is_warm && planner.offers.is_empty();
        self.stuck_for = if is_stuck { self.stuck_for.saturating_add(1) } else { 0 };
        if self.stuck_for > PATIENCE + LEAD_FIRST {
            planner.give_warm_run(&heat);
        }
        if fuller && may_give_cold && planner.offers.is_empty() {
            self.gave_cold_at = planner.env.now;
            planner.give_cold_run(&heat);
        }
        for (run, receiver) in self.tour.look(&state.nodes) {
            planner.give_interior(run, receiver);
        }
        planner.offers
    }
}

/// How long to wait between cold runs. They are in no hurry, and clients' writes queue behind them on the disks.
/// But even one disk that all machines shared could bear a run for each sync, so a small cluster hardly waits. The
/// fullest machines wait least.
fn rest(relative_fullness: f32, env: &Env) -> Duration {
    let sync_time = env.log.sync_time(env.now).min(LONGEST_REST);
    let by_slowness = Duration::from_secs_f32(sync_time.div_duration_f32(SLUGGISH_SYNC).powi(2));
    by_slowness
        .min(sync_time * env.roster.machines.len() as u32)
        .min(LONGEST_REST)
        .div_f32(relative_fullness.max(1.0))
}

/// Enters the group's load among the known ones, from where gossip takes it.
fn report(measured: f32, is_open: bool, core: &Core, env: &mut Env) {
    let group = core.state.group();
    let rate = env.loads.get(group).map_or(measured, |last| last.rate + SMOOTHING * (measured - last.rate));
    let members = env.roster.members_of(group).iter().filter_map(|&member| core.burden_of(member, env));
    let (count, bytes) = members.fold((0, 0.0), |(count, bytes), burden| (count + 1, bytes + burden.bytes));
    let fullness = if count == 0 { env.gauge.burden.bytes } else { bytes / count as f32 };
    let (burden, stamp) = (env.gauge.burden, env.clock.read(env.now));
    let load = Load { group, leader: env.me, rate, burden, fullness, is_open, stamp };
    env.loads.put(load);
    env.gauge.burden.rate = env.loads.rate_of(env.me);
    env.loads.put(Load { burden: env.gauge.burden, ..load });
}

fn needs_cut(run: &Run, nodes: &Nodes) -> bool {
    nodes
        .serving(run.level, Point::At(&run.fences.low))
        .is_some_and(|node| node.fences().low != run.fences.low)
}
