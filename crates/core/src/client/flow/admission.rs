//! The way of a call through its queue and its window, into the router and out again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rightlink_tree::{GroupId, Point};
use rightlink_wire::{Failure, FailureKind, Op, Reason, words};

use super::best_pace::BestPace;
use super::window::{SILENT_DOUBLING, Windows};
use super::{Feedback, Flow, Lane, Queues, Room, Turn};
use crate::Time;
use crate::client::agenda::Slot;
use crate::client::operation::{Operation, Purpose};
use crate::client::{Cause, Error, Router};

/// What the driver has submitted.
pub struct Call<T> {
    pub op: Op,
    /// See [`Router::submit_extensible`].
    pub deadlines: RangeInclusive<Time>,
    /// The end of its time in a queue.
    pub waits_until: Time,
    pub is_patient: bool,
    pub tag: T,
}

/// A router's windows and queues.
pub struct Admission<T> {
    pub windows: Windows,
    /// Those of the lanes that are not idle.
    queues: BTreeMap<Lane, Queues<Call<T>>>,
    waiting: usize,
    /// That of all lanes together, which none of them can exceed.
    best_pace: BestPace,
    /// See [`Router::in_lanes`].
    pub lane_of: fn(&T) -> Lane,
}

impl<T> Default for Admission<T> {
    fn default() -> Admission<T> {
        Admission {
            windows: Windows::default(),
            queues: BTreeMap::new(),
            waiting: 0,
            best_pace: BestPace::default(),
            lane_of: |_| Lane::default(),
        }
    }
}

impl<T> Router<T> {
    /// Counts the operations that wait for room in a window.
    pub fn waiting(&self) -> usize {
        self.admission.waiting
    }

    /// Whether any operation would have to wait. This and the next two are for a driver that keeps [`Queues`] of its own,
    /// of operations that it has yet to build.
    pub fn is_congested(&self) -> bool {
        self.admission.windows.is_any_full() || self.admission.waiting > 0
    }

    /// Returns the group that has this key, as far as the router knows.
    pub fn group_of(&self, point: Point<'_>) -> Option<GroupId> {
        self.routes.find(point).map(|(group, _)| group)
    }

    /// Returns how many more of a flow's operations would be sent without waiting.
    pub fn room(&self, now: Time, flow: Flow) -> Room {
        let (room, queues) = (self.admission.windows.room(now, flow), self.admission.queues.get(&flow.lane));
        let is_backed_up = queues.is_some_and(|queues| queues.is_backed_up(flow.group));
        if is_backed_up { Room { places: 0, ..room } } else { room }
    }

    /// Begins a call that `arrived` at that time, or queues it. An operator's request has no key, and is in no flow.
    pub(in crate::client) fn offer(&mut self, now: Time, arrived: Time, call: Call<T>) {
        let Some(flow) = self.flow_of(&call) else { return self.start(now, arrived, None, call) };
        let Room { places, needs } = self.room(now, flow);
        // To refuse a lookup's later page would waste those before it. It takes a place all the same, so no other begins instead.
        let is_begun = matches!(&call.op, Op::Where(request) if !request.cursor.is_empty());
        if !is_begun && (places == 0 || (!needs.is_zero() && now + needs >= *call.deadlines.end())) {
            self.admission.waiting += 1;
            let Admission { queues, best_pace, .. } = &mut self.admission;
            let queues = queues.entry(flow.lane).or_insert_with(|| Queues::after(best_pace.clone()));
            return queues.push(flow.group, arrived, call.waits_until, call);
        }
        if let Some(queues) = self.admission.queues.get_mut(&flow.lane) {
            queues.handle_asked(flow.group);
        }
        self.start(now, arrived, Some(flow), call);
    }

    fn flow_of(&self, call: &Call<T>) -> Option<Flow> {
        let group = match &call.op {
            Op::Where(request) if !request.parcel.is_empty() => Some(Flow::PARCELS),
            op => self.group_of(op.point()?),
        };
        Some(Flow { lane: (self.admission.lane_of)(&call.tag), group })
    }

