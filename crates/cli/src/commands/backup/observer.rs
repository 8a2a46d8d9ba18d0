//! Finding out why records have left the cluster, which the change feed does not say.
//!
//! The roster and the audit trail do. An act is in the trail before it begins, so a look at them after some pages were read
//! finds every act that those pages show. See [`removals`](crate::archive::removals) for what a backup does with that.

use std::time::{Duration, SystemTime};

use rightlink_census::audit::Trail;
use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::Setting;
use rightlink_protocol::audit::{Act, AuditEntry};
use rightlink_protocol::{ClockReading, Retention, TimeOfDay};
use rightlink_tree::{Fences, GroupId, RangeSet};

use crate::archive::chain::Link;
use crate::archive::removals::{Causes, Expired, Watch, range_set};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::target::Target;

/// A group may still go by a retention for this long after another was asked for.
const LAG_OF_A_SETTING: Duration = Duration::from_secs(60);

/// What the cluster's machines say at one time.
pub struct Survey {
    edition: u64,
    recoveries: u16,
    now: TimeOfDay,
    /// The retention, with the furthest horizon that any machine may go by.
    expired: Option<Expired>,
    /// The oldest first.
    entries: Vec<AuditEntry>,
}

impl Survey {
    pub async fn take(fleet: &Fleet, census: &Census) -> Result<Survey> {
        let trail =
            Trail::read(fleet, census.addresses(census.up().map(|status| status.machine)), u32::MAX).await;
        let Some(now) = census.time_of_day() else {
            return Err(Exit::Refused.because("no machine answers at its own address."));
        };
        let is_unread = |machine| trail.unread.iter().any(|(address, _)| *address == census.address(machine));
        if census.up().all(|status| is_unread(status.machine)) {
            return Err(Crew::failure(trail.unread[0].1.clone()));
        }
        let roster = &census.roster;
        let expired = roster.settings.retention.clone().map(|retention| {
            let horizons = census.up().map(|status| {
                let time_of_day = status.time_of_day;
                let delay =
                    status.clock.map(|elapsed| retention.delay(ClockReading { time_of_day, elapsed }));
                time_of_day.earlier_by(delay.unwrap_or_default()).earlier_by(retention.span)
            });
            Expired { horizon: horizons.max().expect("a machine has answered"), retention }
        });
        Ok(Survey {
            edition: roster.edition,
            recoveries: roster.recoveries().into(),
            now,
            expired,
            entries: trail.entries,
        })
    }

    /// Returns what a backup knows that begins now.
    pub fn watch(&self) -> Watch {
        self.watch_of(&self.entries)
    }

    fn watch_of(&self, known: &[AuditEntry]) -> Watch {
        let is_watched = |entry: &&AuditEntry| given_up(entry).is_some() || retention_set(entry).is_some();
        Watch {
            recoveries: self.recoveries,
            retention: self.retention(),
            newest_entry: known.iter().map(|entry| entry.id).max(),
            known_entries: known.iter().filter(is_watched).map(|entry| entry.id).collect(),
            ..Watch::default()
        }
    }

    fn retention(&self) -> Option<Retention> {
        self.expired.as_ref().map(|expired| expired.retention.clone())
    }
}

/// Returns the keys whose leaves this entry gave up.
fn given_up(entry: &AuditEntry) -> Option<&Fences> {
    entry.act.keys().filter(|_| entry.act.name() == Act::GiveUp(GroupId(0), Fences::all()).name())
}

/// Returns the retention that this entry set, or `Some(None)` if it turned that off.
fn retention_set(entry: &AuditEntry) -> Option<Option<&Retention>> {
    match &entry.act {
        Act::Set(Setting::Retention(retention)) => Some(retention.as_ref()),
        _ => None,
    }
}

