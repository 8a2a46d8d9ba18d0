//! A leader's part in balancing: it reports its group's demand, and carries out the orders of the
//! [planner](crate::cluster::load::planner).
//!
//! Old leaves stay where they were written, if they can. What moves is a *right edge*, or *edge* for short: the range
//! that a depot's keys are about to reach. With it go the depot's future writes and most of its reads. By itself a leader
//! gives away only what has next to no requests: cold data, interior nodes, and the ranges of a bulk load or a young tree.

mod ahead;
mod deal;
mod edges;
mod heat;
mod interior;
mod offers;
mod rate;
mod runs;
mod scatter;
mod transit;

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, High, Key, Level, Point};
use rightlink_wire::Stamp;

use self::deal::Dealer;
use self::heat::{Heat, HeatMap};
use self::interior::Tour;
use self::offers::{Offer, Offers};
use self::rate::RateMeter;
use self::scatter::BulkRanges;
pub use self::scatter::Scatterer;
use self::transit::{ArrivingSpots, LeavingEdges};
use super::Core;
use crate::admin::Chore;
use crate::base::condition::Condition;
use crate::cluster::load::Fullness;
use crate::env::{Context, Env, Network};
use crate::message::Message;
use crate::message::leaves::Run;
use crate::message::load::{Demand, Load, LoadExt, MoveProposal, Order, Orders, Reason, SpotDemand};
use crate::ops::tree::handoff::Giver;
use crate::ops::{Command, Proposals};
use crate::roster::{LIKE_DISKS, is_roster_group};
use crate::state::{GroupState, Nodes};
use crate::{ClientId, MachineId, Time};

/// After so many windows a new leader's samples show which leaves are not cold.
const SAMPLED_WINDOWS: u32 = 10;
/// The first reads of a load are of the records before it, which lie elsewhere. So edges that were placed for a load stay until they
/// have been written for so many windows, unless their leader has a backlog.
const OPENING_WINDOWS: u32 = 10;
/// For so many windows a member that is away may only be restarting. Its group neither takes edges nor is relieved of them.
const RESTART_WINDOWS: u32 = 20;
/// A group is short of room once its machines are fuller than the mean by this share of the disk's free space.
const SHARE_OF_FREE_SPACE: f32 = 0.25;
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
    rate: RateMeter,
    dealer: Dealer,
    tour: Tour,
    leaving: LeavingEdges,
    bulk_ranges: BulkRanges,
    pending: Vec<Pending>,
    intake_bytes: f32,
    arriving: ArrivingSpots,
    /// What is left of [`OPENING_WINDOWS`].
    opening_windows: u32,
    /// The last time at which all the members were in touch and fit.
    sound_at: Time,
    /// The last time at which a spot came or went, or a bulk load was under way.
    changed_at: Time,
    /// The last demand told the planner of something, so the next must be sent even if it is empty.
    is_known_to_planner: bool,
    /// The orders to carry out at the next poll.
    orders: Option<Orders>,
    /// Orders that rest on a report from before this time take no account of the last ones.
    ordered_at: Stamp,
    /// Those orders were urgent.
    is_hurried: bool,
    /// The member to which the planner has just sent the lead.
    transferee: Option<MachineId>,
    /// When it last gave cold data. A new leader first waits until its samples show which leaves are not cold.
    gave_cold_at: Time,
}

impl Balancer {
    pub fn new(env: &Context) -> Balancer {
        let now = env.now;
        Balancer {
            window_began: now,
            heat: Heat::new(),
            rate: RateMeter::default(),
            dealer: Dealer::default(),
            tour: Tour::new(),
            leaving: LeavingEdges::default(),
            bulk_ranges: BulkRanges::default(),
            pending: Vec::new(),
            intake_bytes: 0.0,
            arriving: ArrivingSpots::default(),
            opening_windows: 0,
            sound_at: now,
            changed_at: now,
            is_known_to_planner: false,
            orders: None,
            ordered_at: env.clock.read(now),
            is_hurried: false,
            transferee: None,
            gave_cold_at: now + SAMPLED_WINDOWS * env.limits.balance_window,
        }
    }

