//! How many of a machine's lookups may read at a time.
//!
//! A lookup's searches pass no queue of requests. They reach the leaders as messages, which are served before any client's request,
//! and wait wherever the cluster is slowest: for a core, a link or a disk. So only their own machine can hold them back.
//!
//! It goes by their delay, as FAST TCP does. What a search takes beyond the quickest that its leader has answered is a wait, and the
//! window is sized to keep that near [`TARGET_WAIT`]. No search moves it by more than its share of a half, so a few that wait for an
//! election do not close it. It grows only while it is used, since a surge would fill all machines' windows before any search was slow.
//!
//! The heartbeats tell the *distance* to other machines. Its round trips are no wait, and a window that has been idle has room for them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{MachineId, Time};

/// The least, the first and the largest size.
const LEAST_SIZE: f32 = 4.0;
const FIRST_SIZE: f32 = 16.0;
const LARGEST_SIZE: f32 = 512.0;
/// A search takes four turns of the machines on its way, and at the peak each may take 25 ms.
const TARGET_WAIT: Duration = Duration::from_millis(100);
/// After an idle time or a leap of the distance, there is a place for each such span of it. At four round trips, that is 500 lookups a second.
const DISTANCE_A_PLACE: Duration = Duration::from_micros(500);
/// If a window stays below its first size for this long, the links may have become slower, so they are measured afresh.
const SMALL_FOR: Duration = Duration::from_secs(30);

/// See the [module](self).
pub struct Window {
    size: f32,
    /// The least time in which each leader has answered.
    quickest: BTreeMap<MachineId, Duration>,
    distance: Duration,
    /// Since when it has been below its first size, if it is.
    small_since: Option<Time>,
}

/// What a machine's lookups have under way.
#[derive(Clone, Copy)]
pub struct UnderWay {
    pub lookups: usize,
    pub searches: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window { size: FIRST_SIZE, quickest: BTreeMap::new(), distance: Duration::ZERO, small_since: None }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// Notes the usual round trip while so many `lookups` read. Many may have lengthened it themselves, on a thin link.
    pub fn handle_distance(&mut self, distance: Duration, lookups: usize, is_idle: bool) {
        let before = self.distance;
        self.distance = if lookups as f32 <= FIRST_SIZE { distance } else { distance.min(before) };
        if is_idle || self.distance > before + TARGET_WAIT / 2 {
            self.size = self.size.max(distance.div_duration_f32(DISTANCE_A_PLACE)).min(LARGEST_SIZE);
        }
    }

    /// Notes the end of a search that `began` then. This `leader` has answered it, or else none had time to.
    pub fn handle_search(&mut self, began: Time, now: Time, leader: Option<MachineId>, under_way: UnderWay) {
        self.small_since = (self.size < FIRST_SIZE).then(|| self.small_since.unwrap_or(now));
        if self.small_since.take_if(|since| now - *since >= SMALL_FOR).is_some() {
            self.quickest.clear();
        }
        let took = now - began;
        let mut wait = took;
        if let Some(leader) = leader {
            let quickest = self.quickest.entry(leader).or_insert(took);
            *quickest = took.min(*quickest);
            // One round trip is to the leader, and one from there to a follower.
            wait = took.saturating_sub((2 * self.distance).max(*quickest));
        }
        let spare = (1.0 - wait.div_duration_f32(TARGET_WAIT)).max(-1.0);
        if spare < 0.0 || 2 * under_way.lookups >= self.size() {
            // The one makes the windows of machines that compete converge on equal sizes.
            let change = (1.0 + spare * under_way.lookups as f32 / 2.0) / under_way.searches as f32;
            self.size = (self.size + change).clamp(LEAST_SIZE, LARGEST_SIZE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for so many round trips, a second apart, and returns its size. `millis` says how long the nth of so many searches takes.
    fn after(window: &mut Window, round_trips: usize, millis: impl Fn(usize, usize) -> usize) -> usize {
        for second in 0..round_trips as u32 {
            let (size, began) = (window.size(), Time::ZERO + second * Duration::from_secs(1));
            for nth in 0..size {
                let (took, leader) =
                    (Duration::from_millis(millis(nth, size) as u64), MachineId(nth as u32 % 4));
                window.handle_search(
                    began,
                    began + took,
                    Some(leader),
                    UnderWay { lookups: size, searches: size },
                );
            }
        }
        window.size()
    }

    #[test]
    fn it_settles_where_searches_wait_for_about_the_target() {
        let size = after(&mut Window::default(), 50, |_, under_way| under_way);
        assert!((100..140).contains(&size), "{size}");
    }

    #[test]
    fn far_leaders_beside_a_near_one_are_no_queue() {
        assert_eq!(after(&mut Window::default(), 20, |nth, _| if nth % 4 == 0 { 1 } else { 300 }), 512);
    }

    #[test]
    fn it_opens_again_when_links_have_become_slower_for_good() {
        let mut window = Window::default();
        assert_eq!(after(&mut window, 20, |_, _| 1), 512);
        assert!(after(&mut window, 10, |_, _| 300) < 16);
        assert_eq!(after(&mut window, 60, |_, _| 300), 512);
    }
}
