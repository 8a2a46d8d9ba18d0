//! Sharing out files and memory, so that no caller can use up what the others, the disk and the peers need.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use rightlink_protocol::ClientId;

use bytes::Bytes;
use rustix::process::{Resource, getrlimit};
use xxhash_rust::xxh3::xxh3_64;

use super::budget::{Holding, Usage, is_within_share};

/// Each may make us hold its handshake, which is 16 KiB at most.
const MAX_STRANGERS: usize = 8192;
/// About forty for its disk and its threads, and two for each link.
const FILES_A_SHARD: usize = 128;
/// A party gets another connection only while it has fewer than this many for each that is still free. So one
/// alone can have seven eighths, and there is always some left for the next.
const HELD_PER_FREE: usize = 7;
/// For all parties and protocols together: requests that are half sent or under way, and replies that are slow to be read.
/// Each party [gets a share](is_within_share) of it.
const WORK_BYTES: usize = 208 << 20;
/// New work is admitted by its share of this much. That leaves room to finish the rest, and to say so.
const ADMITTED_BYTES: usize = 184 << 20;
/// A party may have this much although others have taken all of that, until the machine holds [`WORK_BYTES`] and an eighth.
const MODEST_WORK_BYTES: usize = 4 << 20;
/// What one party may hold in all, with its idle connections. Its new work is refused from three quarters of that.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const ADMIT_BELOW_BYTES: usize = MAX_BUFFERED_BYTES / 4 * 3;
/// What a party's connections may take while they are idle. That leaves some room for their work.
const MAX_CONNECTION_BYTES: usize = 160 << 20;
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
    /// The files that have been taken off both of those.
    kept_for_shards: usize,
    /// Each [`Share`] holds a clone of this and of its party's `connections`, which is how they are counted.
    clients: Arc<()>,
    accounts: HashMap<Party, Arc<Account>>,
    usage: Arc<Usage>,
    work_bytes: Arc<AtomicUsize>,
}

struct Account {
    party: Party,
    number: u16,
    idle_bytes: AtomicUsize,
    work_bytes: AtomicUsize,
    /// That of all parties.
    all_work_bytes: Arc<AtomicUsize>,
    connections: Arc<()>,
    usage: Arc<Usage>,
}

