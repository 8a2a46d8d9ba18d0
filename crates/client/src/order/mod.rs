//! The order of one client's own writes: each is sent only once the earlier ones that share a key with it have ended.
//!
//! A program may have given a write up long before its future is dropped, as when it aborts a task. That write then holds the next one
//! back until it is answered, or is dropped and so shut out.
//!
//! A busy key would thus take one write for each round trip. So of several plain puts that wait in a row only the last is sent, and
//! *covers* the others: they count as made just before it. They are never sent meanwhile, so it is always true to refuse them instead.

mod line;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use rightlink_core::Time;
use rightlink_tree::Fences;
use rightlink_wire::{Action, FailureKind, Op, Outcome, Write};

pub use self::line::{Line, Ticket, Written};
use crate::Error;
use crate::client::STOPPED;
use crate::driver::{Answer, Call};

#[derive(Default)]
pub(crate) struct Order {
    /// A write that is covered is not in it.
    line: Line,
    last_ticket: Ticket,
    places: BTreeMap<Ticket, Place>,
    /// Those of the writes that have not been sent.
    deadlines: BTreeSet<(Time, Ticket)>,
    /// These writes' turns may have come.
    due: VecDeque<Ticket>,
}

/// A write that has not ended.
struct Place {
    written: Written,
    /// It is here until it is sent, with its deadline.
    call: Option<Box<(Call, Time)>>,
    is_covered: bool,
    covers: Vec<Ticket>,
    /// The writes that wait for it.
    followers: Vec<Ticket>,
    /// Only a plain put has this.
    value: Option<Bytes>,
    shown: Shown,
}

/// What the plain puts just ahead of a write have shown. A role that may only add is denied some puts, so no other may cover those.
#[derive(Clone, Default)]
enum Shown {
    #[default]
    Nothing,
    Stored(Bytes),
    MayReplace,
}

impl Order {
    /// Puts a call behind all that have begun, and returns it unless it must wait.
    #[inline]
    pub fn admit(&mut self, mut call: Call, deadline: Time) -> Option<Call> {
        let Some((written, value)) = written_by(&call) else { return Some(call) };
        let ticket = self.last_ticket.advance();
        call.caller.ticket = Some(ticket);
        let ahead = self.line.ahead_of(ticket, &written, &mut 0);
        self.line.join(ticket, &written);
        let (is_covered, covers, followers, shown) = Default::default();
        let place = Place { written, call: None, is_covered, covers, followers, value, shown };
        let place = self.places.entry(ticket).or_insert(place);
        let Some(ahead) = ahead else { return Some(call) };
        place.call = Some(Box::new((call, deadline)));
        self.deadlines.insert((deadline, ticket));
        self.place(ahead).followers.push(ticket);
        None
    }

    /// Returns a call whose turn has come, with its deadline. It first refuses those whose time is up.
    pub fn next(&mut self, now: Time) -> Option<(Call, Time)> {
        while let Some(&(_, ticket)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.end_unsent(ticket, Err(too_late_for_its_turn()));
        }
        while let Some(ticket) = self.due.pop_front() {
            let Some(place) = self.places.get(&ticket).filter(|place| !place.is_covered) else { continue };
            let Some((call, _)) = place.call.as_deref() else { continue };
            if let Some(ahead) = self.line.ahead_of(ticket, &place.written, &mut 0) {
                self.place(ahead).followers.push(ticket);
            } else if call.caller.is_abandoned() {
                self.end_unsent(ticket, Err(Error::unanswered("the call was given up")));
            } else {
                let last = self.cover_from(ticket);
                return self.take_call(last);
            }
        }
        None
    }

