//! The ids of recent writes, by which a write that is sent twice takes effect once.
//!
//! They are kept for each client rather than for each write. A client says with every write which of its
//! earlier ones it has finished with, so a group remembers only those that are still in flight, and how each ended.
//!
//! A client can use only its own sessions, but a proxy can name any. So what came through a proxy is kept apart from what came
//! by other ways, and a write is judged by all the parts that concern its key:
//!
//! - The word of a proxy that is confined to some depots is kept for each depot, and counts only there. Any other way
//!   costs one part, however many depots the client writes to.
//! - Once a proxy is [revoked](Revoked), its word no longer shows that a write was applied, but only that it may have been.

mod attempt;
mod encoding;
mod per_write;
mod room;
mod session;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use indexmap::IndexMap;
use rightlink_tree::{Fences, Key, Revision, prefetch};
use rightlink_wire::{ProxyChain, ProxyId, SessionId, Stamp, Via, WriteId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::attempt::Attempt;
pub use self::room::Growth;
use self::room::Usage;
use self::session::{Reach, Session};
use crate::base::depots::{bound_as_key, id_depot_of_key};
use crate::roster::RecoveryNumber;
use crate::{Format, Limits};

/// Sessions are sent in batches of about this size.
const BATCH_BYTES: usize = 64 << 10;
/// A proxy can invent others behind it. A session tells so many of its chains apart, and keeps the rest as unknown.
const MAX_CHAINS_A_PROXY: usize = 4;

/// So few sessions stay in the processor's cache by themselves.
const ALWAYS_CACHED: usize = 64;

/// Callers choose the ids, and must not be able to choose ones that collide. The map's order does not depend on the hashes.
type SecretHasher = ahash::RandomState;

#[derive(Clone, Debug, Default)]
pub struct Sessions {
    /// New sessions are appended, and forgetting keeps the order of the rest. [`Sessions::batch_before`] relies on that.
    by_id: IndexMap<Scope, Parts, SecretHasher>,
    /// Every write whose session was forgotten has a stamp below this.
    floor: Stamp,
    revoked: Revoked,
    /// The sum of [`Parts::bytes`].
    bytes: usize,
    /// How many of the scopes are of one depot.
    confined: usize,
    /// Worked out when a leader is first short of room, and kept up to date until sessions are forgotten.
    usage: OnceCell<Usage>,
}

/// A session, and the keys for which some of its parts count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scope {
    session: SessionId,
    /// `None` stands for all keys. See [`id_depot`](crate::id_depot).
    depot: Option<u32>,
}

impl Hash for Scope {
    /// Feeds the hasher fewer bytes than a derived function would, since every write is hashed.
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.session.0);
        self.depot.into_iter().for_each(|depot| hasher.write_u32(depot));
    }
}

/// What a group knows of one scope: a part for each way by which its writes have come.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Parts {
    /// The depot whose allowance they take. It is that of the first write.
    charged_to: Option<u32>,
    by_chain: SmallVec<[(ProxyChain, Session); 1]>,
}

/// The revoked names, as a group has logged them. Replicas cannot go by the roster, which each hears of at another time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked {
    /// The recoveries and the edition of the roster that listed them.
    pub version: (RecoveryNumber, u64),
    pub proxies: BTreeSet<ProxyId>,
}

/// A cryptographic hash of what a write did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteDigest(pub [u8; 8]);

/// How a write ended. Every retry is answered with this, whatever it would come to now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    Written,
    /// It was written, and had asked for its revision.
    Revised(Revision),
    /// It changed no record.
    Kept,
    /// It was atomic, and changed no record because of the condition of this step.
    Unmet(u16),
    /// It was a step of a range delete, with this cursor.
    Cleared(Option<Key>),
}

impl Ending {
    /// Returns the key by which the id of a write with this ending is kept, if it is routed by `key`.
    fn whole_key<'a>(&self, key: &'a [u8]) -> Cow<'a, [u8]> {
        if matches!(self, Ending::Cleared(_)) { bound_as_key(key) } else { key.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    New,
    AlreadyApplied(Ending),
    /// It may have been applied, so it must not be now.
    TooOld,
    /// Only a revoked proxy says that it was applied or settled, so it must be neither acknowledged nor applied.
    Doubtful,
}

impl Sessions {
    /// Judges a write that is routed by `key`. If it is new, it is recorded as applied, with this `ending`.
    #[inline]
    pub fn admit(&mut self, attempt: &Attempt, key: &[u8], ending: &Ending) -> Verdict {
        if *ending == Ending::Written && self.admit_as_next(attempt, key) {
            return Verdict::New;
        }
        self.admit_any(attempt, key, ending)
    }

