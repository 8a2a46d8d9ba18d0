//! The names of things, each a type of its own so that one cannot be passed for another.

use std::fmt;
use std::str::FromStr;

use rightlink_wire::{CallerNumber, ProxyId};
use serde::{Deserialize, Serialize};

/// Drawn at random when a cluster is founded. Every connection checks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = &'static str;

    /// Reads what `Display` writes.
    fn from_str(text: &str) -> Result<ClusterId, Self::Err> {
        let is_whole = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id = u64::from_str_radix(text, 16).ok().filter(|_| is_whole);
        id.map(ClusterId).ok_or("a cluster's id is the 16 hexadecimal digits that `rightlink init` printed")
    }
}

/// The roster's number for the machine at one address, from 1. It outlives the machine's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MachineId(pub u32);

impl fmt::Display for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "m{}", self.0)
    }
}

/// One run of a machine's process, drawn at random when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Start(pub u64);

/// The driver's name for a client's connection. The machine hands it back with the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// The number of the callers at 127.0.0.1 that have no certificate, and of those with a machine's. So every gateway has it.
    pub const LOCAL_PARTY: u16 = 1;
    /// The driver gives the connections of one party the same number in so many of the highest bits. With zero there, the
    /// connection is a party of its own.
    pub const PARTY_BITS: u32 = 16;

    pub fn party(self) -> PartyId {
        let party = self.0 & !(u64::MAX >> ClientId::PARTY_BITS);
        PartyId(if party == 0 { self.0 } else { party })
    }

    /// The number that the driver gave the connection's party, if it gave one.
    pub fn party_number(self) -> Option<CallerNumber> {
        CallerNumber::new((self.0 >> (u64::BITS - ClientId::PARTY_BITS)) as u16)
    }
}

/// Names one caller, however many connections it has. What is scarce is shared out among these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartyId(u64);

impl PartyId {
    /// Adds the caller that a proxy has named, in the lowest bits. Only a party with a number leaves those free.
    pub fn with_caller(self, caller: Option<CallerNumber>) -> PartyId {
        let caller = ClientId(self.0).party_number().and(caller);
        PartyId(self.0 | caller.map_or(0, |caller| caller.get().into()))
    }

    /// Says whether the driver gave the party a number. Otherwise it is one connection.
    pub fn has_number(self) -> bool {
        ClientId(self.0).party_number().is_some()
    }

    /// Undoes [`PartyId::with_caller`].
    pub fn split(self) -> (PartyId, Option<CallerNumber>) {
        let client = ClientId(self.0);
        (client.party(), client.party_number().and(CallerNumber::new(self.0 as u16)))
    }
}

/// Returns the id under which sessions remember the proxy that has this name in its certificate.
///
/// If it is a revoked name's too, by a chance of one in four billion, the proxy's retries end as unknown.
pub fn proxy_id(name: &str) -> ProxyId {
    ProxyId((xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32).to_le_bytes())
}

/// A Raft term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    /// No group holds so many elections.
    const PER_LEAP: u64 = 10_000_000_000;

    /// Returns the term to which a group leaps when it goes on without a voter, on an operator's word alone.
    pub fn after_leap(self) -> Term {
        Term((self.leaps() + 1) * Term::PER_LEAP)
    }

    /// Returns how many such leaps have led to this term.
    pub fn leaps(self) -> u64 {
        self.0 / Term::PER_LEAP
    }

    /// Whether there was such a leap since `earlier`. A leader of this term may then lack entries that were committed in that.
    pub fn has_leapt_since(self, earlier: Term) -> bool {
        self >= earlier.after_leap()
    }
}

/// A position in one group's Raft log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index(pub u64);

impl Index {
    /// A group's first state counts as an entry, so that an empty replica is behind it.
    pub const FOUNDING: Index = Index(1);

    pub fn next(self) -> Index {
        Index(self.0 + 1)
    }
}

/// Counts the handoffs from one group to another, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandoffNumber(pub u64);

impl HandoffNumber {
    pub fn next(self) -> HandoffNumber {
        HandoffNumber(self.0 + 1)
    }
}
