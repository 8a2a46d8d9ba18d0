//! What each operation is waiting for, indexed so that an event finds its operations without a scan.

use std::collections::BTreeSet;

use super::connections::Peer;
use crate::Time;

/// An operation's place in the router's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// A response brings a stamp.
    Stamp,
    /// The connection to this machine is made, fails or proves slow.
    Dialed(Peer),
    /// Any machine becomes fit to ask.
    Reachable,
    /// Its turn comes in the [`RetryQueue`](super::retry_queue::RetryQueue).
    Budget,
}

/// An operation is looked at again at this time, or at the event if that comes first.
#[derive(Clone, Copy, Debug)]
pub struct Appointment {
    pub at: Time,
    pub event: Option<Event>,
}

#[derive(Default)]
pub struct Agenda {
    by_time: BTreeSet<(Time, Slot)>,
    by_event: BTreeSet<(Event, Slot)>,
}

impl Agenda {
    pub fn add(&mut self, slot: Slot, appointment: Appointment) {
        self.by_time.insert((appointment.at, slot));
        self.by_event.extend(appointment.event.map(|event| (event, slot)));
    }

    pub fn cancel(&mut self, slot: Slot, appointment: Appointment) {
        self.by_time.remove(&(appointment.at, slot));
        if let Some(event) = appointment.event {
            self.by_event.remove(&(event, slot));
        }
    }

    pub fn earliest(&self) -> Option<(Time, Slot)> {
        self.by_time.first().copied()
    }

    pub fn awaiting(&self, event: Event) -> impl Iterator<Item = Slot> {
        self.by_event.range((event, Slot(0))..=(event, Slot(usize::MAX))).map(|&(_, slot)| slot)
    }
}
