//! Takes a history apart into one register for each key.

use std::ops::Range;

use crate::record::{Action, History, KeyId, OperationId, ScanPage, Status};
use crate::register::{Access, Effect};

pub(crate) struct ByKey<'a> {
    history: &'a History,
    /// Keys and bounds in order. A position in this list is a rank.
    sorted: Vec<KeyId>,
    ranks: Vec<u32>,
    /// By rank.
    effects: Vec<Vec<(OperationId, Effect)>>,
}

impl<'a> ByKey<'a> {
    pub fn of(history: &'a History) -> ByKey<'a> {
        let mut sorted: Vec<KeyId> = history.key_ids().collect();
        sorted.sort_unstable_by_key(|&id| history.key(id));
        let mut ranks = vec![0; sorted.len()];
        for (rank, id) in (0..).zip(&sorted) {
            ranks[id.0 as usize] = rank;
        }
        let mut by_key = ByKey { history, effects: vec![Vec::new(); sorted.len()], sorted, ranks };
        let births = Births::of(&by_key);
        for (id, _) in history.operations() {
            by_key.add(id, &births);
        }
        by_key
    }

    /// In the order of the keys.
    pub fn registers(self) -> impl Iterator<Item = (KeyId, Vec<Access>)> {
        let history = self.history;
        self.sorted.into_iter().zip(self.effects).map(move |(key, effects)| {
            let access = |(id, effect)| Access::new(id, history.operation(id), effect);
            (key, effects.into_iter().map(access).collect())
        })
    }

    fn add(&mut self, id: OperationId, births: &Births) {
        let operation = self.history.operation(id);
        match operation.action {
            Action::Put { key, value } => self.push(key, id, Effect::Put(value)),
            Action::Delete { key } => self.push(key, id, Effect::Delete),
            Action::Get { key, value } => self.push(key, id, value.map_or(Effect::Missed, Effect::Found)),
            Action::Scan(ref page) => self.add_page(id, page, births),
            Action::Clear { from, to, cursor } => {
                let cleared_below = self.rank_or_end(cursor);
                let until =
                    if operation.status == Status::Ok { operation.timing.completed } else { u64::MAX };
                births.each_born_by(until, &(self.rank(from)..self.rank_or_end(to)), &mut |rank| {
                    self.effects[rank].push((id, Effect::Clear { reached: rank < cleared_below }));
                });
            }
            Action::Misanswered(_) => {}
        }
    }

    fn add_page(&mut self, id: OperationId, page: &ScanPage, births: &Births) {
        for row in self.history.rows(page) {
            self.push(row.key, id, Effect::Found(row.value));
        }
        let mut span = self.rank(page.from)..self.rank_or_end(page.to);
        match page.cursor.map(|cursor| self.rank(cursor)) {
            Some(cursor) if page.reverse => span.start = span.start.max(cursor),
            Some(cursor) => span.end = span.end.min(cursor),
            None => {}
        }
        births.each_born_by(self.history.operation(id).timing.completed, &span, &mut |rank| {
            let effects = &mut self.effects[rank];
            let returned = effects.last().is_some_and(|&(last, _)| last == id);
            if !returned {
                effects.push((id, Effect::Missed));
            }
        });
    }

    fn push(&mut self, key: KeyId, id: OperationId, effect: Effect) {
        let rank = self.rank(key);
        self.effects[rank].push((id, effect));
    }

    fn rank(&self, key: KeyId) -> usize {
        self.ranks[key.0 as usize] as usize
    }

    fn rank_or_end(&self, bound: Option<KeyId>) -> usize {
        bound.map_or(self.sorted.len(), |key| self.rank(key))
    }
}

/// When each key was first put, as a tree of minimums over the ranks.
///
/// A scan that reaches a depot's right edge covers every key that the depot will ever get. Missing a key
/// before anyone tried to put it proves nothing, and listing all those misses would take quadratic time.
struct Births {
    /// Node `n` has the children `2n` and `2n + 1`, and the second half holds the leaves.
    earliest: Vec<u64>,
}

impl Births {
    const NEVER: u64 = u64::MAX;

    fn of(by_key: &ByKey<'_>) -> Births {
        let leaves = by_key.sorted.len().next_power_of_two();
        let mut earliest = vec![Births::NEVER; 2 * leaves];
        for (_, operation) in by_key.history.operations() {
            if let (Action::Put { key, .. }, Status::Ok | Status::Unknown) =
                (&operation.action, operation.status)
            {
                let leaf = &mut earliest[leaves + by_key.rank(*key)];
                *leaf = operation.timing.invoked.min(*leaf);
            }
        }
        for node in (1..leaves).rev() {
            earliest[node] = earliest[2 * node].min(earliest[2 * node + 1]);
        }
        Births { earliest }
    }

    fn each_born_by(&self, time: u64, span: &Range<usize>, visit: &mut impl FnMut(usize)) {
        self.descend(1, 0..self.earliest.len() / 2, time.min(Births::NEVER - 1), span, visit);
    }

    fn descend(
        &self,
        node: usize,
        under: Range<usize>,
        time: u64,
        span: &Range<usize>,
        visit: &mut impl FnMut(usize),
    ) {
        if under.end <= span.start || span.end <= under.start || self.earliest[node] > time {
            return;
        }
        if under.len() == 1 {
            return visit(under.start);
        }
        let middle = under.start + under.len() / 2;
        self.descend(2 * node, under.start..middle, time, span, visit);
        self.descend(2 * node + 1, middle..under.end, time, span, visit);
    }
}
