//! Times that are written as numbers. A key counts microseconds, so a time in seconds would silently lie in 1970.

use std::ops::Range;

use jiff::civil::DateTime;
use rightlink_client::{KeyError, ScanKey};
use rightlink_wire::PRESENT_SECONDS;

use crate::failure::{Exit, Result};

/// The years in which a scan is plausible.
const PRESENT_YEARS: Range<i16> = 2000..2100;
/// The same years in days since the end of 1899, as spreadsheets count them.
const PRESENT_DAY_NUMBERS: Range<u64> = 36_526..73_051;
const FULL_DATES: [&str; 3] = ["%Y%m%d", "%d%m%Y", "%m%d%Y"];

/// Whether `import` would ask for the unit of this number.
pub fn is_ambiguous(micros: u64) -> bool {
    !is_present(micros) && TimeUnit::default().imported_micros(&micros.to_string()).is_err()
}

/// Whether this is a present-day time in microseconds. Such a number can be read in no other way.
fn is_present(micros: u64) -> bool {
    PRESENT_SECONDS.contains(&u128::from(micros / 1_000_000))
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Unit {
    #[value(alias = "seconds")]
    S,
    #[value(alias = "millis", alias = "milliseconds")]
    Ms,
    #[value(alias = "micros", alias = "microseconds")]
    Us,
    #[value(alias = "nanos", alias = "nanoseconds")]
    Ns,
}

impl Unit {
    fn per_second(self) -> u128 {
        1000u128.pow(self as u32)
    }
}

/// The flag of the commands that read times.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct TimeUnit {
    /// What a time that is a number counts since 1970 [default: microseconds, unless it is a present-day time only in
    /// another unit]
    #[arg(long, value_name = "UNIT")]
    time_unit: Option<Unit>,
}

impl TimeUnit {
    /// Reads a time from a file, where a spreadsheet may have left a date as its day number.
    pub fn imported_micros(self, text: &str) -> std::result::Result<u64, String> {
        // The checks below would take a fifth of an import's time.
        if matches!(self.time_unit, None | Some(Unit::Us))
            && !text.starts_with(['+', '0'])
            && let Some(micros) = text.parse().ok().filter(|&micros| is_present(micros))
        {
            return Ok(micros);
        }
        let number = decimal(text).and_then(|(whole, _)| whole.parse().ok());
        if self.time_unit.is_none() && number.is_some_and(|number| PRESENT_DAY_NUMBERS.contains(&number)) {
            return Err(format!(
                "`{text}` is a present-day time only as a spreadsheet's day number. Save that column as dates, or give \
                 --time-unit us if it does count microseconds"
            ));
        }
        if self.time_unit.is_none() && other_reading(text).is_none() && is_shortened_date(text) {
            return Err(format!(
                "`{text}` may be a date. Give a --time-format such as %y%m%d, or --time-unit us if it does count microseconds"
            ));
        }
        self.micros(text)
    }

    /// Reads a number or RFC 3339, and returns microseconds since 1970.
    pub fn micros(self, text: &str) -> std::result::Result<u64, String> {
        let Some((whole, fraction)) = decimal(text) else {
            return ScanKey::parse_time(text).map_err(|error| error.to_string());
        };
        let unit = match (self.time_unit, other_reading(whole)) {
            (Some(unit), _) => unit,
            (None, None) => Unit::Us,
            (None, Some(reading)) => {
                return Err(format!(
                    "`{text}` is a present-day time only {reading}, or give --time-unit us if it does count microseconds"
                ));
            }
        };
        scale(whole, fraction, unit).ok_or_else(|| KeyError::TimeOutOfRange(text.into()).to_string())
    }

    /// Reads the time at which a span begins or ends, which may also be a date alone.
    pub fn bound(self, text: &str) -> Result<u64> {
        match decimal(text) {
            Some(_) => self.micros(text).map_err(|problem| Exit::BadInput.because(problem)),
            None => ScanKey::parse_time_or_date(text).map_err(|error| Exit::BadInput.because(error)),
        }
    }

    /// Returns a bound as it was typed, but with its time in microseconds if that is a number.
    pub fn settle(self, bound: &str) -> Result<String> {
        let Some((depot, rest)) = bound.split_once('/') else { return Ok(bound.into()) };
        let (time, tail) = rest.split_at(rest.find(['/', '~']).unwrap_or(rest.len()));
        if decimal(time).is_none() {
            return Ok(bound.into());
        }
        let micros = self.micros(time).map_err(|problem| Exit::BadInput.because(problem))?;
        Ok(format!("{depot}/{micros}{tail}"))
    }
}

