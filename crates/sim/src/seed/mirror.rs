//! A reader of the change feed, who keeps a copy of every record. The history judges the copy as it grows, and
//! it must end up as what a scan finds.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_history::{FeedCopy, Timing};
use rightlink_protocol::Time;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::client::feed::{Cursor, Poll, Poller, Span, Until, WrongEpoch};
use rightlink_protocol::client::{Cause, Error};
use rightlink_tree::{Fences, Key};
use rightlink_wire::{ChangePage, FailureKind, Grouping, Op, Outcome, Scan, Summary, Wanted};

use super::keeper::Keeper;
use crate::world::{ClientKind, ClientNo, Ticket, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_micros(500);
/// Pages take these sizes in turn, so that many end within a leaf.
const PAGE_ROWS: [u32; 3] = [3, 50, 0];
/// The history is told of the copy after one page in so many. A change that was missed stays missed.
const JUDGED_EVERY: usize = 7;

pub struct Mirror {
    poller: Poller,
    client: Option<ClientNo>,
    calls: Vec<(Ticket, Span, Time)>,
    requests: usize,
    pages: usize,
    copy: FeedCopy,
    keeper: Keeper,
    tally: Tally,
}

/// What a reader was told.
#[derive(Default)]
pub struct Tally {
    pub records: usize,
    pub held_back: usize,
    /// Its cursor was refused, so it began again.
    pub began_again: bool,
    /// A group lacked what a receipt in its cursor names.
    pub is_rolled_back: bool,
}

impl Default for Mirror {
    fn default() -> Mirror {
        let (client, calls, requests, pages, copy, tally) = Default::default();
        let poller = Poller::new(Cursor::new(b"", None), Until::Dropped);
        Mirror { poller, client, calls, requests, pages, copy, keeper: Keeper::default(), tally }
    }
}

impl Mirror {
    /// Applies the pages that have come, and sends the requests that are due.
    pub fn step(&mut self, world: &mut World, until: Until) -> Result<(), Violation> {
        let now = world.now();
        for (ticket, span, sent_at) in std::mem::take(&mut self.calls) {
            let Some(ended) = world.take_ended(ticket) else {
                self.calls.push((ticket, span, sent_at));
                continue;
            };
            let asked = span.keys().clone();
            match ended.result {
                Ok(Outcome::Changes(page)) => {
                    match self.poller.handle_page(now, span, &page, ended.receipt) {
                        Ok(()) => self.apply(&page, asked, sent_at, world)?,
                        Err(WrongEpoch::GroupIsBehind) => self.tally.held_back += 1,
                        Err(_) => {
                            *self = Mirror {
                                poller: Poller::new(Cursor::new(b"", None), until),
                                ..Mirror::default()
                            };
                            self.tally.began_again = true;
                            break;
                        }
                    }
                }
                Ok(other) => return Err(Broken::History.by(format!("a feed was given {other:?}"))),
                Err(error) => {
                    let failure =
                        if let Error::Refused(Cause::Failed(failure)) = error { Some(failure) } else { None };
                    self.tally.is_rolled_back |=
                        failure.as_ref().is_some_and(|it| it.kind == FailureKind::RolledBack);
                    self.poller.handle_failure(now, span, failure.and_then(|failure| failure.range).as_ref());
                    self.tally.held_back += 1;
                }
            }
        }
        let client =
            *self.client.get_or_insert_with(|| world.add_client(ClientKind::Smart(world.machines())));
        while let Some(Poll { span, mut request, seen }) = self.poller.poll(now) {
            request.scan.max_rows = PAGE_ROWS[self.requests % PAGE_ROWS.len()];
            self.requests += 1;
            let ticket = world.submit_presenting(client, Op::Changes(Box::new(request)), seen, TIMEOUT);
            self.calls.push((ticket, span, now));
        }
        Ok(())
    }

    /// Asks about every key once, as a new process would that has only the copy and the stored cursor.
    pub fn catch_up(&mut self, world: &mut World) -> Result<Tally, Violation> {
        self.restart();
        while !self.poller.has_ended() {
            self.step(world, Until::CaughtUp)?;
            world.run_for(STEP)?;
        }
        Ok(std::mem::take(&mut self.tally))
    }

    /// Reads one small page, as a process would that is then killed.
    pub fn read_one_page(&mut self, world: &mut World) -> Result<Tally, Violation> {
        self.restart();
        self.requests = 0;
        let before = self.pages;
        while self.pages == before && !self.poller.has_ended() {
            self.step(world, Until::CaughtUp)?;
            world.run_for(STEP)?;
        }
        Ok(std::mem::take(&mut self.tally))
    }

    pub fn keeper(&self) -> &Keeper {
        &self.keeper
    }

    /// Returns the request that has expiry wait for what this reader has yet to see.
    pub fn hold(&self, name: &str) -> AdminRequest {
        AdminRequest::PlaceHold { name: name.into(), place: Some(self.poller.cursor().place()) }
    }

    fn restart(&mut self) {
        let cursor = Cursor::decode(&self.poller.cursor().encode()).expect("a cursor can be read back");
        self.poller = Poller::new(cursor, Until::CaughtUp);
        (self.client, self.calls, self.tally) = Default::default();
    }

    /// Catches up with a healed cluster, and compares the copy and a count with a scan.
    pub fn judge(&mut self, world: &mut World) -> Result<Tally, Violation> {
        let before = scan_all(world)?;
        let count = count_all(world)?;
        let tally = self.catch_up(world)?;
        // A write that its client has given up may land at any time, so a key that changed meanwhile is not judged.
        let after = scan_all(world)?;
        if before == after && count != after.len() as u64 {
            return Err(Broken::History.by(format!("{} records were counted as {count}", after.len())));
        }
        if tally.held_back > 0 {
            return Err(Broken::Progress.by("a feed is held back in a healed cluster"));
        }
        let (copy, history) = (self.copy.records(), world.history());
        let is_wrong = |&key: &&Key| {
            let has_expired =
                !after.contains_key(key) && history.may_expire(key) && self.keeper.has_expired(key);
            before.get(key) == after.get(key) && copy.get(key) != after.get(key) && !has_expired
        };
        match copy.keys().chain(after.keys()).find(is_wrong) {
            Some(key) => Err(Broken::History.by(format!("a feed has missed a change of {key:?}"))),
            None => Ok(tally),
        }
    }

    fn apply(
        &mut self,
        page: &ChangePage,
        asked: Fences,
        sent_at: Time,
        world: &mut World,
    ) -> Result<(), Violation> {
        self.keeper.apply(page);
        self.copy.apply(page).map_err(|problem| Broken::History.by(problem))?;
        self.tally.records += page.records.len();
        // Beyond the default table there is one empty page, which no group is asked for.
        self.pages += usize::from(!rightlink_wire::is_reserved(&asked.low));
        if let Some(ClientNo(client)) = self.client.filter(|_| self.pages.is_multiple_of(JUDGED_EVERY)) {
            let timing = Timing { client, invoked: sent_at.as_micros(), completed: world.now().as_micros() };
            world.history().record_copy(timing, &self.copy, &page.covered(&asked));
        }
        Ok(())
    }
}

fn scan_all(world: &mut World) -> Result<BTreeMap<Key, Vec<u8>>, Violation> {
    let mut records = BTreeMap::new();
    world.scan_all(Scan::of(&Fences::all()), |rows| {
        records.extend(rows.iter().map(|(key, value)| (Key::from(key), value.to_vec())))
    })?;
    Ok(records)
}

/// Has a new client count every record.
pub fn count_all(world: &mut World) -> Result<u64, Violation> {
    let (client, mut keys, mut count) =
        (world.add_client(ClientKind::Smart(world.machines())), Fences::all(), 0);
    loop {
        let request = Op::Summary(Box::new(Summary::of(&keys, Wanted::Counts(Grouping::Total))));
        let page = match world.call(client, request, TIMEOUT)?.result {
            Ok(Outcome::Summary(page)) => page,
            other => return Err(Broken::Progress.by(format!("a count was given {other:?}"))),
        };
        count += page.counts.iter().map(|(_, records)| records).sum::<u64>();
        let Some(end) = page.end else { return Ok(count) };
        keys.low = end[..].into();
    }
}
