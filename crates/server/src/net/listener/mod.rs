//! The listener: takes connections, and sees each through its handshake and its greeting.
//!
//! It has a thread of its own, so that 9,000 clients reconnecting at once delay nobody who is connected. That
//! thread never waits for one caller, and leaves the arithmetic of TLS to others.

mod budget;
mod call_back;
mod handshakes;
mod in_process;
mod lobby;
mod quota;
mod reception;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::mem;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rightlink_access::{Guard, Session};
use rightlink_protocol::ClusterId;
use rightlink_wire::Hello;
use socket2::{Domain, Socket, TcpKeepalive, Type};

pub use self::budget::{Budget, UNIT_BYTES};
use self::handshakes::{Handshake, Handshakes, Progress};
pub use self::in_process::InProcess;
use self::lobby::Lobby;
#[cfg(test)]
pub use self::quota::Quota;
pub use self::quota::{Charge, Party, Share};
use self::reception::{Reception, refuse_within};
pub use self::reception::{Rooms, refuse};
use crate::net::stream::{Input, Stream};
use crate::net::web;
use crate::runtime::mailbox::{EventLoop, Worker};

const LISTENER: Token = Token(0);
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_HELLO_BYTES: usize = 4096;
/// Enough for the longest greeting, at the start of the longest record of TLS.
const MAX_HELLO_READS: usize = 8;
const ACCEPTS_PER_TURN: usize = 64;
const GUARD_RETRY: Duration = Duration::from_millis(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// How long a client may be gone without a word, or leave its replies unread, before it is dropped.
const CLIENT_PATIENCE: Duration = Duration::from_secs(120);

/// Accepted sockets inherit these options, which saves system calls on each.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(CLIENT_PATIENCE / 2))?;
    socket.set_tcp_user_timeout(Some(CLIENT_PATIENCE))?;
    socket.bind(&address.into())?;
    // The kernel lowers this to the most that it allows.
    socket.listen(i32::MAX)?;
    Ok(TcpListener::from_std(socket.into()))
}

pub struct Door {
    listener: TcpListener,
    registry: Registry,
    lobby: Lobby<Stranger>,
    /// Only with TLS.
    handshakes: Option<Handshakes>,
    /// Those who wait for the guard to open.
    early: Vec<Token>,
    /// Those who have asked for a handshake in this turn.
    newcomers: Vec<Token>,
    reception: Reception,
    last_token: Token,
    accept_at: Option<Instant>,
}

enum Stranger {
    /// Its first byte or its greeting is still to come.
    Awaited(Stream),
    Shaking(Handshake),
    Early(Handshake),
    /// Its handshake is with another thread. If more arrives meanwhile, no later event will say so.
    Away {
        has_more: bool,
    },
}

impl Door {
    /// `tls` is the guard, and how many threads are to shake hands.
    pub fn open(
        mut listener: TcpListener,
        cluster: Arc<OnceLock<ClusterId>>,
        tls: Option<(&Arc<Guard>, usize)>,
        rooms: Rooms,
    ) -> io::Result<Worker> {
        let events = EventLoop::new()?;
        let registry = events.registry()?;
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        let handshakes = tls.map(|(guard, threads)| Handshakes::start(guard, threads, events.mailbox()));
        let mut door = Door {
            listener,
            registry,
            lobby: Lobby::new(),
            handshakes: handshakes.transpose()?,
            early: Vec::new(),
            newcomers: Vec::new(),
            reception: Reception::new(
                cluster,
                tls.map(|(guard, _)| guard),
                rooms,
                InProcess(events.mailbox()),
            ),
            last_token: LISTENER,
            accept_at: None,
        };
        events.spawn("door".to_owned(), move |events| door.turn(events))
    }

