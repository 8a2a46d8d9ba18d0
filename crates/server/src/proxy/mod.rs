//! Drives one [`Proxy`] with real sockets. Its clients are served by the same code as a machine's.
//!
//! ```text
//!              ┌──────┐ clients ┌─────────────┐ requests ┌────────────────────┐
//! listener ──► │ door │ ──────► │ I/O threads │ ◄──────► │ the proxy's thread │ ◄──► machines
//!              └──────┘         └─────────────┘  replies └────────────────────┘
//! ```

mod clock;
mod monitor;
#[cfg(test)]
mod tests;
mod upstream;

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use rightlink_access::Credentials;
use rightlink_protocol::proxy::{Effect, Proxy};
use rightlink_protocol::{ClientId, ClusterId, Time};
use rightlink_wire::{Address, Response};

use self::clock::ProxyClock;
pub use self::monitor::{ProxyMonitor, ProxyStatus};
pub use self::upstream::UpstreamCounts;
use self::upstream::{Binding, Upstream};
use crate::identity::waiting;
use crate::net::cert_reloader::Sentry;
use crate::net::clients::{Clients, Incoming, IoThreads, is_bound};
use crate::net::listener::{Door, Rooms};
use crate::net::naming::Naming;
use crate::net::{address, listener};
use crate::runtime::mailbox::{EventLoop, Mailbox, Worker};
use crate::runtime::notice::Notice;
use crate::runtime::pacer::Pacer;
use crate::{ServerError, Stopper, Web};

/// How long a proxy that was told to stop goes on for the requests that are under way.
const DRAIN: Duration = Duration::from_millis(100);

/// How a proxy is started.
#[derive(Clone, Debug)]
pub struct ProxyOptions {
    /// As `host:port`, like the other addresses.
    pub listen: String,
    /// Where clients reach this proxy, if not at `listen`.
    pub advertise: Option<String>,
    /// The first machines to ask. Routes bring the others.
    pub machines: Vec<Address>,
    /// The only cluster that it may serve. Without this, it keeps to the first that a machine names.
    pub cluster: Option<ClusterId>,
    /// Whether `cluster` is only what the machines have said, and not what the operator gave.
    pub is_adopted: bool,
    /// The longest that a request waits for others to the same machine, so that they share a packet.
    pub gather: Duration,
    /// With these, everyone who calls or is called must show a certificate.
    pub tls: Option<Credentials>,
    /// Allows it to listen beyond loopback without TLS.
    pub insecure: bool,
    /// On loopback without TLS, it serves callers that name no cluster.
    pub trial: bool,
    /// Without it, the port serves only the native protocol.
    pub web: Option<Web>,
    /// Where it publishes its figures.
    pub monitor: ProxyMonitor,
}

/// A proxy that has its port.
pub struct ProxyServer {
    // First, so that no connection is accepted while the rest is dropped.
    door: Option<Worker>,
    proxy: Proxy,
    clients: Clients,
    departed: Mailbox<ClientId>,
    upstream: Upstream,
    /// Only with TLS.
    sentry: Option<Sentry>,
    monitor: ProxyMonitor,
    events: EventLoop,
    pacer: Pacer,
    notices: Mailbox<Notice>,
    clock: ProxyClock,
    /// When the next turn must begin even if nothing arrives.
    due: Instant,
    /// Set once the proxy has been told to stop.
    stop_at: Option<Instant>,
    was_ready: bool,
    requests: VecDeque<(ClientId, Incoming)>,
    effects: Vec<Effect>,
}

impl ProxyServer {
    /// Takes the port and starts the threads. Nothing is passed on until [`ProxyServer::serve`] is called.
    pub fn open(mut options: ProxyOptions, io_threads: IoThreads) -> Result<ProxyServer, ServerError> {
        let (listen, own) = address::own(&options.listen, options.advertise.as_deref())?;
        address::check_exposure(listen, &options.listen, options.tls.is_some() || options.insecure)?;
        options.machines.retain(|machine| *machine != own);
        if options.machines.is_empty() {
            return Err(address::bad("--cluster", &own, "it is this proxy's own address"));
        }
        let listener = address::bind(listen, &options.listen)?;
        tracing::info!(event = "running", address = %own, "running as a proxy");
        ProxyServer::start(options, listener, io_threads)
            .map_err(ServerError::while_trying_to("start the proxy's threads"))
    }

