//! The last resort (Rule 5): when the way to a key leads through a dead group, ask all the live ones what
//! they hold.
//!
//! One survey serves every search, and what it does not find is kept too. So clients that hammer a dead
//! range are refused from memory, and cannot starve a healthy one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fact, FactMap, Fences, GroupId, Level, Point, Version};

use super::Target;
use crate::Time;
use crate::env::Env;
use crate::message::Message;
use crate::roster::ROSTER_GROUP;

const ASK_AGAIN: Duration = Duration::from_millis(100);
/// Searches wait this long for groups that have not answered. Late answers are still taken.
const PATIENCE: Duration = Duration::from_millis(500);
/// A handoff from the dead group may have been in its receiver's log when the survey came, so the survey is
/// repeated while it is in use, at ever longer intervals.
const FIRST_LIFE: Duration = Duration::from_secs(2);
const LONGEST_LIFE: Duration = Duration::from_secs(60);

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
    unanswered: BTreeSet<GroupId>,
    asked_at: Option<Time>,
    wait_until: Time,
    stale_at: Time,
    life: Duration,
}

impl Survey {
    pub fn find(&mut self, cause: Option<GroupId>, level: Level, point: Point<'_>, env: &mut Env) -> Finding {
        if self.causes.insert(cause) {
            (self.life, self.wait_until) = (FIRST_LIFE, env.now + PATIENCE);
            self.begin(env);
        } else if env.now >= self.stale_at {
            self.life = (self.life * 2).min(LONGEST_LIFE);
            self.begin(env);
        }
        let found = self.findings.get(&level).and_then(|findings| findings.covering(point));
        match found.filter(|fact| !self.unanswered.contains(&fact.group) || env.now >= self.wait_until) {
            Some(fact) if env.leader_of(fact.group) != Target::Down => {
                Finding::HeldBy(Fact { version: Version(0), ..fact.clone() })
            }
            _ if env.now < self.wait_until && self.awaits_any(env) => Finding::Pending,
            _ => Finding::Nobody,
        }
    }

    fn begin(&mut self, env: &mut Env) {
        env.counters.surveys += 1;
        self.unanswered = env.roster.groups.keys().copied().filter(|&group| group != ROSTER_GROUP).collect();
        (self.stale_at, self.asked_at) = (env.now + self.life, None);
        self.tick(env);
    }

    fn awaits_any(&self, env: &mut Env) -> bool {
        self.unanswered.iter().any(|&group| env.leader_of(group) != Target::Down)
    }

    /// A group that the survey could not ask. A key that nobody else holds is probably there.
    pub fn absentee(&self, env: &mut Env) -> Option<GroupId> {
        self.unanswered.iter().copied().find(|&group| env.leader_of(group) == Target::Down)
    }

    pub fn handle_extents(&mut self, group: GroupId, extents: Vec<(Level, Fences)>) {
        if self.unanswered.remove(&group) {
            // If it dies again, that is a new cause.
            self.causes.remove(&Some(group));
            self.answers += 1;
            for (level, fences) in extents {
                self.findings.entry(level).or_default().merge(&Fact {
                    level,
                    fences,
                    version: Version(self.answers),
                    group,
                });
            }
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        if env.now >= self.stale_at + FIRST_LIFE {
            *self = Survey::default();
        }
        if self.asked_at.is_none_or(|at| env.now - at >= ASK_AGAIN) {
            self.unanswered.retain(|&group| !env.roster.has_removed_group(group));
            for &group in &self.unanswered {
                if self.asked_at.is_some() {
                    env.doubt_if_silent(group, ASK_AGAIN);
                }
                env.send_to_leader(group, Message::Survey(group));
            }
            self.asked_at = Some(env.now);
        }
    }
}
