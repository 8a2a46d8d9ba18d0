//! The overlay: the few machines that each one speaks to, whatever groups it is in.
//!
//! A machine's *neighbours* are 1, 2, 4, 8… places after it in the roster, going round. So news reaches all `n`
//! machines in `log n` steps and by many ways, and no machine has more than `log n` neighbours.
//!
//! Its *elders* are as many places before it, not going round. What all machines want done only once, each leaves to
//! the furthest of its elders that answers. That makes a tree of depth `log n` with no election. Its root is the first
//! machine, and failures give it a few more.

use crate::cluster::peers::Peers;
use crate::roster::Roster;
use crate::{MachineId, Time};

#[derive(Default)]
pub struct Overlay {
    neighbours: Vec<MachineId>,
    /// The furthest first.
    elders: Vec<MachineId>,
}

impl Overlay {
    pub fn follow_roster(&mut self, roster: &Roster, me: MachineId) {
        let machines: Vec<MachineId> = roster.machines.keys().copied().collect();
        let position = machines.partition_point(|&machine| machine < me);
        let distances = (0..).map(|power| 1 << power).take_while(|&distance| distance < machines.len());
        self.neighbours =
            distances.clone().map(|distance| machines[(position + distance) % machines.len()]).collect();
        let places = distances.filter_map(|distance| position.checked_sub(distance));
        self.elders = places.map(|place| machines[place]).collect();
        self.elders.reverse();
    }

    pub fn neighbours(&self) -> &[MachineId] {
        &self.neighbours
    }

    /// `None` if this machine is a root.
    pub fn choose_elder(&self, now: Time, peers: &mut Peers) -> Option<MachineId> {
        self.elders.iter().copied().find(|&elder| {
            peers.rely_on(now, elder);
            !peers.is_unresponsive(now, elder)
        })
    }
}
