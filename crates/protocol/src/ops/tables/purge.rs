//! Freeing the room of tables that have been dropped.
//!
//! A drop only changes the roster. Each leader then empties what it has of the table, and keeps looking, since records may still
//! come with a late put, a handoff or a recovery.

use std::time::Duration;

use rightlink_tree::{Fences, Level, Point};

use crate::env::{Env, Storage};
use crate::ops::records::clear;
use crate::ops::{Applied, Command, Probe, Proposals};
use crate::persist::Unread;
use crate::state::{Cause, GroupState, Leaf, Nodes};
use crate::{Format, Index, Time, planted};

const PERIOD: Duration = Duration::from_secs(1);
/// At twenty ticks a second, a group frees up to 80 MB a second.
const LEAVES_A_STEP: usize = 128;

/// Empties these keys, if the group serves them all. To feeds, backups and snapshots that is a range delete.
pub fn apply(keys: &Fences, at: Index, state: &mut GroupState) -> Applied {
    if state.nodes.extent(Level::LEAF, Point::At(&keys.low)).is_some_and(|extent| extent.encloses(keys)) {
        let revision = state.ledger.next_revision();
        clear::empty_keeping_past(keys, revision, at, &mut state.nodes, &state.ledger.ext.pins, |_| {});
        state.ledger.note_removal(Cause::RangeDelete, keys);
    }
    Applied::Nothing
}

/// The leader's half.
#[derive(Default)]
pub struct Purger {
    next_look_at: Time,
    step: Option<Probe>,
    /// The roster's edition and the group's last change when nothing was left.
    clean: (u64, Index),
    /// The keys that were dropped by then.
    dropped: Vec<Fences>,
}

impl Purger {
    pub fn tick(&mut self, state: &mut GroupState, proposals: &mut Proposals, env: &mut Env) {
        let now = (env.roster.edition, state.nodes.edited_at());
        if env.now < self.next_look_at
            || now == self.clean
            || (planted!(PurgeLooksOnce) && now.0 == self.clean.0)
            || state.ledger.format() < Format::V10
            || self.step.is_some_and(|step| !proposals.has_applied(step))
        {
            return;
        }
        // Only the log's note of the drop keeps a read from finding the table empty.
        if super::drops::unlogged(&env.roster, &state.ledger).is_some() {
            return;
        }
        let dropped = Vec::from_iter(env.roster.tables().dropped_keys().iter());
        let since = if dropped == self.dropped { self.clean.1 } else { Index(0) };
        let mut is_clean = true;
        for keys in &dropped {
            match first_left(keys, since, &mut state.nodes, &mut env.storage) {
                Ok(Some(keys)) => {
                    proposals.push(&Command::Purge(keys));
                    self.step = Some(proposals.probe());
                    return env.hasten_background_work();
                }
                Ok(None) => {}
                // The page would not be kept for a whole period.
                Err(Unread::Reading(_)) => return env.hasten_background_work(),
                Err(Unread::Damaged(_)) => is_clean = false,
            }
        }
        self.next_look_at = env.now + PERIOD;
        if is_clean {
            (self.clean, self.dropped) = (now, dropped);
        }
    }
}

/// Returns the first few leaves' worth of `keys` in which records are left. Leaves that have not changed `since` have none.
fn first_left(
    keys: &Fences,
    since: Index,
    nodes: &mut Nodes,
    storage: &mut Storage,
) -> Result<Option<Fences>, Unread> {
    let is_suspect = |node: &&crate::state::Node| {
        !node.leaving && node.changed_at >= since && node.leaf().and_then(Leaf::exact_records) != Some(0)
    };
    // At most two leaves also have other keys, so one of three suspects is wholly inside.
    let suspects = nodes.overlapping(Level::LEAF, keys).filter(is_suspect).take(3);
    let mut verdict = Ok(None);
    for leaf in Vec::from_iter(suspects.map(|node| node.fences().clone())) {
        let own = leaf.intersect(keys).expect("they overlap");
        if own != leaf {
            match nodes.fetch(Point::At(&own.low), &mut storage.pages, &mut storage.cache) {
                Some((_, Ok(records))) if records.within(&own).len() > 0 => {}
                Some((_, Err(unread))) => {
                    verdict = Err(unread);
                    continue;
                }
                _ => continue,
            }
        }
        let rest = Fences { low: own.low, high: keys.high.clone() };
        let mut step =
            nodes.extents_within(Level::LEAF, &rest).next().expect("the group serves the first leaf");
        if let Some(last) = nodes.overlapping(Level::LEAF, &step).nth(LEAVES_A_STEP - 1) {
            step.high = step.high.min(last.fences().high.clone());
        }
        return Ok(Some(step));
    }
    verdict
}
