//! Anti-entropy: how a machine fetches the runs that it has missed, be they one or all.
//!
//! Gossip carries a digest of the sender's copies. A machine whose own digest differs *pulls* from that sender:
//!
//! ```text
//! puller                          source
//!   ── WantDigests ──────────────►
//!   ◄─────────────────── Digests ──  one for each section of 64 pages, and 32 at a time
//!   ── WantRuns ─────────────────►   for the first section that differs
//!   ◄─────────────────── Digests ──  one for each of its pages of up to 1,024 runs
//!   ── WantRuns ─────────────────►   for each page that differs
//!   ◄────────────────────── Runs ──
//!   ── WantDigests ──────────────►   from the end of that section on
//! ```
//!
//! It goes from the root's level down, so a machine that has just started can descend the tree after a few round trips,
//! however many runs of leaves are still to come. One request is open at a time and the source keeps no state, so every
//! message and every step on either side is bounded.

use std::time::Duration;

use rightlink_tree::{Fences, Key, Level};

use super::Copies;
use super::relay::send;
use crate::base::codec;
use crate::env::{Context, Network};
use crate::message::routing::{Exchange, RelayMessage};
use crate::{MachineId, Time};

/// While news is on its way, digests always differ. After this long without any, a difference means a loss.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
/// How often a machine pulls if the news never pauses.
const PULL_INTERVAL: Duration = Duration::from_secs(10);
/// A pull whose request has had no answer for this long is given up. The next skips the pages that this one brought.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// The size of a page that has one digest, in blocks of the run map.
const BLOCKS_PER_PAGE: usize = 16;
const PAGES_PER_SECTION: usize = 64;
const SECTIONS_PER_MESSAGE: usize = 32;

/// Decides when to pull, and keeps the place of the pull that is under way.
#[derive(Default)]
pub struct AntiEntropy {
    /// From then on the copies have been quiet, unless more news comes.
    quiet_at: Time,
    /// From then on a difference starts a pull even if they are not quiet.
    due_at: Time,
    pull: Option<Pull>,
}

struct Pull {
    source: MachineId,
    /// The request that is open, and when it is given up.
    exchange: Exchange,
    deadline: Time,
    /// The level that is being fetched, and its pages that are known to differ. The next one is last.
    level: Level,
    differing: Vec<Fences>,
    /// Where the pages of that level begin that have not been compared yet.
    uncompared: Option<Key>,
}

impl AntiEntropy {
    /// Notes that the flood has just brought something.
    pub fn note_news(&mut self, now: Time) {
        self.quiet_at = now + QUIET_PERIOD;
    }

    /// Compares a neighbour's digest with this machine's, and begins a pull if one is called for.
    pub fn compare(&mut self, source: MachineId, digest: u64, copies: &Copies, env: &mut Network) {
        let differs = digest != copies.digest();
        env.counters.copies_compared += 1;
        env.counters.copies_stale += u64::from(differs);
        self.pull.take_if(|pull| env.now >= pull.deadline);
        // A gap cannot be explained by news that is on its way.
        let is_due = !copies.is_complete() || env.now >= self.quiet_at.min(self.due_at);
        if !differs {
            self.due_at = env.now + PULL_INTERVAL;
        } else if is_due && self.pull.is_none() {
            let (exchange, deadline) = open_exchange(env);
            let (level, differing, uncompared) = (Level::LEAF, Vec::new(), None);
            self.pull = Some(Pull { source, exchange, deadline, level, differing, uncompared });
            send(source, RelayMessage::WantDigests(exchange, None, Key::first()), env);
        }
    }

    /// At the source: answers with the digests of the first sections from `low` on.
    pub fn send_digests(
        to: MachineId,
        exchange: Exchange,
        level: Level,
        low: &Key,
        copies: &Copies,
        env: &mut Network,
    ) {
        let sections = copies
            .level(level)
            .into_iter()
            .flat_map(|runs| runs.pages(low, PAGES_PER_SECTION * BLOCKS_PER_PAGE));
        send(to, digests(exchange, level, sections.take(SECTIONS_PER_MESSAGE).collect(), copies, env), env);
    }

    /// At the source: answers with the first runs inside `keys`, or with the digests of their pages if they fill several.
    pub fn send_runs(
        to: MachineId,
        exchange: Exchange,
        level: Level,
        keys: &Fences,
        copies: &Copies,
        env: &mut Network,
    ) {
        let pages = copies.level(level).into_iter().flat_map(|runs| runs.pages(&keys.low, BLOCKS_PER_PAGE));
        let pages: Vec<_> =
            pages.map_while(|page| page.intersect(keys)).take(2 * PAGES_PER_SECTION).collect();
        // A page may have grown by a block since its digest was sent.
        let answer = if pages.len() > 2 {
            digests(exchange, level, pages, copies, env)
        } else {
            let (runs, rest) = copies.page(level, keys, env.limits.frame_bytes / 2);
            RelayMessage::Runs(exchange, runs, rest)
        };
        send(to, answer, env);
    }

    pub fn handle_digests(
        &mut self,
        exchange: Exchange,
        level: Level,
        pages: Vec<(Fences, u64)>,
        copies: &Copies,
        env: &mut Network,
    ) {
        let Some(pull) = self.pull.as_mut().filter(|pull| pull.exchange == exchange) else { return };
        let differs = |(page, digest): &(Fences, u64)| {
            copies.level(level).is_none_or(|runs| runs.digest(page) != *digest)
        };
        pull.level = level;
        pull.uncompared = pages.last().and_then(|(page, _)| page.high.key().cloned());
        pull.differing = pages.into_iter().rev().filter(differs).map(|(page, _)| page).collect();
        self.ask_next(env);
    }

    /// The runs that were asked for have been merged, except for those inside `rest`.
    pub fn handle_runs(&mut self, exchange: Exchange, rest: Option<Fences>, env: &mut Network) {
        let Some(pull) = self.pull.as_mut().filter(|pull| pull.exchange == exchange) else { return };
        pull.differing.extend(rest);
        self.ask_next(env);
    }

    fn ask_next(&mut self, env: &mut Network) {
        let pull = self.pull.as_mut().expect("a pull is under way");
        (pull.exchange, pull.deadline) = open_exchange(env);
        let request = if let Some(page) = pull.differing.pop() {
            RelayMessage::WantRuns(pull.exchange, pull.level, page)
        } else if let Some(low) = pull.uncompared.take() {
            RelayMessage::WantDigests(pull.exchange, Some(pull.level), low)
        } else if let Some(below) = pull.level.below() {
            RelayMessage::WantDigests(pull.exchange, Some(below), Key::first())
        } else {
            (self.pull, self.due_at) = (None, env.now + PULL_INTERVAL);
            return;
        };
        send(pull.source, request, env);
    }
}

fn digests(
    exchange: Exchange,
    level: Level,
    parts: Vec<Fences>,
    copies: &Copies,
    env: &Context,
) -> RelayMessage {
    let digest = |part: Fences| Some((part.clone(), copies.level(level)?.digest(&part)));
    let mut digests = parts.into_iter().filter_map(digest).collect();
    codec::truncate_to(&mut digests, env.limits.frame_bytes / 2);
    RelayMessage::Digests(exchange, level, digests)
}

/// Returns the number of a new request, and its deadline.
fn open_exchange(env: &mut Network) -> (Exchange, Time) {
    (Exchange(env.rng.u64(..)), env.now + ANSWER_TIMEOUT + env.peers.lenience())
}
