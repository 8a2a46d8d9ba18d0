//! The connections of one thread's clients, as their routers see them.
//!
//! 9,000 clients can want more sockets than a process may open. Idle links are then closed, and their routers are told.
//! To dial again behind a router's back would cost a handshake for each rare request, where the router has it forwarded.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_access::{Credentials, Tickets};
use rightlink_client::Binding;
use rightlink_protocol::Time;
use rightlink_protocol::client::ConnectionId;
use rightlink_wire::{Address, Hello, Request, Response};

use crate::net::{Event, SocketId, Sockets, connection_limit};
use crate::run::Share;

/// When files run short, one connection in this many is closed.
const EVICT_ONE_IN: usize = 32;
/// If too few were idle, how long not to look again. Looking at every dial would take all of the thread's time.
const EVICTION_PAUSE: Duration = Duration::from_millis(20);

pub struct Links {
    /// By client, and then by [`ConnectionId::index`].
    table: Vec<Vec<Option<Link>>>,
    sockets: Sockets<Owner>,
    tls: Option<Credentials>,
    /// By client and [`ConnectionId::index`], since real scanners cannot resume each other's sessions.
    tickets: BTreeMap<(usize, usize), Tickets>,
    max_sockets: usize,
    no_eviction_until: Time,
    /// The cluster that every link must lead to.
    pub binding: Binding,
}

struct Link {
    id: ConnectionId,
    address: Address,
    socket: SocketId,
    awaits_hello: bool,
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
            tickets: BTreeMap::new(),
            // Each thread also has a poll and a timer.
            max_sockets: (connection_limit() / share.threads).saturating_sub(2),
            no_eviction_until: Time::ZERO,
            binding: Binding::default(),
        })
    }

    pub fn connect(&mut self, now: Time, owner: Owner, address: Address) -> io::Result<()> {
        let (id, links) = (owner.connection, &mut self.table[owner.client]);
        if links.len() <= id.index() {
            links.resize_with(id.index() + 1, || None);
        }
        let session = self.tls.as_ref().map(|tls| {
            tls.dial_with_identity(
                &address,
                Some(self.tickets.entry((owner.client, id.index())).or_default()),
            )
        });
        let session = session.transpose()?;
        let socket = self.sockets.connect(resolve(&address)?, owner)?;
        session.into_iter().for_each(|(session, _)| self.sockets.secure(socket, session));
        Hello { wants_progress: true, ..self.binding.greeting() }.encode_frame(self.sockets.outbox(socket));
        links[id.index()] =
            Some(Link { id, address, socket, awaits_hello: true, unanswered: 0, last_used: now });
        Ok(())
    }

    pub fn send(&mut self, now: Time, owner: Owner, request: &Request) -> io::Result<()> {
        let Some(link) = find(&mut self.table, owner) else { return Ok(()) };
        link.unanswered += 1;
        link.last_used = now;
        request.encode_frame(self.sockets.outbox(link.socket));
        Ok(())
    }

    pub fn wait(&mut self, deadline: Instant, events: &mut Vec<(Owner, Event)>) {
        self.sockets.wait(deadline, events);
    }

    /// See [`Sockets::is_behind`].
    pub fn is_behind(&self) -> bool {
        self.sockets.is_behind()
    }

    pub fn receive(&mut self, owner: Owner, frame: Bytes) -> io::Result<Option<News>> {
        let Some(link) = find(&mut self.table, owner) else { return Ok(None) };
        if !link.awaits_hello {
            link.unanswered = link.unanswered.saturating_sub(1);
            return Ok(Some(News::Response(Response::decode(frame).map_err(io::Error::other)?)));
        }
        self.binding.accept(&Hello::decode(frame).map_err(io::Error::other)?)?;
        link.awaits_hello = false;
        Ok(Some(News::Connected))
    }

    /// Whether the link has been opened, and not closed by this side.
    pub fn is_open(&mut self, owner: Owner) -> bool {
        find(&mut self.table, owner).is_some()
    }

    pub fn close(&mut self, Owner { client, connection }: Owner) {
        let place = self.table[client].get_mut(connection.index());
        let Some(link) = place.and_then(|place| place.take_if(|link| link.id == connection)) else { return };
        self.sockets.close(link.socket);
        // No machine of the cluster greeted us there, so the name may lead elsewhere by now.
        if link.awaits_hello {
            rightlink_resolver::resolve_then(&link.address, drop);
        }
    }

    pub fn owners(&self) -> Vec<Owner> {
        let of_clients = self.table.iter().enumerate().flat_map(|(client, links)| {
            links.iter().flatten().map(move |link| Owner { client, connection: link.id })
        });
        of_clients.collect()
    }

    /// Chooses the links to close, if there is no file for another. Each client's two latest go last.
    pub fn evictions(&mut self, now: Time) -> Vec<Owner> {
        let excess = (self.sockets.count() + 1).saturating_sub(self.max_sockets);
        if excess == 0 || now < self.no_eviction_until {
            return Vec::new();
        }
        let mut idle = Vec::new();
        for (client, links) in self.table.iter().enumerate() {
            let links = links.iter().flatten();
            for link in links.clone().filter(|link| !link.awaits_hello && link.unanswered == 0) {
                let is_recent =
                    links.clone().filter(|other| other.last_used > link.last_used).nth(1).is_none();
                idle.push(((is_recent, link.last_used), Owner { client, connection: link.id }));
            }
        }
        idle.sort_unstable_by_key(|&(worth, _)| worth);
        let wanted = excess + self.max_sockets / EVICT_ONE_IN;
        if idle.len() < wanted {
            self.no_eviction_until = now + EVICTION_PAUSE;
        }
        idle.into_iter().take(wanted).map(|(_, owner)| owner).collect()
    }
}

