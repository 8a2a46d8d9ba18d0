//! How a proxy keeps its list of revoked names current.
//!
//! Machines cannot check the names of a proxy's clients, so a stale list here would open every machine to a revoked
//! one. And a machine that is cut off with a few others cannot tell that its own list is stale. So the proxy polls the
//! members of the roster's group in turn, since a majority of them hold every revocation. If the member whose turn it is
//! does not answer, any machine will do, because no request may depend on that group (Rule 5).

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_wire::{Address, Op, Outcome};

use crate::Time;
use crate::admin::{AdminReply, AdminRequest, RevocationsVersion};
use crate::base::codec;
use crate::client::Completion;

/// How often the proxy asks which names are revoked.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// With a list that is older than this, the proxy passes nothing on.
pub const REVOCATIONS_MAX_AGE: Duration = Duration::from_secs(5);

/// What a proxy has heard about revoked names, and whom it asks next.
#[derive(Default)]
pub struct Revocations {
    /// The list with the highest version that any machine has given.
    newest: Option<(RevocationsVersion, BTreeSet<String>)>,
    /// The version of the list that was given last.
    last_version: Option<RevocationsVersion>,
    /// When the lists become too old to go by.
    expires: Time,
    /// [`Time::NEVER`] while a poll is under way.
    next_poll: Time,
    /// The members of the roster's group, as the last answer named them.
    members: Vec<Address>,
    polls: usize,
}

/// A request for the revoked names.
pub struct Poll<'a> {
    /// The member whose turn it is, if any is known yet.
    pub machine: Option<&'a Address>,
    pub op: Op,
    pub deadline: Time,
}

impl Revocations {
    #[cfg(test)]
    pub fn never_stale() -> Revocations {
        Revocations { expires: Time::NEVER, ..Revocations::default() }
    }

    /// Whether the list is recent enough to go by.
    pub fn is_fresh(&self, now: Time) -> bool {
        now < self.expires
    }

    /// Returns when [`Revocations::begin_poll`] will next give a poll.
    pub fn next_poll(&self) -> Time {
        self.next_poll
    }

    /// Returns the poll that is due, if one is.
    pub fn begin_poll(&mut self, now: Time) -> Option<Poll<'_>> {
        if now < self.next_poll {
            return None;
        }
        (self.next_poll, self.polls) = (Time::NEVER, self.polls + 1);
        Some(Poll {
            machine: self.polls.checked_rem(self.members.len()).map(|turn| &self.members[turn]),
            op: Op::from(&AdminRequest::Revocations { known: self.last_version }),
            deadline: now + REVOCATIONS_MAX_AGE,
        })
    }

    /// Takes the end of a poll, and returns all the revoked names if they may have changed.
    ///
    /// A list with a lower version takes no name off, since its machine may lag. But its own names count, since the
    /// higher version may be from a history that an operator has discarded (Rule 11).
    pub fn finish_poll(&mut self, began: Time, completion: Completion) -> Option<BTreeSet<String>> {
        self.next_poll = began + POLL_PERIOD;
        let Ok(Outcome::Admin(reply)) = completion.result else { return None };
        let Ok(AdminReply::Revocations { version, names }) = codec::decode(&reply) else { return None };
        (self.expires, self.last_version) = (began + REVOCATIONS_MAX_AGE, Some(version));
        self.members = completion.route.map_or_else(Vec::new, |route| route.replicas);
        let names = names?;
        self.newest.take_if(|(newest, _)| *newest < version);
        let (_, newest) = self.newest.get_or_insert_with(|| (version, names.clone()));
        Some(&names | newest)
    }
}
