//! What TCP has sent on a link, and how much of that was lost.

use std::os::fd::{AsFd, AsRawFd};

/// The counts of one socket, as of the last reading.
#[derive(Default)]
pub struct SegmentCounter {
    sent: u32,
    lost: u32,
}

impl SegmentCounter {
    /// Returns how many segments with data have been sent since the last call, and how many have been lost.
    pub fn read(&mut self, socket: &impl AsFd) -> (u32, u32) {
        let info = tcp_info(socket);
        // A segment that the peer has got twice was only late.
        let lost = info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).max(self.lost);
        let sent = std::mem::replace(&mut self.sent, info.tcpi_data_segs_out);
        (self.sent.wrapping_sub(sent), lost - std::mem::replace(&mut self.lost, lost))
    }
}

/// Whether a segment has timed out, and its copy has not been acknowledged either.
pub fn is_unacknowledged(socket: &impl AsFd) -> bool {
    tcp_info(socket).tcpi_retransmits > 0
}

/// Whatever the kernel does not know is zero.
#[expect(unsafe_code, reason = "TCP's counts have no safe interface")]
fn tcp_info(socket: &impl AsFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: The struct consists of integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let socket = socket.as_fd().as_raw_fd();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn each_segment_is_counted_once() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut other, mut counter) = (listener.accept().unwrap().0, SegmentCounter::default());
        socket.set_nodelay(true).unwrap();
        for _ in 0..10 {
            socket.write_all(b"x").and_then(|()| other.read_exact(&mut [0])).unwrap();
        }
        let (sent, lost) = counter.read(&socket);
        assert!((10..20).contains(&sent) && lost <= sent - 10, "{sent} and {lost}");
        assert!(counter.read(&socket).0 < 10 && !is_unacknowledged(&socket));
    }
}