/// Returns the digits before and after the point.
fn decimal(text: &str) -> Option<(&str, &str)> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_number =
        !whole.is_empty() && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    is_number.then_some((whole, fraction.trim_end_matches('0')))
}

/// Converts a number to microseconds, if a key can hold it exactly.
fn scale(whole: &str, fraction: &str, unit: Unit) -> Option<u64> {
    let append = |number: u128, digit: u8| number.checked_mul(10)?.checked_add((digit - b'0').into());
    let numerator =
        whole.bytes().chain(fraction.bytes()).try_fold(0, append)?.checked_mul(Unit::Us.per_second())?;
    let denominator = 10u128.checked_pow(fraction.len() as u32)?.checked_mul(unit.per_second())?;
    u64::try_from(numerator / denominator).ok().filter(|_| numerator.is_multiple_of(denominator))
}

/// Whether the digits are a present-day date in one of these formats, and then a time of day.
fn is_date(digits: &str, formats: [&str; 3]) -> bool {
    let read = |format| DateTime::strptime(format!("{format}%H%M%S"), digits).ok();
    formats.into_iter().filter_map(read).any(|date| PRESENT_YEARS.contains(&date.year()))
}

/// Whether the digits are a date whose year has two digits, or that has lost a leading zero.
fn is_shortened_date(digits: &str) -> bool {
    let even = format!("{digits:0>0$}", digits.len().next_multiple_of(2));
    (matches!(digits.len(), 6 | 11 | 12) && is_date(&format!("{even:0<12}"), ["%y%m%d", "%d%m%y", "%m%d%y"]))
        || (matches!(digits.len(), 7 | 11 | 13) && is_date(&format!("{even:0<14}"), FULL_DATES))
}

/// Says how else than as microseconds these digits are a present-day time, and what to do about it.
fn other_reading(digits: &str) -> Option<&'static str> {
    let number: u64 = digits.parse().ok()?;
    let counts = |unit: Unit| PRESENT_SECONDS.contains(&(u128::from(number) / unit.per_second()));
    match digits.len() {
        _ if counts(Unit::S) => Some("in seconds. Give --time-unit s"),
        _ if counts(Unit::Ms) => Some("in milliseconds. Give --time-unit ms"),
        _ if counts(Unit::Ns) => Some("in nanoseconds. Give --time-unit ns"),
        8 | 12 | 14 | 17 if is_date(&format!("{digits:0<14.14}"), FULL_DATES) => Some(
            "as a date with no separators. Write it in RFC 3339, or give `import` a --time-format such as %Y%m%d%H%M%S",
        ),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_present_day_time_in_another_unit_needs_the_flag() {
        let times = [
            ("1798876800.25", Unit::S, "--time-unit s,"),
            ("1798876800250", Unit::Ms, "--time-unit ms,"),
            ("1798876800250000000", Unit::Ns, "--time-unit ns,"),
        ];
        for (text, unit, flag) in times {
            assert!(TimeUnit::default().micros(text).unwrap_err().contains(flag), "{text}");
            assert_eq!(TimeUnit { time_unit: Some(unit) }.micros(text), Ok(1_798_876_800_250_000));
        }
        for date in ["20270102", "202701020800", "20270102080000", "20270102080000250"] {
            assert!(TimeUnit::default().micros(date).unwrap_err().contains("--time-format"), "{date}");
            assert_eq!(TimeUnit { time_unit: Some(Unit::Us) }.micros(date), Ok(date.parse().unwrap()));
        }
    }

    #[test]
    fn other_numbers_are_microseconds_and_none_is_rounded() {
        for micros in [0, 5, 20_271_399, 1_798_876_800_000_000, u64::MAX] {
            assert_eq!(TimeUnit::default().micros(&micros.to_string()), Ok(micros));
        }
        for text in
            ["1.5", "18446744073709551616", &"9".repeat(50), &format!("1.{}1", "0".repeat(50)), "-1", ""]
        {
            assert!(TimeUnit::default().micros(text).is_err(), "{text}");
        }
    }
}
