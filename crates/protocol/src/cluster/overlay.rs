//! The overlay: the few machines that each one speaks to, whatever groups it is in.
//!
//! A machine's *neighbours* are 1, 2, 4, 8… places after it in the roster, going round. So news reaches all `n`
//! machines in `log n` steps and by many ways, and no machine has more than `log n` neighbours.
//!
//! Its *elders* are as many places before it, not going round. What all machines want done only once, each leaves to
//! the furthest of its elders that answers. That makes a tree of depth `log n` with no election. Its root is the first
//! machine, and failures give it a few more.

use std::time::Duration;

use crate::cluster::peers::Peers;
use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Time};

const HAIL_SILENT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Overlay {
    neighbours: Vec<MachineId>,
    /// The furthest first.
    elders: Vec<Elder>,
}

/// Hearing from it is not enough, since it may not hear this machine.
#[derive(Clone, Copy)]
struct Elder {
    machine: MachineId,
    hail_at: Time,
    unanswered_since: Option<Time>,
}

impl Overlay {
    pub fn follow_roster(&mut self, roster: &Roster, me: MachineId) {
        let machines: Vec<MachineId> = roster.machines.keys().copied().collect();
        let position = machines.partition_point(|&machine| machine < me);
        let distances = (0..).map(|power| 1 << power).take_while(|&distance| distance < machines.len());
        self.neighbours =
            distances.clone().map(|distance| machines[(position + distance) % machines.len()]).collect();
        let elder = |machine| {
            let known = self.elders.iter().copied().find(|elder| elder.machine == machine);
            known.unwrap_or(Elder { machine, hail_at: Time::ZERO, unanswered_since: None })
        };
        let places = distances.filter_map(|distance| position.checked_sub(distance));
        self.elders = places.map(|place| elder(machines[place])).collect();
        self.elders.reverse();
    }

    pub fn neighbours(&self) -> &[MachineId] {
        &self.neighbours
    }

    /// `None` if this machine is a root.
    pub fn choose_elder(&mut self, now: Time, peers: &mut Peers) -> Option<MachineId> {
        self.elders.iter_mut().find_map(|elder| {
            // An elder has as long to answer as a leader has to be heard, and is hailed that often while it is relied on.
            let patience = peers.patience_with(elder.machine);
            let is_silent = peers.is_closed(elder.machine)
                || elder.unanswered_since.is_some_and(|since| now - since >= patience);
            if now >= elder.hail_at {
                elder.hail_at = now + if is_silent { HAIL_SILENT_EVERY } else { patience };
                elder.unanswered_since.get_or_insert(now);
                peers.send(elder.machine, Message::Ping);
            }
            (!is_silent).then_some(elder.machine)
        })
    }

    pub fn handle_here(&mut self, from: MachineId) {
        self.elders
            .iter_mut()
            .filter(|elder| elder.machine == from)
            .for_each(|elder| elder.unanswered_since = None);
    }
}
