//! When a feed asks whole groups and not single extents: to [read ahead](ReadAhead) of a long walk, and to [watch](Watch) its range.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, Revision};
use rightlink_wire::{ChangePage, Changes, Op, Outcome, Receipt, Scan, Seen, Sweep, Swept};

use super::pace::{LONGEST_PAUSE, Pace};
use super::watch::{Findings, Verdict, Watch};
use super::{Poller, ReadPage, Span, Until, WrongEpoch};
use crate::Time;
use crate::client::read_ahead::{Crossings, Fetched, Next, ReadAhead};

/// The pause between the rounds of a feed that is to end, while some keys are in no report.
const SHORT_PAUSE: Duration = Duration::from_millis(100);
/// After so many such rounds in which every group has answered, it walks over all the keys. During a drain, some are always moving.
const ROUNDS_BEFORE_A_WALK: u32 = 10;
/// A cluster that knows no sweeps may be upgraded.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// Which sweeps a feed makes.
#[derive(Clone, Copy, Debug)]
pub struct Sweeping {
    /// It reads ahead of a walk that has come through more extents than this, and may hold so much of that.
    pub few_extents: u8,
    pub ahead_bytes: usize,
    /// It watches its range once its cursor has more pieces than this.
    pub many_pieces: usize,
}

impl Sweeping {
    pub const NEVER: Sweeping = Sweeping { few_extents: u8::MAX, ahead_bytes: 0, many_pieces: usize::MAX };
    pub const USUAL: Sweeping =
        Sweeping { few_extents: Crossings::MANY, ahead_bytes: 16 << 20, many_pieces: 256 };
}

/// A sweep that is due. Its answer goes back to the [`Poller`], together with its ticket.
pub struct SweepPoll {
    pub ticket: SweepTicket,
    pub request: Sweep,
    pub seen: Seen,
}

#[derive(Clone, Copy, Debug)]
pub struct SweepTicket {
    group: Option<GroupId>,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
enum Purpose {
    /// It reads ahead of the walk with this number.
    Ahead(u32),
    /// It asks about this revision and later ones.
    Watch(Revision),
}

impl SweepTicket {
    /// Whether it asks a group, which then judges the cursor's receipts.
    pub fn is_for_group(self) -> bool {
        self.group.is_some()
    }

    pub fn is_for_watch(self) -> bool {
        matches!(self.purpose, Purpose::Watch(_))
    }
}

/// What the watch has found, for the reader to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// Groups have answered, and the cursor may have moved.
    Answered,
    /// Some keys cannot be asked about, for the reason of the watch's last failure. It is not known which.
    HeldBack,
}

pub(super) struct Sweeps {
    sweeping: Sweeping,
    /// With what its requests present.
    ahead: Option<(ReadAhead, Seen)>,
    walks: u32,
    /// The span that waits for it.
    waiter: Option<Key>,
    watch: Option<Watch>,
    may_sweep_at: Time,
    stage: Stage,
    next_round: Time,
    moving_rounds: u32,
    has_untold_failure: bool,
    news: Option<News>,
}

/// How far the watch of a feed that ends has got. That of a follower is always seeking.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Seeking,
    /// Every key that had an unseen change has got a span. If those leave the cursor large, one more round makes it small.
    Found,
    Tidying,
    Done,
}

impl Sweeps {
    pub fn new(sweeping: Sweeping) -> Sweeps {
        let (ahead, walks, waiter, watch, moving_rounds, has_untold_failure, news) = Default::default();
        let (may_sweep_at, next_round, stage) = (Time::ZERO, Time::ZERO, Stage::Seeking);
        Sweeps {
            sweeping,
            ahead,
            walks,
            waiter,
            watch,
            may_sweep_at,
            stage,
            next_round,
            moving_rounds,
            has_untold_failure,
            news,
        }
    }

