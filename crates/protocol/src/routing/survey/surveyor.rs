//! The machine that makes a survey for the others: when it begins one, and what it makes of the reports.
//!
//! Groups report at different times, so a run that is moving may be in no report: its receiver did not have it
//! yet, and its giver no longer did. Each report therefore counts the group's handoffs, and a receiver is asked
//! again until it has taken all that the others say they gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{GroupId, Point};

use super::holders::Holders;
use super::report::combine_tallies;
use super::send;
use crate::base::ids::HandoffNumber;
use crate::cluster::leader_cache::Target;
use crate::env::Network;
use crate::message::Message;
use crate::message::routing::{Finding, Holdings, SurveyMessage, Topic, Way};
use crate::roster::{Roster, is_roster_group};
use crate::routing::Copies;
use crate::state::{NodeKey, Tally};
use crate::{Moment, Time};

/// A handoff from the dead group may have been in its receiver's log when the survey came, so the survey is
/// repeated while it is in use, at ever longer intervals.
const FIRST_LIFE: Duration = Duration::from_secs(2);
pub const LONGEST_LIFE: Duration = Duration::from_secs(60);
/// Each new cause ends a survey early, but not before this. It doubles while the causes keep coming.
const SHORTEST_LIFE: Duration = Duration::from_millis(50);
const REMIND_EVERY: Duration = Duration::from_millis(100);
/// So many silent groups have their leaders sought. If more are silent, it is this machine that is cut off, or the whole
/// cluster that is struck or overloaded. Seeking them all would make that worse.
const FEW: usize = 32;
/// They are then reminded so many at a time, and given this long to elect.
const REMINDERS: usize = 4;
const TIME_TO_ELECT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Surveyor {
    /// The dead groups that the survey takes into account, or that the next one will.
    causes: BTreeSet<Option<GroupId>>,
    has_new_cause: bool,
    holders: Holders,
    /// For each receiver and giver, the handoffs that the giver has reported, and that the receiver has.
    given: BTreeMap<GroupId, BTreeMap<GroupId, HandoffNumber>>,
    taken: BTreeMap<GroupId, BTreeMap<GroupId, HandoffNumber>>,
    /// With those whose report is known to be out of date.
    awaited: BTreeSet<GroupId>,
    /// For each awaited group whose report has come in part: where its next page begins, and its counts so far.
    partial: BTreeMap<GroupId, (NodeKey, Tally)>,
    last_reminded: Option<GroupId>,
    /// When a reminder last went out, or a report came in while many were awaited.
    stirred_at: Time,
    began_at: Time,
    troubled_at: Time,
    life: Duration,
    shortest_life: Duration,
}

impl Surveyor {
    pub fn find(
        &mut self,
        topic: Topic,
        point: Point<'_>,
        copies: &Copies,
        env: &mut Network,
    ) -> Option<Finding> {
        self.has_new_cause |= self.causes.insert(topic.cause);
        let age = self.age(env.now);
        if self.has_new_cause && age >= self.shortest_life {
            self.shortest_life = (self.shortest_life * 2).clamp(SHORTEST_LIFE, FIRST_LIFE);
            (self.life, self.troubled_at) = (FIRST_LIFE, env.now);
            self.begin(copies, env);
        } else if age >= self.life {
            (self.life, self.shortest_life) = ((self.life * 2).min(LONGEST_LIFE), Duration::ZERO);
            self.begin(copies, env);
        }
        let (fences, holder) = self.holders.find(topic.level, point, topic.disowner)?;
        if let Some(group) = holder
            && holder == topic.disowner
            && !env.roster.has_removed_group(group)
        {
            // Its next report counts the handoffs that it has made since, and so has their receivers asked again too.
            self.awaited.insert(group);
        }
        Some(Finding {
            topic,
            fences,
            holder,
            absentee: self.absentee(env),
            is_final: !self.has_new_cause && !self.expects_more(env),
        })
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.began_at
    }

    fn begin(&mut self, copies: &Copies, env: &mut Network) {
        self.holders.begin_survey(copies);
        env.counters.surveys += 1;
        // Those that were silent through the last survey died before this one, and need none of their own.
        let silent: Vec<_> = self.silent().map(Some).collect();
        self.causes.extend(silent);
        self.awaited = env.roster.groups.keys().copied().filter(|&group| !is_roster_group(group)).collect();
        (self.given, self.taken, self.partial, self.has_new_cause) = Default::default();
        (self.began_at, self.stirred_at) = (env.now, env.now);
        send(env.me, SurveyMessage::Call(env.clock.read(env.now), Way::new()), env);
    }

    /// The groups that have not reported at all.
    fn silent(&self) -> impl Iterator<Item = GroupId> {
        self.awaited.iter().copied().filter(|group| !self.taken.contains_key(group))
    }

    /// Those that have, and must again.
    fn outdated(&self) -> impl Iterator<Item = GroupId> {
        self.awaited.iter().copied().filter(|group| self.taken.contains_key(group))
    }

