//! Sharing out files and memory, so that no caller can use up what the others, the disk and the peers need.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

/// Each may make us hold its handshake, which is 16 KiB at most.
const MAX_STRANGERS: usize = 8192;
/// A party gets another connection only while it has fewer than this many for each that is still free. So one
/// alone can have seven eighths, and there is always some left for the next.
const HELD_PER_FREE: usize = 7;
/// For all of a party's connections: requests that are half sent, and replies that it is slow to read.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Less than this is not worth the counting.
const PETTY_BYTES: usize = 16 * 1024;

/// Whom a connection is charged to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    Named(String),
    /// Without TLS, nothing else tells callers apart.
    At(IpAddr),
}

pub struct Quota {
    max_clients: usize,
    /// Clients and strangers together. Some room is always kept for strangers, who may turn out to be peers.
    max_callers: usize,
    /// Each [`Share`] holds a clone of this and of its party's account, which is how they are counted.
    clients: Arc<()>,
    accounts: HashMap<Party, Arc<Account>>,
}

struct Account {
    party: Party,
    buffered_bytes: AtomicUsize,
}

/// One client connection's part. Dropping it gives that back.
pub struct Share {
    _client: Arc<()>,
    account: Arc<Account>,
    buffered_bytes: usize,
}

impl Quota {
    pub fn of_this_process() -> Quota {
        Quota::new(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize))
    }

    fn new(files: usize) -> Quota {
        let reserve = (files / 4).min(1024);
        let max_callers = files - reserve;
        Quota {
            max_clients: max_callers - reserve / 2,
            max_callers,
            clients: Arc::default(),
            accounts: HashMap::new(),
        }
    }

    pub fn has_room_for_strangers(&self, strangers: usize) -> bool {
        strangers <= MAX_STRANGERS && strangers + self.clients() <= self.max_callers
    }

    pub fn share_for(&mut self, party: Party) -> Option<Share> {
        let clients = self.clients();
        if self.accounts.len() > 2 * clients {
            self.accounts.retain(|_, account| Arc::strong_count(account) > 1);
        }
        let account = self.accounts.entry(party).or_insert_with_key(|party| {
            Arc::new(Account { party: party.clone(), buffered_bytes: AtomicUsize::new(0) })
        });
        let (held, free) = (Arc::strong_count(account) - 1, self.max_clients - clients);
        (held / HELD_PER_FREE < free).then(|| Share {
            _client: self.clients.clone(),
            account: account.clone(),
            buffered_bytes: 0,
        })
    }

    fn clients(&self) -> usize {
        Arc::strong_count(&self.clients) - 1
    }
}

impl Share {
    pub fn party(&self) -> &Party {
        &self.account.party
    }

    /// Fails if the connection now holds more than before, and its party more than it may.
    #[inline]
    pub fn note_buffered(&mut self, bytes: usize) -> io::Result<()> {
        let bytes = if bytes < PETTY_BYTES { 0 } else { bytes };
        if bytes == self.buffered_bytes { Ok(()) } else { self.charge(bytes) }
    }

    #[cold]
    fn charge(&mut self, bytes: usize) -> io::Result<()> {
        let before = std::mem::replace(&mut self.buffered_bytes, bytes);
        let change = bytes.wrapping_sub(before);
        let total = self.account.buffered_bytes.fetch_add(change, Relaxed).wrapping_add(change);
        if bytes > before && total > MAX_BUFFERED_BYTES {
            return Err(io::Error::other("its caller leaves too much unsent or unread"));
        }
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.account.buffered_bytes.fetch_sub(self.buffered_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(name: &str) -> Party {
        Party::Named(name.into())
    }

    #[test]
    fn whoever_takes_all_that_it_can_leaves_room_for_the_next() {
        let mut quota = Quota::new(20_000);
        let mut take_all = |name| std::iter::from_fn(|| quota.share_for(named(name))).collect::<Vec<_>>();
        let shares = ["a", "b", "c"].map(&mut take_all);
        assert_eq!(shares.each_ref().map(Vec::len), [16_156, 2_020, 252]);
        drop(shares);
        assert_eq!(take_all("c").len(), 16_156);
    }

    #[test]
    fn a_party_that_hoards_loses_only_its_own_connections() {
        let mut quota = Quota::new(1000);
        let [mut first, mut second, mut other] = ["a", "a", "b"].map(|n| quota.share_for(named(n)).unwrap());
        assert!(first.note_buffered(MAX_BUFFERED_BYTES).is_ok());
        assert!(second.note_buffered(PETTY_BYTES).is_err());
        assert!(other.note_buffered(PETTY_BYTES).is_ok());
        drop(first);
        assert!(second.note_buffered(2 * PETTY_BYTES).is_ok());
    }
}
