//! Removes the entries of records that retention has removed. They lie all over the index, so its leaves are read in turn.

use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Point};
use rightlink_wire::INDEX_START;

use super::entry;
use crate::env::Env;
use crate::ops::records::expire::Expiry;
use crate::ops::{Command, Proposals};
use crate::persist::Unread;
use crate::state::{GroupState, read_ahead};
use crate::{Retention, Time, TimeOfDay};

/// So the index is read so many times in a retention, and has that share more entries than there are records.
const PASSES_A_RETENTION: u32 = 8;
/// An entry outlives its record by one period, up to this, in case the retention is changed before the record has gone.
const LONGEST_GRACE: Duration = Duration::from_secs(3600);
const LEAVES_A_TICK: usize = 16;
const KEYS_A_COMMAND: usize = 512;

#[derive(Default)]
pub struct IndexSweep {
    next_pass_at: Time,
    /// Where the pass that is under way goes on.
    cursor: Option<Key>,
}

impl IndexSweep {
    /// Goes on with the current pass, or begins one if it is due. What is dated before `horizon` has expired.
    pub fn tick(
        &mut self,
        retention: &Retention,
        horizon: TimeOfDay,
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        // Only while both say that it is on is every key there an entry.
        if !state.ledger.ext.indexed.build.is_on()
            || state.ledger.ext.indexed.build != env.roster.parcel_index()
        {
            return;
        }
        let period = retention.span / PASSES_A_RETENTION;
        self.next_pass_at = self.next_pass_at.min(env.now + period);
        if self.cursor.is_none() && env.now >= self.next_pass_at {
            (self.cursor, self.next_pass_at) = (Some(INDEX_START.into()), env.now + period);
        }
        let horizon = horizon.earlier_by(period.min(LONGEST_GRACE));
        let has_expired = |entry: &&[u8]| {
            let record = entry::position_of_entry(entry).map(|position| entry::record_at(&position, b"any"));
            record.is_some_and(|record| retention.has_expired(&record, horizon))
        };
        for _ in 0..LEAVES_A_TICK {
            let Some(rest) = self.cursor.take().map(|cursor| Fences::new(&cursor, None)) else { return };
            let Some(keys) =
                state.nodes.overlapping(Level::LEAF, &rest).find_map(|leaf| leaf.fences().intersect(&rest))
            else {
                return;
            };
            self.cursor = keys.high.key().cloned();
            match state.nodes.fetch(Point::At(&keys.low), &mut env.storage.pages, &mut env.storage.cache) {
                Some((_, Ok(records))) => {
                    let expired: Vec<_> = records
                        .within(&keys)
                        .map(|entry| entry.key)
                        .filter(has_expired)
                        .map(Key::from)
                        .collect();
                    for keys in expired.chunks(KEYS_A_COMMAND) {
                        proposals.push(&Command::Expire(Expiry::Keys(keys.to_vec())));
                    }
                }
                Some((_, Err(Unread::Reading(_)))) => {
                    let coming = state.nodes.overlapping(Level::LEAF, &rest).take(LEAVES_A_TICK);
                    read_ahead(coming.take_while(|leaf| !leaf.is_segment()), &mut env.storage.pages);
                    self.cursor = Some(keys.low);
                    return;
                }
                // The next pass will come by again.
                Some((_, Err(Unread::Damaged(_)))) | None => {}
            }
        }
    }
}
