//! The exam with which a term of probation ends. A machine that [suspects its link](super::suspicion) takes that part at once.
//!
//! A thin link or a slow disk looks sound once the load has left it, and would get that load back. So the machine tries both, and
//! serves another term if either stands out.
//!
//! It times [`Ballast`] to a peer and back, and has that peer do the same with a third machine. The size grows only while both are
//! quick, so no link is held up for much more than a tenth of a second. It also keeps its log syncing.

use std::time::Duration;

use super::judge::latency_limit;
use crate::env::{Env, Storage};
use crate::message::Message;
use crate::message::heartbeat::Ballast;
use crate::{MachineId, Symptom, Time};

const FIRST_BYTES: usize = 8 << 10;
const GROWTH: usize = 4;
/// It tells a link of 100 Mbit/s from one of a gigabit.
const MOST_BYTES: usize = 512 << 10;
/// If the others need this long, more would disturb them.
const LONGEST_REFERENCE: Duration = Duration::from_millis(40);
/// Ballast that has not come back after this long is lost.
const PATIENCE: Duration = Duration::from_secs(2);

/// One machine's exam.
pub struct Exam {
    /// The two peers that carry the ballast. It is `None` once the link's part is over.
    helpers: Option<[MachineId; 2]>,
    bytes: usize,
    /// The number of the ballast that is under way, and when it left.
    sent: (u64, Time),
    /// How long the helpers took with this size. While it is `None`, the ballast is between them.
    reference: Option<Duration>,
    failures: u32,
    most_failures: u32,
}

impl Exam {
    /// Begins an exam that is failed by so many late rounds in a row.
    pub fn begin(peers: Vec<MachineId>, most_failures: u32, env: &mut Env) -> Exam {
        let helpers = env.rng.choose_multiple(peers, 2).try_into().ok();
        let mut exam = Exam {
            helpers,
            bytes: FIRST_BYTES,
            sent: (0, env.now),
            reference: None,
            failures: 0,
            most_failures,
        };
        exam.send(env);
        exam
    }

    fn send(&mut self, env: &mut Env) {
        let Some([near, far]) = self.helpers else { return };
        let (me, bytes) = (env.me, self.bytes);
        let way = match self.reference {
            None => vec![(near, 0), (far, bytes), (near, bytes), (me, 0)],
            Some(_) => vec![(near, bytes), (me, bytes)],
        };
        self.sent = (env.rng.u64(..), env.now);
        pass_on(Ballast { number: self.sent.0, way, padding: Default::default() }, env);
    }

    /// Takes ballast that has come back.
    pub fn handle_return(&mut self, number: u64, env: &mut Env) {
        if number != self.sent.0 || self.helpers.is_none() {
            return;
        }
        let took = env.now - self.sent.1;
        match self.reference.take() {
            None => self.reference = Some(took),
            Some(reference) if took > latency_limit(reference, 1.0) => self.failures += 1,
            Some(reference) if reference > LONGEST_REFERENCE || self.bytes >= MOST_BYTES => {
                self.helpers = None
            }
            Some(_) => (self.bytes, self.failures) = (GROWTH * self.bytes, 0),
        }
        self.helpers.take_if(|_| self.failures >= self.most_failures);
        self.send(env);
    }

    pub fn is_under_way(&self, now: Time) -> bool {
        self.helpers.is_some() && now - self.sent.1 < PATIENCE
    }

    pub fn finds_link_thin(&self) -> bool {
        self.failures >= self.most_failures
    }

    /// Gives the log something to sync, if it has nothing.
    pub fn tick(&self, storage: &mut Storage) {
        storage.log.sync_if_idle();
    }

    /// Returns what has failed, given how long a sync of its peers usually takes.
    pub fn verdict(&self, usual_sync_time: Option<Duration>, env: &Env) -> Option<Symptom> {
        let is_late = |reference| env.now - self.sent.1 > latency_limit(reference, 1.0);
        if self.failures + u32::from(self.reference.is_some_and(is_late)) >= self.most_failures {
            return Some(Symptom::ThinLink);
        }
        let is_slow = |usual| env.storage.log.sync_time(env.now) > latency_limit(usual, 1.0);
        usual_sync_time.is_some_and(is_slow).then_some(Symptom::SlowDisk)
    }
}

/// Sends ballast on to the next machine of its way.
pub fn pass_on(Ballast { number, mut way, .. }: Ballast, env: &mut Env) {
    let (next, bytes) = way.remove(0);
    let padding = vec![0; bytes.min(env.limits.frame_bytes / 2)].into();
    env.send(next, Message::Ballast(Box::new(Ballast { number, way, padding })));
}
