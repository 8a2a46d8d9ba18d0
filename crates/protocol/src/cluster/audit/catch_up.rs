//! A machine that starts fetches the trail, since its disk may be empty or old. It is not ready until it has synced that.
//!
//! It asks its partners and the members of the roster's group, one at a time. The latter are spread over the zones, so they
//! have the trail even if all its partners are as new as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::spread::{MESSAGE_BYTES, ask_for_entries};
use super::trail::{BUCKETS, bucket_of};
use crate::audit::AuditEntry;
use crate::env::Env;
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
    /// The batch by which all is on disk, once nothing is left to fetch.
    ends_with: Option<LogSeq>,
}

impl CatchUp {
    pub fn is_pending(&self, env: &Env) -> bool {
        env.format() >= Format::V8 && self.ends_with.is_none_or(|batch| batch > env.storage.log.synced())
    }

    /// Asks the next source, or concludes. A silent source is passed over, but at least one must have answered.
    pub fn advance(&mut self, env: &mut Env) {
        if self.ends_with.is_some() {
            return;
        }
        if env.format() < Format::V8 {
            // There is no trail yet, unless the roster is an old disk's.
            self.ends_with = (!env.identity.roster_check.is_pending()).then_some(LogSeq(0));
            return;
        }
        let is_whole = |buckets: &BTreeSet<usize>| buckets.len() == BUCKETS;
        let mut left = sources(env);
        left.retain(|source| !self.fetched.get(source).is_some_and(is_whole));
        left.iter().for_each(|&source| env.rely_on(source));
        match left.iter().copied().find(|&source| !env.peers.is_unresponsive(env.now, source)) {
            Some(source) if self.asked.is_none_or(|(asked, until)| asked != source || env.now >= until) => {
                self.asked = Some((source, env.now + ASK_AGAIN_AFTER));
                ask_for_entries(source, env);
            }
            None if left.is_empty() || self.fetched.values().any(is_whole) => {
                *self = CatchUp { ends_with: Some(env.audit.logged_in), ..CatchUp::default() };
            }
            _ => {}
        }
    }

    /// Notes that all of an answer has been stored.
    pub fn note_answer(&mut self, from: MachineId, entries: &[AuditEntry], env: &mut Env) {
        if self.ends_with.is_none() && !env.roster.share_a_node(from, env.me) {
            self.fetched.entry(from).or_default().extend(buckets_compared(entries));
            if self.asked.take_if(|(asked, _)| *asked == from).is_some() {
                self.advance(env);
            }
        }
    }
}

/// Returns the machines to ask, all on other nodes.
fn sources(env: &Env) -> Vec<MachineId> {
    let roster = &env.roster;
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
