//! One seed's run: a cluster, a workload and faults are drawn, and then the cluster is healed and judged.

mod ailment;
mod atomics;
mod combined;
mod conditions;
mod contest;
mod electorate;
mod fills;
pub(crate) mod flood;
mod incident;
mod increments;
mod keeper;
mod loss;
mod mirror;
mod mix_up;
mod nemesis;
mod operator;
mod outage;
mod plan;
mod plot;
mod probe;
mod rarity;
mod read_ahead;
mod reboots;
mod shards;
mod sizes;
mod snapshots;
mod tenants;
mod tracker;
mod turnover;
mod upgrade;
mod upkeep;
mod workload;

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::client::feed::Until;

pub use self::combined::{run_combined, run_tabled};
use self::contest::Contests;
use self::flood::Loader;
pub use self::mirror::{Mirror, Tally, count_all};
use self::nemesis::Nemesis;
pub use self::operator::Operator;
pub use self::plan::{Plan, Theme};
use self::plot::Plot;
use self::snapshots::SnapshotReader;
use self::upgrade::Upgrade;
use self::upkeep::Upkeep;
pub use self::workload::{Mix, Workload};
use crate::world::{Coverage, Crash, Detail, Fault, Injury, World};
use crate::{Broken, Violation, catch_panic};

/// How long a cluster that has lost more than it promises to survive is given to say something wrong.
const AFTERMATH: Duration = Duration::from_secs(3);

const CRASHES: [Crash; 3] = [Crash::Kill, Crash::Vanish, Crash::PowerCut];
const INJURIES: [Injury; 6] = [
    Injury::Wipe,
    Injury::DamageStore,
    Injury::DamageLog,
    Injury::Restore,
    Injury::Restore,
    Injury::StoreGoesBack,
];

#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub verdict: Result<(), Violation>,
    pub coverage: Coverage,
    pub simulated: Duration,
    pub trace: String,
}

/// Runs each of the seed's clusters in turn, until one breaks a promise.
pub fn run(seed: u64, detail: Detail) -> Run {
    run_chosen(seed, detail, |_| true)
}

/// Like [`run`], but leaves out the clusters whose plan is not chosen. The others do exactly as they would have.
pub fn run_chosen(seed: u64, detail: Detail, is_chosen: impl Fn(&Plan) -> bool) -> Run {
    let (mut first_rng, mut flood_rng) = (Rng::with_seed(seed), Rng::with_seed(!seed));
    let first = (Plan::draw(&mut first_rng), first_rng);
    let flood = flood::draw(&mut flood_rng).map(|plan| (plan, flood_rng));
    let further = [
        reboots::draw,
        loss::draw,
        loss::draw_with_upkeep,
        reboots::draw_with_mix_ups,
        upgrade::draw,
        loss::draw_before_upgrade,
        electorate::draw,
        conditions::draw,
        shards::draw,
        upgrade::draw_with_features,
        fills::draw,
        atomics::draw,
        snapshots::draw,
        upgrade::draw_from_last_release,
    ];
    let clusters = [Some(first), flood].into_iter().chain(further.map(|draw| draw(seed)));
    let (coverage, simulated, trace) = Default::default();
    let mut run = Run { verdict: Ok(()), coverage, simulated, trace };
    for (plan, mut rng) in clusters.flatten().filter(|(plan, _)| is_chosen(plan)) {
        let next = run_cluster(plan, detail, &mut rng);
        run.verdict = next.verdict;
        run.coverage.add(&next.coverage);
        run.simulated += next.simulated;
        run.trace += &next.trace;
        if run.verdict.is_err() {
            break;
        }
    }
    run
}

/// Runs only the seed's first cluster, with the plan of [`Plan::draw_basic`].
pub fn run_basic(seed: u64, detail: Detail) -> Run {
    let mut rng = Rng::with_seed(seed);
    run_cluster(Plan::draw_basic(&mut rng), detail, &mut rng)
}