    /// Whether a feed that has no span left, and a cursor of so many pieces, is done.
    pub fn have_ended(&self, pieces: usize) -> bool {
        self.news.is_none()
            && (self.watch.is_none()
                || self.stage == Stage::Done
                || (self.stage == Stage::Found && pieces <= self.sweeping.many_pieces))
    }
}

impl Poller {
    /// Returns a sweep that is due. Call it before [`Poller::poll`], and again after that.
    pub fn poll_sweep(&mut self, now: Time) -> Option<SweepPoll> {
        if let Some((ahead, seen)) = &mut self.sweeps.ahead
            && let Some(request) = ahead.poll(now)
        {
            let ticket = SweepTicket { group: request.group, purpose: Purpose::Ahead(self.sweeps.walks) };
            return Some(SweepPoll { ticket, request, seen: seen.clone() });
        }
        if let Some(findings) = self.sweeps.watch.as_mut()?.conclude(now, &mut self.cursor) {
            self.handle_findings(now, findings);
        }
        let next_round = self.next_round();
        let watch = self.sweeps.watch.as_mut()?;
        if self.sweeps.stage == Stage::Found && next_round <= now {
            self.sweeps.stage = Stage::Tidying;
            watch.allow_levelling();
        }
        let (request, seen) = watch.poll(now, next_round, &mut self.cursor)?;
        let since = request.read.changes().expect("a watch asks for changes").0.since;
        Some(SweepPoll {
            ticket: SweepTicket { group: request.group, purpose: Purpose::Watch(since) },
            request,
            seen,
        })
    }

    /// Has it hold no more than this of pages that it has read ahead.
    pub fn limit_reading_ahead(&mut self, bytes: usize) {
        self.sweeps.sweeping.ahead_bytes = bytes;
    }

    /// Returns how much it may come to hold of those.
    pub fn bytes_ahead(&self) -> usize {
        self.sweeps.ahead.as_ref().map_or(0, |_| self.sweeps.sweeping.ahead_bytes)
    }

    pub fn take_news(&mut self) -> Option<News> {
        self.sweeps.news.take()
    }

    /// Takes the answer to a sweep, unless that must not be used.
    pub fn handle_swept(
        &mut self,
        now: Time,
        ticket: SweepTicket,
        swept: Swept,
        receipt: Option<Receipt>,
    ) -> Result<(), WrongEpoch> {
        let Purpose::Watch(since) = ticket.purpose else {
            self.handle_pages(ticket, Some((swept, receipt)));
            return Ok(());
        };
        if let Swept::Activity(activity) = &swept
            && let Err(wrong) = self.check_epoch(activity.epoch)
        {
            self.handle_sweep_failure(now, ticket, false);
            return Err(wrong);
        }
        let watch = self.sweeps.watch.as_mut().expect("it has asked");
        match (ticket.group, swept) {
            (None, Swept::Groups(all)) => {
                let unwatched = Vec::from_iter(self.cursor.range().without(&all.keys));
                watch.handle_groups(Some(all));
                unwatched
                    .iter()
                    .for_each(|keys| self.ask_about(keys, Pace::default(), self.rest_complete_to));
            }
            (Some(group), Swept::Activity(activity)) => {
                watch.handle_answer(now, (group, since), Some(activity), receipt, &mut self.cursor)
            }
            (Some(group), Swept::Unchanged) => {
                watch.handle_answer(now, (group, since), None, receipt, &mut self.cursor)
            }
            _ => self.handle_sweep_failure(now, ticket, false),
        }
        Ok(())
    }

    /// Notes that a sweep has failed. If it was called invalid, the cluster may be of an earlier format.
    pub fn handle_sweep_failure(&mut self, now: Time, ticket: SweepTicket, is_invalid: bool) {
        let is_unknown = is_invalid && ticket.group.is_none();
        if is_unknown {
            self.sweeps.may_sweep_at = now + TRY_AGAIN_AFTER;
        }
        let Some(watch) = self.sweeps.watch.as_mut().filter(|_| ticket.is_for_watch()) else {
            return self.handle_pages(ticket, None);
        };
        self.sweeps.has_untold_failure = true;
        match ticket.group {
            Some(group) => watch.handle_failure(group),
            None if is_unknown && watch.keys().is_none() => {
                self.sweeps.watch = None;
                self.walk(&self.cursor.extents(), Pace::default());
            }
            None => {
                watch.handle_groups(None);
                self.handle_findings(now, Findings { unseen: Vec::new(), verdict: Verdict::Down });
            }
        }
    }

