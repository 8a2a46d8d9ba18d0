//! Reads whose round is confirmed, and whose answers are not yet built.
//!
//! A scan of forty bytes asks for a page of 256 KiB, and a round may hold thousands. So a replica builds only so many bytes
//! of answers in one poll, and the driver sends those before the next. The other reads wait as the small requests that they
//! are, and their askers take turns by bytes (deficit round robin). A read may wait as long as it likes after its round,
//! since the state that it then sees is only newer (Rule 7).
//!
//! A read that has had its page fetched does not wait again, or the disk would outrun the answers, and pages would be dropped and
//! read a second time. So reads wait here before they go to the disk, which is given only about as many as one poll can answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_wire::{Cost, FailureKind, Outcome};

use crate::env::{Context, Network};
use crate::message::query::{Answer, Ask, Origin, Query};
use crate::persist::{Pages, Unread};
use crate::{MachineId, PartyId, Time};

/// Takes a millisecond or two to build, and is far below what a link to a peer may have unsent.
const BYTES_A_POLL: usize = 2 << 20;
const BYTES_A_TURN: usize = 256 << 10;
/// A scan may look at hundreds of leaves and find nothing.
const LEAST_SCAN_BYTES: usize = 1024;
/// Finding a key takes as long as copying this much.
const LEAST_READ_BYTES: usize = 512;
/// Likewise for looking at one of a leader's latest changes.
const BYTES_A_CHANGE: usize = 32;
/// The pages that are being read are for about so much of lookups' answers, and as much of scans'.
const FETCHED_BYTES: usize = 2 * BYTES_A_POLL;
/// Answers that are smaller than this are bounded well enough by the number of reads that may wait for the disk.
const PETTY_ANSWER_BYTES: usize = 2048;
/// A page keeps other reads waiting for no longer than this, since its read may hang.
const FETCH_COUNTS_FOR: Duration = Duration::from_millis(500);
/// An asker's reads are refused beyond this many, or once they have waited for so long. A search then has time to report that.
const MAX_READS_A_QUEUE: usize = 32_768;
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// How much one replica has built in the present poll.
#[derive(Default)]
struct AnswerBudget {
    poll: u64,
    spent: usize,
}

impl AnswerBudget {
    /// Whether the answer to this read may be built now.
    fn allows(&self, query: &Query, env: &Context) -> bool {
        !self.is_spent(env) && !Source::of(query).is_congested(env)
    }

    /// Returns what the answer cost.
    fn spend(&mut self, read: &Ask, outcome: &Outcome, env: &Context) -> usize {
        let least = match read.cost() {
            // It may have looked through a megabyte of records.
            Cost::Walk => BYTES_A_TURN,
            Cost::Page(_) => LEAST_SCAN_BYTES,
            // Machines read pages of the index.
            Cost::Slight if matches!(outcome, Outcome::Page(_)) => LEAST_SCAN_BYTES,
            Cost::Slight | Cost::Record => LEAST_READ_BYTES,
        };
        self.charge(outcome.payload_bytes().max(least), env)
    }

    fn charge(&mut self, cost: usize, env: &Context) -> usize {
        let earlier = if self.poll == env.polls { self.spent } else { 0 };
        *self = AnswerBudget { poll: env.polls, spent: earlier + cost };
        cost
    }

    fn is_spent(&self, env: &Context) -> bool {
        self.has_spent(BYTES_A_POLL, env)
    }

    fn has_spent(&self, bytes: usize, env: &Context) -> bool {
        self.poll == env.polls && self.spent >= bytes
    }
}

/// What the disk is reading for one kind of reads.
#[derive(Default)]
struct Fetches {
    /// Each page with the time since when it is awaited.
    pages: Vec<(Unread, Time)>,
    /// A moving average of the answers.
    usual_bytes: usize,
}

impl Fetches {
    fn is_full(&self) -> bool {
        self.pages.len() * self.usual_bytes >= FETCHED_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Client(PartyId),
    Machine(MachineId),
}

impl Source {
    fn of(query: &Query) -> Source {
        match query.asker {
            Origin::Client { client, .. } => Source::Client(client.party()),
            Origin::Search { machine, .. } => Source::Machine(machine),
        }
    }

    fn is_congested(self, env: &Context) -> bool {
        matches!(self, Source::Machine(machine) if env.congested.contains(&machine))
    }
}

/// A proxy or another machine asks for many callers, so one's scans are kept apart from the others' lookups.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueId {
    source: Source,
    is_for_scans: bool,
}

impl QueueId {
    fn of(query: &Query) -> QueueId {
        QueueId { source: Source::of(query), is_for_scans: is_scan(&query.ask) }
    }
}

#[inline]
fn is_scan(read: &Ask) -> bool {
    matches!(read.cost(), Cost::Page(_) | Cost::Walk)
}

/// See the [module](self).
#[derive(Default)]
pub struct ReadBacklog {
    budget: AnswerBudget,
    /// Those for lookups, and those for scans.
    fetches: [Fetches; 2],
    /// None of these is empty. Each read has the time at which it joined.
    queues: BTreeMap<QueueId, VecDeque<(Time, Query)>>,
    /// Each queue once. It is the turn of the first.
    turns: VecDeque<QueueId>,
    spent_in_turn: usize,
}

