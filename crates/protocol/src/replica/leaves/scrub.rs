//! Reading pages that nobody is asking for, so that damage is found while other replicas are still sound.

use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level};

use super::activity::Activity;
use super::repair::{MEND_BYTES_A_TICK, MENDS_A_TICK};
use crate::Time;
use crate::env::{Env, Network};
use crate::persist::{Pages, Unread};
use crate::replica::Core;
use crate::storage::PageId;

/// At twenty ticks a second, the scrub reads a month's 83 GB of one group in 18 hours.
const SCRUBS_A_TICK: usize = 8;
const SCRUB_BYTES_A_TICK: usize = 64 << 10;
/// A smaller group that is at work takes up to as long, but reads at least this much. At full pace, the replicas of a large
/// cluster would read several times as much as its clients do.
const LEAST_BYTES_A_TICK: usize = 4 << 10;
const TICKS_A_PASS: usize = 18 * 60 * 60 * 20;
/// After damage has been found, the rest of it must be found before another replica fails. Then the scrub keeps
/// pace with the mending, in leaves and in bytes.
const ALARMED_SCRUBS_A_TICK: usize = 2 * MENDS_A_TICK;
/// The scrub rests for this many times as long as a pass took.
const REST_FACTOR: u32 = 2;
/// The machines of a crowded computer share its disk, and began together. So each draws a shortest rest of up to so many times the usual.
const CROWDED_REST_FACTOR: f32 = 16.0;

#[derive(Default)]
pub struct Scrub {
    next: Key,
    /// The keys whose pages were asked for last, and the last of those pages.
    reading: Option<(Fences, PageId)>,
    /// Bytes that were read and that no tick has paid for yet. One large node is followed by several idle ticks.
    owed_bytes: usize,
    activity: Activity,
    began: Option<Time>,
    rest_until: Time,
    /// Damage has been found since the last pass began. It seldom comes alone, so another follows at once.
    is_alarmed: bool,
    /// This pass has met damage, or follows one that did.
    is_hurried: bool,
}

fn shortest_rest(env: &mut Network) -> Duration {
    let usual = env.limits.shortest_scrub_rest;
    if env.is_crowded { usual + usual.mul_f32((CROWDED_REST_FACTOR - 1.0) * env.rng.f32()) } else { usual }
}

impl Scrub {
    pub fn alarm(&mut self) {
        self.is_alarmed = true;
    }

    /// Returns the keys whose pages have been read since the last call.
    pub fn tick(&mut self, core: &Core, env: &mut Env) -> Option<Fences> {
        if self.began.is_some() {
            env.hasten_background_work();
        } else if env.is_crowded && self.rest_until == Time::ZERO {
            self.rest_until = env.now + shortest_rest(env);
        }
        let allowance = match self.activity.was_idle(&core.state.nodes, env) || self.is_hurried {
            true => SCRUB_BYTES_A_TICK,
            false => {
                (core.state.nodes.total().bytes / TICKS_A_PASS).clamp(LEAST_BYTES_A_TICK, SCRUB_BYTES_A_TICK)
            }
        };
        // Clients' reads queue behind these, so a slow disk sets the pace.
        if self.reading.as_ref().is_some_and(|(_, last)| env.storage.pages.is_still(Unread::Reading(*last))) {
            return None;
        }
        let verified = self.reading.take().map(|(keys, _)| keys);
        self.owed_bytes = self.owed_bytes.saturating_sub(allowance);
        let is_due = env.now >= self.rest_until && (self.is_hurried || self.owed_bytes < allowance);
        if is_due || self.is_alarmed {
            self.read_on(core, env);
        }
        verified
    }

    fn read_on(&mut self, core: &Core, env: &mut Env) {
        self.is_hurried |= self.is_alarmed;
        if self.began.is_none() {
            (self.is_alarmed, self.rest_until) = (false, env.now);
        }
        let began = *self.began.get_or_insert(env.now);
        let mut keys = Fences::new(&self.next, None);
        let mut leaves = core.state.nodes.overlapping(Level::LEAF, &keys);
        let (most, most_bytes) = match self.is_hurried {
            true => (ALARMED_SCRUBS_A_TICK, 2 * MEND_BYTES_A_TICK),
            false => (SCRUBS_A_TICK, SCRUB_BYTES_A_TICK),
        };
        // Beside damage, the records of the sound pages are wanted next, to put their leaves together.
        let read = if self.is_hurried { Pages::verify } else { Pages::scrub };
        let (mut bytes, mut last) = (0, None);
        for (leaf, past) in leaves.by_ref().take(most).filter_map(|node| Some((node.leaf()?, &node.ext.past)))
        {
            let pages = leaf.pages().chain(past.pages());
            last = pages.inspect(|&page| read(&mut env.storage.pages, page)).last().or(last);
            bytes += leaf.size().bytes + past.bytes();
            if bytes >= most_bytes {
                break;
            }
        }
        self.owed_bytes += bytes;
        match leaves.next() {
            Some(node) => {
                self.next = node.fences().low.clone();
                keys.high = High::Key(self.next.clone());
            }
            None => {
                let rest_until = env.now + ((env.now - began) * REST_FACTOR).max(shortest_rest(env));
                *self = Scrub { rest_until, is_alarmed: self.is_alarmed, ..Scrub::default() };
            }
        }
        self.reading = last.map(|last| (keys, last));
    }
}
