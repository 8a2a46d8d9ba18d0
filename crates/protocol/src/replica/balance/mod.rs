//! Balance. Each leader decides for itself what to give away, from the loads that gossip brings.
//!
//! Old leaves stay where they were written, if they can. What moves is a *right edge*, or *edge* for short: the range
//! that a depot's keys are about to reach. With it go the depot's future writes and most of its reads.
//! [`crate::cluster::load::Placement`] says which leaders should have the edges. Only a group that stays too busy or too full for
//! all that hands over its lead, or copies runs of older leaves.

mod ahead;
mod deal;
mod heat;
mod interior;
mod plan;
mod runs;
mod scatter;
mod tenure;
mod transit;
mod trickle;

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level, Point};

use self::deal::Dealer;
use self::heat::{Heat, HeatMap};
use self::interior::Tour;
use self::plan::{Offer, Planner};
use self::scatter::BulkRanges;
pub use self::scatter::Scatterer;
use self::tenure::Tenure;
use self::transit::{ArrivingEdges, LeavingEdges};
use self::trickle::Trickle;
use super::Core;
use crate::Time;
use crate::admin::Chore;
use crate::base::condition::Condition;
use crate::cluster::load::{Departure, NEGLIGIBLE, Placement, Scale};
use crate::env::Env;
use crate::message::leaves::Run;
use crate::message::load::{Load, MoveProposal, Reason};
use crate::ops::tree::handoff::Giver;
use crate::ops::{Command, Proposals};
use crate::roster::is_roster_group;
use crate::state::{GroupState, Nodes};

/// How far one window moves the rate that is reported.
const SMOOTHING: f32 = 0.25;
/// A group that is overloaded for no more windows than this may only be catching up after a stall.
const BURST: u32 = 3;
/// A machine is flooded if it is under this many times the most strain, and so many times that of another. No burst
/// does that, and every moment of waiting adds to a queue.
const FLOODED: f32 = 2.0;
const LOPSIDED: f32 = 4.0;
/// For how many windows a group is too busy, with no spot to give, before it looks for other relief. Until
/// then the cause may be the reads that trail behind an edge which has left.
const PATIENCE: u32 = 10;
/// For how many more it tries to hand over its lead, before it copies leaves.
const LEAD_FIRST: u32 = 2;
/// Copying leaves is not worth it for less than this share of the machine's requests.
const WARM_SHARE: f32 = 0.2;
/// A group with this share of the batch rate would gain little by being gathered.
const WELL_BATCHED: f32 = 0.5;
/// What a group takes in one window, however many offer.
const INTAKE_BYTES: f32 = (2 << 20) as f32;
/// An offer that is declined gets no answer. It is given up after so many windows.
const OFFER_WINDOWS: u32 = 4;
/// A machine whose syncs take this long gives one cold run a second, and the rest grows with the square.
const SLUGGISH_SYNC: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_secs(60);

/// An offer from when it is planned until its run has left, or it is given up.
struct Pending {
    offer: Offer,
    planned_at: Time,
    /// False while it waits for its cut or its pages.
    is_made: bool,
}

/// One leader's part in balancing.
pub struct Balancer {
    window_began: Time,
    heat: Heat,
    trickle: Trickle,
    dealer: Dealer,
    tour: Tour,
    tenure: Tenure,
    leaving: LeavingEdges,
    bulk_ranges: BulkRanges,
    pending: Vec<Pending>,
    intake_bytes: f32,
    arriving: ArrivingEdges,
    /// For how many windows it has been overloaded while another group could help, and for how many with no spot to give.
    overloaded_for: u32,
    stuck_for: u32,
    /// When it last gave cold data. A new leader first waits until its samples show which leaves are not cold.
    gave_cold_at: Time,
}

impl Balancer {
    pub fn new(env: &Env) -> Balancer {
        let now = env.now;
        Balancer {
            window_began: now,
            heat: Heat::new(),
            trickle: Trickle::default(),
            dealer: Dealer::default(),
            tour: Tour::new(),
            tenure: Tenure::new(now),
            leaving: LeavingEdges::default(),
            bulk_ranges: BulkRanges::default(),
            pending: Vec::new(),
            intake_bytes: 0.0,
            arriving: ArrivingEdges::default(),
            overloaded_for: 0,
            stuck_for: 0,
            gave_cold_at: now + PATIENCE * env.limits.balance_window,
        }
    }

