use rightlink_protocol::audit::EntryId;
use rightlink_protocol::{ClusterId, Start};
use rightlink_wire::Author;

use super::*;

const DAY: u64 = 86_400;
const MARGIN: u64 = Retention::CLOCK_TOLERANCE.as_secs();

/// Returns what true clocks show so many seconds after the founding.
fn clocks(second: u64) -> ClockReading {
    ClockReading {
        time_of_day: TimeOfDay((1_800_000_000 + second) * 1_000_000),
        elapsed: Stamp(second * 1000),
    }
}

fn id(second: u64, origin: u64) -> EntryId {
    EntryId { tick: second * 1000 * EntryId::TICKS_PER_MS, origin: Start(origin) }
}

fn retention(days: u64, set_at: u64) -> Retention {
    Retention { span: Duration::from_secs(days * DAY), depots: "7".parse().unwrap(), anchor: clocks(set_at) }
}

fn setting(second: u64, retention: Option<Retention>) -> AuditEntry {
    let (time, act) = (clocks(second).time_of_day, Act::Set(Setting::Retention(retention)));
    AuditEntry { id: id(second, 1), time, author: Author::default(), request: None, act }
}

/// Returns that of a cluster in format 8, whose retention is off.
fn survey(second: u64, entries: Vec<AuditEntry>) -> Survey {
    let now = clocks(second);
    Survey { edition: second, recoveries: 0, now, retention_changes: None, expired: None, entries }
}

/// Returns that of a backup which began on day 10, and to which an earlier release added on day 20.
fn observer(retention: Option<Duration>) -> Observer {
    let began = SystemTime::UNIX_EPOCH + clocks(10 * DAY).time_of_day.since_1970();
    Observer {
        origin: Origin { cluster: ClusterId(1), began, retention },
        watch: None,
        since: clocks(20 * DAY).time_of_day,
        edition: None,
        expired: None,
        is_relieved: false,
        lapsed_by: None,
        untold: Causes::default(),
    }
}

fn horizons(mut observer: Observer, entries: Vec<AuditEntry>) -> Vec<TimeOfDay> {
    observer.absorb(survey(21 * DAY, entries));
    let causes = observer.explain(&range_set([&Fences::all()]), SystemTime::UNIX_EPOCH);
    causes.expired.iter().map(|expired| expired.horizon).collect()
}

#[test]
fn a_backup_of_an_earlier_release_spares_what_every_retention_since_its_beginning_removed() {
    let (set, lifted) = (setting(11 * DAY, Some(retention(1, 11 * DAY))), setting(15 * DAY, None));
    let expected = [clocks(14 * DAY + 60 + MARGIN).time_of_day];
    assert_eq!(horizons(observer(None), vec![set, lifted.clone()]), expected);
    assert_eq!(horizons(observer(Some(Duration::from_secs(DAY))), vec![lifted]), expected);
    let before_it_began = vec![setting(DAY, Some(retention(1, DAY))), setting(2 * DAY, None)];
    assert_eq!(horizons(observer(None), before_it_began), []);
}

#[test]
fn the_end_of_a_retention_does_not_depend_on_the_wall_clock_of_the_machine_that_was_asked() {
    let lifted = AuditEntry { time: clocks(12 * DAY).time_of_day, ..setting(15 * DAY, None) };
    let entries = vec![lifted, setting(13 * DAY, Some(retention(1, 13 * DAY)))];
    assert_eq!(horizons(observer(None), entries), [clocks(14 * DAY + 60 + MARGIN).time_of_day]);
}

/// Bug 523.
#[test]
fn all_that_links_have_spared_is_read_again_when_the_retention_ends() {
    let (mut observer, now) = (observer(None), 21 * DAY);
    let spared = expired_by(&retention(1, 0), clocks(now).elapsed);
    observer.absorb(Survey { expired: Some(spared.clone()), ..survey(now, Vec::new()) });
    observer.explain(&range_set([&Fences::all()]), SystemTime::UNIX_EPOCH);
    observer.absorb(survey(now + 1, Vec::new()));
    let read_again = observer.lapsed().unwrap().0[0].horizon;
    assert!(read_again >= spared.horizon);
    assert_eq!(read_again, clocks(now + 1 - DAY + 60 + MARGIN).time_of_day);
}

