//! What the client learns from a request or a response that travels bit by bit, as it does over a slow link.
//!
//! Answers queue behind it, so their lateness does not mean that they are lost, and asking again would only
//! lengthen the queue. Pages are also made smaller, so that the next one does not outlast its deadline.

use std::time::Duration;

use rightlink_wire::{Outcome, Scan};

use super::MIN_PATIENCE;
use crate::Time;

/// Over a slow link, a page should take about this long.
const PAGE_TIME: Duration = Duration::from_millis(500);
const MIN_PAGE_BYTES: u32 = 4096;
/// Nothing is known of a new link, and a command that fails on its first page is a new client again when it is repeated.
const FIRST_PAGE_BYTES: u32 = 16 * 1024;

/// The state of one machine's link.
pub struct Transfer {
    /// When the response that is incomplete was first seen, and how many bytes have come since.
    arriving: Option<(Time, usize)>,
    /// When bytes last came of a response that had been arriving for long, or the machine reported the like of a request.
    pub slow_at: Option<Time>,
    page_bytes: Option<u32>,
}

impl Default for Transfer {
    fn default() -> Transfer {
        Transfer { arriving: None, slow_at: None, page_bytes: Some(FIRST_PAGE_BYTES) }
    }
}

impl Transfer {
    /// Notes bytes that complete no response.
    pub fn handle_part(&mut self, now: Time, bytes: usize) {
        let Some((since, total)) = &mut self.arriving else {
            self.arriving = Some((now, 0));
            return;
        };
        *total += bytes;
        if now - *since >= MIN_PATIENCE {
            let fits = *total as f64 * PAGE_TIME.div_duration_f64(now - *since);
            (self.slow_at, self.page_bytes) = (Some(now), Some((fits as u32).max(MIN_PAGE_BYTES)));
        }
    }

    /// Notes a whole response. A full page that came quickly doubles the size of the next.
    pub fn handle_whole(&mut self, now: Time, outcome: &Outcome) {
        let was_quick = self.arriving.take().is_none_or(|(since, _)| now - since < MIN_PATIENCE);
        if let Some(limit) = self.page_bytes
            && was_quick
            && outcome.payload_bytes() >= limit as usize / 2
        {
            self.page_bytes = Some(limit.saturating_mul(2)).filter(|&limit| limit < Scan::MAX_BYTES);
        }
    }

    /// Forgets the response that was arriving, since its connection has closed.
    pub fn break_off(&mut self) {
        (self.arriving, self.slow_at) = (None, None);
    }

    /// Makes a request for a page ask for no more than the link carries in good time.
    pub fn fit(&self, max_bytes: &mut u32) {
        if let Some(limit) = self.page_bytes.filter(|&limit| *max_bytes == 0 || limit < *max_bytes) {
            *max_bytes = limit;
        }
    }
}
