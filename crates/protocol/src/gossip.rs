//! The overlay along which news reaches every machine, and the rumours that travel on it.

use std::time::Duration;

use rightlink_wire::{Address, Stamp};
use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::load::Load;
use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Time};

/// A little under four ticks, or two idle ones.
const RUMOUR_EVERY: Duration = Duration::from_millis(180);
/// In milliseconds: how long to wait for a roster that was asked for before asking another machine.
const ROSTER_PATIENCE: u64 = 100;

/// A machine speaks to those 1, 2, 4, 8… places after it in the roster. So news reaches all `n` machines in
/// `log n` steps and by many ways, and no machine has more than `log n` neighbours.
pub fn neighbours(roster: &Roster, me: MachineId) -> Vec<MachineId> {
    let machines: Vec<MachineId> = roster.machines.keys().copied().collect();
    let position = machines.partition_point(|&machine| machine < me);
    let distances = (0..).map(|power| 1 << power).take_while(|&distance| distance < machines.len());
    distances.map(|distance| machines[(position + distance) % machines.len()]).collect()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gossip {
    roster_edition: u64,
    /// The receiver's roster may not list the sender: one of them is long out of date.
    address: Option<Address>,
    /// Of the copies that every machine holds, unless relays are suspended.
    pub digest: Option<u64>,
    loads: Vec<Load>,
}

#[derive(Default)]
pub struct Gossiper {
    rumours: usize,
    due_at: Time,
    asked_for_roster: Option<Stamp>,
}

impl Gossiper {
    /// Tells one neighbour, each in turn, what this machine has.
    pub fn tick(&mut self, neighbours: &[MachineId], digest: Option<u64>, env: &mut Env) {
        if !neighbours.is_empty() && env.now >= self.due_at {
            (self.rumours, self.due_at) = (self.rumours + 1, env.now + RUMOUR_EVERY);
            env.loads.expire(env.me, env.clock.read(env.now));
            let neighbour = neighbours[self.rumours % neighbours.len()];
            // The neighbours that this roster names may all have left the cluster since.
            let is_forsaken = neighbours.iter().all(|&neighbour| env.peers.is_closed(neighbour));
            let anyone = is_forsaken.then(|| env.rng.choice(env.roster.machines.keys().copied())).flatten();
            let neighbour = anyone.filter(|&machine| machine != env.me).unwrap_or(neighbour);
            let loads = env.loads.sample(env.me, &mut env.rng);
            let (roster_edition, address) = (env.roster.edition, env.roster.address_of(env.me).cloned());
            env.send(neighbour, Message::Gossip(Gossip { roster_edition, address, digest, loads }));
        }
    }

    pub fn announce_roster(&mut self, neighbours: &[MachineId], env: &mut Env) {
        self.asked_for_roster = None;
        neighbours.iter().for_each(|&neighbour| Gossiper::tell_edition(neighbour, env));
    }

    pub fn tell_edition(to: MachineId, env: &mut Env) {
        let (roster_edition, address) = (env.roster.edition, env.roster.address_of(env.me).cloned());
        env.send(to, Message::Gossip(Gossip { roster_edition, address, digest: None, loads: Vec::new() }));
    }

    pub fn send_roster(to: MachineId, since: u64, env: &mut Env) {
        let message = match env.roster.amendment_since(since) {
            Some(amendment) => Message::Amendment(Box::new(amendment)),
            None => Message::Roster(Box::new((*env.roster).clone())),
        };
        env.send(to, message);
    }

    pub fn handle(&mut self, from: MachineId, gossip: Gossip, env: &mut Env) {
        gossip.loads.into_iter().filter(|load| load.leader != env.me).for_each(|load| env.loads.hear(load));
        let now = env.clock.read(env.now);
        if let Some(address) = gossip.address.filter(|_| env.roster.address_of(from).is_none()) {
            env.peers.keep_address(from, address, env.now);
        }
        if gossip.roster_edition > env.roster.edition {
            if self.asked_for_roster.is_none_or(|asked| now.0 > asked.0 + ROSTER_PATIENCE) {
                self.asked_for_roster = Some(now);
                env.send(from, Message::WantRoster { since: env.roster.edition });
            }
        } else if gossip.roster_edition < env.roster.edition {
            // The sender may be so far behind that nobody counts it as a neighbour.
            self.announce_roster(&[from], env);
        }
    }
}