/// Returns the horizons that a link spares after some looks. Each has a time, the retention in force and the trail's new entries.
fn spared_after(
    looks: impl IntoIterator<Item = (u64, Option<Retention>, Vec<AuditEntry>)>,
) -> Vec<TimeOfDay> {
    let (mut observer, mut trail, mut horizons) = (observer(None), Vec::new(), Vec::new());
    for (now, retention, entries) in looks {
        trail.extend(entries);
        let expired = retention.map(|retention| expired_by(&retention, clocks(now).elapsed));
        observer.absorb(Survey { expired, ..survey(now, trail.clone()) });
        observer.handle_rewind(Vec::new());
        let causes = observer.explain(&RangeSet::default(), SystemTime::UNIX_EPOCH);
        horizons = causes.expired.iter().map(|expired| expired.horizon).collect();
    }
    horizons
}

/// Bug 531.
#[test]
fn a_retention_from_before_a_recovery_has_not_gone_by_the_leap_of_the_clock() {
    let after_the_leap = RecoveryNumber::default().next().first_stamp();
    assert!(expired_by(&retention(30, DAY), after_the_leap).horizon < clocks(0).time_of_day);
}

/// A setting of one day takes effect late, although a refused request was to set the retention back to what it `was`.
fn assert_late_retention_is_spared(was: impl Fn(u64) -> Option<Retention>) {
    let (asked, mended) = (21 * DAY, 22 * DAY);
    let requests = vec![
        setting(DAY, was(DAY)),
        setting(asked, Some(retention(1, asked))),
        setting(asked + 5, was(asked + 5)),
    ];
    let horizons = spared_after([
        (asked + 9, was(DAY), requests),
        (mended, was(mended), vec![setting(mended, was(mended))]),
    ]);
    assert!(
        horizons.iter().any(|&it| it >= clocks(mended - DAY).time_of_day),
        "what it removed is not spared"
    );
}

/// Bug 535.
#[test]
fn what_a_retention_removes_is_spared_although_it_took_effect_after_a_later_one_was_refused() {
    assert_late_retention_is_spared(|set_at| Some(retention(30, set_at)));
}

/// Bug 535.
#[test]
fn what_a_retention_removes_is_spared_although_it_took_effect_after_its_lifting_was_refused() {
    assert_late_retention_is_spared(|_| None);
}

#[test]
fn a_retention_that_was_seen_to_begin_and_to_end_is_not_counted_again() {
    let (first, next) = (retention(1, DAY), retention(30, 23 * DAY));
    let horizons = spared_after([
        (21 * DAY, Some(first.clone()), vec![setting(DAY, Some(first))]),
        (22 * DAY, None, vec![setting(22 * DAY, None)]),
        (23 * DAY, Some(next.clone()), vec![setting(23 * DAY, Some(next))]),
    ]);
    assert_eq!(horizons, []);
}

/// Expected to fail (bug 535). A retention of one day was set and lifted between the looks, and the second reads an empty trail.
#[test]
#[should_panic(expected = "what it removed is not spared")]
fn known_535_what_a_retention_removes_is_spared_although_the_trail_lacks_it() {
    let horizons = spared_after([(21 * DAY, None, Vec::new()), (22 * DAY, None, Vec::new())]);
    assert!(horizons.iter().any(|&it| it >= clocks(20 * DAY).time_of_day), "what it removed is not spared");
}

/// Expected to fail (bug 532). Nothing tells that the second request was obeyed.
#[test]
#[should_panic(expected = "it is taken to have lasted")]
fn known_532_a_retention_ends_with_the_next_one() {
    let set = |day: u64, days| setting(day * DAY, Some(retention(days, day * DAY)));
    let horizons = horizons(observer(None), vec![set(11, 1), set(12, 30), setting(19 * DAY, None)]);
    assert!(horizons.iter().all(|&it| it < clocks(12 * DAY).time_of_day), "it is taken to have lasted");
}

/// Bug 476.
#[test]
fn what_has_expired_stays_spared_when_all_clocks_go_back() {
    for step in [0, 20, MARGIN] {
        let spared = expired_by(&retention(1, 0), clocks(2 * DAY - step).elapsed);
        assert_eq!(spared.horizon, clocks(DAY + MARGIN - step).time_of_day);
    }
}

/// Bug 476.
#[test]
fn what_has_expired_stays_spared_when_the_retention_is_set_again_by_a_clock_that_went_back() {
    let (first, now) = (retention(1, DAY), 22 * DAY);
    let anchor = ClockReading { elapsed: clocks(now).elapsed, ..clocks(now - 3600) };
    let again = Retention { anchor, ..first.clone() };
    let horizons = spared_after([
        (21 * DAY, Some(first.clone()), vec![setting(DAY, Some(first))]),
        (now, Some(again.clone()), vec![setting(now, Some(again))]),
    ]);
    assert!(horizons.iter().any(|&it| it >= clocks(now - DAY).time_of_day));
}