    /// Notes how a write that was sent has ended.
    pub fn end(&mut self, ticket: Ticket, ending: &Result<Answer, Error>, is_abandoned: bool) {
        let Place { written, covers, followers, value, shown, .. } = self.remove(ticket);
        for covered in covers {
            match ending {
                Ok(answer @ Answer { outcome: Outcome::Written, .. }) => {
                    self.end_unsent(covered, Ok(answer.clone()));
                }
                // If it were sent now, it could replace the later write.
                Err(Error::Unknown { .. }) if !is_abandoned => {
                    let reason =
                        "a later write of the same key was sent in its place, and not confirmed".into();
                    self.end_unsent(covered, Err(Error::Refused { reason, kind: Some(FailureKind::Busy) }));
                }
                _ => self.uncover(covered),
            }
        }
        match (ending, value) {
            (Ok(_), Some(value)) if !followers.is_empty() => {
                let shown = shown.after_storing(value);
                for follower in followers {
                    self.places.entry(follower).and_modify(|place| place.shown = shown.clone());
                }
            }
            // It takes seconds to find that a range is down, and the writes that wait would do so one after another.
            (Err(down @ Error::Refused { kind: Some(FailureKind::Unavailable), .. }), _) if !is_abandoned => {
                let waiting = written.keys().first().map_or(&[][..], |key| self.line.of_key(key)).to_vec();
                waiting.into_iter().rev().for_each(|ticket| self.end_unsent(ticket, Err(down.clone())));
            }
            _ => {}
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.deadlines.is_empty()
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn next_deadline(&self) -> Time {
        self.deadlines.first().map_or(Time::NEVER, |&(deadline, _)| deadline)
    }

    /// Returns the write to send now that this one's turn has come. That covers those from this one up to itself.
    fn cover_from(&mut self, first: Ticket) -> Ticket {
        let head = &self.places[&first];
        let Some(write) = head.plain_write() else { return first };
        let may_replace = matches!(head.shown, Shown::MayReplace) && head.value.is_some();
        let is_next_in_row = |pair: &&[Ticket]| {
            let place = &self.places[&pair[1]];
            place.plain_write().is_some_and(|next| (may_replace && place.value.is_some()) || next == write)
                && self.line.ahead_of(pair[1], &place.written, &mut 0) == Some(pair[0])
        };
        let tickets = self.line.of_key(write.key());
        let row = &tickets[..=tickets.windows(2).take_while(is_next_in_row).count()];
        let is_wanted =
            |ticket| self.places[ticket].call.as_ref().is_some_and(|it| !it.0.caller.is_abandoned());
        let length = row.iter().rposition(is_wanted).unwrap_or_default();
        let (covers, last, shown) = (row[..length].to_vec(), row[length], head.shown.clone());
        for ticket in covers.iter().rev() {
            let place = self.places.get_mut(ticket).expect("it is in the line");
            place.is_covered = true;
            self.line.leave(*ticket, &place.written);
            self.due.extend(place.followers.drain(..));
        }
        let place = self.place(last);
        (place.covers, place.shown) = (covers, shown);
        last
    }

    fn uncover(&mut self, ticket: Ticket) {
        if let Some(place) = self.places.get_mut(&ticket) {
            place.is_covered = false;
            self.line.join(ticket, &place.written);
            self.due.push_back(ticket);
        }
    }

    /// Answers a write unless it has ended or has been sent.
    fn end_unsent(&mut self, ticket: Ticket, ending: Result<Answer, Error>) {
        if let Some((call, _)) = self.take_call(ticket) {
            self.remove(ticket);
            _ = call.caller.reply.send(ending);
        }
    }

    fn take_call(&mut self, ticket: Ticket) -> Option<(Call, Time)> {
        let (call, deadline) = *self.places.get_mut(&ticket)?.call.take()?;
        self.deadlines.remove(&(deadline, ticket));
        Some((call, deadline))
    }

    fn remove(&mut self, ticket: Ticket) -> Place {
        let place = self.places.remove(&ticket).expect("a write ends once");
        self.line.leave(ticket, &place.written);
        self.due.extend(&place.followers);
        place
    }

    fn place(&mut self, ticket: Ticket) -> &mut Place {
        self.places.get_mut(&ticket).expect("it is in the line")
    }
}

impl Drop for Order {
    fn drop(&mut self) {
        while let Some(&(_, ticket)) = self.deadlines.last() {
            self.end_unsent(ticket, Err(Error::unanswered(STOPPED)));
        }
    }
}

impl Place {
    /// Returns its write if that is waiting, and has neither a condition nor a revision to return.
    fn plain_write(&self) -> Option<&Write> {
        match &self.call.as_ref()?.0.op {
            Op::Write { write: write @ (Write::Put { .. } | Write::Delete { .. }), .. } => Some(write),
            _ => None,
        }
    }
}

impl Shown {
    fn after_storing(self, value: Bytes) -> Shown {
        match self {
            Shown::Nothing => Shown::Stored(value),
            Shown::Stored(before) if before == value => Shown::Stored(value),
            Shown::Stored(_) | Shown::MayReplace => Shown::MayReplace,
        }
    }
}

/// Returns the keys that a call may change if it must keep the order, and its value if it is a plain put.
fn written_by(call: &Call) -> Option<(Written, Option<Bytes>)> {
    // The writes of others have no order among themselves, and an import keeps its own.
    let Op::Write { id: None, write } = &call.op else { return None };
    if call.caller.principal.is_some() || !call.grace.is_zero() || call.op.validate().is_err() {
        return None;
    }
    Some(match write {
        Write::Put { key, value } => (Written::key(key), Some(value.clone())),
        Write::Delete { .. } | Write::Conditional(_) => (Written::key(write.key()), None),
        Write::Atomic(atomic) => {
            let changes = atomic.steps().filter(|step| step.action != Action::Check);
            (Written::Keys(changes.map(|step| atomic.packed().slice_ref(step.key)).collect()), None)
        }
        Write::Clear { from, to } => (Written::Range(Fences::new(from, to.as_deref())), None),
        Write::PutIfAbsent { .. } | Write::Reserve { .. } | Write::Fill(_) => return None,
    })
}

/// Returns the refusal of a write that has waited for all of its time.
pub fn too_late_for_its_turn() -> Error {
    let reason = "this client's earlier writes of the same key have not ended within the timeout".into();
    Error::Refused { reason, kind: Some(FailureKind::Busy) }
}