    /// Counts a client's request, and now and then notes where it landed.
    #[inline]
    pub fn count(&mut self, point: Point<'_>, is_write: bool, nodes: &Nodes, env: &mut Network) {
        if !self.leaving.is_following(point, is_write, env.now)
            && let Some(weight) = self.heat.count(point, is_write, &mut env.rng)
            && !self.bulk_ranges.note_request(point, is_write, env.now)
            && let Some(leaf) = nodes.serving(Level::LEAF, point)
        {
            self.heat.sample(point, leaf.fences(), is_write, weight);
        }
    }

    /// Returns the range that a client which asks for `point` will soon need, and its group.
    #[inline]
    pub fn coming_range(&self, point: Point<'_>, client: ClientId, now: Time) -> Option<(&Fences, GroupId)> {
        self.leaving.coming_range(point, client, now)
    }

    /// Leaves the writes to `keys` where they are, for as long as a bulk load goes on there.
    pub fn expect_bulk_load(&mut self, keys: &Fences, now: Time) {
        self.bulk_ranges.add(keys, now);
    }

    /// Carries out new orders, and makes the offers that are ready.
    pub fn poll(
        &mut self,
        state: &mut GroupState,
        giver: &mut Giver,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        self.dealer.poll(self.heat.requests(), &state.nodes, giver, env);
        if let Some(orders) = self.orders.take().filter(|_| !is_held(env) && !env.storage.log.room.is_low())
            && let Some(own) = env.load.loads.get(state.group())
        {
            let mut offers = Offers { state, env, own, made: Vec::new() };
            self.obey(orders, &mut offers);
            self.begin(offers, proposals);
        }
        self.make_offers(giver, &mut state.nodes, env);
    }

    pub fn handle_orders(&mut self, orders: Orders) {
        if orders.basis > self.ordered_at {
            self.orders = Some(orders);
        }
    }

    /// Returns the member to which the planner has sent the lead since the last call.
    pub fn take_transferee(&mut self) -> Option<MachineId> {
        self.transferee.take()
    }

    /// Decides whether to take `run`, and if so counts it as taken.
    pub fn accepts(&mut self, run: &Run, bid: &MoveProposal, group: GroupId, env: &mut Network) -> bool {
        if bid.reason == Reason::Scatter {
            self.expect_bulk_load(&run.fences, env.now);
            return true;
        }
        let Some(own) = env.load.loads.get(group) else { return false };
        let is_welcome = match bid.reason {
            // Only the receiver knows what it has promised to other givers.
            Reason::Fuller => fullness(env).calls_for_copy(&bid.giver, &own, bid.bytes),
            Reason::Following => true,
            _ => own.takes_edges,
        };
        if !is_welcome || (bid.bytes > 0.0 && self.intake_bytes + bid.bytes > INTAKE_BYTES) {
            return false;
        }
        if bid.reason == Reason::Placed {
            self.await_scanners();
        }
        let is_edge = bid.reason == Reason::Edge;
        if is_edge {
            self.heat.expect_edge(&run.fences, env.now);
            env.load.offload.expect_edge(bid, &env.cx.limits);
        }
        if is_edge || (bid.reason == Reason::Spread && bid.bytes == 0.0) {
            env.load.gauge.note_move();
            let high = run.fences.high.clone();
            self.arriving.add(
                SpotDemand { high, rate: bid.rate, is_edge, may_move: false },
                run.fences.low.clone(),
                env.now,
            );
            self.changed_at = env.now;
        }
        self.intake_bytes += bid.bytes;
        env.load.loads.shift(group, bid.rate, bid.bytes);
        true
    }

    /// Reports the group's load once in each window, and gives away what the planner leaves to it. `is_open` says
    /// that the group could take nodes itself.
    pub fn tick(&mut self, is_open: bool, proposals: &mut Proposals, core: &mut Core, env: &mut Env) {
        self.settle_offers(&core.state.nodes, env);
        let is_held = is_held(env);
        let elapsed = env.now - self.window_began;
        if elapsed >= env.limits.balance_window && !is_roster_group(core.state.group()) {
            let rate = self.end_window(elapsed, core, env);
            let heat = self.heat_map(rate, &core.state.nodes, env);
            let own = self.report(rate, &heat, is_open, core, env);
            heat.spots
                .iter()
                .for_each(|spot| env.net.load.offload.handle_spot(spot.rate, own.burden, &env.net.cx.limits));
            if !is_held {
                self.send_demand(own, &heat, env);
            }
            // What follows copies data, and so waits for the disk to have time.
            let has_time =
                core.state.ledger.handoffs.outgoing().is_empty() && !env.storage.log.is_swamped(env.now);
            if !is_held && has_time {
                let mut offers = Offers { state: &core.state, env, own, made: Vec::new() };
                self.give_data(&heat, &mut offers);
                self.begin(offers, proposals);
            }
        }
    }