/// One client connection's part. Dropping it gives that back.
pub struct Share {
    _client: Arc<()>,
    _connection: Arc<()>,
    idle_bytes: usize,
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
            kept_for_shards: 0,
            clients: Arc::default(),
            accounts: HashMap::new(),
            usage: Arc::default(),
            work_bytes: Arc::default(),
        }
    }

    /// Keeps files for the disks and links of so many further shards, but leaves clients at least half of what they had.
    pub fn reserve_for_shards(&mut self, further: usize) {
        let earlier = self.kept_for_shards;
        self.kept_for_shards = (further * FILES_A_SHARD).min((self.max_clients + earlier) / 2);
        self.max_clients = self.max_clients + earlier - self.kept_for_shards;
        self.max_callers = self.max_callers + earlier - self.kept_for_shards;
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
        let number = match party {
            Party::At(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST)) => ClientId::LOCAL_PARTY,
            _ => (xxh3_64(party.to_string().as_bytes()) as u16).max(ClientId::LOCAL_PARTY + 1),
        };
        let account = self.accounts.entry(party).or_insert_with_key(|party| {
            let ((idle_bytes, work_bytes, connections, usage), party) = (Default::default(), party.clone());
            let all_work_bytes = self.work_bytes.clone();
            Arc::new(Account { party, number, idle_bytes, work_bytes, all_work_bytes, connections, usage })
        });
        let (held, free) =
            (Arc::strong_count(&account.connections) - 1, self.max_clients.saturating_sub(clients));
        if held / HELD_PER_FREE >= free || held * idle_bytes >= MAX_CONNECTION_BYTES {
            return None;
        }
        // A party that is busy may still connect. If it is overdrawn, its next large request finds that out.
        account.idle_bytes.fetch_add(idle_bytes, Relaxed);
        Some(Share {
            idle_bytes,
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

impl Account {
    /// Adds to the party's work, or takes from it by a `change` that has wrapped around. Returns what it then holds.
    fn change(&self, change: usize) -> Held {
        let add = |count: &AtomicUsize| count.fetch_add(change, Relaxed).wrapping_add(change);
        Held {
            work: add(&self.work_bytes),
            idle: self.idle_bytes.load(Relaxed),
            all: add(&self.all_work_bytes),
        }
    }
}

/// The bytes of a party's work and of its idle connections, and those of all parties' work.
struct Held {
    work: usize,
    idle: usize,
    all: usize,
}

impl Held {
    fn is_fair(&self, budget: usize) -> bool {
        is_within_share(self.work as isize, self.all as isize, budget as isize)
            || (self.work <= MODEST_WORK_BYTES && self.all <= WORK_BYTES + WORK_BYTES / 8)
    }
}

impl Share {
    pub fn party(&self) -> &Party {
        &self.account.party
    }

    /// Never zero. It is a hash of the party's name, so a party gets no new share by connecting again, and a leader knows it
    /// through any machine. Two that happen to have the same one merely share as one.
    pub fn party_number(&self) -> u16 {
        self.account.number
    }

    /// All the memory that the party is charged for.
    pub fn party_bytes(&self) -> usize {
        self.account.idle_bytes.load(Relaxed) + self.account.work_bytes.load(Relaxed)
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
        // Native connections are held back by their budgets, so none is closed for what other parties hold.
        let held = self.account.change(bytes.wrapping_sub(before));
        if bytes > before && held.work + held.idle > MAX_BUFFERED_BYTES {
            return Err(io::Error::other("its caller leaves too much unsent or unread"));
        }
        Ok(())
    }
}

impl Charge {
    /// Charges for work that can still be refused, and returns whether the party has room for it.
    pub fn admit(&mut self, bytes: usize) -> bool {
        let held = self.account.change(bytes);
        let has_room = held.work + held.idle <= ADMIT_BELOW_BYTES && held.is_fair(ADMITTED_BYTES);
        if has_room {
            self.bytes += bytes;
        } else {
            self.account.change(bytes.wrapping_neg());
        }
        has_room
    }

    /// Charges for memory that is held already. If that leaves the party with more than it may have, it returns false,
    /// and the connection must be closed.
    pub fn add(&mut self, bytes: usize) -> bool {
        self.bytes += bytes;
        let held = self.account.change(bytes);
        held.work + held.idle <= MAX_BUFFERED_BYTES && held.is_fair(WORK_BYTES)
    }

    /// Makes the charge last for as long as any slice of `data` does.
    pub fn attach_to(self, data: Bytes) -> Bytes {
        Bytes::from_owner(Charged { data, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.change(self.bytes.wrapping_neg());
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.account.change(self.buffered_bytes.wrapping_neg());
        self.account.idle_bytes.fetch_sub(self.idle_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::listener::UNIT_BYTES;

    fn named(name: &str) -> Party {
        Party::Named(name.into())
    }

    #[test]
    fn clients_are_refused_when_new_shards_leave_fewer_places_than_are_taken() {
        let (mut quota, party) = (Quota::new(256), |name: &str| Party::Named(name.into()));
        let _held = Vec::from_iter(std::iter::from_fn(|| quota.share_for(party("first"), 0)));
        quota.reserve_for_shards(2);
        assert!(quota.share_for(party("second"), 0).is_none());
    }

    #[test]
    fn further_shards_keep_files_from_clients() {
        let mut quota = Quota::new(20_000);
        let mut left_with = |further| {
            quota.reserve_for_shards(further);
            quota.max_clients
        };
        assert_eq!([0, 3, 3, 1000].map(&mut left_with), [18_464, 18_080, 18_080, 9_232]);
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
        assert!(charge.admit(ADMITTED_BYTES / 4 * 3 - 1));
        let key = charge.attach_to("a request".into()).slice(..1);
        let [again, other] = ["a", "b"].map(|name| quota.share_for(named(name), 0).unwrap());
        assert!(!again.open_charge().admit(1));
        assert!(other.open_charge().admit(1));
        drop(key);
        assert!(again.open_charge().admit(1));
    }

    #[test]
    fn parties_together_keep_to_the_machines_bound_and_leave_room_for_a_modest_one() {
        let mut quota = Quota::new(1000);
        let mut charge_for = |name: &str| quota.share_for(named(name), 0).unwrap().open_charge();
        let mut hogs = ["a", "b", "c", "d", "e", "f"].map(&mut charge_for);
        hogs.iter_mut().for_each(|charge| while charge.add(UNIT_BYTES) {});
        assert!(hogs.iter().map(|charge| charge.bytes).sum::<usize>() <= WORK_BYTES + WORK_BYTES / 16);
        assert!(charge_for("modest").admit(MODEST_WORK_BYTES));
        assert!(!charge_for("large").admit(2 * MODEST_WORK_BYTES));
        drop(hogs);
        assert!(charge_for("large").admit(128 << 20));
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