    fn handle_pages(&mut self, ticket: SweepTicket, answer: Option<(Swept, Option<Receipt>)>) {
        if let Some((ahead, _)) = &mut self.sweeps.ahead
            && matches!(ticket.purpose, Purpose::Ahead(walk) if walk == self.sweeps.walks)
        {
            ahead.handle_answer(ticket.group, answer);
            if let Some(low) = self.sweeps.waiter.take().filter(|low| self.waiting.contains_key(low)) {
                let span = self.remove(&low);
                self.add(Span { due: Time::ZERO, ..span });
            }
        }
    }

    fn handle_findings(&mut self, now: Time, Findings { unseen, verdict }: Findings) {
        let is_seeking = self.sweeps.stage == Stage::Seeking;
        if is_seeking {
            unseen.iter().for_each(|keys| self.ask_about(keys, Pace::quiet(now), self.rest_complete_to));
        }
        let sweeps = &mut self.sweeps;
        sweeps.moving_rounds = if verdict == Verdict::Moving { sweeps.moving_rounds + 1 } else { 0 };
        let is_walk_due = sweeps.moving_rounds >= ROUNDS_BEFORE_A_WALK;
        let pause = if self.until == Until::Dropped { LONGEST_PAUSE } else { SHORT_PAUSE };
        sweeps.next_round = if verdict == Verdict::Unfinished { now } else { now + pause };
        sweeps.news = match verdict {
            Verdict::Down if is_seeking && std::mem::take(&mut sweeps.has_untold_failure) => {
                Some(News::HeldBack)
            }
            Verdict::Whole(_) | Verdict::Moving => sweeps.news.or(Some(News::Answered)),
            _ => sweeps.news,
        };
        if self.until == Until::CaughtUp {
            sweeps.stage = match verdict {
                Verdict::Unfinished => sweeps.stage,
                _ if !is_seeking => Stage::Done,
                Verdict::Whole(_) => Stage::Found,
                Verdict::Down => Stage::Done,
                Verdict::Moving if is_walk_due => Stage::Found,
                Verdict::Late | Verdict::Moving => Stage::Seeking,
            };
        }
        match verdict {
            Verdict::Whole(time) if is_seeking => self.rest_complete_to = Some(time),
            Verdict::Moving if is_seeking && is_walk_due => {
                self.sweeps.moving_rounds = 0;
                self.walk(&[self.cursor.range().clone()], Pace::quiet(now));
            }
            _ => {}
        }
    }

    /// Gives every key a span. The `parts` tile the range.
    fn walk(&mut self, parts: &[Fences], pace: Pace) {
        let complete_to = self.rest_complete_to.replace(Time::NEVER);
        parts.iter().for_each(|keys| self.ask_about(keys, pace, complete_to));
    }

    fn next_round(&self) -> Time {
        match self.sweeps.stage {
            Stage::Seeking | Stage::Tidying => self.sweeps.next_round,
            Stage::Found if self.has_no_span() && self.cursor.pieces() > self.sweeps.sweeping.many_pieces => {
                Time::ZERO
            }
            Stage::Found | Stage::Done => Time::NEVER,
        }
    }

    pub(super) fn sweeps_wake_at(&self) -> Time {
        if self.sweeps.news.is_some()
            || self.sweeps.ahead.as_ref().is_some_and(|(ahead, _)| ahead.has_request())
        {
            return Time::ZERO;
        }
        self.sweeps.watch.as_ref().map_or(Time::NEVER, |watch| watch.wake_at(self.next_round()))
    }