impl ReadBacklog {
    /// Hands the read back if it may be served at once. Otherwise it comes from [`ReadBacklog::next`], or is refused.
    #[inline]
    pub fn admit(&mut self, query: Query, env: &mut Network) -> Option<Query> {
        if self.turns.is_empty()
            && self.budget.allows(&query, env)
            && !self.fetches.iter().any(Fetches::is_full)
        {
            return Some(query);
        }
        let id = QueueId::of(&query);
        let queue = self.queues.entry(id).or_default();
        if queue.is_empty() {
            self.turns.push_back(id);
        }
        if queue.len() < MAX_READS_A_QUEUE {
            queue.push_back((env.now, query))
        } else {
            refuse(query, env)
        }
        None
    }

    /// Does the same for a read that has waited for a page. It waits again only if its kind's answers have just become far larger.
    pub fn admit_fetched(&mut self, query: Query, env: &mut Network) -> Option<Query> {
        if self.budget.has_spent(2 * FETCHED_BYTES, env) { self.admit(query, env) } else { Some(query) }
    }

    /// Notes that the read which was handed out last must wait for a page.
    pub fn await_page(&mut self, read: &Ask, unread: Unread, env: &Context) {
        let Fetches { pages, usual_bytes } = &mut self.fetches[usize::from(is_scan(read))];
        if *usual_bytes >= PETTY_ANSWER_BYTES
            && matches!(unread, Unread::Reading(_))
            && pages.iter().all(|&(page, _)| page != unread)
        {
            pages.push((unread, env.now));
            self.spent_in_turn += if self.turns.is_empty() { 0 } else { *usual_bytes };
        }
    }

    /// Forgets the pages that have come. Call it in each poll, before any read is served.
    #[inline]
    pub fn review_fetches(&mut self, pages: &Pages, now: Time) {
        for fetches in &mut self.fetches {
            fetches.pages.retain(|&(page, since)| pages.is_still(page) && now - since < FETCH_COUNTS_FOR);
        }
    }

    /// Returns for how long the reads of this one's asker wait here, which its client's window goes by.
    #[inline]
    pub fn wait_of(&self, query: &Query, now: Time) -> Option<Duration> {
        let queue = (!self.is_empty()).then(|| self.queues.get(&QueueId::of(query)))??;
        queue.front().map(|&(joined, _)| now - joined)
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Whether a read that is admitted now will probably be served at once.
    pub fn has_room(&self, env: &Context) -> bool {
        self.turns.is_empty() && !self.budget.is_spent(env)
    }

    /// Returns the reads that [`ReadBacklog::next`] will probably hand out next.
    pub fn upcoming(&self) -> impl Iterator<Item = &Query> {
        self.turns.front().into_iter().flat_map(|id| &self.queues[id]).map(|(_, query)| query)
    }

    /// Notes that the read which was handed out last has looked through so many changes, whatever its answer holds.
    pub fn spend_on_changes(&mut self, changes: usize, env: &Context) {
        let cost = self.budget.charge(BYTES_A_CHANGE * changes, env);
        self.spent_in_turn += if self.turns.is_empty() { 0 } else { cost };
    }

    /// Notes the answer to the read that was handed out last.
    #[inline]
    pub fn spend(&mut self, read: &Ask, outcome: &Outcome, env: &Context) {
        let cost = self.budget.spend(read, outcome, env);
        let usual = &mut self.fetches[usize::from(is_scan(read))].usual_bytes;
        *usual = (15 * *usual + outcome.payload_bytes()) / 16;
        self.spent_in_turn += if self.turns.is_empty() { 0 } else { cost };
    }

    /// Returns the waiting read whose turn it is, if this poll may build its answer.
    pub fn next(&mut self, env: &mut Network) -> Option<Query> {
        if !self.turns.is_empty() && self.budget.is_spent(env) {
            env.wake_at(env.now);
            return None;
        }
        if self.spent_in_turn >= BYTES_A_TURN {
            self.turns.rotate_left(self.turns.len().min(1));
            self.spent_in_turn = 0;
        }
        // The driver polls again when a congested link has drained, or a page has come.
        let may_go = |id: &QueueId| {
            !id.source.is_congested(env) && !self.fetches[usize::from(id.is_for_scans)].is_full()
        };
        let passed_over = self.turns.iter().position(may_go)?;
        self.turns.rotate_left(passed_over);
        let queue = self.queues.get_mut(&self.turns[0]).expect("every turn has its queue");
        let query = queue.pop_front().map(|(_, query)| query);
        if queue.is_empty() {
            self.queues.remove(&self.turns[0]);
            self.turns.pop_front();
            self.spent_in_turn = 0;
        }
        query
    }

    /// Refuses the reads that have waited for too long.
    pub fn tick(&mut self, env: &mut Network) {
        self.queues.retain(|_, queue| {
            while queue.front().is_some_and(|(_, query)| env.now - query.arrived >= LONGEST_WAIT) {
                queue.pop_front().into_iter().for_each(|(_, query)| refuse(query, env));
            }
            !queue.is_empty()
        });
        self.turns.retain(|id| self.queues.contains_key(id));
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.queues.into_values().flatten().map(|(_, query)| query)
    }
}

fn refuse(query: Query, env: &mut Network) {
    env.counters.refusals += 1;
    let reason =
        "this caller has asked for more rows at once than this machine can send. Nothing was changed.";
    env.answer(query, Answer::failed(FailureKind::Overloaded, reason));
}
