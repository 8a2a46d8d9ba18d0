//! What a client asks.

use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use crate::{Caller, Op, Scope, Seen, Stamp, Validity};

/// Where a machine listens, as `host:port`.
pub type Address = Arc<str>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Chosen by the client and echoed in the response. Responses may come in any order.
    pub id: u64,
    /// The group in which the client expects the key. If it is absent or wrong, or the machine does not
    /// lead it, the response carries a [`Route`](crate::Route).
    pub group: Option<GroupId>,
    /// A follower of that group may serve this lookup or scan. It is as current as the leader's answer.
    pub any_replica: bool,
    /// Asks that the route in the response, if there is one, has its [`neighbours`](crate::Route::neighbours).
    pub wants_neighbours: bool,
    /// Whose write this is, if a proxy or a gateway passes it on.
    pub caller: Option<Caller>,
    /// How much longer the client will wait. A machine that cannot begin the request in that time refuses it.
    /// It travels in whole milliseconds, and as at least one.
    pub time_left: Option<Duration>,
    pub seen: Seen,
    pub validity: Validity,
    pub scope: Scope,
    pub op: Op,
}

impl Request {
    /// Returns a request that names no group, has no deadline and presents no receipt.
    pub fn new(id: u64, op: Op) -> Request {
        let ((seen, validity), scope) = (Default::default(), Scope::implied_by(&op));
        Request {
            id,
            group: None,
            any_replica: false,
            wants_neighbours: false,
            caller: None,
            time_left: None,
            seen,
            validity,
            scope,
            op,
        }
    }

    /// Moves the request out, and leaves one that owns nothing.
    #[inline]
    pub fn take(&mut self) -> Request {
        std::mem::replace(self, Request::new(self.id, Op::Ping))
    }
}

/// A random number that a client draws once and numbers its writes under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

impl SessionId {
    /// The top 16 bits of the sessions that machines keep for themselves.
    const MACHINE_TAG: u64 = 0xa5c3;

    /// A session under which a machine numbers the writes that come without an id.
    pub fn of_machine(random: u64) -> SessionId {
        SessionId(Self::MACHINE_TAG << 48 | random >> 16)
    }

    /// The session under which a caller's write is remembered. It is never a machine's, and applying this twice
    /// changes nothing more.
    pub fn of_caller(self) -> SessionId {
        if self.0 >> 48 == Self::MACHINE_TAG { SessionId(!self.0) } else { self }
    }
}

/// What makes a write safe to send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub session: SessionId,
    /// Unique within the session, and the same for every attempt.
    pub number: u64,
    /// From a recent response, and the same for every attempt. Groups remember ids for ten minutes.
    pub stamp: Stamp,
    /// The client waits for no write of this session with a lower number, and will not send one again.
    pub settled_below: u64,
}
