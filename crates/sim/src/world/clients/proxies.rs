//! Proxies: the real [`Proxy`], between smart clients and the machines.
//!
//! To the machines and to the network a proxy is one more client, so it has a [`ClientNo`]. Its own clients reach it
//! over *links*, which meet the same network as all other connections.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_protocol::client::{ConnectionId, Router};
use rightlink_protocol::proxy::{Effect, Proxy};
use rightlink_protocol::{ClientId, MachineId, Time, proxy_id};
use rightlink_wire::{Address, Request, Response};

use super::connections::Purpose;
use super::{Client, ClientNo, ConnectionNo, News};
use crate::world::agenda::Event;
use crate::world::{Party, World, trace};

/// What can be done to a proxy. One that does not apply, such as killing a dead proxy, does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProxyFault {
    /// The process dies, and its connections close.
    Kill,
    /// The process stands still. What is sent to it waits until it is revived.
    Pause,
    /// A paused process goes on, and a dead one starts afresh.
    Revive,
}

/// All the proxies of a world, and the links to them.
#[derive(Default)]
pub struct Proxies {
    hosts: BTreeMap<ClientNo, ProxyHost>,
    /// A link's place here is the [`ClientId`] by which its proxy knows it.
    links: Vec<Link>,
    link_of: BTreeMap<(ClientNo, ConnectionId), usize>,
}

/// The computer on which one proxy runs.
struct ProxyHost {
    address: Address,
    /// The machines that each of its processes is given at the start.
    machines: Vec<Address>,
    /// `None` while it is dead.
    process: Option<Process>,
}

struct Process {
    proxy: Proxy,
    upstream: BTreeMap<ConnectionId, ConnectionNo>,
    wake_at: Time,
    /// The names that it would shut out. The simulator has no certificates, so they have no effect.
    revoked: BTreeSet<String>,
    /// What has arrived since it was paused, if it is.
    backlog: Option<Vec<Event>>,
}

/// A client's connection to a proxy.
#[derive(Clone, Copy)]
struct Link {
    client: ClientNo,
    id: ConnectionId,
    proxy: ClientNo,
    /// Whether the proxy's present process has accepted it.
    is_accepted: bool,
}

/// What arrives at one end of a link.
pub enum LinkEvent {
    Dial,
    Request(Request),
    News(News),
}

impl World {
    /// Starts a proxy that knows all the machines.
    pub fn add_proxy(&mut self) -> ClientNo {
        self.add_proxy_of(&self.machines())
    }

    /// Starts a proxy that is given only these machines.
    pub fn add_proxy_of(&mut self, machines: &[MachineId]) -> ClientNo {
        let proxy = self.clients.add(Client::Proxy);
        let machines = machines.iter().map(|machine| self.hosts[machine].address.clone()).collect();
        let host = ProxyHost { address: format!("p{}", proxy.0).into(), machines, process: None };
        self.clients.proxies.hosts.insert(proxy, host);
        self.harm_proxy(proxy, ProxyFault::Revive);
        proxy
    }

    /// Adds a smart client that is given these proxies, and no machine.
    pub fn add_client_of(&mut self, proxies: &[ClientNo]) -> ClientNo {
        let addresses: Vec<_> =
            proxies.iter().map(|p| self.clients.proxies.hosts[p].address.clone()).collect();
        let router = Box::new(
            Router::new(self.rng.u64(..), &addresses)
                .scoping(|(.., scope): &(_, _, rightlink_wire::Scope)| Some(scope.clone())),
        );
        self.clients.add(Client::Smart { router, connections: BTreeMap::new(), wake_at: Time::NEVER })
    }

    /// Counts the times that any client has dialed any proxy.
    pub fn proxy_dials(&self) -> usize {
        self.clients.proxies.links.len()
    }

    /// Returns the name by which the proxy is revoked. That only makes the groups doubt its word, and does not shut it out.
    pub fn proxy_name(&self, proxy: ClientNo) -> Address {
        self.clients.proxies.hosts[&proxy].address.clone()
    }

    /// Whether the proxy would pass on a request from a client with a certificate of this name.
    pub fn proxy_admits(&self, proxy: ClientNo, name: &str) -> bool {
        let process = self.clients.proxies.hosts[&proxy].process.as_ref();
        process.is_some_and(|process| process.proxy.is_ready(self.now) && !process.revoked.contains(name))
    }

    pub fn harm_proxy(&mut self, proxy: ClientNo, fault: ProxyFault) {
        trace!(self, Story, "p{} {fault:?}", proxy.0);
        let ProxyHost { machines, process, .. } =
            self.clients.proxies.hosts.get_mut(&proxy).expect("it is a proxy");
        let backlog = match (fault, process.as_mut()) {
            (ProxyFault::Kill, _) => process.take().and_then(|process| process.backlog),
            (ProxyFault::Pause, Some(running)) => {
                running.backlog.get_or_insert_default();
                None
            }
            (ProxyFault::Pause, None) => None,
            (ProxyFault::Revive, Some(running)) => running.backlog.take(),
            (ProxyFault::Revive, None) => {
                let proxy = Proxy::new(self.rng.u64(..), machines);
                let (upstream, revoked) = Default::default();
                *process = Some(Process { proxy, upstream, wake_at: Time::ZERO, revoked, backlog: None });
                None
            }
        };
        for event in backlog.into_iter().flatten().chain([Event::Wake(proxy)]) {
            self.agenda.add(self.now, event);
        }
        for number in (0..self.clients.proxies.links.len()).filter(|_| fault == ProxyFault::Kill) {
            let link = &mut self.clients.proxies.links[number];
            if link.proxy == proxy && std::mem::take(&mut link.is_accepted) {
                self.send_on_link(number, LinkEvent::News(News::Closed));
            }
        }
    }

