//! More lookups by parcel than a cluster can serve, beside the scanners' own requests.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Costs, Ended, Fault, Setup, World};
use rightlink_wire::{Op, Outcome, Where, Write};

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
const SCANNERS_RATE: u32 = 300;

/// The parcels that are looked up.
#[derive(Clone, Copy)]
struct Parcels {
    count: u32,
    scans_each: u32,
    value_bytes: usize,
}

const SMALL: Parcels = Parcels { count: 200, scans_each: 5, value_bytes: 6 };
/// Each takes four pages, and few fit into the cache.
const LARGE: Parcels = Parcels { count: 25, scans_each: 16, value_bytes: 60_000 };

/// Bug 680. The cores have time for about 500 lookups a second. They served none of 6,000, and held inserts up for seconds.
#[test]
fn a_flood_of_lookups_is_shed_and_spares_the_scanners() -> Result<(), Violation> {
    for max_staleness in [Duration::ZERO, 100 * SECOND] {
        let mut traffic = Traffic::new(on_two_cores(), SMALL, 8, max_staleness)?;
        let [onset, flood] = [traffic.offer(6000, 6)?, traffic.offer(6000, 4)?];
        let [ebb, after] = [traffic.offer(50, 6)?, traffic.offer(50, 2)?];
        for report in [&onset, &flood, &ebb, &after] {
            assert!(
                report.scanners_failed == 0 && report.scanners_p99 < SECOND,
                "the scanners suffered: {report:?}"
            );
        }
        assert!(flood.whole > 4 * 300 && flood.failed > 4 * 4000, "{flood:?}");
        assert!(flood.median_failure < SECOND / 2, "{flood:?}");
        assert!(after.failed == 0 && after.whole > 50, "{after:?}");
        traffic.world.check_history()?;
    }
    Ok(())
}

/// Bug 800. A lookup that is refused at its third page has wasted two.
#[test]
fn ten_times_the_peak_of_lookups_of_large_scans_serves_as_many_whole_answers() -> Result<(), Violation> {
    const PEAK: u32 = 65;
    let mut traffic = Traffic::new(on_two_cores(), LARGE, 8, Duration::ZERO)?;
    let peak = traffic.offer(PEAK, 4)?;
    assert!(peak.failed == 0, "{peak:?}");
    let [onset, flood] = [traffic.offer(10 * PEAK, 6)?, traffic.offer(10 * PEAK, 4)?];
    assert!(flood.whole >= 4 * PEAK as usize * 9 / 10, "{flood:?}");
    assert!(onset.scanners_failed + flood.scanners_failed == 0, "{onset:?} {flood:?}");
    Ok(())
}

#[test]
fn a_caller_that_looks_up_few_parcels_is_served_beside_a_flood_at_its_machine() -> Result<(), Violation> {
    let mut traffic = Traffic::new(on_two_cores(), SMALL, 0, Duration::ZERO)?;
    let entrance = || ClientKind::Smart(vec![traffic.world.machines()[0]]);
    let [flooder, modest] = [entrance(), entrance()].map(|kind| traffic.world.add_client(kind));
    let mut whole = 0;
    for nth in 0..10 * 5000 {
        if nth < 8 * 5000 {
            traffic.look_up(if nth % 250 == 0 { modest } else { flooder });
        }
        traffic.world.run_for(SECOND / 5000)?;
        for end in traffic.world.take_all_ended().into_iter().filter(|end| end.client == modest) {
            let Ok(Outcome::Whereabouts(page)) = &end.result else { panic!("{end:?}") };
            assert!(end.took < SECOND, "{end:?}");
            match &page.gap {
                None => whole += 1,
                // The index works off the first scans and spreads, and a caller then asks again. The flood may cause no gap.
                Some(gap) => {
                    let causes = ["the index is behind", "keys are moving between two groups"];
                    assert!(causes.contains(&gap.reason.as_str()), "{gap:?}");
                    traffic.world.submit(modest, end.op, TIMEOUT);
                }
            }
        }
    }
    assert_eq!(whole, 160);
    Ok(())
}

