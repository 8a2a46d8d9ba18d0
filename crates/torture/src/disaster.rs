//! One great fault, for a large cluster: a tenth of the machines die at once, and a zone is cut off.
//!
//! While that lasts, every group that still has a majority must serve, though the way to it leads through dead
//! parents and neighbours, and though clients also ask the machines that are cut off. The others must refuse.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use fastrand::Rng;
use rightlink_bench::{Completion, Driver, Share, Ticket};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Write, is_reserved};

use crate::census::{self, Census, Group};
use crate::cluster::Cluster;
use crate::network::{Cut, Network};
use crate::recorder::Recorder;
use crate::stopwatch::Stopwatch;
use crate::toll::Toll;
use crate::verdict::RECOVERY_PATIENCE;

/// Node I is in zone I % 3, and the first zone is the one that is cut off.
pub const ZONES: usize = 3;
pub const FEWEST_NODES: u16 = 21;
/// Time for the tree to spread, and then for the roster to hear of the missing.
const BEFORE: Duration = Duration::from_secs(10);
const SHORTEST: Duration = Duration::from_secs(8);
const KEYS_A_GROUP: usize = 2;
const PROBES_AT_ONCE: usize = 128;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MOST_SURVEYORS: usize = 16;

/// Those of one group.
type Leaves = Vec<Fences>;

pub struct Disaster<'a> {
    pub cluster: &'a Cluster,
    pub network: Option<&'a Network>,
    pub recorder: &'a Recorder,
    pub stopwatch: &'a Stopwatch,
}

