//! The connections of one thread's clients, as their routers see them.
//!
//! A link may go through several sockets: 9,000 clients can want more than a process may open, so an idle link is
//! parked, and dials again unnoticed when it is next used.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_access::Credentials;
use rightlink_client::Binding;
use rightlink_protocol::Time;
use rightlink_protocol::client::ConnectionId;
use rightlink_wire::{Address, Hello, Request, Response};

use crate::net::{Event, SocketId, Sockets, connection_limit};
use crate::run::Share;

/// When files run short, one connection in this many is closed.
const PARK_ONE_IN: usize = 32;
/// If too few were idle, how long not to look again. Looking at every dial would take all of the thread's time.
const PARK_PAUSE: Duration = Duration::from_millis(20);
/// A name is not looked up more often than this.
const LOOKUP_PAUSE: Duration = Duration::from_secs(1);

pub struct Links {
    /// By client, and then by [`ConnectionId::index`].
    table: Vec<Vec<Option<Link>>>,
    sockets: Sockets<Owner>,
    tls: Option<Credentials>,
    max_sockets: usize,
    no_parking_until: Time,
    resolved: HashMap<Address, Resolved>,
    /// The cluster that every link must lead to.
    pub binding: Binding,
}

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
pub struct Owner {
    pub client: usize,
    pub connection: ConnectionId,
}

/// What a frame means to the router.
pub enum News {
    Connected,
    Response(Response),
}

impl Links {
    pub fn new(tls: Option<&Credentials>, share: Share) -> io::Result<Links> {
        Ok(Links {
            table: (0..share.clients).map(|_| Vec::new()).collect(),
            sockets: Sockets::new()?,
            // A write that was repeated under another name would be applied twice.
            tls: tls.map(Credentials::keeping_write_ids),
            // Each thread also has a poll and a timer.
            max_sockets: (connection_limit() / share.threads).saturating_sub(2),
            no_parking_until: Time::ZERO,
            resolved: HashMap::new(),
            binding: Binding::default(),
        })
    }

    pub fn connect(&mut self, now: Time, owner: Owner, address: Address) -> io::Result<()> {
        let (id, links) = (owner.connection, &mut self.table[owner.client]);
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

    pub fn send(&mut self, now: Time, owner: Owner, request: &Request) -> io::Result<()> {
        let Some(link) = find(&mut self.table, owner) else { return Ok(()) };
        let Some(socket) = link.socket else {
            return self.dial(now, owner).and_then(|()| self.send(now, owner, request));
        };
        link.unanswered += 1;
        link.last_used = now;
        request.encode_frame(self.sockets.outbox(socket));
        Ok(())
    }

    pub fn wait(&mut self, deadline: Instant, events: &mut Vec<(Owner, Event)>) {
        self.sockets.wait(deadline, events);
    }

    pub fn receive(&mut self, owner: Owner, frame: Bytes) -> io::Result<Option<News>> {
        let Some(link) = find(&mut self.table, owner) else { return Ok(None) };
        if !link.awaits_hello {
            link.unanswered = link.unanswered.saturating_sub(1);
            return Ok(Some(News::Response(Response::decode(frame).map_err(io::Error::other)?)));
        }
        self.binding.accept(&Hello::decode(frame).map_err(io::Error::other)?)?;
        link.awaits_hello = false;
        Ok((!std::mem::replace(&mut link.announced, true)).then_some(News::Connected))
    }

    /// Whether the link has been opened, and not closed by this side.
    pub fn is_open(&mut self, owner: Owner) -> bool {
        find(&mut self.table, owner).is_some()
    }

    pub fn close(&mut self, now: Time, Owner { client, connection }: Owner) {
        let place = self.table[client].get_mut(connection.index());
        let Some(link) = place.and_then(|place| place.take_if(|link| link.id == connection)) else { return };
        if let Some(socket) = link.socket {
            self.sockets.close(socket);
        }
        // No machine of the cluster greeted us there, so the name may lead elsewhere by now.
        if let Some(resolved) = self.resolved.get_mut(&link.address).filter(|_| link.awaits_hello) {
            resolved.renew(now, move || look_up(&link.address));
        }
    }

    pub fn owners(&self) -> Vec<Owner> {
        let of_clients = self.table.iter().enumerate().flat_map(|(client, links)| {
            links.iter().flatten().map(move |link| Owner { client, connection: link.id })
        });
        of_clients.collect()
    }

    /// A dial that found nothing idle went ahead regardless, and used up a spare file.
    pub fn park_excess(&mut self, now: Time) {
        self.park_beyond(self.max_sockets, now);
    }

    fn dial(&mut self, now: Time, owner: Owner) -> io::Result<()> {
        self.park_beyond(self.max_sockets.saturating_sub(1), now);
        let Some(link) = find(&mut self.table, owner) else { return Ok(()) };
        let session = self.tls.as_ref().map(|tls| tls.dial(&link.address)).transpose()?;
        let socket = self.sockets.connect(resolve(now, &link.address, &mut self.resolved)?, owner)?;
        session.into_iter().for_each(|session| self.sockets.secure(socket, session));
        (link.socket, link.awaits_hello) = (Some(socket), true);
        Hello { wants_progress: true, ..self.binding.greeting() }.encode_frame(self.sockets.outbox(socket));
        Ok(())
    }

    fn park_beyond(&mut self, limit: usize, now: Time) {
        let excess = self.sockets.count().saturating_sub(limit);
        if excess == 0 || now < self.no_parking_until {
            return;
        }
        let links = self.table.iter_mut().flatten().flatten();
        let mut idle: Vec<_> = links
            .filter(|link| link.socket.is_some() && !link.awaits_hello && link.unanswered == 0)
            .collect();
        idle.sort_unstable_by_key(|link| link.last_used);
        let wanted = excess + limit / PARK_ONE_IN;
        if idle.len() < wanted {
            self.no_parking_until = now + PARK_PAUSE;
        }
        let oldest = idle.into_iter().take(wanted);
        oldest.filter_map(|link| link.socket.take()).for_each(|socket| self.sockets.close(socket));
    }
}

fn find(table: &mut [Vec<Option<Link>>], Owner { client, connection }: Owner) -> Option<&mut Link> {
    table[client].get_mut(connection.index())?.as_mut().filter(|link| link.id == connection)
}

/// Blocks, unless the name is known.
fn resolve(now: Time, address: &Address, known: &mut HashMap<Address, Resolved>) -> io::Result<SocketAddr> {
    if let Some(resolved) = known.get_mut(address) {
        return Ok(resolved.latest());
    }
    let found = look_up(address)?;
    known.insert(address.clone(), Resolved { address: found, asked_at: now, lookup: None });
    Ok(found)
}

/// Where a name last led.
struct Resolved {
    address: SocketAddr,
    asked_at: Time,
    /// It has a thread of its own, since a name server that is down would stop the load for seconds each time.
    lookup: Option<JoinHandle<io::Result<SocketAddr>>>,
}

impl Resolved {
    /// Returns the answer of the last lookup that has succeeded.
    fn latest(&mut self) -> SocketAddr {
        if let Some(Ok(Ok(found))) = self.lookup.take_if(|lookup| lookup.is_finished()).map(JoinHandle::join)
        {
            self.address = found;
        }
        self.address
    }

