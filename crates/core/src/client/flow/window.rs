//! How many of a flow's operations may be in flight.
//!
//! If a request left with `n` in flight and took the time `d`, then by Little's law `n * a / d` requests would take the
//! time `a`. The window is sized so, for the shorter of two times:
//!
//! - **The delay without the machine's queue, with a quarter and [`QUEUE_TARGET`] more.** Each answer says how long requests wait there.
//!   Only the machine can tell a queue from a slow link or disk, which takes any number of requests at once.
//! - **Three quarters of the timeout.** This bounds a queue that no machine sees, such as one in the network.
//!
//! No window asks for more than [`ANSWERS_BYTES`] at a time, however few requests that is.
//!
//! A window begins small, and doubles in each round trip in which it is used, as in TCP's slow start. It also doubles while no
//! answer comes at all, since a link that has become slow must be filled before the calls expire. But while other answers tell of
//! long queues, silence is taken for one more.

use std::time::Duration;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::{Flow, Room};
use crate::Time;
use crate::base::overload::request_queue::QUEUE_TARGET;
use crate::client::backoff::Overload;

/// Each window has this many more than its share of the delay, as in FAST TCP. So the windows of clients that compete
/// converge on equal sizes, and none closes.
const SLACK: f64 = 8.0;
/// A machine leaves further requests in their socket, where it cannot tell that they have expired, and would serve them in vain.
const ANSWERS_BYTES: f64 = (8 << 20) as f64;
/// A new window has this share of its largest size, but at least so many places.
const FIRST_SIZE: (f64, f64) = (1.0 / 16.0, 256.0);
/// That is divided by the number of windows in use, down to this share of it. A surge fills all the windows of all clients before
/// any hears of the queues that they make.
const LEAST_PART: f64 = 1.0 / 8.0;
/// Keys without a route begin with this share. They are forwarded, at several times the cost, and a few answers teach most of their routes.
const UNROUTED_PART: f64 = 1.0 / 32.0;
/// Lookups by parcel begin with this many places, with a proxy too. Each costs as much as dozens of other requests.
const FIRST_SIZE_FOR_PARCELS: f64 = 128.0;
/// A window doubles for each such span in which answers are overdue.
pub const SILENT_DOUBLING: Duration = Duration::from_millis(100);
/// None does for this long after an answer has told of a long queue.
const QUEUES_LAST: Duration = Duration::from_millis(500);
/// A window that has changed is remembered for this long after its last use.
const MEMORY: Duration = Duration::from_secs(60);

/// A client's windows. One is kept only while it differs from a new one.
#[derive(Default)]
pub struct Windows {
    windows: IndexMap<Flow, Window, FxBuildHasher>,
    /// How many of them have no room, unless silence has made some.
    full: usize,
    /// How many have operations in flight.
    in_use: usize,
    sweep_at: Time,
    /// Silence counts only from this time.
    queues_until: Time,
    /// The client has been taught a route, so it is not behind a proxy.
    knows_routes: bool,
}

#[derive(Default)]
struct Window {
    size: f64,
    /// The size from which it grows only while it is used.
    first_size: f64,
    /// The places that are taken.
    taken: usize,
    /// How many have been given out in all, and how many had been when the latest that has been served was.
    given: u64,
    served: u64,
    /// How many were in flight when the latest place was given out.
    used: usize,
    /// When the latest success came, how long it took, and how many were in flight when its request left.
    served_at: Time,
    delay: Duration,
    depth: usize,
    /// The size that it called for, if it told of a queue.
    fits: Option<f64>,
    /// A moving average of the answers' bytes for each place.
    answer_bytes: Option<f64>,
    /// When any of its operations was last served, or it began to have some in flight.
    quiet_since: Time,
    /// When successes last began to come after a stall. A delay counts only from then.
    resumed_at: Time,
    /// The latest time at which the whole timeout of any operation so far would end.
    patient_until: Time,
    overload: Overload,
}

/// An operation's place in its window. It lasts until the operation ends, or one of its attempts fails.
pub struct Place {
    number: u64,
    /// How many places it stands for.
    weight: usize,
    sent: Time,
    in_flight: usize,
    /// The timeout of the flow's most patient caller. A hasty one must not shrink the window of the others.
    timeout: Duration,
}

/// Why a place is given back.
#[derive(Clone, Copy)]
pub enum Feedback {
    /// The operation was served at the first attempt, by a machine at which requests are `queued` for so long.
    /// The answer has so many `bytes`.
    Served { queued: Duration, bytes: usize },
    /// It was served at a later attempt.
    Retried,
    /// The machine had no room for it.
    QueueIsFull,
    /// It met some trouble of its own, so its delay says nothing of any queue.
    Other,
}

