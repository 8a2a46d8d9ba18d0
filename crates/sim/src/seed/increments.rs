//! A reader that brings its copy from one snapshot to the next with the feed, as a continued backup does. The history takes the
//! copy for a scan at that snapshot.

use std::time::Duration;

use rightlink_history::{FeedCopy, Timing};
use rightlink_protocol::client::feed::{Cursor, Poll, Poller, Span, Until, WrongEpoch};
use rightlink_tree::{Fences, Revision};
use rightlink_wire::{Op, Outcome, Snapshot};

use super::snapshots::at;
use crate::world::{ClientNo, Ticket, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
/// Pages take these sizes in turn, so that many end within a leaf.
const PAGE_ROWS: [u32; 3] = [3, 50, 0];

pub struct Increments {
    client: ClientNo,
    poller: Poller,
    /// The snapshot of the pass that is under way.
    snapshot: Option<Snapshot>,
    /// That of the last pass that began.
    reached: Revision,
    calls: Vec<(Ticket, Span)>,
    requests: usize,
    copy: FeedCopy,
}

impl Increments {
    pub fn new(client: ClientNo) -> Increments {
        let (snapshot, reached, calls, requests, copy) = Default::default();
        let poller = Poller::new(Cursor::new(b"", None), Until::CaughtUp);
        Increments { client, poller, snapshot, reached, calls, requests, copy }
    }

    /// Goes on with its pass, or begins one at the oldest of these snapshots that is newer. A pass that fails keeps what it has read.
    pub fn step<'a>(
        &mut self,
        open: impl Iterator<Item = &'a Snapshot>,
        world: &mut World,
    ) -> Result<(), Violation> {
        let now = world.now();
        let Some(snapshot) = self.snapshot.clone() else {
            let suits =
                |it: &&Snapshot| it.revision > self.reached && it.keys == Fences::all() && it.gaps.is_empty();
            if let Some(next) = open.filter(suits).min_by_key(|it| it.revision) {
                self.poller = Poller::new(self.poller.cursor().clone(), Until::CaughtUp);
                (self.reached, self.snapshot, self.calls) = (next.revision, Some(next.clone()), Vec::new());
            }
            return Ok(());
        };
        for (ticket, span) in std::mem::take(&mut self.calls) {
            let Some(ended) = world.take_ended(ticket) else {
                self.calls.push((ticket, span));
                continue;
            };
            let Ok(Outcome::Changes(page)) = ended.result else {
                self.snapshot = None;
                return Ok(());
            };
            match self.poller.handle_page(now, span, &page, ended.receipt) {
                Ok(()) => self.copy.apply(&page).map_err(|problem| Broken::History.by(problem))?,
                Err(WrongEpoch::GroupIsBehind) => self.snapshot = None,
                Err(_) => *self = Increments::new(self.client),
            }
            if self.snapshot.is_none() {
                return Ok(());
            }
        }
        while let Some(Poll { span, mut request, seen, .. }) = self.poller.poll(now) {
            request.scan.max_rows = PAGE_ROWS[self.requests % PAGE_ROWS.len()];
            self.requests += 1;
            let op = at(snapshot.id, Op::Changes(Box::new(request)), false);
            self.calls.push((world.submit_presenting(self.client, op, seen, TIMEOUT), span));
        }
        if self.poller.has_ended() {
            let timing =
                Timing { client: self.client.0, invoked: now.as_micros(), completed: now.as_micros() };
            world.history().record_copy_at(timing, &self.copy, &snapshot);
            self.snapshot = None;
        }
        Ok(())
    }
}
