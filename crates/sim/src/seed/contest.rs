//! Puts-if-absent that race with plain puts and with each other, as those of a restore do.
//!
//! The judge of histories takes one that stored its value for a plain put. So these have keys of their own, which nothing
//! removes: such a key takes at most one of them, and only before any plain put.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_wire::{Op, Outcome, Write};

use super::{Workload, pick};
use crate::world::{ClientKind, Ended, Ticket, World};
use crate::{Broken, Violation};

const MAX_IN_FLIGHT: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(2);
const GENEROUS: Duration = Duration::from_secs(10);
/// Begins the value of every put-if-absent.
const RESTORED: &str = "restored";

pub struct Contests {
    rng: Rng,
    keys: Vec<Bytes>,
    sent: u64,
    in_flight: Vec<Ticket>,
    answers: BTreeMap<Bytes, Answers>,
}

/// What the writes of one key were told.
#[derive(Debug, Default)]
struct Answers {
    plain_puts: u32,
    stored_if_absent: u32,
    kept: u32,
}

impl Contests {
    pub fn new(rng: Rng) -> Contests {
        Contests { rng, keys: Vec::new(), sent: 0, in_flight: Vec::new(), answers: BTreeMap::new() }
    }

    /// Sends a few writes of one key at once. An old key's leaf may have been evicted or moved since.
    pub fn step(&mut self, world: &mut World, workload: &mut Workload) {
        for ticket in std::mem::take(&mut self.in_flight) {
            match world.take_ended(ticket) {
                Some(ended) => self.note(ended),
                None => self.in_flight.push(ticket),
            }
        }
        if self.in_flight.len() >= MAX_IN_FLIGHT {
            return;
        }
        let is_new = self.keys.is_empty() || self.rng.u8(..3) > 0;
        if is_new {
            self.keys.push([&workload.stretch().low[..], &[self.rng.alphabetic() as u8]].concat().into());
        }
        let place = if is_new { self.keys.len() - 1 } else { self.rng.usize(..self.keys.len()) };
        for _ in 0..self.rng.u8(1..=3) {
            self.sent += 1;
            let key = self.keys[place].clone();
            let op = if is_new && self.rng.bool() {
                workload.put(key)
            } else {
                let value = format!("{RESTORED}{}", self.sent).into();
                Op::Write { id: None, write: Write::PutIfAbsent { key, value } }
            };
            self.in_flight.push(world.submit(pick(workload.clients(), &mut self.rng), op, TIMEOUT));
        }
    }

    fn note(&mut self, Ended { op, result, .. }: Ended) {
        let (Op::Write { write, .. }, Ok(outcome)) = (op, result) else { return };
        let answers = self.answers.entry(write.key().clone()).or_default();
        match (write, outcome) {
            (Write::Put { .. }, _) => answers.plain_puts += 1,
            (_, Outcome::Kept) => answers.kept += 1,
            _ => answers.stored_if_absent += 1,
        }
    }

    /// Reads every key back from the healed cluster.
    pub fn judge(mut self, world: &mut World) -> Result<(), Violation> {
        for ticket in std::mem::take(&mut self.in_flight) {
            self.note(world.wait(ticket)?);
        }
        let client = world.add_client(ClientKind::Smart(world.machines()));
        for (key, answers) in self.answers {
            let value = match world.call(client, Op::Get { key: key.clone() }, GENEROUS)?.result {
                Ok(Outcome::Value(value)) => value,
                other => return Err(Broken::Progress.by(format!("a get of {key:?} ended as {other:?}"))),
            };
            let is_sound = value.as_ref().is_some_and(|value| {
                answers.stored_if_absent <= 1
                    && (answers.plain_puts == 0 || !value.starts_with(RESTORED.as_bytes()))
            });
            if !is_sound {
                return Err(Broken::History.by(format!("{key:?} has {value:?} after {answers:?}")));
            }
        }
        Ok(())
    }
}
