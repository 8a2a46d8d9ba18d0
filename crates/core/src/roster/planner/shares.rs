//! How many seats a machine may be given.
//!
//! Zones hold seats in proportion to their machines' [weights](weight), except that with three zones or more, none holds more than one seat
//! of each group. So the machines of a small zone may have to hold more than others.
//!
//! A zone's missing machines count toward its part until they are drained. Were that not so, the loss of one of three
//! large zones would hand all of its seats to any lone machine in a fourth, such as one whose zone is misspelt.
//! The exception is a loss that any other zone can make up for by at most doubling its part.
//!
//! Where these limits would leave a zone with a majority, the planner goes beyond them on machines that have the room.

use std::cmp::Reverse;

use crate::roster::REPLICAS;

/// The weight of a machine with the usual disk. Others have between a quarter of that and four times as much, so that
/// every machine has work to do, and none has dozens of groups to run.
const USUAL_WEIGHT: usize = 4;

/// Returns the weight of a machine that has this [scale](crate::roster::Roster::scale_of).
pub fn weight(scale: f64) -> usize {
    ((USUAL_WEIGHT as f64 / scale).round() as usize).clamp(1, 4 * USUAL_WEIGHT)
}

/// The weight of a zone's machines.
#[derive(Clone, Copy, Default)]
pub struct Zone {
    /// Those that are not being drained.
    pub staying: usize,
    /// Those of them that may be given a seat.
    pub usable: usize,
}

/// For each zone, one and a half times the fair share of one of its usable machines that has this weight. That share is the machine's part of
/// what its zone should hold, and at least its part of all the seats.
pub fn seat_limits(zones: &[Zone], groups: usize, weight: usize) -> Vec<usize> {
    let limit = |seats: usize, machines: usize| {
        let (seats, machines) = (seats * weight, machines.max(weight));
        (3 * seats / (2 * machines)).max(seats.div_ceil(machines))
    };
    let mut seats_left = groups * REPLICAS;
    let mut limits = vec![limit(seats_left, zones.iter().map(|zone| zone.usable).sum()); zones.len()];

    let mut largest_first: Vec<_> = zones.iter().enumerate().filter(|(_, zone)| zone.staying > 0).collect();
    if is_loss_small(zones) {
        largest_first.retain(|(_, zone)| zone.usable > 0);
    }
    largest_first.sort_by_key(|(_, zone)| Reverse(zone.staying));
    let most_in_a_zone = if largest_first.len() < REPLICAS { usize::MAX } else { groups };
    let mut machines_left: usize = largest_first.iter().map(|(_, zone)| zone.staying).sum();
    for (index, zone) in largest_first {
        let seats = (seats_left * zone.staying).div_ceil(machines_left).min(most_in_a_zone);
        (seats_left, machines_left) = (seats_left - seats, machines_left - zone.staying);
        limits[index] = limits[index].max(limit(seats, zone.usable));
    }
    limits
}

/// Whether the zones that are down have, together, no more machines than the smallest of those that are up.
fn is_loss_small(zones: &[Zone]) -> bool {
    let lost: usize = zones.iter().filter(|zone| zone.usable == 0).map(|zone| zone.staying).sum();
    zones.iter().all(|zone| zone.usable == 0 || zone.staying >= lost)
}