    /// Begins to watch a range that has proved to have many extents, and returns whether it has done so now.
    pub(super) fn watch_if_worthwhile(&mut self, now: Time) -> bool {
        let Sweeps { sweeping: Sweeping { many_pieces, .. }, may_sweep_at, ref mut watch, .. } = self.sweeps;
        let is_large =
            self.cursor.pieces() > many_pieces || (self.cursor.has_floor() && many_pieces < usize::MAX);
        if watch.is_some() || now < may_sweep_at || !is_large {
            return false;
        }
        *watch = Some(Watch::new(many_pieces));
        let is_unread =
            |span: &&Span| !span.is_down && span.complete_to.is_none() && self.cursor.knows_place(&span.keys);
        for low in Vec::from_iter(self.waiting.values().filter(is_unread).map(|span| span.keys.low.clone())) {
            let span = self.remove(&low);
            self.sweeps.ahead.take_if(|_| span.walk == Some(self.sweeps.walks));
            self.release(span);
        }
        // A watch tells only of changes since some revision, and these keys have none.
        for keys in self.cursor.unknown_places().iter() {
            self.ask_about(&keys, Pace::default(), None);
        }
        true
    }

    /// Tells the watch of a page that has been accepted for these keys, and returns whether it can do without their span.
    pub(super) fn note_for_watch(&mut self, keys: &Fences, page: &ChangePage) -> bool {
        let Some(watch) = &mut self.sweeps.watch else { return false };
        if !page.is_empty() {
            watch.note_delivered(keys);
        }
        watch.keys().is_some_and(|watched| watched.encloses(keys))
            && page.next_revision > Revision::OF_FORMAT_7
    }

    /// Returns the span's next page if that has been read ahead, or else until when to wait for it.
    pub(super) fn read_ahead(&mut self, now: Time, span: &mut Span) -> Result<Option<ReadPage>, Time> {
        let (sweeps, low) = (&mut self.sweeps, &span.keys.low);
        if span.crossings.count() <= sweeps.sweeping.few_extents || now < sweeps.may_sweep_at {
            return Ok(None);
        }
        // The pages that an earlier walk has left over may be older than what the reader has been given since.
        let is_own = span.walk == Some(sweeps.walks);
        let Some((ahead, _)) =
            sweeps.ahead.as_mut().filter(|(ahead, _)| is_own && ahead.rest().contains(low))
        else {
            // A piece with a receipt of its own was once a single extent.
            let (keys, since) = self.cursor.first_place(&span.keys);
            let is_long = keys == span.keys || self.cursor.seen(&keys).receipts().is_empty();
            let mut walks = self
                .waiting
                .values()
                .filter(|it| it.group.is_none())
                .map(|it| &it.keys.low)
                .chain(self.under_way.keys());
            if is_long
                && sweeps.ahead.as_ref().is_none_or(|(other, _)| !walks.any(|low| other.rest().contains(low)))
            {
                let cluster = self.cursor.epoch().map(|epoch| epoch.cluster);
                let read =
                    Op::Changes(Box::new(Changes { cluster, ..Changes::since(Scan::of(&keys), since) }));
                sweeps.ahead =
                    Some((ReadAhead::new(read, sweeps.sweeping.ahead_bytes), self.cursor.seen(&keys)));
                sweeps.walks += 1;
                span.walk = Some(sweeps.walks);
            }
            return Ok(None);
        };
        match ahead.next(now, low) {
            Next::Take(Fetched { page: Outcome::Changes(mut page), receipt, asked_at })
                if span.keys.encloses(&page.covered(&Fences::new(low, None))) =>
            {
                page.end.take_if(|end| !span.keys.contains(end));
                span.asked_at = asked_at;
                Ok(Some((page, receipt)))
            }
            Next::Wait(until) => {
                sweeps.waiter = Some(low.clone());
                Err(until)
            }
            Next::Take(_) | Next::AskByKey => Ok(None),
        }
    }
}