    fn obey(&mut self, Orders { is_urgent, orders, .. }: Orders, offers: &mut Offers<'_>) {
        let env = &offers.env;
        (self.ordered_at, self.is_hurried) = (env.clock.read(env.now), is_urgent);
        let heat = self.heat_map(offers.own.rate, &offers.state.nodes, env);
        let delay = (env.now - self.window_began) + ahead::ROUNDS_A_MOVE * env.load.gauge.strain(env.now);
        let lead = delay.div_duration_f64(env.limits.balance_window)
            + if is_urgent { ahead::LEAD_IN_A_HURRY } else { ahead::LEAD };
        for order in orders {
            match order {
                Order::Spot { high, to } => {
                    if let Some(spot) = heat.spots.iter().find(|spot| spot.fences.high == high) {
                        offers.give_spot(spot, ahead::cut(self.heat.writes_at(spot), lead), to);
                    }
                }
                Order::Leaves { .. } if offers.env.storage.log.is_swamped(offers.env.now) => {}
                Order::Leaves { rate, to } => offers.give_warm_run(&heat, rate, to),
                Order::Lead(member) => self.transferee = Some(member),
                Order::DepotEnd { last_key, bytes, to } => self.place_depot_end(&last_key, bytes, to, offers),
            }
        }
    }

    /// Forgets the requests so far, which were a bulk load's and would pass for a demand.
    fn await_scanners(&mut self) {
        self.heat.forget_requests();
        self.rate.begin_afresh();
        self.opening_windows = OPENING_WINDOWS;
    }

    /// Gives the end of a depot to the group that is to have its scanners.
    fn place_depot_end(&mut self, last_key: &Key, bytes: u32, to: GroupId, offers: &mut Offers<'_>) {
        let Some(fences) = runs::unused_end(last_key, &offers.state.nodes) else { return };
        self.await_scanners();
        let is_offered = self.pending.iter().any(|pending| pending.offer.run.fences.overlaps(&fences));
        if to != offers.own.group && !is_offered {
            offers.give_idle_edge(fences, bytes as usize, to);
        }
    }

    /// Gives away a run of cold data if the group has too much, and the interior nodes whose children have left.
    fn give_data(&mut self, heat: &HeatMap, offers: &mut Offers<'_>) {
        let (fullness, now) = (fullness(offers.env), offers.env.now);
        if self.pending.is_empty()
            && now >= self.gave_cold_at + rest(fullness.relative(&offers.own), offers.env)
            && offers.emptier_group(0, &fullness).is_some()
        {
            self.gave_cold_at = now;
            offers.give_cold_run(heat, &fullness);
        }
        for (run, receiver) in self.tour.look(&offers.state.nodes) {
            offers.give_interior(run, receiver);
        }
    }

    /// Proposes the cuts that the offers need, and has them wait for those.
    fn begin(&mut self, Offers { state, env, made, .. }: Offers<'_>, proposals: &mut Proposals) {
        for offer in made {
            offer.run.missing_cuts(&state.nodes).for_each(|key| proposals.push(&Command::Cut(key.clone())));
            self.pending.push(Pending { offer, planned_at: env.now, is_made: false });
        }
    }

    /// A run is out of service from when it is let go, so it must not have to wait for the disk then.
    fn make_offers(&mut self, giver: &mut Giver, nodes: &mut Nodes, env: &mut Env) {
        for Pending { offer, planned_at, is_made } in
            self.pending.iter_mut().filter(|pending| !pending.is_made)
        {
            // A cache that cannot hold all of it at once gets no more than half of a window to try.
            let is_due = env.now - *planned_at >= env.limits.balance_window / 2;
            if offer.run.missing_cuts(nodes).count() == 0
                && (offer.run.load(nodes, &mut env.storage) || is_due)
            {
                *is_made = giver.offer(offer.run.clone(), offer.receiver, Some(offer.bid), nodes, env);
            }
        }
    }

