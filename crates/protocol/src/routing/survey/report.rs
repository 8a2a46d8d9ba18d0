//! What one group tells a survey: its extents, a page at a time, and the counts of its handoffs.

use rightlink_tree::{Key, Level};

use crate::base::codec;
use crate::env::Context;
use crate::message::routing::Holdings;
use crate::state::{GroupState, NodeKey, Tally};

/// Every group may have a page on its way to the surveyor at once. This holds about a thousand extents.
const PAGE_BYTES: usize = 32 << 10;

impl Holdings {
    /// Returns the page that begins at `from`. It has at least one extent, and ends when it is full or fills half a frame.
    pub fn of(state: &GroupState, from: Option<NodeKey>, env: &Context) -> Holdings {
        let mut rest = state.nodes.extents_from(from.clone().unwrap_or((Level::LEAF, Key::first())));
        let (mut extents, mut bytes) = (Vec::new(), 0);
        while bytes < PAGE_BYTES.min(env.limits.frame_bytes / 2)
            && let Some(extent) = rest.next()
        {
            bytes += codec::encoded_len(&extent);
            extents.push(extent);
        }
        // The next page begins where this one ends, since the group may gain the keys in between before it is asked.
        let end = extents.last().map(|(level, fences)| match fences.high.key() {
            Some(high) => (*level, high.clone()),
            None => (level.above(), Key::first()),
        });
        let (next, tally) = (rest.next().and(end), state.ledger.handoffs.tally().clone());
        Holdings { leader: env.me, from, next, extents, tally }
    }
}

/// Returns the counts that hold for two pages together, although the group changed between them. Whatever it had given
/// away by either may be missing from its extents, and only what it had taken by both is sure to be among them.
pub fn combine_tallies(earlier: Tally, mut later: Tally) -> Tally {
    for (receiver, number) in earlier.given {
        let given = later.given.entry(receiver).or_default();
        *given = number.max(*given);
    }
    for (giver, taken) in &mut later.taken {
        *taken = earlier.taken.get(giver).copied().unwrap_or_default().min(*taken);
    }
    later
}
