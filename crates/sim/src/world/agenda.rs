//! What is going to happen, in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rightlink_protocol::{MachineId, Start, Time};

use super::clients::{ClientNo, ConnectionNo, LinkEvent, News};
use super::disk::Job;
use super::host::Input;

/// No healthy run comes near so many events in one second.
const MOST_EVENTS_A_SECOND: u64 = 3_000_000;

pub enum Event {
    Input(MachineId, Input),
    Poll(MachineId),
    /// A core has become free, or a process has begun to wait for one.
    Schedule,
    /// It is void if that start of the machine has ended.
    Disk(MachineId, Start, Job),
    Heard(ConnectionNo, News),
    /// Something arrives on this link between a client and a proxy.
    Link(usize, LinkEvent),
    Wake(ClientNo),
    /// The machine that wants to join asks again.
    Apply,
    /// The operator's recovery looks for its answers. It is void if this run has been interrupted.
    Recover(u64),
    Check,
}

#[derive(Default)]
pub struct Agenda {
    /// Events at one instant keep the order in which they were added. They are large, so they stay put.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<Event>>,
    vacant: Vec<usize>,
    added: u64,
    second_ends: Time,
    taken_this_second: u64,
}

impl Agenda {
    pub fn add(&mut self, at: Time, event: Event) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at, self.added, slot)));
    }

    /// Moves the chosen events that would come after `at` to that time.
    pub fn bring_forward(&mut self, at: Time, is_chosen: impl Fn(&Event) -> bool) {
        let mut order = std::mem::take(&mut self.order).into_vec();
        for Reverse((due, _, slot)) in &mut order {
            if *due > at && self.events[*slot].as_ref().is_some_and(&is_chosen) {
                *due = at;
            }
        }
        self.order = order.into();
    }

    pub fn take_due(&mut self, by: Time) -> Option<(Time, Event)> {
        let &Reverse((at, _, slot)) = self.order.peek().filter(|next| next.0.0 <= by)?;
        self.order.pop();
        self.vacant.push(slot);
        if at >= self.second_ends {
            (self.second_ends, self.taken_this_second) = (at + Duration::from_secs(1), 0);
        }
        self.taken_this_second += 1;
        Some((at, self.events[slot].take().expect("each slot is queued once")))
    }

    pub fn is_spinning(&self) -> bool {
        self.taken_this_second > MOST_EVENTS_A_SECOND
    }
}
