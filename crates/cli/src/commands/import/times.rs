//! The times of imported records.

use jiff::civil::{DateTime, Time};
use jiff::fmt::strtime;
use jiff::fmt::temporal::{DateTimeParser, Pieces};
use jiff::tz::{Offset, TimeZone};
use rightlink_client::KeyError;

use crate::time_unit::TimeUnit;

/// The flags that say how times are written.
#[derive(Clone, clap::Args)]
pub struct Times {
    #[command(flatten)]
    pub unit: TimeUnit,
    /// The zone of the times that give none, such as UTC, Europe/Berlin or +01:00
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true)]
    #[arg(value_parser = |zone: &str| DateTimeParser::new().parse_time_zone(zone))]
    time_zone: Option<TimeZone>,
    /// How times are written, as for strptime, such as '%d/%m/%Y %H:%M:%S'
    #[arg(long, value_name = "FORMAT", conflicts_with = "time_unit")]
    time_format: Option<String>,
}

impl Times {
    /// Reads a time, and returns microseconds since 1970.
    pub fn micros(&self, text: &str) -> Result<u64, String> {
        if let Some(format) = &self.time_format {
            let parsed =
                strtime::parse(format, text).and_then(|time| Ok((time.to_datetime()?, time.offset())));
            let (local, offset) =
                parsed.map_err(|error| format!("`{text}` does not fit --time-format: {error}"))?;
            return self.place(text, local, offset);
        }
        self.unit.micros(text).or_else(|problem| match Pieces::parse(text) {
            Ok(time) if time.offset().is_none() && time.time_zone_annotation().is_none() => {
                self.place(text, time.date().to_datetime(time.time().unwrap_or(Time::midnight())), None)
            }
            Err(_) if text.parse::<f64>().is_err() => Err(format!("{problem}, or give its --time-format")),
            _ => Err(problem),
        })
    }

    /// Finds the moment at which clocks showed `local`.
    fn place(&self, text: &str, local: DateTime, offset: Option<Offset>) -> Result<u64, String> {
        let zone = offset.map(TimeZone::fixed).or_else(|| self.time_zone.clone()).ok_or_else(|| {
            format!("`{text}` has no time zone. Name it, as in --time-zone UTC or --time-zone Europe/Berlin")
        })?;
        let moment = zone.to_ambiguous_timestamp(local);
        if moment.is_ambiguous() {
            return Err(format!(
                "the time zone skips or repeats `{text}`. Write it with its offset from UTC"
            ));
        }
        let exact = moment.unambiguous().ok().filter(|moment| moment.subsec_nanosecond() % 1000 == 0);
        let micros = exact.and_then(|moment| moment.as_microsecond().try_into().ok());
        micros.ok_or_else(|| KeyError::TimeOutOfRange(text.into()).to_string())
    }
}
