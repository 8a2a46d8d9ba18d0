//! The messages that wait to go to other machines.
//!
//! A packet costs far more than the bytes in it, and so does the wake-up that it causes. A message that nobody is
//! waiting for can therefore be *deferred*: it is piggybacked on the next envelope to its machine, and gets an envelope
//! of its own only if none has gone by its deadline. Messages to one machine always leave in the order in which they
//! were queued. To the receiver, a deferred message is one that the network delayed, so no proof depends on this.

use std::collections::BTreeMap;

use crate::message::Message;
use crate::{MachineId, Time};

/// One queue for each machine to which something is to be sent.
#[derive(Default)]
pub struct Outbox {
    queues: BTreeMap<MachineId, Queue>,
}

struct Queue {
    messages: Vec<Message>,
    /// The earliest deadline of the messages.
    due: Time,
}

impl Outbox {
    /// Queues a message that must leave by `deadline`. [`Time::ZERO`] means at the end of this poll.
    pub fn push(&mut self, to: MachineId, message: Message, deadline: Time) {
        let queue = self.queues.entry(to).or_insert(Queue { messages: Vec::new(), due: deadline });
        queue.messages.push(message);
        queue.due = queue.due.min(deadline);
    }

    /// Makes whatever was deferred for `to` leave at the end of this poll.
    pub fn expedite(&mut self, to: MachineId) {
        if let Some(queue) = self.queues.get_mut(&to) {
            queue.due = Time::ZERO;
        }
    }

    /// Drops the messages for `to` that are `unwanted`.
    pub fn discard(&mut self, to: MachineId, unwanted: impl Fn(&Message) -> bool) {
        if let Some(queue) = self.queues.get_mut(&to) {
            queue.messages.retain(|message| !unwanted(message));
        }
    }

    pub fn has(&self, to: MachineId) -> bool {
        self.queues.contains_key(&to)
    }

    /// Removes and returns the messages for `to`, due or not.
    pub fn take(&mut self, to: MachineId) -> Vec<Message> {
        self.queues.remove(&to).map_or_else(Vec::new, |queue| queue.messages)
    }

    /// Removes and returns the queues that are due.
    pub fn take_due(&mut self, now: Time) -> Vec<(MachineId, Vec<Message>)> {
        let mut due = Vec::new();
        self.queues.retain(|&to, queue| {
            if queue.due <= now {
                due.push((to, std::mem::take(&mut queue.messages)));
            }
            queue.due > now
        });
        due
    }

    /// Returns the earliest deadline of any message that is queued.
    pub fn next_due(&self) -> Time {
        self.queues.values().map(|queue| queue.due).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: MachineId = MachineId(2);
    const DEADLINE: Time = Time::from_micros(10_000);

    fn with_deferred_message() -> Outbox {
        let mut outbox = Outbox::default();
        outbox.push(PEER, Message::Ping, DEADLINE);
        assert_eq!(outbox.take_due(Time::from_micros(9_999)).len(), 0);
        outbox
    }

    #[test]
    fn a_deferred_message_leaves_alone_at_its_deadline() {
        let mut outbox = with_deferred_message();
        assert_eq!(outbox.next_due(), DEADLINE);
        assert_eq!(outbox.take_due(DEADLINE).len(), 1);
        assert_eq!(outbox.next_due(), Time::NEVER);
    }

    #[test]
    fn a_deferred_message_leaves_ahead_of_the_next_urgent_one() {
        let mut outbox = with_deferred_message();
        outbox.push(PEER, Message::Here, Time::ZERO);
        let due = outbox.take_due(Time::ZERO);
        assert!(
            matches!(&due[..], [(PEER, messages)] if matches!(messages[..], [Message::Ping, Message::Here]))
        );
    }
}
