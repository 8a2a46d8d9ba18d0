//! The faults. They are dealt from a shuffled deck, so that even a short run meets most kinds.
//!
//! Each fault is undone before the next, but the cluster gets no time to recover, except before harm to a disk:
//! the promises hold only while a group has at most one disk that has forgotten something.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use fastrand::Rng;
use rightlink_local::Signal;
use rightlink_protocol::Limits;

use crate::census::{Census, Group, require_readable};
use crate::cluster::Cluster;
use crate::network::{Cut, Network};
use crate::stopwatch::Stopwatch;
use crate::verdict::{RECOVERY_PATIENCE, await_whole};
use crate::{departure, disk};

/// In milliseconds: from shorter than an election to longer than a client waits.
const OUTAGE: Range<u64> = 100..3000;
const CALM: Range<u64> = 300..1500;
/// Long enough for a node to have begun its recovery, and often too short to finish it.
const MOMENT: Range<u64> = 20..400;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    /// kill -9
    Kill,
    /// kill -9 of two members of a group
    KillMajority,
    /// kill -9 of every node
    KillAll,
    /// SIGSTOP
    Pause,
    /// No other node hears it, and it hears none
    Isolate,
    /// Either what it sends or what it is sent is lost
    OneWay,
    /// It can reach only one other node, which reaches all
    Bridge,
    /// It restarts without its mark
    Reboot,
    /// Every node restarts without its mark
    RebootAll,
    /// It restarts with an empty disk
    Wipe,
    /// It restarts with an old copy of its disk
    Restore,
    /// It restarts with a few bits of one file flipped
    FlipBits,
    /// It restarts with one file cut short
    Truncate,
    /// It stays dead until the cluster has replaced it, and then returns
    Replace,
    /// It is drained, running or dead, and joins again as a new machine
    Drain,
}

