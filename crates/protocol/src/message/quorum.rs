//! Messages by which a machine gathers a quorum of the [electorate](crate::roster::Electorate).

use serde::{Deserialize, Serialize};

use crate::Start;
use crate::roster::{ElectorId, Epoch};

/// See [`crate::cluster::identity::rounds`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuorumMessage {
    /// Asks an elector what it has synced.
    Poll(RoundId),
    Answer(ElectorAnswer),
}

/// Names one round of one process. An answer that repeats it was given after the round began.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RoundId {
    pub(crate) collector: Start,
    pub(crate) number: u64,
}

/// What an elector says of its roster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ElectorAnswer {
    pub(crate) round: RoundId,
    pub(crate) id: ElectorId,
    /// The epoch that its log and its watermark have.
    pub(crate) synced: Epoch,
    /// The edition that it has in memory.
    pub(crate) edition: u64,
}
