//! How fit a machine is to lead.

use serde::{Deserialize, Serialize};

/// How well a machine can lead, from best to worst. A leader hands over to a member that is in a better condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    #[default]
    Fit,
    /// It was slow or faulty not long ago.
    OnProbation,
    /// Most of its peers find it much slower than the others.
    Slow,
    /// Its disk has hung, fails reads or is full. If that lasts, its replicas are replaced like a dead machine's.
    Faulty,
    /// It is about to be stopped.
    Stopping,
}

/// Why a machine is not fit to lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Symptom {
    /// Its heartbeats are late although its disk and processor are not: the network is slow, or the process was paused.
    Unresponsive,
    StarvedOfCpu,
    SlowDisk,
    HungDisk,
    FailingReads,
    FullDisk,
    /// Its links to several peers lose packets, and theirs to others do not. This and the next need format 10.
    LosesPackets,
    /// Its link carries much less than its peers' do.
    ThinLink,
}
