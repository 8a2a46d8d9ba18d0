//! The last resort (Rule 5): when the way to a key leads through a dead group, ask all the live ones what
//! they hold.
//!
//! One survey serves every search, and what it does not find is kept too. So clients that hammer a dead
//! range are refused from memory, and cannot starve a healthy one.
//!
//! Groups answer at different times, so a run that is moving may be in no answer: its receiver did not have it
//! yet, and its giver no longer did. Each answer therefore counts the group's handoffs, and a receiver is asked
//! again until it has taken all that the others say they gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fact, FactMap, Fences, GroupId, Level, Point, Version};
use serde::{Deserialize, Serialize};

use super::Target;
use crate::Time;
use crate::env::Env;
use crate::message::Message;
use crate::roster::{ROSTER_GROUP, Roster};
use crate::state::{GroupState, HandoffNumber, Tally};

const ASK_AGAIN: Duration = Duration::from_millis(100);
/// Each question may take a new connection, and hundreds of machines may be surveying. Unpaced, their dials would
/// keep them from their pulses, and more groups would seem dead.
const FIRST_ASKS_A_TICK: usize = 96;
const REPEATS_A_ROUND: usize = 32;
/// Searches wait this long for groups that have not answered. Late answers are still taken. For a live group that
/// has not answered at all, each search waits this long anew: it may be just about to elect a leader.
const PATIENCE: Duration = Duration::from_millis(500);
/// A handoff from the dead group may have been in its receiver's log when the survey came, so the survey is
/// repeated while it is in use, at ever longer intervals.
const FIRST_LIFE: Duration = Duration::from_secs(2);
const LONGEST_LIFE: Duration = Duration::from_secs(60);

/// One group's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    extents: Vec<(Level, Fences)>,
    tally: Tally,
}

impl Holdings {
    pub fn of(state: &GroupState) -> Holdings {
        Holdings { extents: state.nodes.extents().collect(), tally: state.ledger.handoffs.tally().clone() }
    }
}

pub enum Finding {
    Pending,
    /// Its version is no version of the tree's, and it must not be merged into a copy.
    HeldBy(Fact),
    Nobody,
}

#[derive(Default)]
pub struct Survey {
    /// The dead groups that the findings take into account. `None` stands for a search that had no lead.
    causes: BTreeSet<Option<GroupId>>,
    /// Versions here count the answers, so the latest wins.
    findings: BTreeMap<Level, FactMap>,
    answers: u64,
    /// For each receiver and giver, the handoffs that the giver has reported, and that the receiver has.
    given: BTreeMap<GroupId, BTreeMap<GroupId, HandoffNumber>>,
    taken: BTreeMap<GroupId, BTreeMap<GroupId, HandoffNumber>>,
    /// With those whose answer is known to be out of date.
    unanswered: BTreeSet<GroupId>,
    /// Those that have not answered once since the latest cause.
    unheard: BTreeSet<GroupId>,
    unasked: BTreeSet<GroupId>,
    /// Each kind of question goes round the groups, so that a survey that begins again starves none.
    last_asked: Option<GroupId>,
    last_repeated: Option<GroupId>,
    asked_at: Time,
    wait_until: Time,
    stale_at: Time,
    life: Duration,
}

impl Survey {
    pub fn find(
        &mut self,
        cause: Option<GroupId>,
        level: Level,
        point: Point<'_>,
        search_began: Time,
        env: &mut Env,
    ) -> Finding {
        let found = self.findings.get(&level).and_then(|findings| findings.covering(point)).cloned();
        // A holder that has died may have passed the key on since it answered.
        let dead_holder =
            found.as_ref().map(|fact| fact.group).filter(|&at| env.leader_of(at) == Target::Down);
        if self.causes.insert(cause) | dead_holder.is_some_and(|group| self.causes.insert(Some(group))) {
            (self.life, self.wait_until) = (FIRST_LIFE, env.now + PATIENCE);
            self.begin(env);
            self.unheard = self.unanswered.clone();
        } else if env.now >= self.stale_at {
            self.life = (self.life * 2).min(LONGEST_LIFE);
            self.begin(env);
        }
        match found.filter(|fact| !self.unanswered.contains(&fact.group) || env.now >= self.wait_until) {
            Some(fact) if dead_holder.is_none() => Finding::HeldBy(Fact { version: Version(0), ..fact }),
            _ if env.now < self.wait_until && any_may_answer(&self.unanswered, env) => Finding::Pending,
            _ if env.now < search_began + PATIENCE && any_may_answer(&self.unheard, env) => Finding::Pending,
            _ => Finding::Nobody,
        }
    }

