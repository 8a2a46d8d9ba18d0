//! Finding out where records may have left the cluster by themselves, which the change feed does not say before format 9.
//!
//! The roster and the audit trail do. An act is in the trail before it begins, so a look at them after some pages were read
//! finds every act that those pages show. But such an act may have failed, so it is only ever a reason to spare a record.
//! See [`removals`](crate::archive::removals) for what a backup does with that.

use std::time::{Duration, Instant, SystemTime};

use rightlink_census::audit::Trail;
use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::Setting;
use rightlink_protocol::audit::{Act, AuditEntry};
use rightlink_protocol::roster::RecoveryNumber;
use rightlink_protocol::{ClockReading, Format, Retention, TimeOfDay};
use rightlink_tree::{Fences, GroupId, RangeSet, Revision};
use rightlink_wire::Stamp;

use crate::archive::Origin;
use crate::archive::chain::Link;
use crate::archive::removals::{Causes, Expired, Watch, range_set};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::target::Target;

/// A group may still go by a retention for this long after another was asked for.
const LAG_OF_A_SETTING: Duration = Duration::from_secs(60);
/// From format 9 on, every machine needs a lease for that. So it ends this long after the roster has changed.
const LAG_UNDER_A_LEASE: Duration = Retention::LEASE.saturating_add(Duration::from_secs(1));
/// Sound clocks' anchors differ by less, and the margin of [`expired_by`] covers it.
const JITTER_MICROS: i128 = 60_000_000;

/// What the cluster's machines say at one time.
pub struct Survey {
    edition: u64,
    recoveries: u16,
    now: ClockReading,
    retention_changes: Option<u64>,
    /// The retention, with the furthest horizon that any machine may go by.
    expired: Option<Expired>,
    /// The oldest first.
    entries: Vec<AuditEntry>,
}

impl Survey {
    pub async fn take(fleet: &Fleet, census: &Census) -> Result<Survey> {
        let trail =
            Trail::read(fleet, census.addresses(census.up().map(|status| status.machine)), u32::MAX).await;
        let Some(now) = census.clocks() else {
            return Err(Exit::Refused.because("no machine answers at its own address."));
        };
        let is_unread = |machine| trail.unread.iter().any(|(address, _)| *address == census.address(machine));
        if census.up().all(|status| is_unread(status.machine)) {
            return Err(Crew::failure(trail.unread[0].1.clone()));
        }
        let roster = &census.roster;
        let latest = census.up().filter_map(|status| status.clock).fold(now.elapsed, Stamp::max);
        let expired = roster.settings.retention.as_ref().map(|retention| expired_by(retention, latest));
        Ok(Survey {
            edition: roster.edition,
            recoveries: roster.recoveries().into(),
            now,
            retention_changes: (roster.format() >= Format::V9).then_some(roster.ext.retention_changes),
            expired,
            entries: trail.entries,
        })
    }

    /// Returns what a backup knows that begins now.
    pub fn watch(&self) -> Watch {
        let is_watched = |entry: &&AuditEntry| given_up(entry).is_some() || retention_set(entry).is_some();
        Watch {
            recoveries: self.recoveries,
            retention: self.retention(),
            last_in_force: self.retention(),
            retention_changes: self.retention_changes,
            known_entries: self.entries.iter().filter(is_watched).map(|entry| entry.id).collect(),
            ..Watch::default()
        }
    }

