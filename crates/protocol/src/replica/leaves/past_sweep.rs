//! Going through the leaves that have a [past](crate::state::Past), to drop what no snapshot needs or the machine has no room for.
//!
//! Each replica does this by itself and at its own pace.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use rightlink_tree::{Level, Revision};

use super::history_room;
use crate::env::Env;
use crate::persist::Unread;
use crate::state::{GroupState, NodeKey, Pin};
use crate::{Moment, Time};

/// At how many leaves one tick looks: if the last one found nothing to do, if it did, and when room is short.
const IDLE_LOOKS_A_TICK: usize = 8;
const LOOKS_A_TICK: usize = 256;
const HURRIED_LOOKS_A_TICK: usize = 2048;
/// Clients' reads queue behind what is read for thinning, and wait while it is compared. A leaf counts as the least of these.
const BYTES_A_TICK: usize = 512 << 10;
const LEAST_BYTES: usize = 8 << 10;
/// A pin that is still being opened may rely on what was kept for a later one, of any keys. None takes longer than this to arrive.
const LONGEST_OPENING: Duration = Duration::from_secs(12);
/// A page that could not be read is tried again each second. A past is given up only when that has failed for so long.
const TIME_TO_MEND: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct PastSweep {
    resume_after: Option<NodeKey>,
    /// The leaves whose pages are being read.
    reading: Vec<NodeKey>,
    /// Bytes that were asked for and that no tick has paid for yet.
    owed_bytes: usize,
    has_found_work: bool,
    /// A leaf whose past is so large that it should split.
    oversized: Option<NodeKey>,
    /// The greatest revision of any pin so far.
    latest_pin: Option<Revision>,
    /// The revisions by which that has lately risen, each with its time. Pins from the first of them on are recent.
    recent_leaps: Vec<(Revision, Time)>,
    /// Since when each past with a damaged page has had one.
    damaged_since: BTreeMap<NodeKey, Time>,
}

impl PastSweep {
    pub fn tick(&mut self, state: &mut GroupState, env: &mut Env) {
        self.owed_bytes = self.owed_bytes.saturating_sub(BYTES_A_TICK);
        self.reading.retain(|key| matches!(thin(key, state, env), Err(Unread::Reading(_))));
        self.oversized.take_if(|key| !matches!(ask_for_split(key, state, env), Err(Unread::Reading(_))));
        self.note_leaps(state, env.now);
        self.damaged_since.retain(|key, _| {
            state.nodes.get(key).is_some_and(|node| node.ext.past.is_damaged(&env.storage.pages))
        });
        if state.nodes.with_past().is_empty() {
            return;
        }
        let is_short = history_room::is_used_up(env);
        let looks = match std::mem::take(&mut self.has_found_work) {
            _ if is_short => HURRIED_LOOKS_A_TICK,
            true => LOOKS_A_TICK,
            false => IDLE_LOOKS_A_TICK,
        };
        let from = self.resume_after.take().map_or(Bound::Unbounded, Bound::Excluded);
        let stretch =
            Vec::from_iter(state.nodes.with_past().range((from, Bound::Unbounded)).take(looks).cloned());
        self.resume_after = stretch.get(looks - 1).cloned();
        let may_read = self.reading.is_empty();
        for key in stretch {
            let node = state.nodes.get(&key).expect("the index is exact");
            let past = &node.ext.past;
            if self.oversized.is_none() && node.has_large_past() {
                self.oversized = Some(key.clone());
            }
            let is_lost = past.is_damaged(&env.storage.pages)
                && env.now - *self.damaged_since.entry(key.clone()).or_insert(env.now) >= TIME_TO_MEND;
            let is_recent = |pin: &Pin| {
                self.recent_leaps.first().is_some_and(|&(first, _)| pin.snapshot.revision >= first)
            };
            let pins = state
                .ledger
                .ext
                .pins
                .iter()
                .filter(|pin| is_recent(pin) || pin.snapshot.keys.overlaps(node.fences()));
            if past.has_layers() && (is_short || is_lost) {
                env.moments |= Moment::HistoryGivenUp;
                state.nodes.set_past(&key, past.forgotten());
            } else if let Some(pruned) = past.pruned(pins.map(|pin| pin.snapshot.revision)) {
                env.hasten_background_work();
                state.nodes.set_past(&key, pruned);
            } else if !node.has_thick_past() {
                continue;
            } else if may_read && self.owed_bytes < BYTES_A_TICK {
                env.hasten_background_work();
                self.owed_bytes += node.bytes().max(LEAST_BYTES);
                if let Err(Unread::Reading(_)) = thin(&key, state, env) {
                    self.reading.push(key);
                }
            }
            self.has_found_work = true;
        }
    }

    fn note_leaps(&mut self, state: &GroupState, now: Time) {
        let latest = state.ledger.ext.pins.latest();
        if latest > self.latest_pin {
            let new = state
                .ledger
                .ext
                .pins
                .iter()
                .map(|pin| pin.snapshot.revision)
                .find(|&it| Some(it) > self.latest_pin);
            self.recent_leaps.extend(new.map(|revision| (revision, now)));
            self.latest_pin = latest;
        }
        self.recent_leaps.retain(|&(_, at)| now - at < LONGEST_OPENING);
    }
}

fn thin(key: &NodeKey, state: &mut GroupState, env: &mut Env) -> Result<(), Unread> {
    debug_assert_eq!(key.0, Level::LEAF);
    let Some(node) = state.nodes.get(key).filter(|node| node.has_thick_past()) else { return Ok(()) };
    let thinned = node.thinned_past(&mut env.storage.pages)?;
    env.moments |= Moment::HistoryThinned;
    state.nodes.set_past(key, thinned);
    Ok(())
}

/// Tells the replica's splitter, if it leads, where to cut a leaf with a large past.
fn ask_for_split(key: &NodeKey, state: &mut GroupState, env: &mut Env) -> Result<(), Unread> {
    let node = state.nodes.get(key).filter(|node| node.has_large_past());
    state.nodes.wanted_cut = node.map_or(Ok(None), |node| node.middle_of_past(&mut env.storage.pages))?;
    Ok(())
}