impl Disaster<'_> {
    /// Returns with all healed, unless it fails.
    pub fn run(&self, seed: u64) -> Result<()> {
        let rng = &mut Rng::with_seed(seed);
        self.stopwatch.sleep(BEFORE)?;
        let (victims, doomed) = self.stopwatch.retry(RECOVERY_PATIENCE, || self.plan(rng))?;
        let cuts: Vec<_> = (1..ZONES).flat_map(|to| [Cut { from: 0, to }, Cut { from: to, to: 0 }]).collect();
        self.cluster.require_all_running()?;
        self.recorder.keep_fates();
        let struck_at = self.stopwatch.micros();
        self.network.map(|network| network.cut(&cuts)).transpose()?;
        self.cluster.local.kill(&victims)?;
        let struck = Instant::now();
        self.stopwatch.note(format!("{} nodes are killed", victims.len()));

        let spared = self.spared(&victims);
        let healthy = self.await_leaders(&spared)?;
        let led_at = self.stopwatch.micros();
        let served = requests(&healthy, rng);
        self.require_service(&spared, served.clone(), struck)?;
        // Real clients cannot tell which machines are cut off. What this one is told counts in the toll.
        self.probe(&self.cluster.nodes(), &served)?;
        let refused = self.probe(&spared, &doomed)?.len();
        ensure!(refused > 0, "groups without a majority answered all {} requests", doomed.len());
        println!("disaster: {refused} of {} requests to groups without a majority failed", doomed.len());

        self.stopwatch.sleep(SHORTEST.saturating_sub(struck.elapsed()))?;
        let toll = Toll::new(self.recorder.take_fates(), healthy.iter().flatten(), struck_at);
        print!("{toll}");
        toll.require_no_refusal_from(led_at).and(self.require_few_surveyors(&spared))?;
        self.network.map(|network| network.mend(&cuts)).transpose()?;
        self.cluster.local.start(&victims)?;
        self.stopwatch.note("all is healed");
        Ok(())
    }

    /// The victims, and requests for keys that will have no majority. The fullest group is among those.
    fn plan(&self, rng: &mut Rng) -> Result<(Vec<usize>, Vec<Op>)> {
        let mut groups = Census::take(self.cluster).groups();
        groups.retain(|group| group.records > 0);
        let fullest = groups.iter().max_by_key(|group| group.records).context("no group has records")?;
        let mut nodes = self.cluster.nodes();
        rng.shuffle(&mut nodes);
        let mut victims: BTreeSet<usize> = fullest.members().take(2).collect();
        while victims.len() < self.cluster.nodes().len() / 10 {
            victims.extend(nodes.pop());
        }
        let victims = Vec::from_iter(victims);
        let spared = self.spared(&victims);
        let (lucky, doomed): (Vec<_>, Vec<_>) = groups
            .into_iter()
            .partition(|group| keeps_majority(&group.members().collect::<Vec<_>>(), &spared));
        ensure!(!lucky.is_empty(), "the tree has not spread beyond the groups that are to fail");
        Ok((victims, requests(&self.leaves(&doomed)?, rng)))
    }

    fn spared(&self, victims: &[usize]) -> Vec<usize> {
        let is_cut_off = |node: &usize| self.network.is_some() && node.is_multiple_of(ZONES);
        self.cluster.nodes().into_iter().filter(|node| !victims.contains(node) && !is_cut_off(node)).collect()
    }

    /// Waits until every group with a majority has a leader, and returns the leaves of each.
    fn await_leaders(&self, spared: &[usize]) -> Result<Vec<Leaves>> {
        let roster = self.cluster.roster(spared[0])?;
        let node_of = |machine: &_| self.cluster.local.node_at(roster.machines.get(machine)?.node());
        let mut lucky = roster.groups.clone();
        lucky.retain(|_, entry| {
            keeps_majority(&entry.members.iter().filter_map(node_of).collect::<Vec<_>>(), spared)
        });
        println!("disaster: {} of {} groups kept a majority", lucky.len(), roster.groups.len());
        self.stopwatch.retry(RECOVERY_PATIENCE, || {
            let mut groups = Census::take(self.cluster).groups();
            groups.retain(|group| lucky.contains_key(&group.id) && spared.contains(&group.leader));
            let leaderless = lucky.keys().find(|&&id| groups.iter().all(|group| group.id != id));
            ensure!(leaderless.is_none(), "{leaderless:?} has a majority, and no leader");
            groups.retain(|group| group.records > 0);
            self.leaves(&groups)
        })
    }

    fn leaves(&self, groups: &[Group]) -> Result<Vec<Leaves>> {
        let of_group = |group: &Group| {
            let leaves = census::leaves(self.cluster, group.leader, group.id)?.into_iter();
            Ok(leaves.filter(|leaf| !leaf.leaving).map(|leaf| leaf.fact.fences).collect())
        };
        groups.iter().map(of_group).collect()
    }

    fn require_service(&self, spared: &[usize], mut requests: Vec<Op>, struck: Instant) -> Result<()> {
        let (all, mut failures) = (requests.len(), 0);
        self.stopwatch.retry(RECOVERY_PATIENCE, || {
            let failed = self.probe(spared, &requests)?;
            failures += failed.len();
            requests = failed.iter().map(|(op, _)| op.clone()).collect();
            failed.first().map_or(Ok(()), |(op, cause)| {
                bail!("{} requests to groups with a majority fail, such as {op:?}: {cause}", failed.len())
            })
        })?;
        let elapsed = struck.elapsed();
        println!(
            "disaster: they had served all {all} requests {elapsed:.1?} after it, with {failures} sent again"
        );
        Ok(())
    }

    /// A survey costs a message to every machine, so if each made its own, none would have time to serve.
    fn require_few_surveyors(&self, spared: &[usize]) -> Result<()> {
        let surveyors = Census::take(self.cluster).surveyors_among(spared);
        println!("disaster: {surveyors} of the {} spared nodes made a survey", spared.len());
        ensure!(surveyors <= MOST_SURVEYORS, "{surveyors} nodes have each asked every group what it holds");
        Ok(())
    }

    /// Sends each request once, from a new client that knows only `nodes`. Returns those that failed.
    fn probe(&self, nodes: &[usize], requests: &[Op]) -> Result<Vec<(Op, String)>> {
        let recorder =
            self.recorder.knowing(nodes.iter().map(|&node| self.cluster.local.address(node)).collect());
        let mut driver = recorder.connect(PROBE_TIMEOUT, Share { clients: 1, threads: 1 })?;
        let (mut unsent, mut sent, mut completions) = (requests.iter().enumerate(), 0, Vec::new());
        loop {
            for (index, op) in unsent.by_ref().take(PROBES_AT_ONCE + completions.len() - sent) {
                driver.submit(Instant::now(), 0, Ticket(index), op.clone());
                sent += 1;
            }
            if completions.len() == requests.len() {
                let failures = completions.into_iter().filter_map(|done: Completion| {
                    Some((requests[done.ticket.0].clone(), done.result.err()?.to_string()))
                });
                return Ok(failures.collect());
            }
            driver.wait(Instant::now() + PROBE_TIMEOUT, &mut completions);
        }
    }
}

/// A read and a write for a few leaves of each group. No other client uses their keys. They are of the default table,
/// since a leaf may begin in a table that has been dropped or is yet to be made, where a refusal is right.
fn requests(groups: &[Leaves], rng: &mut Rng) -> Vec<Op> {
    let key_in = |leaf: &Fences| {
        Some([&leaf.low[..], b"\0disaster"].concat()).filter(|key| leaf.contains(key) && !is_reserved(key))
    };
    let keys =
        groups.iter().flat_map(|leaves| rng.choose_multiple(leaves.iter().filter_map(key_in), KEYS_A_GROUP));
    keys.map(Bytes::from)
        .flat_map(|key| [Op::Get { key: key.clone() }, Op::Write { id: None, write: Write::Delete { key } }])
        .collect()
}

fn keeps_majority(members: &[usize], spared: &[usize]) -> bool {
    2 * members.iter().filter(|member| spared.contains(member)).count() > members.len()
}
