//! What each operation is waiting for, indexed so that an event finds its operations without a scan.

use std::collections::BTreeSet;

use rightlink_tree::GroupId;

use super::connections::Peer;
use super::numbered::Numbered;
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
    /// This machine answers a request.
    Answered(Peer),
    /// Any machine becomes fit to ask.
    Reachable,
    /// Its turn comes in the [`RetryQueue`](super::retry_queue::RetryQueue).
    Budget,
    /// A [scout](super::detours) for this group is answered, or the group has a new leader.
    Scouted(GroupId),
    /// New writes come to shut out one that was abandoned.
    ShutOut,
}

/// An operation is looked at again at this time, or at the event if that comes first.
#[derive(Clone, Copy, Debug)]
pub struct Appointment {
    pub at: Time,
    pub event: Option<Event>,
}

/// An appointment that is in the agenda.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub appointment: Appointment,
    /// Its number among the routine ones, if it began there.
    routine: Option<u64>,
}

#[derive(Default)]
pub struct Agenda {
    by_time: BTreeSet<(Time, Slot)>,
    by_event: BTreeSet<(Event, Slot)>,
    /// Nearly every operation is to be reviewed a fixed time after it was sent, and ends long before. Those appointments come
    /// in order, and join the others only if they fall due.
    routine: Numbered<(Time, Slot)>,
    latest_routine: Time,
}

impl Agenda {
    pub fn add(&mut self, slot: Slot, appointment: Appointment) -> Entry {
        self.by_time.insert((appointment.at, slot));
        self.by_event.extend(appointment.event.map(|event| (event, slot)));
        Entry { appointment, routine: None }
    }

    /// Adds an appointment that is likely to be the latest of those which are added in this way, and to be cancelled.
    pub fn add_routine(&mut self, slot: Slot, at: Time) -> Entry {
        let appointment = Appointment { at, event: None };
        if at < self.latest_routine {
            return self.add(slot, appointment);
        }
        self.latest_routine = at;
        Entry { appointment, routine: Some(self.routine.push((at, slot))) }
    }

    pub fn cancel(&mut self, slot: Slot, Entry { appointment, routine }: Entry) {
        if routine.and_then(|number| self.routine.take(number)).is_none() {
            self.by_time.remove(&(appointment.at, slot));
        }
        if let Some(event) = appointment.event {
            self.by_event.remove(&(event, slot));
        }
    }

    pub fn earliest(&self) -> Option<Time> {
        let firsts = [self.by_time.first(), self.routine.first().map(|(_, first)| first)];
        firsts.into_iter().flatten().map(|&(at, _)| at).min()
    }

    /// Returns the operation with the earliest appointment, if that has come.
    pub fn due(&mut self, now: Time) -> Option<Slot> {
        while let Some((number, _)) = self.routine.first().filter(|(_, (at, _))| *at <= now) {
            self.by_time.extend(self.routine.take(number));
        }
        self.by_time.first().filter(|&&(at, _)| at <= now).map(|&(_, slot)| slot)
    }

    pub fn awaiting(&self, event: Event) -> impl Iterator<Item = Slot> {
        self.by_event.range((event, Slot(0))..=(event, Slot(usize::MAX))).map(|&(_, slot)| slot)
    }
}
