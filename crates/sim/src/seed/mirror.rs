//! A reader of the change feed, who keeps a copy of every record. The history judges the copy as it grows, and
//! it must end up as what a scan finds.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_history::{FeedCopy, Timing};
use rightlink_protocol::Time;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::client::feed::{
    Cursor, News, Poll, Poller, Span, SweepPoll, SweepTicket, Sweeping, Until, WrongEpoch,
};
use rightlink_protocol::client::{Cause, Error};
use rightlink_tree::{Fences, Key};
use rightlink_wire::{
    ChangePage, Failure, FailureKind, Grouping, Op, Outcome, Receipt, Scan, Summary, Wanted,
};

use super::keeper::Keeper;
use super::read_ahead;
use crate::world::{ClientKind, ClientNo, Ticket, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_micros(500);
/// Pages take these sizes in turn, so that many end within a leaf.
const PAGE_ROWS: [u32; 3] = [3, 50, 0];
/// The history is told of the copy after one page in so many. A change that was missed stays missed.
const JUDGED_EVERY: usize = 7;
/// It does with a few extents what a feed does with thousands.
const EAGER: Sweeping = Sweeping { few_extents: 1, ahead_bytes: 64 << 10, many_pieces: 2 };

pub struct Mirror {
    poller: Poller,
    client: Option<ClientNo>,
    calls: Vec<(Ticket, Span)>,
    is_sweeping: bool,
    is_following: bool,
    sweeps: Vec<(Ticket, SweepTicket)>,
    /// The latest time up to which the history has been told that the copy is complete.
    judged_to: Option<Time>,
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
        Mirror::new(false)
    }
}

impl Mirror {
    /// One that `is_sweeping` reads ahead and watches its range, however few extents that has.
    pub fn new(is_sweeping: bool) -> Mirror {
        let (client, calls, sweeps, judged_to, requests, pages, copy, keeper, tally) = Default::default();
        let (poller, is_following) = (poller(Cursor::new(b"", None), Until::Dropped, is_sweeping), true);
        Mirror {
            poller,
            client,
            calls,
            is_sweeping,
            is_following,
            sweeps,
            judged_to,
            requests,
            pages,
            copy,
            keeper,
            tally,
        }
    }

    /// Applies the pages that have come, and sends the requests that are due.
    pub fn step(&mut self, world: &mut World, until: Until) -> Result<(), Violation> {
        if self.take_answers(world)?.is_err() {
            let poller = poller(Cursor::new(b"", None), until, self.is_sweeping);
            *self = Mirror { poller, is_following: until == Until::Dropped, ..Mirror::new(self.is_sweeping) };
            self.tally.began_again = true;
        }
        let now = world.now();
        let client =
            *self.client.get_or_insert_with(|| world.add_client(ClientKind::Smart(world.machines())));
        while !self.poller.has_ended() {
            if let Some(SweepPoll { ticket, mut request, seen }) = self.poller.poll_sweep(now) {
                if let Op::Changes(changes) = &mut request.read {
                    changes.scan.max_rows = self.next_page_rows();
                }
                self.sweeps.push((
                    world.submit_presenting(client, Op::Sweep(Box::new(request)), seen, TIMEOUT),
                    ticket,
                ));
            } else if let Some(news) = self.poller.take_news() {
                self.tally.held_back += usize::from(news == News::HeldBack);
            } else if let Some(Poll { span, mut request, seen, answer }) = self.poller.poll(now) {
                if let Some((page, receipt)) = answer {
                    // A stale cursor shows again with the next page.
                    _ = self.take_page(span, &page, receipt, world)?;
                    continue;
                }
                request.scan.max_rows = self.next_page_rows();
                self.calls.push((
                    world.submit_presenting(client, Op::Changes(Box::new(request)), seen, TIMEOUT),
                    span,
                ));
            } else {
                break;
            }
        }
        // To be complete up to a time is to be what a scan could have found that began then.
        let is_due =
            |time: &Time| self.judged_to.is_none_or(|judged| *time >= judged + Duration::from_millis(500));
        if let Some(time) = self.is_sweeping.then(|| self.poller.complete_to().filter(is_due)).flatten() {
            self.judged_to = Some(time);
            self.judge_since(time, &Fences::all(), world);
        }
        Ok(())
    }

    fn next_page_rows(&mut self) -> u32 {
        self.requests += 1;
        PAGE_ROWS[(self.requests - 1) % PAGE_ROWS.len()]
    }

    /// The inner error says that the cursor is stale.
    fn take_answers(&mut self, world: &mut World) -> Result<Result<(), WrongEpoch>, Violation> {
        let now = world.now();
        for (ticket, span) in std::mem::take(&mut self.calls) {
            let Some(ended) = world.take_ended(ticket) else {
                self.calls.push((ticket, span));
                continue;
            };
            match ended.result {
                Ok(Outcome::Changes(page)) => {
                    if let Err(stale) = self.take_page(span, &page, ended.receipt, world)? {
                        return Ok(Err(stale));
                    }
                }
                Ok(other) => return Err(Broken::History.by(format!("a feed was given {other:?}"))),
                Err(error) => {
                    let refused = self.note_error(error).and_then(|failure| failure.range);
                    self.poller.handle_failure(now, span, refused.as_ref());
                    self.tally.held_back += 1;
                }
            }
        }
        for (ticket, sweep) in std::mem::take(&mut self.sweeps) {
            let Some(ended) = world.take_ended(ticket) else {
                self.sweeps.push((ticket, sweep));
                continue;
            };
            match ended.result {
                Ok(Outcome::Swept(swept)) => {
                    match self.poller.handle_swept(now, sweep, *swept, ended.receipt) {
                        Ok(()) | Err(WrongEpoch::GroupIsBehind) => {}
                        Err(stale) => return Ok(Err(stale)),
                    }
                }
                Ok(other) => return Err(Broken::History.by(format!("a sweep was given {other:?}"))),
                Err(error) => {
                    self.poller.handle_sweep_failure(now, sweep, matches!(error, Error::Invalid(_)));
                    self.note_error(error);
                }
            }
        }
        Ok(Ok(()))
    }