    fn start(&mut self, now: Time, arrived: Time, flow: Option<Flow>, call: Call<T>) {
        let (timeout, latest) = (*call.deadlines.start() - arrived, *call.deadlines.end());
        let place =
            flow.map(|flow| self.admission.windows.occupy(now, flow, flow.lane.weigh(&call.op), timeout));
        let mut operation =
            Operation::new(now, call.op, latest.min(now + timeout), Purpose::Caller(call.tag));
        (operation.latest_deadline, operation.is_patient, operation.flow) = (latest, call.is_patient, flow);
        operation.place = place;
        self.begin(now, operation);
    }

    /// Starts or refuses the waiting calls whose turn has come, and returns whether there were any.
    pub(in crate::client) fn give_turns(&mut self, now: Time) -> bool {
        let (Admission { windows, queues, .. }, mut turns) = (&mut self.admission, Vec::new());
        for (&lane, queues) in queues.iter_mut() {
            queues.take_turns(
                now,
                |group| windows.room(now, Flow { lane, group }),
                |call| lane.weigh(&call.op),
                |turn, group, arrived, call| turns.push((turn, Flow { lane, group }, arrived, call)),
            );
        }
        queues.retain(|_, queues| !queues.is_idle());
        self.admission.waiting -= turns.len();
        let has_given = !turns.is_empty();
        for (turn, flow, arrived, call) in turns {
            match turn {
                Turn::Send if self.flow_of(&call) == Some(flow) => self.start(now, arrived, Some(flow), call),
                // A route has come or changed while it waited.
                Turn::Send => {
                    self.count_end(now, flow, false);
                    self.offer(now, arrived, call);
                }
                Turn::Refuse => self.end_unsent(call.tag, Error::Refused(self.cause_of_wait(arrived))),
            }
        }
        has_given
    }

    /// Refuses the oldest call of the longest queue, as fair queueing does when it is out of room, and returns its tag. No
    /// [`Effect::Done`](crate::client::Effect::Done) comes for it.
    pub fn evict(&mut self) -> Option<T> {
        let lanes = self.admission.queues.values_mut();
        let longest = lanes.filter_map(|queues| Some((queues.longest()?, queues)));
        let ((_, group), queues) = longest.max_by_key(|&(longest, _)| longest)?;
        let call = queues.evict(group)?;
        self.admission.waiting -= 1;
        Some(call.tag)
    }

    fn cause_of_wait(&self, arrived: Time) -> Cause {
        if self.heard_at() < arrived {
            return Cause::NoAnswer;
        }
        Cause::Failed(Box::new(Failure::new(FailureKind::Overloaded, Reason::Shed.saying(words::SHED))))
    }

    /// Returns when a waiting call's turn may come although no other has ended.
    pub(in crate::client) fn next_turn_at(&self, now: Time) -> Time {
        let lanes = self.admission.queues.values();
        lanes.map(|queues| queues.wake_at(now).min(now + SILENT_DOUBLING / 4)).min().unwrap_or(Time::NEVER)
    }

    /// Gives back the operation's place in its window, if it still has one.
    pub(in crate::client) fn release_place(&mut self, now: Time, slot: Slot, feedback: Feedback) {
        let operation = &mut self.operations[slot.0];
        if let Some((flow, place)) = operation.flow.zip(operation.place.take()) {
            self.admission.windows.release(now, flow, place, feedback);
        }
    }

    /// Tells the flow's queue that an operation which has had its turn is over.
    pub(in crate::client) fn count_end(&mut self, now: Time, flow: Flow, is_served: bool) {
        if is_served {
            self.admission.best_pace.handle_served(now);
        }
        match self.admission.queues.get_mut(&flow.lane) {
            Some(queues) if is_served => queues.handle_served(now, flow.group),
            Some(queues) => queues.handle_unserved(flow.group),
            None => {}
        }
    }
}
