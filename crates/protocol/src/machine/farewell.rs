//! Making sure that a removed machine hears of it.
//!
//! Usually gossip tells it. But one that was dead may wake when every machine that it knew has left too, and then it
//! has nobody to ask. So the roster keeps a removed machine's address until it has said farewell, and the roster's
//! leader keeps calling there.

use std::time::Duration;

use super::replicas::Replicas;
use crate::Time;
use crate::env::Env;
use crate::gossip::Gossiper;
use crate::message::Message;
use crate::query::Outlook;

/// Most of these machines are gone for good, and none is in a hurry.
const CALL_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Herald {
    call_at: Time,
}

impl Herald {
    pub fn tick(&mut self, replicas: &Replicas, env: &mut Env) {
        if env.now >= self.call_at && replicas.outlook(env.roster.home(), env) == Outlook::Leading {
            self.call_at = env.now + CALL_EVERY;
            for (machine, address) in env.roster.untold.clone() {
                env.peers.keep_address(machine, address, env.now);
                Gossiper::tell_edition(machine, env);
            }
        }
    }
}

/// The machine is about to stop, so its neighbours take the word to the roster. If that is lost, it is called in vain.
pub fn bid(env: &mut Env) {
    env.overlay.neighbours().iter().for_each(|&neighbour| env.peers.send(neighbour, Message::Farewell));
}