    fn turn(&mut self, events: &mut EventLoop) {
        let ask_guard_at = (!self.early.is_empty()).then(|| Instant::now() + GUARD_RETRY);
        let first_deadline = self.lobby.oldest().map(|(_, deadline)| deadline);
        let due = [self.accept_at, first_deadline, ask_guard_at].into_iter().flatten().min();
        for event in events.wait(due.map(|due| due.saturating_duration_since(Instant::now()))) {
            if event.token() == LISTENER {
                self.accept_at.get_or_insert_with(Instant::now);
            } else {
                self.handle_event(event);
            }
        }
        for (token, progress) in self.handshakes.as_mut().map(Handshakes::collect).unwrap_or_default() {
            self.handle_progress(token, progress);
        }
        self.begin_handshakes();

        let now = Instant::now();
        for socket in self.reception.in_process.accept_all() {
            self.take_in(now, TcpStream::from_std(socket), Ipv4Addr::LOCALHOST.into());
        }
        if self.accept_at.is_some_and(|at| at <= now) {
            self.accept_at = self.accept(now);
        }
        while let Some((token, _)) = self.lobby.oldest().filter(|&(_, deadline)| deadline <= now) {
            self.turn_out(token, format!("no greeting came within {HELLO_TIMEOUT:?}"));
        }
    }

    /// Returns when to go on, or `None` if nobody is left waiting.
    fn accept(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..ACCEPTS_PER_TURN {
            match self.listener.accept() {
                Ok((socket, from)) => self.take_in(now, socket, from.ip()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Out of files or memory. The connection keeps its place in the kernel's queue.
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    self.make_room();
                    return Some(now + ACCEPT_RETRY);
                }
            }
        }
        Some(now)
    }

    fn take_in(&mut self, now: Instant, socket: TcpStream, from: IpAddr) {
        let mut stream = Stream::new(socket);
        self.last_token.0 += 1;
        if stream.watch(&self.registry, self.last_token).is_ok() {
            let (source, deadline) = (lobby::source_of(from), now + HELLO_TIMEOUT);
            self.lobby.insert(self.last_token, source, deadline, Stranger::Awaited(stream));
        }
        // Turning the newcomer away instead would let whoever came first and said nothing keep all out.
        if !self.reception.quota.has_room_for_strangers(self.lobby.len()) {
            self.make_room();
        }
    }

    fn make_room(&mut self) {
        if let Some(token) = self.lobby.least_welcome() {
            self.turn_out(token, "too many connections from your address have yet to greet".to_owned());
        }
    }

    fn turn_out(&mut self, token: Token, reason: String) {
        // A caller that is about to begin its handshake would conclude from plain words that this machine has no TLS.
        if let Some((Stranger::Awaited(stream), _)) = self.lobby.remove(token)
            && (self.handshakes.is_none() || stream.pass().is_some())
        {
            refuse(stream, reason);
        }
    }

    fn handle_event(&mut self, event: &Event) {
        let token = event.token();
        match self.lobby.get_mut(token) {
            Some(Stranger::Awaited(stream)) => {
                stream.handle_event(event);
                self.listen_to(token);
            }
            // It has given up, so its handshake would be work for nothing.
            Some(Stranger::Shaking(_)) if event.is_read_closed() => drop(self.lobby.remove(token)),
            Some(Stranger::Shaking(_)) if event.is_readable() => self.lobby.line_up(token),
            Some(Stranger::Away { has_more }) => *has_more |= event.is_readable(),
            Some(Stranger::Shaking(_) | Stranger::Early(_)) | None => {}
        }
    }

    fn listen_to(&mut self, token: Token) {
        let Some(stranger) = self.lobby.get_mut(token) else { return };
        let Stranger::Awaited(stream) = stranger else { return };
        let first_byte = stream.peek();
        if first_byte == Some(Session::OPENING) && self.handshakes.is_some() {
            if let Stranger::Awaited(stream) = stranger.leave() {
                *stranger = Stranger::Shaking(Handshake::new(stream.into_socket()));
            }
            self.newcomers.push(token);
            return self.lobby.line_up(token);
        }
        let is_web = self.reception.serves_web() && first_byte.is_some_and(web::is_web);
        let greeting = if is_web { None } else { read_hello(stream).transpose() };
        if (is_web || greeting.is_some())
            && let Some((Stranger::Awaited(mut stream), source)) = self.lobby.remove(token)
            && stream.unwatch(&self.registry).is_ok()
        {
            match greeting {
                Some(Ok(hello)) => self.reception.admit(stream, source, hello),
                Some(Err(reason)) => refuse(stream, reason),
                None => self.reception.admit_to_web(stream.into_socket(), source, None),
            }
        }
    }

