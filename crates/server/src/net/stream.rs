//! A connection as frames in and bytes out. No other part of an event loop reads or writes a socket.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rightlink_access::{Pass, Session};
use rightlink_wire::{Framing, WireError};

use crate::net::listener::{Budget, Share};

const MIN_OUTPUT_BYTES: usize = 256;
const MAX_OUTPUT_GUESS_BYTES: usize = 256 * 1024;

/// While idle it holds no buffers, so that thousands of connections share the few that are in the cache.
pub struct Stream {
    transport: Transport,
    pub framing: Framing,
    /// Only a client has one.
    share: Option<Share>,
    input: BytesMut,
    /// How many bytes have been read from the socket since the last frame was taken.
    read_since_frame: usize,
    /// The most that `input` has held since it was allocated. Taking frames from it frees none of that.
    input_peak: usize,
    output: Vec<u8>,
    /// How much of `output` the kernel has taken.
    sent: usize,
    /// The size of the last output. The next gets twice that room, since to outgrow it costs a copy.
    last_output_bytes: usize,
    // Readiness is reported only when it changes, so it has to be remembered.
    readable: bool,
    writable: bool,
    hung_up: bool,
}

enum Transport {
    Plain(TcpStream),
    Secure(Box<Secure>),
}

struct Secure {
    /// Shared with the pass, which shuts it down from another thread if it becomes void.
    socket: Arc<TcpStream>,
    session: Session,
    pass: Arc<Pass>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    Open,
    /// The other side will send no more.
    Ended,
}

impl Stream {
    pub fn new(socket: TcpStream) -> Stream {
        Stream::over(Transport::Plain(socket))
    }

    /// For a session whose handshake is over.
    pub fn secure(socket: TcpStream, mut session: Session, pass: Arc<Pass>) -> Stream {
        let socket = Arc::new(socket);
        let shared = Arc::downgrade(&socket);
        pass.when_void(move || drop(shared.upgrade().map(|socket| socket.shutdown(Shutdown::Both))));
        // More may have come with the end of the handshake, or since.
        let mut input = BytesMut::new();
        session.take_opened(&mut input);
        Stream {
            input,
            readable: true,
            ..Stream::over(Transport::Secure(Box::new(Secure { socket, session, pass })))
        }
    }

    fn over(transport: Transport) -> Stream {
        Stream {
            transport,
            framing: Framing::default(),
            share: None,
            input: BytesMut::new(),
            read_since_frame: 0,
            input_peak: 0,
            output: Vec::new(),
            sent: 0,
            last_output_bytes: 0,
            readable: false,
            writable: true,
            hung_up: false,
        }
    }

    /// For options and addresses.
    pub fn socket(&self) -> &TcpStream {
        match &self.transport {
            Transport::Plain(socket) => socket,
            Transport::Secure(secure) => &secure.socket,
        }
    }

    /// Who is at the other end, if there is TLS to tell.
    pub fn pass(&self) -> Option<&Pass> {
        match &self.transport {
            Transport::Plain(_) => None,
            Transport::Secure(secure) => Some(&secure.pass),
        }
    }

    pub fn share(&self) -> Option<&Share> {
        self.share.as_ref()
    }

    /// Whether the party may take more of this budget. Another machine is no party, and always may.
    pub fn has_room_in(&self, budget: Budget) -> bool {
        self.share.as_ref().is_none_or(|share| share.holding.has_room(budget))
    }

    /// Counts the unsent replies against the machine's budgets, with the `forecast_bytes` that are still to come.
    pub fn count_replies(&mut self, forecast_bytes: usize) {
        let Some(share) = &mut self.share else { return };
        // The spare part of a buffer matters only if the buffer has to stay.
        let held = if self.writable { self.output.len() } else { self.output.capacity() };
        share.holding.set(Budget::UnsentReplies, held);
        share.holding.set(Budget::ExpectedReplies, held + forecast_bytes);
    }

    pub fn charge_to(&mut self, share: Share) {
        self.share = Some(share);
    }

    /// For a connection whose first byte shows that it does not speak in plain frames.
    pub fn into_socket(self) -> TcpStream {
        let Transport::Plain(socket) = self.transport else {
            unreachable!("only a plain stream is peeked at")
        };
        socket
    }

    /// The first byte to arrive, which stays in the socket. Of use only until a frame has been taken.
    pub fn peek(&self) -> Option<u8> {
        let Transport::Plain(socket) = &self.transport else { return None };
        let mut first = [0];
        let has_come = self.readable && self.input.is_empty() && socket.peek(&mut first).ok() == Some(1);
        has_come.then_some(first[0])
    }

    pub fn watch(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(
            &mut SourceFd(&self.socket().as_raw_fd()),
            token,
            Interest::READABLE | Interest::WRITABLE,
        )
    }