/// Runs one cluster whose clients also send puts-if-absent. The other runs have none, so that their seeds stay what they were.
pub fn run_contested(seed: u64, detail: Detail) -> Run {
    let mut rng = Rng::with_seed(seed);
    let plan = Plan::draw_further(1, &mut rng, |_| true).expect("every seed has one");
    run_cluster(Plan { contests: true, mix: plan.mix.without_clears(), ..plan }, detail, &mut rng)
}

/// Runs one cluster whose clients mostly make conditional writes.
pub fn run_conditional(seed: u64, detail: Detail) -> Run {
    let mut seeds = Rng::with_seed(seed);
    let drawn = std::iter::repeat_with(|| seeds.u64(..)).find_map(conditions::draw);
    let (plan, mut rng) = drawn.expect("some seed has one");
    run_cluster(plan, detail, &mut rng)
}

/// Runs one cluster whose clients also send fills.
pub fn run_filled(seed: u64, detail: Detail) -> Run {
    let (plan, mut rng) = fills::draw_always(seed);
    run_cluster(plan, detail, &mut rng)
}

/// Runs one cluster whose clients mostly make atomic writes.
pub fn run_atomic(seed: u64, detail: Detail) -> Run {
    let (plan, mut rng) = atomics::draw_always(seed);
    run_cluster(plan, detail, &mut rng)
}

/// Runs one cluster with a client that opens snapshots and reads at them.
pub fn run_with_snapshots(seed: u64, detail: Detail) -> Run {
    let (plan, mut rng) = snapshots::draw_always(seed);
    run_cluster(plan, detail, &mut rng)
}

/// Runs one cluster whose machines keep the slow pace of a crowded computer.
pub fn run_crowded(seed: u64, detail: Detail) -> Run {
    let mut rng = Rng::with_seed(seed);
    let mut plan = Plan::draw(&mut rng);
    plan.setup.is_crowded = true;
    run_cluster(plan, detail, &mut rng)
}

/// Runs one cluster whose nodes have several shards.
pub fn run_sharded(seed: u64, detail: Detail) -> Run {
    let (plan, mut rng) = shards::draw_always(seed);
    run_cluster(plan, detail, &mut rng)
}

/// Runs one cluster with a reader of the change feed. Some of them also accept a loss, or are upgraded.
pub fn run_mirrored(seed: u64, detail: Detail) -> Run {
    run_with_readers(seed, false, false, detail)
}

/// Does the same with the parcel index, whose entries that reader must never see.
pub fn run_indexed(seed: u64, detail: Detail) -> Run {
    run_with_readers(seed, true, false, detail)
}

/// Runs one of those, or a [combined](run_combined) story, with a reader that asks whole groups.
pub fn run_watched(seed: u64, detail: Detail) -> Run {
    match seed % 4 {
        3 => combined::run(seed, detail, seed % 8 == 7, true),
        kind => run_with_readers(seed, kind == 2, true, detail),
    }
}

/// Runs one cluster with the parcel index in which groups often fall silent while they owe entries, and others answer lookups.
/// That takes many machines, many leaves and long faults, which few of [the usual runs](run_indexed) have all at once.
pub fn run_indexed_with_silent_groups(seed: u64, detail: Detail) -> Run {
    use nemesis::Mischief::{Crash, Partition, Pause};
    let mut rng = Rng::with_seed(seed);
    let suits = |Plan { setup, upkeep, .. }: &Plan| {
        setup.machines >= 6 && setup.settings.leaf_records <= 8 && setup.costs.is_none() && !upkeep
    };
    let plan = Plan {
        mischief: Crash | Partition | Pause,
        fault_gap: Duration::from_millis(150),
        fault_span: Duration::from_millis(700),
        length: Duration::from_secs(4),
        has_mirror: true,
        has_tracker: true,
        ..Plan::draw_further(1, &mut rng, suits).expect("every seed has one")
    };
    run_cluster(plan, detail, &mut rng)
}

