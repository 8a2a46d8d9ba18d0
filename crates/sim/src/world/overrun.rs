//! When a sound disk was given more than it could write. The simulator measures this at the disk, so that it need not take
//! a machine's word for being overloaded.

use std::ops::Range;
use std::time::Duration;

use rightlink_protocol::{Limits, MachineId, Time};

use super::{DiskHealth, World};

/// The spells in which one disk was overrun. The last ends at [`Time::NEVER`] while it lasts.
#[derive(Default)]
pub struct Overruns(Vec<Range<Time>>);

impl Overruns {
    pub fn note(&mut self, now: Time, is_overrun: bool) {
        match (self.0.last_mut().filter(|spell| spell.end == Time::NEVER), is_overrun) {
            (None, true) => self.0.push(now..Time::NEVER),
            (Some(spell), false) => spell.end = now,
            _ => {}
        }
    }

    fn time_within(&self, span: &Range<Time>) -> Duration {
        let overlaps = self.0.iter().map(|spell| spell.start.max(span.start)..spell.end.min(span.end));
        overlaps.filter(|overlap| !overlap.is_empty()).map(|overlap| overlap.end - overlap.start).sum()
    }
}

impl World {
    /// Records whether the machine's disk is overrun now. No workload of a seed comes near the real limit, so that one
    /// is not watched.
    pub(super) fn watch_for_overrun(&mut self, id: MachineId) {
        let (now, limit) = (self.now, self.setup.limits.backlog_bytes);
        if limit < Limits::default().backlog_bytes {
            let host = self.host(id);
            host.overruns.note(now, host.disk.is_overrun(limit));
        }
    }

    /// Returns for how much of `span` a leader's disk was sound, at work, and yet further behind than its limit. If that disk
    /// is slow or hung, a write needs those of all the other `members`, and so the worst of them counts.
    pub fn time_overrun(&self, leader: MachineId, members: &[MachineId], span: &Range<Time>) -> Duration {
        let lags = matches!(
            self.hosts[&leader].disk.health,
            DiskHealth::Slow(_) | DiskHealth::Hung | DiskHealth::StoreHung
        );
        let others = members.iter().filter(|_| lags);
        let needed = others.chain([&leader]).filter_map(|id| self.hosts.get(id));
        needed.map(|host| host.overruns.time_within(span)).max().unwrap_or_default()
    }
}
