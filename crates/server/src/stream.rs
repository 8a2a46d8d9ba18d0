//! A connection as frames in and bytes out. No other part of an event loop reads or writes a socket.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;

use bytes::{Bytes, BytesMut};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rightlink_wire::{WireError, frame};

const MIN_OUTPUT_BYTES: usize = 4 * 1024;
const MAX_OUTPUT_GUESS_BYTES: usize = 256 * 1024;

/// While idle it holds no buffers, so that thousands of connections share the few that are in the cache.
pub struct Stream {
    socket: TcpStream,
    input: BytesMut,
    output: Vec<u8>,
    /// How much of `output` the kernel has taken.
    sent: usize,
    /// The size of the last output, as a guess at the next.
    last_output_bytes: usize,
    // Readiness is reported only when it changes, so it has to be remembered.
    readable: bool,
    writable: bool,
    hung_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    Open,
    /// The other side will send no more.
    Ended,
}

impl Stream {
    pub fn new(socket: TcpStream) -> Stream {
        Stream {
            socket,
            input: BytesMut::new(),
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
        &self.socket
    }

    /// For a connection that turns out not to speak in frames.
    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    /// The first byte to arrive, which stays in the socket. Of use only until a frame has been taken.
    pub fn peek(&self) -> Option<u8> {
        let mut first = [0];
        let has_come = self.readable && self.input.is_empty() && self.socket.peek(&mut first).ok() == Some(1);
        has_come.then_some(first[0])
    }

    pub fn watch(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Needed only before it moves to another thread. Dropping it is enough to close it.
    pub fn unwatch(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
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
        match self.socket.read(scratch) {
            Ok(0) => return Ok(Input::Ended),
            Ok(len) => {
                self.input.extend_from_slice(&scratch[..len]);
                // A short read emptied the socket, which saves a second call to hear "would block". But
                // an end of file that came with these bytes will not be announced again.
                self.readable = len == scratch.len() || self.hung_up;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(Input::Open)
    }

    pub fn next_frame(&mut self, max_len: usize) -> Result<Option<Bytes>, WireError> {
        let frame = frame::split(&mut self.input, max_len)?;
        if frame.is_some() && self.input.is_empty() {
            self.input = BytesMut::new();
        }
        Ok(frame)
    }

    /// Where to append frames.
    pub fn output(&mut self) -> &mut Vec<u8> {
        if self.output.capacity() == 0 {
            self.output.reserve(self.last_output_bytes.clamp(MIN_OUTPUT_BYTES, MAX_OUTPUT_GUESS_BYTES));
        }
        &mut self.output
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.len() - self.sent
    }

    /// Writes as much as the kernel takes. If any is left, an event will say when to try again.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.writable && self.unsent_bytes() > 0 {
            match self.socket.write(&self.output[self.sent..]) {
                Ok(len) => self.sent += len,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        if self.sent > 0 && self.unsent_bytes() == 0 {
            self.last_output_bytes = mem::take(&mut self.sent);
            self.output = Vec::new();
        } else if self.sent > self.unsent_bytes() {
            // Only now, so that no more bytes are ever moved than were sent.
            self.output.drain(..mem::take(&mut self.sent));
        }
        Ok(())
    }
}
