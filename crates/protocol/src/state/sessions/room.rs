//! Whether a group has room to remember another write. Only a leader asks, so the replicas need not agree on it.

use std::collections::BTreeMap;

use rightlink_tree::MAX_KEY_BYTES;
use rightlink_wire::{Stamp, Via, Write};

use super::session::{BLOCK, BLOCK_BYTES, CURSOR_BYTES, DIGEST_BYTES, REVISION_BYTES, SESSION_BYTES};
use super::{Attempt, Parts, Scope, Sessions, Verdict};
use crate::Limits;
use crate::base::depots::{bound_as_key, id_depot};

/// A depot gets more of [`Limits::session_bytes`] only while it has less than this many bytes for each that is free.
const HELD_PER_FREE: usize = 7;
/// Any depot may have this much, until there is twice that limit. So it takes a caller of hundreds of depots to shut out the rest.
const MODEST_DEPOT_BYTES: usize = 64 << 10;

/// The sums of [`Parts::bytes`], by the depots to which they are charged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// That of all the depots for which [`is_high`] holds.
    high: usize,
    by_depot: BTreeMap<Option<u32>, usize>,
}

impl Usage {
    pub fn change(&mut self, depot: Option<u32>, before: usize, after: usize) {
        let high = is_high(depot).then_some(&mut self.high);
        for sum in [self.by_depot.entry(depot).or_default()].into_iter().chain(high) {
            *sum = *sum + after - before;
        }
    }
}

/// Whether the depot is above 65,535. Keys that merely look like scans can name any number of those.
fn is_high(depot: Option<u32>) -> bool {
    depot.is_some_and(|depot| depot > u16::MAX.into())
}

/// The most that a group may have to remember for one write.
pub struct Growth {
    pub scope: Scope,
    /// Later writes of the scope with the same block add nothing more. A range delete has none, since each adds a cursor.
    pub block: Option<u64>,
    pub bytes: usize,
    /// What its revision and its digest add to that, whatever its block.
    pub own_bytes: usize,
}

impl Growth {
    pub fn of(attempt: &Attempt, write: &Write) -> Growth {
        let has_cursor = matches!(write, Write::Clear { .. });
        Growth {
            scope: attempt.scope(id_depot(write)),
            block: (!has_cursor).then_some(attempt.id.number / BLOCK),
            bytes: SESSION_BYTES + BLOCK_BYTES + if has_cursor { CURSOR_BYTES + MAX_KEY_BYTES } else { 0 },
            own_bytes: REVISION_BYTES * usize::from(attempt.wants_revision)
                + DIGEST_BYTES * usize::from(attempt.is_proxied()),
        }
    }
}

impl Sessions {
    /// Whether a leader should take on this write, if the other groups of one of its members have `elsewhere` bytes of
    /// sessions. Depots stand in for callers here, whom only a leader's reserve tells apart. A repeat always has room.
    #[inline]
    pub fn has_room_for(&self, attempt: &Attempt, write: &Write, elsewhere: usize, limits: &Limits) -> bool {
        let total = self.bytes + elsewhere;
        let is_within_allowance = |held| held / HELD_PER_FREE < limits.session_bytes.saturating_sub(total);
        if is_within_allowance(self.bytes) || self.are_few(limits) {
            return true;
        }
        let depot = id_depot(write);
        let (known, usage) =
            (self.by_id.get(&attempt.scope(depot)), self.usage.get_or_init(|| self.add_up()));
        let charged_to = known.map_or(depot, |parts| parts.charged_to);
        let held = usage.by_depot.get(&charged_to).copied().unwrap_or(0);
        // A leader goes by what it has applied, so a burst can add any number of blocks to a session that has one. Known
        // sessions therefore need bounds too: one for each depot, and one that the largest depots meet first.
        let may_grow = held < limits.session_bytes / 10 * 9
            && held / 3 < (limits.session_bytes / 2 * 3).saturating_sub(total);
        // The high depots together must not use up what the others are sure to get.
        let is_modest = held < MODEST_DEPOT_BYTES
            && !(is_high(charged_to) && usage.high + elsewhere >= limits.session_bytes / 4 * 5);
        let chain = attempt.via.unwrap_or(Via::UNKNOWN).proxies;
        // A range delete would add a cursor, which may be as long as a key.
        let own = known.filter(|_| !matches!(write, Write::Clear { .. }));
        let own = own.and_then(|parts| Some(&parts.by_chain[parts.position_of(chain)?].1));
        is_within_allowance(held)
            || (is_modest && total < 2 * limits.session_bytes)
            || own.is_some_and(|session| session.grows_little(attempt, may_grow))
            || self.is_repeat(attempt, write, known)
    }

    /// Whether this attempt will not be applied. `own` is the scope in which it would be recorded.
    fn is_repeat(&self, attempt: &Attempt, write: &Write, own: Option<&Parts>) -> bool {
        match (attempt.via, write) {
            (None, _) => self.judge(&attempt.id, [own, None]) != Verdict::New,
            (_, Write::Clear { from, .. }) => self.may_have_applied(&attempt.id, &bound_as_key(from)),
            _ => self.may_have_applied(&attempt.id, write.key()),
        }
    }

    /// Whether the group has so few sessions that it is not to blame if its machines have too many.
    pub fn are_few(&self, limits: &Limits) -> bool {
        self.bytes < limits.few_session_bytes()
    }

    /// Returns what all the sessions count for against [`Limits::session_bytes`].
    pub fn total_bytes(&self) -> usize {
        self.bytes
    }

    /// The size of one session, or of the one that a write with this stamp may yet begin. `None` if there is neither.
    pub fn bytes_to_keep(&self, scope: &Scope, stamp: Stamp) -> Option<usize> {
        let coming = (stamp >= self.floor).then_some(SESSION_BYTES + BLOCK_BYTES);
        self.by_id.get(scope).map(Parts::bytes).or(coming)
    }

    pub(super) fn add_up(&self) -> Usage {
        let mut usage = Usage::default();
        self.by_id.values().for_each(|parts| usage.change(parts.charged_to, 0, parts.bytes()));
        usage
    }
}