impl Windows {
    pub fn is_any_full(&self) -> bool {
        self.full > 0
    }

    pub fn room(&self, now: Time, flow: Flow) -> Room {
        match self.windows.get(&flow) {
            Some(window) => Room {
                places: (window.size_at(now, flow, self.queues_until).min(window.places_by_bytes()) as usize)
                    .saturating_sub(window.in_flight(flow)),
                needs: window.time_needed(now),
            },
            None => Room {
                places: self.new_size(flow, first_size(flow, self.in_use + 1)) as usize,
                needs: Duration::ZERO,
            },
        }
    }

    /// Gives `weight` places to an operation that was allowed this `timeout` in all.
    pub fn occupy(&mut self, now: Time, flow: Flow, weight: usize, timeout: Duration) -> Place {
        if now >= self.sweep_at {
            self.sweep_at = now + MEMORY;
            self.windows.retain(|_, window| window.taken > 0 || now < window.patient_until + MEMORY);
        }
        let in_use = self.in_use;
        self.update(now, flow, |window| {
            if window.taken == 0 {
                window.quiet_since = now;
            } else if window.size == window.first_size {
                // The windows that a surge opens first would otherwise have most of the places.
                window.first_size = window.first_size.min(first_size(flow, in_use));
                window.size = window.first_size;
            }
            (window.taken, window.given) = (window.taken + weight, window.given + weight as u64);
            window.patient_until = window.patient_until.max(now + timeout);
            let (in_flight, timeout) = (window.in_flight(flow), window.patient_until - now);
            window.used = in_flight;
            Place { number: window.given, weight, sent: now, in_flight, timeout }
        })
    }

    pub fn release(&mut self, now: Time, flow: Flow, place: Place, feedback: Feedback) {
        if let Feedback::Served { queued, .. } = feedback {
            self.handle_queue(now, queued);
        }
        let queues_until = self.queues_until;
        self.update(now, flow, |window| {
            window.taken -= place.weight;
            if matches!(feedback, Feedback::Served { .. } | Feedback::Retried) {
                // What was sent in a silence may be what the link now needs.
                window.size =
                    window.size.max(window.size_at(now, flow, queues_until).min(window.used as f64));
                window.quiet_since = now;
            }
            match feedback {
                Feedback::Served { .. } if flow.group.is_none() && place.number < window.served => {}
                Feedback::Served { queued, bytes } => {
                    let bytes = bytes as f64 / place.weight as f64;
                    window.answer_bytes =
                        Some(window.answer_bytes.map_or(bytes, |usual| usual + (bytes - usual) / 16.0));
                    window.handle_served(now, &place, queued)
                }
                Feedback::QueueIsFull => window.size = window.size.min((window.taken as f64).max(SLACK)),
                // In a queue that outlasts the timeout, most places are freed by failures. To fill those again would keep it so.
                Feedback::Retried | Feedback::Other => {
                    if let Some(fits) = window.fits {
                        let unfilled = window.size.min(window.used as f64) - place.weight as f64;
                        window.size = window.size.min(fits.max(unfilled));
                    }
                }
            }
            window.size = window.size.min(largest(flow));
        });
    }

    /// Notes for how long an answer says that requests are `queued`, even if nobody waits for it any more.
    pub fn handle_queue(&mut self, now: Time, queued: Duration) {
        if queued >= 2 * QUEUE_TARGET {
            self.queues_until = now + QUEUES_LAST;
        }
    }

    /// Notes that a route has been learned. Keys without one are forwarded from then on, and begin slowly like any others.
    pub fn handle_route(&mut self, now: Time) {
        if !std::mem::replace(&mut self.knows_routes, true) {
            for flow in self.windows.keys().copied().collect::<Vec<_>>() {
                self.update(now, flow, |window| window.size = window.size.min(window.first_size));
            }
        }
    }

    /// Behind a proxy, requests that get no answer may be for one range among many, and must not hold the others back.
    fn new_size(&self, flow: Flow, first_size: f64) -> f64 {
        if self.knows_routes || flow.is_for_parcels() { first_size } else { largest(flow) }
    }

    /// Returns how long the flow's latest success took, or zero if that is forgotten.
    pub fn delay(&self, flow: Flow) -> Duration {
        self.windows.get(&flow).map_or(Duration::ZERO, |window| window.delay)
    }

    /// Returns what the flow's leader has lately refused.
    pub fn overload(&self, flow: Flow) -> Overload {
        self.windows.get(&flow).map(|window| window.overload).unwrap_or_default()
    }

