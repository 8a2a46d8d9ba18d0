//! Fetching the pages of a long walk before it gets to them, by a [sweep](Sweep) of each group.
//!
//! A walk goes from key to key, and each page says where the next begins. This only keeps pages under their first keys. So it
//! can change no answer: a page that it lacks, because an extent has moved or a group is down, is asked for by its key.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key};
use rightlink_wire::{Op, Outcome, Receipt, Scan, Sweep, Swept};

use crate::Time;
use crate::base::planted::planted;

const MAX_IN_FLIGHT: usize = 256;
/// A walk waits so long for a group's answer, and then asks by key.
const PATIENCE: Duration = Duration::from_millis(250);
const LEAST_PAGE_BYTES: usize = 4 << 10;

/// Tells when a walk has come through so many extents that asking every group is likely to pay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Crossings {
    last: Option<GroupId>,
    count: u8,
}

impl Crossings {
    pub const MANY: u8 = 8;

    /// Notes the group that has served the walk's latest page.
    pub fn note(&mut self, group: Option<GroupId>) {
        let has_crossed = std::mem::replace(&mut self.last, group) != group;
        self.count = self.count.saturating_add(has_crossed.into());
    }

    pub fn count(self) -> u8 {
        self.count
    }
}

/// See the [module](self). Send what [`ReadAhead::poll`] returns, and give each answer to [`ReadAhead::handle_answer`].
pub struct ReadAhead {
    read: Op,
    /// The keys that the walk has yet to pass.
    rest: Fences,
    /// About how much it may hold. Once the groups are known, that is for each of them.
    room: usize,
    has_asked_for_groups: bool,
    streams: BTreeMap<GroupId, Stream>,
    /// The streams that have room for more and no request under way, by where they go on.
    due: BTreeSet<(Key, GroupId)>,
    in_flight: usize,
    /// Each with its group and its size.
    pages: BTreeMap<Key, (Fetched, GroupId, usize)>,
}

/// One group's pages.
struct Stream {
    /// There is none once the group has no more, or has failed.
    next: Option<Key>,
    asked_at: Option<Time>,
    held_bytes: usize,
}

pub struct Fetched {
    /// It names its end, unless that is the end of all keys.
    pub page: Outcome,
    pub receipt: Option<Receipt>,
    pub asked_at: Time,
}

/// What a walk does for its next page.
pub enum Next {
    Take(Fetched),
    /// It comes back at this time, or after an answer.
    Wait(Time),
    AskByKey,
}

impl ReadAhead {
    /// Reads ahead of a walk that begins with this `read`, and holds about so many bytes at most.
    pub fn new(read: Op, room: usize) -> ReadAhead {
        let rest = read.keys().expect("a walk is of a range");
        let (streams, due, pages) = Default::default();
        ReadAhead { read, rest, room, has_asked_for_groups: false, streams, due, in_flight: 0, pages }
    }

    /// Returns the keys that the walk has yet to pass.
    pub fn rest(&self) -> &Fences {
        &self.rest
    }

    /// Returns a request that is due.
    pub fn poll(&mut self, now: Time) -> Option<Sweep> {
        if !std::mem::replace(&mut self.has_asked_for_groups, true) {
            return Some(Sweep { group: None, read: self.read.clone(), watch: None });
        }
        if !self.has_request() {
            return None;
        }
        let (next, group) = self.due.pop_first()?;
        self.streams.get_mut(&group).expect("it is due").asked_at = Some(now);
        self.in_flight += 1;
        let mut read = self.read.clone();
        read.begin_at(next.max(self.rest.low.clone()).into());
        if let Some(max_bytes) = read.max_bytes_mut() {
            *max_bytes = (self.room / 2).clamp(LEAST_PAGE_BYTES, Scan::MAX_BYTES as usize) as u32;
        }
        Some(Sweep { group: Some(group), read, watch: None })
    }

    pub fn has_request(&self) -> bool {
        !self.has_asked_for_groups || (self.in_flight < MAX_IN_FLIGHT && !self.due.is_empty())
    }

    /// Takes the answer to the request that named this `group`. Without one, the group's keys are left to be asked for by key.
    pub fn handle_answer(&mut self, group: Option<GroupId>, answer: Option<(Swept, Option<Receipt>)>) {
        let Some(group) = group else {
            if let Some((Swept::Groups(all), _)) = answer {
                self.rest.high = all.keys.high.min(self.rest.high.clone());
                self.room /= all.groups.len().max(1);
                for group in all.groups {
                    let next = Some(self.rest.low.clone());
                    self.streams.insert(group, Stream { next, asked_at: None, held_bytes: 0 });
                    self.review(group);
                }
            }
            return;
        };
        let stream = self.streams.get_mut(&group).expect("it was asked");
        let asked_at = stream.asked_at.take().expect("it was asked");
        (self.in_flight, stream.next) = (self.in_flight - 1, None);
        let Some((Swept::Pages { pages, next }, receipt)) = answer else { return };
        stream.next = next.map(|next| next[..].into());
        for (low, mut page) in pages.into_iter().filter(|(low, _)| self.rest.contains(low)) {
            let (low, bytes) = (Key::from(&low[..]), Swept::weigh(&low, &page));
            // An extent that has moved meanwhile may come from two groups.
            if let Some(end) = page.end_mut().filter(|_| !self.pages.contains_key(&low)) {
                *end = end.take().or_else(|| self.rest.high.key().cloned().map(Into::into));
                stream.held_bytes += bytes;
                self.pages.insert(low, (Fetched { page, receipt, asked_at }, group, bytes));
            }
        }
        self.review(group);
    }

    /// Notes that the walk has got to `key`, and says how it goes on.
    pub fn next(&mut self, now: Time, key: &Key) -> Next {
        if !self.rest.contains(key) {
            return Next::AskByKey;
        }
        self.rest.low = key.clone();
        while let Some(first) =
            self.pages.first_entry().filter(|first| first.key() <= key || planted!(ReadAheadSkipsGap))
        {
            let (low, (fetched, group, bytes)) = first.remove_entry();
            self.streams.get_mut(&group).expect("it has given pages").held_bytes -= bytes;
            self.review(group);
            if low >= *key {
                return Next::Take(fetched);
            }
        }
        let behind =
            self.streams.values().filter(|stream| stream.next.as_ref().is_some_and(|next| next <= key));
        let patience =
            behind.map(|stream| stream.asked_at.unwrap_or(now) + PATIENCE).filter(|&until| until > now);
        patience.min().map_or(Next::AskByKey, Next::Wait)
    }

    fn review(&mut self, group: GroupId) {
        if let Stream { next: Some(next), asked_at: None, held_bytes } = &self.streams[&group]
            && *held_bytes <= self.room / 2
            && !self.rest.is_empty()
        {
            self.due.insert((next.clone(), group));
        }
    }
}
