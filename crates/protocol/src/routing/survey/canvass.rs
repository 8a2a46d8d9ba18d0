//! Every machine's part in a survey: it passes the call on to its neighbours, and reports for the groups that it leads.
//!
//! A call comes by many ways, so it finds its way round the dead. The first to arrive has shown that its way works, and
//! reports go back by that one. No machine needs a link that it did not have.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;

use super::send;
use super::surveyor::LONGEST_LIFE;
use crate::env::Network;
use crate::message::Message;
use crate::message::routing::{Holdings, SurveyMessage, Way};
use crate::state::GroupState;
use crate::{MachineId, Time};

/// The latest call of each surveyor.
#[derive(Default)]
pub struct Canvass(BTreeMap<MachineId, Call>);

struct Call {
    began: Stamp,
    way: Way,
    until: Time,
    reported: BTreeSet<GroupId>,
}

impl Canvass {
    pub fn handle_call(&mut self, began: Stamp, way: Way, env: &mut Network) {
        let surveyor = way.first().copied().unwrap_or(env.me);
        if self.0.get(&surveyor).is_some_and(|call| call.began >= began) {
            return;
        }
        let onward = [&way[..], &[env.me]].concat();
        for &neighbour in env.overlay.neighbours() {
            env.peers.send(neighbour, Message::Survey(SurveyMessage::Call(began, onward.clone())));
        }
        self.0
            .insert(surveyor, Call { began, way, until: env.now + LONGEST_LIFE, reported: BTreeSet::new() });
    }

    /// A group that was electing when the call came reports as soon as it has a leader.
    pub fn report(&mut self, led: &[&GroupState], env: &mut Network) {
        self.0.retain(|_, call| env.now < call.until);
        for call in self.0.values_mut() {
            for state in led.iter().filter(|state| call.reported.insert(state.group())) {
                send(
                    env.me,
                    SurveyMessage::Report(state.group(), Holdings::of(state, None, env), call.way.clone()),
                    env,
                );
            }
        }
    }
}
