//! Messages that keep the copies of interior nodes fresh, or route round a dead group.

use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, Key, Level};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use crate::base::ids::MachineId;
use crate::message::query::OwnedPoint;
use crate::state::handoffs::Tally;
use crate::state::leaves::nodes::NodeKey;

/// What machines send each other about their copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayMessage {
    /// Runs that were news to the sender.
    News(Vec<Fact>),
    /// Asks for the digests of one level's pages, from this key on. Without a level, it means the receiver's highest.
    WantDigests(Exchange, Option<Level>, Key),
    /// The digests of neighbouring pages, from left to right.
    Digests(Exchange, Level, Vec<(Fences, u64)>),
    /// Asks for the runs of one level inside these fences. If they are many, the answer is `Digests` of their pages.
    WantRuns(Exchange, Level, Fences),
    /// The first of those runs, and the keys that are left.
    Runs(Exchange, Vec<Fact>, Option<Fences>),
}

/// Ties an answer to its request. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange(pub(crate) u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SurveyMessage {
    Inquiry(Topic, OwnedPoint, Way),
    /// With the rest of its life.
    Finding(Box<Finding>, Duration, Way),
    /// For the survey that the first machine of the way began at this time.
    Call(Stamp, Way),
    /// Straight from the surveyor, to a member of a group that its call has brought no report from, or no whole one.
    /// It says where the next page begins, unless that is the first.
    Reminder(GroupId, Option<NodeKey>),
    Report(GroupId, Holdings, Way),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    pub level: Level,
    /// The dead group, which may have passed the key on. `None` stands for a search that had no lead.
    pub cause: Option<GroupId>,
    /// A group that an earlier finding named, and that neither has the key nor remembers where it went.
    pub disowner: Option<GroupId>,
}

/// The machines that a message has passed, from the first on. Its answer goes back by them.
pub(crate) type Way = Vec<MachineId>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub(crate) topic: Topic,
    pub(crate) fences: Fences,
    /// The last group to report these keys.
    pub holder: Option<GroupId>,
    /// A group that could not be asked. A key that nobody else holds is probably there.
    pub absentee: Option<GroupId>,
    /// No more reports are expected.
    pub is_final: bool,
}

/// One page of a group's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    /// The machine to ask for the next page.
    pub leader: MachineId,
    /// Where this page begins, unless it is the first, and where the next does, unless it is the last.
    pub from: Option<NodeKey>,
    pub next: Option<NodeKey>,
    pub extents: Vec<(Level, Fences)>,
    pub tally: Tally,
}
