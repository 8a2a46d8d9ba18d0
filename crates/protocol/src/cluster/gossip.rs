//! The rumours that travel on the [overlay](crate::cluster::overlay): of the roster, of the copies, and of load.

use std::time::Duration;

use rightlink_wire::Stamp;

use crate::cluster::lateness::QUIESCENT_SLOWDOWN;
use crate::env::{Context, Env, Network};
use crate::message::Message;
use crate::message::load::Gossip;
use crate::roster::Roster;
use crate::{MachineId, Time};

/// A little under four ticks, or two idle ones.
const RUMOUR_EVERY: Duration = Duration::from_millis(180);
/// A missing machine is called with one rumour in so many.
const RUMOURS_PER_CALL: usize = 4;
/// For each neighbour, the time between announcements. When a zone fails, the roster changes hundreds of times a second.
const ANNOUNCEMENT: Duration = Duration::from_millis(25);
/// In milliseconds: how long to wait for a roster that was asked for before asking another machine.
const ROSTER_PATIENCE: u64 = 100;

impl Gossip {
    /// Says which roster this machine has, and nothing else.
    fn of_roster(env: &Context) -> Gossip {
        let (roster_edition, address) = (env.roster.edition, env.address.clone());
        let ancestry = env.roster.ancestry().since(roster_edition);
        Gossip { roster_edition, address, digest: None, loads: Vec::new(), ancestry }
    }

    /// Whether the sender's roster is known to be of another history. Of a much newer one, only its amendment shows that.
    pub fn has_forked_from(&self, roster: &Roster) -> bool {
        roster.has_forked_from(self.roster_edition, &self.ancestry)
    }

    /// Makes it possible to answer a sender that the roster does not list.
    pub fn keep_address(&self, from: MachineId, env: &mut Network) {
        if let Some(address) = self.address.clone().filter(|_| env.roster.address_of(from).is_none()) {
            env.peers.keep_address(from, address, env.now);
        }
    }
}

#[derive(Default)]
pub struct Gossiper {
    rumours: usize,
    due_at: Time,
    asked_for_roster: Option<Stamp>,
    has_new_roster: bool,
    may_announce_at: Time,
}

impl Gossiper {
    /// Tells one neighbour, each in turn, what this machine has. `has_no_majority` says that none of its groups has one.
    pub fn tick(&mut self, digest: Option<u64>, has_no_majority: bool, env: &mut Network) {
        self.announce_if_due(env);
        let neighbours = env.overlay.neighbours();
        if !neighbours.is_empty() && env.now >= self.due_at {
            (self.rumours, self.due_at) = (self.rumours + 1, env.now + RUMOUR_EVERY);
            env.load.loads.expire(env.me, env.clock.read(env.now));
            env.load.allowance.note(env.cx.now, env.load.loads.iter(), &env.cx.roster);
            let neighbour = neighbours[self.rumours % neighbours.len()];
            // The neighbours that this roster names may all have left the cluster since.
            let is_gone =
                |&neighbour: &MachineId| env.peers.is_closed(neighbour) || env.roster.is_missing(neighbour);
            // Or they died without a sound, and this machine's groups have been given up. It must hear of that.
            let is_forsaken = neighbours.iter().all(is_gone) || (has_no_majority && env.rng.bool());
            let anyone =
                is_forsaken.then(|| env.rng.choice(env.cx.roster.machines.keys().copied())).flatten();
            let neighbour = anyone.filter(|&machine| machine != env.me).unwrap_or(neighbour);
            let loads = env.load.loads.sample(env.me, &mut env.rng);
            env.send(neighbour, Message::Gossip(Gossip { digest, loads, ..Gossip::of_roster(env) }));
            if self.rumours.is_multiple_of(RUMOURS_PER_CALL) {
                Gossiper::call_missing_machine(env);
            }
        }
    }

    /// After a recovery, a missing machine may be running on unaware, with no reason to call this one.
    fn call_missing_machine(env: &mut Network) {
        if env.roster.lineage().head().is_some() {
            let missing = env.roster.machines.iter().filter(|&(&id, entry)| entry.missing && id != env.me);
            let missing: Vec<_> = missing.map(|(&id, _)| id).collect();
            if let Some(machine) = env.rng.choice(missing) {
                Gossiper::tell_edition(machine, env);
            }
        }
    }

    pub fn announce_roster(&mut self, env: &mut Network) {
        (self.asked_for_roster, self.has_new_roster) = (None, true);
        env.hasten_background_work();
        self.announce_if_due(env);
    }

    fn announce_if_due(&mut self, env: &mut Network) {
        if env.now >= self.may_announce_at && std::mem::take(&mut self.has_new_roster) {
            let neighbours = env.overlay.neighbours().to_vec();
            let slowdown = if env.is_crowded { QUIESCENT_SLOWDOWN } else { 1 };
            self.may_announce_at = env.now + slowdown * ANNOUNCEMENT * neighbours.len() as u32;
            neighbours.into_iter().for_each(|neighbour| Gossiper::tell_edition(neighbour, env));
        }
        if self.has_new_roster {
            env.hasten_background_work();
        }
    }

    pub fn tell_edition(to: MachineId, env: &mut Network) {
        env.send(to, Message::Gossip(Gossip::of_roster(env)));
    }

    /// Whether the roster may be sent to this machine now. A drained one erases itself on the news of its removal, so some
    /// member's disk must have that first. It will ask again.
    pub fn may_send_roster(to: MachineId, env: &Env) -> bool {
        !env.roster.untold.contains_key(&to) || env.identity.removal_logged_in <= env.storage.log.synced()
    }

    pub fn send_roster(to: MachineId, since: u64, env: &mut Env) {
        if !Gossiper::may_send_roster(to, env) {
            return;
        }
        let message = match env.roster.amendment_since(since) {
            Some(amendment) => Message::RosterDelta(Box::new(amendment)),
            None => Message::Roster(Box::new((*env.roster).clone())),
        };
        env.send(to, message);
    }

    pub fn handle(&mut self, from: MachineId, gossip: Gossip, env: &mut Network) {
        gossip.keep_address(from, env);
        gossip
            .loads
            .into_iter()
            .filter(|load| load.leader != env.cx.me)
            .for_each(|load| env.load.loads.hear(load));
        let now = env.clock.read(env.now);
        if gossip.roster_edition > env.roster.edition {
            if self.asked_for_roster.is_none_or(|asked| now.0 > asked.0 + ROSTER_PATIENCE) {
                self.asked_for_roster = Some(now);
                env.send(from, Message::WantRoster { since: env.roster.edition });
            }
        } else if gossip.roster_edition < env.roster.edition {
            // The sender may be so far behind that nobody counts it as a neighbour.
            Gossiper::tell_edition(from, env);
        }
    }
}
