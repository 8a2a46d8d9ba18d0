//! Finding a run of free ports, for clusters that come and go side by side.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use crate::LocalError;

/// Below the ports that the kernel gives to outgoing connections, which could take one from a node that is
/// restarting.
const PORTS: Range<u16> = 20_000..32_000;
const BLOCK: u16 = 32;
const ATTEMPTS: u32 = 200;

/// Keeps other leases off a run of ports, also while the nodes that use them are down.
#[derive(Debug)]
pub struct PortLease {
    /// The first port of the block. Nodes use the rest.
    _claim: TcpListener,
    base: u16,
}

impl PortLease {
    pub fn base(&self) -> u16 {
        self.base
    }
}

/// Leases `count` consecutive ports. Of a run longer than a block, only the first block is guarded.
pub fn lease_ports(count: u16) -> Result<PortLease, LocalError> {
    let blocks = (PORTS.end - PORTS.start).saturating_sub(count) / BLOCK;
    let (random, bind) = (RandomState::new(), |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok());
    let attempt = |attempt| {
        let first = PORTS.start + random.hash_one(attempt).checked_rem(blocks.into())? as u16 * BLOCK;
        let claim = bind(first)?;
        let free = (first + 1..=first + count).all(|port| is_free(port).is_ok());
        free.then(|| PortLease { _claim: claim, base: first + 1 })
    };
    (0..ATTEMPTS).find_map(attempt).ok_or(LocalError::NoFreePorts(count))
}

/// Binds without listening. A child that another thread is spawning holds a duplicate of every socket for a
/// moment, and a listening one would keep the node from its port.
pub(crate) fn is_free(port: u16) -> std::io::Result<()> {
    use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    net::sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(net::bind(&socket, &std::net::SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))?)
}
