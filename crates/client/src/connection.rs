//! One socket to one machine, with its buffers.

use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use rightlink_access::{Credentials, Identity, Session, Tickets};
use rightlink_wire::{Framing, Hello, MAX_PEER_FRAME, Request, Response, split_shard};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

use crate::Binding;

const READ_BYTES: usize = 64 * 1024;
/// Reading into less room than this would cost more in system calls than a new buffer does.
const MIN_READ_BYTES: usize = 4 * 1024;

pub struct Connection {
    stream: TcpStream,
    /// With what has been read and is still encrypted.
    tls: Option<Box<(Session, BytesMut)>>,
    /// The name to which the ids of the writes on this connection belong, if they belong to one.
    pub owner_of_ids: Option<String>,
    framing: Framing,
    inbox: BytesMut,
    /// How many bytes have been read from the socket since the last frame was taken.
    read_since_frame: usize,
    outbox: Vec<u8>,
    /// How much of the outbox the socket has taken.
    flushed: usize,
}

/// What the routing client brings to a dial.
pub(crate) struct Redial {
    pub tickets: Tickets,
    pub news: mpsc::UnboundedSender<DialNews>,
}

/// What a dial reports before it ends.
pub(crate) enum DialNews {
    /// It has completed the handshake of TCP, or that of TLS.
    Step,
    /// The machine has queued the handshake.
    Queued,
}

impl Connection {
    /// Connects and exchanges Hellos. Sends no request, so a failure here has changed nothing.
    pub async fn open(address: &str, binding: &Binding, tls: Option<&Credentials>) -> io::Result<Connection> {
        Ok(Connection::greet(address, None, binding, tls, true, None).await?.0)
    }

    /// Does the same for the routing client.
    pub(crate) async fn open_routed(
        address: &str,
        binding: &Binding,
        tls: Option<&Credentials>,
        redial: Redial,
    ) -> io::Result<Connection> {
        Ok(Connection::greet(address, None, binding, tls, true, Some(redial)).await?.0)
    }

    /// For operators' requests, which are in the machines' own format. Also returns what the machine writes and reads.
    pub async fn open_for_admin(
        address: &str,
        socket: Option<SocketAddr>,
        binding: &Binding,
        tls: Option<&Credentials>,
    ) -> io::Result<(Connection, Option<rightlink_wire::Format>)> {
        let (connection, hello) = Connection::greet(address, socket, binding, tls, false, None).await?;
        hello.check_format().map(|()| (connection, hello.format)).map_err(io::Error::other)
    }

    async fn greet(
        address: &str,
        socket: Option<SocketAddr>,
        binding: &Binding,
        tls: Option<&Credentials>,
        wants_progress: bool,
        redial: Option<Redial>,
    ) -> io::Result<(Connection, Hello)> {
        let (address, shard) = split_shard(address);
        let stream = match binding.connect_within_process(address) {
            Some(stream) => TcpStream::from_std(stream?)?,
            None => dial(address, socket).await?,
        };
        let (tickets, listener) = redial.map(|redial| (redial.tickets, redial.news)).unzip();
        let report = |news| _ = listener.as_ref().map(|listener| listener.send(news));
        report(DialNews::Step);
        let (session, identity) =
            tls.map(|tls| tls.dial_with_identity(address, tickets.as_ref())).transpose()?.unzip();
        let mut connection = Connection {
            stream,
            tls: session.map(|session| Box::new((session, BytesMut::new()))),
            owner_of_ids: identity.as_ref().and_then(Identity::owner_of_ids).map(String::from),
            framing: Framing::default(),
            inbox: BytesMut::new(),
            read_since_frame: 0,
            outbox: Vec::new(),
            flushed: 0,
        };
        let mut was_queued = false;
        while connection.tls.as_ref().is_some_and(|tls| tls.0.is_handshaking()) {
            std::future::poll_fn(|cx| connection.poll_flush(cx)).await?;
            std::future::poll_fn(|cx| connection.poll_read(cx)).await?;
            if !was_queued && connection.tls.as_ref().is_some_and(|tls| tls.0.was_queued()) {
                was_queued = true;
                report(DialNews::Queued);
            }
        }
        report(DialNews::Step);
        Hello { wants_progress, shard: shard as u32, has_checksums: tls.is_none(), ..binding.greeting() }
            .encode_frame(&mut connection.outbox);
        let hello = Hello::decode(connection.exchange().await?).map_err(io::Error::other)?;
        binding.accept(&hello)?;
        hello.version().map_err(io::Error::other)?;
        connection.framing = hello.framing();
        Ok((connection, hello))
    }

