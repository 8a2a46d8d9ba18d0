use std::collections::BTreeMap;

use rightlink_wire::{Op, Write};

use super::*;

const CAPACITY: usize = 64 * 1024;
/// What the machine serves in each of its turns, which take a millisecond.
const TURN: usize = 256;

/// Returns a connection of the caller with this number.
fn connection(caller: u64, connection: u64) -> ClientId {
    ClientId(caller << (u64::BITS - ClientId::PARTY_BITS) | connection)
}

fn lookup() -> Request {
    Request::new(1, Op::Get { key: "k".into() })
}

struct Rig {
    queue: FairQueue,
    now: Time,
    arrivals: VecDeque<(ClientId, Request)>,
    fates: BTreeMap<ClientId, Fate>,
}

#[derive(Debug, Default)]
struct Fate {
    served: usize,
    refused: usize,
    longest_wait: Duration,
}

impl Rig {
    fn new() -> Rig {
        Rig {
            queue: FairQueue::new(CAPACITY),
            now: Time::ZERO,
            arrivals: VecDeque::new(),
            fates: BTreeMap::new(),
        }
    }

    /// Has each client send so many of its request in each of so many `turns`, and returns what became of them.
    fn run(&mut self, turns: usize, loads: &[(ClientId, usize, Request)]) -> BTreeMap<ClientId, Fate> {
        for _ in 0..turns {
            for (client, count, request) in loads {
                self.arrivals.extend(std::iter::repeat_n((*client, request.clone()), *count));
            }
            self.queue.turn(self.now, &mut self.arrivals, TURN, |client, _, waited| {
                let fate = self.fates.entry(client).or_default();
                (fate.served, fate.longest_wait) = (fate.served + 1, fate.longest_wait.max(waited));
            });
            self.queue
                .take_refusals()
                .for_each(|(client, _)| self.fates.entry(client).or_default().refused += 1);
            self.now = self.now + Duration::from_millis(1);
        }
        std::mem::take(&mut self.fates)
    }
}

#[test]
fn a_caller_within_its_share_neither_waits_for_a_flood_nor_is_refused() {
    let (mut rig, flood, other) = (Rig::new(), connection(1, 1), connection(2, 1));
    let fates = rig.run(1000, &[(flood, 10 * TURN, lookup()), (other, TURN / 3, lookup())]);
    assert_eq!(fates[&other].refused, 0);
    assert!(fates[&other].longest_wait <= Duration::from_millis(1), "{fates:?}");
    assert_eq!(fates[&flood].served + fates[&other].served, 1000 * TURN);
    assert!(rig.queue.len() <= CAPACITY + TURN);
}

#[test]
fn a_lasting_flood_is_served_within_100_ms_or_refused_at_once() {
    for factor in [2, 10] {
        let (mut rig, flood) = (Rig::new(), connection(1, 1));
        let load = [(flood, factor * TURN, lookup())];
        rig.run(1000, &load);
        let fate = &rig.run(1000, &load)[&flood];
        assert!(fate.served == 1000 * TURN && fate.longest_wait < Duration::from_millis(100), "{fate:?}");
        rig.run(200, &[]);
        assert_eq!(
            rig.run(1, &[(flood, CAPACITY, lookup())])[&flood].refused,
            0,
            "a later burst is taken whole"
        );
    }
}

#[test]
fn a_request_that_names_its_deadline_may_wait_for_that_long() {
    let (mut rig, client) = (Rig::new(), connection(1, 1));
    let patient = Request { time_left: Some(Duration::from_secs(5)), ..lookup() };
    rig.run(1, &[(client, 200 * TURN, patient.clone())]);
    assert_eq!(rig.run(1000, &[(client, TURN, patient)])[&client].refused, 0);
}

#[test]
fn callers_share_the_time_by_the_cost_of_their_requests() {
    let write = Write::Put { key: "k".into(), value: vec![7; 63 << 10].into() };
    let (large, small) = (connection(1, 1), connection(2, 1));
    let loads = [(large, TURN, Request::new(1, Op::Write { id: None, write })), (small, 2 * TURN, lookup())];
    let mut rig = Rig::new();
    let fates = rig.run(100, &loads);
    let waiting = 100 * TURN - fates[&large].served - fates[&large].refused;
    assert_eq!(rig.queue.value_bytes(), waiting * (63 << 10));
    assert!((60..68).contains(&(fates[&small].served / fates[&large].served)), "{fates:?}");
}

#[test]
fn scanners_that_share_a_certificate_with_a_flood_are_not_refused() {
    let (mut rig, flood) = (Rig::new(), (connection(1, 0), 10 * TURN, lookup()));
    for scanner in (1..5).cycle().take(12).map(|number| connection(1, number)) {
        let sent = rig.run(1, &[flood.clone(), (scanner, MODEST_REQUESTS, lookup())]);
        let later = rig.run(300, std::slice::from_ref(&flood));
        assert!(sent.get(&scanner).is_none_or(|fate| fate.refused == 0));
        assert_eq!(later[&scanner].served, MODEST_REQUESTS);
    }
}

#[test]
fn the_backlog_of_a_stall_is_worked_off_with_no_refusal() {
    let (mut rig, client) = (Rig::new(), connection(1, 1));
    rig.run(1, &[(client, 200 * TURN, lookup())]);
    rig.now = rig.now + Duration::from_secs(2);
    assert_eq!(rig.run(1000, &[(client, TURN / 2, lookup())])[&client].refused, 0);
    assert!(rig.queue.is_empty());
}

#[test]
fn a_request_is_refused_at_once_only_if_its_own_lane_would_outlast_it() {
    let (mut rig, flood, other) = (Rig::new(), connection(1, 1), connection(2, 1));
    rig.run(100, &[(flood, 2 * TURN, lookup())]);
    let hasty = Request { time_left: Some(Duration::from_millis(20)), ..lookup() };
    let fates = rig.run(1, &[(flood, 1, hasty.clone()), (other, 1, hasty)]);
    assert_eq!((fates[&flood].refused, fates[&other].served), (1, 1));
}
