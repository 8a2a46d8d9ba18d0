//! The listener: takes connections, reads their greetings, and passes each to the thread that will serve it.
//!
//! It has a thread of its own, so that 9,000 clients reconnecting at once delay nobody who is connected.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rightlink_protocol::ClusterId;
use rightlink_wire::{Hello, Versions};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, TcpKeepalive, Type};

use crate::mailbox::{EventLoop, Mailbox, Worker};
use crate::notice::{Caller, Notice};
use crate::stream::{Input, Stream};
use crate::web::{self, Web};

const LISTENER: Token = Token(0);
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_HELLO_BYTES: usize = 4096;
const ACCEPTS_PER_TURN: usize = 64;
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

/// Where greeted connections go.
pub struct Rooms {
    pub clients: Vec<Mailbox<Stream>>,
    pub driver: Mailbox<Notice>,
    pub web: Option<Web>,
}

pub struct Door {
    listener: TcpListener,
    registry: Registry,
    cluster: Arc<OnceLock<ClusterId>>,
    rooms: Rooms,
    next_room: usize,
    /// Connections that have not greeted us yet, and their deadlines. Tokens ascend, so the first is oldest.
    strangers: BTreeMap<Token, (Stream, Instant)>,
    last_token: Token,
    accept_at: Option<Instant>,
    files: FileBudget,
}

impl Door {
    pub fn open(
        mut listener: TcpListener,
        cluster: Arc<OnceLock<ClusterId>>,
        rooms: Rooms,
    ) -> io::Result<Worker> {
        let events = EventLoop::new()?;
        let registry = events.registry()?;
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        let mut door = Door {
            listener,
            registry,
            cluster,
            rooms,
            next_room: 0,
            strangers: BTreeMap::new(),
            last_token: LISTENER,
            accept_at: None,
            files: FileBudget::of_this_process(),
        };
        events.spawn("door".to_owned(), move |events| door.turn(events))
    }

    fn turn(&mut self, events: &mut EventLoop) {
        let first_deadline = self.strangers.values().next().map(|&(_, deadline)| deadline);
        let due = self.accept_at.into_iter().chain(first_deadline).min();
        for event in events.wait(due.map(|due| due.saturating_duration_since(Instant::now()))) {
            if event.token() == LISTENER {
                self.accept_at.get_or_insert_with(Instant::now);
            } else if let Some((stream, _)) = self.strangers.get_mut(&event.token()) {
                stream.handle_event(event);
                self.listen_to(event.token());
            }
        }
        let now = Instant::now();
        if self.accept_at.is_some_and(|at| at <= now) {
            self.accept_at = self.accept(now);
        }
        while let Some(oldest) = self.strangers.first_entry().filter(|oldest| oldest.get().1 <= now) {
            refuse(oldest.remove().0, format!("no greeting came within {HELLO_TIMEOUT:?}"));
        }
    }

