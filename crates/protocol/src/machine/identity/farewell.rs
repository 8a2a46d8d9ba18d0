//! Making sure that a removed machine hears of it.
//!
//! Usually gossip tells it. But one that was dead may wake when every machine that it knew has left too, and then it
//! has nobody to ask. So the roster keeps a removed machine's address until it has said farewell, and the roster's
//! leader keeps calling there.
//!
//! A removed machine says farewell only once it has dropped every replica. Until then it may have the last copy of some
//! records, so it has the roster list it among the [keepers](crate::roster::Roster::keepers), where `status` finds it.
//!
//! Nor may it leave before some member's disk has its removal, or a cluster that restarts would wait for it. A peer
//! [holds the roster back](Gossiper::may_send_roster) until then, and from format 11 on so does a seed. Before that, a machine
//! that has the news from a seed, or from its own disk, stays until a member has sent it the same roster.
//!
//! Nobody calls a machine that has said farewell. So it says that only once its next start would finish the erasure unasked.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::Address;

use crate::cluster::gossip::Gossiper;
use crate::env::{Context, Network};
use crate::machine::replicas::Replicas;
use crate::message::Message;
use crate::message::query::LeaderStatus;
use crate::roster::Change;
use crate::{Format, MachineId, Time};

/// Most of these machines are gone for good, and none is in a hurry.
const CALL_EVERY: Duration = Duration::from_secs(5);
/// A live group dismisses a former member well within this time, so an ordinary drain adds no keeper to the roster.
const TIME_TO_DISMISS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Herald {
    call_at: Time,
}

impl Herald {
    pub fn tick(&mut self, replicas: &Replicas, env: &mut Network) {
        if env.now >= self.call_at && replicas.outlook(env.roster.home(), env) == LeaderStatus::Leading {
            self.call_at = env.now + CALL_EVERY;
            for (machine, address) in env.roster.untold.clone() {
                env.peers.keep_address(machine, address, env.now);
                Gossiper::tell_edition(machine, env);
            }
        }
    }
}

/// A machine's part in its own leaving, and in that of machines which a recovery overlooked.
#[derive(Default)]
pub struct Departure {
    removed_since: Option<Time>,
    /// The machine knows of its removal, but not that any member's disk has it.
    awaits_member: bool,
    pub may_say_farewell: bool,
    has_said_farewell: bool,
    /// The machines that keep their data outside the cluster, and that the roster has yet to list.
    unreported: BTreeMap<MachineId, Address>,
}

impl Departure {
    /// Notes that the roster may have come by way of a seed.
    pub fn doubt_removal(&mut self, env: &Context) {
        self.awaits_member |= env.format() < Format::V11 && env.roster.untold.contains_key(&env.me);
    }

    /// Notes that a peer has sent this edition of the roster, which the machine has adopted if it could.
    pub fn hear_edition(&mut self, from: MachineId, edition: u64, env: &Context) {
        if edition == env.roster.edition && env.roster.machines.contains_key(&from) {
            self.awaits_member = false;
        }
    }

    pub fn awaits_member(&self) -> bool {
        self.awaits_member
    }

    /// Notes a caller that a recovery overlooked. It is about to stand aside, and cannot speak for itself then.
    pub fn hear(&mut self, caller: MachineId, address: Option<&Address>, env: &Context) {
        let address = address.filter(|_| env.roster.has_overlooked_machine(caller));
        self.unreported.extend(address.map(|address| (caller, address.clone())));
    }

    pub fn tick(&mut self, replicas: &Replicas, env: &mut Network) {
        if env.roster.has_removed_machine(env.me) && !self.has_said_farewell {
            // Its mates can dismiss it only if they know where it is, and the roster no longer says.
            let mut hearers = env.roster.members_of(env.roster.home()).to_vec();
            hearers.extend(replicas.active().flat_map(|replica| replica.mates(env)));
            hearers.sort_unstable();
            hearers.dedup();
            hearers.into_iter().for_each(|hearer| Gossiper::tell_edition(hearer, env));
            if self.awaits_member {
                for member in env.roster.members_of(env.roster.home()).to_vec() {
                    env.send(member, Message::WantRoster { since: env.roster.edition });
                }
            }
            if env.now - *self.removed_since.get_or_insert(env.now) >= TIME_TO_DISMISS {
                self.unreported.extend(env.address.clone().map(|address| (env.me, address)));
            }
        }
        self.unreported.retain(|&machine, address| env.roster.lacks_keeper(machine, address));
        for (&machine, address) in &self.unreported {
            env.petition(Change::Keeps(machine, address.clone()));
        }
    }

    /// The machine is about to stop, so its neighbours take the word to the roster. If that is lost, it is called in vain.
    pub fn bid_farewell(&mut self, env: &mut Network) {
        if self.may_say_farewell && !std::mem::replace(&mut self.has_said_farewell, true) {
            self.unreported.clear();
            env.overlay
                .neighbours()
                .iter()
                .for_each(|&neighbour| env.peers.send(neighbour, Message::Farewell));
        }
    }
}
