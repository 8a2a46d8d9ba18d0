//! Flow control: how much a client has in flight, and what becomes of the rest.
//!
//! A *flow* is the operations of one lane for one group, and so for one leader. Each has a window and a queue of its own,
//! so a range that is dead or slow holds no other back. After a failover the same flow feeds the new leader.
//!
//! | Module | Decides |
//! |---|---|
//! | `window` | how many of a flow's operations may be in flight |
//! | `queues` | which waiting operation goes next, and which are refused unsent |
//! | `forecast` | whether what waits can be served in time |
//! | `best_pace` | whether far more waits than a fault could have left |
//! | `line` | nothing: it holds one queue's operations, and finds those that have expired |
//! | `admission` | nothing: it puts the windows and queues in front of the router |

mod admission;
mod best_pace;
mod forecast;
mod line;
mod queues;
mod window;

use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::Op;

pub(super) use self::admission::{Admission, Call};
pub use self::queues::{Queues, Turn};
pub(super) use self::window::{Feedback, Place};
use crate::base::overload::weight::weigh;

/// A class of operations that wait only behind each other, such as those of one of a gateway's callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane {
    pub number: u32,
    /// The largest size of each of its windows.
    pub max_in_flight: u32,
    /// An operation takes as many places as it [weighs](weigh). This is for lanes of different
    /// callers, whose requests and answers queue behind each other on one connection.
    pub counts_bytes: bool,
}

impl Lane {
    /// Returns how many places an operation takes in a window.
    fn weigh(self, op: &Op) -> usize {
        // A lookup by parcel weighs as much as its largest answer, and nearly all have a few scans.
        if self.counts_bytes && !matches!(op, Op::Where(_)) { weigh(op) } else { 1 }
    }
}

impl Default for Lane {
    fn default() -> Lane {
        Lane { number: 0, max_in_flight: 16 * 1024, counts_bytes: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    pub lane: Lane,
    /// `None` for the keys to which the client has no route, as for all behind a proxy.
    pub group: Option<GroupId>,
}

impl Flow {
    /// Stands for the group of lookups by parcel. They read from any number of groups, and wait in a queue of their own at a machine.
    pub const PARCELS: GroupId = GroupId(u32::MAX);

    pub(super) fn is_for_parcels(self) -> bool {
        self.group == Some(Flow::PARCELS)
    }
}

/// What a flow's window can take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub places: usize,
    /// The time that an operation needs once it is sent. It is zero unless answers keep coming.
    pub needs: Duration,
}
