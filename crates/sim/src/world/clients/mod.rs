//! Clients, and the history of what they were told.

mod connections;
mod proxies;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rightlink_history::{Ending, History, Timing};
use rightlink_protocol::Format;
use rightlink_protocol::client::{Cause, ConnectionId, Effect, Error, Router};
use rightlink_protocol::{MachineId, Time};
use rightlink_tree::{GroupId, Level, Point};
use rightlink_wire::{
    Address, FailureKind, Keys, Op, Outcome, RESERVED_START, Receipt, Request, Response, Scope, Seen,
    TableId, index_keys,
};

use self::connections::{Connection, Purpose};
pub use self::connections::{ConnectionNo, News};
use self::proxies::Proxies;
pub use self::proxies::{LinkEvent, ProxyFault};
use super::agenda::Event;
use super::trace::Brief;
use super::{World, trace};
use crate::{Broken, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientNo(pub u32);

/// Names one operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

#[derive(Clone, Debug)]
pub enum ClientKind {
    /// The real router, which knows of these machines at first.
    Smart(Vec<MachineId>),
    /// Sends each request once, to this machine, with no route and no write id.
    Simple(MachineId),
    /// The same, but it names the key's group, and lets any replica of it serve a read.
    Local(MachineId),
}

#[derive(Clone, Debug)]
pub struct Ended {
    pub client: ClientNo,
    pub op: Op,
    pub result: Result<Outcome, Error>,
    pub hops: u32,
    pub root_restarts: u32,
    pub took: Duration,
    /// Only a smart client keeps it.
    pub receipt: Option<Receipt>,
}

#[derive(Default)]
pub struct Clients {
    clients: Vec<Client>,
    connections: Vec<Connection>,
    proxies: Proxies,
    pending: BTreeMap<Ticket, Pending>,
    ended: BTreeMap<Ticket, Ended>,
    tickets: u64,
    /// The last that a smart client was given, and what each simple client presents.
    last_receipt: Option<Receipt>,
    presented: BTreeMap<ClientNo, Seen>,
    /// The connections of the simple clients that send all their requests on one.
    pipelines: BTreeMap<ClientNo, ConnectionNo>,
    /// Whether any operation has been for another table than the default one.
    uses_tables: bool,
    /// The first key of each write to a table, and the tables that may have been dropped.
    table_keys: BTreeMap<TableId, BTreeSet<Bytes>>,
    doomed_tables: BTreeSet<TableId>,
    pub(super) history: History,
}

enum Client {
    Smart {
        router: Box<Router<(Ticket, Seen, Scope)>>,
        connections: BTreeMap<ConnectionId, ConnectionNo>,
        wake_at: Time,
    },
    Simple {
        machine: MachineId,
        any_replica: bool,
    },
    /// Its state is among the [`Proxies`].
    Proxy,
}

impl Clients {
    fn add(&mut self, client: Client) -> ClientNo {
        self.clients.push(client);
        ClientNo(self.clients.len() as u32 - 1)
    }
}

struct Pending {
    client: ClientNo,
    op: Op,
    scope: Scope,
    invoked: Time,
    deadline: Time,
}

impl World {
    pub fn add_client(&mut self, kind: ClientKind) -> ClientNo {
        self.clients.add(match kind {
            ClientKind::Simple(machine) => Client::Simple { machine, any_replica: false },
            ClientKind::Local(machine) => Client::Simple { machine, any_replica: true },
            ClientKind::Smart(machines) => {
                let addresses: Vec<Address> =
                    machines.iter().map(|id| self.hosts[id].address.clone()).collect();
                let router = Router::new(self.rng.u64(..), &addresses);
                let router = router.presenting(|(_, seen, _): &(Ticket, Seen, Scope)| Some(seen));
                let router = Box::new(router.scoping(|(.., scope)| Some(scope.clone())));
                Client::Smart { router, connections: BTreeMap::new(), wake_at: Time::NEVER }
            }
        })
    }

    /// Adds a simple client that will soon send all its requests on one connection, and so is one caller. It keeps no window.
    pub fn add_flooder(&mut self, machine: MachineId) -> ClientNo {
        let client = self.add_client(ClientKind::Simple(machine));
        self.dial(client, machine, Purpose::Pipeline);
        client
    }

    /// Begins an operation, which ends within `timeout`. No two puts of one key may carry the same value.
    pub fn submit(&mut self, client: ClientNo, op: Op, timeout: Duration) -> Ticket {
        self.submit_presenting(client, op, Seen::default(), timeout)
    }

    /// Does the same, and has a smart client present `seen` beside its own receipts.
    pub fn submit_presenting(&mut self, client: ClientNo, op: Op, seen: Seen, timeout: Duration) -> Ticket {
        let implied = Scope::implied_by(&op);
        // Walks then go through all tables, so that the history sees whatever is lost in any.
        let is_walk = matches!(op, Op::Sweep(_))
            || (op.is_read() && matches!(op.declaration().keys, Keys::Range { reverse: false, .. }));
        let scope = if is_walk && self.clients.uses_tables { Scope::Tree } else { implied };
        self.submit_in(client, op, (scope, seen), timeout)
    }

    /// Does the same for the keys of this scope.
    pub fn submit_in(
        &mut self,
        client: ClientNo,
        op: Op,
        (scope, seen): (Scope, Seen),
        timeout: Duration,
    ) -> Ticket {
        self.clients.uses_tables |= scope != Scope::Default;
        if let Op::Write { write, .. } = &op
            && let Some(table) = TableId::of(write.key())
        {
            let keys = self.clients.table_keys.entry(table).or_default();
            if keys.insert(write.key().clone()) && self.clients.doomed_tables.contains(&table) {
                self.allow_expiry(write.key(), self.now);
            }
        }
        self.clients.tickets += 1;
        let (ticket, deadline) = (Ticket(self.clients.tickets), self.now + timeout);
        trace!(self, Story, "c{} #{} {}", client.0, ticket.0, Brief(&op));
        self.clients.pending.insert(
            ticket,
            Pending { client, op: op.clone(), scope: scope.clone(), invoked: self.now, deadline },
        );
        match &mut self.clients.clients[client.0 as usize] {
            Client::Smart { router, .. } => {
                router.submit(self.now, op, deadline, (ticket, seen, scope));
                self.poll_router(client);
            }
            &mut Client::Simple { machine, .. } => {
                match self.clients.pipelines.get(&client) {
                    Some(&connection) => self.hear_simply(connection, ticket, News::Connected),
                    None => _ = self.dial(client, machine, Purpose::Single(ticket)),
                }
                self.agenda.add(deadline, Event::Wake(client));
            }
            Client::Proxy => unreachable!("a proxy has no operations of its own"),
        }
        ticket
    }

    /// The last receipt that any smart client was given.
    pub fn last_receipt(&self) -> Option<Receipt> {
        self.clients.last_receipt
    }

    /// Has a simple client present this receipt with every request.
    pub fn present(&mut self, client: ClientNo, receipt: Receipt) {
        self.clients.presented.insert(client, Seen::new(receipt.recovery, vec![receipt]));
    }

    /// How the operation ended, once it has. It is told only once.
    pub fn take_ended(&mut self, ticket: Ticket) -> Option<Ended> {
        self.clients.ended.remove(&ticket)
    }

    /// Takes every operation that has ended and has not been told yet.
    pub fn take_all_ended(&mut self) -> Vec<Ended> {
        std::mem::take(&mut self.clients.ended).into_values().collect()
    }

    /// Whether the operation has ended, whether or not that has been told.
    pub fn has_ended(&self, ticket: Ticket) -> bool {
        !self.clients.pending.contains_key(&ticket)
    }

    /// Runs until the operation has ended.
    pub fn wait(&mut self, ticket: Ticket) -> Result<Ended, Violation> {
        let left =
            self.clients.pending.get(&ticket).map_or(Duration::ZERO, |pending| pending.deadline - self.now);
        self.run_until(left, |world| world.has_ended(ticket))?;
        self.take_ended(ticket)
            .ok_or_else(|| Broken::Progress.by(format!("{ticket:?} outlived its deadline")))
    }

    pub fn call(&mut self, client: ClientNo, op: Op, timeout: Duration) -> Result<Ended, Violation> {
        let ticket = self.submit(client, op, timeout);
        self.wait(ticket)
    }

    /// Waits for every operation to end, and checks all that clients were ever told.
    pub fn check_history(&mut self) -> Result<(), Violation> {
        while let Some(&ticket) = self.clients.pending.keys().next() {
            let ended = self.wait(ticket)?;
            self.clients.ended.insert(ticket, ended);
        }
        self.clients.history.check().map(drop).map_err(|violation| Broken::History.by(violation))
    }

    pub fn history(&mut self) -> &mut History {
        &mut self.clients.history
    }

    /// From `due` on, the history accepts that the key's record vanishes, once.
    pub fn allow_expiry(&mut self, key: &[u8], due: Time) {
        self.clients.history.allow_expiry(key, due.as_micros());
    }

    /// From now on, the history accepts that each record of the table vanishes, once.
    pub fn allow_purge(&mut self, table: TableId) {
        if self.clients.doomed_tables.insert(table) {
            for key in self.clients.table_keys.get(&table).into_iter().flatten() {
                self.clients.history.allow_expiry(key, self.now.as_micros());
            }
        }
    }

    fn end(&mut self, ticket: Ticket, result: Result<Outcome, Error>, hops: u32, root_restarts: u32) {
        let Some(Pending { client, op, scope, invoked, deadline }) = self.clients.pending.remove(&ticket)
        else {
            return;
        };
        trace!(self, Story, "c{} #{} -> {}", client.0, ticket.0, Brief(&result));
        let ending = match &result {
            Ok(outcome) => Ending::Ok(outcome),
            Err(Error::Unknown(_)) => Ending::Unknown,
            Err(Error::Refused(_) | Error::Invalid(_)) => Ending::Refused,
        };
        if let Some(key) =
            result.as_ref().ok().and_then(|outcome| self.key_outside_scope(&op, &scope, outcome))
        {
            panic!("{op:?} for {scope:?} was answered with the key {key:?}");
        }
        let timing =
            Timing { client: client.0, invoked: invoked.as_micros(), completed: self.now.as_micros() };
        self.clients.history.allow_slow_clocks(self.setup.clock_error);
        let confined = self.confined(&op, &scope);
        let meant = confined.as_ref().unwrap_or(&op);
        match (ending, &self.clients.clients[client.0 as usize]) {
            (Ending::Ok(outcome), _) if confined.is_some() && self.is_from_format_9(&op, outcome) => {}
            (Ending::Unknown, Client::Smart { .. }) => {
                // If every machine's clock runs slow, the cluster's falls behind what a client reckons from its last stamp.
                let lag = (deadline - Time::ZERO).mul_f64(self.setup.clock_error - 1.0);
                self.clients.history.record_given_up(timing, meant, (deadline + lag).as_micros())
            }
            _ => self.clients.history.record(timing, meant, ending),
        }
        self.coverage.operations += 1;
        self.clients.ended.insert(
            ticket,
            Ended { client, op, result, hops, root_restarts, took: self.now - invoked, receipt: None },
        );
    }

    /// Returns the key of a record in the answer that is not of the caller's table. In format 9 there were no tables.
    fn key_outside_scope<'a>(&self, op: &Op, scope: &Scope, outcome: &'a Outcome) -> Option<&'a [u8]> {
        let table = op.declaration().keys.first().and_then(TableId::of);
        let is_foreign = |key: &&[u8]| match scope {
            Scope::Default => key.starts_with(RESERVED_START) && self.setup.format >= Format::V10,
            Scope::Table(_) => TableId::of(key) != table,
            Scope::Tree | Scope::TreeOfOldTool => false,
        };
        match outcome {
            Outcome::Page(page) => page.rows.iter().map(|(key, _)| key).find(is_foreign),
            Outcome::Changes(page) => page.records.iter().map(|record| record.key).find(is_foreign),
            Outcome::Whereabouts(page) => {
                page.scans.iter().map(|(key, _)| key).find(|key| key.starts_with(RESERVED_START))
            }
            _ => None,
        }
    }

    /// Whether a group that the upgrade has yet to reach has led a reverse scan a step through the parcel index. Such a page
    /// says nothing of the default table.
    fn is_from_format_9(&self, op: &Op, outcome: &Outcome) -> bool {
        let (Op::Scan(scan), Outcome::Page(page)) = (op, outcome) else { return false };
        let is_step =
            |cursor: &[u8]| index_keys().contains(cursor) && scan.to.as_deref().is_none_or(|to| cursor < to);
        self.setup.format < Format::V10
            && scan.reverse
            && page.rows.is_empty()
            && page.cursor.as_deref().is_some_and(is_step)
    }

    /// Returns what an operation on a range means, if that range leaves its table.
    fn confined(&self, op: &Op, scope: &Scope) -> Option<Op> {
        let keys @ Keys::Range { from, .. } = op.declaration().keys else { return None };
        let end = match scope {
            Scope::Default => RESERVED_START.max(from).into(),
            Scope::Table(_) => TableId::of(from)?.end(),
            Scope::Tree | Scope::TreeOfOldTool => return None,
        };
        (!keys.end_by(&end) && self.roster().format() >= Format::V10).then(|| {
            let mut op = op.clone();
            op.end_by(&end);
            op
        })
    }

    pub(super) fn wake_client(&mut self, client: ClientNo) {
        match self.clients.clients[client.0 as usize] {
            Client::Smart { wake_at, .. } if wake_at > self.now => {}
            Client::Smart { .. } => self.poll_router(client),
            Client::Proxy => self.poll_proxy(client),
            Client::Simple { .. } => {
                let late = |pending: &Pending| pending.client == client && pending.deadline <= self.now;
                let tickets = self.clients.pending.iter().filter(|(_, pending)| late(pending));
                for ticket in tickets.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
                    self.end(ticket, Err(Error::Unknown(Cause::NoAnswer)), 1, 0);
                }
            }
        }
    }

    fn poll_router(&mut self, client: ClientNo) {
        let Client::Smart { router, wake_at, .. } = &mut self.clients.clients[client.0 as usize] else {
            return;
        };
        let mut effects = Vec::new();
        let wake = router.poll(self.now, &mut effects);
        if std::mem::replace(wake_at, wake) != wake && wake != Time::NEVER {
            self.agenda.add(wake.max(self.now), Event::Wake(client));
        }
        for effect in effects {
            match effect {
                Effect::Connect(id, address) => {
                    if let Some(machine) = self.host_at(&address) {
                        let connection = self.dial(client, machine, Purpose::Router(id));
                        self.connections_of(client).insert(id, connection);
                    } else {
                        self.dial_proxy(client, id, &address);
                    }
                }
                Effect::Send(id, request) => match self.connections_of(client).get(&id) {
                    Some(&connection) => self.request(connection, request),
                    None => self.request_of_proxy(client, id, request),
                },
                Effect::Close(id) => drop(self.connections_of(client).remove(&id)),
                Effect::Done((ticket, ..), done) => {
                    self.clients.last_receipt = done.receipt.or(self.clients.last_receipt);
                    self.end(ticket, done.result, done.hops, done.root_restarts);
                    self.clients.ended.entry(ticket).and_modify(|ended| ended.receipt = done.receipt);
                }
            }
        }
    }

    fn connections_of(&mut self, client: ClientNo) -> &mut BTreeMap<ConnectionId, ConnectionNo> {
        match &mut self.clients.clients[client.0 as usize] {
            Client::Smart { connections, .. } => connections,
            _ => unreachable!("only a router names its connections"),
        }
    }

    pub(super) fn hear(&mut self, connection: ConnectionNo, news: News) {
        let Connection { client, purpose, .. } = self.clients.connections[connection.0 as usize];
        match (purpose, &self.clients.clients[client.0 as usize]) {
            (Purpose::Router(id), Client::Proxy) => self.tell_proxy(client, connection, id, news),
            (Purpose::Router(id), _) => self.tell_router(client, id, news),
            (Purpose::Single(ticket), _) => self.hear_simply(connection, ticket, news),
            (Purpose::Pipeline, _) => match news {
                News::Connected => _ = self.clients.pipelines.insert(client, connection),
                News::Closed => _ = self.clients.pipelines.remove(&client),
                News::Response(Response { id, .. }) => self.hear_simply(connection, Ticket(id), news),
            },
        }
    }

    fn tell_router(&mut self, client: ClientNo, id: ConnectionId, news: News) {
        let Client::Smart { router, .. } = &mut self.clients.clients[client.0 as usize] else {
            unreachable!("only a smart client has a router")
        };
        match news {
            News::Connected => router.handle_connected(self.now, id),
            News::Closed => router.handle_closed(self.now, id),
            News::Response(response) => router.handle_response(self.now, id, response),
        }
        self.poll_router(client);
    }

    /// As of the last look at the tree, so it may be stale like any route.
    fn home_of(&self, point: Point<'_>) -> Option<GroupId> {
        let mut facts = self.nodes().map(|node| &node.fact);
        facts.find(|fact| fact.level == Level::LEAF && fact.fences.covers(point)).map(|fact| fact.group)
    }

    fn hear_simply(&mut self, connection: ConnectionNo, ticket: Ticket, news: News) {
        let Some(pending) = self.clients.pending.get(&ticket) else { return };
        match news {
            News::Connected => {
                let client = &self.clients.clients[pending.client.0 as usize];
                let any_replica = matches!(client, Client::Simple { any_replica: true, .. });
                let group = pending.op.point().filter(|_| any_replica).and_then(|point| self.home_of(point));
                self.request(
                    connection,
                    Request {
                        id: ticket.0,
                        group,
                        any_replica,
                        wants_neighbours: false,
                        caller: None,
                        time_left: None,
                        seen: self.clients.presented.get(&pending.client).cloned().unwrap_or_default(),
                        validity: Default::default(),
                        scope: pending.scope.clone(),
                        op: pending.op.clone(),
                    },
                );
            }
            News::Closed => self.end(ticket, Err(Error::Unknown(Cause::Unreachable)), 0, 0),
            News::Response(Response { outcome, forwards, root_restarts, .. }) => {
                self.end(ticket, judge(outcome), 1 + forwards, root_restarts);
            }
        }
    }
}

/// What the documented protocol lets a client conclude from its one attempt.
fn judge(outcome: Outcome) -> Result<Outcome, Error> {
    let Outcome::Failed(failure) = outcome else { return Ok(outcome) };
    let in_doubt = matches!(failure.kind, FailureKind::Unknown | FailureKind::Forgotten);
    let cause = Cause::Failed(Box::new(failure));
    Err(if in_doubt { Error::Unknown(cause) } else { Error::Refused(cause) })
}
