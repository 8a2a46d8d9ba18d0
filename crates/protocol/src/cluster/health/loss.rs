//! Which peer's link loses packets.
//!
//! A loss of 1% delays few heartbeats, so no round trip shows it. But every scanner that is connected to that machine stands still
//! for 200 ms about once a second. So the two ends of each link tell each other what TCP has sent and has had to send again.
//!
//! Each figure here is a sequential test (Wald, 1945) of whether 1% is lost or 0.1%. It goes by segments and not by time, so a
//! verdict stands until as much evidence has come against it, however idle the link has become.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::heartbeat::Segments;
use crate::{MachineId, Time};

/// A lost segment counts as one against a link, and so many that were sent count as one for it.
const SEGMENTS_PER_LOSS: f32 = 256.0;
/// No report counts for more than this either way, so that one burst decides nothing.
const MOST_A_REPORT: f32 = 2.0;
/// With so much against it, a link is lossy, until all of that has been made up. A sound one gets there once in 10,000 times.
const CONVINCING: f32 = 4.0;
const MOST_EVIDENCE: f32 = 2.0 * CONVINCING;
/// Heartbeats alone would take a minute to settle a doubt. So from this much on, the links that are compared get pings.
const DOUBTFUL: f32 = 1.5;
const PING_EVERY: Duration = Duration::from_millis(5);

/// What this machine has found of its links to its peers.
#[derive(Default)]
pub struct Losses {
    links: BTreeMap<MachineId, Link>,
    ping_at: Option<Time>,
    pings: usize,
}

#[derive(Default)]
struct Link {
    /// What the other end has yet to be told.
    unreported: Segments,
    evidence: f32,
    is_lossy: bool,
    /// The evidence that the other links have been sound, since this one began to lose.
    contrast: f32,
}

impl Link {
    fn stands_out(&self) -> bool {
        self.is_lossy && self.contrast >= CONVINCING
    }

    fn is_in_doubt(&self) -> bool {
        self.evidence >= DOUBTFUL && !self.stands_out() && self.contrast > -CONVINCING
    }
}

impl Losses {
    /// Takes in the count of this machine's own end of a link.
    pub fn handle_own(&mut self, peer: MachineId, segments: Segments) {
        let Some(Link { unreported, .. }) = self.links.get_mut(&peer) else { return };
        unreported.sent = unreported.sent.saturating_add(segments.sent);
        unreported.lost = unreported.lost.saturating_add(segments.lost);
        self.weigh(peer, segments);
    }

    /// Takes in the count of either end.
    pub fn weigh(&mut self, peer: MachineId, Segments { sent, lost }: Segments) {
        let weight = (lost as f32 - sent as f32 / SEGMENTS_PER_LOSS).clamp(-MOST_A_REPORT, MOST_A_REPORT);
        for (&id, link) in self.links.iter_mut().filter(|_| sent > 0) {
            if id == peer {
                link.evidence = (link.evidence + weight).clamp(0.0, MOST_EVIDENCE);
                link.is_lossy = link.evidence >= CONVINCING || (link.is_lossy && link.evidence > 0.0);
            } else {
                link.contrast = (link.contrast - weight).clamp(-MOST_EVIDENCE, MOST_EVIDENCE);
            }
            if link.evidence == 0.0 {
                link.contrast = 0.0;
            }
        }
    }

    /// Returns what a heartbeat should tell `peer`: this end's count, and whether its link is the one that loses.
    pub fn report_to(&mut self, peer: MachineId) -> (Segments, bool) {
        let link = self.links.entry(peer).or_default();
        (std::mem::take(&mut link.unreported), link.stands_out())
    }

    /// Keeps only the links to those that `is_peer`, and begins or ends the pings.
    pub fn tick(&mut self, now: Time, is_peer: impl Fn(MachineId) -> bool) {
        self.links.retain(|&id, _| is_peer(id));
        let has_doubt = self.links.len() > 1 && self.links.values().any(Link::is_in_doubt);
        self.ping_at = has_doubt.then(|| self.ping_at.unwrap_or(now));
    }

    pub fn has_doubt(&self) -> bool {
        self.ping_at.is_some()
    }

    /// Pings a link that is in doubt and one of the others, each in turn. Returns when to do so again.
    pub fn poll(&mut self, now: Time, mut ping: impl FnMut(MachineId)) -> Time {
        if self.ping_at.is_some_and(|at| now >= at) {
            (self.ping_at, self.pings) = (Some(now + PING_EVERY), self.pings + 1);
            for is_in_doubt in [true, false] {
                let links = self.links.iter().filter(|(_, link)| link.is_in_doubt() == is_in_doubt);
                let turn = self.pings % links.clone().count().max(1);
                links.map(|(&id, _)| id).nth(turn).into_iter().for_each(&mut ping);
            }
        }
        self.ping_at.unwrap_or(Time::NEVER)
    }
}
