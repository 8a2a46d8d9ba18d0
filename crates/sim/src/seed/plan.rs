//! What a seed decides before its run begins.
//!
//! Each seed leaves out many kinds of fault and of operation altogether. A run with a bit of everything is
//! like every other such run, and what one feature would expose, another tends to hide.

use std::time::Duration;

use enumset::{EnumSet, enum_set};
use fastrand::Rng;
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Format, Limits};

use super::nemesis::Mischief;
use super::sizes::Sizes;
use super::{Mix, millis, pick, upkeep};
use crate::world::{Costs, Detail, Setup};

/// The faults that mix up which computer or disk a machine is.
const MIX_UPS: EnumSet<Mischief> = enum_set!(Mischief::Twin | Mischief::MissingMount);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Theme {
    /// Any faults, but only one disk of a group forgets at a time. Everything is demanded.
    Faults,
    /// After those, one group loses its majority, and all others must go on.
    Outage,
    /// Machines join, are drained, are replaced and restart, while names are revoked. Only a further cluster has it.
    Electorate,
    /// Any number of disks forget, in ways that can be detected. Only wrong answers count.
    BeyondPromise,
    /// Like `Faults`, but it begins with a flood, and ranges are scattered. Only a seed's second cluster has it.
    Flood,
    /// Machines are stopped, copied, rebooted and restored. Only a further cluster of a seed has it.
    Reboots,
    /// The same, with twins and missing volumes besides.
    MixUps,
    /// After those of `Faults`, groups lose their majority for good, and an operator accepts the loss. Only a seed's
    /// further cluster has it.
    Loss,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub theme: Theme,
    pub setup: Setup,
    pub mix: Mix,
    pub(super) mischief: EnumSet<Mischief>,
    /// The mean time between faults, and that one lasts.
    pub fault_gap: Duration,
    pub fault_span: Duration,
    /// For how long faults go on.
    pub length: Duration,
    /// Whether machines are also replaced and drained.
    pub upkeep: bool,
    /// Whether puts-if-absent race with the other writes.
    pub contests: bool,
    /// A reader follows the change feed.
    pub has_mirror: bool,
    /// Whether that reader asks whole groups, as it would in a store of many extents.
    pub is_sweeping: bool,
    /// Whether a client looks parcels up.
    pub has_tracker: bool,
    /// Whether a client opens snapshots and reads at them.
    pub has_snapshots: bool,
}

impl Plan {
    /// Draws the plan of a further cluster for one seed in so many. It is the first with the theme of faults that `suits`.
    pub(super) fn draw_further(
        one_seed_in: u8,
        rng: &mut Rng,
        suits: impl Fn(&Plan) -> bool,
    ) -> Option<Plan> {
        if rng.u8(..one_seed_in) > 0 {
            return None;
        }
        std::iter::repeat_with(|| Plan::draw(rng)).find(|plan| plan.theme == Theme::Faults && suits(plan))
    }

    pub fn draw(rng: &mut Rng) -> Plan {
        Plan::draw_with_sizes(rng, |limits, rng| {
            let sizes = Sizes::draw(rng);
            sizes.fit(limits, rng);
            sizes
        })
    }

    /// Draws a plan with tiny records, the real frame size, and no mix-ups, costs or segments. Drawing sizes shifts every later draw, so
    /// only this gives the older of the seeds that once failed the plans with which they did.
    pub fn draw_basic(rng: &mut Rng) -> Plan {
        let plan = Plan::draw_with_sizes(rng, |_, _| Sizes::default());
        let unsealed_nodes = Limits::default().unsealed_nodes;
        let limits = Limits { unsealed_nodes, tails_for_absentee: 1, ..plan.setup.limits };
        Plan {
            mischief: plan.mischief - MIX_UPS - Mischief::GreyLink,
            setup: Setup { costs: None, disk_bytes: &[], limits, ..plan.setup },
            ..plan
        }
    }

    fn draw_with_sizes(rng: &mut Rng, draw_sizes: fn(&mut Limits, &mut Rng) -> Sizes) -> Plan {
        use Theme::*;
        let theme = pick(&[Faults, Faults, Faults, Faults, Faults, Faults, Outage, BeyondPromise], rng);
        let machines = match theme {
            Outage => pick(&[4, 5, 6, 6, 7, 9, 9, 12], rng),
            _ => pick(&[1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6, 6, 7, 9, 12], rng),
        };
        let share = pick(&[0.15, 0.3, 0.6], rng);
        let mut mischief: EnumSet<Mischief> =
            (MIX_UPS | Mischief::GreyLink).complement().iter().filter(|_| rng.f64() < share).collect();
        if theme == BeyondPromise {
            mischief |= Mischief::LoseDisk;
        }
        let length = if rng.u8(..50) == 0 { 20_000 } else { pick(&[1500, 2500, 4000], rng) };
        let mut setup = draw_setup(machines, rng);
        let sizes = draw_sizes(&mut setup.limits, rng);
        // These have a generator of their own, so that they leave the rest of the plan as it is.
        let mut own_rng = Rng::with_seed(!setup.seed);
        mischief.extend(MIX_UPS.iter().filter(|_| own_rng.f64() < share));
        mischief
            .extend((Rng::with_seed(setup.seed.rotate_left(32)).f64() < share).then_some(Mischief::GreyLink));
        setup.costs = (own_rng.u8(..6) == 0).then(|| draw_costs(machines, &mut own_rng));
        setup.limits.electors_polled_by_each *= own_rng.usize(..2);
        if own_rng.u8(..3) == 0 {
            draw_segments(&mut setup.limits, &mut own_rng);
        }
        // A short log makes a member that returns need a copy.
        if own_rng.bool() {
            setup.limits.tails_for_absentee = 1;
        }
        // An outage is staged against groups that keep their members.
        let unequal: &[u64] = if theme == Outage { &[] } else { &[1 << 30, 3 << 30, 1 << 30, 1 << 28] };
        setup.disk_bytes = pick(&[&[], &[], &[1 << 30], &[1 << 30], unequal], &mut own_rng);
        let upkeep = theme != Outage && setup.seed.is_multiple_of(3);
        if upkeep {
            let mut own_rng = Rng::with_seed(setup.seed / 3);
            upkeep::hurry(&mut setup, &mut own_rng);
        }
        Plan {
            theme,
            setup,
            upkeep,
            contests: false,
            has_mirror: false,
            is_sweeping: false,
            has_tracker: false,
            has_snapshots: false,
            mix: Mix::draw(rng).with_sizes(sizes),
            mischief,
            fault_gap: millis(&[60, 150, 300, 600], rng),
            fault_span: millis(&[20, 100, 300, 700], rng),
            length: Duration::from_millis(if theme == Outage { length / 2 } else { length }),
        }
    }
}

