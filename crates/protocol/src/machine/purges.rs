//! Removing the last traces of deleted records from this machine.
//!
//! A delete only hides a record beneath a later page. It also stays in pages that its leaf once shared with others, in what is kept
//! for snapshots, in the log and in free space. So each replica writes again every leaf that may have such a page. Checkpoints then
//! free the old pages and cover the log, and the disk clears all that is free.
//!
//! A table may have been dropped and restored, which leaves its records under the old number too. So a purge in any table also
//! removes what is left of all that have been dropped.
//!
//! A leaf's past goes with it in a handoff, and may come from a machine that has not got so far. So until the purge ends, a machine
//! goes on forgetting the past of its keys, unless that is known to be from after the delete.
//!
//! Nothing of this is saved. A machine that restarts begins again when it is next asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, Level, Point, RangeSet, Revision};
use rightlink_wire::{TableId, ordinary_keys};

use super::replicas::Replicas;
use crate::admin::{Purge, PurgeProgress};
use crate::env::{Env, Network, Storage};
use crate::persist::Unread;
use crate::replica::Replica;
use crate::state::{Node, Nodes};
use crate::storage::{DiskRequest, FileTrouble, PageId};
use crate::{Index, Time};

const MOST_AT_ONCE: usize = 8;
/// A purge ends when nobody has asked about it for so long. After its first round, it waits for the slowest machine.
const KEPT_UNASKED: Duration = Duration::from_secs(30);
const KEPT_BETWEEN_ROUNDS: Duration = Duration::from_secs(600);
/// A replica that has stopped is not purged. Most are dropped within this time.
const TIME_TO_DROP: Duration = Duration::from_secs(10);
/// In one tick a replica looks at so many leaves, and reads so much of them. A leaf counts as the least of these.
const LOOKS_A_TICK: usize = 4096;
const BYTES_A_TICK: usize = 1 << 20;
const LEAST_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Purges {
    by_id: BTreeMap<u64, Running>,
    /// The number of the last wipe that the disk was asked for.
    wipes: u64,
}

/// The keys whose records must leave no trace.
struct Doomed {
    named: RangeSet,
    /// Those of the tables that have been dropped.
    dropped: RangeSet,
}

struct Running {
    keys: Doomed,
    wipes: bool,
    began_at: Time,
    asked_at: Time,
    step: Step,
    /// The keys that each replica served when it had been rewritten, and its last revision by then, which is past their delete.
    rewritten: Vec<(RangeSet, Revision)>,
    /// Every machine has been through the first round.
    is_second_round: bool,
    /// The machine had a replica that had stopped when the others were done.
    leaves_remains: bool,
}