    /// Counts a client's request, and now and then notes where it landed.
    #[inline]
    pub fn count(&mut self, point: Point<'_>, is_write: bool, nodes: &Nodes, env: &mut Env) {
        if !self.leaving.is_following(point, is_write, env.now)
            && self.heat.count(&mut env.rng)
            && !(is_write && self.bulk_ranges.note_write(point, env.now))
            && let Some(leaf) = nodes.serving(Level::LEAF, point)
        {
            self.heat.sample(point, leaf.fences(), is_write);
        }
    }

    /// Returns the range that a client which asks for `point` will soon need, and its group.
    #[inline]
    pub fn coming_range(&self, point: Point<'_>, now: Time) -> Option<(&Fences, GroupId)> {
        self.leaving.coming_range(point, now)
    }

    /// Leaves the writes to `keys` where they are, for as long as a bulk load goes on there.
    pub fn expect_bulk_load(&mut self, keys: &Fences, now: Time) {
        self.bulk_ranges.add(keys, now);
    }

    pub fn poll(&mut self, nodes: &Nodes, giver: &mut Giver, env: &mut Env) {
        self.dealer.poll(self.heat.requests(), nodes, giver, env);
    }

    /// Whether only another leader, or copying, can relieve this one. A new leader costs less.
    pub fn is_stuck(&self) -> bool {
        self.stuck_for > PATIENCE
    }

    /// Decides whether to take `run`, and if so counts it as taken.
    pub fn accepts(&mut self, run: &Run, bid: &MoveProposal, group: GroupId, env: &mut Env) -> bool {
        if bid.reason == Reason::Scatter {
            self.expect_bulk_load(&run.fences, env.now);
            return true;
        }
        // A machine with a backlog has no room for more, whatever its rate says.
        if bid.reason == Reason::Gather && env.load.gauge.has_backlog(env.now) {
            return false;
        }
        let Some(own) = env.load.loads.get(group) else { return false };
        let scale = Scale::new(&env.load.loads, &env.roster, &env.limits);
        let has_room = bid.bytes == 0.0 || self.intake_bytes + bid.bytes <= INTAKE_BYTES;
        let own = Load { takes_edges: own.takes_edges && self.tenure.takes_edges(env), ..own };
        let is_favoured = Placement::new(&env.load.loads, &env.roster, &scale).favours(bid, &own);
        if !has_room || !(is_favoured || self.tenure.continues_move(bid)) {
            return false;
        }
        if bid.is_for_spot() {
            if !own.has_edges && bid.reason != Reason::Gather {
                env.load.gauge.inherit(&bid.giver.burden, &env.limits);
            }
            env.load.gauge.expect_edge();
            self.tenure.take(bid, env);
            self.arriving.add(bid.rate, env.now);
        }
        self.trickle.shift(bid.trickle(), env.now);
        self.intake_bytes += bid.bytes;
        env.load.loads.promise(group, bid);
        true
    }

    /// Reports the group's load and plans, once in each window, and makes the offers that are ready. `is_open` says
    /// that the group could take nodes itself.
    pub fn tick(
        &mut self,
        is_open: bool,
        giver: &mut Giver,
        proposals: &mut Proposals,
        core: &mut Core,
        env: &mut Env,
    ) {
        self.settle_offers(&core.state.nodes, env);
        let elapsed = env.now - self.window_began;
        if elapsed >= env.limits.balance_window && !is_roster_group(core.state.group()) {
            (self.window_began, self.intake_bytes) = (env.now, 0.0);
            self.leaving.expire(env.now);
            self.bulk_ranges.expire(env.now);
            self.report(elapsed, is_open, core, env);
            if env.is_held(Chore::Moves) || env.is_held(Chore::Balance) {
                self.stuck_for = 0;
            } else if core.state.ledger.handoffs.outgoing().is_empty() {
                for offer in self.plan(&core.state, env) {
                    if needs_cut(&offer.run, &core.state.nodes) {
                        proposals.push(&Command::Cut(offer.run.fences.low.clone()));
                    }
                    self.pending.push(Pending { offer, planned_at: env.now, is_made: false });
                }
            }
        }
        self.make_offers(giver, &mut core.state.nodes, env);
    }