fn run_with_readers(seed: u64, has_tracker: bool, is_sweeping: bool, detail: Detail) -> Run {
    let mut seeds = Rng::with_seed(!seed);
    let draw = [conditions::draw, conditions::draw, loss::draw, upgrade::draw][seeds.usize(..4)];
    let drawn = std::iter::repeat_with(|| seeds.u64(..)).find_map(draw);
    let (plan, mut rng) = drawn.expect("some seed has one");
    run_cluster(Plan { has_mirror: true, has_tracker, is_sweeping, ..plan }, detail, &mut rng)
}

/// Runs one cluster with many range deletes, of which none adds a leaf. The leaves of other runs are never small enough.
pub fn run_clearing_in_place(seed: u64, detail: Detail) -> Run {
    let mut rng = Rng::with_seed(seed);
    let mut plan = Plan::draw_further(1, &mut rng, |_| true).expect("every seed has one");
    (plan.setup.limits.neighbours_of_a_clear, plan.setup.limits.small_leaf_divisor) = (1, 0);
    run_cluster(Plan { mix: plan.mix.with_many_clears(), ..plan }, detail, &mut rng)
}

fn run_cluster(mut plan: Plan, detail: Detail, rng: &mut Rng) -> Run {
    plan.setup.detail = detail;
    let mut world = World::new(plan.setup.clone());
    world.has_operator_for_restarts = true;
    world.remark(format_args!("{plan:?}"));
    let verdict = catch_panic(|| match play(&plan, &mut world, rng) {
        Err(stuck) if stuck.broken == Broken::Progress && world.refuses_for_double_injury() => {
            world.check_history()
        }
        verdict => verdict,
    });
    let simulated = Duration::from_micros(world.now().as_micros());
    Run { verdict, coverage: world.coverage().clone(), simulated, trace: world.trace.take() }
}

fn play(plan: &Plan, world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    world.await_groups()?;
    let mut workload = Workload::new(plan.mix.clone(), world, rng.fork());
    let mut nemesis = Nemesis::new(plan, &workload, rng.fork());
    let mut upkeep = Upkeep::new(plan);
    let mut loader = (plan.theme == Theme::Flood).then(|| Loader::new(rng.fork()));
    let mut contests = plan.contests.then(|| Contests::new(rng.fork()));
    let mut upgrade = Upgrade::new(plan, world);
    let mut mirror = plan.has_mirror.then(|| Mirror::new(plan.is_sweeping));
    let mut tracker = plan.has_tracker.then(|| tracker::Tracker::new(world, rng.fork()));
    let mut snapshots = plan.has_snapshots.then(|| SnapshotReader::new(plan, world, rng.fork()));
    let end = world.now() + plan.length;
    while world.now() < end {
        match &mut loader {
            Some(loader) => loader.step(world, &mut workload)?,
            None => workload.step(world)?,
        }
        contests.iter_mut().for_each(|contests| contests.step(world, &mut workload));
        upgrade.iter_mut().for_each(|upgrade| upgrade.step(world));
        mirror.iter_mut().try_for_each(|mirror| mirror.step(world, Until::Dropped))?;
        tracker.iter_mut().for_each(|tracker| tracker.step(world));
        snapshots.iter_mut().try_for_each(|reader| reader.step(world))?;
        nemesis.step(world)?;
        upkeep.as_mut().map_or(Ok(()), |upkeep| upkeep.step(world))?;
    }
    nemesis.finish(world)?;
    match plan.theme {
        Theme::Faults | Theme::Flood => {
            upkeep.map_or(Ok(()), |upkeep| upkeep.finish(world, &mut workload))?
        }
        Theme::Reboots | Theme::MixUps => reboots::stage(plan, world, &mut workload, rng)?,
        Theme::Electorate => {
            electorate::churn(world, rng)?;
            if rng.bool() {
                return electorate::restart_on_old_disks(world, rng);
            }
            world.heal();
            world.await_drains()?;
        }
        Theme::Outage => outage::stage(world, &mut workload, rng)?,
        Theme::Loss => loss::stage(plan, world, &mut workload, rng)?,
        Theme::BeyondPromise => {
            workload.run_for(AFTERMATH, world)?;
            return world.check_history();
        }
    }
    // A wrong answer explains more than the lack of progress that may follow from it.
    let has_bank = plan.mix.has_bank() && world.open_bank();
    let progress = if has_bank { atomics::demand_whole_partitions(world) } else { Ok(()) };
    let progress = progress.and_then(|()| demand_progress(world, &mut workload, rng));
    let progress = progress.and_then(|()| snapshots.map_or(Ok(()), |reader| reader.finish(world)));
    let progress = progress.and_then(|()| match (plan.theme, contests, upgrade) {
        (_, Some(contests), _) => contests.judge(world),
        (_, _, Some(upgrade)) => {
            upgrade.finish(world).and_then(|()| demand_progress(world, &mut workload, rng))
        }
        // An epilogue may expire records, of which a feed says nothing.
        (Theme::Faults, ..) if world.node_count() >= 3 && !plan.has_mirror => {
            epilogue(plan, world, &mut workload, rng)
        }
        _ => Ok(()),
    });
    let progress =
        progress.and_then(|()| mirror.iter_mut().try_for_each(|mirror| mirror.judge(world).map(drop)));
    let progress = progress.and_then(|()| tracker.map_or(Ok(()), |tracker| tracker.judge(world)));
    world.check_history().and(progress)
}

