//! Finds the IP address at which a `HOST:PORT` answers. Nodes, proxies, commands and the Rust client all dial by it.
//!
//! A name may have several addresses, of which some are silent, and it may resolve slowly, change, or stop resolving.
//!
//! - A process makes one lookup of a name at a time. It runs on a thread of its own, so it outlives a dial that gives up.
//! - It makes only so many lookups at a time as a name server can queue.
//! - Of several addresses, the first that answers a probe is taken, as in Happy Eyeballs (RFC 8305).
//! - If a lookup fails or is slow, the last address is used, as in RFC 8767. An old address is safe, since every connection
//!   checks the cluster's id and the certificate.

mod cache;
pub mod fork;
mod gate;
mod race;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};

use cache::Cache;
use gate::Gate;

/// This bounds the work if a name stands for all the machines of a large cluster.
const MAX_ADDRESSES: usize = 16;

/// One process's cache, and that of a child which has been forked from it.
struct Generation {
    process: u32,
    cache: Arc<Cache>,
    gate: Gate,
    child: OnceLock<Box<Generation>>,
}

/// Returns this process's cache. An inherited one may wait for a lookup, or be locked, by a thread that only the parent has.
fn generation() -> &'static Generation {
    static FIRST: OnceLock<Box<Generation>> = OnceLock::new();
    let (process, mut place) = (std::process::id(), &FIRST);
    loop {
        let generation = place.get_or_init(|| {
            let cache = Cache::new(|name| race::first_to_answer(&sample(name)?));
            Box::new(Generation { process, cache, gate: Gate::default(), child: OnceLock::new() })
        });
        if generation.process == process && generation.child.get().is_none() {
            return generation;
        }
        place = &generation.child;
    }
}

/// Returns where to dial. It may block on a name server, so no event loop calls it.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    generation().cache.resolve(address)
}

/// Hands `deliver` the result of [`resolve`], at once or from another thread.
pub fn resolve_then(address: &str, deliver: impl FnOnce(io::Result<SocketAddr>) + Send + 'static) {
    generation().cache.resolve_then(address, Box::new(deliver));
}

/// Returns where the address last led, without looking it up.
pub fn last_known(address: &str) -> Option<SocketAddr> {
    address.parse().ok().or_else(|| generation().cache.last_known(address))
}

/// Looks the name up afresh, and returns all its addresses. It may block on a name server.
pub fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(generation().gate.pass(|| fork::between_forks(|| address.to_socket_addrs()))??.collect())
}

/// Looks the name up afresh, and returns up to 16 of its addresses, drawn at random. It may block on a name server.
///
/// Those of IPv4 come first, since a machine listens on IPv4 if its name has both kinds.
pub fn sample(address: &str) -> io::Result<Vec<SocketAddr>> {
    let (mut sockets, random) = (look_up(address)?, RandomState::new());
    sockets.sort_by_key(|socket| random.hash_one(socket));
    sockets.dedup();
    sockets.truncate(MAX_ADDRESSES);
    sockets.sort_by_key(SocketAddr::is_ipv6);
    Ok(sockets)
}
