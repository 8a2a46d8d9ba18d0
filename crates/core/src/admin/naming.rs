//! Which operators' requests must name their cluster, and the requests about the proxies that an upgrade would shut out.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::AdminRequest;

/// The server answers these itself, since only it knows what a connection has named.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamingRequest {
    /// Asks for the proxies of an earlier release that have called lately.
    ListUnnamed,
    /// A proxy of format 9 asks this when it starts, and is told that callers must name their cluster.
    ReportUnnamed(Vec<UnnamedCaller>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamingReply {
    Unnamed(Vec<UnnamedCaller>),
    Reported { requires_id: bool },
}

/// A proxy of an earlier release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnnamedCaller {
    /// Its certificate's name or its IP address.
    pub who: String,
    pub idle_for: Duration,
}

impl fmt::Display for UnnamedCaller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {} s ago", self.who.escape_debug(), self.idle_for.as_secs())
    }
}

impl AdminRequest {
    /// Says whether only a caller that names the cluster may ask this. Others may look at the cluster's state, though not at
    /// its tree, and may take the steps by which a machine first enters a cluster.
    pub fn needs_cluster_id(&self) -> bool {
        use AdminRequest::{Copies, Draft, Found, Join, Naming, Nodes, Seeds};
        match self {
            Draft(_) | Found(_) | Join(_) | Seeds => false,
            // The request itself names the cluster that is left, which must be that of `--leave-cluster`.
            _ if self.is_for_fork() => false,
            Nodes { .. } | Copies { .. } | Naming(_) => true,
            _ => !self.only_reads(),
        }
    }
}