    /// Notes an `OVERLOADED`.
    pub fn handle_refusal(&mut self, now: Time, flow: Flow) {
        self.update(now, flow, |window| window.overload.handle_refusal(now));
    }

    fn update<R>(&mut self, now: Time, flow: Flow, change: impl FnOnce(&mut Window) -> R) -> R {
        let index = self.windows.get_index_of(&flow).unwrap_or_else(|| {
            let first_size = first_size(flow, self.in_use + 1);
            let window = Window { size: self.new_size(flow, first_size), first_size, ..Window::default() };
            self.windows.insert_full(flow, window).0
        });
        let window = &mut self.windows[index];
        self.full -= usize::from(window.places(flow) == 0);
        self.in_use -= usize::from(window.taken > 0);
        let result = change(window);
        self.full += usize::from(window.places(flow) == 0);
        self.in_use += usize::from(window.taken > 0);
        let window = &self.windows[index];
        if window.taken == 0
            && window.size == self.new_size(flow, window.first_size)
            && window.size <= window.places_by_bytes()
            && window.overload.is_calm(now)
        {
            self.windows.swap_remove_index(index);
        }
        result
    }
}

/// Returns the size with which a window begins, as one of so many that are `in_use`.
fn first_size(flow: Flow, in_use: usize) -> f64 {
    if flow.is_for_parcels() {
        return FIRST_SIZE_FOR_PARCELS.min(largest(flow));
    }
    let (share, least) = FIRST_SIZE;
    let part = if flow.group.is_some() { (in_use as f64).recip().max(LEAST_PART) } else { UNROUTED_PART };
    ((share * largest(flow)).max(least) * part).min(largest(flow))
}

fn largest(flow: Flow) -> f64 {
    flow.lane.max_in_flight.max(1).into()
}

impl Window {
    /// Keys without a route may be in any number of ranges. A request among them that a later one has overtaken has
    /// passed every queue that they share, and waits for a range of its own, so it does not count.
    fn in_flight(&self, flow: Flow) -> usize {
        if flow.group.is_some() { self.taken } else { self.taken.min((self.given - self.served) as usize) }
    }

    /// This bounds what is sent and leaves the size alone, or each page of a scan would make small requests begin slowly again.
    fn places_by_bytes(&self) -> f64 {
        (ANSWERS_BYTES / self.answer_bytes.unwrap_or(0.0).max(1.0)).max(1.0)
    }

    fn places(&self, flow: Flow) -> usize {
        (self.size.min(self.places_by_bytes()) as usize).saturating_sub(self.in_flight(flow))
    }

    /// Returns the size with what a silence has added.
    fn size_at(&self, now: Time, flow: Flow, queues_until: Time) -> f64 {
        let overdue = now - (self.quiet_since + 2 * self.delay).max(queues_until);
        if overdue < SILENT_DOUBLING || self.taken == 0 {
            return self.size;
        }
        let doublings = overdue.div_duration_f64(SILENT_DOUBLING).min(32.0) as u32;
        largest(flow).min(self.size * (1_u64 << doublings) as f64)
    }

    /// This shrinks with what is in flight, so refusing by it cannot keep it from being corrected.
    fn time_needed(&self, now: Time) -> Duration {
        let delay = self.delay.min(self.served_at - self.resumed_at);
        if now - self.served_at >= delay {
            return Duration::ZERO;
        }
        let micros = (delay + delay / 4 + delay.min(QUEUE_TARGET)).as_micros() as u64;
        Duration::from_micros(micros * self.taken.min(self.depth) as u64 / self.depth as u64)
    }

    /// A window at most doubles in a round trip, and grows by only one while the leader refuses.
    fn handle_served(&mut self, now: Time, place: &Place, queued: Duration) {
        let delay = now - place.sent;
        if now - self.served_at > delay / 2 {
            self.resumed_at = now;
        }
        self.served = self.served.max(place.number);
        (self.served_at, self.delay, self.depth) = (now, delay, place.in_flight);
        let longest = place.timeout - place.timeout / 4;
        let mut allowed = longest;
        // A request that was alone has made no queue, and says nothing of how many would fit.
        if place.in_flight == place.weight && self.size >= self.first_size {
            return;
        }
        if !queued.is_zero() {
            // The wait in a socket is only an upper bound, so no report counts for more than two thirds of the delay.
            let rest = delay - queued.min(delay - delay / 3);
            allowed = allowed.min(rest + rest / 4 + QUEUE_TARGET);
        }
        let weight = place.weight as f64;
        let fits = SLACK + place.in_flight as f64 * allowed.div_duration_f64(delay);
        self.fits = (!queued.is_zero()).then_some(fits);
        let least = if delay > longest {
            0.0
        } else if queued.is_zero() {
            // A prompt answer to one of few is no reason to hold the next burst back.
            self.size
        } else {
            // This stops the sending as surely, and the last few of a batch do not speak for all of it.
            self.size.min(self.used as f64) - weight
        };
        let grown = self.size + if self.overload.is_calm(now) { weight } else { weight / self.size };
        let usable = self.first_size.max(2.0 * self.used as f64);
        self.size = fits.min(grown).min(usable).max(least);
    }
}