    /// Needed only before it moves to another thread. Dropping it is enough to close it.
    pub fn unwatch(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.socket().as_raw_fd()))
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || self.hung_up;
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Makes at most one system call. `scratch` belongs to the thread, and holds nothing afterwards.
    pub fn fill(&mut self, scratch: &mut [u8]) -> io::Result<Input> {
        if !self.readable {
            return Ok(Input::Open);
        }
        match self.socket().read(scratch) {
            Ok(0) => return Ok(Input::Ended),
            Ok(len) => {
                self.read_since_frame += len;
                match &mut self.transport {
                    Transport::Plain(_) => self.input.extend_from_slice(&scratch[..len]),
                    Transport::Secure(secure) => {
                        secure.pass.check().map_err(io::Error::other)?;
                        secure.session.open(&scratch[..len], &mut self.input)?;
                    }
                }
                // A short read emptied the socket, which saves a second call to hear "would block". But
                // an end of file that came with these bytes will not be announced again.
                self.readable = len == scratch.len() || self.hung_up;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        self.settle_share().map(|()| Input::Open)
    }

    pub fn next_frame(&mut self, max_len: usize) -> Result<Option<Bytes>, WireError> {
        self.input_peak = self.input_peak.max(self.input.len());
        let frame = self.framing.split(&mut self.input, max_len)?;
        self.note_taken(frame.as_ref().map(Bytes::len));
        Ok(frame)
    }

    /// Returns the next frame's payload where it lies, if it is whole, sound and short enough, and what to [`Stream::pass_frame`].
    #[inline]
    pub fn peek_frame(&self, max_len: usize) -> Option<(&[u8], usize)> {
        self.framing.peek(&self.input, max_len)
    }

    #[inline]
    pub fn pass_frame(&mut self, len: usize) {
        self.input_peak = self.input_peak.max(self.input.len());
        self.input.advance(len);
        self.note_taken(Some(len));
    }

    #[inline]
    fn note_taken(&mut self, frame_bytes: Option<usize>) {
        if frame_bytes.is_some() {
            self.read_since_frame = 0;
        }
        // The beginning of the next frame moves out, or one byte would keep the whole buffer of the last.
        // It does so at once if that is cheap, since a client may be held back before its next frame is looked for.
        let is_rest_small = frame_bytes.is_none_or(|bytes| self.input.len() <= bytes);
        if self.input.len() < self.input_peak && is_rest_small {
            self.keep_input_from(0);
        }
    }

    /// What has been read and not yet taken.
    pub fn input(&self) -> &[u8] {
        &self.input
    }

    /// Drops at most so many bytes of the input, and returns how many that were.
    pub fn discard_input(&mut self, most_bytes: usize) -> usize {
        let bytes = most_bytes.min(self.input.len());
        self.keep_input_from(bytes);
        bytes
    }

    /// Moves the rest of the input to a buffer of its own size.
    fn keep_input_from(&mut self, start: usize) {
        self.input = BytesMut::from(&self.input[start..]);
        self.input_peak = self.input.len();
        // Only a charge that has grown can fail, and the next read or write finds that too.
        let _ = self.settle_share();
    }

    /// Returns how many bytes have been read since this was last called, or a frame was last taken.
    pub fn take_progress(&mut self) -> usize {
        std::mem::take(&mut self.read_since_frame)
    }

    /// Queues the one frame that `encode_frame` appends.
    pub fn send(&mut self, encode_frame: impl FnOnce(&mut Vec<u8>)) {
        self.framing.write(self.output(), encode_frame);
    }

    /// Where to append frames.
    pub fn output(&mut self) -> &mut Vec<u8> {
        if self.output.capacity() == 0 {
            self.output.reserve((2 * self.last_output_bytes).clamp(MIN_OUTPUT_BYTES, MAX_OUTPUT_GUESS_BYTES));
        }
        &mut self.output
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.len() - self.sent
    }

    /// Writes as much as the kernel takes. If any is left, an event will say when to try again.
    pub fn flush(&mut self) -> io::Result<()> {
        if let Transport::Secure(secure) = &mut self.transport {
            secure.session.seal(&mut self.output)?;
        }
        while self.writable && self.unsent_bytes() > 0 {
            match self.socket().write(&self.output[self.sent..]) {
                Ok(len) => self.sent += len,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        let before = self.output.len();
        if self.sent > 0 && self.unsent_bytes() == 0 {
            self.last_output_bytes = mem::take(&mut self.sent);
            self.output = Vec::new();
        } else if self.sent > self.unsent_bytes() {
            // Only now, so that no more bytes are ever moved than were sent.
            self.output = self.output[mem::take(&mut self.sent)..].to_vec();
        } else if self.share.is_some() && self.output.capacity() > 2 * self.output.len() {
            // The guess at its size was too high, and the client may never read it.
            self.output.shrink_to_fit();
        }
        if let Transport::Secure(secure) = &mut self.transport {
            secure.session.note_sent(before - self.output.len());
        }
        self.settle_share()
    }

    fn settle_share(&mut self) -> io::Result<()> {
        let Some(share) = &mut self.share else { return Ok(()) };
        share.holding.set(Budget::Input, self.input.capacity().max(self.input_peak));
        share.note_buffered(self.input.len().max(self.input_peak) + self.output.len())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn the_first_byte_of_a_frame_does_not_keep_the_buffer_of_the_last() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = Stream::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let mut arrived = Vec::new();
        rightlink_wire::frame::write(&mut arrived, |out| out.resize(1 << 20, 0));
        arrived.push(0);
        stream.input.extend_from_slice(&arrived);
        let large = stream.next_frame(1 << 20).unwrap().unwrap();
        assert_eq!(stream.next_frame(1 << 20).unwrap(), None);
        assert!(large.is_unique() && stream.input[..] == [0]);
    }
}
