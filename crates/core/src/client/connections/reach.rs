//! Whether the client can reach the machines that routes name.
//!
//! Behind a forwarded port, a TCP balancer or a firewall it can reach only the addresses that it was given. Once a dial to
//! another machine has failed or hung, and until one succeeds, the client is *confined*: it still dials the others, but no
//! request waits for that, and neither does a dial to a given address.

use super::{Choice, Connections, Peer};
use crate::Time;
use crate::client::Effect;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Reach {
    #[default]
    Untried,
    Confined,
    Free,
}

impl Connections {
    /// Notes that a dial to `peer` has succeeded, or has failed or outlasted its patience.
    pub(super) fn note_reach(&mut self, peer: Peer, is_reached: bool) {
        if !self.is_given(peer) && self.reach != Reach::Free {
            self.reach = if is_reached { Reach::Free } else { Reach::Confined };
        }
    }

    pub(super) fn is_given(&self, peer: Peer) -> bool {
        (peer.0 as usize) < self.given
    }

    /// Chooses a machine that is connected, and dials the `leader` for later requests.
    pub(super) fn choose_while_confined<T>(
        &mut self,
        now: Time,
        leader: Option<Peer>,
        wanted: impl Fn(Peer) -> bool,
        effects: &mut Vec<Effect<T>>,
    ) -> Choice {
        if let Some(leader) = leader.filter(|&leader| self.machine(leader).may_dial(now) && self.has_open()) {
            self.dial(now, leader, effects);
        }
        let peers = self.everyone().filter(|&peer| wanted(peer));
        self.choose_open(now, peers).unwrap_or(Choice::Nobody)
    }
}
