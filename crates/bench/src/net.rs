//! Thousands of framed TCP connections on one thread, at one write and one read for each exchange.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rightlink_access::Session;
use rightlink_wire::{MAX_PEER_FRAME, frame};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use slab::Slab;

use crate::alarm::Alarm;

const ALARM: Token = Token(usize::MAX);
pub(crate) const EVENTS_AT_ONCE: usize = 256;
const READ_BYTES: usize = 128 * 1024;
/// A peer that leaves this much unread has stopped reading.
const MAX_UNSENT_BYTES: usize = 512 << 20;
/// Left for everything that is not one of our connections.
const SPARE_FILES: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketId(usize);

pub enum Event {
    Frame(Bytes),
    /// The other side has queued the handshake.
    Queued,
    /// The socket is of no more use, and its owner must close it. This may be said more than once.
    Closed(io::Error),
}

/// `T` is whatever tells the owner which connection an event is from.
pub struct Sockets<T> {
    poll: Poll,
    ready: Events,
    alarm: Alarm,
    sockets: Slab<Socket<T>>,
    unflushed: Vec<SocketId>,
    /// All sockets read through the same two buffers, which therefore stay in the processor's cache.
    scratch: Box<[u8]>,
    inbox: BytesMut,
}

struct Socket<T> {
    stream: TcpStream,
    tls: Option<Box<Session>>,
    owner: T,
    unsent: Vec<u8>,
    partial_frame: Vec<u8>,
}

/// Raises the process's limit on open files as far as it may, and says how many connections that allows.
pub fn connection_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is not permitted, we make do with the limit that we have.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files.saturating_sub(SPARE_FILES) as usize)
}

impl<T: Copy> Sockets<T> {
    pub fn new() -> io::Result<Sockets<T>> {
        let poll = Poll::new()?;
        Ok(Sockets {
            alarm: Alarm::new(poll.registry(), ALARM)?,
            poll,
            ready: Events::with_capacity(EVENTS_AT_ONCE),
            sockets: Slab::new(),
            unflushed: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
            inbox: BytesMut::new(),
        })
    }

    pub fn count(&self) -> usize {
        self.sockets.len()
    }

    /// Does not wait for the connection to be made. Frames may be queued at once.
    pub fn connect(&mut self, address: SocketAddr, owner: T) -> io::Result<SocketId> {
        self.adopt(TcpStream::connect(address)?, owner)
    }

    /// For a socket on which nothing has been queued yet. What is queued next waits for the handshake.
    pub fn secure(&mut self, id: SocketId, session: Session) {
        self.sockets[id.0].tls = Some(Box::new(session));
    }

    pub fn adopt(&mut self, mut stream: TcpStream, owner: T) -> io::Result<SocketId> {
        stream.set_nodelay(true)?;
        let id = self.sockets.vacant_key();
        self.poll.registry().register(&mut stream, Token(id), Interest::READABLE | Interest::WRITABLE)?;
        Ok(SocketId(self.sockets.insert(Socket {
            stream,
            tls: None,
            owner,
            unsent: Vec::new(),
            partial_frame: Vec::new(),
        })))
    }

    pub fn close(&mut self, id: SocketId) {
        self.sockets.remove(id.0);
    }

    /// What is appended here goes out at the next [`Sockets::wait`].
    pub fn outbox(&mut self, id: SocketId) -> &mut Vec<u8> {
        let unsent = &mut self.sockets[id.0].unsent;
        if unsent.is_empty() || unsent.len() > MAX_UNSENT_BYTES {
            self.unflushed.push(id);
        }
        unsent
    }

    /// Sends what is queued.
    pub fn send(&mut self, events: &mut Vec<(T, Event)>) {
        for SocketId(id) in self.unflushed.drain(..) {
            let Some(socket) = self.sockets.get_mut(id) else { continue };
            if let Err(error) = socket.flush() {
                events.push((socket.owner, Event::Closed(error)));
            }
        }
    }

    /// Whether the last wait may have left sockets unread on which something had arrived.
    pub fn is_behind(&self) -> bool {
        self.ready.iter().count() == EVENTS_AT_ONCE
    }

    /// Sends what is queued, then waits until something arrives, or until `deadline`.
    pub fn wait(&mut self, deadline: Instant, events: &mut Vec<(T, Event)>) {
        self.send(events);
        let timeout = if events.is_empty() { self.alarm.set(deadline) } else { Some(Duration::ZERO) };
        match self.poll.poll(&mut self.ready, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return,
            outcome => outcome.expect("waiting on our own sockets does not fail"),
        }
        for ready in &self.ready {
            let Some(socket) = self.sockets.get_mut(ready.token().0) else { continue };
            let ending = ready.is_read_closed() || ready.is_error();
            let mut outcome = Ok(());
            if ready.is_readable() || ending {
                outcome = socket.receive(ending, &mut self.scratch, &mut self.inbox, events);
            }
            if let Err(error) = outcome.and_then(|()| socket.flush()) {
                events.push((socket.owner, Event::Closed(error)));
            }
        }
    }
}

impl<T: Copy> Socket<T> {
    fn flush(&mut self) -> io::Result<()> {
        if let Some(session) = &mut self.tls {
            session.seal(&mut self.unsent)?;
        }
        if self.unsent.is_empty() {
            return Ok(());
        }
        // After a short write the kernel's buffer is full, and it will tell us when there is room.
        match self.stream.write(&self.unsent) {
            Ok(written) => {
                self.unsent.drain(..written);
                self.tls.iter_mut().for_each(|session| session.note_sent(written));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        if self.unsent.len() > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the other side has stopped reading"));
        }
        Ok(())
    }

    fn receive(
        &mut self,
        ending: bool,
        scratch: &mut [u8],
        inbox: &mut BytesMut,
        events: &mut Vec<(T, Event)>,
    ) -> io::Result<()> {
        inbox.clear();
        inbox.extend_from_slice(&self.partial_frame);
        loop {
            let read = match self.stream.read(scratch) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed")),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                read => read?,
            };
            match &mut self.tls {
                Some(session) => {
                    let was_queued = session.was_queued();
                    session.open(&scratch[..read], inbox)?;
                    events
                        .extend((session.was_queued() && !was_queued).then_some((self.owner, Event::Queued)));
                }
                None => inbox.extend_from_slice(&scratch[..read]),
            }
            while let Some(frame) = frame::split(inbox, MAX_PEER_FRAME).map_err(io::Error::other)? {
                events.push((self.owner, Event::Frame(frame)));
            }
            // A short read has emptied the socket, so reading again would only cost a system call.
            if read < scratch.len() && !ending {
                break;
            }
        }
        self.partial_frame.clear();
        self.partial_frame.extend_from_slice(inbox);
        Ok(())
    }
}
