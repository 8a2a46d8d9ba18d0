//! A machine's part in `rightlink check`: it reads its own nodes from the disk, verifies them, and answers with a summary.
//!
//! The work is done in batches, and a poll begins or finishes only one. The disk merges and digests the pages of each leaf and
//! segment on threads of its own. Any that it could not digest are read as an [inspection](super::inspection)
//! reads them. That is also what finds a damaged or hung page, and has it repaired.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_check::Summariser;
use rightlink_tree::{Fences, GroupId, Key, LeafLimits, Level};
use rightlink_wire::{FailureKind, Outcome};

use super::inspection::{BYTES_A_PAGE, MAX_INSPECTIONS, NODES_A_PAGE, is_read, report, verify_pages};
use super::replicas::Replicas;
use crate::admin::AdminReply;
use crate::env::{Env, Network};
use crate::persist::Pages;
use crate::state::{Leaf, Node};
use crate::storage::{Digest, DigestId, DiskRequest};
use crate::{ClientId, Format, Index, Time};

/// How many batches a machine has under way, for all callers together. Each takes one of the disk's threads.
const MAX_BATCHES: usize = 4;
/// A request begins no batch after this long, so it is answered well within its caller's timeout.
const TIME_A_PAGE: Duration = Duration::from_millis(250);
/// A digest that has taken this long may have met a page that hangs. Its pages are then read one by one.
const DIGEST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Summaries {
    /// They take turns.
    jobs: VecDeque<Job>,
    /// The digests that the disk has yet to answer, each with the time at which it is no longer awaited.
    digests: BTreeMap<DigestId, Time>,
    last_digest: DigestId,
}

/// One request.
struct Job {
    asker: (ClientId, u64),
    group: GroupId,
    level: Level,
    /// The keys that are in no batch yet.
    rest: Option<Fences>,
    /// What the replica had applied when the first batch began, and the time after which no other begins.
    begun: Option<(Index, Time)>,
    batches: VecDeque<Batch>,
    summariser: Summariser,
}

/// Neighbouring nodes, as they were at one moment. They keep their pages from being freed.
#[derive(Default)]
struct Batch {
    /// Each with its contents, once the disk has digested it.
    nodes: Vec<(Node, Option<Digest>)>,
    /// The digest that is awaited, and the places in `nodes` of the leaves that it is for.
    digest: Option<(DigestId, Vec<usize>)>,
    /// The places of the leaves whose pages are being read.
    reading: Vec<usize>,
}

impl Summaries {
    pub fn is_full(&self) -> bool {
        self.jobs.len() >= MAX_INSPECTIONS
    }

    pub fn begin(&mut self, asker: (ClientId, u64), group: GroupId, level: Level, keys: Fences) {
        let (batches, summariser) = (VecDeque::new(), Summariser::new(group));
        self.jobs.push_front(Job { asker, group, level, rest: Some(keys), begun: None, batches, summariser });
    }

    pub fn handle_digested(&mut self, id: DigestId, reports: Vec<Option<Digest>>, pages: &mut Pages) {
        self.digests.remove(&id);
        if let Some(batch) =
            self.batches().find(|batch| batch.digest.as_ref().is_some_and(|(of, _)| *of == id))
        {
            batch.end_digest(reports, pages);
        }
    }

    fn batches(&mut self) -> impl Iterator<Item = &mut Batch> {
        self.jobs.iter_mut().flat_map(|job| &mut job.batches)
    }

    pub fn poll(&mut self, replicas: &Replicas, env: &mut Env, submit: impl FnOnce(DiskRequest)) {
        for batch in self.jobs.iter_mut().flat_map(|job| &mut job.batches) {
            if batch.digest.as_ref().is_some_and(|(id, _)| env.now >= self.digests[id]) {
                batch.end_digest(Vec::new(), &mut env.storage.pages);
            }
            batch.reading.retain(|&place| !is_read(&mut batch.nodes[place].0, &mut env.storage.pages));
        }
        if self.finish_batch(env) | self.begin_batch(replicas, env, submit) {
            env.net.wake_at(env.now);
        }
    }

    /// Summarises one batch that has been read, and answers its request if that was the last. Returns whether there was one.
    fn finish_batch(&mut self, env: &mut Network) -> bool {
        let is_ready = |job: &Job| job.batches.front().map_or(!job.wants_batch(env.now), Batch::is_read);
        let Some(place) = self.jobs.iter().position(is_ready) else { return false };
        let job = &mut self.jobs[place];
        let unsummarised =
            job.summarise_batch(env.limits.frame_bytes, env.roster.settings.leaf_limits(), env.format());
        if unsummarised.is_some() || (job.batches.is_empty() && !job.wants_batch(env.now)) {
            let Job { asker: (client, id), rest, begun, summariser, .. } =
                self.jobs.remove(place).expect("it was found");
            let (applied, _) = begun.expect("a job begins with a batch");
            let next = unsummarised.or(rest.map(|rest| rest.low));
            env.reply(client, id, AdminReply::Summary { applied, summary: summariser.finish(), next }.into());
        }
        true
    }