    /// Records a plain write that only sets a bit of a session with one part, as nearly all do. Returns whether it was one.
    #[inline]
    fn admit_as_next(&mut self, attempt: &Attempt, key: &[u8]) -> bool {
        let (id, Some(via)) = (&attempt.id, attempt.via) else { return false };
        let scope = attempt.scope(id_depot_of_key(key));
        let of_other_kind =
            if scope.depot.is_some() { self.by_id.len() - self.confined } else { self.confined };
        if of_other_kind > 0
            || id.stamp < self.floor
            || RecoveryNumber::first_stamp_before(id.stamp) > self.floor
        {
            return false;
        }
        match self.by_id.get_mut(&scope).map(|parts| &mut parts.by_chain[..]) {
            Some([(chain, session)]) if *chain == via.proxies => {
                session.record_in_last_block(id, Reach::of(key))
            }
            _ => false,
        }
    }

    fn admit_any(&mut self, attempt: &Attempt, key: &[u8], ending: &Ending) -> Verdict {
        let id = &attempt.id;
        if id.stamp < self.floor {
            return Verdict::TooOld;
        }
        // No write from before a recovery is applied after one from after it. An import relies on that, since its
        // repeat may then be of another session.
        self.raise_floor(RecoveryNumber::first_stamp_before(id.stamp));
        let whole_key = ending.whole_key(key);
        let depot = id_depot_of_key(&whole_key);
        let scope = attempt.scope(depot);
        let position = self.by_id.get_index_of(&scope);
        // An entry of format 7 is judged only by the part that it is recorded in.
        let verdict = attempt.via.map_or(Verdict::New, |_| {
            let other = depot.and_then(|_| self.parts(Scope { depot: depot.xor(scope.depot), ..scope }));
            self.judge(id, [position.map(|position| &self.by_id[position]), other])
        });
        let chain = attempt.via.unwrap_or(Via::UNKNOWN).proxies;
        match (verdict, position) {
            (Verdict::New, _) => {
                let position = position.unwrap_or_else(|| self.position_for(scope, depot));
                self.edit(position, |parts, revoked| {
                    let session = parts.part_for(chain, revoked);
                    session.hear(id, Reach::of(&whole_key));
                    session.record(id.number, ending, Reach::of(key))
                })
            }
            // A repeat always has room, so it must add no part.
            (repeat @ Verdict::AlreadyApplied(_), Some(position)) => {
                self.edit(position, |parts, _| {
                    let own = parts.by_chain.iter_mut().filter(|(known, _)| *known == chain);
                    own.for_each(|(_, session)| session.hear(id, Reach::of(&whole_key)));
                });
                repeat
            }
            (verdict, _) => verdict,
        }
    }

    /// Returns whether an attempt with this id has been applied to `key`, or may have been. Another then changes no record.
    pub fn may_have_applied(&self, id: &WriteId, key: &[u8]) -> bool {
        id.stamp < self.floor || self.judge(id, self.concerning(id, id_depot_of_key(key))) != Verdict::New
    }

    /// Whether it rests on the word of a proxy that this attempt has not come through, that an earlier one was applied to `key`.
    pub fn is_hearsay(&self, attempt: &Attempt, key: &[u8], ending: &Ending) -> bool {
        let Some(via) = attempt.via else { return false };
        let is_on_way = |proxy| proxy != ProxyId::UNKNOWN && via.proxies.iter().any(|own| own == proxy);
        let scopes = self.concerning(&attempt.id, id_depot_of_key(&ending.whole_key(key)));
        !scopes.into_iter().flatten().flat_map(|parts| &parts.by_chain).any(|(chain, session)| {
            chain.iter().all(is_on_way)
                && session.judge(attempt.id.number) == Verdict::AlreadyApplied(ending.clone())
        })
    }

    /// Notes what an attempt did that has just been admitted as new, with this whole `key`.
    pub fn note_digest(&mut self, attempt: &Attempt, key: &[u8], digest: WriteDigest, format: Format) {
        let position = self.by_id.get_index_of(&attempt.scope(id_depot_of_key(key)));
        if let Some((position, via)) = position.zip(attempt.via) {
            self.edit(position, |parts, revoked| {
                parts.part_for(via.proxies, revoked).note_digest(attempt.id.number, digest, format)
            });
        }
    }

    /// Whether a write with this id and this digest is known to have taken effect on `key`.
    pub fn has_digest(&self, id: &WriteId, key: &[u8], digest: WriteDigest) -> bool {
        let scopes = self.concerning(id, id_depot_of_key(key)).into_iter().flatten();
        scopes.flat_map(|parts| &parts.by_chain).any(|(_, session)| session.has_digest(id.number, digest))
    }