    fn begin_handshakes(&mut self) {
        let is_open = self.handshakes.as_ref().is_some_and(|handshakes| handshakes.guard.is_open());
        if is_open {
            self.early.drain(..).for_each(|token| self.lobby.line_up(token));
        }
        while let Some(handshakes) = self.handshakes.as_mut().filter(|handshakes| handshakes.has_room())
            && let Some(token) = self.lobby.next_in_line(Instant::now())
        {
            if let Some(Stranger::Shaking(handshake) | Stranger::Early(handshake)) =
                self.lobby.get_mut(token).map(Stranger::leave)
            {
                handshakes.submit(token, handshake);
            }
        }
        // A machine that lets no client in yet is not worth waiting for.
        for token in self.newcomers.drain(..).filter(|_| is_open) {
            if let Some(Stranger::Shaking(handshake)) = self.lobby.get_mut(token) {
                handshake.say_queued();
            }
        }
    }

    fn handle_progress(&mut self, token: Token, progress: io::Result<Progress>) {
        // It may have been turned out meanwhile.
        let Some(stranger) = self.lobby.get_mut(token) else { return };
        match progress {
            Ok(Progress::Unfinished(handshake)) => {
                if let Stranger::Away { has_more: true } =
                    mem::replace(stranger, Stranger::Shaking(handshake))
                {
                    self.lobby.line_up(token);
                }
            }
            Ok(Progress::Early(handshake)) => {
                *stranger = Stranger::Early(handshake);
                self.early.push(token);
            }
            Ok(Progress::Finished(socket, session, Ok(pass))) if session.is_native() => {
                *stranger = Stranger::Awaited(Stream::secure(socket, *session, pass));
                self.listen_to(token);
            }
            Ok(Progress::Finished(socket, session, Ok(pass))) => {
                if let Some((_, source)) = self.lobby.remove(token)
                    && self.registry.deregister(&mut SourceFd(&socket.as_raw_fd())).is_ok()
                {
                    self.reception.admit_to_web(socket, source, Some((*session, pass)));
                }
            }
            Ok(Progress::Finished(socket, session, Err(denied))) => {
                self.lobby.remove(token);
                denied.log(socket.peer_addr().ok().map(|address| address.ip()));
                refuse_within(*session, socket, denied.0);
            }
            Err(error) => {
                let source = self.lobby.remove(token).map(|(_, source)| source);
                tracing::debug!(?source, %error, "a handshake failed");
            }
        }
    }
}

impl Stranger {
    fn leave(&mut self) -> Stranger {
        mem::replace(self, Stranger::Away { has_more: false })
    }
}

/// Whatever follows the greeting stays in the stream.
fn read_hello(stream: &mut Stream) -> Result<Option<Hello>, String> {
    let garbage = |error| format!("a connection must open with a greeting: {error}");
    let mut scratch = [0; MAX_HELLO_BYTES];
    for reads in 0.. {
        if !stream.is_readable() {
            break;
        }
        // Only a read that fills `scratch` is followed by another. TLS can carry any number of bytes that say nothing.
        if reads == MAX_HELLO_READS {
            return Err("too much came before the greeting".to_owned());
        }
        if stream.fill(&mut scratch).map_err(|error| error.to_string())? == Input::Ended {
            return Err("the connection ended before its greeting did".to_owned());
        }
        if let Some(frame) = stream.next_frame(MAX_HELLO_BYTES).map_err(garbage)? {
            return Hello::decode(frame).map(Some).map_err(garbage);
        }
    }
    Ok(None)
}
