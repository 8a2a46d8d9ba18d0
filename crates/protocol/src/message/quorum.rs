//! Messages by which a machine gathers a quorum of the [electorate](crate::roster::Electorate).

use serde::{Deserialize, Serialize};

use crate::Start;
use crate::roster::{ElectorId, Epoch, Shortfall};

/// See [`crate::cluster::identity::rounds`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuorumMessage {
    /// Asks an elector what it has synced.
    Poll(RoundId),
    Answer(ElectorAnswer),
    /// Asks a collector for a quorum, on behalf of this start of the sender.
    Ask(Start),
    Verdict(Verdict),
    /// The answer of a [suspect](crate::roster::Standing). Its directory must have format 10.
    AnswerOfSuspect(ElectorAnswer),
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

/// A collector's reply to [`QuorumMessage::Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub(crate) asker: Start,
    /// The edition and the epoch of the collector's roster.
    pub(crate) edition: u64,
    pub(crate) epoch: Epoch,
    /// `None` if a quorum has answered since the question arrived, and has no newer roster.
    pub(crate) shortfall: Option<Shortfall>,
}