    pub fn session(&self) -> Option<&Session> {
        self.tls.as_deref().map(|(session, _)| session)
    }

    /// Only buffers the request, so that all of a batch leave in one write.
    pub fn queue(&mut self, request: &Request) {
        self.framing.write(&mut self.outbox, |out| request.encode_frame(out));
    }

    /// For a connection with nothing else in flight.
    pub async fn call(&mut self, request: &Request) -> io::Result<Response> {
        self.queue(request);
        loop {
            let response = Response::decode(self.exchange().await?).map_err(io::Error::other)?;
            if !response.is_progress() {
                return Ok(response);
            }
        }
    }

    async fn exchange(&mut self) -> io::Result<Bytes> {
        std::future::poll_fn(|cx| self.poll_flush(cx)).await?;
        std::future::poll_fn(|cx| self.poll_frame(cx)).await
    }

    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some((session, _)) = self.tls.as_deref_mut() {
            session.seal(&mut self.outbox)?;
        }
        while self.flushed < self.outbox.len() {
            // A socket that never quite catches up must not make the outbox grow for ever.
            if self.flushed > self.outbox.len() / 2 {
                self.drop_flushed();
            }
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.outbox[self.flushed..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.flushed += written,
            }
        }
        self.drop_flushed();
        Poll::Ready(Ok(()))
    }

    fn drop_flushed(&mut self) {
        if let Some((session, _)) = self.tls.as_deref_mut() {
            session.note_sent(self.flushed);
        }
        self.outbox.drain(..std::mem::take(&mut self.flushed));
    }

    pub fn poll_response(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Response>> {
        Poll::Ready(Response::decode(ready!(self.poll_frame(cx))?).map_err(io::Error::other))
    }

    /// Returns how many bytes have been read since this was last called, or a response was last complete.
    pub fn take_progress(&mut self) -> usize {
        std::mem::take(&mut self.read_since_frame)
    }

    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(payload) =
                self.framing.split(&mut self.inbox, MAX_PEER_FRAME).map_err(io::Error::other)?
            {
                self.read_since_frame = 0;
                return Poll::Ready(Ok(payload));
            }
            ready!(self.poll_read(cx))?;
        }
    }

    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let buffer = self.tls.as_deref_mut().map_or(&mut self.inbox, |(_, encrypted)| encrypted);
        if buffer.capacity() - buffer.len() < MIN_READ_BYTES {
            buffer.reserve(READ_BYTES);
        }
        match ready!(pin!(self.stream.read_buf(buffer)).poll(cx))? {
            0 => return Poll::Ready(Err(io::Error::other("it closed the connection"))),
            bytes => self.read_since_frame += bytes,
        }
        if let Some((session, encrypted)) = self.tls.as_deref_mut() {
            session.open(encrypted, &mut self.inbox)?;
            encrypted.clear();
        }
        Poll::Ready(Ok(()))
    }
}

/// Connects to `socket`, or else to wherever the address leads.
async fn dial(address: &str, socket: Option<SocketAddr>) -> io::Result<TcpStream> {
    let socket = match socket {
        Some(socket) => socket,
        None => {
            let (sender, found) = oneshot::channel();
            rightlink_resolver::resolve_then(address, move |socket| _ = sender.send(socket));
            found.await.map_err(io::Error::other)??
        }
    };
    let stream = TcpStream::connect(socket).await?;
    stream.set_nodelay(true).map(|()| stream)
}
