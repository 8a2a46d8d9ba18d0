//! How many requests go by way of other machines when a client has lost their leader.
//!
//! Any machine finds the next leader, and names it in its answer. But a busy client has thousands of requests for that group.
//! Forwarding them all would cost the survivors several times as much as serving them, just when they have an election to hold
//! and a backlog to work off. So a few *scouts* go ahead, and the rest wait for the first answer. By then they have a new
//! leader to go to, or know that they must be forwarded too.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;

use super::connections::Peer;
use crate::Time;

/// One would do, if it could not be lost, or held up for a reason of its own.
const SCOUTS: u32 = 4;
/// The others wait no longer than this, since every scout may have been given up.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The latest loss of each group's leader.
#[derive(Default)]
pub struct Detours(BTreeMap<GroupId, Scouting>);

/// A leader that is out of reach, and when it was last heard. That tells one loss from the next.
pub type Loss = (Peer, Time);

struct Scouting {
    loss: Loss,
    scouts: u32,
    until: Time,
}

impl Detours {
    /// Counts a request that is to be forwarded, or returns until when it should wait for the scouts.
    pub fn admit(&mut self, now: Time, group: GroupId, loss: Loss) -> Result<(), Time> {
        let new = || Scouting { loss, scouts: 0, until: now + LONGEST_WAIT };
        let scouting = self.0.entry(group).or_insert_with(new);
        if scouting.loss != loss {
            *scouting = new();
        }
        if scouting.scouts < SCOUTS {
            scouting.scouts += 1;
        } else if now < scouting.until {
            return Err(scouting.until);
        }
        Ok(())
    }

    /// Notes that a forwarded request has been answered.
    pub fn handle_answer(&mut self, group: GroupId) {
        self.0.entry(group).and_modify(|scouting| scouting.until = Time::ZERO);
    }
}
