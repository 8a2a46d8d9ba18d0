//! The order of one client's writes: each is sent only once the earlier ones that share a key with it have ended.
//!
//! A program may have given a write up long before its call hears of that, since asyncio passes a cancellation down by one task in
//! each turn, and never to a thread. Such a write then holds the next one back until it is answered, or is dropped and so shut out.

use std::cell::Cell;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use rightlink_client::{Client, Fences, Table};
use rightlink_wire::TableId;
use smallvec::SmallVec;
use tokio::sync::oneshot;

thread_local! {
    static IS_BENEATH_A_CALL: Cell<bool> = const { Cell::new(false) };
}

/// Runs the handlers of signals for a call that is blocked. Their writes wait for no other, since that call cannot end before them.
pub fn beneath_a_call<T>(handle: impl FnOnce() -> T) -> T {
    let before = IS_BENEATH_A_CALL.replace(true);
    let result = handle();
    IS_BENEATH_A_CALL.set(before);
    result
}

/// What a call may change.
pub enum Written {
    /// It makes one write of these keys, within one timeout.
    Together(Vec<Bytes>),
    /// It makes a write for each key, and each has the whole timeout.
    Each(Vec<Bytes>),
    Range(Fences),
}

impl Written {
    pub fn key(key: &Bytes) -> Written {
        Written::Together(vec![key.clone()])
    }

    fn keys(&self) -> &[Bytes] {
        match self {
            Written::Together(keys) | Written::Each(keys) => keys,
            Written::Range(_) => &[],
        }
    }
}

/// The writes of a client and its views that have begun and not ended.
#[derive(Clone, Default)]
pub struct Order(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    lines: BTreeMap<Option<TableId>, Line>,
    last_ticket: Ticket,
}

/// A later write has a greater one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket(u64);

/// The writes of one table.
#[derive(Default)]
struct Line {
    /// Each key's tickets are in ascending order.
    keys: HashMap<Bytes, SmallVec<[Ticket; 2]>>,
    ranges: BTreeMap<Ticket, Fences>,
    /// A write has an entry until it ends. Dropping the senders then wakes those that wait for it.
    followers: BTreeMap<Ticket, Vec<oneshot::Sender<()>>>,
}

/// One call's place in the order, from when it is [taken](Place::take) until it is dropped.
pub struct Place {
    order: Order,
    table: Option<TableId>,
    pub written: Written,
    ticket: OnceLock<Ticket>,
}

impl Order {
    fn tables(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn place_for(&self, client: &Client, written: Written) -> Place {
        let table = client.current_table().map(Table::id);
        Place { order: self.clone(), table, written, ticket: OnceLock::new() }
    }
}

impl Place {
    /// Puts the call behind all that have begun. If any of those shares a key with it, this returns the wait for their end.
    pub fn take(&self) -> Option<impl Future<Output = ()> + '_> {
        let mut tables = self.order.tables();
        tables.last_ticket.0 += 1;
        let ticket = *self.ticket.get_or_init(|| tables.last_ticket);
        let line = tables.lines.entry(self.table).or_default();
        let must_wait = !IS_BENEATH_A_CALL.get() && line.ahead_of(ticket, &self.written, &mut 0).is_some();
        line.join(ticket, &self.written);
        must_wait.then_some(async move {
            let mut free_keys = 0;
            while let Some(end) = self.follow(ticket, &mut free_keys) {
                _ = end.await;
            }
        })
    }

    fn follow(&self, ticket: Ticket, free_keys: &mut usize) -> Option<oneshot::Receiver<()>> {
        let mut tables = self.order.tables();
        let line = tables.lines.get_mut(&self.table).expect("this call is in it");
        let (ahead, (sender, end)) = (line.ahead_of(ticket, &self.written, free_keys)?, oneshot::channel());
        line.followers.get_mut(&ahead).expect("that call has not ended").push(sender);
        Some(end)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut tables = self.order.tables();
        if let Some((&ticket, line)) = self.ticket.get().zip(tables.lines.get_mut(&self.table)) {
            line.leave(ticket, &self.written);
            if line.followers.is_empty() {
                tables.lines.remove(&self.table);
            }
        }
    }
}

impl Line {
    fn join(&mut self, ticket: Ticket, written: &Written) {
        self.followers.insert(ticket, Vec::new());
        self.keys.reserve(written.keys().len());
        for key in written.keys() {
            self.keys.entry(key.clone()).or_default().push(ticket);
        }
        if let Written::Range(range) = written {
            self.ranges.insert(ticket, range.clone());
        }
    }

    fn leave(&mut self, ticket: Ticket, written: &Written) {
        for key in written.keys() {
            if let Entry::Occupied(mut tickets) = self.keys.entry(key.clone())
                && let Ok(index) = tickets.get().binary_search(&ticket)
            {
                tickets.get_mut().remove(index);
                if tickets.get().is_empty() {
                    tickets.remove();
                }
            }
        }
        self.ranges.remove(&ticket);
        self.followers.remove(&ticket);
    }

    /// Returns an earlier write that shares a key with this one. It passes over the first `free_keys`, and counts those that it finds free.
    fn ahead_of(&self, ticket: Ticket, written: &Written, free_keys: &mut usize) -> Option<Ticket> {
        let previous =
            |tickets: &[Ticket]| tickets[..tickets.partition_point(|&it| it < ticket)].last().copied();
        let previous_range = |shares_a_key: &dyn Fn(&Fences) -> bool| {
            self.ranges.range(..ticket).rfind(|(_, range)| shares_a_key(range)).map(|(&earlier, _)| earlier)
        };
        if let Written::Range(range) = written {
            let within = self.keys.iter().filter(|(key, _)| range.contains(key));
            let previous_key = within.filter_map(|(_, tickets)| previous(tickets)).max();
            return previous_key.max(previous_range(&|other| other.overlaps(range)));
        }
        written.keys()[*free_keys..].iter().find_map(|key| {
            let previous_key = self.keys.get(key).and_then(|tickets| previous(tickets));
            let ahead = previous_key.max(previous_range(&|range| range.contains(key)));
            *free_keys += usize::from(ahead.is_none());
            ahead
        })
    }
}