    /// Returns all that counts for a write with this id to `depot`.
    fn concerning(&self, id: &WriteId, depot: Option<u32>) -> [Option<&Parts>; 2] {
        let parts = |depot| self.parts(Scope { session: id.session, depot });
        [parts(None), depot.and_then(|_| parts(depot))]
    }

    /// Looks a scope up. Most groups have scopes of only one kind, and then hash nothing to look for the other.
    #[inline]
    fn parts(&self, scope: Scope) -> Option<&Parts> {
        let of_its_kind =
            if scope.depot.is_some() { self.confined } else { self.by_id.len() - self.confined };
        if of_its_kind == 0 { None } else { self.by_id.get(&scope) }
    }

    /// Sums up what these parts say of a write.
    #[inline]
    fn judge(&self, id: &WriteId, scopes: [Option<&Parts>; 2]) -> Verdict {
        let mut verdict = Verdict::New;
        for parts in scopes.into_iter().flatten() {
            for (chain, session) in &parts.by_chain {
                match session.judge(id.number) {
                    Verdict::New => {}
                    // All attempts have the same stamp, so a write that is newer than this part never came through it.
                    // Otherwise a thief that had settled every number would stop the session for good.
                    _ if self.revoked.taints(chain) => {
                        if id.stamp <= session.newest {
                            verdict = Verdict::Doubtful;
                        }
                    }
                    repeat @ Verdict::AlreadyApplied(_) => return repeat,
                    too_old => verdict = too_old,
                }
            }
        }
        verdict
    }

    /// Returns the position of a scope, which is made if need be.
    fn position_for(&mut self, scope: Scope, charged_to: Option<u32>) -> usize {
        let entry = self.by_id.entry(scope);
        let position = entry.index();
        entry.or_insert_with(|| {
            self.confined += usize::from(scope.depot.is_some());
            Parts { charged_to, by_chain: SmallVec::new() }
        });
        position
    }

    /// Changes the parts at `position`, and keeps count of their size.
    #[inline]
    fn edit<R>(&mut self, position: usize, change: impl FnOnce(&mut Parts, &Revoked) -> R) -> R {
        let parts = &mut self.by_id[position];
        let before = parts.bytes();
        let result = change(parts, &self.revoked);
        let after = parts.bytes();
        if after != before {
            self.bytes = self.bytes + after - before;
            self.usage.get_mut().into_iter().for_each(|usage| usage.change(parts.charged_to, before, after));
        }
        result
    }

    /// Adds a scope that is not here yet.
    fn insert(&mut self, scope: Scope, parts: Parts) {
        let position = self.position_for(scope, parts.charged_to);
        self.edit(position, |ours, _| *ours = parts);
    }

