//! Sharing out files and memory, so that no caller can use up what the others, the disk and the peers need.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use bytes::Bytes;
use rustix::process::{Resource, getrlimit};

use super::budget::{Holding, Usage};

/// Each may make us hold its handshake, which is 16 KiB at most.
const MAX_STRANGERS: usize = 8192;
/// A party gets another connection only while it has fewer than this many for each that is still free. So one
/// alone can have seven eighths, and there is always some left for the next.
const HELD_PER_FREE: usize = 7;
/// For all of a party's connections: requests that are half sent or under way, and replies that it is slow to read.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Beyond this, the party's new work is refused. That leaves room to finish the rest, and to say so.
const ADMIT_BELOW_BYTES: usize = MAX_BUFFERED_BYTES / 4 * 3;
/// What a party's connections may take while they are idle. That leaves some room for their work.
const MAX_CONNECTION_BYTES: usize = 160 << 20;
/// Why work is refused for that.
pub const OVER_ALLOWANCE: &str =
    "this caller has more under way on this machine than its share of the memory allows";
/// Less than this is not worth the counting.
const PETTY_BYTES: usize = 4 * 1024;

/// Whom a connection is charged to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    Named(String),
    /// Without TLS, nothing else tells callers apart.
    At(IpAddr),
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Party::Named(name) => name.fmt(f),
            Party::At(source) => source.fmt(f),
        }
    }
}

pub struct Quota {
    max_clients: usize,
    /// Clients and strangers together. Some room is always kept for strangers, who may turn out to be peers.
    max_callers: usize,
    /// Each [`Share`] holds a clone of this and of its party's `connections`, which is how they are counted.
    clients: Arc<()>,
    accounts: HashMap<Party, Arc<Account>>,
    usage: Arc<Usage>,
}

struct Account {
    party: Party,
    number: u16,
    buffered_bytes: AtomicUsize,
    connections: Arc<()>,
    usage: Arc<Usage>,
}

/// One client connection's part. Dropping it gives that back.
pub struct Share {
    _client: Arc<()>,
    _connection: Arc<()>,
    _when_idle: Charge,
    account: Arc<Account>,
    buffered_bytes: usize,
    /// Its part of the budgets that all parties share.
    pub(crate) holding: Holding,
}

/// Memory that one piece of work holds. It counts against the party until this is dropped, even if the connection has gone.
pub struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