    fn awaits_few(&self) -> bool {
        self.awaited.len() <= FEW
    }

    fn expects_more(&self, env: &mut Network) -> bool {
        if self.awaits_few() {
            let mut awaited = self.awaited.iter();
            awaited.any(|&group| !env.roster.has_removed_group(group) && env.leader_of(group) != Target::Down)
        } else {
            env.now - self.troubled_at < TIME_TO_ELECT + env.peers.lenience()
                || self.outdated().next().is_some()
        }
    }

    fn absentee(&self, env: &mut Network) -> Option<GroupId> {
        if self.awaits_few() {
            self.awaited.iter().copied().find(|&group| env.leader_of(group) == Target::Down)
        } else {
            self.silent().find(|&group| self.causes.contains(&Some(group)))
        }
    }

    /// Takes in a page of a report if it is the one that is awaited, and asks for the next.
    pub fn handle_report(&mut self, group: GroupId, holdings: Holdings, env: &mut Network) {
        if !self.awaited.contains(&group) || holdings.from != self.next_page(group) {
            return;
        }
        if !self.awaits_few() && !self.taken.contains_key(&group) {
            self.stirred_at = env.now;
        }
        // If it dies again, that is a new cause.
        self.causes.remove(&Some(group));
        self.holders.handle_page(group, holdings.extents, holdings.from.is_none());
        let tally = match self.partial.remove(&group) {
            Some((_, earlier)) => combine_tallies(earlier, holdings.tally),
            None => holdings.tally,
        };
        if let Some(next) = holdings.next {
            env.moments |= Moment::ReportInPages;
            self.partial.insert(group, (next, tally));
            send(holdings.leader, self.reminder(group), env);
        } else {
            self.awaited.remove(&group);
            self.holders.end_report(group);
            self.reconcile(group, tally, &env.roster);
        }
    }

    fn next_page(&self, group: GroupId) -> Option<NodeKey> {
        self.partial.get(&group).map(|(next, _)| next.clone())
    }

    fn reminder(&self, group: GroupId) -> SurveyMessage {
        SurveyMessage::Reminder(group, self.next_page(group))
    }

    /// Asks again whoever may since have got a run that no report shows.
    fn reconcile(&mut self, group: GroupId, tally: Tally, roster: &Roster) {
        self.taken.insert(group, tally.taken);
        for (receiver, number) in tally.given {
            if roster.has_removed_group(receiver) {
                // The giver is about to take back what never arrived.
                self.awaited.insert(group);
            } else {
                self.given.entry(receiver).or_default().insert(group, number);
                self.awaited.extend((!self.has_taken(receiver, group, number)).then_some(receiver));
            }
        }
        // A receiver forgets the count of a giver that was removed.
        let mut givers = self.given.get(&group).into_iter().flatten();
        if givers.any(|(&giver, &number)| {
            !roster.has_removed_group(giver) && !self.has_taken(group, giver, number)
        }) {
            self.awaited.insert(group);
        }
    }

    fn has_taken(&self, receiver: GroupId, giver: GroupId, number: HandoffNumber) -> bool {
        self.taken.get(&receiver).and_then(|taken| taken.get(&giver)) >= Some(&number)
    }

    pub fn tick(&mut self, copies: &Copies, env: &mut Network) {
        let quiet_for = env.now - self.stirred_at;
        if self.age(env.now) >= self.life + FIRST_LIFE {
            *self = Surveyor::default();
        } else if self.awaited.iter().any(|&group| env.roster.has_removed_group(group)) {
            // It will never say to whom it gave its nodes.
            self.begin(copies, env);
        } else if self.awaits_few() {
            if quiet_for >= REMIND_EVERY {
                self.remind_leaders(env);
            }
        } else if quiet_for
            >= env.peers.lenience() + if self.taken.is_empty() { FIRST_LIFE } else { REMIND_EVERY }
        {
            self.remind_members(env);
        }
    }

    fn remind_leaders(&mut self, env: &mut Network) {
        self.stirred_at = env.now;
        for &group in &self.awaited {
            env.send_to_leader(group, Message::WhoLeads(group));
            env.send_to_leader(group, Message::Survey(self.reminder(group)));
        }
    }

    /// Goes round the silent groups, for the rare machine that no call can reach.
    fn remind_members(&mut self, env: &mut Network) {
        self.stirred_at = env.now;
        let onward = self.silent().skip_while(|&group| Some(group) <= self.last_reminded);
        let next: Vec<GroupId> = onward.take(REMINDERS).collect();
        self.last_reminded = next.last().copied();
        let roster = env.roster.clone();
        for group in self.outdated().take(FEW).chain(next) {
            for &member in roster.members_of(group).iter().filter(|&&member| !roster.is_missing(member)) {
                send(member, self.reminder(group), env);
            }
        }
    }
}