    /// Returns what a backup knows that has kept no watch, and whose last pass began at `since`. No link has spared anything, so
    /// every retention since its beginning is news.
    fn first_watch(&self, origin: Origin, since: TimeOfDay) -> Watch {
        let before = |time: TimeOfDay| {
            let surely = time.earlier_by(Retention::CLOCK_TOLERANCE);
            self.entries.iter().filter(move |entry| entry.time < surely)
        };
        let settings = || before(time_of_day(origin.began)).filter(|entry| retention_set(entry).is_some());
        // Only its span was noted, and one that was set in format 7 has no entry.
        let retention = origin.retention.map(|span| {
            let set = settings().filter_map(|entry| retention_set(entry)?).rfind(|it| it.span == span);
            let current = self.retention().filter(|it| it.anchor.time_of_day < time_of_day(origin.began));
            let depots = format!("0-{}", u32::MAX).parse().expect("these are all depots");
            current.or(set.cloned()).unwrap_or(Retention { span, depots, anchor: self.now })
        });
        let known = settings().chain(before(since).filter(|entry| given_up(entry).is_some()));
        Watch {
            recoveries: self.recoveries,
            last_in_force: retention.clone(),
            retention,
            known_entries: known.map(|entry| entry.id).collect(),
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

pub fn time_of_day(time: SystemTime) -> TimeOfDay {
    TimeOfDay(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
}

fn later(time: Stamp, by: Duration) -> Stamp {
    Stamp(time.0.saturating_add(by.as_millis() as u64))
}

/// Returns how far a retention can have got by this time. It never runs ahead of the cluster's clock, whatever the wall clocks show.
/// But a power cut may have set that clock back since, by far less than the tolerance.
fn expired_by(retention: &Retention, end: Stamp) -> Expired {
    // That clock leaps in a recovery, after which nothing expires until the retention is set again.
    let has_leapt = RecoveryNumber::before(end) > RecoveryNumber::before(retention.anchor.elapsed);
    let end = if has_leapt { retention.anchor.elapsed } else { later(end, Retention::CLOCK_TOLERANCE) };
    let micros = (retention.anchor.offset() + i128::from(end.0) * 1000).clamp(0, u64::MAX.into());
    Expired { retention: retention.clone(), horizon: TimeOfDay(micros as u64).earlier_by(retention.span) }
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
pub struct Observer {
    origin: Origin,
    /// A link of an earlier release has none.
    pub watch: Option<Watch>,
    /// When the last link's pass began.
    since: TimeOfDay,
    /// The roster's edition at the last look.
    edition: Option<u64>,
    expired: Option<Expired>,
    /// Whether the feed has come to report every removal. The retention then counts as ended, and the watch ends when nothing
    /// is left to tell of it.
    is_relieved: bool,
    /// See [`Watch::lapsed_by`]. This is by our own clock, and is known after a look.
    lapsed_by: Option<Instant>,
    /// What the next link has to tell of.
    untold: Causes,
}

impl Observer {
    pub fn after(link: &Link) -> Observer {
        Observer {
            origin: link.origin,
            watch: link.watch.clone(),
            since: time_of_day(link.point.complete_to),
            edition: None,
            expired: None,
            is_relieved: link.reported.is_some(),
            lapsed_by: None,
            untold: Causes::default(),
        }
    }

    /// Looks at the cluster, if its roster has changed or that `is_needed` to explain some pages. It fails only in the latter case.
    /// It also points `fleet` at the machines that the cluster has now.
    pub async fn look(&mut self, target: &Target, fleet: &mut Fleet, is_needed: bool) -> Result<News> {
        let is_watching = !self.is_relieved || self.watch.is_some();
        let is_needed = is_needed && is_watching;
        let known = self.edition.unwrap_or(0);
        if !is_needed
            && !fleet.roster_since(known).await.is_ok_and(|roster| Some(roster.edition) > self.edition)
        {
            return Ok(News::None);
        }
        let survey = async {
            let census = Census::take(fleet).await?;
            let named = target.fleet()?;
            let seeds = [named.seeds(), &census.addresses(census.roster.machines.keys().copied())].concat();
            *fleet = named.through(seeds);
            if !is_watching {
                self.edition = Some(census.roster.edition);
                return Ok(News::None);
            }
            Ok(self.absorb(Survey::take(fleet, &census).await?))
        };
        match survey.await {
            Err(_) if !is_needed => Ok(News::None),
            news => news,
        }
    }

    /// Notes that a whole pass has read only from groups that report their removals. Says whether links can rely on that.
    pub fn relieve(&mut self) -> bool {
        // Without a watch, a link would claim that nothing is left to tell of the time before.
        if !self.is_relieved && self.watch.is_some() {
            (self.is_relieved, self.edition) = (true, None);
        }
        self.is_relieved
    }

    fn absorb(&mut self, mut survey: Survey) -> News {
        survey.expired.take_if(|_| self.is_relieved);
        let watch = self.watch.get_or_insert_with(|| survey.first_watch(self.origin, self.since));
        if survey.recoveries > watch.recoveries {
            return News::OfRecovery;
        }
        let mut has_losses = note_retentions(watch, &survey);
        for entry in &survey.entries {
            if let Some(keys) = given_up(entry).filter(|_| watch.known_entries.insert(entry.id)) {
                watch.giving_up.push(keys.clone());
                has_losses = true;
            }
        }
        let left = Duration::from_millis(watch.lapsed_by.0.saturating_sub(survey.now.elapsed.0));
        self.lapsed_by = Some(Instant::now() + left);
        (self.edition, self.expired) = (Some(survey.edition), survey.expired);
        if has_losses { News::OfLosses } else { News::None }
    }

    /// Returns the retentions that have ended, if what they have left is yet to be read again, and from when on that can be done.
    pub fn lapsed(&self) -> Option<(&[Expired], Instant)> {
        Some(&self.watch.as_ref()?.lapsed[..]).filter(|lapsed| !lapsed.is_empty()).zip(self.lapsed_by)
    }

    /// Notes that the next link's cursor reads again what those have left. That link is the last to spare their keys,
    /// which had got to these `places`.
    pub fn handle_rewind(&mut self, places: Vec<(Fences, Revision)>) {
        let Some(watch) = &mut self.watch else { return };
        self.untold.expired.append(&mut watch.lapsed);
        watch.rewound.extend(places);
    }

    /// Returns those places, once all their keys have been read again.
    pub fn take_rewound(&mut self) -> Vec<(Fences, Revision)> {
        self.watch.as_mut().map(|watch| std::mem::take(&mut watch.rewound)).unwrap_or_default()
    }

    /// Returns why records have left these ranges, which the feed has replaced as a whole, for a link that ends now. If there are
    /// any, a look must have found no news since their pages were read.
    pub fn explain(&mut self, replaced: &RangeSet, now: SystemTime) -> Causes {
        let Some(watch) = &mut self.watch else { return Causes::default() };
        let (mut causes, mut giving_up) = (std::mem::take(&mut self.untold), range_set(&watch.giving_up));
        for range in replaced.iter() {
            causes.spared.extend(giving_up.overlapping(&range).filter_map(|keys| keys.intersect(&range)));
            giving_up.remove(&range);
        }
        let possible = watch.lapsed.iter().chain(&self.expired);
        if replaced.iter().next().is_some() {
            causes.expired.extend(possible.clone().cloned());
        }
        let by_our_clock =
            watch.retention.as_ref().map(|retention| time_of_day(now).earlier_by(retention.span));
        let horizons = possible.chain(&causes.expired).map(|expired| expired.horizon).chain(by_our_clock);
        (watch.giving_up, watch.expired_before) =
            (giving_up.iter().collect(), horizons.max().max(watch.expired_before));
        self.watch.take_if(|watch| {
            self.is_relieved && self.edition.is_some() && watch.lapsed.is_empty() && watch.rewound.is_empty()
        });
        causes
    }
}

/// Notes the retentions that may have been in force since the last look, and have ended. Says whether the setting may have changed.
fn note_retentions(watch: &mut Watch, survey: &Survey) -> bool {
    let (mut in_force, mut last_setting) = (Vec::new(), None);
    let mut settings =
        Vec::from_iter(survey.entries.iter().filter_map(|it| Some((it.id, retention_set(it)?))));
    settings.sort_by_key(|&(id, _)| id);
    for (id, retention) in settings {
        let is_new = watch.known_entries.insert(id);
        // A setting that was known may have taken effect only since, unless a later one had. A request to turn it off
        // never shows that, since one that was refused looks the same.
        let had_effect = !is_new && retention.is_some() && retention == watch.last_in_force.as_ref();
        in_force.retain(|&(_, was_new)| was_new || !had_effect);
        in_force.extend((!had_effect).then_some((retention, is_new)));
        last_setting = Some((id.stamp(), retention));
    }
    let (current, changes) = (survey.retention(), survey.retention_changes);
    let previous = std::mem::replace(&mut watch.retention, current.clone());
    watch.last_in_force = current.clone().or(watch.last_in_force.take());
    let may_have_changed = match std::mem::replace(&mut watch.retention_changes, changes) {
        None => in_force.iter().any(|&(_, is_new)| is_new),
        known => known != changes,
    };
    if previous == current && !may_have_changed {
        return false;
    }
    let terms = |retention: Option<&Retention>| retention.map(|it| (it.span, it.depots.clone()));
    // The same terms reach less far if they are set again by a clock that has gone back.
    let offset = |retention: Option<&Retention>| retention.map(|it| it.anchor.offset());
    let is_current = |it: Option<&Retention>| {
        terms(it) == terms(current.as_ref())
            && offset(it) <= offset(current.as_ref()).map(|own| own + JITTER_MICROS)
    };
    let latest = later(survey.now.elapsed, changes.map_or(LAG_OF_A_SETTING, |_| LAG_UNDER_A_LEASE));
    let asked = last_setting.filter(|&(_, retention)| is_current(retention));
    let end = asked.map_or(latest, |(time, _)| later(time, LAG_OF_A_SETTING).min(latest));
    let all = in_force.into_iter().filter_map(|(retention, _)| retention).chain(&previous);
    watch.lapsed.extend(all.filter(|&it| !is_current(Some(it))).map(|it| expired_by(it, end)));
    watch.lapsed_by = watch.lapsed_by.max(end);
    true
}

#[cfg(test)]
mod tests;
