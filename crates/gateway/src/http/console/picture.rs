//! All that the console shows of one moment. It is JSON for the page of the same version, and no interface.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_census::table_names::TableNames;
use rightlink_census::{Census, Group, Presence, diagnosis, total};
use rightlink_protocol::roster::is_roster_group;
use rightlink_protocol::traffic::{AGE_BOUNDS_SECONDS, Kind, Place};
use rightlink_protocol::{MachineId, TimeOfDay};
use rightlink_tree::{Fences, Point};
use rightlink_wire::FailureKind;
use serde_json::{Value, json};

use super::rates::{Rates, Spread};

/// Keys that name no depot can scatter over billions of places.
const HOTTEST_PLACES: usize = 4096;
const REFUSED_RANGES: usize = 2048;

pub fn of(census: &Census, rates: Option<&Rates>, period: Duration) -> Value {
    let (groups, now) = (census.groups(), census.time_of_day().unwrap_or_default());
    let stopped: Vec<_> =
        groups.iter().filter(|group| !is_roster_group(group.id) && group.is_unavailable()).collect();
    let stranded = stopped.iter().filter_map(|group| Some((group.id, &group.freshest()?.repair)));
    let names = &TableNames::from(census.roster.tables());
    let refused = stranded.clone().flat_map(|(group, known)| {
        known
            .stranded
            .iter()
            .map(move |range| json!({ "group": group, "keys": names.show(range), "ends": ends(range, now) }))
    });
    json!({
        "cluster": census.roster.cluster.to_string(),
        "period_ms": period.as_millis() as u64,
        "now_ms": now.0 / 1000,
        "problems": diagnosis::problems(census),
        "activities": diagnosis::activities(census),
        "records": census.records(),
        "nodes_by_level": census.nodes_by_level(),
        "unposted": groups.iter().filter_map(Group::freshest).map(|replica| replica.unposted).sum::<u64>(),
        "machines": census.nodes().iter().map(|(&id, presence)| machine(id, presence, census)).collect::<Value>(),
        "groups": groups.iter().map(|each| group(each, census)).collect::<Value>(),
        "age_bounds": AGE_BOUNDS_SECONDS,
        "heat": heat(census),
        "groups_stopped": stopped.len(),
        "keys_blocked": census.has_blocked_keys(),
        "ranges_refused": stranded.map(|(_, known)| known.stranded_runs).sum::<u64>(),
        "refused": refused.take(REFUSED_RANGES).collect::<Value>(),
        "rates": rates.map(each_second),
    })
}

fn machine(id: MachineId, presence: &Presence, census: &Census) -> Value {
    let entry = &census.roster.machines[&id];
    let state = match presence {
        Presence::Up(status) if status.disk_full => "full",
        Presence::Up(_) if entry.draining => "draining",
        Presence::Up(_) => "up",
        Presence::Waiting | Presence::Drafted => "empty",
        Presence::Returning | Presence::Displaced(_) | Presence::StandsAside | Presence::Down => "down",
    };
    let figures = presence.status().map(|status| {
        json!({
            "requests": status.traffic.requests_a_second(),
            "busy_percent": (100.0 * status.busy) as u8,
            "records": total(status, |replica| replica.records),
            "bytes": total(status, |replica| replica.bytes),
        })
    });
    json!({ "id": id, "address": entry.address, "zone": entry.zone, "state": state, "figures": figures })
}

fn group(group: &Group, census: &Census) -> Value {
    let node = |machine| census.roster.first_shard_of(machine);
    let state = match group {
        _ if group.is_unavailable() => "stopped",
        _ if group.is_under_replicated() => "weak",
        _ => "whole",
    };
    json!({
        "id": group.id,
        "state": state,
        "leader": group.leader().and_then(node),
        "members": Vec::from_iter(group.members.iter().copied().filter_map(node)),
        "requests": group.replicas.iter().map(|(_, replica)| replica.load).max().unwrap_or(0),
        "records": group.freshest().map(|replica| replica.records),
    })
}

/// As `[depot, age, requests a second]`.
fn heat(census: &Census) -> Value {
    let mut sums: BTreeMap<Place, u64> = BTreeMap::new();
    for (&place, requests) in
        census.up().flat_map(|status| &status.traffic.heat).filter(|(place, _)| place.is_of_depot())
    {
        *sums.entry(place).or_default() += requests;
    }
    let mut places: Vec<_> = sums.into_iter().collect();
    places.sort_by_key(|&(_, requests)| Reverse(requests));
    places
        .iter()
        .take(HOTTEST_PLACES)
        .map(|(place, requests)| json!([place.depot, place.age, requests]))
        .collect()
}

/// The places in which a range begins and ends.
fn ends(range: &Fences, now: TimeOfDay) -> [Place; 2] {
    let top = Point::below(range.high.key().map(|key| &key[..]));
    [Point::At(&range.low), top].map(|point| Place::of(point, now))
}

fn each_second(rates: &Rates) -> Value {
    let kind = |(kind, spread): (&Kind, &Spread)| {
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| spread.quantile_micros(quantile));
        json!({ "kind": kind.name(), "requests": spread.requests(), "p50": p50, "p99": p99, "p999": p999 })
    };
    let failed = |kind| rates.failures.get(&kind).unwrap_or(&0.0);
    json!({
        "kinds": Kind::ALL.iter().zip(&rates.latencies).map(kind).collect::<Value>(),
        "hops": rates.hops,
        "refused": failed(FailureKind::Unavailable),
        "failed": rates.failures.values().sum::<f64>(),
        "counters": rates.counters,
    })
}
