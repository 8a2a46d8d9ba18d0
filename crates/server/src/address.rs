//! Addresses as people write them, and as sockets need them.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use crate::ServerError;

/// May block on a name server, so no event loop calls it.
///
/// Of a name's several addresses, listener and dialler both take the first IPv4 one. So they agree, and a
/// refused connection says something about the machine and not about our choice.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let found = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    found.ok_or_else(|| io::Error::other("the name has no address"))
}

/// Checks the form only: a name need not resolve yet.
pub fn check(flag: &'static str, address: &str) -> Result<(), ServerError> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0) => Ok(()),
        _ => Err(bad(flag, address, "write it as HOST:PORT, with a port from 1 to 65535")),
    }
}

pub fn bad(flag: &'static str, address: &str, reason: impl ToString) -> ServerError {
    ServerError::BadAddress { flag, address: address.to_owned(), reason: reason.to_string() }
}
