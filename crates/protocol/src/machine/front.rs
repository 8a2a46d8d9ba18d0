//! The machine's replies to its clients.

use rightlink_tree::{Fences, GroupId, Point};
use rightlink_wire::{Op, Outcome, Page, Response, Route, Write};

use super::Machine;
use crate::env::Env;
use crate::message::Message;
use crate::query::{Answer, Asker, Found, Query};
use crate::routing::{Finished, Owner};
use crate::{ClientId, MachineId};

/// A range that holds no keys has no place in the tree to be sent to.
pub fn answer_if_empty(op: &Op) -> Option<Outcome> {
    match op {
        Op::Scan(scan) if scan.is_empty() => Some(Outcome::Page(Page::default())),
        Op::Write { write: Write::Clear { from, to: Some(to) }, .. } if to <= from => {
            Some(Outcome::Cleared { cursor: None })
        }
        _ => None,
    }
}

impl Machine {
    pub(super) fn reply(&mut self, client: ClientId, id: u64, outcome: Outcome) {
        self.env.replies.push((client, self.env.response(id, outcome)));
    }

    /// Passes on what this machine's replicas have answered.
    pub(super) fn deliver_answers(&mut self) {
        let mut answered = std::mem::take(&mut self.env.answered);
        for (Query { asker, ask, .. }, answer) in answered.drain(..) {
            match (asker, answer) {
                (Asker::Search { machine, ticket, .. }, answer) => {
                    self.env.send(machine, Message::Answer { ticket, answer })
                }
                (Asker::Client { client, id, .. }, Answer::Done { outcome, found }) => {
                    let found = found.map(|found| (found, self.env.me));
                    self.env.replies.push((client, response(id, outcome, found, &self.env)));
                }
                // The client's route was stale, so the machine finds the way for it.
                (Asker::Client { client, id, .. }, _) => self.search(Owner::Client(client, id), ask),
            }
        }
        answered.append(&mut self.env.answered);
        self.env.answered = answered;
    }

    pub(super) fn deliver_finished(&mut self) {
        for Finished { owner, mut outcome, found, last_group, forwards, root_restarts } in
            self.searches.take_finished()
        {
            let (client, id) = match owner {
                Owner::Client(client, id) => (client, id),
                Owner::Errand(group, errand) => {
                    if let Some(replica) = self.replicas.get_mut(group) {
                        replica.handle_errand(errand, !matches!(outcome, Outcome::Failed(_)));
                        self.env.wake_at(self.env.now);
                    }
                    continue;
                }
            };
            if let (Outcome::Located { path }, Some((found, _))) = (&mut outcome, &found) {
                *path = self
                    .copies
                    .descend(Point::At(&found.leaf.fences.low))
                    .chain([&found.leaf])
                    .cloned()
                    .collect();
            }
            self.env.counters.searches += 1;
            self.env.counters.forwards += u64::from(forwards);
            let mut response =
                Response { forwards, root_restarts, ..response(id, outcome, found, &self.env) };
            if let (Outcome::Failed(_), Some(group)) = (&response.outcome, last_group) {
                response.route = introduction(group, &self.env).map(Box::new);
            }
            self.env.replies.push((client, response));
        }
    }
}

fn response(id: u64, outcome: Outcome, found: Option<(Box<Found>, MachineId)>, env: &Env) -> Response {
    let route = found.and_then(|(found, leader)| route(*found, leader, env)).map(Box::new);
    Response { route, ..env.response(id, outcome) }
}

/// A route for no keys. This machine may be the one that is cut off, and the only one that its client knows.
fn introduction(group: GroupId, env: &Env) -> Option<Route> {
    let members = env.roster.members_of(group).iter();
    let replicas: Vec<_> = members.filter_map(|&member| env.roster.address_of(member).cloned()).collect();
    Some(Route { fences: Fences::new(&[], Some(&[])), group, leader: replicas.first()?.clone(), replicas })
}

fn route(found: Found, leader: MachineId, env: &Env) -> Option<Route> {
    let listed = env.roster.members_of(found.leaf.group);
    let members = listed.iter().chain(Some(&leader).filter(|leader| !listed.contains(leader)));
    Some(Route {
        fences: found.extent,
        group: found.leaf.group,
        leader: env.roster.address_of(leader)?.clone(),
        replicas: members.filter_map(|&member| env.roster.address_of(member).cloned()).collect(),
    })
}
