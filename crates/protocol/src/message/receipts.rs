//! What a group and its [outside witnesses](crate::cluster::identity::witness) say to each other.

use serde::{Deserialize, Serialize};

use crate::Start;
use crate::base::identity::receipt::CommitReceipt;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReceiptMessage {
    /// From the leader to a witness, which is to keep it.
    Keep(CommitReceipt),
    /// From the leader or an unproven replica to a witness. The answer echoes the asker's start, since only a new one is of use.
    Ask(Start),
    /// A witness that has restarted also sends it unasked, with its own start, until it is given a receipt to keep.
    Held(Start, Option<CommitReceipt>),
    /// To the leader, from an unproven replica that cannot tell whether the group still has this entry.
    Check(CommitReceipt),
    /// From a leader that has confirmed its lead and lacks the entry. The group has gone on without it, and the alarm is raised.
    Lost(CommitReceipt),
}
