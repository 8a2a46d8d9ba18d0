//! What a reader on this computer has yet to read from a TCP connection. The kernel acknowledges bytes as they arrive, so the
//! sender's own queue does not show those.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::fd::AsFd;

/// The kernel's list of sockets can miss one while others come and go.
const LOOKS: usize = 3;

/// Returns zero if the socket is of another kind, or its other end is elsewhere or gone.
pub fn unread_bytes(socket: &impl AsFd) -> io::Result<u64> {
    let stream = TcpStream::from(socket.as_fd().try_clone_to_owned()?);
    let (Ok(ours), Ok(theirs)) = (stream.local_addr().map(canonical), stream.peer_addr().map(canonical))
    else {
        return Ok(0);
    };
    if !theirs.0.is_loopback() && theirs.0 != ours.0 {
        return Ok(0);
    }
    let lists = ["/proc/net/tcp", "/proc/net/tcp6"].repeat(LOOKS).into_iter().flat_map(File::open);
    let mut rows = lists.flat_map(|list| BufReader::new(list).lines().map_while(Result::ok));
    Ok(rows.find_map(|row| received_in(&row, [theirs, ours])).unwrap_or(0))
}

fn canonical(address: SocketAddr) -> (IpAddr, u16) {
    (address.ip().to_canonical(), address.port())
}

/// Returns the length of the row's receive queue, if it is of the socket with these local and remote ends.
fn received_in(row: &str, ends: [(IpAddr, u16); 2]) -> Option<u64> {
    let mut fields = row.split_whitespace().skip(1);
    let has_ends = ends.into_iter().all(|end| fields.next().and_then(read_end) == Some(end));
    let (_, received) = fields.nth(1).filter(|_| has_ends)?.split_once(':')?;
    u64::from_str_radix(received, 16).ok()
}

/// An address is printed as words of 32 bits, each in the processor's byte order.
fn read_end(field: &str) -> Option<(IpAddr, u16)> {
    let (address, port) = field.split_once(':')?;
    let words = hex::decode(address).ok()?;
    let bytes =
        Vec::from_iter(words.as_chunks().0.iter().flat_map(|&word| u32::from_be_bytes(word).to_ne_bytes()));
    let ip = <[u8; 4]>::try_from(&bytes[..])
        .map(IpAddr::from)
        .or(<[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from));
    Some((ip.ok()?.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

/// Bug 780.
#[test]
fn bytes_count_until_their_local_reader_has_read_them() {
    use std::io::{Read, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut reader, _) = listener.accept().unwrap();
    sender.write_all(b"a line\n").unwrap();
    reader.read_exact(&mut [0; 2]).unwrap();
    assert_eq!(unread_bytes(&sender).unwrap(), 5);
    reader.read_exact(&mut [0; 5]).unwrap();
    assert_eq!(unread_bytes(&sender).unwrap(), 0);
}
