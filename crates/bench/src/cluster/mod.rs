//! Drives Rightlink's own [`Router`], once for each client, so that the load is routed and retried exactly as
//! an application's would be.

mod links;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_access::Credentials;
use rightlink_client::{Binding, LoadedDepots, Table};
use rightlink_protocol::Time;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::client::{self, Effect, Flow, Lane, Room, Router};
use rightlink_tree::{Fences, GroupId, Point};
use rightlink_wire::{Address, FailureKind, Op, Outcome, Reason, Scope, TableId};

use self::links::{Links, News, Owner};
use crate::driver::{Cause, Completion, Driver, Failed, Ticket};
use crate::net::Event;
use crate::run::Share;

pub struct ClusterDriver {
    epoch: Instant,
    timeout: Duration,
    learns_routes: bool,
    /// The table that has its callers' keys, unless they are the tree's.
    table: Option<(TableId, Scope)>,
    /// The addresses that a client is told of only once its first dial has ended.
    fallbacks: Vec<Address>,
    clients: Vec<Client>,
    /// Clients to which something has happened since they were last polled.
    stirred: Vec<usize>,
    /// May hold times that no longer matter. Polling a router needlessly does no harm.
    alarms: BinaryHeap<Reverse<(Time, usize)>>,
    links: Links,
    /// Why the last connection failed, since the router only learns that it did.
    last_trouble: Option<String>,
    events: Vec<(Owner, Event)>,
    effects: Vec<Effect<Ticket>>,
    /// It has announced that its writes may land until then.
    announced_until: Time,
}

struct Client {
    router: Router<Ticket>,
    alarm: Time,
    stirred: bool,
    /// See [`Where::known_terms`](rightlink_wire::Where::known_terms).
    known_terms: u64,
}

impl ClusterDriver {
    pub fn new(
        cluster: &[String],
        timeout: Duration,
        tls: Option<&Credentials>,
        share: Share,
    ) -> io::Result<ClusterDriver> {
        let machines: Vec<Address> = cluster.iter().map(|address| address.as_str().into()).collect();
        let client = |_| Client {
            router: Router::new(fastrand::u64(..), &machines),
            alarm: Time::NEVER,
            stirred: false,
            known_terms: 0,
        };
        Ok(ClusterDriver {
            epoch: Instant::now(),
            timeout,
            learns_routes: true,
            table: None,
            fallbacks: Vec::new(),
            clients: (0..share.clients).map(client).collect(),
            stirred: Vec::new(),
            alarms: BinaryHeap::new(),
            links: Links::new(tls, share)?,
            last_trouble: None,
            events: Vec::new(),
            effects: Vec::new(),
            announced_until: Time::ZERO,
        })
    }

    /// Deals the machines out to the clients, one each, so that every request is a search from that machine.
    pub fn without_routes(
        cluster: &[String],
        timeout: Duration,
        tls: Option<&Credentials>,
        share: Share,
    ) -> io::Result<ClusterDriver> {
        let mut driver =
            ClusterDriver { learns_routes: false, ..ClusterDriver::new(&[], timeout, tls, share)? };
        let machines = cluster.iter().cycle().skip(fastrand::usize(..=cluster.len()));
        for (client, machine) in driver.clients.iter_mut().zip(machines) {
            client.router = Router::new(fastrand::u64(..), &[machine.as_str().into()]);
        }
        Ok(driver)
    }

    /// Starts neighbouring clients on the same address, and leaves the others for when that one fails. Clients are
    /// in the order of their depots, so with proxies each depot uses one, or a few if it is busy.
    pub fn by_depot(
        cluster: &[String],
        timeout: Duration,
        tls: Option<&Credentials>,
        share: Share,
    ) -> io::Result<ClusterDriver> {
        let fallbacks: Vec<Address> = cluster.iter().map(|address| address.as_str().into()).collect();
        let mut driver = ClusterDriver::new(&[], timeout, tls, share)?;
        for (index, client) in driver.clients.iter_mut().enumerate() {
            client.router.introduce(&fallbacks[index * fallbacks.len() / share.clients]);
        }
        Ok(ClusterDriver { fallbacks, ..driver })
    }

    /// Keeps to the same cluster as the other threads' drivers. Otherwise it keeps to the first that it meets.
    pub fn bound_by(mut self, binding: &Binding) -> ClusterDriver {
        self.links.binding = binding.clone();
        self
    }

    pub fn in_table(self, table: Option<&Table>) -> ClusterDriver {
        let table = table.map(|table| (table.id(), Scope::Table(table.name().to_owned().into())));
        ClusterDriver { table, ..self }
    }

    fn time(&self, instant: Instant) -> Time {
        Time::ZERO + instant.saturating_duration_since(self.epoch)
    }

    fn stir(&mut self, client: usize) -> &mut Client {
        if !std::mem::replace(&mut self.clients[client].stirred, true) {
            self.stirred.push(client);
        }
        &mut self.clients[client]
    }