fn find(table: &mut [Vec<Option<Link>>], Owner { client, connection }: Owner) -> Option<&mut Link> {
    table[client].get_mut(connection.index())?.as_mut().filter(|link| link.id == connection)
}

/// Fails until the name has been looked up, since to wait for a name server would stop the load. The router dials again.
fn resolve(address: &str) -> io::Result<SocketAddr> {
    if let Some(socket) = rightlink_resolver::last_known(address) {
        return Ok(socket);
    }
    let (sender, answer) = mpsc::channel();
    rightlink_resolver::resolve_then(address, move |found| _ = sender.send(found));
    answer.try_recv().map_err(|_| io::Error::other("its name is still being looked up"))?
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use rightlink_protocol::client::{Effect, Router};
    use rightlink_wire::Op;

    use super::*;

    #[test]
    fn a_third_connection_is_closed_before_an_older_one_that_its_client_would_dial_again() {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|l| Address::from(l.local_addr().unwrap().to_string()));
        let mut links = Links::new(None, Share { clients: 2, threads: 1 }).unwrap();
        let (mut now, mut owners) = (Time::ZERO, Vec::new());
        for (client, dials) in [(0, 1), (1, 3)] {
            let mut router = Router::new(1, &addresses);
            router.submit(now, Op::Get { key: "a".into() }, now + Duration::from_secs(5), ());
            for _ in 0..dials {
                let mut effects = Vec::new();
                now = router.poll(now, &mut effects);
                let Some(Effect::Connect(connection, address)) = effects.pop() else {
                    panic!("it dials in turn")
                };
                let owner = Owner { client, connection };
                links.connect(now, owner, address).unwrap();
                find(&mut links.table, owner).unwrap().awaits_hello = false;
                owners.push((client, connection));
            }
        }
        links.max_sockets = 4;
        let evicted: Vec<_> =
            links.evictions(now).iter().map(|owner| (owner.client, owner.connection)).collect();
        assert_eq!(evicted, [owners[1]]);
    }
}
