//! Messages about restarts, duplicate processes and recoveries.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::base::dated::TimeOfDay;
use crate::base::identity::history::Prefix;
use crate::base::identity::incarnation::Incarnation;
use crate::base::ids::{Index, MachineId, Start, Term};
use crate::base::raft::{Membership, Position};
use crate::persist::identity::Token;
use crate::roster::identity::ancestry::Ancestry;
use crate::roster::identity::loss::Lineage;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RejoinMessage {
    /// The number is drawn afresh, so that a report from before the disk was lost cannot pass for an answer.
    Ask {
        number: u64,
        /// This is always set, so that an older release gives up any [`Token`] that it holds for the sender.
        has_token: bool,
    },
    Report(u64, Box<Report>),
    /// Tells the leader of this term how far an unproven replica's log goes. See [`receipt_for`].
    Receipt(Term, Index),
    /// Only older releases send this and the next three, which concern a [`Token`]. They are ignored.
    Deposit(Token, Box<Report>, Option<u64>),
    Deposited(Token),
    ReportFor(u64, MachineId, Box<Report>),
    Challenge(Token, u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(crate) term: Term,
    pub(crate) leads: bool,
    pub(crate) last: Position,
    pub(crate) applied: Prefix,
    pub(crate) membership: Membership,
    /// Memberships in its log that it has not applied. Another replica may have.
    pub(crate) coming: Vec<Membership>,
    /// The reporter has lost data, or nothing says that it has not.
    pub(crate) may_have_forgotten: bool,
    /// From a machine that has no replica, or an empty one: who the roster says may have one. It may have left the
    /// group and been given its seat back, so those that are only now leaving count too.
    pub(crate) successors: Vec<MachineId>,
    /// The reporter's own disk is proven.
    pub(crate) proven: bool,
    /// Only older releases set this field and the next.
    pub(crate) confirms: Option<Token>,
    pub(crate) is_last: bool,
    /// Only a watermark speaks for the reporter's disk, so the two may have been restored together.
    pub(crate) may_be_image: bool,
    /// From a reporter that is not proven, if it knows: a log that is this new has all that it ever acknowledged.
    pub(crate) goal: Option<Position>,
}

/// The restart check of format 7 sent this. It is only decoded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    asker: Start,
    edition: u64,
    is_established: bool,
    witnesses: Option<BTreeSet<MachineId>>,
}

/// How good a process's title to its machine is. Of two twins, the one that compares higher stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seniority {
    /// Its highest incarnation in any group. An empty disk has none.
    pub incarnation: Option<Incarnation>,
    /// Whether it is proven in any group, which a copy of a running machine's disk is not.
    pub is_proven: bool,
    /// When it started, and which process it is. This makes every peer choose the same one of two that are otherwise
    /// equal, which is the older if their clocks are right.
    pub age: Reverse<(TimeOfDay, Start)>,
}

/// What a machine says of itself to one whose lineage it does not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descent {
    pub(crate) edition: u64,
    pub(crate) lineage: Lineage,
    /// It is always zero. An earlier release stands aside in silence for a rival that has run longer, and answers any other.
    pub(crate) uptime: Duration,
    pub(crate) ancestry: Ancestry,
}
