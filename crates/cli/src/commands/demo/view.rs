//! What the demo shows: a screen that is redrawn on a terminal, and a line a second anywhere else.

use std::collections::{BTreeMap, VecDeque};
use std::io::{IsTerminal, stdout};
use std::time::{Duration, Instant};

use indicatif::HumanCount;
use rightlink_census::Census;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::Counters;
use rightlink_wire::Address;

use super::scanners::Sample;
use crate::commands::status;
use crate::failure::Result;
use crate::output::{self, Reader, count};

const HISTORY: usize = 60;
const EVENTS: usize = 3;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

pub struct View {
    is_terminal: bool,
    /// An address at which a visitor can try the cluster.
    entrance: Address,
    start: Instant,
    last_frame: Instant,
    last_counters: BTreeMap<MachineId, Counters>,
    /// For each recent frame, the operations a second and the slowest of them in microseconds.
    history: VecDeque<[u64; 2]>,
    events: VecDeque<String>,
    failed: u64,
    wrong: u64,
}

impl View {
    pub fn new(addresses: &[Address]) -> View {
        View {
            is_terminal: stdout().is_terminal(),
            entrance: addresses[..2].join(",").into(),
            start: Instant::now(),
            last_frame: Instant::now(),
            last_counters: BTreeMap::new(),
            history: VecDeque::new(),
            events: VecDeque::new(),
            failed: 0,
            wrong: 0,
        }
    }

    pub fn announce(&mut self, event: String) -> Result {
        let event = format!("{:>4}s  {event}", self.start.elapsed().as_secs());
        if !self.is_terminal {
            output::line(&event)?;
        }
        remember(&mut self.events, event, EVENTS);
        Ok(())
    }

    pub fn draw(&mut self, census: &Census, sample: Sample) -> Result<Reader> {
        let span = std::mem::replace(&mut self.last_frame, Instant::now()).elapsed();
        let (clients, tree) = (self.clients(sample, span), shape(census));
        let text = if self.is_terminal {
            let rows = [
                ["clients".into(), clients],
                ["rate".into(), self.sparkline(0)],
                ["slowest".into(), self.sparkline(1)],
                ["tree".into(), tree],
                ["each second".into(), self.activity(census, span)],
            ];
            format!(
                "{CLEAR_SCREEN}\x1b[1mRightlink\x1b[0m: 200 depots' scanners insert, look up and scan. Ctrl-C ends the demo.\n\
                 Join in: rightlink --cluster {} scan --from 1 --to 2 --reverse --limit 5\n\n{}\n\n{}\n\n{}\n",
                self.entrance,
                output::table(&rows),
                status::machine_table(census),
                self.events.make_contiguous().join("\n"),
            )
        } else {
            format!("{:>4}s  {clients}; {tree}\n", self.start.elapsed().as_secs())
        };
        output::write(text.as_bytes())
    }

    fn clients(&mut self, Sample { mut latencies, failed, wrong }: Sample, span: Duration) -> String {
        latencies.sort_unstable();
        let at = |percent: usize| latencies.get(latencies.len().saturating_sub(1) * percent / 100).copied();
        let [p99, slowest] = [99, 100].map(|percent| at(percent).unwrap_or_default());
        let rate = per_second(latencies.len() as u64 - failed, span);
        remember(&mut self.history, [rate, slowest.as_micros() as u64], HISTORY);
        (self.failed, self.wrong) = (self.failed + failed, self.wrong + wrong);
        let (rate, failed, wrong) = (HumanCount(rate), self.failed, self.wrong);
        format!("{rate} op/s, p99 {p99:.1?}, slowest {slowest:.0?}, {failed} failed, {wrong} wrong")
    }

    /// By machine, since a machine's counters begin again when it restarts.
    fn activity(&mut self, census: &Census, span: Duration) -> String {
        let now: BTreeMap<_, _> =
            census.up().map(|status| (status.machine, status.counters.clone())).collect();
        let rate = |of: fn(&Counters) -> u64| {
            let rise = |(machine, now)| of(now).saturating_sub(self.last_counters.get(machine).map_or(0, of));
            per_second(now.iter().map(rise).sum(), span)
        };
        let text = format!(
            "{}, {}, {}",
            count(rate(|counters| counters.leaf_splits + counters.interior_splits), "split"),
            count(rate(|counters| counters.handoffs), "handoff"),
            count(rate(|counters| counters.relays_sent), "relay"),
        );
        self.last_counters = now;
        text
    }

    fn sparkline(&self, series: usize) -> String {
        const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
        let values = self.history.iter().map(|frame| frame[series]);
        let peak = values.clone().max().unwrap_or(0).max(1);
        values.map(|value| BARS[((value * 7 + peak / 2) / peak) as usize]).collect()
    }
}

fn shape(census: &Census) -> String {
    let mut levels: BTreeMap<usize, u64> = BTreeMap::new();
    for replica in census.tree_groups().iter().filter_map(|group| group.freshest()) {
        for (level, nodes) in replica.nodes.iter().enumerate() {
            *levels.entry(level).or_default() += nodes;
        }
    }
    let levels: Vec<_> = levels.values().rev().map(|&nodes| HumanCount(nodes).to_string()).collect();
    format!("{}, nodes by level {}", count(census.records(), "record"), levels.join(" > "))
}

fn per_second(events: u64, span: Duration) -> u64 {
    (events as f64 / span.as_secs_f64()).round() as u64
}

fn remember<T>(recent: &mut VecDeque<T>, item: T, limit: usize) {
    if recent.len() == limit {
        recent.pop_front();
    }
    recent.push_back(item);
}