    fn poll_routers(&mut self, now: Time, completions: &mut Vec<Completion>) {
        let mut effects = std::mem::take(&mut self.effects);
        while let Some(index) = self.stirred.pop() {
            let client = &mut self.clients[index];
            client.stirred = false;
            let wake = client.router.poll(now, &mut effects);
            if wake < client.alarm {
                client.alarm = wake;
                self.alarms.push(Reverse((wake, index)));
            }
            for effect in effects.drain(..) {
                self.carry_out(now, index, effect, completions);
            }
        }
        self.effects = effects;
    }

    fn carry_out(
        &mut self,
        now: Time,
        client: usize,
        effect: Effect<Ticket>,
        completions: &mut Vec<Completion>,
    ) {
        let owner = |connection| Owner { client, connection };
        let (connection, outcome) = match effect {
            Effect::Done(ticket, done) => {
                if let Ok(Outcome::Whereabouts(page)) = &done.result
                    && page.terms != 0
                {
                    self.clients[client].known_terms = page.terms;
                }
                return completions.push(self.translate(ticket, done));
            }
            Effect::Close(connection) => return self.drop_link(now, owner(connection)),
            Effect::Connect(connection, address) => {
                // If nothing is idle, the dial goes ahead and uses up a spare file.
                self.free_files(now);
                (connection, self.links.connect(now, owner(connection), address))
            }
            Effect::Send(connection, mut request) => {
                self.table.iter().for_each(|(_, scope)| request.scope = scope.clone());
                self.announce_writes(self.clients[client].router.writes_lapse_by());
                (connection, self.links.send(now, owner(connection), &request))
            }
        };
        if let Err(error) = outcome {
            self.fail_link(now, owner(connection), &error);
        }
    }

    /// Has a later command wait for the writes so far, should this one be killed. It looks ahead, so as to do that seldom.
    fn announce_writes(&mut self, lapse_by: Time) {
        if lapse_by > self.announced_until
            && let Some(cluster) = self.links.binding.cluster()
        {
            self.announced_until = lapse_by + Duration::from_millis(200);
            let until = self.epoch + (self.announced_until - Time::ZERO);
            rightlink_client::under_way::announce_write(|| Some((cluster, until)));
        }
    }

    fn translate(&self, ticket: Ticket, done: client::Completion) -> Completion {
        let mut result = done.result.map_err(|error| match (error, &self.last_trouble) {
            (client::Error::Refused(cause @ client::Cause::Unreachable), Some(trouble)) => {
                Failed::Refused(format!("{cause}: {trouble}").into(), Cause::Unreachable)
            }
            (client::Error::Refused(cause), _) => Failed::Refused(cause.to_string().into(), classify(&cause)),
            (client::Error::Invalid(reason), _) => Failed::Refused(reason, Cause::Other),
            (client::Error::Unknown(cause), _) => Failed::Unknown(cause.to_string(), classify(&cause)),
        });
        if let (Ok(outcome), Some((table, _))) = (&mut result, &self.table) {
            outcome.leave(*table);
        }
        Completion { ticket, result, hops: done.hops, root_restarts: done.root_restarts, group: done.group }
    }

    fn receive(&mut self, now: Time, owner: Owner, frame: Bytes) -> io::Result<()> {
        match self.links.receive(owner, frame)? {
            Some(News::Connected) => {
                self.stir(owner.client).router.handle_connected(now, owner.connection);
                self.introduce_fallbacks(owner.client);
            }
            Some(News::Response(mut response)) => {
                response.route.take_if(|_| !self.learns_routes);
                self.stir(owner.client).router.handle_response(now, owner.connection, response);
            }
            None => {}
        }
        Ok(())
    }

    fn fail_link(&mut self, now: Time, owner: Owner, error: &io::Error) {
        self.last_trouble = Some(error.to_string());
        self.drop_link(now, owner);
    }

    fn introduce_fallbacks(&mut self, client: usize) {
        self.fallbacks.iter().for_each(|address| self.clients[client].router.introduce(address));
    }

    fn drop_link(&mut self, now: Time, owner: Owner) {
        self.introduce_fallbacks(owner.client);
        self.stir(owner.client).router.handle_closed(now, owner.connection);
        self.links.close(owner);
    }

    fn free_files(&mut self, now: Time) {
        for owner in self.links.evictions(now) {
            self.stir(owner.client).router.handle_evicted(now, owner.connection);
            self.links.close(owner);
        }
    }

    fn handle_events(&mut self, now: Time) {
        let mut events = std::mem::take(&mut self.events);
        for (owner, event) in events.drain(..) {
            let outcome = match event {
                Event::Frame(frame) => self.receive(now, owner, frame),
                Event::Queued => {
                    self.stir(owner.client).router.handle_queued(now, owner.connection);
                    Ok(())
                }
                // A machine closes a connection that it has refused, and the refusal says more than that.
                Event::Closed(_) if !self.links.is_open(owner) => Ok(()),
                Event::Closed(error) => Err(error),
            };
            if let Err(error) = outcome {
                self.fail_link(now, owner, &error);
            }
        }
        self.events = events;
    }

