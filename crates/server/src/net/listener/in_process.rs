//! Connections from a process to itself. They need no name server, no route and no port, so that a process can report on
//! itself and serve gRPC whatever has become of the address by which others know it.

use std::collections::VecDeque;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::{fmt, io};

use crate::runtime::mailbox::Mailbox;

/// Makes connections that the [`Door`](super::Door) takes as it does those from its listener.
#[derive(Clone)]
pub struct InProcess(pub(super) Mailbox<TcpStream>);

impl InProcess {
    /// Returns one end of a non-blocking pair of Unix sockets. It has the type of every other connection, and is read, written
    /// and polled alike, but has no address and no options of TCP.
    pub fn connect(&self) -> io::Result<TcpStream> {
        let [ours, theirs] =
            <[_; 2]>::from(UnixStream::pair()?).map(|end| TcpStream::from(OwnedFd::from(end)));
        ours.set_nonblocking(true)?;
        theirs.set_nonblocking(true)?;
        self.0.post(theirs);
        Ok(ours)
    }

    pub(super) fn accept_all(&self) -> VecDeque<TcpStream> {
        let mut sockets = VecDeque::new();
        self.0.take_all(&mut sockets);
        sockets
    }
}

impl fmt::Debug for InProcess {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("InProcess")
    }
}