    fn begin(&mut self, env: &mut Env) {
        env.counters.surveys += 1;
        self.unanswered = env.roster.groups.keys().copied().filter(|&group| group != ROSTER_GROUP).collect();
        (self.given, self.taken) = Default::default();
        self.stale_at = env.now + self.life;
        let is_asking = !std::mem::replace(&mut self.unasked, self.unanswered.clone()).is_empty();
        if !is_asking {
            self.ask_first(env);
        }
    }

    fn ask_first(&mut self, env: &mut Env) {
        for group in next_few(&self.unasked, &mut self.last_asked, FIRST_ASKS_A_TICK) {
            self.unasked.remove(&group);
            self.ask(group, env);
        }
        self.asked_at = env.now;
        if env.now < self.wait_until {
            self.wait_until = env.now + PATIENCE;
        }
    }

    fn ask_again(&mut self, env: &mut Env) {
        for group in next_few(&self.unanswered, &mut self.last_repeated, REPEATS_A_ROUND) {
            if self.awaits_few() {
                env.doubt_if_silent(group, ASK_AGAIN);
            }
            self.ask(group, env);
        }
        self.asked_at = env.now;
    }

    /// Only a leader answers. Leaders are sought only for the last few groups: if many are silent, it is this
    /// machine that is cut off, or the whole cluster that is overloaded.
    fn ask(&self, group: GroupId, env: &mut Env) {
        if self.awaits_few() {
            env.send_to_leader(group, Message::WhoLeads(group));
            env.send_to_leader(group, Message::Survey(group));
        } else {
            env.roster
                .members_of(group)
                .iter()
                .for_each(|&member| env.peers.send(member, Message::Survey(group)));
        }
    }

    fn awaits_few(&self) -> bool {
        self.unanswered.len() <= REPEATS_A_ROUND
    }

    /// A group that the survey could not ask. A key that nobody else holds is probably there.
    pub fn absentee(&self, env: &mut Env) -> Option<GroupId> {
        self.unanswered.iter().copied().find(|&group| env.leader_of(group) == Target::Down)
    }

    pub fn handle_holdings(&mut self, group: GroupId, holdings: Holdings, roster: &Roster) {
        if self.unanswered.remove(&group) {
            self.unheard.remove(&group);
            // If it dies again, that is a new cause.
            self.causes.remove(&Some(group));
            self.answers += 1;
            for (level, fences) in holdings.extents {
                self.findings.entry(level).or_default().merge(&Fact {
                    level,
                    fences,
                    version: Version(self.answers),
                    group,
                });
            }
            self.reconcile(group, holdings.tally, roster);
        }
    }

    /// Asks again whoever may since have got a run that no answer shows.
    fn reconcile(&mut self, group: GroupId, tally: Tally, roster: &Roster) {
        self.taken.insert(group, tally.taken);
        for (receiver, number) in tally.given {
            if roster.has_removed_group(receiver) {
                // The giver is about to take back what never arrived.
                self.unanswered.insert(group);
            } else {
                self.given.entry(receiver).or_default().insert(group, number);
                self.unanswered.extend((!self.has_taken(receiver, group, number)).then_some(receiver));
            }
        }
        // A receiver forgets the count of a giver that was removed.
        let mut givers = self.given.get(&group).into_iter().flatten();
        if givers.any(|(&giver, &number)| {
            !roster.has_removed_group(giver) && !self.has_taken(group, giver, number)
        }) {
            self.unanswered.insert(group);
        }
    }

    fn has_taken(&self, receiver: GroupId, giver: GroupId, number: HandoffNumber) -> bool {
        self.taken.get(&receiver).and_then(|taken| taken.get(&giver)) >= Some(&number)
    }

    pub fn tick(&mut self, env: &mut Env) {
        if env.now >= self.stale_at + FIRST_LIFE {
            *self = Survey::default();
        }
        if !self.awaits_few() && env.now - self.asked_at < env.peers.lenience() {
            // This machine is short of time, and those that it asks may be so too.
        } else if !self.unasked.is_empty() {
            self.ask_first(env);
        } else if self.unanswered.iter().any(|&group| env.roster.has_removed_group(group)) {
            // It will never say to whom it gave its nodes.
            self.begin(env);
        } else if env.now - self.asked_at >= ASK_AGAIN {
            self.ask_again(env);
        }
    }
}

fn any_may_answer(groups: &BTreeSet<GroupId>, env: &mut Env) -> bool {
    groups.iter().any(|&group| !env.roster.has_removed_group(group) && env.leader_of(group) != Target::Down)
}

/// The groups that follow `last`, going round.
fn next_few(groups: &BTreeSet<GroupId>, last: &mut Option<GroupId>, count: usize) -> Vec<GroupId> {
    let is_passed = |group: &&GroupId| Some(**group) <= *last;
    let round = groups.iter().skip_while(is_passed).chain(groups.iter().take_while(is_passed));
    let few: Vec<GroupId> = round.take(count).copied().collect();
    *last = few.last().copied();
    few
}