fn on_two_cores() -> Setup {
    Setup { costs: Some(Costs { queue_limit: 65_536, ..Costs::on_cores(2) }), ..Setup::default() }
}

fn is_whole(end: &Ended) -> bool {
    matches!(&end.result, Ok(Outcome::Whereabouts(page)) if page.gap.is_none() && page.cursor.is_none())
}

/// Each search takes two round trips of 80 ms, with no queue anywhere. A window that took that for one would serve 50 a second.
#[test]
fn long_links_are_not_taken_for_an_overload() -> Result<(), Violation> {
    let setup = Setup { latency: Duration::from_millis(40), ..Setup::default() };
    let mut traffic = Traffic::new(setup, SMALL, 1, 100 * SECOND)?;
    let [first, later] = [traffic.offer(500, 4)?, traffic.offer(500, 2)?];
    assert!(first.failed + later.failed == 0 && later.whole > 2 * 450, "{first:?} {later:?}");
    traffic.world.check_history()
}

/// Bug 874. It is what `where --file` asks for at once. The window began too small, and took links that had become longer for a queue.
#[test]
fn a_burst_of_lookups_is_served_over_links_that_have_become_long() -> Result<(), Violation> {
    let mut traffic = Traffic::new(Setup::default(), SMALL, 1, Duration::ZERO)?;
    traffic.offer(100, 2)?;
    lengthen_links(&mut traffic.world)?;
    traffic.offer(0, 5)?;
    (0..1024).for_each(|_| traffic.look_up(traffic.trackers[0]));
    let report = traffic.offer(0, 6)?;
    assert!(report.failed == 0 && report.whole > 900, "{report:?}");
    Ok(())
}