    /// A run is out of service from when it is let go, so it must not have to wait for the disk then.
    fn make_offers(&mut self, giver: &mut Giver, nodes: &mut Nodes, env: &mut Env) {
        for Pending { offer, planned_at, is_made } in
            self.pending.iter_mut().filter(|pending| !pending.is_made)
        {
            // A cache that cannot hold all of it at once gets no more than half of a window to try.
            let is_due = env.now - *planned_at >= env.limits.balance_window / 2;
            if !needs_cut(&offer.run, nodes) && (offer.run.load(nodes, env) || is_due) {
                *is_made = giver.offer(offer.run.clone(), offer.receiver, Some(offer.bid), nodes, env);
            }
        }
    }

    /// Acts on the offers whose runs have left, and takes back those that have had no answer.
    fn settle_offers(&mut self, nodes: &Nodes, env: &mut Env) {
        let window = env.limits.balance_window;
        self.pending.retain(|Pending { offer: Offer { run, receiver, bid, spot }, planned_at, .. }| {
            if nodes.serves(run.level, run.fences.top()) {
                let is_awaited =
                    env.now - *planned_at < if spot.is_some() { OFFER_WINDOWS * window } else { window };
                if !is_awaited {
                    env.load.loads.shift(nodes.group(), bid.rate, 0.0);
                }
                return is_awaited;
            }
            self.trickle.shift(-bid.trickle(), env.now);
            if let Some(spot) = spot {
                self.leaving.add(spot, &run.fences, *receiver, env.now, window);
            }
            // The last few edges are gathered like any others, so that they do not keep the move open.
            let rate_left = env.load.loads.get(nodes.group()).map_or(0.0, |own| own.rate);
            if bid.reason == Reason::MoveOn && rate_left > NEGLIGIBLE * env.limits.batch_rate {
                self.tenure.move_to(*receiver, env);
            }
            false
        });
    }

    /// Ends a window, and enters the group's load among the known ones, from where gossip takes it. The rate leaves out
    /// what has been offered to others, and includes what has been promised to them.
    fn report(&mut self, elapsed: Duration, is_open: bool, core: &Core, env: &mut Env) {
        let group = core.state.group();
        let offered: f32 = self.pending.iter().map(|pending| pending.offer.bid.rate).sum();
        let promised = self.arriving.rate_to_come(env.now, env.limits.balance_window);
        let measured = (self.heat.end_window(elapsed) - offered).max(0.0) + promised;
        let rate =
            env.load.loads.get(group).map_or(measured, |last| last.rate + SMOOTHING * (measured - last.rate));

        let members = env.roster.members_of(group);
        let burdens = members.iter().filter_map(|&member| core.burden_of(member, env));
        let bytes: Vec<f32> = burdens.map(|burden| burden.bytes).collect();
        let fullest = bytes.iter().copied().fold(env.load.gauge.burden.bytes, f32::max);
        let fullness =
            if bytes.is_empty() { fullest } else { bytes.iter().sum::<f32>() / bytes.len() as f32 };

        let is_fit = |&member: &_| match core.mates.live(member, env) {
            _ if member == env.me => env.health.is_fit(env.now),
            mate => mate.is_some_and(|mate| mate.condition < Condition::Faulty),
        };
        let has_edges = !self.arriving.is_empty() || self.heat.has_edges(&core.state.nodes);
        let old_reads = if has_edges { self.heat.old_reads(env.limits.balance_window) } else { 0.0 };
        let is_sound = members.iter().all(is_fit);
        let edge_rate = if has_edges { rate - old_reads } else { 0.0 };
        let is_quiet = edge_rate.max(self.heat.write_rate(env.limits.balance_window)) < env.limits.warm_rate;
        self.trickle.end_window(self.heat.last_writes(), is_quiet, env.now);
        // A backlog fills the batches, however few requests the machine gets through.
        let is_well_batched = env.load.gauge.has_backlog(env.now)
            || rate * env.load.gauge.burden.handicap >= WELL_BATCHED * env.limits.batch_rate;
        if !self.bulk_ranges.is_empty() {
            self.tenure.forget_peak(env);
        } else if has_edges && is_well_batched {
            self.tenure.note_peak(env);
        }
        self.tenure.end_window(has_edges, is_sound, env);
        // A group that lacks a member still takes edges if no group is better off, as in a cluster of three.
        let is_eligible = is_sound || env.load.loads.iter().all(|load| !load.is_sound || load.group == group);
        let takes_edges =
            is_open && is_eligible && env.health.is_fit(env.now) && self.tenure.takes_edges(env);

        let (leader, burden, stamp) = (env.me, env.load.gauge.burden, env.clock.read(env.now));
        let load = Load {
            group,
            leader,
            rate,
            old_reads,
            trickle: self.trickle.rate(env.now),
            is_quiet,
            has_edges,
            burden,
            bytes: core.state.nodes.total().bytes as f32,
            metadata_bytes: core.state.nodes.metadata_bytes() as f32,
            fullness,
            fullest,
            is_open,
            is_sound,
            takes_edges,
            stamp,
        };
        env.load.loads.put(load);
        env.load.gauge.burden.rate = env.load.loads.rate_of(env.me);
        env.load.loads.put(Load { burden: env.load.gauge.burden, ..load });
    }

