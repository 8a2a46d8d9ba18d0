//! The second half of a split or a move: telling the parent, and the left neighbour.
//!
//! What is still to be told is marked on the nodes themselves, in the replicated state. The leader delivers
//! their facts and then logs that it has. If it dies in between, the next leader delivers them again, which
//! changes nothing.

use std::collections::BTreeMap;
use std::ops::Bound;

use rightlink_tree::{Fact, Fences, Point};
use serde::{Deserialize, Serialize};

use crate::base::planted::planted;
use crate::env::{Context, Network};
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::ops::{Applied, Command, Proposals};
use crate::state::{Body, Node, NodeKey, Nodes};
use crate::{Index, Moment};

const ERRANDS_IN_FLIGHT: usize = 256;
/// More would only queue at the parent's home, until they timed out and were sent again.
const FACTS_IN_FLIGHT: usize = 2048;
const NODES_A_TICK: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Post,
    Relink,
}

/// At the parent's home: takes each fact as far as this group's nodes cover it.
pub fn take(facts: Vec<Fact>, at: Index, nodes: &mut Nodes) -> Applied {
    let mut rest = Vec::new();
    for fact in facts {
        let mut open = Some(fact);
        while let Some(fact) = open.take() {
            let taken = nodes.edit(fact.level.above(), Point::At(&fact.fences.low), at, |parent| {
                let part = fact.clip(parent.fences()).expect("the parent covers its low key");
                let Body::Interior(children) = &mut parent.body else { unreachable!("a parent is interior") };
                if planted!(LastFactWins) {
                    children.forget(&part.fences);
                }
                (children.merge(&part), part)
            });
            match taken {
                Some((news, part)) => {
                    // The parent may have split since this fact set out. What lies beyond its high key goes
                    // on to its right sibling; dropping it would be the papers' lost insert.
                    open = fact.fences.without(&part.fences).next().map(|beyond| fact.about(beyond));
                    nodes.note(if open.is_some() { Moment::PostPassedRight } else { Moment::PostTaken });
                    open.take_if(|_| planted!(DropRestOfFact));
                    if news {
                        nodes.announce(&part);
                    }
                }
                None => rest.push(fact),
            }
        }
    }
    Applied::Rest(rest)
}

/// At the left neighbour's home. Links change in the order of their versions, not of their arrival.
pub fn relink(fact: &Fact, at: Index, nodes: &mut Nodes) -> Applied {
    let relinked = nodes.edit(fact.level, Point::Below(&fact.fences.low), at, |left| {
        if left.fences().high.is(&fact.fences.low) {
            left.header.right = left.header.right.max(Some(fact.link()));
        }
    });
    if relinked.is_none() {
        return Applied::Elsewhere;
    }
    nodes.note(Moment::Relinked);
    Applied::Rest(Vec::new())
}

/// Back at the node's home. A node that has changed since has something new to tell, so its duty stays.
pub fn discharge(duty: Duty, facts: &[Fact], at: Index, nodes: &mut Nodes) -> Applied {
    for fact in facts {
        let point = Point::At(&fact.fences.low);
        if nodes.serving(fact.level, point).is_some_and(|node| node.header.version == fact.version) {
            nodes.note(Moment::PostDischarged);
            nodes.edit(fact.level, point, at, |node| match duty {
                Duty::Post => node.duties.unposted = false,
                Duty::Relink => node.duties.unlinked = false,
            });
        }
    }
    Applied::Nothing
}

/// The leader's half. It runs on a timer, so one post carries all that an edge has split off since the last.
#[derive(Default)]
pub struct Poster {
    in_flight: BTreeMap<InternalQueryId, (Duty, Vec<Fact>)>,
    /// Each tick goes on from the last, so that nodes under a dead parent cannot crowd out the others.
    resume_after: Option<NodeKey>,
}

impl Poster {
    pub fn tick(&mut self, nodes: &Nodes, env: &mut Network) {
        let from = self.resume_after.take().map_or(Bound::Unbounded, Bound::Excluded);
        let mut errands: Vec<(Duty, Vec<Fact>)> = Vec::new();
        let under_way: Vec<_> = self.in_flight.values().map(|(duty, run)| (*duty, span(run))).collect();
        let mut facts: usize = self.in_flight.values().map(|(_, run)| run.len()).sum();
        for (seen, key) in nodes.with_duties().range((from, Bound::Unbounded)).enumerate() {
            let node = nodes.get(key).expect("the index is exact");
            for duty in open_duties(node, &under_way) {
                facts += 1;
                let fact = node.header.fact(nodes.group());
                match errands.last_mut() {
                    Some((Duty::Post, run)) if duty == Duty::Post && continues(run, &fact, env) => {
                        run.push(fact)
                    }
                    _ => errands.push((duty, vec![fact])),
                }
            }
            let is_full =
                self.in_flight.len() + errands.len() >= ERRANDS_IN_FLIGHT || facts >= FACTS_IN_FLIGHT;
            if seen >= NODES_A_TICK || is_full {
                self.resume_after = Some(key.clone());
                break;
            }
        }
        for (duty, facts) in errands {
            let ask =
                if duty == Duty::Post { Ask::Post(facts.clone()) } else { Ask::Relink(facts[0].clone()) };
            let id = InternalQueryId(env.rng.u64(..));
            env.errands.push(InternalQuery { group: nodes.group(), id, ask });
            env.counters.posts += 1;
            env.moments |= Moment::PostSent;
            self.in_flight.insert(id, (duty, facts));
        }
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, delivered: bool, proposals: &mut Proposals) {
        if let Some((duty, facts)) = self.in_flight.remove(&id).filter(|_| delivered) {
            proposals.push(&Command::Told(duty, facts));
        }
    }
}

/// The node's duties that no errand is seeing to already.
fn open_duties(node: &Node, under_way: &[(Duty, Fact)]) -> impl Iterator<Item = Duty> {
    let is_under_way = move |duty| {
        under_way.iter().any(|(of, span)| {
            *of == duty && span.level == node.header.level && span.fences.overlaps(node.fences())
        })
    };
    let duties = [(Duty::Relink, node.duties.unlinked), (Duty::Post, node.duties.unposted)];
    duties.into_iter().filter(move |&(duty, due)| due && !is_under_way(duty)).map(|(duty, _)| duty)
}

fn span(run: &[Fact]) -> Fact {
    run[0].about(Fences { low: run[0].fences.low.clone(), high: run[run.len() - 1].fences.high.clone() })
}

fn continues(run: &[Fact], fact: &Fact, env: &Context) -> bool {
    let last = &run[run.len() - 1];
    run.len() < env.limits.facts_a_post && last.level == fact.level && last.fences.high.is(&fact.fences.low)
}
