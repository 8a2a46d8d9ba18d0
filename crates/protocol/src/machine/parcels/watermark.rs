//! The watermark: a time such that every scan that was acknowledged before it has its entry.
//!
//! What was true of a build stays true, so a machine keeps the latest that it has learnt. No round can give a new one while a group is
//! down, so the members of the roster's group tell each other theirs, and it outlasts the host.
//!
//! It speaks for every group, but only for the history that the group has now. So it comes with the [`Terms`] of a round that is no
//! older, by which a client finds out that a scan of its own has been rolled back.

use std::sync::Arc;
use std::time::Duration;

use super::round::Terms;
use crate::env::Network;
use crate::message::Message;
use crate::message::index::WatermarkMessage;
use crate::ops::index::Mark;
use crate::roster::IndexBuild;
use crate::{Format, MachineId, Start, Time};

const ASK_EVERY: Duration = Duration::from_secs(5);
const ASK_EVERY_WHILE_LACKING: Duration = Duration::from_millis(250);

/// A build of the index, and how far it is complete.
pub type Reached = Option<(IndexBuild, Mark)>;

#[derive(Default)]
pub struct Watermark {
    reached: Reached,
    /// Those of the last round to begin among those that have ended, and when that began.
    terms: (Time, Arc<Terms>),
    /// What other members have said. It counts once a later round has ended.
    told: Reached,
    /// The number that their answers must repeat, and when it was drawn.
    question: Option<(Start, Mark, Time)>,
}

impl Watermark {
    pub fn of(&self, build: IndexBuild) -> Option<Mark> {
        of_build(self.reached, build)
    }

    pub fn terms(&self) -> &Arc<Terms> {
        &self.terms.1
    }

    pub fn told(&self) -> Reached {
        self.told
    }

    /// Takes the end of a round. It has `reached` so far by its own findings, or by what had been [told](Watermark::told) when it began.
    pub fn advance(&mut self, reached: Reached, began_at: Time, terms: &Arc<Terms>) {
        self.reached = self.reached.max(reached);
        if began_at >= self.terms.0 {
            self.terms = (began_at, terms.clone());
        }
    }

    /// Asks the other members of the roster's group for theirs, if that is due.
    pub fn ask_members(&mut self, env: &mut Network) {
        let (roster, build) = (env.roster.clone(), env.roster.parcel_index());
        let period = if self.best(build).is_some() { ASK_EVERY } else { ASK_EVERY_WHILE_LACKING };
        if build.is_on()
            && env.format() >= Format::V11
            && self.question.is_none_or(|(.., at)| env.now - at >= period)
        {
            let number = Start(env.rng.u64(..));
            self.question = Some((number, Mark::now(env), env.now));
            for &member in roster.members_of(roster.home()) {
                if member != env.me {
                    env.send(member, Message::Watermark(WatermarkMessage::Question(number)));
                }
            }
        }
    }

    pub fn handle(&mut self, from: MachineId, message: WatermarkMessage, env: &mut Network) {
        match message {
            WatermarkMessage::Question(number) => {
                let build = env.roster.parcel_index();
                if let Some(age) = self.best(build).map(|mark| mark.age(env)) {
                    env.send(from, Message::Watermark(WatermarkMessage::Answer(number, build, age)));
                }
            }
            // The age counts from the answer, and so holds from the question too.
            WatermarkMessage::Answer(echo, build, age) => {
                let asked = self.question.filter(|&(number, ..)| number == echo);
                self.told = self.told.max(asked.map(|(_, asked, _)| (build, asked.earlier_by(age))));
            }
        }
    }

    fn best(&self, build: IndexBuild) -> Option<Mark> {
        of_build(self.reached.max(self.told), build)
    }
}

fn of_build(reached: Reached, build: IndexBuild) -> Option<Mark> {
    reached.filter(|(own, _)| *own == build).map(|(_, mark)| mark)
}