    /// Returns when to go on, or `None` if nobody is left waiting.
    fn accept(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..ACCEPTS_PER_TURN {
            match self.listener.accept() {
                Ok((socket, _)) if self.files.has_room_for_stranger(&socket) => {
                    let mut stream = Stream::new(socket);
                    self.last_token.0 += 1;
                    if stream.watch(&self.registry, self.last_token).is_ok() {
                        self.strangers.insert(self.last_token, (stream, now + HELLO_TIMEOUT));
                    }
                }
                Ok(_) => self.files.warn_once(),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Out of files or memory. The connection keeps its place in the kernel's queue.
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    self.files.warn_once();
                    return Some(now + ACCEPT_RETRY);
                }
            }
        }
        Some(now)
    }

    fn listen_to(&mut self, token: Token) {
        let Some((stream, _)) = self.strangers.get_mut(&token) else { return };
        if let Some(web) = &self.rooms.web
            && stream.peek().is_some_and(web::is_web)
        {
            let Some((mut stream, _)) = self.strangers.remove(&token) else { return };
            if !self.files.has_room_for_client(stream.socket()) {
                self.files.warn_once();
            } else if stream.unwatch(&self.registry).is_ok() {
                web.serve(stream.into_socket());
            }
            return;
        }
        let Some(greeting) = read_hello(stream).transpose() else { return };
        let Some((mut stream, _)) = self.strangers.remove(&token) else { return };
        match greeting {
            Ok(hello) if stream.unwatch(&self.registry).is_ok() => self.admit(stream, hello),
            Ok(_) => {}
            Err(reason) => refuse(stream, reason),
        }
    }

    fn admit(&mut self, mut stream: Stream, hello: Hello) {
        let versions = match agree(&hello) {
            Ok(versions) => versions,
            Err(reason) => return refuse(stream, reason),
        };
        let ours = self.cluster.get().copied();
        match (hello.peer, hello.cluster.map(ClusterId), ours) {
            (_, Some(theirs), Some(ours)) if theirs != ours => {
                refuse(stream, format!("this machine is in cluster {ours}, not {theirs}"));
            }
            (Some(hello), Some(cluster), _) => {
                self.rooms.driver.post(Notice::Caller(Caller { stream, cluster, hello }));
            }
            (Some(_), None, _) => refuse(stream, "a machine must name its cluster".to_owned()),
            (None, ..) if !self.files.has_room_for_client(stream.socket()) => {
                self.files.warn_once();
                refuse(stream, "this machine has as many clients as it can hold; try another".to_owned());
            }
            (None, ..) => {
                Hello { versions, ..Hello::of_machine(ours.map(|cluster| cluster.0)) }
                    .encode_frame(stream.output());
                if stream.flush().is_ok() {
                    self.next_room = (self.next_room + 1) % self.rooms.clients.len();
                    self.rooms.clients[self.next_room].post(stream);
                }
            }
        }
    }
}

/// The one version of the client protocol that is to be spoken, if the caller can be understood at all.
fn agree(hello: &Hello) -> Result<Versions, String> {
    if hello.peer.is_some() {
        hello.check_format()?;
    }
    hello.version().map(|version| Versions { oldest: version, newest: version })
}

/// Whatever follows the greeting stays in the stream.
fn read_hello(stream: &mut Stream) -> Result<Option<Hello>, String> {
    let garbage = |error| format!("a connection must open with a greeting: {error}");
    let mut scratch = [0; MAX_HELLO_BYTES];
    while stream.is_readable() {
        if stream.fill(&mut scratch).map_err(|error| error.to_string())? == Input::Ended {
            return Err("the connection ended before its greeting did".to_owned());
        }
        if let Some(frame) = stream.next_frame(MAX_HELLO_BYTES).map_err(garbage)? {
            return Hello::decode(frame).map(Some).map_err(garbage);
        }
    }
    Ok(None)
}

/// Answers a greeting with the reason, and closes.
pub fn refuse(mut stream: Stream, reason: String) {
    tracing::debug!(reason, "refused a connection");
    Hello { error: Some(reason), ..Hello::new(None) }.encode_frame(stream.output());
    // The reason is a courtesy, and the other side may be gone.
    let _ = stream.flush();
}

/// Keeps clients from using up the files that the disk and the peers need.
///
/// The kernel always gives out the lowest free descriptor, so it is enough that no client keeps a high one.
struct FileBudget {
    limit: u64,
    reserve: u64,
    warned: bool,
}

impl FileBudget {
    fn of_this_process() -> FileBudget {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        FileBudget { limit, reserve: (limit / 4).min(1024), warned: false }
    }

    fn has_room_for_client(&self, socket: &TcpStream) -> bool {
        (socket.as_raw_fd() as u64) < self.limit - self.reserve
    }

    /// A stranger may turn out to be a peer.
    fn has_room_for_stranger(&self, socket: &TcpStream) -> bool {
        (socket.as_raw_fd() as u64) < self.limit - self.reserve / 2
    }

    fn warn_once(&mut self) {
        if !std::mem::replace(&mut self.warned, true) {
            tracing::warn!(limit = self.limit, "turning connections away: raise the limit on open files");
        }
    }
}
