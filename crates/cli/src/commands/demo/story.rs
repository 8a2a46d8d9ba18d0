//! What has happened in the demo so far.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_census::Census;
use rightlink_protocol::MachineId;
use tokio::time::Instant;

use super::ledger::Audit;
use super::scanners::Sample;
use crate::failure::{Exit, Result};
use crate::output::{count, note};

const FRAMES_KEPT: usize = 60;

pub struct Story {
    pub began: Instant,
    pub frames: VecDeque<Frame>,
    /// Each with the time since the beginning.
    pub events: Vec<(Duration, String)>,
    pub failed: u64,
    pub wrong: u64,
    /// The most that any audit has missed: a record that comes back was lost all the same.
    pub lost: usize,
    pub audit: Option<Audit>,
    kills: u64,
    /// When the latest kill was, until an audit that began after it has ended.
    unaudited_kill: Option<Instant>,
    /// By machine, since a machine begins to count again when it restarts.
    splits: BTreeMap<MachineId, u64>,
}

/// About a second.
#[derive(Clone, Copy, Default)]
pub struct Frame {
    pub ended: Duration,
    pub operations_a_second: u64,
    pub splits_a_second: u64,
    pub p99: Duration,
    pub slowest: Duration,
}

impl Story {
    pub fn new() -> Story {
        Story {
            began: Instant::now(),
            frames: VecDeque::new(),
            events: Vec::new(),
            failed: 0,
            wrong: 0,
            lost: 0,
            audit: None,
            kills: 0,
            unaudited_kill: None,
            splits: BTreeMap::new(),
        }
    }

    /// The time that the cluster took to start is no part of it.
    pub fn begin(&mut self) {
        self.began = Instant::now();
    }

    pub fn latest(&self) -> Frame {
        self.frames.back().copied().unwrap_or_default()
    }

    pub fn advance(&mut self, census: &Census, Sample { mut latencies, failed, wrong }: Sample) {
        let ended = self.began.elapsed();
        let span = ended - self.latest().ended;
        let per_second = |events: u64| (events as f64 / span.as_secs_f64()).round() as u64;
        let splits = census.up().map(|status| {
            let total = status.counters.leaf_splits;
            total.saturating_sub(self.splits.insert(status.machine, total).unwrap_or(0))
        });
        latencies.sort_unstable();
        let at = |percent: usize| latencies.get(latencies.len().saturating_sub(1) * percent / 100).copied();
        let frame = Frame {
            ended,
            operations_a_second: per_second(latencies.len() as u64 - failed),
            splits_a_second: per_second(splits.sum()),
            p99: at(99).unwrap_or_default(),
            slowest: at(100).unwrap_or_default(),
        };
        if self.frames.len() == FRAMES_KEPT {
            self.frames.pop_front();
        }
        self.frames.push_back(frame);
        (self.failed, self.wrong) = (self.failed + failed, self.wrong + wrong);
    }

    pub fn announce(&mut self, event: String) {
        self.events.push((self.began.elapsed(), event));
    }

    pub fn note_kill(&mut self, address: &str) {
        (self.kills, self.unaudited_kill) = (self.kills + 1, Some(Instant::now()));
        self.announce(format!("kill -9 {address}, the busiest machine"));
    }

    pub fn note_audit(&mut self, audit: Audit) {
        (self.audit, self.lost) = (Some(audit), self.lost.max(audit.lost));
        if self.unaudited_kill.take_if(|killed| *killed < audit.began).is_some() {
            self.announce(format!(
                "read back {} after the kill: {} lost",
                count(audit.sought, "record"),
                audit.lost
            ));
        }
    }

    pub fn conclude(&self) -> Result {
        let Some(audit) = self.audit else {
            return self.judge("The demo ended before its first audit".into());
        };
        let (kills, sought) = (count(self.kills, "kill"), count(audit.sought, "acknowledged record"));
        self.judge(format!("{kills}. The last audit looked for {sought}: {} lost", self.lost))
    }

    fn judge(&self, audited: String) -> Result {
        let summary = format!("{audited}, with {}.", count(self.wrong, "wrong answer"));
        if self.lost > 0 || self.wrong > 0 {
            return Err(Exit::Negative.because(summary));
        }
        note(summary);
        Ok(())
    }
}