enum Step {
    /// The replicas that are not done, each with what it last waited for.
    Rewrite(BTreeMap<GroupId, (Rewrite, &'static str)>),
    /// Until the machine has taken so many checkpoints. All old pages have then been released.
    Release(u64),
    /// Until checkpoints have freed these pages. They pass over one that is being read, which can take any time.
    Free {
        pages: BTreeSet<PageId>,
        are_in_use: bool,
    },
    /// Until it has taken so many. The last but one is then durable, so no restart brings the old pages back.
    Settle(u64),
    Wipe(u64),
    Done,
}

/// One replica's part.
struct Rewrite {
    /// It must have applied this entry.
    applied: Index,
    /// The parcel index must have been sent the entries of all records up to this revision, so that none comes later.
    revision: Option<Revision>,
    /// Where the look at its leaves goes on.
    cursor: Option<Key>,
    /// The keys of the leaves before that which are being read.
    reading: Vec<Fences>,
}

impl Purges {
    pub fn ask(
        &mut self,
        purge: Purge,
        replicas: &Replicas,
        files: FileTrouble,
        env: &mut Network,
    ) -> PurgeProgress {
        if self.by_id.get(&purge.id).is_none_or(|running| purge.wipes && !running.wipes) {
            if self.by_id.values().filter(|running| !matches!(running.step, Step::Done)).count()
                >= MOST_AT_ONCE
            {
                return PurgeProgress::Waiting("is busy with other purges".into());
            }
            let is_second_round = self.by_id.contains_key(&purge.id);
            self.by_id.insert(purge.id, Running { is_second_round, ..Running::new(&purge, replicas, env) });
        }
        let running = self.by_id.get_mut(&purge.id).expect("it has begun");
        running.asked_at = env.now;
        env.hasten_background_work();
        PurgeProgress::Waiting(match &running.step {
            Step::Rewrite(replicas) => match replicas.first_key_value() {
                Some((group, (_, obstacle))) => format!("{obstacle} in group {group}"),
                None => "is removing a replica".into(),
            },
            Step::Free { are_in_use: true, .. } => {
                "is waiting for its disk to finish with an old page".into()
            }
            Step::Release(_) | Step::Free { .. } | Step::Settle(_) => "is waiting for a checkpoint".into(),
            Step::Wipe(_) => "is clearing the free space of its files".into(),
            Step::Done => {
                let remains = running
                    .leaves_remains
                    .then(|| "keeps the remains of a group, which `rightlink status` lists".into());
                let damaged =
                    files.has_set_aside.then(|| "has set files aside in its folder `damaged`".into());
                return PurgeProgress::Done { leftovers: remains.into_iter().chain(damaged).collect() };
            }
        })
    }

    pub fn tick(&mut self, replicas: &mut Replicas, env: &mut Env) {
        self.by_id.retain(|_, running| {
            let awaits_round = !running.wipes && matches!(running.step, Step::Done);
            env.now - running.asked_at < if awaits_round { KEPT_BETWEEN_ROUNDS } else { KEPT_UNASKED }
        });
        for Running { keys, step, rewritten, is_second_round, began_at, leaves_remains, .. } in
            self.by_id.values_mut()
        {
            if *is_second_round && matches!(step, Step::Done) {
                continue;
            }
            for replica in replicas.iter_mut().filter(|replica| !replica.is_halted()) {
                forget_past(&keys.named, rewritten, &mut replica.state_mut().nodes);
                forget_dropped(&keys.dropped, &mut replica.state_mut().nodes);
            }
            step.follow_checkpoints(env);
            let Step::Rewrite(rewrites) = step else { continue };
            env.hasten_background_work();
            rewrites.retain(|&group, (rewrite, obstacle)| {
                let Some(replica) = replicas.get_mut(group).filter(|replica| !replica.is_halted()) else {
                    return false;
                };
                if let Err(found) = rewrite.step(keys, replica, &mut env.storage) {
                    *obstacle = found;
                    return true;
                }
                let (state, mut served) = (&replica.core().state, RangeSet::default());
                for keys in keys.named.iter() {
                    state.nodes.extents_within(Level::LEAF, &keys).for_each(|extent| served.insert(&extent));
                }
                rewritten.push((served, state.ledger.last_revision()));
                false
            });
            *leaves_remains =
                replicas.iter().any(|it| it.is_halted() && it.core().state.nodes.leaf_count() > 0);
            let awaits_drop =
                replicas.is_dropping() || (*leaves_remains && env.now - *began_at < TIME_TO_DROP);
            if rewrites.is_empty() && !awaits_drop {
                *step = Step::Release(env.counters.checkpoints + 2);
            }
        }
    }

    #[inline]
    pub fn await_checkpoint(&self, checkpoints: u64) -> bool {
        self.by_id.values().any(|running| match running.step {
            Step::Release(due) | Step::Settle(due) => checkpoints < due,
            Step::Free { are_in_use, .. } => !are_in_use,
            Step::Rewrite(_) | Step::Wipe(_) | Step::Done => false,
        })
    }

    /// Returns the request for a wipe, once the disk has been given the checkpoints that must come before it.
    #[inline]
    pub fn take_wipe(&mut self, env: &Network) -> Option<DiskRequest> {
        let is_due = |running: &&mut Running| matches!(running.step, Step::Settle(due) if due <= env.counters.checkpoints);
        let running = self.by_id.values_mut().find(is_due)?;
        self.wipes += 1;
        running.step = if running.wipes { Step::Wipe(self.wipes) } else { Step::Done };
        running.wipes.then_some(DiskRequest::Wipe(self.wipes))
    }

    pub fn handle_wiped(&mut self, number: u64) {
        for running in
            self.by_id.values_mut().filter(|it| matches!(it.step, Step::Wipe(own) if own <= number))
        {
            running.step = Step::Done;
        }
    }
}

impl Step {
    fn follow_checkpoints(&mut self, env: &Env) {
        let (store, taken) = (&env.storage.pages, env.counters.checkpoints);
        if matches!(*self, Step::Release(due) if due <= taken) {
            *self = Step::Free { pages: store.unfreed(), are_in_use: false };
        }
        if let Step::Free { pages, are_in_use } = self {
            *pages = &*pages & &store.unfreed();
            *are_in_use = pages.iter().all(|&page| store.is_in_use(page));
            if pages.is_empty() {
                *self = Step::Settle(taken + 1);
            }
        }
    }
}

impl Doomed {
    fn of(purge: &Purge, env: &Network) -> Doomed {
        let mut named = RangeSet::default();
        purge.keys.iter().filter(|range| !range.is_empty()).for_each(|range| named.insert(range));
        let is_in_table = named.iter().any(|keys| TableId::of(&keys.low).is_some());
        let dropped = if is_in_table { env.roster.tables().dropped_keys() } else { RangeSet::default() };
        Doomed { named, dropped }
    }

    /// Whether the leaf's pages may have a record of one of these keys. Nothing says which keys a shared page has.
    fn may_be_in(&self, node: &Node) -> bool {
        [&self.named, &self.dropped].iter().any(|keys| keys.overlapping(node.fences()).next().is_some())
            || node.leaf().is_some_and(|leaf| leaf.is_clipped())
    }
}

impl Running {
    fn new(purge: &Purge, replicas: &Replicas, env: &Network) -> Running {
        let applied = BTreeMap::from_iter(purge.applied.iter().copied());
        let rewrites = replicas.active().map(|replica| {
            let group = replica.core().state.group();
            let applied = applied.get(&group).copied().unwrap_or_default();
            (
                group,
                (
                    Rewrite { applied, revision: None, cursor: Some(Key::first()), reading: Vec::new() },
                    "is beginning",
                ),
            )
        });
        Running {
            step: Step::Rewrite(rewrites.collect()),
            rewritten: Vec::new(),
            is_second_round: false,
            keys: Doomed::of(purge, env),
            wipes: purge.wipes,
            began_at: env.now,
            asked_at: env.now,
            leaves_remains: false,
        }
    }
}

impl Rewrite {
    /// Does one tick's work. The error says what the replica is waiting for, as the rest of a sentence about its machine.
    fn step(
        &mut self,
        keys: &Doomed,
        replica: &mut Replica,
        storage: &mut Storage,
    ) -> Result<(), &'static str> {
        let (applied, is_sending) = (replica.core().consensus.applied().index, replica.is_sending());
        let state = replica.state_mut();
        if applied < self.applied || !state.staged.is_clear() {
            self.cursor = Some(Key::first());
            return Err("is catching up");
        }
        if self.revision.is_none() {
            state.nodes.redo_mut().flush_to(applied);
        }
        let (revision, indexed) =
            (*self.revision.get_or_insert(state.ledger.last_revision()), &state.ledger.ext.indexed);
        // A group that has given the leaf away may have read the record before, and still have its entry to send.
        let is_owed = |keys: Fences| indexed.least_owed(&keys) <= revision;
        if indexed.build.is_on()
            && keys.named.iter().filter_map(|keys| keys.intersect(&ordinary_keys())).any(is_owed)
        {
            return Err("is waiting for the parcel index");
        }
        if storage.pages.is_store_busy() || !storage.log.room.may_rewrite() {
            return Err("has a disk that is too busy or too full to write leaves");
        }
        if self.reading.is_empty() {
            self.look_further(keys, &state.nodes);
        }
        let mut obstacle = "is writing leaves again";
        self.reading.retain_mut(|rest| match rewrite_first(rest, keys, &mut state.nodes, storage) {
            Ok(has_more) => has_more,
            Err(found) => {
                obstacle = found;
                true
            }
        });
        if self.cursor.is_some() || !self.reading.is_empty() || state.nodes.redo().is_flushing() {
            Err(obstacle)
        } else if is_sending {
            Err("is sending a copy")
        } else {
            Ok(())
        }
    }

    fn look_further(&mut self, keys: &Doomed, nodes: &Nodes) {
        let Some(from) = self.cursor.take() else { return };
        let mut bytes = 0;
        for (looks, node) in nodes.overlapping(Level::LEAF, &Fences::new(&from, None)).enumerate() {
            if looks >= LOOKS_A_TICK || bytes >= BYTES_A_TICK {
                self.cursor = Some(node.fences().low.clone());
                return;
            }
            if keys.may_be_in(node) || node.ext.past.is_clipped() {
                self.reading.push(node.fences().clone());
                bytes += node.bytes().max(LEAST_BYTES);
            }
        }
    }
}

fn forget_past(keys: &RangeSet, rewritten: &[(RangeSet, Revision)], nodes: &mut Nodes) {
    if nodes.with_past().is_empty() {
        return;
    }
    for keys in keys.iter() {
        let is_later = |node: &Node| {
            let Some(own) = node.fences().intersect(&keys) else { return false };
            rewritten
                .iter()
                .any(|(served, revision)| served.encloses(&own) && node.ext.past.is_all_after(*revision))
        };
        let leaves = nodes
            .overlapping(Level::LEAF, &keys)
            .filter(|node| node.ext.past.has_layers() && !is_later(node));
        for (key, past) in Vec::from_iter(leaves.map(|node| (node.key(), node.ext.past.forgotten()))) {
            nodes.set_past(&key, past);
        }
    }
}

/// Cuts these keys out of every past. Other tables in the same leaves keep theirs.
fn forget_dropped(dropped: &RangeSet, nodes: &mut Nodes) {
    if nodes.with_past().is_empty() {
        return;
    }
    for keys in dropped.iter() {
        let cut = |node: &Node| Some((node.key(), node.past_without(&keys)?));
        for (key, past) in Vec::from_iter(nodes.overlapping(Level::LEAF, &keys).filter_map(cut)) {
            nodes.set_past(&key, past);
        }
    }
}

/// Has the first leaf of `rest` give up its suspect pages, takes its keys from those, and returns whether any are left.
fn rewrite_first(
    rest: &mut Fences,
    keys: &Doomed,
    nodes: &mut Nodes,
    storage: &mut Storage,
) -> Result<bool, &'static str> {
    let describe = |unread| match unread {
        Unread::Reading(_) => "is reading leaves",
        Unread::Damaged(_) => "has a damaged leaf",
    };
    let Some(node) = nodes.overlapping(Level::LEAF, rest).next() else { return Ok(false) };
    if node.leaving {
        return Err("has a leaf in a handoff");
    }
    let (key, fences, is_suspect) = (node.key(), node.fences().clone(), keys.may_be_in(node));
    let pages = &mut storage.pages;
    if node.ext.past.is_clipped() {
        nodes.set_past(&key, node.rewritten_past(pages).map_err(describe)?);
    }
    if is_suspect {
        let point = Point::At(&key.1);
        let records =
            nodes.fetch(point, pages, &mut storage.cache).expect("the leaf is here").1.map_err(describe)?;
        if keys.dropped.overlapping(&fences).any(|dropped| records.within(&dropped).len() > 0) {
            return Err("is emptying a table that was dropped");
        }
        nodes.rearrange(point, |leaf| leaf.flatten());
    }
    let Some(low) = fences.high.key().filter(|low| rest.contains(low)) else { return Ok(false) };
    rest.low = low.clone();
    Ok(true)
}