    /// Begins another lookup, unless one is under way or was begun lately.
    fn renew(&mut self, now: Time, look_up: impl FnOnce() -> io::Result<SocketAddr> + Send + 'static) {
        if self.lookup.is_none() && self.asked_at + LOOKUP_PAUSE <= now {
            (self.lookup, self.asked_at) = (thread::Builder::new().spawn(look_up).ok(), now);
        }
    }
}

fn look_up(address: &Address) -> io::Result<SocketAddr> {
    let resolved = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    resolved.ok_or_else(|| io::Error::other(format!("{address} has no address")))
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};
    use std::sync::mpsc;

    use super::*;

    const OLD: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

    fn await_lookup(resolved: &mut Resolved) -> SocketAddr {
        while resolved.lookup.as_ref().is_some_and(|lookup| !lookup.is_finished()) {
            thread::yield_now();
        }
        resolved.latest()
    }

    #[test]
    fn a_name_that_no_longer_resolves_is_not_looked_up_by_every_dial() {
        let mut resolved = Resolved { address: OLD, asked_at: Time::ZERO, lookup: None };
        // Without a port its lookup fails, and asks no name server.
        let fail = || look_up(&Address::from("gone"));
        resolved.renew(Time::ZERO + LOOKUP_PAUSE, fail);
        assert_eq!(await_lookup(&mut resolved), OLD);
        resolved.renew(Time::ZERO + LOOKUP_PAUSE, fail);
        assert!(resolved.lookup.is_none());
    }

    #[test]
    fn dials_do_not_wait_for_a_slow_name_server() {
        let mut resolved = Resolved { address: OLD, asked_at: Time::ZERO, lookup: None };
        let (new, (answer, answered)) = (SocketAddr::new(OLD.ip(), 2), mpsc::channel());
        let slow = move || answered.recv_timeout(Duration::from_secs(60)).map_err(io::Error::other);
        resolved.renew(Time::ZERO + LOOKUP_PAUSE, slow);
        assert_eq!(resolved.latest(), OLD);
        answer.send(new).expect("the lookup is still waiting");
        assert_eq!(await_lookup(&mut resolved), new);
    }
}
