//! A machine that starts fetches the trail, since its disk may be empty or old. It is not ready until it has synced that.
//!
//! Usually it asks its partners and the members of the roster's group, one at a time. The latter are spread over the zones, so they
//! have the trail even if all its partners are as new as it is.
//!
//! A disk that has lost data may have been one of the only two with some entry, and any machine may be the other. So its node asks
//! every machine, as does any that has rebooted, since that may be a rollback. It is ready without those that stay silent, and asks
//! them when they return. Until then they [answer for their own entries](super::hand_over).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::spread::{MESSAGE_BYTES, ask_for_entries};
use super::trail::{BUCKETS, bucket_of};
use crate::audit::AuditEntry;
use crate::env::{Context, Env, Network, Storage};
use crate::persist::LogRecord;
use crate::storage::LogSeq;
use crate::{Format, MachineId, Time, codec};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// A machine that has been out of touch for so long has noticed it, unless only its link to this one is cut.
const SILENCE_TO_PASS_OVER: Duration = Duration::from_secs(2);
/// So many of the next sources are pinged ahead of their turn, which bounds the rate at which connections are opened.
const PINGED_AHEAD: usize = 32;

/// How much of the other machines' trails this one has got since it started.
#[derive(Default)]
pub struct CatchUp {
    /// The sources that are left, in the order in which they are asked, and the edition of the roster that they were taken from.
    left: Vec<MachineId>,
    listed_in: Option<u64>,
    /// The machines of which this one has all that they had, and for others that have answered, the buckets of which it has.
    whole: BTreeSet<MachineId>,
    partial: BTreeMap<MachineId, BTreeSet<usize>>,
    /// The machine whose answer is awaited, and until when.
    asked: Option<(MachineId, Time)>,
    /// Since when all the sources that are left have been silent.
    silent_since: Option<Time>,
    /// The batch by which all is on disk, once no source that answers is left.
    ends_with: Option<LogSeq>,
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

    pub fn is_pending(&self, storage: &Storage) -> bool {
        self.ends_with.is_none_or(|batch| batch > storage.log.synced())
    }

    /// Returns the machines that may have the only copy of an entry which this disk has lost.
    pub fn passed_over(&self) -> &[MachineId] {
        if self.ends_with.is_some() { &self.left } else { &[] }
    }

    /// Asks the next source, or concludes. A silent source is passed over, but at least one must have answered.
    pub fn advance(&mut self, env: &mut Env) {
        if self.ends_with.is_some() && !env.audit.has_lost_entries {
            return;
        }
        if self.listed_in.replace(env.roster.edition) != Some(env.roster.edition) {
            self.left = if env.audit.has_lost_entries { all_sources(env) } else { near_sources(env) };
            self.left.retain(|source| !self.whole.contains(source));
        }
        match self.next_source(env) {
            Some(source) => {
                self.silent_since = None;
                if self.asked.is_none_or(|(asked, until)| asked != source || env.now >= until) {
                    self.asked = Some((source, env.now + ASK_AGAIN_AFTER));
                    ask_for_entries(source, env);
                }
            }
            None => self.conclude(env),
        }
    }

    /// Returns the first source that is not silent. It keeps pinging those before it, except the ones that the roster knows to be away.
    fn next_source(&self, env: &mut Network) -> Option<MachineId> {
        let (mut next, mut ahead) = (None, 0);
        for &source in &self.left {
            let is_silent = env.peers.is_unresponsive(env.now, source);
            if !is_silent || self.ends_with.is_none() || !env.roster.is_missing(source) {
                env.rely_on(source);
            }
            next = next.or((!is_silent).then_some(source));
            ahead += usize::from(!is_silent);
            if ahead == PINGED_AHEAD {
                break;
            }
        }
        next
    }

    /// Ends the fetch if it may end, now that no source that is left answers.
    fn conclude(&mut self, env: &mut Env) {
        let (check, has_lost) = (&env.identity.roster_check, env.audit.has_lost_entries);
        // The roster of an old disk does not list every machine.
        let (knows_all, has_tried) = (!check.is_pending(), !check.is_pending() || check.lacks_proof());
        let has_waited = env.now - *self.silent_since.get_or_insert(env.now) >= SILENCE_TO_PASS_OVER
            || self.left.iter().all(|&source| env.roster.is_missing(source));
        if (self.left.is_empty() || !self.whole.is_empty()) && (!has_lost || (has_tried && has_waited)) {
            self.ends_with.get_or_insert(env.audit.logged_in);
            if !has_lost || (knows_all && self.left.is_empty()) {
                *self = CatchUp { ends_with: Some(env.audit.logged_in), ..CatchUp::default() };
                note_loss(false, env);
            }
        }
    }

    /// Notes that all of an answer has been stored.
    pub fn note_answer(&mut self, from: MachineId, entries: &[AuditEntry], env: &mut Env) {
        let is_fetching = self.ends_with.is_none() || env.audit.has_lost_entries;
        if !is_fetching || self.whole.contains(&from) || env.roster.share_a_node(from, env.me) {
            return;
        }
        let buckets = self.partial.entry(from).or_default();
        buckets.extend(buckets_compared(entries));
        if buckets.len() == BUCKETS {
            self.partial.remove(&from);
            self.whole.insert(from);
            self.left.retain(|&source| source != from);
            self.ends_with = self.ends_with.map(|_| env.audit.logged_in);
        }
        if self.asked.take_if(|(asked, _)| *asked == from).is_some() {
            self.advance(env);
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

/// Returns the machines of all other nodes. Each machine begins with those after itself, so that they do not all ask the same.
fn all_sources(env: &Context) -> Vec<MachineId> {
    let machines = &env.roster.machines;
    let in_turn = machines.range(env.me..).chain(machines.range(..env.me)).map(|(&id, _)| id);
    in_turn.filter(|&id| !env.roster.share_a_node(id, env.me)).collect()
}

/// Returns a few machines of other nodes that are not missing, if there are any.
pub fn near_sources(env: &Network) -> Vec<MachineId> {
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
