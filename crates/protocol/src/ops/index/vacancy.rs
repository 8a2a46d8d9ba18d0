//! Before a group turns the index on, its leader scans the index's range for users' records, in whichever group they are.
//!
//! A group answers that scan only when it has logged its [reservation](IndexBuild::reservation). So a part that was found vacant
//! stays so.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{GroupId, Key};
use rightlink_wire::{Op, Outcome, RESERVED_START, Scan};

use crate::Time;
use crate::env::Network;
use crate::message::index::IndexAsk;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::roster::IndexBuild;

const SCAN_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct VacancyCheck {
    in_flight: Option<InternalQueryId>,
    /// Where the scan that is under way goes on.
    cursor: Option<Bytes>,
    next_scan_at: Time,
    /// The first key in the range, if any, by the last scan that has ended.
    found: Option<Option<Key>>,
}

impl VacancyCheck {
    /// Scans the range again and again. Once a scan has ended, it returns the first key that the latest found.
    pub fn poll(&mut self, group: GroupId, own: IndexBuild, env: &mut Network) -> Option<Option<Key>> {
        if self.in_flight.is_none() && (self.cursor.is_some() || env.now >= self.next_scan_at) {
            let from = self.cursor.take().unwrap_or(Bytes::from_static(RESERVED_START));
            let scan = Scan { from, to: None, reverse: false, max_rows: 1, max_bytes: 1 };
            let id = InternalQueryId(env.rng.u64(..));
            let ask = match own.ext.is_reserved {
                true => Ask::Index(IndexAsk::Read(own, scan).into()),
                false => Ask::Op(Op::Scan(scan)),
            };
            env.errands.push(InternalQuery { group, id, ask });
            (self.in_flight, self.next_scan_at) = (Some(id), env.now + SCAN_EVERY);
        }
        self.found.clone()
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        if let (Some(_), Outcome::Page(page)) = (self.in_flight.take_if(|own| *own == id), outcome) {
            let first = page.rows.iter().next().map(|(key, _)| Key::from(key));
            self.cursor = page.cursor.clone().filter(|_| first.is_none());
            if self.cursor.is_none() {
                self.found = Some(first);
            }
        }
    }
}
