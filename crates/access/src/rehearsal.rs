//! Trying a machine's TLS files against themselves, before any other machine has to.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};

use crate::Session;

/// TLS needs at most three, with a retry of the first.
const MAX_ROUND_TRIPS: usize = 3;

/// Runs a whole handshake in memory, under the limits of a real one. It fails if either side would refuse the other.
pub(crate) fn rehearse(mut caller: Session, mut called: Session) -> io::Result<()> {
    let (mut there, mut back) = Default::default();
    for _ in 0..MAX_ROUND_TRIPS {
        let has_called = caller.shake_hands(&mut Pipe { incoming: &mut back, outgoing: &mut there })?;
        let has_answered = called.shake_hands(&mut Pipe { incoming: &mut there, outgoing: &mut back })?;
        if has_called && has_answered {
            return Ok(());
        }
    }
    Err(io::Error::other("the handshake does not end"))
}

struct Pipe<'a> {
    incoming: &'a mut VecDeque<u8>,
    outgoing: &'a mut VecDeque<u8>,
}

impl Read for Pipe<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.incoming.is_empty() { Err(ErrorKind::WouldBlock.into()) } else { self.incoming.read(buffer) }
    }
}

impl Write for Pipe<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.outgoing.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