fn draw_setup(machines: u32, rng: &mut Rng) -> Setup {
    let settings = Settings {
        leaf_records: pick(&[2, 3, 4, 8, 24], rng),
        leaf_bytes: pick(&[200, 32 << 10, 32 << 10], rng),
        fanout: pick(&[3, 3, 4, 6, 16], rng),
        ..Settings::default()
    };
    Setup {
        disk_bytes: &[],
        compresses: false,
        recovery_grace: Duration::ZERO,
        seed: rng.u64(..),
        machines,
        shards: 1,
        shards_join: false,
        zones: pick(&[0, 0, 2, 3, 4], rng),
        format: Format::NEWEST,
        settings,
        limits: draw_limits(rng),
        cache_bytes: pick(&[0, 600, 4000, 1 << 20], rng),
        latency: Duration::from_micros(pick(&[100, 300, 1000, 4000], rng)),
        sync_time: Duration::from_micros(pick(&[100, 1000, 3000, 8000], rng)),
        clock_error: pick(&[1.0, 1.01, 1.2, 1.5], rng),
        costs: None,
        is_crowded: false,
        trusts_watermarks: false,
        detail: Detail::Nothing,
    }
}

/// Draws limits under which leaves are sealed all the time, and segments are crowded soon after.
pub(super) fn draw_segments(limits: &mut Limits, rng: &mut Rng) {
    limits.unsealed_nodes = pick(&[0, 0, 8], rng);
    limits.segment_leaves = pick(&[2, 4, 16], rng);
    limits.cold_after = millis(&[0, 50, 400], rng);
}

/// Draws costs under which machines wait for cores and queue requests, and can still serve all that the workload asks.
fn draw_costs(machines: u32, rng: &mut Rng) -> Costs {
    let usual = Costs::on_cores(machines.div_ceil(pick(&[1, 3], rng)) as usize);
    let usual = usual.divided_by(pick(&[3, 10], rng));
    Costs { requests_per_turn: pick(&[2, usual.requests_per_turn], rng), ..usual }
}

fn draw_limits(rng: &mut Rng) -> Limits {
    let real = Limits::default();
    let limits = Limits {
        tail_bytes: pick(&[0, 1000, 5000, real.tail_bytes], rng),
        entry_bytes: pick(&[1, 200, real.entry_bytes], rng),
        checkpoint_bytes: pick(&[300, 2000, 10_000, real.checkpoint_bytes], rng),
        checkpoint_interval: millis(&[100, 500, 2000], rng),
        backlog_bytes: pick(&[40_000, real.backlog_bytes, real.backlog_bytes], rng),
        quiet_entries: pick(&[1, 1, real.quiet_entries], rng),
        stage_bytes: pick(&[1, 500, real.stage_bytes], rng),
        piece_bytes: pick(&[100, 1000, real.piece_bytes], rng),
        run_bytes: pick(&[1500, real.run_bytes], rng),
        forwarding_facts_kept: pick(&[0, 2, 16, real.forwarding_facts_kept], rng),
        facts_a_post: pick(&[1, 3, real.facts_a_post], rng),
        leaves_a_clear: pick(&[1, 3, real.leaves_a_clear], rng),
        session_life: pick(&[Duration::from_millis(600), real.session_life, real.session_life], rng),
        shortest_scrub_rest: millis(&[300, 1500], rng),
        recount_rest: Duration::from_millis(500),
        balance_window: millis(&[50, 50, 250], rng),
        warm_rate: 1.0,
        ..real
    };
    // A seed has some hundreds of requests a second, which makes leaders overloaded, idle or neither.
    let batch_rate = pick(&[20.0, 100.0, real.batch_rate], &mut rng.clone());
    let copying = &mut rng.clone().fork();
    let copy_batch_bytes = pick(&[1, 300, 3000, real.copy_batch_bytes], copying);
    let nodes_a_step = pick(&[1, 3, real.nodes_a_step], copying);
    let apply_bytes = limits.entry_bytes.min(real.apply_bytes);
    Limits {
        apply_bytes,
        batch_rate,
        copy_batch_bytes,
        nodes_a_step,
        shortest_stay: limits.balance_window,
        ..limits
    }
}