    fn ring_alarms(&mut self, now: Time) {
        while let Some(&Reverse((at, client))) = self.alarms.peek().filter(|alarm| alarm.0.0 <= now) {
            self.alarms.pop();
            if self.clients[client].alarm == at {
                self.stir(client).alarm = Time::NEVER;
            }
        }
    }
}

fn classify(cause: &client::Cause) -> Cause {
    match cause {
        client::Cause::Unreachable => Cause::Unreachable,
        client::Cause::NoAnswer => Cause::NoAnswer,
        client::Cause::Failed(failure) => match failure.kind {
            FailureKind::Overloaded if failure.reason == Reason::Shed => Cause::Shed,
            FailureKind::Overloaded => Cause::Overloaded,
            FailureKind::Unavailable => Cause::Unavailable,
            FailureKind::Busy => Cause::Busy,
            _ => Cause::Other,
        },
    }
}

impl Driver for ClusterDriver {
    fn submit(&mut self, now: Instant, client: usize, ticket: Ticket, mut op: Op) {
        self.table.iter().for_each(|&(table, _)| op.enter(table));
        if let Op::Where(request) = &mut op {
            request.known_terms = self.clients[client].known_terms;
        }
        let now = self.time(now);
        let deadline = now + self.timeout;
        self.stir(client).router.submit(now, op, deadline, ticket);
    }

    fn scatter(&mut self, now: Instant, client: usize, ticket: Ticket, keys: Fences) -> bool {
        let keys = self.table.as_ref().map(|(table, _)| table.in_tree(&keys)).unwrap_or(keys);
        self.submit(now, client, ticket, Op::from(&AdminRequest::Scatter(keys)));
        true
    }

    fn place_edges(&mut self, now: Instant, client: usize, ticket: Ticket, loaded: LoadedDepots) -> bool {
        let mut depots = loaded.into_largest();
        if depots.is_empty() {
            return false;
        }
        if let Some((table, _)) = &self.table {
            depots.iter_mut().for_each(|depot| depot.last_key = table.key(&depot.last_key)[..].into());
        }
        self.submit(now, client, ticket, Op::from(&AdminRequest::PlaceEdges(depots)));
        true
    }

    fn is_congested(&self, client: usize) -> Option<bool> {
        Some(self.clients[client].router.is_congested())
    }

    fn group_of(&self, client: usize, key: &[u8]) -> Option<GroupId> {
        let stored = self.table.as_ref().map(|(table, _)| table.key(key));
        self.clients[client].router.group_of(Point::At(stored.as_deref().unwrap_or(key)))
    }

    fn room(&self, now: Instant, client: usize, group: Option<GroupId>) -> Option<Room> {
        Some(self.clients[client].router.room(self.time(now), Flow { lane: Lane::default(), group }))
    }

    fn is_dialing(&self) -> bool {
        self.clients.iter().any(|client| client.router.is_dialing())
    }

    fn wait(&mut self, mut deadline: Instant, completions: &mut Vec<Completion>) {
        let now = Instant::now();
        self.poll_routers(self.time(now), completions);
        if !completions.is_empty() {
            deadline = now;
        } else if let Some(&Reverse((alarm, _))) = self.alarms.peek() {
            deadline = deadline.min(self.epoch + (alarm - Time::ZERO));
        }
        self.links.wait(deadline, &mut self.events);
        let now = self.time(Instant::now());
        self.handle_events(now);
        self.free_files(now);
        // A router whose answer is still unread would take its machine for silent, and dial another.
        if !self.links.is_behind() {
            self.ring_alarms(now);
        }
        self.poll_routers(now, completions);
    }

    fn disconnect(&mut self) {
        let now = self.time(Instant::now());
        self.links.owners().into_iter().for_each(|owner| self.drop_link(now, owner));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use rightlink_wire::Hello;

    use super::*;
    use crate::net::EVENTS_AT_ONCE;

    #[test]
    fn no_client_dials_another_machine_while_its_answer_is_unread() {
        let [first, other] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let address = |listener: &TcpListener| listener.local_addr().unwrap().to_string();
        let share = Share { clients: EVENTS_AT_ONCE + 10, threads: 1 };
        let mut driver =
            ClusterDriver::new(&[address(&first)], Duration::from_secs(60), None, share).unwrap();
        let answer_dial = |client| {
            driver.submit(driver.epoch, client, Ticket(client), Op::Get { key: "a".into() });
            driver.poll_routers(Time::ZERO, &mut Vec::new());
            driver.clients[client].router.introduce(&address(&other).into());
            let ((mut socket, _), mut hello) = (first.accept().unwrap(), Vec::new());
            Hello::new(Some(1)).encode_frame(&mut hello);
            socket.write_all(&hello).unwrap();
            socket
        };
        let _sockets: Vec<_> = (0..share.clients).map(answer_dial).collect();
        // The thread has been held up for longer than a request waits for a dial.
        driver.epoch -= Duration::from_millis(200);
        driver.wait(Instant::now(), &mut Vec::new());
        assert_eq!(driver.links.owners().len(), share.clients);
    }
}
