//! What a proxy says of itself, for its health checks and its metrics.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use rightlink_protocol::traffic::Traffic;

use super::upstream::UpstreamCounts;
use crate::meter::Readings;

/// A proxy's figures after the latest turn of its thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProxyStatus {
    /// Whether it has heard from the cluster lately, and so passes requests on.
    pub is_ready: bool,
    /// Operations that wait for the cluster.
    pub in_flight: usize,
    /// Clients of the native protocol. All gRPC callers together count as one.
    pub client_connections: usize,
    pub upstream: UpstreamCounts,
}

/// Lets other threads read a proxy's figures. Clones share them.
#[derive(Clone, Default)]
pub struct ProxyMonitor {
    status: Arc<Mutex<ProxyStatus>>,
    readings: Readings,
}

impl ProxyMonitor {
    pub fn status(&self) -> ProxyStatus {
        *self.lock()
    }

    /// Returns what the proxy's clients have asked of it, and how they fared.
    pub fn traffic(&self) -> Traffic {
        self.readings.traffic(Instant::now())
    }

    pub(super) fn readings(&self) -> &Readings {
        &self.readings
    }

    pub(super) fn publish(&self, status: ProxyStatus) {
        *self.lock() = status;
    }

    fn lock(&self) -> MutexGuard<'_, ProxyStatus> {
        self.status.lock().expect("a panic ends the process")
    }
}

impl fmt::Debug for ProxyMonitor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.status().fmt(f)
    }
}