pub struct Nemesis<'a> {
    cluster: &'a Cluster,
    network: Option<&'a Network>,
    stopwatch: &'a Stopwatch,
    rng: Rng,
    kinds: Vec<Fault>,
    counts: BTreeMap<Fault, u32>,
    /// How often every node was stopped in the course of harming a disk.
    traps: u32,
    /// The node whose disk was harmed last, if it has not been seen to read them all since.
    harmed: Option<usize>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        cluster: &'a Cluster,
        network: Option<&'a Network>,
        stopwatch: &'a Stopwatch,
        seed: u64,
        wanted: &[Fault],
    ) -> Nemesis<'a> {
        let mut kinds = if wanted.is_empty() { Fault::value_variants() } else { wanted }.to_vec();
        kinds.retain(|fault| network.is_some() || !fault.is_partition());
        kinds.retain(|fault| cluster.nodes().len() >= departure::FEWEST_NODES || !fault.is_departure());
        Nemesis {
            cluster,
            network,
            stopwatch,
            rng: Rng::with_seed(seed),
            kinds,
            counts: BTreeMap::new(),
            traps: 0,
            harmed: None,
        }
    }

    /// Returns with every fault undone, unless it fails.
    pub fn run(&mut self, is_over: impl Fn() -> bool) -> Result<()> {
        let mut deck = Vec::new();
        loop {
            // Each fault has dice of its own, so what it finds the cluster doing cannot change the later ones.
            let mut rng = self.rng.fork();
            self.wait(CALM, &mut rng)?;
            self.cluster.require_all_running()?;
            if deck.is_empty() {
                deck.clone_from(&self.kinds);
                self.rng.shuffle(&mut deck);
            }
            let fault = deck.pop();
            if fault.is_some_and(|fault| fault.harms_disk() || fault.is_departure()) {
                self.await_sound_disks()?;
            }
            if is_over() {
                return self.await_sound_disks();
            }
            if let Some(fault) = fault {
                let group = self.aim(&mut rng)?;
                self.stopwatch.note(format!(
                    "{fault}: node {}, which leads {:?} at {} a second",
                    group.leader, group.followers, group.load
                ));
                *self.counts.entry(fault).or_default() += 1;
                self.inflict(fault, &group, &mut rng)?;
            }
        }
    }

    pub fn counts(&self) -> String {
        let count = |fault: &Fault| format!("{fault} {}", self.counts.get(fault).unwrap_or(&0));
        let counts: Vec<_> = self.kinds.iter().map(count).collect();
        format!("{} ({})", self.counts.values().sum::<u32>(), counts.join(", "))
    }

    /// Returns the longest delay of expiry that the outages of the whole cluster excuse. A few outages excuse none.
    pub fn excusable_delay(&self) -> Duration {
        let outages = [Fault::KillAll, Fault::RebootAll].iter().filter_map(|fault| self.counts.get(fault));
        excusable_delay(outages.sum(), self.traps)
    }

    /// Mostly the busiest group, but the roster and the quiet ones must have their turn.
    fn aim(&self, rng: &mut Rng) -> Result<Group> {
        let (at_random, draw) = (rng.u8(..5) == 0, rng.usize(..));
        self.stopwatch.retry(RECOVERY_PATIENCE, || {
            let mut groups = Census::take(self.cluster).groups();
            groups.retain(|group| !group.followers.is_empty());
            groups.sort_by_key(|group| std::cmp::Reverse(group.load));
            let index = if at_random { draw % groups.len().max(1) } else { 0 };
            groups.into_iter().nth(index).context("no group serves, though every fault has been undone")
        })
    }

    fn inflict(&mut self, fault: Fault, group: &Group, rng: &mut Rng) -> Result<()> {
        let (victim, everyone) = (group.leader, self.cluster.nodes());
        let follower = group.followers[rng.usize(..) % group.followers.len()];
        let others = || everyone.iter().copied().filter(move |&node| node != victim);
        let (outward, inward) = (|to| Cut { from: victim, to }, |from| Cut { from, to: victim });
        let both_ways = |node| [outward(node), inward(node)];
        match fault {
            Fault::Kill => self.crash(&[victim], rng),
            Fault::KillMajority => self.crash(&[victim, follower], rng),
            Fault::KillAll => self.crash(&everyone, rng),
            Fault::Pause => {
                self.cluster.local.signal(victim, Signal::Pause);
                self.wait(OUTAGE, rng)?;
                self.cluster.local.signal(victim, Signal::Resume);
                Ok(())
            }
            Fault::Isolate => self.partition(others().flat_map(both_ways).collect(), rng),
            Fault::OneWay if rng.bool() => self.partition(others().map(outward).collect(), rng),
            Fault::OneWay => self.partition(others().map(inward).collect(), rng),
            Fault::Bridge => {
                self.partition(others().filter(|&node| node != follower).flat_map(both_ways).collect(), rng)
            }
            Fault::Reboot => self.reboot(&[victim], rng),
            Fault::RebootAll => self.reboot(&everyone, rng),
            Fault::Wipe | Fault::Restore | Fault::FlipBits | Fault::Truncate => {
                self.harm_disk(fault, victim, follower, rng)
            }
            Fault::Replace => {
                departure::have_replaced(victim, self.cluster, self.stopwatch)?;
                self.restart(&[victim], rng)
            }
            Fault::Drain => self.drain(victim, rng),
        }
    }

    fn crash(&self, nodes: &[usize], rng: &mut Rng) -> Result<()> {
        self.kill(nodes)?;
        self.wait(OUTAGE, rng)?;
        self.restart(nodes, rng)
    }

    fn drain(&self, node: usize, rng: &mut Rng) -> Result<()> {
        departure::drain(node, rng.bool(), self.cluster, self.stopwatch)?;
        // That copy is of a machine that has left, and would only be told to leave again.
        let _ = std::fs::remove_dir_all(self.old_copy(node));
        self.restart(&[node], rng)?;
        self.stopwatch.retry(RECOVERY_PATIENCE, || self.cluster.learn_roster_from(node))
    }

    fn old_copy(&self, node: usize) -> std::path::PathBuf {
        self.cluster.scratch().join(format!("old-copy-{node}"))
    }

    fn reboot(&self, nodes: &[usize], rng: &mut Rng) -> Result<()> {
        self.kill(nodes)?;
        nodes.iter().try_for_each(|&node| self.cluster.remove_mark(node))?;
        self.wait(OUTAGE, rng)?;
        self.restart(nodes, rng)
    }

    fn partition(&self, cuts: Vec<Cut>, rng: &mut Rng) -> Result<()> {
        let network = self.network.context("there is no network to cut")?;
        network.cut(&cuts)?;
        self.wait(OUTAGE, rng)?;
        network.mend(&cuts)
    }

    /// Half the time this sets the trap that Rule 9 is for. One follower sleeps through some writes. The
    /// victim forgets them, and comes back while their only other holder is down.
    fn harm_disk(&mut self, fault: Fault, victim: usize, follower: usize, rng: &mut Rng) -> Result<()> {
        let (local, dir) = (&self.cluster.local, self.cluster.local.data_dir(victim));
        let old_copy = self.old_copy(victim);
        let (trap, loses_mark, takes_new_copy) = (rng.bool(), rng.bool(), rng.bool());
        if fault == Fault::Restore && (takes_new_copy || !old_copy.exists()) {
            local.signal(victim, Signal::Pause);
            disk::copy(&dir, &old_copy)?;
            local.signal(victim, Signal::Resume);
            self.wait(CALM, rng)?;
        }
        let mut down = vec![victim];
        if trap {
            self.traps += 1;
            self.kill(&[follower])?;
            self.wait(CALM, rng)?;
            down = self.cluster.nodes();
            down.retain(|&node| node != follower);
        }
        self.kill(&down)?;
        let harm = match fault {
            Fault::Wipe => disk::wipe(&dir).map(|()| "wiped".to_owned()),
            Fault::Restore => disk::copy(&old_copy, &dir).map(|()| "restored".to_owned()),
            Fault::FlipBits => disk::flip_bits(&dir, &mut rng.fork()).map(|what| format!("flipped {what}")),
            _ => disk::truncate(&dir, &mut rng.fork()).map(|what| format!("truncated {what}")),
        }?;
        self.harmed = Some(victim);
        if loses_mark {
            self.cluster.remove_mark(victim)?;
        }
        self.stopwatch.note(format!("  {harm}{}", if loses_mark { ", and removed the mark" } else { "" }));
        if trap {
            self.stopwatch.note(format!("  it starts alone with node {follower}, which is behind"));
            self.restart(&[victim, follower], rng)?;
            self.wait(OUTAGE, rng)?;
        }
        self.restart(&down, rng)
    }

    fn kill(&self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.cluster.local.require_running(node))?;
        Ok(self.cluster.local.kill(nodes)?)
    }

    /// One time in three, the first of them crashes again while it recovers.
    fn restart(&self, nodes: &[usize], rng: &mut Rng) -> Result<()> {
        self.cluster.local.start(nodes)?;
        if rng.u8(..3) == 0 {
            self.wait(MOMENT, rng)?;
            self.stopwatch.note(format!("  node {} is killed again", nodes[0]));
            self.kill(&nodes[..1])?;
            self.cluster.local.start(&nodes[..1])?;
        }
        Ok(())
    }

    fn await_sound_disks(&mut self) -> Result<()> {
        await_whole(self.cluster, self.stopwatch)?;
        if let Some(node) = self.harmed.take() {
            let readable = self.stopwatch.retry(RECOVERY_PATIENCE, || require_readable(self.cluster, node));
            readable.context("a damaged disk was not repaired")?;
            await_whole(self.cluster, self.stopwatch)?;
        }
        Ok(())
    }

    fn wait(&self, millis: Range<u64>, rng: &mut Rng) -> Result<()> {
        self.stopwatch.sleep(Duration::from_millis(rng.u64(millis)))
    }
}

fn excusable_delay(outages: u32, traps: u32) -> Duration {
    // Twice the longest outage leaves time for the nodes to start.
    let downtime = 2 * Duration::from_millis(OUTAGE.end);
    if downtime * outages <= RECOVERY_PATIENCE / 2 {
        return Duration::ZERO;
    }
    // The cluster's clock goes on from the last checkpoint.
    (downtime + Limits::default().checkpoint_interval) * (outages + traps)
}

impl Fault {
    fn is_partition(self) -> bool {
        matches!(self, Fault::Isolate | Fault::OneWay | Fault::Bridge)
    }

    fn is_departure(self) -> bool {
        matches!(self, Fault::Replace | Fault::Drain)
    }

    /// A lost mark forgets nothing, but it takes away a proof. Beside a disk that did forget, that could
    /// rightly leave a group waiting for an operator.
    fn harms_disk(self) -> bool {
        use Fault::*;
        matches!(self, Reboot | RebootAll | Wipe | Restore | FlipBits | Truncate)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no fault is hidden").get_name())
    }
}
