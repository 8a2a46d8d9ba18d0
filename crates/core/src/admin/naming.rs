//! Which operators' requests must name their cluster, and the requests about callers that name none.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::AdminRequest;
use crate::Format;
use crate::roster::Roster;

/// The server answers these itself, since only it knows what a connection has named.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamingRequest {
    /// Asks for the recent callers that were served only because the cluster is in format 7.
    ListUnnamed,
    /// Gives a machine those of a proxy, and asks whether the cluster still serves such callers.
    ReportUnnamed(Vec<UnnamedCaller>),
}

impl NamingRequest {
    /// A proxy reports this often.
    pub const REPORT_EVERY: Duration = Duration::from_millis(500);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NamingReply {
    Unnamed(Vec<UnnamedCaller>),
    Reported { requires_id: bool },
}

/// A caller that was served although it named no cluster, or is a proxy of an earlier release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnnamedCaller {
    /// Its certificate's name or its IP address, and how it called.
    pub who: String,
    pub idle_for: Duration,
}

impl fmt::Display for UnnamedCaller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {} s ago", self.who.escape_debug(), self.idle_for.as_secs())
    }
}

impl Roster {
    /// Says whether the cluster refuses callers that name no cluster.
    pub fn requires_cluster_id(&self) -> bool {
        self.format() >= Format::V8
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
