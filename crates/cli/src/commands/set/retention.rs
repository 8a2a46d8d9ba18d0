//! `rightlink set retention`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::Setting;
use rightlink_protocol::{ClockReading, Depots, Format, Retention, TimeOfDay};
use rightlink_tree::Fences;

use crate::confirm::{self, Consent, Selection};
use crate::failure::{Exit, Result};
use crate::output::note;
use crate::target::{self, Target};
use crate::{wait, wall_clock};

/// How far the cluster's clocks may be ahead of this computer's. It comes out of [`Retention::CLOCK_TOLERANCE`].
const GREATEST_LEAD: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// How old the TIME in a key may get, such as 8h or 30d, or off
    #[arg(value_parser = span)]
    duration: Span,
    /// The depots whose records expire, such as 1-200 or 3,17,40-49. All others keep theirs
    #[arg(long, value_name = "LIST")]
    depots: Option<Depots>,
    #[command(flatten)]
    consent: Consent,
}

/// A span with its text. `None` is off. The alias keeps `clap` from taking the argument for an optional one.
pub type Span = Option<(Duration, String)>;

pub fn span(text: &str) -> std::result::Result<Span, String> {
    match text {
        "off" => Ok(None),
        _ => target::duration(text)
            .map(|span| Some((span, text.into())))
            .map_err(|problem| format!("{problem}, or off")),
    }
}

pub async fn run(target: &Target, Args { duration, depots, consent }: Args) -> Result {
    let (retention, outcome) = match (duration, depots) {
        (Some(span), Some(depots)) => {
            let retention = propose(target, span, depots).await?;
            consent.require()?;
            let outcome = describe(&retention);
            (Some(retention), outcome)
        }
        (None, None) => (None, "off".into()),
        (Some(_), None) => {
            let problem = "for which depots? Add a list such as --depots 1-200. Nothing was changed.";
            return Err(Exit::BadInput.because(problem));
        }
        (None, Some(_)) => {
            return Err(Exit::BadInput.because(
                "`off` applies to every depot. To spare only some, set the retention again with the others. \
                 Nothing was changed.",
            ));
        }
    };
    super::change(target, Setting::Retention(retention)).await?;
    await_logs(&target.fleet()?, target.timeout).await?;
    note(format!("retention is now {outcome}."));
    Ok(())
}

/// Waits until the leaders have applied what is in their logs now, which may be removals by the old setting.
pub async fn await_logs(fleet: &Fleet, timeout: Duration) -> Result {
    let (deadline, mut ends) = (Instant::now() + timeout, BTreeMap::new());
    let unsure = || {
        Exit::Unknown.because(
            "the setting is changed, but some group may yet finish a removal that it began before. See `rightlink status`.",
        )
    };
    loop {
        let is_last_look = !ends.is_empty() && Instant::now() > deadline;
        let census = Census::take(fleet).await.map_err(|_| unsure())?;
        let groups = census.tree_groups();
        let leaders = groups.iter().filter_map(|group| group.leading_replica());
        match leaders.filter(|it| it.applied < *ends.entry(it.group).or_insert(it.last_logged.index)).count()
        {
            0 => return Ok(()),
            _ if is_last_look => return Err(unsure()),
            behind => wait::pause(behind).await,
        }
    }
}

/// Returns a retention that is anchored to the present time, with the census that gave that and its reading of the clocks.
pub async fn anchored(
    target: &Target,
    (span, typed): (Duration, String),
    depots: Depots,
) -> Result<(Retention, Census, ClockReading)> {
    let asked_at = wall_clock::now();
    let census = Census::take(&target.fleet()?).await?;
    let unknown =
        || Exit::Refused.because("no machine that answers knows the time yet. Nothing was changed.");
    let clocks = census.clocks().ok_or_else(unknown)?;
    let anchor = witnessed(clocks, asked_at)?;
    let mut retention = Retention::new(span, depots, anchor);
    retention.ext.typed = (census.roster.format() >= Format::V10).then_some(typed);
    Ok((retention, census, clocks))
}

/// Shows what the retention would remove from the command's table. It is anchored to the time that was shown, so the user's consent
/// covers no jump of the clocks that comes later, not even one while the question is open.
pub async fn propose(target: &Target, span: (Duration, String), depots: Depots) -> Result<Retention> {
    let (mut retention, census, clocks) = anchored(target, span, depots).await?;
    let (anchor, table) = (retention.anchor, target.table().map(|table| table.id()));
    // The table's client has its users' keys, which are laid out as the default table's.
    let of_own_keys = retention.clone();
    retention.ext.table = table;
    let horizon = retention.horizon(anchor).expect("a reading agrees with itself");
    let [now, own, before] = [clocks.time_of_day, anchor.time_of_day, horizon].map(wall_clock::show);
    if retention.delay(clocks) >= Duration::from_secs(1) {
        note(format!(
            "By this computer's clock it was only {own} when it asked, and expiry will go by that."
        ));
    }
    note(format!(
        "By the cluster's clocks it is {now}. A retention of {} expires what is dated before {before}, and from \
         then on whatever gets that old.",
        describe(&retention)
    ));
    if let Some(old) = census.roster.retentions().find(|old| old.ext.table == table) {
        note(format!("It replaces the retention of {}.", describe(old)));
    }
    confirm::show(&target.client().await?, &Expired { retention: &of_own_keys, horizon }).await;
    Ok(retention)
}

/// Sets a reading of the cluster's clocks back to when it was `asked_at` by this computer's, if they are ahead of that. The
/// reading may have been taken at once, however long the census then waited for a silent machine.
fn witnessed(clocks: ClockReading, asked_at: TimeOfDay) -> Result<ClockReading> {
    let now = wall_clock::now();
    if clocks.time_of_day.earlier_by(GREATEST_LEAD) > now {
        let [theirs, own] = [clocks.time_of_day, now].map(wall_clock::show);
        return Err(Exit::Refused.because(format!(
            "it is {theirs} by the cluster's clocks, but {own} by this computer's, so records might expire early. Nothing \
             was changed. Set the wrong clocks right."
        )));
    }
    Ok(ClockReading { time_of_day: clocks.time_of_day.min(asked_at), ..clocks })
}

pub fn describe(retention: &Retention) -> String {
    match retention.ext.table {
        Some(_) => retention.span_text(),
        None => format!("{} for depots {}", retention.span_text(), retention.depots),
    }
}

/// The records that a retention removes at once.
struct Expired<'a> {
    retention: &'a Retention,
    horizon: TimeOfDay,
}

impl Selection for Expired<'_> {
    fn range_from(&self, key: &[u8]) -> Option<Fences> {
        self.retention.expired_range_from(key, self.horizon)
    }

    fn includes(&self, key: &[u8]) -> bool {
        self.retention.has_expired(key, self.horizon)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clocks are a minute ahead at most, and the census has taken two (bug 508).
    #[test]
    fn a_lead_that_is_shorter_than_the_census_is_taken_out() {
        let before = |seconds| wall_clock::now().earlier_by(Duration::from_secs(seconds));
        let clocks = ClockReading { time_of_day: before(60), elapsed: rightlink_wire::Stamp(7) };
        let asked_at = before(120);
        assert_eq!(witnessed(clocks, asked_at).ok(), Some(ClockReading { time_of_day: asked_at, ..clocks }));
        assert_eq!(witnessed(clocks, before(0)).ok(), Some(clocks));
    }
}
