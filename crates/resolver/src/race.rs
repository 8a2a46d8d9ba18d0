//! Choosing among the addresses of one name.

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

/// An address is probed alone for this long, before the next is probed beside it.
const HEAD_START: Duration = Duration::from_millis(50);
/// A probe waits this long for each of its two round trips.
const PROBE_PATIENCE: Duration = Duration::from_secs(1);

/// Returns the first of these addresses to answer. If none does, it returns the first of all, so that a dial can say why.
pub fn first_to_answer(sockets: &[SocketAddr]) -> io::Result<SocketAddr> {
    let first = *sockets.first().ok_or_else(|| io::Error::other("the name has no address"))?;
    if sockets.len() == 1 {
        return Ok(first);
    }
    let (sender, results) = mpsc::channel();
    for &socket in sockets {
        let sender = sender.clone();
        thread::Builder::new().name("probe".to_owned()).spawn(move || _ = sender.send(probe(socket).ok()))?;
        if let Ok(Some(winner)) = results.recv_timeout(HEAD_START) {
            return Ok(winner);
        }
    }
    drop(sender);
    Ok(results.into_iter().flatten().next().unwrap_or(first))
}

/// Connects, hangs up, and waits for the other side to notice. To connect is not enough, since the kernel accepts connections
/// for a process that is frozen.
fn probe(socket: SocketAddr) -> io::Result<SocketAddr> {
    let mut stream = TcpStream::connect_timeout(&socket, PROBE_PATIENCE)?;
    stream.set_read_timeout(Some(PROBE_PATIENCE))?;
    stream.shutdown(Shutdown::Write)?;
    stream.read(&mut [0]).map(|_| socket)
}