    /// Looks at these sessions side by side, so that [`Sessions::admit`] finds them in the processor's cache.
    pub fn prefetch<'a>(&self, writes: impl Iterator<Item = (&'a Attempt, &'a [u8])>) {
        if self.by_id.len() <= ALWAYS_CACHED {
            return;
        }
        let scopes = writes.map(|(attempt, key)| attempt.scope(id_depot_of_key(key)));
        scopes.filter_map(|scope| self.by_id.get(&scope)).for_each(prefetch);
    }

    /// Returns one batch of what is needed to judge a retry of any write to the keys in `fences`, and the position at
    /// which that batch begins. Pass `usize::MAX` as the first `end`, and then each result, until it is zero.
    ///
    /// The sessions may change between two calls. Forgetting only moves the others to lower positions, so going
    /// downwards misses none that stay, and the last batch has the floor that covers those which went.
    pub fn batch_before(&self, end: usize, fences: &Fences, limits: &Limits) -> (Sessions, usize) {
        let keys = Reach::within(fences);
        let mut batch = Sessions { floor: self.floor, ..Sessions::default() };
        let (mut start, mut bytes) = (end.min(self.by_id.len()), 0);
        // Those that are left out count too, which bounds the work as well as the size.
        while start > 0 && bytes < limits.piece_bytes.min(BATCH_BYTES) {
            start -= 1;
            let (&scope, parts) = self.by_id.get_index(start).expect("it is below the length");
            bytes += parts.bytes();
            let narrowed = |(chain, session): &(_, Session)| Some((*chain, session.narrowed_to(keys)?));
            let by_chain: SmallVec<_> = parts.by_chain.iter().filter_map(narrowed).collect();
            if !by_chain.is_empty() {
                batch.insert(scope, Parts { by_chain, ..*parts });
            }
        }
        (batch, start)
    }

    /// Takes out what a snapshot sends in batches. What stays does not grow with the clients.
    pub fn take_for_batches(&mut self) -> Sessions {
        let revoked = std::mem::take(&mut self.revoked);
        std::mem::replace(self, Sessions { revoked, ..Sessions::default() })
    }

    /// Adds a batch of this same group's sessions, from a snapshot.
    pub fn extend(&mut self, batch: Sessions) {
        self.raise_floor(batch.floor);
        batch.by_id.into_iter().for_each(|(scope, parts)| self.insert(scope, parts));
    }

    /// Undoes [`Sessions::take_for_batches`].
    pub fn put_back(&mut self, batches: Sessions) {
        *self = Sessions { revoked: std::mem::take(&mut self.revoked), ..batches };
    }

    /// Takes in what another group remembers, along with some of its leaves.
    pub fn merge(&mut self, other: Sessions) {
        self.raise_floor(other.floor);
        for (scope, theirs) in other.by_id {
            let position = self.position_for(scope, theirs.charged_to);
            self.edit(position, |ours, revoked| {
                for (chain, session) in theirs.by_chain {
                    ours.part_for(chain, revoked).merge(session);
                }
            });
        }
    }

    /// Whether the write is known to have been applied by another group.
    pub fn is_inherited(&self, id: &WriteId, key: &[u8]) -> bool {
        let scopes = self.concerning(id, id_depot_of_key(key)).into_iter().flatten();
        scopes.flat_map(|parts| &parts.by_chain).any(|(_, session)| session.inherited == Some(id.number))
    }

    /// Forgets the parts of sessions that have not written since `stamp`.
    pub fn forget_before(&mut self, stamp: Stamp) {
        self.by_id.retain(|_, parts| {
            parts.by_chain.retain(|(_, session)| {
                if session.newest < stamp {
                    self.floor = self.floor.max(Stamp(session.newest.0 + 1));
                }
                session.newest >= stamp
            });
            !parts.by_chain.is_empty()
        });
        self.by_id.shrink_to(2 * self.by_id.len());
        self.recount();
    }

    /// Works out anew all that follows from the scopes.
    fn recount(&mut self) {
        self.usage.take();
        self.bytes = self.by_id.values().map(Parts::bytes).sum();
        self.confined = self.by_id.keys().filter(|scope| scope.depot.is_some()).count();
    }

    /// Takes a leader's list of revoked names. An older list takes no name off, since that leader's roster lags.
    pub fn revoke(&mut self, list: Revoked) {
        if list.version > self.revoked.version {
            self.revoked = list;
        } else {
            self.revoked.proxies.extend(list.proxies);
        }
    }

    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    /// From now on, applies no write whose stamp is below `stamp`.
    pub fn raise_floor(&mut self, stamp: Stamp) {
        self.floor = self.floor.max(stamp);
    }

    pub fn floor(&self) -> Stamp {
        self.floor
    }

    /// Returns, for each scope, when the part that has been idle for longest last wrote.
    pub fn stamps(&self) -> impl ExactSizeIterator<Item = Stamp> {
        let oldest = |parts: &Parts| parts.by_chain.iter().map(|(_, session)| session.newest).min();
        self.by_id.values().map(move |parts| oldest(parts).expect("a scope goes with its last part"))
    }
}

impl Parts {
    #[inline]
    fn bytes(&self) -> usize {
        self.by_chain.iter().map(|(_, session)| session.bytes()).sum()
    }

    /// Returns the part that records what comes through `chain`, which is made if need be.
    #[inline]
    fn part_for(&mut self, chain: ProxyChain, revoked: &Revoked) -> &mut Session {
        let position = self.position_of(chain).unwrap_or_else(|| self.add_part(chain, revoked));
        &mut self.by_chain[position].1
    }

    fn position_of(&self, chain: ProxyChain) -> Option<usize> {
        self.by_chain.iter().position(|(known, _)| *known == chain)
    }

    /// Makes a part for a new chain, or else finds the one for unknown proxies, and returns its position.
    fn add_part(&mut self, chain: ProxyChain, revoked: &Revoked) -> usize {
        // A revoked thief's chains must leave room for honest ones behind the same proxy.
        let is_rival = |known: &ProxyChain| known.latest() == chain.latest() && !revoked.taints(known);
        let is_full = self.by_chain.iter().filter(|(known, _)| is_rival(known)).count() >= MAX_CHAINS_A_PROXY;
        let is_hearsay = chain.iter().count() > 1;
        let chain =
            if is_hearsay && (is_full || revoked.taints(&chain)) { Via::UNKNOWN.proxies } else { chain };
        self.position_of(chain).unwrap_or_else(|| {
            self.by_chain.push((chain, Session::default()));
            self.by_chain.len() - 1
        })
    }
}

impl Revoked {
    /// Whether a revoked proxy may be among these.
    fn taints(&self, chain: &ProxyChain) -> bool {
        !self.proxies.is_empty()
            && chain.iter().any(|proxy| proxy == ProxyId::UNKNOWN || self.proxies.contains(&proxy))
    }
}
