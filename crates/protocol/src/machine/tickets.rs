//! The order of operators' commands: none takes effect after a later one.
//!
//! A tool first draws a ticket from the machine that is to obey it, and presents that with its request. A command that
//! begins after another has ended therefore has a higher ticket. Once the machine has taken a ticket, it refuses all lower
//! ones, whether or not the command changed anything.
//!
//! Tickets live only in memory. A restart voids them, and so does gaining or losing the lead of the roster's group, since
//! another machine may have obeyed a later command meanwhile. A tool that is still waiting just draws another.

use rightlink_tree::GroupId;

use crate::{Start, Term};

/// The roster's group and the term in which this machine leads it, if it does.
pub type Lead = Option<(GroupId, Term)>;

pub struct Tickets {
    next: u64,
    lowest_valid: u64,
    lead: Lead,
}

impl Tickets {
    /// Begins at a random number, so that no other process's ticket is valid here.
    pub fn new(start: Start) -> Tickets {
        Tickets { next: start.0 / 2, lowest_valid: start.0 / 2, lead: None }
    }

    pub fn issue(&mut self, lead: Lead) -> u64 {
        self.note(lead);
        self.next += 1;
        self.next - 1
    }

    /// Returns whether a command with this ticket may be obeyed. One without, from an older tool, counts as the latest.
    pub fn redeem(&mut self, ticket: Option<u64>, lead: Lead) -> bool {
        self.note(lead);
        let ticket = ticket.unwrap_or_else(|| self.issue(lead));
        let is_valid = (self.lowest_valid..self.next).contains(&ticket);
        if is_valid {
            self.lowest_valid = ticket;
        }
        is_valid
    }

    fn note(&mut self, lead: Lead) {
        if std::mem::replace(&mut self.lead, lead) != lead {
            self.lowest_valid = self.next;
        }
    }
}