    fn plan(&mut self, state: &GroupState, env: &mut Env) -> Vec<Offer> {
        let scale = Scale::new(&env.load.loads, &env.roster, &env.limits);
        let mut planner = Planner { state, env, scale, offers: Vec::new() };
        let own = planner.own();
        let is_overloaded = own.strain() > planner.env.limits.most_strain();
        // Where all leaders are overloaded, what counts is how long this one has been the busier.
        let is_busier = is_overloaded && planner.has_cause(Reason::Spread);
        self.overloaded_for = if is_busier { self.overloaded_for.saturating_add(1) } else { 0 };
        let stuck_for = std::mem::take(&mut self.stuck_for);

        let is_flooded = own.strain() > FLOODED * planner.env.limits.most_strain()
            && planner
                .env
                .load
                .loads
                .iter()
                .any(|load| load.takes_edges && LOPSIDED * load.strain() < own.strain());
        let is_settled = own.has_edges && self.tenure.is_settled(planner.env) && !self.tenure.is_moving();
        if self.tenure.successor().is_none() && (is_flooded || self.overloaded_for > BURST) {
            self.spread(is_flooded, stuck_for, &mut planner);
        } else if is_settled && !is_overloaded && own.strain() > planner.scale.most_strain() {
            // It bears its load with ease, but has too great a share of the cluster's edges.
            planner.spread_spots(&self.heat_map(false, &planner), self.arriving.busiest_rate());
        }
        if is_settled && planner.offers.is_empty() && planner.should_disperse() {
            planner.disperse_edges(&self.heat_map(false, &planner));
        }
        if is_settled && planner.offers.is_empty() {
            let is_surplus = self.tenure.may_gather(planner.env) && planner.has_cause(Reason::Gather);
            if is_surplus {
                planner.gather_edges(&self.heat_map(false, &planner));
            }
            // A keeper may have some room, and never enough for an edge. A group that lacks a member cannot wait for it.
            if !planner.offers.is_empty() {
                self.tenure.give_way(planner.env);
            } else if self.pending.is_empty()
                && (!is_surplus || !own.is_sound || own.rate > NEGLIGIBLE * planner.scale.batch_rate)
            {
                self.choose_successor(&mut planner);
            }
        }
        if let Some(successor) = self.tenure.successor() {
            planner.move_edges_on(&self.heat_map(false, &planner), successor);
        }
        if own.is_quiet && planner.offers.is_empty() && self.pending.is_empty() && !self.tenure.is_moving() {
            planner.disperse_trickle(&self.trickle);
        }

        // What follows copies data, and so waits for the disk to have time. Gathering is what gives it time.
        if planner.env.storage.log.is_swamped(planner.env.now) {
            return planner.offers;
        }
        let rest = rest(planner.scale.relative_fullness(&own), planner.env);
        if planner.offers.is_empty()
            && planner.env.now >= self.gave_cold_at + rest
            && planner.has_cause(Reason::Fuller)
        {
            self.gave_cold_at = planner.env.now;
            planner.give_cold_run(&self.heat_map(false, &planner));
        }
        for (run, receiver) in self.tour.look(&state.nodes) {
            planner.give_interior(run, receiver);
        }
        planner.offers
    }

