//! Twins: two live processes that run as one machine.
//!
//! Incarnations keep both from counting (Rule 12, `replica/incarnation.rs`). What is here only decides which of the
//! two a peer listens to, and makes the other stop, so that an operator's slip disturbs nothing and is noticed.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;

use crate::storage::LogSeq;
use crate::{MachineId, Time};

/// For this long after a second process was seen, `status` says so.
const REPORTED_FOR: Duration = Duration::from_secs(60);

/// Why a process must stop: another one speaks for its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Eviction {
    /// The other process is running, and `witness` listens to it.
    Twin { witness: MachineId },
    /// The other process has claimed this one's place in `group`, and `witness` has recorded that.
    Replaced { group: GroupId, witness: MachineId },
}

/// The twins that a machine has met: its own, and those of its peers.
#[derive(Default)]
pub struct Twins {
    /// With the log batch that must be synced before the process stops.
    eviction: Option<(Eviction, LogSeq)>,
    seen_at: BTreeMap<MachineId, Time>,
}

impl Twins {
    /// Makes this process stop once `batch` is synced.
    pub fn evict(&mut self, eviction: Eviction, batch: LogSeq) {
        self.eviction = Some((eviction, batch));
    }

    pub fn is_evicted(&self) -> bool {
        self.eviction.is_some()
    }

    /// Whether this process has been fenced in some group.
    pub fn is_replaced(&self) -> bool {
        matches!(self.eviction, Some((Eviction::Replaced { .. }, _)))
    }

    /// Why this process must stop now, if it must.
    pub fn eviction(&self, synced: LogSeq) -> Option<Eviction> {
        self.eviction.filter(|&(_, batch)| batch <= synced).map(|(eviction, _)| eviction)
    }

    /// Notes that a second process has run as `machine`.
    pub fn note(&mut self, machine: MachineId, now: Time) {
        self.seen_at.retain(|_, seen_at| now - *seen_at < REPORTED_FOR);
        self.seen_at.insert(machine, now);
    }

    /// The machines of which a second process was seen lately.
    pub fn seen_lately(&self, now: Time) -> Vec<MachineId> {
        let lately = self.seen_at.iter().filter(|&(_, &seen_at)| now - seen_at < REPORTED_FOR);
        lately.map(|(&machine, _)| machine).collect()
    }
}