    /// Dials the proxy at this address, if there is one.
    pub(super) fn dial_proxy(&mut self, client: ClientNo, id: ConnectionId, address: &Address) {
        let Proxies { hosts, links, link_of } = &mut self.clients.proxies;
        let Some((&proxy, _)) = hosts.iter().find(|(_, host)| host.address == *address) else { return };
        let number = links.len();
        links.push(Link { client, id, proxy, is_accepted: false });
        link_of.insert((client, id), number);
        self.send_on_link(number, LinkEvent::Dial);
    }

    pub(super) fn request_of_proxy(&mut self, client: ClientNo, id: ConnectionId, request: Request) {
        self.send_on_link(self.clients.proxies.link_of[&(client, id)], LinkEvent::Request(request));
    }

    fn send_on_link(&mut self, number: usize, event: LinkEvent) {
        let Link { client, proxy, .. } = self.clients.proxies.links[number];
        let (from, to) = if matches!(event, LinkEvent::News(_)) { (proxy, client) } else { (client, proxy) };
        if let Some(delay) = self.network.carry(Party::Client(from), Party::Client(to), &mut self.rng) {
            self.agenda.add(self.now + delay, Event::Link(number, event));
        }
    }

    pub(in crate::world) fn deliver_on_link(&mut self, number: usize, event: LinkEvent) {
        let (link, now) = (self.clients.proxies.links[number], self.now);
        match (event, self.process_of(link.proxy)) {
            (LinkEvent::News(news), _) => self.tell_router(link.client, link.id, news),
            (event, Some(Process { backlog: Some(backlog), .. })) => backlog.push(Event::Link(number, event)),
            (LinkEvent::Dial, Some(_)) => {
                self.clients.proxies.links[number].is_accepted = true;
                self.send_on_link(number, LinkEvent::News(News::Connected));
            }
            (LinkEvent::Request(request), Some(process)) if link.is_accepted => {
                process.proxy.handle_request(now, ClientId(number as u64), request);
                self.poll_proxy(link.proxy);
            }
            _ => self.send_on_link(number, LinkEvent::News(News::Closed)),
        }
    }

    /// Hands a proxy what has come from a machine, unless it was meant for an earlier process.
    pub(super) fn tell_proxy(
        &mut self,
        proxy: ClientNo,
        connection: ConnectionNo,
        id: ConnectionId,
        news: News,
    ) {
        let now = self.now;
        let is_its_own =
            |process: &&mut Process| process.upstream.get(&id).is_some_and(|own| own.0 == connection.0);
        let Some(process) = self.process_of(proxy).filter(is_its_own) else { return };
        match (news, &mut process.backlog) {
            (news, Some(backlog)) => return backlog.push(Event::Heard(connection, news)),
            (News::Connected, None) => process.proxy.handle_connected(now, id),
            (News::Closed, None) => process.proxy.handle_closed(now, id),
            (News::Response(response), None) => process.proxy.handle_response(now, id, response),
        }
        self.poll_proxy(proxy);
    }

    pub(super) fn poll_proxy(&mut self, proxy: ClientNo) {
        let (now, mut effects) = (self.now, Vec::new());
        let Some(process) = self.process_of(proxy).filter(|process| process.backlog.is_none()) else {
            return;
        };
        let wake = process.proxy.poll(now, &mut effects);
        if std::mem::replace(&mut process.wake_at, wake) != wake {
            self.agenda.add(wake.max(now), Event::Wake(proxy));
        }
        for effect in effects {
            match effect {
                Effect::Connect(id, address) => {
                    if let Some(machine) = self.host_at(&address) {
                        let connection = self.dial(proxy, machine, Purpose::Router(id));
                        self.upstream_of(proxy).insert(id, connection);
                    }
                }
                Effect::Send(id, mut request) => {
                    // A real machine reads this from the certificate. Every other proxy is confined to some depots.
                    let via = &mut request.caller.get_or_insert_default().via;
                    *via = via.through(proxy_id(&self.proxy_name(proxy)), proxy.0 % 2 == 1);
                    let connection = self.upstream_of(proxy)[&id];
                    self.request(connection, request);
                }
                Effect::Close(id) => drop(self.upstream_of(proxy).remove(&id)),
                Effect::Reply(link, response) => {
                    assert!(response.route.is_none(), "a route would lead the client away from its proxies");
                    self.send_on_link(link.0 as usize, LinkEvent::News(News::Response(response)));
                }
                Effect::Progress(link) => {
                    self.send_on_link(link.0 as usize, LinkEvent::News(News::Response(Response::progress())))
                }
                Effect::Revoked(names) => {
                    self.process_of(proxy).expect("it has just been polled").revoked = names
                }
            }
        }
    }

    fn process_of(&mut self, proxy: ClientNo) -> Option<&mut Process> {
        self.clients.proxies.hosts.get_mut(&proxy)?.process.as_mut()
    }

    fn upstream_of(&mut self, proxy: ClientNo) -> &mut BTreeMap<ConnectionId, ConnectionNo> {
        &mut self.process_of(proxy).expect("it has just been polled").upstream
    }
}
