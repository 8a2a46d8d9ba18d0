//! The operations of one queue, in the order of their arrival.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::Time;
use crate::client::numbered::Numbered;

/// Callers on several threads bring their deadlines slightly out of order. An operation may expire this much too late.
const DISORDER: Duration = Duration::from_millis(1);

pub struct Waiting<W> {
    pub arrived: Time,
    pub deadline: Time,
    pub operation: W,
}

/// A double-ended queue, from whose middle an operation can expire.
pub struct Line<W> {
    waiting: Numbered<Waiting<W>>,
    len: usize,
    latest_deadline: Time,
    /// The deadlines and numbers of those that expire sooner than one ahead of them. All but the first may have left since.
    hasty: BinaryHeap<Reverse<(Time, u64)>>,
}

impl<W> Default for Line<W> {
    fn default() -> Line<W> {
        Line { waiting: Numbered::default(), len: 0, latest_deadline: Time::ZERO, hasty: BinaryHeap::new() }
    }
}

impl<W> Line<W> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn oldest(&self) -> Option<&Waiting<W>> {
        Some(self.first_arrival()?.1)
    }

    /// An operation whose route has changed comes from another queue, and joins the end of this one. It keeps its place in time, or
    /// it would wait twice as long as the others, and its expiry would have them shed.
    fn first_arrival(&self) -> Option<(u64, &Waiting<W>)> {
        let head = self.waiting.first()?;
        let hasty =
            self.hasty.peek().and_then(|&Reverse((_, number))| Some((number, self.waiting.get(number)?)));
        Some(hasty.filter(|(_, hasty)| hasty.arrived + DISORDER < head.1.arrived).unwrap_or(head))
    }

    pub fn newest(&self) -> Option<&Waiting<W>> {
        Some(self.waiting.last()?.1)
    }

    pub fn push(&mut self, waiting: Waiting<W>) {
        let (deadline, number) = (waiting.deadline, self.waiting.push(waiting));
        if deadline + DISORDER < self.latest_deadline {
            self.hasty.push(Reverse((deadline, number)));
        }
        self.latest_deadline = self.latest_deadline.max(deadline);
        self.len += 1;
    }

    pub fn take_oldest(&mut self) -> Option<Waiting<W>> {
        self.take_if(self.first_arrival()?.0, |_| true)
    }

    pub fn take_newest(&mut self) -> Option<Waiting<W>> {
        self.take_if(self.waiting.last()?.0, |_| true)
    }

    /// Takes an operation whose deadline is no later than `now`, if there is one.
    pub fn take_expired(&mut self, now: Time) -> Option<Waiting<W>> {
        while let Some(&Reverse((_, number))) = self.hasty.peek().filter(|first| first.0.0 <= now) {
            self.hasty.pop();
            if let expired @ Some(_) = self.take_if(number, |waiting| waiting.deadline <= now) {
                return expired;
            }
        }
        self.take_if(self.waiting.first()?.0, |waiting| waiting.deadline <= now)
    }

    /// Returns a time before which nothing expires.
    pub fn next_expiry(&self) -> Time {
        let hasty = self.hasty.peek().map_or(Time::NEVER, |first| first.0.0);
        self.waiting.first().map_or(Time::NEVER, |(_, head)| head.deadline.min(hasty))
    }

    fn take_if(&mut self, number: u64, test: impl FnOnce(&Waiting<W>) -> bool) -> Option<Waiting<W>> {
        let taken = test(self.waiting.get(number)?).then(|| self.waiting.take(number))?;
        self.len -= 1;
        while let Some(&Reverse((deadline, number))) = self.hasty.peek()
            && self.waiting.get(number).is_none_or(|waiting| waiting.deadline != deadline)
        {
            self.hasty.pop();
        }
        self.waiting.trim();
        taken
    }
}

#[test]
fn an_operation_that_has_waited_in_another_queue_does_not_wait_again() {
    let (mut line, at) = (Line::default(), |millis| Time::ZERO + Duration::from_millis(millis));
    for (arrived, timeout) in [(100, 5000), (200, 5000), (300, 5000), (150, 5000), (50, 5000), (400, 4800)] {
        line.push(Waiting { arrived: at(arrived), deadline: at(arrived + timeout), operation: arrived });
    }
    let order: Vec<_> = std::iter::from_fn(|| Some(line.take_oldest()?.operation)).collect();
    assert_eq!(order, [50, 100, 150, 200, 300, 400]);
}

#[test]
fn the_head_expires_in_time_although_an_older_operation_has_joined() {
    let (mut line, at) = (Line::default(), |millis| Time::ZERO + Duration::from_millis(millis));
    for (arrived, timeout) in [(100, 100), (150, 5000), (50, 5000)] {
        line.push(Waiting { arrived: at(arrived), deadline: at(arrived + timeout), operation: () });
    }
    assert_eq!(line.next_expiry(), at(200));
}
