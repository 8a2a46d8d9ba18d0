//! How much of each machine's memory the sessions of all its groups take.
//!
//! A leader decides what its followers must remember, and cannot see their other groups. So a machine that has many sessions
//! says so in its heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Limits, MachineId, Time};

/// A machine that has died must not keep its groups short of room.
const REPORT_LIFE: Duration = Duration::from_secs(3);

/// The size of this machine's sessions, and what others have lately said of theirs.
#[derive(Default)]
pub struct SessionMemory {
    own_bytes: usize,
    reports: BTreeMap<MachineId, (Time, usize)>,
}

impl SessionMemory {
    /// Takes the size of this machine's sessions.
    pub fn tick(&mut self, bytes: usize, now: Time) {
        self.own_bytes = bytes;
        self.reports.retain(|_, &mut (at, _)| now - at < REPORT_LIFE);
    }

    /// Returns what to say in a heartbeat. In ordinary use that is zero, which adds nothing to its size.
    pub fn report(&self, limits: &Limits) -> usize {
        if self.own_bytes < limits.few_session_bytes() { 0 } else { self.own_bytes }
    }

    pub fn handle_report(&mut self, from: MachineId, bytes: usize, now: Time) {
        match bytes {
            0 => self.reports.remove(&from),
            _ => self.reports.insert(from, (now, bytes)),
        };
    }

    /// Returns the most that this machine, or one of these, is known to have.
    pub fn fullest(&self, machines: &[MachineId]) -> usize {
        let reports = machines.iter().filter_map(|machine| self.reports.get(machine));
        reports.fold(self.own_bytes, |most, &(_, bytes)| most.max(bytes))
    }
}