/// Bytes that are charged for until the last slice of them is dropped.
struct Charged {
    data: Bytes,
    _charge: Charge,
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
            usage: Arc::default(),
        }
    }

    pub fn has_room_for_strangers(&self, strangers: usize) -> bool {
        strangers <= MAX_STRANGERS && strangers + self.clients() <= self.max_callers
    }

    /// `idle_bytes` is what the connection takes even while it is idle.
    pub fn share_for(&mut self, party: Party, idle_bytes: usize) -> Option<Share> {
        let clients = self.clients();
        if self.accounts.len() > 2 * clients {
            self.accounts.retain(|_, account| Arc::strong_count(account) > 1);
        }
        let number = (self.accounts.hasher().hash_one(&party) as u16).max(1);
        let account = self.accounts.entry(party).or_insert_with_key(|party| {
            let (buffered_bytes, connections, usage) = Default::default();
            Arc::new(Account { party: party.clone(), number, buffered_bytes, connections, usage })
        });
        let (held, free) = (Arc::strong_count(&account.connections) - 1, self.max_clients - clients);
        if held / HELD_PER_FREE >= free || held * idle_bytes >= MAX_CONNECTION_BYTES {
            return None;
        }
        let mut when_idle = Charge { account: account.clone(), bytes: 0 };
        // A party that is busy may still connect. If it is overdrawn, its next large request finds that out.
        when_idle.add(idle_bytes);
        Some(Share {
            _when_idle: when_idle,
            _client: self.clients.clone(),
            _connection: account.connections.clone(),
            account: account.clone(),
            buffered_bytes: 0,
            holding: Holding::new(self.usage.clone(), account.usage.clone()),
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

    /// Never zero. It is a secret hash, so a party gets no new share of anything by connecting again, and cannot choose
    /// another's number. Two that happen to have the same one merely share as one.
    pub fn party_number(&self) -> u16 {
        self.account.number
    }

    /// All the memory that the party is charged for.
    pub fn party_bytes(&self) -> usize {
        self.account.buffered_bytes.load(Relaxed)
    }

    /// Returns a charge of nothing yet.
    pub fn open_charge(&self) -> Charge {
        Charge { account: self.account.clone(), bytes: 0 }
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

impl Charge {
    /// Charges for work that can still be refused, and returns whether the party has room for it.
    pub fn admit(&mut self, bytes: usize) -> bool {
        let add = |total: usize| Some(total + bytes).filter(|&total| total <= ADMIT_BELOW_BYTES);
        let has_room = self.account.buffered_bytes.fetch_update(Relaxed, Relaxed, add).is_ok();
        self.bytes += if has_room { bytes } else { 0 };
        has_room
    }

    /// Charges for memory that is held already. If that leaves the party with more than it may have, it returns false,
    /// and the connection must be closed.
    pub fn add(&mut self, bytes: usize) -> bool {
        self.bytes += bytes;
        self.account.buffered_bytes.fetch_add(bytes, Relaxed) + bytes <= MAX_BUFFERED_BYTES
    }

    /// Makes the charge last for as long as any slice of `data` does.
    pub fn attach_to(self, data: Bytes) -> Bytes {
        Bytes::from_owner(Charged { data, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.buffered_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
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
        let mut take_all = |name| std::iter::from_fn(|| quota.share_for(named(name), 0)).collect::<Vec<_>>();
        let shares = ["a", "b", "c"].map(&mut take_all);
        assert_eq!(shares.each_ref().map(Vec::len), [16_156, 2_020, 252]);
        drop(shares);
        assert_eq!(take_all("c").len(), 16_156);
    }

    #[test]
    fn work_is_charged_until_it_ends_though_its_connection_has_gone() {
        let mut quota = Quota::new(1000);
        let mut charge = quota.share_for(named("a"), 0).unwrap().open_charge();
        assert!(charge.admit(ADMIT_BELOW_BYTES));
        let key = charge.attach_to("a request".into()).slice(..1);
        let [again, other] = ["a", "b"].map(|name| quota.share_for(named(name), 0).unwrap());
        assert!(!again.open_charge().admit(1));
        assert!(other.open_charge().admit(1));
        drop(key);
        assert!(again.open_charge().admit(1));
    }

    #[test]
    fn a_party_has_the_same_number_when_it_connects_again() {
        let mut quota = Quota::new(1000);
        let [first, again] = ["a", "a"].map(|name| quota.share_for(named(name), 0).unwrap().party_number());
        assert_eq!(first, again);
    }

    #[test]
    fn idle_connections_are_charged_however_many_files_there_are() {
        let mut quota = Quota::new(1 << 20);
        let shares: Vec<_> = std::iter::from_fn(|| quota.share_for(named("a"), 64 << 10)).collect();
        assert_eq!(shares.len(), 2560);
        assert!(!shares[0].open_charge().admit(64 << 20));
        assert!(quota.share_for(named("b"), 64 << 10).is_some());
    }

    #[test]
    fn a_party_that_hoards_loses_only_its_own_connections() {
        let mut quota = Quota::new(1000);
        let [mut first, mut second, mut other] =
            ["a", "a", "b"].map(|n| quota.share_for(named(n), 0).unwrap());
        assert!(first.note_buffered(MAX_BUFFERED_BYTES).is_ok());
        assert!(second.note_buffered(PETTY_BYTES).is_err());
        assert!(other.note_buffered(PETTY_BYTES).is_ok());
        drop(first);
        assert!(second.note_buffered(2 * PETTY_BYTES).is_ok());
    }
}