    /// Acts on the offers whose runs have left, and takes back those that have had no answer.
    fn settle_offers(&mut self, nodes: &Nodes, env: &mut Network) {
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
            if let Some(spot) = spot {
                let notice = if self.is_hurried { Duration::ZERO } else { window.mul_f64(ahead::NOTICE) };
                self.leaving.add(spot, (&run.fences, *receiver), notice, env.now, window);
                env.load.gauge.note_move();
                self.changed_at = env.now;
            }
            false
        });
    }

    /// Ends a window, and returns the group's requests a second. They leave out what has been offered to others, and
    /// include what has been promised to them.
    fn end_window(&mut self, elapsed: Duration, core: &Core, env: &Network) -> f32 {
        let (group, nodes) = (core.state.group(), &core.state.nodes);
        (self.window_began, self.intake_bytes) = (env.now, 0.0);
        self.leaving.expire(env.now);
        self.bulk_ranges.expire(env.now);
        if !self.bulk_ranges.is_empty() {
            self.changed_at = env.now;
        }
        let offered: f32 = self.pending.iter().map(|pending| pending.offer.bid.rate).sum();
        self.arriving.expire(env.now, env.limits.balance_window);
        let is_here = |high: &High| {
            let top = Point::below(high.key().map(|key| &key[..]));
            self.arriving.contains(high) || (nodes.serves(Level::LEAF, top) && !self.leaving.is_trail(top))
        };
        let members = env.roster.members_of(group).iter();
        let counts =
            members.filter_map(|&member| Some((member, core.mates.live(member, env)?.ext.follower_reads)));
        let requests = self.heat.end_window(env.now, is_here) + self.rate.new_follower_reads(counts);
        let counted = requests as f32 / elapsed.as_secs_f32();
        let measured = (counted - offered).max(0.0) + self.arriving.rate_to_come(self.heat.latest(counted));
        self.rate.smooth(env.load.loads.get(group).map(|last| last.rate), measured)
    }

    /// Returns where the group's `rate` lands, without the spots that are coming or going.
    fn heat_map(&self, rate: f32, nodes: &Nodes, env: &Network) -> HeatMap {
        let is_in_transit = |place: &Fences| {
            let mut offered = self.pending.iter().filter_map(|pending| pending.offer.spot.as_ref());
            offered.any(|spot| spot.overlaps(place))
                || self.arriving.contains(&place.high)
                || self.leaving.is_trail(place.top())
        };
        let staying = (rate - self.arriving.iter().map(|spot| spot.rate).sum::<f32>()).max(0.0);
        let hot_rate = env.limits.warm_rate.max(heat::HOT_LEAF_SHARE * env.load.gauge.burden.rate);
        self.heat.map(staying, hot_rate, is_in_transit, nodes)
    }

    /// Enters the group's load among the known ones, from where gossip takes it, and returns it.
    fn report(&mut self, rate: f32, heat: &HeatMap, is_open: bool, core: &Core, env: &mut Network) -> Load {
        let group = core.state.group();
        let members = env.roster.members_of(group);
        let bytes_on = |&member: &MachineId| Some(core.burden_of(member, env)?.bytes);
        let fullest = members.iter().filter_map(bytes_on).fold(env.load.gauge.burden.bytes, f32::max);
        // The smallest disks bound the group, however empty the others are.
        let scale = members.iter().map(|&member| env.roster.scale_of(member)).reduce(f64::max).unwrap_or(1.0);
        let smallest = members.iter().filter(|&&member| env.roster.scale_of(member) * LIKE_DISKS >= scale);
        let bytes: Vec<f32> = smallest.filter_map(bytes_on).collect();
        let fullness =
            if bytes.is_empty() { fullest } else { bytes.iter().sum::<f32>() / bytes.len() as f32 };

        let is_fit = |&member: &_| match core.mates.live(member, env) {
            _ if member == env.me => env.health.is_fit(env.now),
            // It is back, but will serve nothing until it has copied the group.
            _ if core.consensus.needs_snapshot(member) => false,
            mate => mate.is_some_and(|mate| mate.condition < Condition::Faulty),
        };
        let is_sound = members.iter().all(is_fit);
        if is_sound {
            self.sound_at = env.now;
        }
        let is_steady = env.health.is_fit(env.now) && (is_sound || self.lacks_member(env));
        let followers = members.iter().filter_map(|&member| core.mates.live(member, env));
        let follower_steal_percent = followers.map(|mate| mate.ext.steal_percent).min().unwrap_or(0);
        let is_nearly_full = core.mates.is_any_nearly_full(core, env);
        let mut load = Load {
            group,
            leader: env.me,
            rate,
            old_reads: 0.0,
            trickle: 0.0,
            is_quiet: false,
            has_edges: self.arriving.iter().any(|spot| spot.is_edge)
                || (self.heat.has_writes() && heat.spots.iter().any(|spot| spot.is_edge)),
            burden: env.load.gauge.burden,
            bytes: core.state.nodes.total().bytes as f32,
            metadata_bytes: core.state.nodes.metadata_bytes() as f32,
            fullness,
            fullest,
            is_open: is_open && !is_nearly_full,
            is_sound,
            takes_edges: is_open && is_steady,
            stamp: env.clock.read(env.now),
            ext: LoadExt {
                steal_percent: env.load.gauge.steal_percent(),
                follower_steal_percent,
                scale: (scale != 1.0).then_some(scale as f32),
                is_nearly_full,
            },
        };
        env.load.loads.put(load);
        env.load.gauge.burden.rate = env.load.loads.rate_of(env.me);
        load.burden = env.load.gauge.burden;
        env.load.loads.put(load);
        load
    }

    fn lacks_member(&self, env: &Context) -> bool {
        env.now - self.sound_at >= RESTART_WINDOWS * env.limits.balance_window
    }

    /// Tells the planner of the group's demand, unless the group is idle.
    fn send_demand(&mut self, load: Load, heat: &HeatMap, env: &mut Network) {
        // Only writes are a reason to move an edge.
        let has_writes = self.heat.has_writes();
        // The requests that a depot's clients have had to hold back arrive behind its edge, and look like further edges. They are
        // gone in a moment, and to move their leaves would only hold them up again.
        let has_backlog = env.load.gauge.has_backlog(env.now);
        self.opening_windows = self.opening_windows.saturating_sub(has_writes.into());
        let is_free = has_writes && (self.opening_windows == 0 || has_backlog);
        let delayed = heat.dominant_depot().filter(|_| has_backlog);
        let settled = heat.spots.iter().map(|spot| SpotDemand {
            high: spot.fences.high.clone(),
            rate: spot.rate,
            is_edge: spot.is_edge,
            may_move: !spot.is_edge
                || (is_free && delayed.as_ref().is_none_or(|depot| !spot.is_inside(depot))),
        });
        let spots: Vec<SpotDemand> = settled.chain(self.arriving.iter().cloned()).collect();
        let is_giving = self.pending.iter().any(|pending| pending.offer.spot.is_some());
        let matters = is_giving || !spots.is_empty() || load.rate > env.limits.busy_rate();
        if !(std::mem::replace(&mut self.is_known_to_planner, matters) || matters) {
            return;
        }
        let free = match load.ext.scale {
            Some(_) => env.roster.usual_disk_bytes().map(|usual| (usual as f32 - load.fullest).max(0.0)),
            None => env.health.free_bytes.map(|free| free as f32),
        };
        let room = free.map(|free| SHARE_OF_FREE_SPACE * free);
        let demand = Demand {
            load,
            spots,
            unchanged_for: env.now - self.changed_at,
            is_giving,
            has_backlog,
            is_strained: env.load.gauge.is_strained(env.now),
            lacks_member: self.lacks_member(env),
            is_short_of_room: room.is_some_and(|room| fullness(env).excess_bytes(&load) > room),
        };
        let home = env.roster.home();
        env.send_to_leader(home, Message::Demand(Box::new(demand)));
    }
}

fn is_held(env: &Context) -> bool {
    env.is_held(Chore::Moves) || env.is_held(Chore::Balance)
}

fn fullness(env: &Network) -> Fullness {
    let allowance = env.load.allowance.bytes(env.clock.read(env.now), &env.roster, &env.limits);
    let room = env.health.free_bytes.map_or(f32::MAX, |free| SHARE_OF_FREE_SPACE * free as f32);
    Fullness::new(env.load.loads.iter(), &env.roster, &env.limits).allowing(allowance.min(room))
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
