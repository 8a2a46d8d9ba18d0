//! Spreading the index's range over the groups before a build fills it.
//!
//! The range begins in one group, and a build would fill that far faster than leaves can be copied off it. Nobody knows how parcel
//! ids are distributed, but each group has a sample. So its leader draws a few of its records, and at the entry of each has the
//! range [scattered](crate::replica::balance::Scatterer). The sorted entries of all groups wait a moment for that.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Revision};
use rightlink_wire::{Outcome, index_keys, ordinary_keys};

use super::IndexCommand;
use super::outbox::Outbox;
use super::reading::{OwedPage, read_page};
use crate::Time;
use crate::admin::Chore;
use crate::env::{Env, Network};
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::roster::IndexBuild;
use crate::state::{GroupState, Nodes};

/// While the cluster has clients, its cuts are this far apart on average. Each is a handoff of which every machine hears, and the
/// first ones all go to one group.
const CUT_EVERY: Duration = Duration::from_millis(25);
/// The last cut has so long.
const SPAN: Duration = Duration::from_secs(2);
/// A cluster with less than so many runs of data leaves its index to ordinary moves.
const FEWEST_RUNS: usize = 16;
/// The range is cut about so many times, or twice for each group. No group makes more cuts than it has runs of data.
const CUTS: (usize, usize) = (128, 2);

pub struct Spreader {
    /// The leaves from which a record is still to be drawn, each with the time for that.
    unread: Vec<(Time, Fences)>,
    /// The entries at which the range is still to be cut, and those that have been asked for.
    cuts: Vec<Key>,
    in_flight: BTreeMap<InternalQueryId, Key>,
    until: Time,
}

impl Spreader {
    /// Returns none if the index will be small.
    pub fn new(nodes: &Nodes, env: &mut Network) -> Option<Spreader> {
        let known_bytes: f32 = env.load.loads.iter().map(|load| load.bytes).sum();
        if known_bytes < (FEWEST_RUNS * env.limits.run_bytes) as f32 || env.is_held(Chore::Balance) {
            return None;
        }
        let runs = (nodes.total().bytes as f32 / env.limits.run_bytes as f32 + env.rng.f32()) as usize;
        let (groups, now) = (env.roster.groups.len(), env.now);
        let most = CUTS.1.max(CUTS.0 / groups);
        let span =
            if env.load.budget.has_clients() { CUT_EVERY * (most * groups) as u32 } else { Duration::ZERO };
        let count = runs.min(most);
        let leaves = env.rng.choose_multiple(nodes.overlapping(Level::LEAF, &ordinary_keys()), count);
        let unread = leaves
            .into_iter()
            .map(|leaf| (now + span.mul_f32(env.rng.f32()), leaf.fences().clone()))
            .collect();
        Some(Spreader { unread, cuts: Vec::new(), in_flight: BTreeMap::new(), until: now + span + SPAN })
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.until
    }

    pub fn tick(&mut self, build: IndexBuild, outbox: &mut Outbox, state: &mut GroupState, env: &mut Env) {
        self.unread.retain(|(due_at, leaf)| {
            let page = (env.now >= *due_at).then(|| read_page(leaf, Revision::NONE, 1, state, env));
            let Some(OwedPage { entries, .. }) = page.flatten() else { return true };
            self.cuts.extend(entries.iter().map(Key::from));
            // A part without an entry would be absorbed again. The command changes nothing.
            outbox.push(&entries, IndexCommand::Advance(build, Revision::NONE));
            false
        });
        for cut in self.cuts.drain(..) {
            let (id, keys) = (InternalQueryId(env.rng.u64(..)), Fences { low: cut.clone(), ..index_keys() });
            env.errands.push(InternalQuery { group: state.group(), id, ask: Ask::Scatter(keys) });
            self.in_flight.insert(id, cut);
        }
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        self.cuts.extend(self.in_flight.remove(&id).filter(|_| matches!(outcome, Outcome::Failed(_))));
    }
}