fn time_of_day(time: SystemTime) -> TimeOfDay {
    TimeOfDay(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
}

/// What a look at the cluster has found.
#[derive(Debug, PartialEq, Eq)]
pub enum News {
    None,
    /// Leaves were given up, or the retention changed. Pages that were read before the look may be from before that or after.
    OfLosses,
    OfRecovery,
}

/// Keeps a backup's [`Watch`] up to date, and works out the [`Causes`] of each link.
#[derive(Default)]
pub struct Observer {
    /// A link of an earlier release has none.
    pub watch: Option<Watch>,
    /// When the last link's pass began.
    since: TimeOfDay,
    /// The roster's edition at the last look.
    edition: Option<u64>,
    expired: Option<Expired>,
    /// The retentions that have ended, and that no link has told of yet.
    lapsed: Vec<Expired>,
    /// The ranges that users have asked to delete, and that the feed has not replaced since.
    erasing: RangeSet,
    /// What that held when the last whole pass ended.
    was_erasing: RangeSet,
}

impl Observer {
    pub fn after(link: &Link) -> Observer {
        Observer {
            watch: link.watch.clone(),
            since: time_of_day(link.point.complete_to),
            ..Observer::default()
        }
    }

    /// Looks at the cluster, if its roster has changed or `is_needed`. It fails only in the latter case. It also points `fleet` at
    /// the machines that the cluster has now.
    pub async fn look(&mut self, target: &Target, fleet: &mut Fleet, is_needed: bool) -> Result<News> {
        if !is_needed && !fleet.any_roster().await.is_ok_and(|roster| Some(roster.edition) > self.edition) {
            return Ok(News::None);
        }
        let survey = async {
            let census = Census::take(fleet).await?;
            let named = target.fleet()?;
            let seeds = [named.seeds(), &census.addresses(census.roster.machines.keys().copied())].concat();
            *fleet = named.through(seeds);
            Survey::take(fleet, &census).await
        };
        match survey.await {
            Err(_) if !is_needed => Ok(News::None),
            survey => survey.map(|survey| self.absorb(survey)),
        }
    }

    fn absorb(&mut self, survey: Survey) -> News {
        let Survey { entries, now, .. } = &survey;
        let surely_known = self.since.earlier_by(Retention::CLOCK_TOLERANCE);
        let watch = self.watch.get_or_insert_with(|| {
            survey.watch_of(&entries[..entries.partition_point(|entry| entry.time < surely_known)])
        });
        if survey.recoveries > watch.recoveries {
            return News::OfRecovery;
        }
        let (mut news, current) = (News::None, survey.retention());
        // The last setting that was known may have taken effect only since.
        let (mut in_force, mut last_setting) = (Vec::new(), None);
        let mut is_changed = watch.retention != current;
        for entry in entries {
            if let Act::Erase(keys) = &entry.act
                && Some(entry.id) > watch.newest_entry
            {
                self.erasing.insert(keys);
                self.was_erasing.remove(keys);
            } else if let Some(keys) = given_up(entry).filter(|_| watch.known_entries.insert(entry.id)) {
                watch.giving_up.push(keys.clone());
                news = News::OfLosses;
            } else if let Some(retention) = retention_set(entry) {
                let is_new = watch.known_entries.insert(entry.id);
                in_force.retain(|&(_, was_new)| was_new || is_new);
                in_force.push((retention, is_new));
                (is_changed, last_setting) = (is_changed || is_new, Some((entry.time, retention)));
            }
        }
        if is_changed {
            let terms = |retention: Option<&Retention>| retention.map(|it| (it.span, it.depots.clone()));
            let is_current = |retention: Option<&Retention>| terms(retention) == terms(current.as_ref());
            let asked =
                last_setting.filter(|&(_, retention)| is_current(retention)).map_or(*now, |(time, _)| time);
            let end = TimeOfDay(asked.0.saturating_add(LAG_OF_A_SETTING.as_micros() as u64));
            let all = in_force.into_iter().filter_map(|(retention, _)| retention).chain(&watch.retention);
            let ended = all.filter(|&retention| !is_current(Some(retention)));
            self.lapsed
                .extend(ended.map(|it| Expired { retention: it.clone(), horizon: end.earlier_by(it.span) }));
            news = News::OfLosses;
        }
        watch.newest_entry = watch.newest_entry.max(entries.iter().map(|entry| entry.id).max());
        (watch.retention, self.edition, self.expired) = (current, Some(survey.edition), survey.expired);
        news
    }

    /// Forgets the range deletes that a whole pass has brought no further. They failed or found nothing, and must not be taken for
    /// the cause of a later removal.
    pub fn handle_whole_pass(&mut self) {
        for range in self.was_erasing.iter() {
            if self.erasing.encloses(&range) {
                self.erasing.remove(&range);
            }
        }
        self.was_erasing = self.erasing.clone();
    }

    /// Returns why records have left these ranges, which the feed has replaced as a whole, for a link that ends now. If there are
    /// any, a look must have found no news since their pages were read.
    pub fn explain(&mut self, replaced: &RangeSet, now: SystemTime) -> Causes {
        let Some(watch) = &mut self.watch else { return Causes::default() };
        let take_replaced = |pending: &mut RangeSet| {
            let mut taken = Vec::new();
            for range in replaced.iter() {
                taken.extend(pending.overlapping(&range).filter_map(|keys| keys.intersect(&range)));
                pending.remove(&range);
            }
            taken
        };
        let mut giving_up = range_set(&watch.giving_up);
        let (erased, spared) = (take_replaced(&mut self.erasing), take_replaced(&mut giving_up));
        let mut expired = std::mem::take(&mut self.lapsed);
        expired.extend(self.expired.clone().filter(|_| replaced.iter().next().is_some()));
        let by_our_clock =
            watch.retention.as_ref().map(|retention| time_of_day(now).earlier_by(retention.span));
        let horizons = expired.iter().chain(&self.expired).map(|expired| expired.horizon).chain(by_our_clock);
        (watch.giving_up, watch.expired_before) =
            (giving_up.iter().collect(), horizons.max().max(watch.expired_before));
        Causes { erased, spared, expired }
    }
}

#[test]
fn a_range_delete_explains_removals_only_while_it_goes_on() {
    let keys = |low: u8, high: u8| Fences::new(&[low], Some(&[high]));
    let mut observer =
        Observer { watch: Some(Watch::default()), erasing: range_set([&keys(1, 9)]), ..Observer::default() };
    let mut pass = |replaced: &[Fences]| {
        let causes = observer.explain(&range_set(replaced), SystemTime::UNIX_EPOCH);
        observer.handle_whole_pass();
        causes.erased
    };
    assert_eq!(pass(&[]), []);
    assert_eq!(pass(&[keys(0, 3)]), [keys(1, 3)]);
    assert_eq!(pass(&[keys(2, 5)]), [keys(3, 5)]);
    assert_eq!(pass(&[]), []);
    assert_eq!(pass(&[keys(0, 9)]), []);
}
