//! Drives Rightlink's own [`Router`], once for each client, so that the load is routed and retried exactly as
//! an application's would be.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_access::Credentials;
use rightlink_protocol::Time;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::client::{self, ConnectionId, Effect, Router};
use rightlink_tree::Fences;
use rightlink_wire::{Address, Hello, Op, Request, Response};

use crate::driver::{Completion, Driver, Failed, Ticket};
use crate::net::{Event, SocketId, Sockets, connection_limit};
use crate::run::Share;

/// When files run short, one connection in this many is closed.
const PARK_ONE_IN: usize = 32;
/// If too few were idle, how long not to look again. Looking at every dial would take all of the thread's time.
const PARK_PAUSE: Duration = Duration::from_millis(20);

pub struct ClusterDriver {
    epoch: Instant,
    timeout: Duration,
    learns_routes: bool,
    clients: Vec<Client>,
    /// Clients to which something has happened since they were last polled.
    stirred: Vec<usize>,
    /// May hold times that no longer matter. Polling a router needlessly does no harm.
    alarms: BinaryHeap<Reverse<(Time, usize)>>,
    dialer: Dialer,
    events: Vec<(Owner, Event)>,
    effects: Vec<Effect<Ticket>>,
}

struct Client {
    router: Router<Ticket>,
    /// By [`ConnectionId::index`].
    links: Vec<Option<Link>>,
    alarm: Time,
    stirred: bool,
}

/// A connection, as the router sees it. It may go through several sockets: 9,000 clients can want more than a
/// process may open, so an idle link is parked, and dials again unnoticed when it is next used.
struct Link {
    id: ConnectionId,
    address: Address,
    /// `None` while it is parked.
    socket: Option<SocketId>,
    awaits_hello: bool,
    announced: bool,
    unanswered: u32,
    last_used: Time,
}

#[derive(Clone, Copy)]
struct Owner {
    client: usize,
    connection: ConnectionId,
}

