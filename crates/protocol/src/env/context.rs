//! Who this machine is, what time it is, and what the roster says.

use std::collections::BTreeMap;
use std::sync::Arc;

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{Address, Route, Run};

use crate::admin::Chore;
use crate::base::clock::Clock;
use crate::base::dated::TimeOfDay;
use crate::base::deadline::Issuer;
use crate::message::query::Query;
use crate::roster::Roster;
use crate::{ClockReading, Format, Limits, MachineId, Start, Time};

/// The facts that every part goes by. Only [`crate::Machine`] and the code of a restart change them.
pub struct Context {
    pub me: MachineId,
    /// Where others reach this machine, by the roster that admitted it. Later ones do not say once it has been drained.
    pub address: Option<Address>,
    pub start: Start,
    pub now: Time,
    /// Counts the machine's polls. The driver sends what one has built before it begins the next.
    pub polls: u64,
    /// The machines to which the driver has much still to send.
    pub congested: Vec<MachineId>,
    pub roster: Arc<Roster>,
    /// See [`Context::directory_format`].
    pub sealed: Format,
    pub limits: Limits,
    pub clock: Clock,
    /// By this machine's own clock, which is never trusted alone.
    pub time_of_day: TimeOfDay,
    /// Until when each chore is suspended.
    pub holds: BTreeMap<Chore, Time>,
    /// The computer has many machines for each core. See [`crate::machine::beat`].
    pub is_crowded: bool,
}

impl Context {
    /// Returns the cluster's format, as far as this machine has heard. Applying a log entry must not depend on it.
    pub fn format(&self) -> Format {
        self.roster.format()
    }

    /// Returns the format that the machine's directory and greetings must state. No peer that it hears has an earlier release.
    pub fn directory_format(&self) -> Format {
        self.sealed.max(self.format())
    }

    pub fn clocks(&self) -> ClockReading {
        ClockReading { time_of_day: self.time_of_day, elapsed: self.clock.read(self.now) }
    }

    /// Returns the route that sends a client to `leader` for these keys of `group`, if its address is known.
    pub fn route(&self, fences: Fences, group: GroupId, leader: MachineId) -> Option<Route> {
        let listed = self.roster.members_of(group);
        let members = listed.iter().chain(Some(&leader).filter(|leader| !listed.contains(leader)));
        let replicas = members.filter_map(|&member| self.roster.node_address_of(member)).collect();
        Some(Route {
            neighbours: Vec::new(),
            fences,
            group,
            leader: self.roster.node_address_of(leader)?,
            replicas,
        })
    }

    #[inline]
    pub fn issuer(&self) -> Issuer {
        Issuer { machine: self.me, start: self.start, gaps: self.clock.gaps() }
    }

    /// Returns the run of the stamps that this machine gives until its clock next jumps.
    #[inline]
    pub fn run(&self) -> Run {
        self.issuer().run(self.clock.offset(), self.format())
    }

    /// Whether the query asks for a change that its sender has stopped waiting for. It must then not be begun, since a
    /// later one may have succeeded.
    #[inline]
    pub fn is_too_late_for(&self, query: &Query) -> bool {
        query.deadline.has_lapsed(self.now, &self.clock) && query.ask.is_change()
    }

    pub fn is_held(&self, chore: Chore) -> bool {
        let lasts = |chore| self.holds.get(&chore).is_some_and(|&until| self.now < until);
        lasts(chore) || (chore == Chore::Moves && lasts(Chore::MovesDuringCheck))
    }
}
