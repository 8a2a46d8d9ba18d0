//! The connections of one thread's clients, as their routers see them.
//!
//! A link may go through several sockets: 9,000 clients can want more than a process may open, so an idle link is
//! parked, and dials again unnoticed when it is next used.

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
const PARK_ONE_IN: usize = 32;
/// If too few were idle, how long not to look again. Looking at every dial would take all of the thread's time.
const PARK_PAUSE: Duration = Duration::from_millis(20);

pub struct Links {
    /// By client, and then by [`ConnectionId::index`].
    table: Vec<Vec<Option<Link>>>,
    sockets: Sockets<Owner>,
    tls: Option<Credentials>,
    /// By client and [`ConnectionId::index`], since real scanners cannot resume each other's sessions.
    tickets: BTreeMap<(usize, usize), Tickets>,
    max_sockets: usize,
    no_parking_until: Time,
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
            tickets: BTreeMap::new(),
            // Each thread also has a poll and a timer.
            max_sockets: (connection_limit() / share.threads).saturating_sub(2),
            no_parking_until: Time::ZERO,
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

    pub fn close(&mut self, Owner { client, connection }: Owner) {
        let place = self.table[client].get_mut(connection.index());
        let Some(link) = place.and_then(|place| place.take_if(|link| link.id == connection)) else { return };
        if let Some(socket) = link.socket {
            self.sockets.close(socket);
        }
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

    /// A dial that found nothing idle went ahead regardless, and used up a spare file.
    pub fn park_excess(&mut self, now: Time) {
        self.park_beyond(self.max_sockets, now);
    }

    fn dial(&mut self, now: Time, owner: Owner) -> io::Result<()> {
        self.park_beyond(self.max_sockets.saturating_sub(1), now);
        let Some(link) = find(&mut self.table, owner) else { return Ok(()) };
        let session = self.tls.as_ref().map(|tls| {
            let tickets = self.tickets.entry((owner.client, owner.connection.index())).or_default();
            tls.dial_with_identity(&link.address, Some(tickets))
        });
        let session = session.transpose()?;
        let socket = self.sockets.connect(resolve(&link.address)?, owner)?;
        session.into_iter().for_each(|(session, _)| self.sockets.secure(socket, session));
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

/// Fails until the name has been looked up, since to wait for a name server would stop the load. The router dials again.
fn resolve(address: &str) -> io::Result<SocketAddr> {
    if let Some(socket) = rightlink_resolver::last_known(address) {
        return Ok(socket);
    }
    let (sender, answer) = mpsc::channel();
    rightlink_resolver::resolve_then(address, move |found| _ = sender.send(found));
    answer.try_recv().map_err(|_| io::Error::other("its name is still being looked up"))?
}
