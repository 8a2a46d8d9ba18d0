//! A machine that starts fetches the trail, since its disk may be empty or old. It is not ready until it has synced that.
//!
//! Usually it asks its partners and the members of the roster's group, one at a time. The latter are spread over the zones, so they
//! have the trail even if all its partners are as new as it is.
//!
//! A disk that has lost data may have been one of the only two with some entry, and any machine may be the other. So its node asks
//! every machine. It is ready without those that are silent, but not from when one of them returns until it has been asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::spread::{MESSAGE_BYTES, ask_for_entries};
use super::trail::{BUCKETS, bucket_of};
use crate::audit::AuditEntry;
use crate::env::Env;
use crate::persist::LogRecord;
use crate::storage::LogSeq;
use crate::{Format, MachineId, Time, codec};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// How much of the other machines' trails this one has got since it started.
#[derive(Default)]
pub struct CatchUp {
    /// For each machine that has answered, the buckets of which this one has all that it had.
    fetched: BTreeMap<MachineId, BTreeSet<usize>>,
    /// The machine whose answer is awaited, and until when.
    asked: Option<(MachineId, Time)>,
    /// The batch by which all is on disk, once no source that answers is left.
    ends_with: Option<LogSeq>,
    /// The sources that were silent by then, if the disk has lost data.
    passed_over: Vec<MachineId>,
}

impl CatchUp {
    /// Begins the fetch of a start that has found whether its disk `is_behind` what its computer has written.
    pub fn new(is_behind: bool, env: &mut Env) -> CatchUp {
        let is_new = env.roster.has_admitted(env.me, env.start);
        if is_behind && !is_new && env.roster.is_first_shard(env.me) {
            // The next sync moves the mark, so this must be on disk by then to survive another restart.
            note_loss(true, env);
        }
        CatchUp::default()
    }

    pub fn is_pending(&self, env: &Env) -> bool {
        self.ends_with.is_none_or(|batch| batch > env.storage.log.synced())
            || self.passed_over.iter().any(|&source| !env.peers.is_unresponsive(env.now, source))
    }

    /// Returns the machines that may have the only copy of an entry which this disk has lost.
    pub fn passed_over(&self) -> &[MachineId] {
        &self.passed_over
    }

    /// Asks the next source, or concludes. A silent source is passed over, but at least one must have answered.
    pub fn advance(&mut self, env: &mut Env) {
        if self.ends_with.is_some() && !env.audit.has_lost_entries {
            return;
        }
        let is_whole = |buckets: &BTreeSet<usize>| buckets.len() == BUCKETS;
        let mut left = if self.ends_with.is_some() { self.passed_over.clone() } else { sources(env) };
        left.retain(|source| {
            env.roster.machines.contains_key(source) && !self.fetched.get(source).is_some_and(is_whole)
        });
        left.iter().for_each(|&source| env.rely_on(source));
        let next = left.iter().copied().find(|&source| !env.peers.is_unresponsive(env.now, source));
        if let Some(source) = next
            && self.asked.is_none_or(|(asked, until)| asked != source || env.now >= until)
        {
            self.asked = Some((source, env.now + ASK_AGAIN_AFTER));
            ask_for_entries(source, env);
        }
        let has_got_further = match self.ends_with {
            Some(_) => left.len() < self.passed_over.len(),
            // The roster of an old disk does not list every machine.
            None if env.audit.has_lost_entries && env.identity.roster_check.is_pending() => false,
            None => next.is_none() && (left.is_empty() || self.fetched.values().any(is_whole)),
        };
        if has_got_further {
            self.ends_with = Some(env.audit.logged_in);
            self.passed_over = if env.audit.has_lost_entries { left } else { Vec::new() };
            self.fetched.retain(|source, _| self.passed_over.contains(source));
            if self.passed_over.is_empty() {
                note_loss(false, env);
            }
        }
    }

    /// Notes that all of an answer has been stored.
    pub fn note_answer(&mut self, from: MachineId, entries: &[AuditEntry], env: &mut Env) {
        if (self.ends_with.is_none() || self.passed_over.contains(&from))
            && !env.roster.share_a_node(from, env.me)
        {
            self.fetched.entry(from).or_default().extend(buckets_compared(entries));
            if self.asked.take_if(|(asked, _)| *asked == from).is_some() {
                self.advance(env);
            }
        }
    }
}

/// Records whether the disk lacks entries that it may have had. Format 9 has no record for that, so there a restart forgets it.
fn note_loss(has_lost_entries: bool, env: &mut Env) {
    if std::mem::replace(&mut env.audit.has_lost_entries, has_lost_entries) != has_lost_entries
        && env.format() >= Format::V10
    {
        env.storage.log.append(&LogRecord::TrailLost(has_lost_entries));
    }
}

/// Returns the machines to ask, all on other nodes.
fn sources(env: &Env) -> Vec<MachineId> {
    let roster = &env.roster;
    if env.audit.has_lost_entries {
        return roster.machines.keys().copied().filter(|&id| !roster.share_a_node(id, env.me)).collect();
    }
    let will_do = |id: &MachineId| {
        roster.machines.get(id).is_some_and(|entry| !entry.missing) && !roster.share_a_node(*id, env.me)
    };
    let mut sources = [&super::partners(env), roster.members_of(roster.home())].concat();
    sources.retain(will_do);
    if sources.is_empty() {
        sources.extend(roster.machines.keys().copied().find(will_do));
    }
    sources
}

/// Returns the buckets that the sender of these entries is sure to have compared. It goes round them in order, sends each
/// that differs whole, and stops early only when its message is full.
fn buckets_compared(entries: &[AuditEntry]) -> impl Iterator<Item = usize> {
    let is_full = entries.iter().map(codec::encoded_len).sum::<usize>() >= MESSAGE_BYTES;
    let ends = entries.first().zip(entries.last()).filter(|_| is_full);
    let (first, last) = ends.map_or((0, BUCKETS - 1), |(first, last)| (bucket_of(first), bucket_of(last)));
    (0..=(last + BUCKETS - first) % BUCKETS).map(move |step| (first + step) % BUCKETS)
}
