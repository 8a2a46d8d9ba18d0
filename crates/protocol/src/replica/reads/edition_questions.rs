//! The roster's leader confirms other machines' rosters. Like any read, that waits for a round, or a leader that has been
//! replaced would renew [leases](crate::cluster::identity::roster_lease) on an old setting.

use std::collections::BTreeMap;

use super::read_index::ReadIndex;
use crate::env::Network;
use crate::message::Message;
use crate::message::replica::Round;
use crate::replica::Replica;
use crate::state::GroupState;
use crate::{MachineId, Start};

/// The number that each machine wants echoed, and the round for which that waits.
#[derive(Default)]
pub struct EditionQuestions(BTreeMap<MachineId, (Start, Round)>);

impl Replica {
    pub fn handle_edition_question(&mut self, from: MachineId, number: Start) {
        if let Some(leader) = &mut self.leader {
            leader.edition_questions.0.entry(from).or_insert_with(|| (number, leader.rounds.demand_round()));
        }
    }
}

impl EditionQuestions {
    #[inline]
    pub fn poll(&mut self, rounds: &ReadIndex, state: &GroupState, env: &mut Network) {
        let Some(roster) = &state.ledger.roster else { return };
        self.0.retain(|&to, &mut (number, round)| {
            let is_confirmed = rounds.has_ended(round);
            if is_confirmed {
                env.send(to, Message::Edition(number, roster.edition));
            }
            !is_confirmed
        });
    }
}
