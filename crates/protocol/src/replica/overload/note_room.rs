//! Back pressure on deletes of expired keys, while a backup has yet to hear of as many as the group can list.
//!
//! A backup keeps an expired record until a [note](crate::state::RemovalNotes) names its delete, and a group's notes are bounded. If
//! one that a [hold](crate::roster::Hold) has yet to pass were dropped, that backup could never be continued. So the delete waits
//! instead, as does a merge that would take many such notes to another group. Only the leader judges this, and no answer
//! depends on it.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Revision};
use rightlink_wire::{Access, Keys, Write};

use crate::Time;
use crate::env::Context;
use crate::message::query::Query;
use crate::ops::records::unapplied::only;
use crate::state::{Cause, GroupState, RemovalNotes};

/// Counting goes through all such notes, so the leader adds to its last count for this long.
const COUNT_LASTS: Duration = Duration::from_secs(1);
/// An empty leaf may take this much to its neighbour. A group that takes no more deletes still has room for 64 of those.
const MOST_BYTES_OF_A_MERGE: usize = 8 << 10;
const CAUSES: [Cause; 2] = [Cause::Delete, Cause::RangeDelete];

pub const NO_ROOM: &str = "the group has as many deletes of expired keys as it can list for a backup. Add an increment to each backup \
                           that `rightlink status` names, or release its hold. One range delete takes the room of one key";

#[derive(Default)]
pub struct NoteRoom {
    counted: Option<Count>,
}

struct Count {
    held_from: Revision,
    at: Time,
    /// What the notes of each of the [`CAUSES`] take, with those of the writes that are under way.
    bytes: [usize; 2],
}

impl NoteRoom {
    /// Counts the write's notes, unless they would displace one that a backup needs.
    #[cold]
    pub fn admits<'a>(
        &mut self,
        write: &Write,
        under_way: impl Iterator<Item = &'a Query>,
        state: &GroupState,
        env: &Context,
    ) -> bool {
        let notes = &state.ledger.ext.removals;
        let Some((kind, bytes)) = demand_of(write, notes) else { return true };
        let Some(held_from) = env.roster.held_from(state.group(), env.clock.read(env.now)) else {
            return true;
        };
        self.counted.take_if(|count| count.held_from != held_from || env.now - count.at >= COUNT_LASTS);
        let count = self.counted.get_or_insert_with(|| {
            let mut bytes = CAUSES.map(|cause| notes.bytes_of_lost_since(cause, &Fences::all(), held_from));
            let demands = under_way.filter_map(|query| demand_of(query.ask.write()?, notes));
            demands.for_each(|(kind, more)| bytes[kind] += more);
            Count { held_from, at: env.now, bytes }
        });
        // The rest is for the notes that come with a handoff, or from a leader that has just been replaced.
        let has_room = count.bytes[kind] + bytes <= CAUSES[kind].room() / 8 * 7;
        count.bytes[kind] += if has_room { bytes } else { 0 };
        has_room
    }
}

/// Whether an empty leaf with these keys must stay in its group until the backups have read its notes. Leaves that have expired
/// would otherwise all go to one group, which has no room for the notes of several.
pub fn detains(keys: &Fences, notes: &RemovalNotes, group: GroupId, env: &Context) -> bool {
    env.roster.held_from(group, env.clock.read(env.now)).is_some_and(|held_from| {
        CAUSES.iter().any(|&cause| notes.bytes_of_lost_since(cause, keys, held_from) > MOST_BYTES_OF_A_MERGE)
    })
}

/// Whether the write may delete anything. Most writes are puts, and this is all that they cost.
#[inline]
pub fn may_delete(write: &Write) -> bool {
    matches!(write, Write::Delete { .. } | Write::Clear { .. } | Write::Atomic(_))
        || matches!(write, Write::Conditional(write) if write.value.is_none())
}

/// Returns which of the [`CAUSES`] notes the write's deletes, and how much room those of expired keys take, if there are any.
fn demand_of(write: &Write, notes: &RemovalNotes) -> Option<(usize, usize)> {
    let (declaration, bytes) =
        (Some(write).filter(|write| may_delete(write))?.declaration(), |keys| notes.bytes_if_lost(&keys));
    let bytes = match declaration.keys {
        Keys::One(key) => bytes(only(key)),
        Keys::Range { from, to, .. } => bytes(Fences::new(from, to.map(|to| &to[..]))),
        Keys::Steps(atomic) => {
            let deletes =
                atomic.steps().filter_map(|step| step.change()).filter(|change| change.value.is_none());
            deletes.map(|change| bytes(only(change.key))).sum()
        }
        Keys::None | Keys::Near(_) | Keys::Rows(_) | Keys::Within { .. } | Keys::Any => 0,
    };
    (bytes > 0).then_some((usize::from(declaration.access == Access::Erase), bytes))
}
