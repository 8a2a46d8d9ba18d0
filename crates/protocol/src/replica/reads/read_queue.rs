//! Reads that wait for a round. A round speaks only for the reads that arrived before it began, so the rest gather
//! for the next.

use std::collections::VecDeque;

use crate::message::query::Query;
use crate::message::replica::Round;

const MAX_READS: usize = 32_768;

/// `T` is what the owner has to remember of each round.
#[derive(Default)]
pub struct ReadQueue<T> {
    latest: Round,
    /// Reads that arrived after the latest round began.
    next: Vec<Query>,
    begun: VecDeque<(Round, T, Vec<Query>)>,
    waiting: usize,
    /// The next round is to begin even if no read waits for it.
    is_demanded: bool,
}

impl<T> ReadQueue<T> {
    pub fn after(latest: Round) -> ReadQueue<T> {
        ReadQueue { latest, next: Vec::new(), begun: VecDeque::new(), waiting: 0, is_demanded: false }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    /// Returns the round that began last, whether or not it has ended.
    pub fn latest(&self) -> Round {
        self.latest
    }

    pub fn is_full(&self) -> bool {
        self.waiting >= MAX_READS
    }

    pub fn push(&mut self, read: Query) {
        self.waiting += 1;
        self.next.push(read);
    }

    /// Has another round begin, and returns it.
    pub fn demand_round(&mut self) -> Round {
        self.is_demanded = true;
        Round(self.latest.0 + 1)
    }

    /// Whether any reads need a round, and fewer than `window` are in flight.
    pub fn may_begin(&self, window: usize) -> bool {
        (!self.next.is_empty() || self.is_demanded) && self.begun.len() < window
    }

    /// Begins a round, if it [may](Self::may_begin).
    pub fn begin(&mut self, note: T, window: usize) -> Option<Round> {
        if !self.may_begin(window) {
            return None;
        }
        self.latest.0 += 1;
        self.is_demanded = false;
        let room = Vec::with_capacity(self.next.len());
        self.begun.push_back((self.latest, note, std::mem::replace(&mut self.next, room)));
        Some(self.latest)
    }

    /// The rounds in flight, oldest first.
    pub fn rounds(&self) -> impl DoubleEndedIterator<Item = (Round, &T)> {
        self.begun.iter().map(|(round, note, _)| (*round, note))
    }

    pub fn rounds_mut(&mut self) -> impl Iterator<Item = (Round, &mut T)> {
        self.begun.iter_mut().map(|(round, note, _)| (*round, note))
    }

    pub fn note_of(&mut self, round: Round) -> Option<&mut T> {
        self.begun.iter_mut().find(|(begun, ..)| *begun == round).map(|(_, note, _)| note)
    }

    /// Ends the oldest round, and returns its reads.
    pub fn end_oldest(&mut self) -> Vec<Query> {
        let (.., reads) = self.begun.pop_front().expect("a round is in flight");
        self.waiting -= reads.len();
        reads
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.begun.into_iter().flat_map(|(.., reads)| reads).chain(self.next)
    }
}