#[test]
fn a_surge_on_many_groups_begins_with_small_windows() {
    let (mut windows, now) = (Windows::default(), Time::ZERO);
    windows.handle_route(now);
    let flow = |group| Flow { lane: super::Lane::default(), group: Some(rightlink_tree::GroupId(group)) };
    let groups = (0..24).chain(0..24);
    let places: Vec<_> = groups.map(|group| (group, windows.occupy(now, flow(group), 1, MEMORY))).collect();
    assert_eq!([0, 1, 23].map(|group| 2 + windows.room(now, flow(group)).places), [128; 3]);
    assert_eq!(windows.room(now, Flow { group: None, ..flow(0) }).places, 32);
    places.into_iter().for_each(|(group, place)| windows.release(now, flow(group), place, Feedback::Other));
    assert_eq!(windows.room(now, flow(23)).places, 1024);
}

#[test]
fn silence_doubles_a_window_only_while_no_other_meets_a_queue() {
    let room_after = |queued| {
        let (mut windows, now) = (Windows::default(), Time::ZERO);
        windows.handle_route(now);
        let flow = |group| Flow { lane: super::Lane::default(), group: Some(rightlink_tree::GroupId(group)) };
        let [_, place] = [1, 2].map(|group| windows.occupy(now, flow(group), 1, MEMORY));
        windows.release(now + queued, flow(2), place, Feedback::Served { queued, bytes: 0 });
        1 + windows.room(now + 2 * SILENT_DOUBLING, flow(1)).places
    };
    assert_eq!([Duration::ZERO, 3 * QUEUE_TARGET].map(room_after), [4096, 1024]);
}

#[test]
fn failures_free_no_places_in_a_window_that_an_answer_has_called_too_large() {
    let (mut windows, now) = (Windows::default(), Time::ZERO);
    windows.handle_route(now);
    let flow = Flow { lane: super::Lane::default(), group: Some(rightlink_tree::GroupId(1)) };
    let mut places = Vec::from_iter((0..1024).map(|_| windows.occupy(now, flow, 1, MEMORY)));
    let queued = Duration::from_secs(3);
    windows.release(now + queued, flow, places.remove(999), Feedback::Served { queued, bytes: 0 });
    places.drain(..500).for_each(|place| windows.release(now + queued, flow, place, Feedback::Other));
    assert_eq!(windows.room(now + queued, flow).places, 0);
    places.into_iter().for_each(|place| windows.release(now + queued, flow, place, Feedback::Other));
    assert!((400..500).contains(&windows.room(now + queued, flow).places));
}

#[test]
fn large_answers_keep_a_window_small_even_in_a_silence() {
    let (mut windows, now) = (Windows::default(), Time::ZERO);
    windows.handle_route(now);
    let flow = Flow { lane: super::Lane::default(), group: Some(rightlink_tree::GroupId(1)) };
    let [_, place] = [(); 2].map(|()| windows.occupy(now, flow, 1, MEMORY));
    let served = Feedback::Served { queued: Duration::ZERO, bytes: 64 << 10 };
    windows.release(now + QUEUE_TARGET, flow, place, served);
    assert_eq!(1 + windows.room(now + 10 * SILENT_DOUBLING, flow).places, 128);
}

/// Bug 876.
#[test]
fn a_few_large_answers_do_not_close_the_window_of_many_small_ones() {
    let (mut windows, now) = (Windows::default(), Time::ZERO);
    windows.handle_route(now);
    let flow = Flow { lane: super::Lane::default(), group: Some(rightlink_tree::GroupId(1)) };
    let places = Vec::from_iter((0..1000).map(|_| windows.occupy(now, flow, 1, MEMORY)));
    for (nth, place) in places.into_iter().take(100).enumerate() {
        let bytes = if (10..14).contains(&nth) { 256 << 10 } else { 100 };
        windows.release(now + QUEUE_TARGET, flow, place, Feedback::Served { queued: Duration::ZERO, bytes });
    }
    assert!(windows.room(now + QUEUE_TARGET, flow).places >= 100);
}
