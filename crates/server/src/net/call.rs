//! A short, blocking conversation with another machine, held as its client. Only for use off the event loops.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rightlink_access::{Credentials, Guard, Role, Session};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::{ClusterId, codec};
use rightlink_wire::{Framing, Hello, MAX_PEER_FRAME, Op, Outcome, Request, Response};

use crate::net::stream::Stream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Call {
    socket: TcpStream,
    session: Option<Session>,
    framing: Framing,
    input: BytesMut,
    /// The cluster that the other machine is in, if any.
    pub cluster: Option<ClusterId>,
    pub format: Option<rightlink_wire::Format>,
}

impl Call {
    pub fn open(address: &str, tls: Option<&Credentials>) -> io::Result<Call> {
        Call::open_with(address, tls, &Hello::new(None))
    }

    pub fn open_with(address: &str, tls: Option<&Credentials>, greeting: &Hello) -> io::Result<Call> {
        Call::open_at(address, rightlink_resolver::resolve(address)?, tls, greeting)
    }

    /// Calls one particular IP address of those that `address` stands for.
    pub fn open_at(
        address: &str,
        at: SocketAddr,
        tls: Option<&Credentials>,
        greeting: &Hello,
    ) -> io::Result<Call> {
        Call::open_in_steps(address, at, tls, greeting, || {})
    }

    /// Does the same, and calls `report_step` after the handshake of TCP and after that of TLS.
    pub fn open_in_steps(
        address: &str,
        at: SocketAddr,
        tls: Option<&Credentials>,
        greeting: &Hello,
        report_step: impl Fn(),
    ) -> io::Result<Call> {
        let mut socket = TcpStream::connect_timeout(&at, CONNECT_TIMEOUT)?;
        report_step();
        socket.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        socket.set_write_timeout(Some(ANSWER_TIMEOUT))?;
        let mut session = tls.map(|tls| tls.dial(address)).transpose()?;
        if let Some(session) = &mut session
            && !session.shake_hands(&mut socket)?
        {
            return Err(ErrorKind::TimedOut.into());
        }
        report_step();
        let greeting = Hello { has_checksums: tls.is_none(), ..greeting.clone() };
        let mut call = Call {
            socket,
            session,
            framing: Framing::default(),
            input: BytesMut::new(),
            cluster: None,
            format: None,
        };
        let answer = call.exchange(|out| greeting.encode_frame(out))?;
        let hello = Hello::decode(answer).map_err(io::Error::other)?;
        (call.cluster, call.format) = (hello.cluster.map(ClusterId), hello.format);
        hello.error.clone().map_or_else(|| hello.check_format(), Err).map_err(io::Error::other)?;
        call.framing = hello.framing();
        Ok(call)
    }

    pub fn ask(&mut self, request: &AdminRequest) -> io::Result<AdminReply> {
        let request = Request::new(1, Op::Admin(codec::encode(request).into()));
        let answer = self.exchange(|out| request.encode_frame(out))?;
        match Response::decode(answer).map_err(io::Error::other)?.outcome {
            Outcome::Admin(reply) => codec::decode(&reply).map_err(io::Error::other),
            Outcome::Failed(failure) => Err(io::Error::other(failure.message)),
            _ => Err(io::Error::other("the answer does not fit the question")),
        }
    }

    /// Fails if the other side's certificate is revoked or is not a machine's. A proxy's passes the handshake too.
    pub fn require_machine(&self, guard: Option<&Guard>) -> io::Result<()> {
        let Some((session, guard)) = self.session.as_ref().zip(guard) else { return Ok(()) };
        let pass = guard.issue_pass(session).map_err(io::Error::other)?;
        let is_machine = pass.is_some_and(|pass| pass.identity().role == Role::Machine);
        is_machine.then_some(()).ok_or_else(|| io::Error::other("its certificate is not a machine's"))
    }

    /// Returns the name in the other side's certificate, if there is TLS to tell. Fails if that name is revoked.
    pub fn name(&self, guard: &Guard) -> io::Result<Option<String>> {
        let Some(session) = &self.session else { return Ok(None) };
        Ok(guard.issue_pass(session).map_err(io::Error::other)?.map(|pass| pass.identity().name.clone()))
    }

    /// Turns the call into a connection that an event loop can serve. With TLS, `guard` judges the other side.
    pub fn into_stream(self, guard: Option<&Guard>) -> io::Result<Stream> {
        self.socket.set_nodelay(true)?;
        self.socket.set_nonblocking(true)?;
        let socket = mio::net::TcpStream::from_std(self.socket);
        let Some((session, guard)) = self.session.zip(guard) else {
            let mut stream = Stream::new(socket);
            stream.framing = self.framing;
            return Ok(stream);
        };
        let pass = guard.issue_pass(&session).map_err(io::Error::other)?;
        Ok(Stream::secure(socket, session, pass.expect("only a caller is kept waiting")))
    }

    fn exchange(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> io::Result<Bytes> {
        let mut out = Vec::new();
        self.framing.write(&mut out, encode);
        if let Some(session) = &mut self.session {
            session.seal(&mut out)?;
            session.note_sent(out.len());
        }
        self.socket.write_all(&out)?;
        let mut chunk = [0; 4096];
        loop {
            if let Some(frame) =
                self.framing.split(&mut self.input, MAX_PEER_FRAME).map_err(io::Error::other)?
            {
                return Ok(frame);
            }
            match (self.socket.read(&mut chunk)?, &mut self.session) {
                (0, _) => return Err(ErrorKind::UnexpectedEof.into()),
                (len, Some(session)) => session.open(&chunk[..len], &mut self.input)?,
                (len, None) => self.input.extend_from_slice(&chunk[..len]),
            }
        }
    }
}
