//! A reader of the change feed, who keeps a copy of every record. The copy must end up as what a scan finds.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_protocol::client::feed::{Cursor, Poller, Span, Until, WrongEpoch};
use rightlink_protocol::client::{Cause, Error};
use rightlink_tree::{Fences, Key, Revision};
use rightlink_wire::{ChangePage, Op, Outcome, Scan};

use crate::world::{ClientKind, ClientNo, Ticket, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_micros(500);
/// Pages take these sizes in turn, so that many end within a leaf.
const PAGE_ROWS: [u32; 3] = [3, 50, 0];

pub struct Mirror {
    poller: Poller,
    client: Option<ClientNo>,
    calls: Vec<(Ticket, Span)>,
    requests: usize,
    copy: BTreeMap<Key, Vec<u8>>,
    revisions: BTreeMap<Key, Revision>,
    tally: Tally,
}

/// What a reader was told.
#[derive(Default)]
pub struct Tally {
    pub records: usize,
    pub held_back: usize,
    /// Its cursor was refused, so it began again.
    pub began_again: bool,
}

impl Default for Mirror {
    fn default() -> Mirror {
        let (client, calls, requests, copy, revisions, tally) = Default::default();
        let poller = Poller::new(Cursor::new(b"", None), Until::Dropped);
        Mirror { poller, client, calls, requests, copy, revisions, tally }
    }
}

impl Mirror {
    /// Applies the pages that have come, and sends the requests that are due.
    pub fn step(&mut self, world: &mut World, until: Until) -> Result<(), Violation> {
        let now = world.now();
        for (ticket, span) in std::mem::take(&mut self.calls) {
            match world.take_ended(ticket).map(|ended| ended.result) {
                None => self.calls.push((ticket, span)),
                Some(Ok(Outcome::Changes(page))) => match self.poller.handle_page(now, span, &page) {
                    Ok(()) => self.apply(&page)?,
                    Err(WrongEpoch::GroupIsBehind) => self.tally.held_back += 1,
                    Err(_) => {
                        *self = Mirror {
                            poller: Poller::new(Cursor::new(b"", None), until),
                            ..Mirror::default()
                        };
                        self.tally.began_again = true;
                        break;
                    }
                },
                Some(Ok(other)) => return Err(Broken::History.by(format!("a feed was given {other:?}"))),
                Some(Err(error)) => {
                    let refused =
                        if let Error::Refused(Cause::Failed(failure)) = error { failure.range } else { None };
                    self.poller.handle_failure(now, span, refused.as_ref());
                    self.tally.held_back += 1;
                }
            }
        }
        let client =
            *self.client.get_or_insert_with(|| world.add_client(ClientKind::Smart(world.machines())));
        while let Some((span, mut request)) = self.poller.poll(now) {
            request.scan.max_rows = PAGE_ROWS[self.requests % PAGE_ROWS.len()];
            self.requests += 1;
            self.calls.push((world.submit(client, Op::Changes(Box::new(request)), TIMEOUT), span));
        }
        Ok(())
    }

    /// Asks about every key once, as a new process would that has only the copy and the stored cursor.
    pub fn catch_up(&mut self, world: &mut World) -> Result<Tally, Violation> {
        let cursor = Cursor::decode(&self.poller.cursor().encode()).expect("a cursor can be read back");
        self.poller = Poller::new(cursor, Until::CaughtUp);
        (self.client, self.calls, self.tally) = Default::default();
        while !self.poller.has_ended() {
            self.step(world, Until::CaughtUp)?;
            world.run_for(STEP)?;
        }
        Ok(std::mem::take(&mut self.tally))
    }

    /// Catches up with a healed cluster, and compares the copy with a scan.
    pub fn judge(&mut self, world: &mut World) -> Result<Tally, Violation> {
        let before = scan_all(world)?;
        let tally = self.catch_up(world)?;
        // A write that its client has given up may land at any time, so a key that changed meanwhile is not judged.
        let after = scan_all(world)?;
        if tally.held_back > 0 {
            return Err(Broken::Progress.by("a feed is held back in a healed cluster"));
        }
        let is_wrong =
            |&key: &&Key| before.get(key) == after.get(key) && self.copy.get(key) != after.get(key);
        match self.copy.keys().chain(after.keys()).find(is_wrong) {
            Some(key) => Err(Broken::History.by(format!("a feed has missed a change of {key:?}"))),
            None => Ok(tally),
        }
    }

    fn apply(&mut self, page: &ChangePage) -> Result<(), Violation> {
        for keys in &page.replaced {
            self.copy.retain(|key, _| !keys.contains(key));
        }
        for (key, value, revision) in page.entries() {
            let was_kept = self.copy.insert(key.into(), value.into()).is_some();
            let before = self.revisions.insert(key.into(), revision);
            if before > Some(revision) || (was_kept && before == Some(revision)) {
                return Err(Broken::History
                    .by(format!("a feed gave {:?} at {revision} after {before:?}", Key::from(key))));
            }
            self.tally.records += 1;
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