    fn note_error(&mut self, error: Error) -> Option<Failure> {
        let Error::Refused(Cause::Failed(failure)) = error else { return None };
        self.tally.is_rolled_back |= failure.kind == FailureKind::RolledBack;
        Some(*failure)
    }

    fn take_page(
        &mut self,
        span: Span,
        page: &ChangePage,
        receipt: Option<Receipt>,
        world: &mut World,
    ) -> Result<Result<(), WrongEpoch>, Violation> {
        let (asked, asked_at) = (span.keys().clone(), span.asked_at());
        match self.poller.handle_page(world.now(), span, page, receipt) {
            Ok(()) => self.apply(page, asked, asked_at, world)?,
            Err(WrongEpoch::GroupIsBehind) => self.tally.held_back += 1,
            Err(stale) => return Ok(Err(stale)),
        }
        Ok(Ok(()))
    }

    /// Follows the changes for so long, as the same process if it has been doing that.
    pub fn follow(&mut self, span: Duration, world: &mut World) -> Result<Tally, Violation> {
        if !self.is_following {
            self.restart(Until::Dropped);
        }
        let end = world.now() + span;
        while world.now() < end {
            self.step(world, Until::Dropped)?;
            world.run_for(STEP)?;
        }
        Ok(std::mem::take(&mut self.tally))
    }

    pub fn cursor(&self) -> &Cursor {
        self.poller.cursor()
    }

    /// Asks about every key once, as a new process would that has only the copy and the stored cursor.
    pub fn catch_up(&mut self, world: &mut World) -> Result<Tally, Violation> {
        self.restart(Until::CaughtUp);
        while !self.poller.has_ended() {
            self.step(world, Until::CaughtUp)?;
            world.run_for(STEP)?;
        }
        Ok(std::mem::take(&mut self.tally))
    }

    /// Reads one small page, as a process would that is then killed.
    pub fn read_one_page(&mut self, world: &mut World) -> Result<Tally, Violation> {
        self.restart(Until::CaughtUp);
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

    fn restart(&mut self, until: Until) {
        let cursor = Cursor::decode(&self.poller.cursor().encode()).expect("a cursor can be read back");
        (self.poller, self.is_following) = (poller(cursor, until, self.is_sweeping), until == Until::Dropped);
        (self.client, self.calls, self.sweeps, self.tally) = Default::default();
    }

    /// Catches up with a healed cluster, and compares the copy and a count with a scan.
    pub fn judge(&mut self, world: &mut World) -> Result<Tally, Violation> {
        let before = scan_all(world)?;
        let count = count_all(world)?;
        let swept = self.is_sweeping.then(|| read_ahead::scan_and_count(world)).transpose()?;
        let tally = self.catch_up(world)?;
        // A write that its client has given up may land at any time, so a key that changed meanwhile is not judged.
        let after = scan_all(world)?;
        if before == after && count != after.len() as u64 {
            return Err(Broken::History.by(format!("{} records were counted as {count}", after.len())));
        }
        if swept.is_some_and(|swept| before == after && swept != (before.clone(), count)) {
            return Err(
                Broken::History.by("a scan or a count that reads ahead differs from one that does not")
            );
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
        // Beyond the default table, a cluster that has tables does not say why records have gone.
        let unexplained = (page.removals.is_none() && rightlink_wire::is_reserved(&asked.low)).then(|| {
            let removals = rightlink_wire::Removals { replaces_only_deleted: true, ..Default::default() };
            ChangePage { removals: Some(removals), ..page.clone() }
        });
        self.keeper.apply(unexplained.as_ref().unwrap_or(page));
        self.copy.apply(page).map_err(|problem| Broken::History.by(problem))?;
        self.tally.records += page.records.len();
        // Beyond the default table there is one empty page, which no group is asked for.
        self.pages += usize::from(!rightlink_wire::is_reserved(&asked.low));
        if self.pages.is_multiple_of(JUDGED_EVERY) {
            self.judge_since(sent_at, &page.covered(&asked), world);
        }
        Ok(())
    }

    /// Has the history take the copy of these keys for a scan that began at that time.
    fn judge_since(&self, began: Time, keys: &Fences, world: &mut World) {
        if let Some(ClientNo(client)) = self.client {
            let timing = Timing { client, invoked: began.as_micros(), completed: world.now().as_micros() };
            world.history().record_copy(timing, &self.copy, keys);
        }
    }
}

fn poller(cursor: Cursor, until: Until, is_sweeping: bool) -> Poller {
    Poller::sweeping(cursor, until, if is_sweeping { EAGER } else { Sweeping::NEVER })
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
