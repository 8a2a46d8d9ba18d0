//! The last resort (Rule 5): when the way to a key leads through a dead group, ask all the live ones what
//! they hold.
//!
//! When one machine needs that, hundreds do, and if each asked every group none would have time to serve. So a machine
//! asks its elder in the [overlay](crate::cluster::overlay), which asks its own, and only a root makes a survey:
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
mod findings;
mod holders;
pub(crate) mod report;
mod surveyor;

use std::time::Duration;

use rightlink_tree::{Fact, Point, Version};

use self::canvass::Canvass;
use self::findings::{Findings, Inquiries};
use self::surveyor::Surveyor;
use super::Copies;
use crate::MachineId;
use crate::env::Network;
use crate::message::Message;
use crate::message::query::{OwnedPoint, SearchId};
use crate::message::routing::{Finding, Holdings, SurveyMessage, Topic, Way};
use crate::state::GroupState;

const INQUIRE_AGAIN: Duration = Duration::from_millis(100);
/// How long a finding is kept, since the surveyor may hear more. One that is passed on is not kept afresh.
const LONGEST_LIFE: Duration = Duration::from_millis(200);
/// Long enough for the searches that wait for it to see it.
const SHORTEST_LIFE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Survey {
    findings: Findings,
    inquiries: Inquiries,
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
    /// `None` while it is being inquired after. [`Survey::next_to_wake`] then names `search` once it can go on.
    pub fn find(
        &mut self,
        topic: Topic,
        point: Point<'_>,
        search: SearchId,
        env: &mut Network,
    ) -> Option<Finding> {
        let finding = self.findings.recall(topic, point, env.now).map(|(finding, _)| finding.clone());
        let lost_at = env.now + INQUIRE_AGAIN + env.peers.lenience();
        if finding.is_none() && self.inquiries.open(topic, point, search, lost_at) {
            send(env.me, SurveyMessage::Inquiry(topic, point.into(), Way::new()), env);
        }
        finding
    }

    /// Returns a search whose finding has come, or whose turn it is to inquire. It may have ended meanwhile.
    pub fn next_to_wake(&mut self) -> Option<SearchId> {
        self.inquiries.next_to_wake()
    }

    /// `led` are the groups that this machine can speak for.
    pub fn handle(
        &mut self,
        from: MachineId,
        message: SurveyMessage,
        led: &[&GroupState],
        copies: &Copies,
        env: &mut Network,
    ) {
        match message {
            SurveyMessage::Inquiry(topic, aim, way) => self.handle_inquiry(topic, aim, way, copies, env),
            SurveyMessage::Finding(finding, life, way) => {
                self.findings.keep((*finding).clone(), env.now + life.max(SHORTEST_LIFE));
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

    fn handle_inquiry(
        &mut self,
        topic: Topic,
        aim: OwnedPoint,
        mut way: Way,
        copies: &Copies,
        env: &mut Network,
    ) {
        if let Some((finding, until)) = self.findings.recall(topic, aim.point(), env.now).cloned() {
            return self.pass_back(finding, until - env.now, way, env);
        }
        if let Some(elder) = env.choose_elder() {
            way.push(env.me);
            send(elder, SurveyMessage::Inquiry(topic, aim, way), env);
        } else if let Some(finding) = self.surveyor.find(topic, aim.point(), copies, env) {
            // Most reports come in while a survey is young.
            let life = self.surveyor.age(env.now).min(LONGEST_LIFE);
            send(env.me, SurveyMessage::Finding(Box::new(finding), life, way), env);
        }
    }

    fn pass_back(&mut self, finding: Finding, life: Duration, mut way: Way, env: &mut Network) {
        match way.pop() {
            Some(next) => send(next, SurveyMessage::Finding(Box::new(finding), life, way), env),
            None => self.inquiries.handle_finding(&finding),
        }
    }

    pub fn tick(&mut self, led: &[&GroupState], copies: &Copies, env: &mut Network) {
        self.findings.expire(env.now);
        self.inquiries.expire(env.now);
        self.canvass.report(led, env);
        self.surveyor.tick(copies, env);
    }
}

fn send(to: MachineId, message: SurveyMessage, env: &mut Network) {
    env.send(to, Message::Survey(message));
}