    /// Begins a batch for the request whose turn it is, if there is room. Returns whether it did.
    fn begin_batch(&mut self, replicas: &Replicas, env: &mut Env, submit: impl FnOnce(DiskRequest)) -> bool {
        // Each request may have one, or a leaf that hangs would hold up the checks of other groups.
        let has_room = self.batches().count() < MAX_BATCHES;
        let awaited = self.digests.values().filter(|&&until| env.now < until).count();
        let is_due = |job: &Job| job.wants_batch(env.now) && (has_room || job.batches.is_empty());
        let Some(place) = self.jobs.iter().position(is_due).filter(|_| awaited < MAX_BATCHES) else {
            return false;
        };
        let mut job = self.jobs.remove(place).expect("it was found");
        let Some(core) =
            replicas.get(job.group).map(|replica| replica.core()).filter(|core| core.state.is_whole())
        else {
            let refusal =
                Outcome::failed(FailureKind::Busy, "the replica was dropped or replaced while it was read");
            env.reply(job.asker.0, job.asker.1, refusal);
            return true;
        };
        job.begun.get_or_insert((core.consensus.applied().index, env.now + TIME_A_PAGE));
        let keys = job.rest.take().expect("it wants a batch");
        let (mut batch, next) = Batch::of(core.state.nodes.overlapping(job.level, &keys));
        job.rest = next.map(|low| Fences { low, ..keys });

        // Digests that never end keep their threads, so only a few are left behind.
        let may_digest = self.digests.len() < 2 * MAX_BATCHES;
        let (mut places, mut stacks) = (Vec::new(), Vec::new());
        for (place, (node, _)) in batch.nodes.iter().enumerate() {
            if let Some(stack) = node.leaf().and_then(Leaf::stack).filter(|_| may_digest) {
                places.push(place);
                stacks.push(stack);
            } else {
                verify_pages(node, &mut env.storage.pages);
                batch.reading.push(place);
            }
        }
        if !stacks.is_empty() {
            self.last_digest.0 += 1;
            self.digests.insert(self.last_digest, env.now + DIGEST_PATIENCE);
            batch.digest = Some((self.last_digest, places));
            submit(DiskRequest::Digest(self.last_digest, stacks));
        }
        job.batches.push_back(batch);
        self.jobs.push_back(job);
        true
    }
}

impl Job {
    fn wants_batch(&self, now: Time) -> bool {
        self.rest.is_some() && self.begun.is_none_or(|(_, until)| now < until)
    }

    /// Summarises the first batch. If the summary reaches `most_bytes`, returns the low key of the node that it left out.
    fn summarise_batch(&mut self, most_bytes: usize, limits: LeafLimits, format: Format) -> Option<Key> {
        for (node, digested) in self.batches.pop_front()?.nodes {
            if self.summariser.bytes() >= most_bytes {
                return Some(node.header.fences.low);
            }
            let mut report = report(&node, self.group, limits, format);
            if let Some(Digest { contents, size, has_stray_entries, entries }) = digested {
                report.ext.entries = if format >= Format::V11 { entries } else { 0 };
                report.ext.has_stray_entries = has_stray_entries && format >= Format::V11;
                (report.contents, report.ext.further_leaves) =
                    (contents, node.further_leaves(size, limits) as u64);
            }
            self.summariser.add(&report);
        }
        None
    }
}

impl Batch {
    /// Takes the first of these nodes, and returns the low key of the next.
    fn of<'a>(nodes: impl Iterator<Item = &'a Node>) -> (Batch, Option<Key>) {
        let (mut batch, mut bytes) = (Batch::default(), 0);
        for node in nodes {
            if batch.nodes.len() >= NODES_A_PAGE || bytes >= BYTES_A_PAGE {
                return (batch, Some(node.fences().low.clone()));
            }
            bytes += node.bytes();
            batch.nodes.push((node.clone().map_leaf(Leaf::uncached), None));
        }
        (batch, None)
    }

    fn is_read(&self) -> bool {
        self.digest.is_none() && self.reading.is_empty()
    }

    /// Takes the disk's reports, and begins to read the leaves for which it has none.
    fn end_digest(&mut self, reports: Vec<Option<Digest>>, pages: &mut Pages) {
        let mut reports = reports.into_iter();
        for place in self.digest.take().into_iter().flat_map(|(_, places)| places) {
            let (node, contents) = &mut self.nodes[place];
            *contents = reports.next().flatten();
            if contents.is_none() {
                verify_pages(node, pages);
                self.reading.push(place);
            }
        }
    }
}
