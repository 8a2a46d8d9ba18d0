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
        by_key.add_omissions(births);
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
            Action::Scan(ref page) => {
                for row in self.history.rows(page) {
                    self.push(row.key, id, Effect::Found(row.value));
                }
            }
            Action::Clear { from, to, cursor } => {
                let cleared = self.rank(from)..self.rank_or_end(to).min(self.rank_or_end(cursor));
                let until =
                    if operation.status == Status::Ok { operation.timing.completed } else { u64::MAX };
                births
                    .each_born_by(until, &cleared, &mut |rank| self.effects[rank].push((id, Effect::Delete)));
            }
            Action::Misanswered(_) => {}
        }
    }

    /// Adds a miss for each key that a page left out.
    ///
    /// A scan over expired records misses them all, again and again, which would take quadratic time too. But
    /// once a key has been missed after all its puts and sightings had ended, it is absent for good, and a miss
    /// that ends later says nothing new. So the pages are taken in the order of their ends.
    fn add_omissions(&mut self, mut births: Births) {
        let history = self.history;
        let last_seen: Vec<u64> = self.effects.iter().map(|effects| last_seen(history, effects)).collect();
        let mut pages: Vec<_> =
            history.operations().filter(|(_, op)| matches!(op.action, Action::Scan(_))).collect();
        pages.sort_by_key(|(_, operation)| operation.timing.completed);
        for (id, operation) in pages {
            let Action::Scan(page) = &operation.action else { continue };
            let mut returned: Vec<usize> = history.rows(page).iter().map(|row| self.rank(row.key)).collect();
            returned.sort_unstable();
            let mut gone = Vec::new();
            births.each_born_by(operation.timing.completed, &self.span(page), &mut |rank| {
                if returned.binary_search(&rank).is_err() {
                    self.effects[rank].push((id, Effect::Missed));
                    gone.extend(
                        (operation.status == Status::Ok && operation.timing.invoked > last_seen[rank])
                            .then_some(rank),
                    );
                }
            });
            gone.into_iter().for_each(|rank| births.forget(rank));
        }
    }

    /// The ranks that a page speaks for.
    fn span(&self, page: &ScanPage) -> Range<usize> {
        let mut span = self.rank(page.from)..self.rank_or_end(page.to);
        match page.cursor.map(|cursor| self.rank(cursor)) {
            Some(cursor) if page.reverse => span.start = span.start.max(cursor),
            Some(cursor) => span.end = span.end.min(cursor),
            None => {}
        }
        span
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

/// When the last operation ended that shows the key to have been present. A put with an unknown outcome shows
/// nothing by itself: if nobody saw its value, it may as well not have happened.
fn last_seen(history: &History, effects: &[(OperationId, Effect)]) -> u64 {
    let present = effects.iter().filter(|(_, effect)| matches!(effect, Effect::Put(_) | Effect::Found(_)));
    let certain =
        present.map(|&(id, _)| history.operation(id)).filter(|operation| operation.status == Status::Ok);
    certain.map(|operation| operation.timing.completed).max().unwrap_or(0)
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

    fn forget(&mut self, rank: usize) {
        let mut node = self.earliest.len() / 2 + rank;
        self.earliest[node] = Births::NEVER;
        while node > 1 {
            node /= 2;
            self.earliest[node] = self.earliest[2 * node].min(self.earliest[2 * node + 1]);
        }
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
