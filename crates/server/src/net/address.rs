//! Addresses as people write them, and as sockets need them.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};

use mio::net::TcpListener;
use rightlink_wire::{Address, parse_address};

use crate::ServerError;
use crate::net::listener;

/// Returns where to listen. Of a name's several addresses it takes one of IPv4, since those are dialled first.
fn resolve(address: &str) -> io::Result<SocketAddr> {
    let found = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    found.ok_or_else(|| io::Error::other("the name has no address"))
}

/// Checks the form only: a name need not resolve yet.
pub fn check(flag: &'static str, address: &str) -> Result<(), ServerError> {
    let is_sound = parse_address(address).is_ok_and(|parsed| *parsed == *address);
    let reason = "write it as HOST:PORT, with a port from 1 to 65535";
    if is_sound { Ok(()) } else { Err(bad(flag, address, reason)) }
}

/// Returns where to listen, and the address by which others know this process.
pub fn own(listen: &str, advertise: Option<&str>) -> Result<(SocketAddr, Address), ServerError> {
    check("--listen", listen)?;
    let socket = resolve(listen).map_err(|cause| not_ready(listen, cause))?;
    match advertise {
        None if socket.ip().is_unspecified() => Err(ServerError::NeedsAdvertise(listen.to_owned())),
        None => Ok((socket, listen.into())),
        Some(advertise) if advertise.parse().is_ok_and(|a: SocketAddr| a.ip().is_unspecified()) => {
            Err(bad("--advertise", advertise, "other machines cannot connect to it"))
        }
        Some(advertise) => check("--advertise", advertise).map(|()| (socket, advertise.into())),
    }
}

/// Fails if `socket`, which the user wrote as `listen`, is beyond loopback and that is not allowed.
pub fn check_exposure(socket: SocketAddr, listen: &str, is_allowed: bool) -> Result<(), ServerError> {
    let is_safe = is_allowed || socket.ip().to_canonical().is_loopback();
    if is_safe { Ok(()) } else { Err(ServerError::Exposed(listen.to_owned())) }
}

/// Listens on `socket`, which the user wrote as `listen`.
pub fn bind(socket: SocketAddr, listen: &str) -> Result<TcpListener, ServerError> {
    listener::listen(socket).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => ServerError::PortInUse(listen.to_owned()),
        ErrorKind::PermissionDenied | ErrorKind::InvalidInput => bad("--listen", listen, error),
        _ => not_ready(listen, error),
    })
}

/// After a boot, the name server or the interface may come later than this process.
fn not_ready(listen: &str, cause: io::Error) -> ServerError {
    ServerError::CannotListen { address: listen.to_owned(), cause }
}

pub fn bad(flag: &'static str, address: &str, reason: impl ToString) -> ServerError {
    ServerError::BadAddress { flag, address: address.to_owned(), reason: reason.to_string() }
}