/// The tree that the faults have left is a good stage for a few that are aimed.
fn epilogue(plan: &Plan, world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    match rng.u8(..4) {
        0 if plan.has_snapshots => return turnover::stage(plan, world, workload, rng),
        0 => ailment::stage(world, workload, rng)?,
        1 => Plot::cast(world, workload, rng)?.map_or(Ok(()), Plot::hatch_any)?,
        2 if rng.u8(..4) == 0 => {
            return Plot::cast(world, workload, rng)?.map_or(Ok(()), Plot::make_both_holders_forget);
        }
        2 => rarity::stage(world, workload, rng)?,
        _ => return turnover::stage(plan, world, workload, rng),
    }
    demand_progress(world, workload, rng)?;
    if rng.bool() {
        incident::stage(world, workload, rng)?;
        demand_progress(world, workload, rng)?;
    }
    world.demand_true_status()
}

fn demand_progress(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    world.hold(Chore::Moves, Duration::from_secs(3600));
    world.await_groups()?;
    workload.drain(world)?;
    world.settle()?;
    workload.demand_service(world)?;
    if rng.u8(..4) == 0 {
        // Whatever was right only in memory is now wrong.
        for machine in world.machines() {
            world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        }
        world.heal();
        world.settle()?;
    }
    world.read_back(rng.bool()).map(drop)
}

/// Returns the faults by which the disk of a machine that is down suffers `injury`. Sometimes the watermark, which would give
/// it away, is lost too. If `is_only_victim`, it may even go back with the disk.
fn injure(machine: MachineId, injury: Injury, is_only_victim: bool, rng: &mut Rng) -> Vec<Fault> {
    let injuries = match (injury, rng.u8(..3)) {
        (Injury::Restore, 0) if is_only_victim => vec![Injury::RestoreWithWatermark],
        (_, 0 | 1) => vec![injury, Injury::LoseWatermark],
        _ => vec![injury],
    };
    injuries.into_iter().map(|injury| Fault::Injure(machine, injury)).collect()
}

fn pick<T: Copy>(options: &[T], rng: &mut Rng) -> T {
    options[rng.usize(..options.len())]
}

fn millis(options: &[u64], rng: &mut Rng) -> Duration {
    Duration::from_millis(pick(options, rng))
}

/// Anything up to twice `mean`.
fn roughly(mean: Duration, rng: &mut Rng) -> Duration {
    Duration::from_micros(rng.u64(..=2 * mean.as_micros() as u64))
}
