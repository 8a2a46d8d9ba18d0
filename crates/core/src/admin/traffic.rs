//! What a machine's own clients have asked of it, and how they fared. The server measures this at its sockets,
//! and the machine only passes it on to operators.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::Point;
use rightlink_wire::{Cost, DEPOT_BYTES, depot_and_time, depot_below};
use rightlink_wire::{FailureKind, Op};
use serde::{Deserialize, Serialize};

use crate::TimeOfDay;

/// The upper bounds of the buckets of [`Latencies`]. One more bucket takes what is slower still.
pub const LATENCY_BOUNDS_MICROS: [u64; 23] = [
    100, 200, 300, 500, 700, 1_000, 2_000, 3_000, 5_000, 7_000, 10_000, 20_000, 30_000, 50_000, 70_000,
    100_000, 200_000, 300_000, 500_000, 700_000, 1_000_000, 2_000_000, 5_000_000,
];
/// Likewise for the ages of a [`Place`].
pub const AGE_BOUNDS_SECONDS: [u64; 6] = [1, 10, 60, 600, 3600, 86_400];
/// Requests with more hops are counted as having so many.
pub const MOST_HOPS: usize = 5;

/// Failures are counted. The rest is estimated from a sample, which on a quiet machine is every request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Since the machine started, in the order of [`Kind::ALL`].
    pub latencies: [Latencies; Kind::ALL.len()],
    /// Since it started: requests by how many times it had to ask another machine for them.
    pub hops: [u64; MOST_HOPS + 1],
    pub failures: BTreeMap<FailureKind, u64>,
    /// Requests in the last second.
    pub heat: BTreeMap<Place, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Lookup,
    Scan,
    Write,
}

/// From the reading of a request to the queueing of its reply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    pub buckets: [u64; LATENCY_BOUNDS_MICROS.len() + 1],
    pub total_micros: u64,
}

/// A part of the key space: the keys of one depot that are of about the same age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub depot: u32,
    /// Which bucket of [`AGE_BOUNDS_SECONDS`].
    pub age: u8,
}

impl Traffic {
    pub fn requests_a_second(&self) -> u64 {
        self.heat.values().sum()
    }
}

/// Returns the depots that have had the most requests in the last second, each with that number, the busiest first.
pub fn busiest_depots<'a>(traffic: impl IntoIterator<Item = &'a Traffic>, most: usize) -> Vec<(u32, u64)> {
    let mut sums = BTreeMap::<u32, u64>::new();
    let places = traffic.into_iter().flat_map(|it| &it.heat).filter(|(place, _)| place.is_of_depot());
    places.for_each(|(place, requests)| *sums.entry(place.depot).or_default() += requests);
    let mut depots = Vec::from_iter(sums);
    depots.sort_by_key(|&(_, requests)| Reverse(requests));
    depots.truncate(most);
    depots
}

impl Kind {
    pub const ALL: [Kind; 3] = [Kind::Lookup, Kind::Scan, Kind::Write];

    /// Operators' requests are no part of the traffic, or watching a machine would change what is seen.
    pub fn of(op: &Op) -> Option<Kind> {
        match op.declaration().cost {
            _ if matches!(op, Op::Write { .. }) => Some(Kind::Write),
            Cost::Record => Some(Kind::Lookup),
            Cost::Page(_) | Cost::Walk => Some(Kind::Scan),
            Cost::Slight => None,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Kind::Lookup => "lookup",
            Kind::Scan => "scan",
            Kind::Write => "write",
        }
    }
}

impl Latencies {
    pub fn add(&mut self, latency: Duration, requests: u64) {
        let micros = latency.as_micros() as u64;
        self.buckets[LATENCY_BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += requests;
        self.total_micros += micros * requests;
    }

    pub fn requests(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

impl Place {
    /// Stands for the keys of no depot.
    const ELSEWHERE: Place = Place { depot: u32::MAX, age: 0 };

    /// Whether the keys here are scans, and not text or a table's.
    pub fn is_of_depot(self) -> bool {
        self.depot != u32::MAX && rightlink_wire::start_of_text(self.depot).is_none()
    }

    /// Returns where a request for this point counts. One for text, or for a range with no start, is for no depot.
    pub fn of_request(point: Point<'_>, now: TimeOfDay) -> Place {
        match point {
            Point::At(key) | Point::Below(key) if rightlink_wire::is_text(key) => Place::ELSEWHERE,
            point => Place::of(point, now),
        }
    }

    pub fn of(point: Point<'_>, now: TimeOfDay) -> Place {
        match point {
            // "The latest of depot 17" lies just below the bound 18.
            Point::Below(key) if key.len() <= DEPOT_BYTES => Place { depot: depot_below(key), age: 0 },
            Point::At(key) | Point::Below(key) => Place::of_key(key, now),
            Point::End => Place::ELSEWHERE,
        }
    }

    /// Any bytes have a place: short keys and bounds are filled up with zeros, and the future has no age.
    fn of_key(key: &[u8], now: TimeOfDay) -> Place {
        let (depot, micros) = depot_and_time(key);
        let seconds = now.0.saturating_sub(micros) / 1_000_000;
        Place { depot, age: AGE_BOUNDS_SECONDS.partition_point(|&bound| bound <= seconds) as u8 }
    }
}

/// Bug 715.
#[test]
fn only_requests_for_scans_count_for_a_depot() {
    let table = rightlink_wire::TableId::new(Default::default(), 1).key(b"a");
    let keys: [&[u8]; 4] = [b"", b"txt", &table, &rightlink_wire::scan_key(17, 5, b"1Z9")];
    let heat = keys.map(|key| (Place::of_request(Point::At(key), TimeOfDay(9)), 1)).into();
    assert_eq!(busiest_depots([&Traffic { heat, ..Traffic::default() }], 10), [(17, 1)]);
}