    /// Relieves an overloaded leader: of spots, or failing that of its lead, or failing that of runs of leaves.
    fn spread(&mut self, in_a_hurry: bool, stuck_for: u32, planner: &mut Planner<'_>) {
        let heat = self.heat_map(in_a_hurry, planner);
        planner.spread_spots(&heat, self.arriving.busiest_rate());
        let env = &planner.env;
        let is_warm = heat.diffuse_rate() >= env.limits.warm_rate.max(WARM_SHARE * planner.own().burden.rate);
        // An election or a copy adds work, so neither is for a cluster that is short of time everywhere.
        let has_time = !env.storage.log.is_swamped(env.now) && !env.load.loads.is_mostly_congested();
        if is_warm && has_time && planner.offers.is_empty() {
            self.stuck_for = stuck_for.saturating_add(1);
        }
        if self.stuck_for > PATIENCE + LEAD_FIRST {
            planner.give_warm_run(&heat);
        }
    }

    /// Begins to move all the edges on, if there is a cause and a group that would cure it.
    fn choose_successor(&mut self, planner: &mut Planner<'_>) {
        let mut causes = self.tenure.departures(&planner.own(), &planner.scale, planner.env);
        causes.extend((self.overloaded_for > PATIENCE).then_some(Departure::Outgrown));
        if let Some(successor) = causes.into_iter().find_map(|cause| planner.successor(cause)) {
            self.tenure.move_to(successor, planner.env);
        }
    }

    /// Returns where the group's requests land, without the spots that are on offer already.
    fn heat_map(&self, in_a_hurry: bool, planner: &Planner<'_>) -> HeatMap {
        let (mut own, window) = (planner.own(), planner.env.limits.balance_window);
        let offered = || self.pending.iter().map(|pending| &pending.offer).chain(&planner.offers);
        own.rate += offered().map(|offer| offer.bid.rate).sum::<f32>();
        let mut heat = self.heat.map(&own, window, in_a_hurry, &planner.state.nodes);
        let is_offered = |place: &Fences| {
            offered().filter_map(|offer| offer.spot.as_ref()).any(|spot| spot.overlaps(place))
        };
        heat.spots.retain(|spot| {
            !is_offered(&spot.fences)
                && !self.leaving.is_following(spot.fences.top(), spot.is_edge, planner.env.now)
        });
        heat
    }
}

/// How long to wait between cold runs. They are in no hurry, and clients' writes queue behind them on the disks.
/// But even one disk that all machines shared could bear a run for each sync, so a small cluster hardly waits. The
/// fullest machines wait least.
fn rest(relative_fullness: f32, env: &Env) -> Duration {
    let sync_time = env.storage.log.sync_time(env.now).min(LONGEST_REST);
    let by_slowness = Duration::from_secs_f32(sync_time.div_duration_f32(SLUGGISH_SYNC).powi(2));
    by_slowness
        .min(sync_time * env.roster.machines.len() as u32)
        .min(LONGEST_REST)
        .div_f32(relative_fullness.max(1.0))
}

fn needs_cut(run: &Run, nodes: &Nodes) -> bool {
    nodes
        .serving(run.level, Point::At(&run.fences.low))
        .is_some_and(|node| node.fences().low != run.fences.low)
}