/// Bug 874. The window stayed closed for half a minute.
#[test]
fn a_steady_caller_is_soon_served_again_when_the_links_become_long() -> Result<(), Violation> {
    let [onset, later] = look_up_while_links_become_long()?;
    assert!(onset.failed < 50 && later.failed == 0 && later.whole > 500, "{onset:?} {later:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "some were refused")]
fn known_874_a_steady_caller_is_never_refused_when_the_links_become_long() {
    let [onset, _] = look_up_while_links_become_long().unwrap();
    assert!(onset.failed == 0, "some were refused: {onset:?}");
}

fn look_up_while_links_become_long() -> Result<[Report; 2], Violation> {
    let mut traffic = Traffic::new(Setup::default(), SMALL, 1, Duration::ZERO)?;
    traffic.offer(100, 2)?;
    lengthen_links(&mut traffic.world)?;
    Ok([traffic.offer(100, 6)?, traffic.offer(100, 6)?])
}

fn lengthen_links(world: &mut World) -> Result<(), Violation> {
    world.machines().into_iter().try_for_each(|id| world.inject(Fault::Delay(id, Duration::from_millis(100))))
}

/// Twelve machines with an index of a few parcels, and their clients.
struct Traffic {
    world: World,
    parcels: Parcels,
    scanner: ClientNo,
    trackers: Vec<ClientNo>,
    /// What each lookup has besides its parcel.
    request: Where,
    scans: u32,
    rng: Rng,
}

/// What became of the operations that ended in one period.
#[derive(Debug)]
struct Report {
    scanners_failed: usize,
    scanners_p99: Duration,
    /// The lookups that were answered with no gap, those that were not answered, and how long the latter took.
    whole: usize,
    failed: usize,
    median_failure: Duration,
}

impl Traffic {
    fn new(
        setup: Setup,
        parcels: Parcels,
        trackers: usize,
        max_staleness: Duration,
    ) -> Result<Traffic, Violation> {
        let (settings, rng) =
            (Settings { leaf_records: 64, ..Settings::default() }, Rng::with_seed(setup.seed));
        let mut world = World::new(Setup { machines: 12, settings, ..setup });
        world.await_groups()?;
        world.ask(world.machines()[0], &AdminRequest::Set(Setting::ParcelIndex(true)))?;
        let mut add_client = || world.add_client(ClientKind::Smart(world.machines()));
        let (scanner, trackers) = (add_client(), (0..trackers).map(|_| add_client()).collect());
        let request = Where { max_staleness, ..Where::default() };
        let mut traffic = Traffic { world, parcels, scanner, trackers, request, scans: 0, rng };
        while traffic.scans < 2 * parcels.count * parcels.scans_each {
            traffic.offer(0, 1)?;
        }
        Ok(traffic)
    }

    /// Offers `rate` lookups a second beside the inserts.
    fn offer(&mut self, rate: u32, seconds: u32) -> Result<Report, Violation> {
        let (total, mut ended) = (rate + SCANNERS_RATE, Vec::new());
        for _ in 0..seconds * total {
            if self.rng.u32(..total) < rate {
                let tracker = self.trackers[self.rng.usize(..self.trackers.len())];
                self.look_up(tracker)
            } else {
                self.insert()
            }
            self.world.run_for(SECOND / total)?;
            for end in self.world.take_all_ended() {
                if let Ok(Outcome::Whereabouts(page)) = &end.result
                    && page.terms != 0
                {
                    self.request.known_terms = page.terms;
                }
                self.ask_for_next_page(&end);
                ended.push(end);
            }
        }
        ended.sort_by_key(|end| end.took);
        let (lookups, inserts): (Vec<_>, Vec<_>) =
            ended.iter().partition(|end| matches!(end.op, Op::Where(_)));
        let failed = Vec::from_iter(lookups.iter().filter(|end| end.result.is_err()));
        Ok(Report {
            scanners_failed: inserts.iter().filter(|end| end.result.is_err()).count(),
            scanners_p99: inserts.get(inserts.len() * 99 / 100).map_or(TIMEOUT, |end| end.took),
            whole: lookups.iter().filter(|end| is_whole(end)).count(),
            failed: failed.len(),
            median_failure: failed.get(failed.len() / 2).map_or(Duration::ZERO, |end| end.took),
        })
    }

    fn look_up(&mut self, tracker: ClientNo) {
        let request = Where { parcel: parcel(self.rng.u32(..self.parcels.count)), ..self.request.clone() };
        self.world.submit(tracker, Op::Where(Box::new(request)), TIMEOUT);
    }

    /// A lookup is given up at a page that has a gap.
    fn ask_for_next_page(&mut self, end: &Ended) {
        if let (Op::Where(request), Ok(Outcome::Whereabouts(page))) = (&end.op, &end.result)
            && let Some(cursor) = page.cursor.clone().filter(|_| page.gap.is_none())
        {
            let request = Where { cursor, proof: page.proof.clone(), ..(**request).clone() };
            self.world.submit(end.client, Op::Where(Box::new(request)), TIMEOUT);
        }
    }

    /// The first scans are those of the parcels that are looked up.
    fn insert(&mut self) {
        let (depot, micros) = (self.scans % 21, u64::from(self.scans));
        let Parcels { count, scans_each, value_bytes } = self.parcels;
        let (number, bytes) = if self.scans < count * scans_each {
            (self.scans % count, value_bytes)
        } else {
            (self.scans, SMALL.value_bytes)
        };
        let key = [&depot.to_be_bytes()[..], &micros.to_be_bytes(), &parcel(number)].concat().into();
        let write = Write::Put { key, value: vec![4; bytes].into() };
        self.world.submit(self.scanner, Op::Write { id: None, write }, TIMEOUT);
        self.scans += 1;
    }
}

/// Returns ids that are in no order.
fn parcel(number: u32) -> Bytes {
    format!("{:08x}", number.wrapping_mul(0x9e37_79b9)).into()
}
