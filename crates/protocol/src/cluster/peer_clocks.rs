//! Bounds on the other machines' clocks, by which a deadline passes from one clock to another without getting later.
//!
//! Copies of the cluster's clock lag one another by the delays of their links, which have no limit. So a deadline is put into
//! a peer's terms by the least that its clock can show, and taken out of a peer's terms by the most.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Reading, Stamp};

use crate::base::clock::{greatest_drift, time_until};
use crate::message::heartbeat::MachineHeartbeat;
use crate::{MachineId, Start, Time};

#[derive(Default)]
pub struct PeerClocks {
    by_id: BTreeMap<MachineId, PeerClock>,
}

struct PeerClock {
    start: Start,
    /// Its copy of the cluster's clock showed at least this at that time.
    floor: (Stamp, Time),
    /// Its monotonic clock showed at most the first time at the second.
    ceiling: Option<(Time, Time)>,
}

impl PeerClocks {
    /// Takes the stamp of an envelope that had been read by the time `arrived`.
    pub fn hear(&mut self, from: MachineId, start: Start, stamp: Stamp, arrived: Time) {
        match self.by_id.get_mut(&from).filter(|known| known.start == start) {
            Some(known) if stamp > known.floor.0 => known.floor = (stamp, arrived),
            Some(_) => {}
            None => _ = self.by_id.insert(from, PeerClock { start, floor: (stamp, arrived), ceiling: None }),
        }
    }

    /// Takes a heartbeat. The one that it echoes left this machine before it reached the peer.
    pub fn handle_heartbeat(&mut self, from: MachineId, heartbeat: &MachineHeartbeat) {
        if let Some(((echoed, held), known)) = heartbeat.echo.zip(self.by_id.get_mut(&from)) {
            let reached_it = heartbeat.sent_at.saturating_sub(held);
            known.ceiling = Some((Time::from_micros(reached_it), Time::from_micros(echoed)));
        }
    }

    /// Returns the process of `machine` whose clock is known.
    pub fn start_of(&self, machine: MachineId) -> Option<Start> {
        Some(self.by_id.get(&machine)?.start)
    }

    /// Returns a reading that the clock of that process has reached.
    pub fn floor_of(&self, machine: MachineId, now: Time) -> Option<Stamp> {
        let (stamp, arrived) = self.by_id.get(&machine)?.floor;
        let age = now - arrived;
        Some(Stamp(stamp.0.saturating_add((age - greatest_drift(age)).as_millis() as u64)))
    }

    /// Returns the time that is sure to be left until a deadline of some peer's run, if any is.
    pub fn time_until(&self, deadline: Reading, now: Time) -> Option<Duration> {
        self.by_id.values().find_map(|peer| {
            let (theirs, ours) = peer.ceiling?;
            let age = now - ours;
            time_until(deadline, peer.start, theirs + age + greatest_drift(age))
        })
    }
}
