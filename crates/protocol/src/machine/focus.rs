//! A poll that follows nothing but reads attends only to the replicas that have them.
//!
//! A machine with a few hundred requests a second is woken for each, and for each step of its round, and finds the processor's caches
//! cold every time. Asking every part and every replica whether it has anything to do then takes longer than the read itself.
//!
//! Every event counts as [news](crate::env::Network::has_news) for the whole machine unless its handler says otherwise, and so does
//! every timer. Polling less can only delay work, and at most until the next tick.

use rightlink_tree::GroupId;
use smallvec::SmallVec;

use super::Machine;
use crate::Time;
use crate::cluster::load::phases::Phase;
use crate::message::Message;
use crate::message::replica::ReplicaMessage;

/// What has happened since the last poll of the whole machine.
#[derive(Default)]
pub struct Focus {
    /// The groups whose replicas have been given reads, or messages about those.
    groups: SmallVec<[GroupId; 4]>,
    /// One of them has been given some since the last poll of any kind.
    is_wanted: bool,
    /// When the whole machine asked to be polled again.
    wake: Time,
}

impl Focus {
    /// Has the replica of `group` polled, even if there is no other news.
    #[inline]
    pub fn include(&mut self, group: GroupId) {
        self.is_wanted = true;
        if !self.groups.contains(&group) {
            self.groups.push(group);
        }
    }

    /// Takes note of the messages of one envelope, and returns whether all of them are steps of read rounds.
    pub fn covers(&mut self, messages: &[Message]) -> bool {
        use ReplicaMessage::{AskCommitted, Committed, Confirm, Confirmed};
        for message in messages {
            match message {
                // These are answered as they arrive.
                Message::Replica(.., Confirm(..) | AskCommitted(..)) => self.is_wanted = true,
                Message::Replica(group, _, Confirmed(..) | Committed(..)) => self.include(*group),
                _ => return false,
            }
        }
        true
    }

    /// Notes that the whole machine has been polled, and wants to be again at `wake`.
    pub fn reset(&mut self, wake: Time) {
        self.groups.clear();
        (self.is_wanted, self.wake) = (false, wake);
    }
}

impl Machine {
    /// Polls the replicas that have reads, if nothing else has happened. Returns whether that has left nothing for other parts to do.
    pub(super) fn poll_reads(&mut self) -> bool {
        let (env, focus) = (&mut self.env, &mut self.focus);
        let is_due = env.now >= env.wake.min(self.beat.due_at(env.wants_tick));
        if env.has_news || is_due || !focus.is_wanted || env.load.phases.present() != Phase::Everything {
            return false;
        }
        focus.is_wanted = false;
        env.wake = focus.wake.min(self.beat.due_at(env.wants_tick));
        for &group in &focus.groups {
            self.replicas.get_mut(group).into_iter().for_each(|replica| replica.poll(env));
        }
        env.answered.is_empty()
            && env.errands.is_empty()
            && !env.heartbeat_now
            && !env.peers.has_queued(env.me)
            && !env.storage.log.has_open_batch()
    }
}
