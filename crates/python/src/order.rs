//! The order in which one client's calls hand their writes to the Rust client, which [keeps it](rightlink_client::order) from there on.
//!
//! A program may have given a call up long before that hears of it, since asyncio passes a cancellation down by one task in each turn,
//! and never to a thread. A batch or a range delete goes on beginning writes meanwhile, so later calls wait for all of it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rightlink_client::order::{Line, Ticket, Written};
use rightlink_client::{Client, Table};
use rightlink_wire::TableId;
use tokio::sync::oneshot;

thread_local! {
    static IS_BENEATH_A_CALL: Cell<bool> = const { Cell::new(false) };
}

/// Runs the handlers of signals for a call that is blocked. Their writes wait for no other call, since that one cannot go on before they end.
pub fn beneath_a_call<T>(handle: impl FnOnce() -> T) -> T {
    let before = IS_BENEATH_A_CALL.replace(true);
    let result = handle();
    IS_BENEATH_A_CALL.set(before);
    result
}

/// How many writes a call makes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writes {
    /// It ends within one timeout, and needs its place only until it has begun.
    One,
    /// Each has the whole timeout.
    Several,
}

impl Writes {
    pub fn of_batch(keys: usize) -> Writes {
        if keys == 1 { Writes::One } else { Writes::Several }
    }
}

/// The calls of a client and its views that may yet begin a write.
#[derive(Clone, Default)]
pub struct Order(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    calls: BTreeMap<Option<TableId>, Calls>,
    last_ticket: Ticket,
}

/// The calls of one table.
#[derive(Default)]
struct Calls {
    line: Line,
    /// A call has an entry until it leaves. Dropping the senders then wakes those that wait for it.
    followers: BTreeMap<Ticket, Vec<oneshot::Sender<()>>>,
}

/// One call's place in the order, from when it is [taken](Place::take) until it is dropped.
pub struct Place {
    order: Order,
    table: Option<TableId>,
    written: Written,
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
        let ticket = *self.ticket.get_or_init(|| tables.last_ticket.advance());
        let Calls { line, followers } = tables.calls.entry(self.table).or_default();
        let must_wait = !IS_BENEATH_A_CALL.get() && line.ahead_of(ticket, &self.written, &mut 0).is_some();
        line.join(ticket, &self.written);
        followers.insert(ticket, Vec::new());
        must_wait.then_some(async move {
            let mut free_keys = 0;
            while let Some(end) = self.follow(ticket, &mut free_keys) {
                _ = end.await;
            }
        })
    }

    fn follow(&self, ticket: Ticket, free_keys: &mut usize) -> Option<oneshot::Receiver<()>> {
        let mut tables = self.order.tables();
        let Calls { line, followers } = tables.calls.get_mut(&self.table).expect("this call is in it");
        let (ahead, (sender, end)) = (line.ahead_of(ticket, &self.written, free_keys)?, oneshot::channel());
        followers.get_mut(&ahead).expect("that call has not ended").push(sender);
        Some(end)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut tables = self.order.tables();
        if let Some((&ticket, Calls { line, followers })) =
            self.ticket.get().zip(tables.calls.get_mut(&self.table))
        {
            line.leave(ticket, &self.written);
            followers.remove(&ticket);
            if followers.is_empty() {
                tables.calls.remove(&self.table);
            }
        }
    }
}
