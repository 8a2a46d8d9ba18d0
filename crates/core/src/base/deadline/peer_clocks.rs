//! Bounds on the other machines' clocks, by which a deadline passes from one clock to another without getting later.
//!
//! Copies of the cluster's clock lag one another by the delays of their links, which have no limit. So a deadline is put into
//! a peer's terms by the least that its clock can show, and taken out of a peer's terms by the most.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Reading, Stamp};

use super::Issuer;
use crate::base::clock::greatest_drift;
use crate::{Format, MachineId, Time};

#[derive(Default)]
pub struct PeerClocks {
    by_id: BTreeMap<MachineId, PeerClock>,
    /// When this process last noticed a gap. It cannot tell how long ago anything before that was.
    gap_at: Option<Time>,
}

struct PeerClock {
    issuer: Issuer,
    /// Its copy of the cluster's clock showed at least this at that time.
    floor: (Stamp, Time),
    /// Its monotonic clock showed at most the first time at the second.
    ceiling: Option<(Time, Time)>,
}

impl PeerClocks {
    /// Takes the stamp of an envelope that had been read by the time `arrived`.
    pub fn hear(&mut self, issuer: Issuer, stamp: Stamp, arrived: Time) {
        match self.by_id.get_mut(&issuer.machine).filter(|known| known.issuer == issuer) {
            Some(known) if stamp > known.floor.0 => known.floor = (stamp, arrived),
            Some(_) => {}
            None => {
                _ = self
                    .by_id
                    .insert(issuer.machine, PeerClock { issuer, floor: (stamp, arrived), ceiling: None })
            }
        }
    }

    /// Notes that the peer's monotonic clock showed at most `theirs` when this machine's showed `ours`.
    pub fn set_ceiling(&mut self, machine: MachineId, theirs: Time, ours: Time) {
        if let Some(known) = self.by_id.get_mut(&machine).filter(|_| self.gap_at < Some(ours)) {
            known.ceiling = Some((theirs, ours));
        }
    }

    /// Drops the bounds that rest on this process having counted all time.
    pub fn handle_gap(&mut self, now: Time) {
        self.gap_at = Some(now);
        self.by_id.values_mut().for_each(|known| known.ceiling = None);
    }

    /// Returns the clock of `machine` that is known.
    pub fn issuer_of(&self, machine: MachineId) -> Option<Issuer> {
        Some(self.by_id.get(&machine)?.issuer)
    }

    /// Returns when the upper bound on that clock was taken, if there is one.
    pub fn ceiling_taken_at(&self, machine: MachineId) -> Option<Time> {
        Some(self.by_id.get(&machine)?.ceiling?.1)
    }

    /// Returns a reading that the clock of that process has reached.
    pub fn floor_of(&self, machine: MachineId, now: Time) -> Option<Stamp> {
        let (stamp, arrived) = self.by_id.get(&machine)?.floor;
        let age = now - arrived;
        Some(Stamp(stamp.0.saturating_add((age - greatest_drift(age)).as_millis() as u64)))
    }

    /// Returns the peer that a deadline was reckoned from, and the time that is sure to be left, if any is. This machine's own
    /// clock shows `own`.
    pub fn time_until(
        &self,
        deadline: Reading,
        now: Time,
        own: Stamp,
        format: Format,
    ) -> Option<(MachineId, Duration)> {
        let mut peers =
            self.by_id.iter().filter(|&(&id, _)| format < Format::V10 || Issuer::may_be(id, deadline.run));
        peers.find_map(|(&id, peer)| {
            let (theirs, ours) = peer.ceiling?;
            let age = now - ours;
            Some((id, peer.issuer.time_until(deadline, theirs + age + greatest_drift(age), own, format)?))
        })
    }
}
