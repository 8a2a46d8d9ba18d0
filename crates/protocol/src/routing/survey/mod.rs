//! The last resort (Rule 5): when the way to a key leads through a dead group, ask all the live ones what
//! they hold.
//!
//! When one machine needs that, hundreds do, and if each asked every group none would have time to serve. So a machine
//! asks its elder in the [overlay](crate::overlay), which asks its own, and only a root makes a survey:
//!
//! ```text
//! searching machine       its elders        the surveyor            every machine
//!   ── Inquiry ─────────► ─────────────────►  ── Call ──────────────►  along the overlay
//!   ◄──────── Finding ──  ◄─────────────────  ◄─────────── Report ──   back the way that the call came
//! ```
//!
//! Each machine on the way keeps a finding for a moment, even one that found nobody. So clients that hammer a dead
//! range are refused from memory, and cannot starve a healthy one.

mod canvass;
mod report;
mod surveyor;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, Level, Point, Version};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use self::canvass::Canvass;
use self::report::Holdings;
use self::surveyor::Surveyor;
use crate::env::Env;
use crate::message::Message;
use crate::query::Aim;
use crate::state::{GroupState, NodeKey};
use crate::{MachineId, Time};

const INQUIRE_AGAIN: Duration = Duration::from_millis(100);
/// How long a finding is kept, since the surveyor may hear more. One that is passed on is not kept afresh.
const LONGEST_LIFE: Duration = Duration::from_millis(200);
/// Long enough for the searches that wait for it to see it.
const SHORTEST_LIFE: Duration = Duration::from_millis(20);
const FINDINGS_KEPT: usize = 1024;

/// The machines that a message has passed, from the first on. Its answer goes back by them.
type Way = Vec<MachineId>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SurveyMessage {
    Inquiry(Topic, Aim, Way),
    /// With the rest of its life.
    Finding(Box<Finding>, Duration, Way),
    /// For the survey that the first machine of the way began at this time.
    Call(Stamp, Way),
    /// Straight from the surveyor, to a member of a group that its call has brought no report from, or no whole one.
    /// It says where the next page begins, unless that is the first.
    Reminder(GroupId, Option<NodeKey>),
    Report(GroupId, Holdings, Way),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    pub level: Level,
    /// The dead group, which may have passed the key on. `None` stands for a search that had no lead.
    pub cause: Option<GroupId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    topic: Topic,
    fences: Fences,
    /// The last group to report these keys.
    pub holder: Option<GroupId>,
    /// A group that could not be asked. A key that nobody else holds is probably there.
    pub absentee: Option<GroupId>,
    /// No more reports are expected.
    pub is_final: bool,
}

#[derive(Default)]
pub struct Survey {
    /// The oldest first, each with the end of its life.
    kept: VecDeque<(Finding, Time)>,
    /// One inquiry of this machine's own is open for each topic, until this time.
    open: BTreeMap<Topic, Time>,
    has_news: bool,
    canvass: Canvass,
    surveyor: Surveyor,
}

impl Finding {
    /// Its version is no version of the tree's, and it must not be merged into a copy.
    pub fn lead(&self) -> Option<Fact> {
        Some(Fact {
            level: self.topic.level,
            fences: self.fences.clone(),
            version: Version(0),
            group: self.holder?,
        })
    }
}

impl Survey {
    /// `None` while it is being inquired after.
    pub fn find(&mut self, topic: Topic, point: Point<'_>, env: &mut Env) -> Option<Finding> {
        let finding = self.recall(topic, point, env.now).map(|(finding, _)| finding.clone());
        if finding.is_none() && self.open.get(&topic).is_none_or(|&until| env.now >= until) {
            self.open.insert(topic, env.now + INQUIRE_AGAIN + env.peers.lenience());
            send(env.me, SurveyMessage::Inquiry(topic, point.into(), Way::new()), env);
        }
        finding
    }

    fn recall(&self, topic: Topic, point: Point<'_>, now: Time) -> Option<&(Finding, Time)> {
        self.kept
            .iter()
            .rfind(|(kept, until)| now < *until && kept.topic == topic && kept.fences.covers(point))
    }

    /// Whether an inquiry of this machine's own has been answered since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// `led` are the groups that this machine can speak for.
    pub fn handle(&mut self, from: MachineId, message: SurveyMessage, led: &[&GroupState], env: &mut Env) {
        match message {
            SurveyMessage::Inquiry(topic, aim, way) => self.handle_inquiry(topic, aim, way, env),
            SurveyMessage::Finding(finding, life, way) => {
                self.kept.drain(..self.kept.len().saturating_sub(FINDINGS_KEPT));
                self.kept.push_back(((*finding).clone(), env.now + life.max(SHORTEST_LIFE)));
                self.pass_back(*finding, life, way, env);
            }
            SurveyMessage::Call(began, way) => {
                self.canvass.handle_call(began, way, env);
                self.canvass.report(led, env);
            }
            SurveyMessage::Reminder(group, page) => {
                if let Some(state) = led.iter().find(|state| state.group() == group) {
                    send(from, SurveyMessage::Report(group, Holdings::of(state, page, env), Way::new()), env);
                }
            }
            SurveyMessage::Report(group, holdings, mut way) => match way.pop() {
                Some(next) => send(next, SurveyMessage::Report(group, holdings, way), env),
                None => self.surveyor.handle_report(group, holdings, env),
            },
        }
    }

    fn handle_inquiry(&mut self, topic: Topic, aim: Aim, mut way: Way, env: &mut Env) {
        if let Some((finding, until)) = self.recall(topic, aim.point(), env.now).cloned() {
            return self.pass_back(finding, until - env.now, way, env);
        }
        if let Some(elder) = env.choose_elder() {
            way.push(env.me);
            send(elder, SurveyMessage::Inquiry(topic, aim, way), env);
        } else if let Some(finding) = self.surveyor.find(topic, aim.point(), env) {
            // Most reports come in while a survey is young.
            let life = self.surveyor.age(env.now).min(LONGEST_LIFE);
            send(env.me, SurveyMessage::Finding(Box::new(finding), life, way), env);
        }
    }

    fn pass_back(&mut self, finding: Finding, life: Duration, mut way: Way, env: &mut Env) {
        match way.pop() {
            Some(next) => send(next, SurveyMessage::Finding(Box::new(finding), life, way), env),
            None => self.has_news |= self.open.remove(&finding.topic).is_some(),
        }
    }

    pub fn tick(&mut self, led: &[&GroupState], env: &mut Env) {
        self.kept.retain(|&(_, until)| env.now < until);
        self.open.retain(|_, until| env.now - *until < LONGEST_LIFE);
        self.canvass.report(led, env);
        self.surveyor.tick(env);
    }
}

fn send(to: MachineId, message: SurveyMessage, env: &mut Env) {
    env.send(to, Message::Survey(message));
}