struct Dialer {
    sockets: Sockets<Owner>,
    tls: Option<Credentials>,
    max_sockets: usize,
    no_parking_until: Time,
    resolved: HashMap<Address, SocketAddr>,
    /// From the first machine that named one. The others must be in the same.
    cluster: Option<u64>,
    /// Why the last connection failed, since the router only learns that it did.
    last_trouble: Option<String>,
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
            links: Vec::new(),
            alarm: Time::NEVER,
            stirred: false,
        };
        let dialer = Dialer {
            sockets: Sockets::new()?,
            tls: tls.cloned(),
            // Each thread also has a poll and a timer.
            max_sockets: (connection_limit() / share.threads).saturating_sub(2),
            no_parking_until: Time::ZERO,
            resolved: HashMap::new(),
            cluster: None,
            last_trouble: None,
        };
        Ok(ClusterDriver {
            epoch: Instant::now(),
            timeout,
            learns_routes: true,
            clients: (0..share.clients).map(client).collect(),
            stirred: Vec::new(),
            alarms: BinaryHeap::new(),
            dialer,
            events: Vec::new(),
            effects: Vec::new(),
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
        let (connection, outcome) = match effect {
            Effect::Done(ticket, done) => return completions.push(self.translate(ticket, done)),
            Effect::Close(connection) => return self.drop_link(now, Owner { client, connection }),
            Effect::Connect(connection, address) => {
                (connection, self.connect(now, Owner { client, connection }, &address))
            }
            Effect::Send(connection, request) => {
                (connection, self.send(now, Owner { client, connection }, &request))
            }
        };
        if let Err(error) = outcome {
            self.dialer.last_trouble = Some(error.to_string());
            self.drop_link(now, Owner { client, connection });
        }
    }

    fn translate(&self, ticket: Ticket, done: client::Completion) -> Completion {
        let result = done.result.map_err(|error| match (error, &self.dialer.last_trouble) {
            (client::Error::Refused(cause @ client::Cause::Unreachable), Some(trouble)) => {
                Failed::Refused(format!("{cause}: {trouble}"))
            }
            (client::Error::Refused(cause), _) => Failed::Refused(cause.to_string()),
            (client::Error::Invalid(reason), _) => Failed::Refused(reason),
            (client::Error::Unknown(cause), _) => Failed::Unknown(cause.to_string()),
        });
        Completion { ticket, result, hops: done.hops, root_restarts: done.root_restarts, group: done.group }
    }

    fn connect(&mut self, now: Time, owner: Owner, address: &Address) -> io::Result<()> {
        let (id, address) = (owner.connection, address.clone());
        let links = &mut self.clients[owner.client].links;
        if links.len() <= id.index() {
            links.resize_with(id.index() + 1, || None);
        }
        let link = Link {
            id,
            address,
            socket: None,
            awaits_hello: true,
            announced: false,
            unanswered: 0,
            last_used: now,
        };
        links[id.index()] = Some(link);
        self.dial(now, owner)
    }

    fn dial(&mut self, now: Time, owner: Owner) -> io::Result<()> {
        self.park_beyond(self.dialer.max_sockets.saturating_sub(1), now);
        let Some(link) = self.clients[owner.client].link(owner.connection) else { return Ok(()) };
        let socket = self.dialer.connect(&link.address, owner)?;
        (link.socket, link.awaits_hello) = (Some(socket), true);
        Hello::new(self.dialer.cluster).encode_frame(self.dialer.sockets.outbox(socket));
        Ok(())
    }

    fn park_beyond(&mut self, limit: usize, now: Time) {
        let excess = self.dialer.sockets.count().saturating_sub(limit);
        if excess == 0 || now < self.dialer.no_parking_until {
            return;
        }
        let links = self.clients.iter_mut().flat_map(|client| client.links.iter_mut().flatten());
        let mut idle: Vec<_> = links
            .filter(|link| link.socket.is_some() && !link.awaits_hello && link.unanswered == 0)
            .collect();
        idle.sort_unstable_by_key(|link| link.last_used);
        let wanted = excess + limit / PARK_ONE_IN;
        if idle.len() < wanted {
            self.dialer.no_parking_until = now + PARK_PAUSE;
        }
        let oldest = idle.into_iter().take(wanted);
        oldest.filter_map(|link| link.socket.take()).for_each(|socket| self.dialer.sockets.close(socket));
    }

    fn send(&mut self, now: Time, owner: Owner, request: &Request) -> io::Result<()> {
        let Some(link) = self.clients[owner.client].link(owner.connection) else { return Ok(()) };
        let Some(socket) = link.socket else {
            return self.dial(now, owner).and_then(|()| self.send(now, owner, request));
        };
        link.unanswered += 1;
        link.last_used = now;
        request.encode_frame(self.dialer.sockets.outbox(socket));
        Ok(())
    }

    fn receive(&mut self, now: Time, owner: Owner, frame: Bytes) -> io::Result<()> {
        let Some(link) = self.clients[owner.client].link(owner.connection) else { return Ok(()) };
        if !std::mem::take(&mut link.awaits_hello) {
            link.unanswered = link.unanswered.saturating_sub(1);
            let mut response = Response::decode(frame).map_err(io::Error::other)?;
            response.route.take_if(|_| !self.learns_routes);
            self.stir(owner.client).router.handle_response(now, owner.connection, response);
            return Ok(());
        }
        let hello = Hello::decode(frame).map_err(io::Error::other)?;
        if let Some(refusal) = hello.error {
            return Err(io::Error::other(refusal));
        }
        self.dialer.cluster = self.dialer.cluster.or(hello.cluster);
        if !std::mem::replace(&mut link.announced, true) {
            self.stir(owner.client).router.handle_connected(now, owner.connection);
        }
        Ok(())
    }

    fn drop_link(&mut self, now: Time, owner: Owner) {
        let client = self.stir(owner.client);
        client.router.handle_closed(now, owner.connection);
        let place = client.links.get_mut(owner.connection.index());
        let link = place.and_then(|place| place.take_if(|link| link.id == owner.connection));
        if let Some(socket) = link.and_then(|link| link.socket) {
            self.dialer.sockets.close(socket);
        }
    }

    fn handle_events(&mut self, now: Time) {
        let mut events = std::mem::take(&mut self.events);
        for (owner, event) in events.drain(..) {
            let outcome = match event {
                Event::Frame(frame) => self.receive(now, owner, frame),
                Event::Closed(error) => Err(error),
            };
            if let Err(error) = outcome {
                self.dialer.last_trouble = Some(error.to_string());
                self.drop_link(now, owner);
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

impl Driver for ClusterDriver {
    fn submit(&mut self, now: Instant, client: usize, ticket: Ticket, op: Op) {
        let now = self.time(now);
        let deadline = now + self.timeout;
        self.stir(client).router.submit(now, op, deadline, ticket);
    }

    fn scatter(&mut self, now: Instant, client: usize, ticket: Ticket, keys: Fences) -> bool {
        self.submit(now, client, ticket, Op::from(&AdminRequest::Scatter(keys)));
        true
    }

    fn wait(&mut self, mut deadline: Instant, completions: &mut Vec<Completion>) {
        let now = Instant::now();
        self.poll_routers(self.time(now), completions);
        if !completions.is_empty() {
            deadline = now;
        } else if let Some(&Reverse((alarm, _))) = self.alarms.peek() {
            deadline = deadline.min(self.epoch + (alarm - Time::ZERO));
        }
        self.dialer.sockets.wait(deadline, &mut self.events);
        let now = self.time(Instant::now());
        self.handle_events(now);
        // A dial that found nothing idle went ahead regardless, and used up a spare file.
        self.park_beyond(self.dialer.max_sockets, now);
        self.ring_alarms(now);
        self.poll_routers(now, completions);
    }

    fn disconnect(&mut self) {
        let now = self.time(Instant::now());
        for client in 0..self.clients.len() {
            let connections: Vec<_> =
                self.clients[client].links.iter().flatten().map(|link| link.id).collect();
            connections.into_iter().for_each(|connection| self.drop_link(now, Owner { client, connection }));
        }
    }
}

impl Client {
    fn link(&mut self, id: ConnectionId) -> Option<&mut Link> {
        self.links.get_mut(id.index())?.as_mut().filter(|link| link.id == id)
    }
}

impl Dialer {
    fn connect(&mut self, address: &Address, owner: Owner) -> io::Result<SocketId> {
        let session = self.tls.as_ref().map(|tls| tls.dial(address)).transpose()?;
        let resolved = self.resolve(address)?;
        let socket = self.sockets.connect(resolved, owner)?;
        session.into_iter().for_each(|session| self.sockets.secure(socket, session));
        Ok(socket)
    }

    /// Blocks, but only once for each name that resolves.
    fn resolve(&mut self, address: &Address) -> io::Result<SocketAddr> {
        if let Some(&resolved) = self.resolved.get(address) {
            return Ok(resolved);
        }
        let resolved = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
        let resolved = resolved.ok_or_else(|| io::Error::other(format!("{address} has no address")))?;
        self.resolved.insert(address.clone(), resolved);
        Ok(resolved)
    }
}