    fn start(options: ProxyOptions, listener: TcpListener, io_threads: IoThreads) -> io::Result<ProxyServer> {
        let ProxyOptions { machines, cluster, is_adopted, gather, tls, web, monitor, trial, .. } = options;
        let seed = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).map_err(|error| io::Error::other(error.to_string()))?;
        let naming = Naming::new(listener.local_addr()?, tls.is_some(), trial);
        // Any proxy but a trial has its callers name the cluster, so it passes on a name even if it was given none.
        let is_adopted = (is_adopted || cluster.is_none()) && naming.is_trial();
        let cluster = Arc::new(cluster.map_or_else(OnceLock::new, OnceLock::from));
        let events = EventLoop::new()?;
        let notices = events.mailbox();
        let departed = events.mailbox();
        let clients =
            Clients::reporting_departures(io_threads, &events, monitor.readings(), Some(departed.clone()))?;
        let sentry = tls.map(Sentry::start).transpose()?;
        let guard = sentry.as_ref().map(|sentry| &sentry.guard);
        let binding = Binding { cluster: cluster.clone(), is_adopted };
        let rooms = Rooms {
            format: Default::default(),
            naming,
            clients: clients.exchange().clone(),
            driver: notices.clone(),
            web,
            readings: monitor.readings().clone(),
        };
        let door =
            Door::open(listener, cluster, guard.map(|guard| (guard, io_threads.count().max(1))), rooms)?;
        let epoch = Instant::now();
        Ok(ProxyServer {
            door: Some(door),
            proxy: Proxy::new(seed, &machines).with_secret(secret),
            clients,
            departed,
            upstream: Upstream::new(&events, binding, guard.cloned(), gather)?,
            sentry,
            monitor,
            events,
            pacer: Pacer::new(1),
            notices,
            clock: ProxyClock::new(epoch),
            due: epoch,
            stop_at: None,
            was_ready: false,
            requests: VecDeque::new(),
            effects: Vec::new(),
        })
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.notices.clone())
    }

    /// Runs the proxy on this thread until it is stopped.
    pub fn serve(mut self) {
        while self.stop_at.is_none_or(|at| self.proxy.in_flight() > 0 && Instant::now() < at) {
            self.wait();
            self.turn(Instant::now());
        }
    }

    /// A proxy has no sync or round that a wait would hold up. So when requests gather, answers do too, and one turn takes both.
    fn wait(&mut self) {
        if let Some(remaining) = self.pacer.remaining(Instant::now())
            && !self.upstream.is_busy()
        {
            std::thread::sleep(remaining);
        }
        let due = self.stop_at.map_or(self.due, |at| at.min(self.due));
        let due = if self.upstream.is_busy() { Instant::now() } else { due };
        self.clients.wait(&mut self.events, Some(due));
        self.events.take_ready().for_each(|event| self.upstream.handle_event(event));
    }

    /// Hands the proxy whatever has arrived, and then carries out what it wants done.
    fn turn(&mut self, began: Instant) {
        self.handle_notices(began);
        self.upstream.receive(&mut self.clock, &mut self.proxy);
        // Before the requests are taken, so that none of these clients' is still to come.
        let mut departed = VecDeque::new();
        self.departed.take_all(&mut departed);
        self.clients.receive(&mut self.requests);
        let (time, now) = (self.clock.now(&mut self.proxy), Instant::now());
        let taken = self.requests.len();
        self.pacer.note_read(began, taken, self.clients.connections());
        for (client, request) in self.requests.drain(..) {
            let mut request = request.into_request();
            // With no certificate to show that it is a proxy, a client from elsewhere must not pose as many callers.
            if self.sentry.is_none()
                && client.party_number().is_none_or(|number| number.get() != ClientId::LOCAL_PARTY)
            {
                request.caller = None;
            }
            if is_bound(client) {
                self.proxy.handle_request(time, client, request);
            } else {
                self.clients.reply(client, waiting::greet_again(&request));
            }
        }
        departed.into_iter().for_each(|client| self.proxy.handle_departure(client));

        let proxy_due = now + (self.proxy.poll(time, &mut self.effects) - time);
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Connect(connection, address) => self.upstream.connect(connection, address),
                Effect::Send(connection, request) => self.upstream.send(now, connection, request),
                Effect::Close(connection) => self.upstream.close(connection),
                Effect::Reply(client, response) => self.clients.reply(client, response),
                Effect::Progress(client) => self.clients.reply(client, Response::progress()),
                Effect::Revoked(names) => {
                    if let Some(Sentry { guard, .. }) = &self.sentry {
                        guard.set_revoked(&names);
                        guard.open();
                    }
                }
            }
        }
        self.due = self.upstream.flush(now).map_or(proxy_due, |due| due.min(proxy_due));
        self.clients.flush();
        self.report(time);
        self.clients.follow_load(Instant::now(), taken);
    }

    fn handle_notices(&mut self, now: Instant) {
        let mut notices = VecDeque::new();
        self.notices.take_all(&mut notices);
        for notice in notices {
            match notice {
                Notice::Stop => {
                    self.door = None;
                    self.stop_at.get_or_insert(now + DRAIN);
                }
                Notice::Caller(caller) => {
                    listener::refuse(caller.stream, "this is a proxy, not a machine".to_owned())
                }
                _ => unreachable!("a proxy has no disk and no peers"),
            }
        }
    }

    /// Publishes the proxy's figures, and logs when it begins or ceases to serve.
    fn report(&mut self, time: Time) {
        let is_ready = self.proxy.is_ready(time);
        match (std::mem::replace(&mut self.was_ready, is_ready), is_ready) {
            (false, true) => tracing::info!(event = "serving", "reached the cluster, and is serving"),
            (true, false) => {
                tracing::warn!(event = "cut_off", "cannot reach the cluster, and refuses requests")
            }
            _ => {}
        }
        self.monitor.publish(ProxyStatus {
            is_ready,
            in_flight: self.proxy.in_flight(),
            client_connections: self.clients.connections(),
            upstream: self.upstream.counts(),
        });
    }
}
