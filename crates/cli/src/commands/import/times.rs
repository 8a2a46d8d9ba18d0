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
    #[arg(value_parser = parse_zone)]
    time_zone: Option<TimeZone>,
    /// How times are written, as for strptime, such as '%d/%m/%Y %H:%M:%S'
    #[arg(long, value_name = "FORMAT", conflicts_with = "time_unit", value_parser = parse_format)]
    time_format: Option<TimeFormat>,
}

/// Reads an offset or a name from the time zone database. It takes no POSIX rule, by which UTC+1 is an hour behind UTC.
fn parse_zone(zone: &str) -> Result<TimeZone, &'static str> {
    let parsed = if zone.starts_with(['+', '-']) {
        DateTimeParser::new().parse_time_zone(zone)
    } else {
        TimeZone::get(zone)
    };
    parsed.map_err(
        |_| "give a name such as UTC or Europe/Berlin, or an offset such as +01:00 for an hour ahead of UTC",
    )
}

/// Refuses a format of which the parser would ignore a part, such as the first month of `%F %H:%m`.
fn parse_format(format: &str) -> Result<TimeFormat, String> {
    let without_percents = format.replace("%%", " ");
    let mut parts = without_percents.split('%');
    let (mut literals, mut fields) = (parts.next().unwrap_or_default().to_owned(), String::new());
    for part in parts {
        let mut rest = part.trim_start_matches(|c: char| !c.is_ascii_alphabetic()).chars();
        fields += match rest.next() {
            Some('F' | 'D') => "Ymd",
            Some('T') => "HMS",
            Some('r') => "HMSp",
            Some('R') => "HM",
            Some('Y' | 'y' | 'G' | 'g') => "Y",
            Some('m' | 'b' | 'B' | 'h') => "m",
            Some('j' | 'U' | 'V' | 'W') => "md",
            Some('d' | 'e') => "d",
            Some('H' | 'k') => "H",
            Some('I' | 'l') => "HI",
            Some('p' | 'P') => "p",
            Some('M') => "M",
            Some('S') => "S",
            Some('s') => {
                return Err("%s is a count of seconds, which --time-unit reads. The second is %S".into());
            }
            Some('f' | 'N') => "f",
            Some('a' | 'A' | 'u' | 'w' | 'z' | 'Z' | 'Q' | 'n' | 't') | None => "",
            Some(other) => return Err(format!("%{other} cannot be read")),
        };
        literals.extend(["%", rest.as_str()]);
    }
    if let Some(field) = fields.chars().find(|&field| fields.matches(field).count() > 1) {
        return Err(format!("it reads %{field} twice. The month is %m, and the minute is %M"));
    }
    let names_pm = words(&literals.replace('.', "")).any(|word| word.eq_ignore_ascii_case("PM"));
    let ending = words(literals.rsplit('%').next().unwrap_or_default()).collect::<String>().to_lowercase();
    if names_pm
        || ["a", "am", "p", "pm"].contains(&&*ending)
        || (fields.contains('I') && !fields.contains('p'))
    {
        return Err("it does not read the half of the day. AM or PM is %p, and the hour of 24 is %H".into());
    }
    Ok(TimeFormat { text: format.into(), is_utc: names_utc(&literals), offset: literal_offset(&literals) })
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphabetic())
}

/// Whether the text has a word or an offset that stands for UTC, and no other offset.
fn names_utc(text: &str) -> bool {
    let is_utc = |word: &str| ["Z", "UTC", "GMT"].iter().any(|name| word.eq_ignore_ascii_case(name));
    (words(text).any(is_utc) || ["+00", "-00:00", "-0000"].iter().any(|zero| text.contains(zero)))
        && literal_offset(text).is_none()
}

/// Finds an offset other than zero, such as +01:00, -0530 or +1. A `%` stands for each field, and digits that run into one
/// are a part of its number, as in `-20%y`.
fn literal_offset(text: &str) -> Option<Offset> {
    text.match_indices(|c| {
        matches!(c, '+' | '-' | '\u{2010}'..='\u{2015}' | '\u{2212}' | '\u{ff0b}' | '\u{ff0d}')
    })
    .find_map(|(at, sign)| {
        let signed = text[at + sign.len()..].trim_start();
        let rest = signed.trim_start_matches(|c: char| c == ':' || c.is_ascii_digit());
        let digits: String =
            signed.strip_suffix(rest)?.chars().filter(char::is_ascii_digit).take(4).collect();
        let number =
            i32::from(digits.parse::<u16>().ok().filter(|&number| number > 0 && !rest.starts_with('%'))?);
        let minutes = if digits.len() <= 2 { number * 60 } else { number / 100 * 60 + number % 100 };
        Offset::from_seconds(if matches!(sign, "+" | "\u{ff0b}") { 60 } else { -60 } * minutes).ok()
    })
}

#[derive(Clone)]
struct TimeFormat {
    text: String,
    /// One of its literal words names UTC.
    is_utc: bool,
    /// What its literal text seems to give as another offset.
    offset: Option<Offset>,
}

impl TimeFormat {
    /// Whether fields with no separator between them are too short, so that the parser would divide them wrongly.
    fn lacks_digits(&self, text: &str) -> bool {
        let lengths = |text: &str| -> Vec<usize> {
            text.split(|c: char| !c.is_ascii_digit()).map(str::len).filter(|&length| length > 0).collect()
        };
        let Ok(time) = strtime::parse(&self.text, text) else { return false };
        let mut parts = self.text.split('%');
        let mut format = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let stands_apart = part.starts_with('.') || !format.ends_with(char::is_alphanumeric);
            match part.trim_start_matches(|c: char| !c.is_ascii_alphabetic()).strip_prefix(['f', 'N']) {
                // Such a fraction of a second may have any length.
                Some(rest) if stands_apart => {
                    format.extend([time.subsec_nanosecond().map_or("", |_| ".0"), rest])
                }
                _ => format.extend(["%", part]),
            }
        }
        let in_full = time.to_string(format).unwrap_or_default();
        lengths(&in_full).into_iter().zip(lengths(text)).any(|(full, given)| full > 2 && given < full)
    }
}

impl Times {
    /// Reads a time, and returns microseconds since 1970.
    pub fn micros(&self, text: &str) -> Result<u64, String> {
        let (local, zone) = match (&self.time_format, self.unit.imported_micros(text)) {
            (Some(format), _) if format.lacks_digits(text) => {
                return Err(format!(
                    "`{text}` has too few digits for --time-format. Save that column as text, with its leading zeros"
                ));
            }
            (Some(_), _) => self
                .local_time(text)
                .map_err(|error| format!("`{text}` does not fit --time-format: {error}"))?,
            (None, Ok(micros)) => return Ok(micros),
            (None, Err(problem)) if text.parse::<f64>().is_ok() && Pieces::parse(text).is_err() => {
                return Err(problem);
            }
            (None, Err(problem)) => match Pieces::parse(text) {
                Ok(time) if time.offset().is_some() || time.time_zone_annotation().is_some() => {
                    return Err(problem);
                }
                _ => self.local_time(text).map_err(|_| format!("{problem}, or give its --time-format"))?,
            },
        };
        if local.second() == 59 && self.is_leap_second(text) {
            return Err(KeyError::LeapSecond(text.into()).to_string());
        }
        self.place(text, local, zone)
    }

    /// Reads what clocks showed, and the zone if `--time-format` finds one.
    fn local_time(&self, text: &str) -> Result<(DateTime, Option<TimeZone>), jiff::Error> {
        let Some(format) = &self.time_format else {
            let time = Pieces::parse(text)?;
            return Ok((time.date().to_datetime(time.time().unwrap_or(Time::midnight())), None));
        };
        let time = strtime::parse(&format.text, text)?;
        let named = time.iana_time_zone().map(TimeZone::get).transpose()?;
        let literal = format.is_utc.then_some(TimeZone::UTC);
        Ok((time.to_datetime()?, time.offset().map(TimeZone::fixed).or(named).or(literal)))
    }

    /// The parsers read second 60 as 59 and do not say so. This changes each 60 in turn, to see whether it is the second.
    fn is_leap_second(&self, text: &str) -> bool {
        text.match_indices("60").any(|(at, _)| {
            let earlier = format!("{}58{}", &text[..at], &text[at + 2..]);
            self.local_time(&earlier).is_ok_and(|(local, _)| local.second() == 58)
        })
    }

    /// Finds the moment at which clocks showed `local`.
    fn place(&self, text: &str, local: DateTime, zone: Option<TimeZone>) -> Result<u64, String> {
        let zone = zone.or_else(|| self.time_zone.clone()).ok_or_else(|| {
            format!("`{text}` has no time zone. Name it, as in --time-zone UTC or --time-zone Europe/Berlin")
        })?;
        let moment = zone.to_ambiguous_timestamp(local);
        if moment.is_ambiguous() {
            return Err(format!(
                "the time zone skips or repeats `{text}`. Write it with its offset from UTC"
            ));
        }
        let moment = moment.unambiguous().ok();
        if let Some(literal) = self.time_format.as_ref().and_then(|format| format.offset)
            && moment.is_some_and(|moment| zone.to_offset(moment) != literal)
        {
            return Err(format!(
                "`{text}` has the offset {literal}, and its time zone has another. If those digits are no offset, read them as a \
                 field. Otherwise give --time-zone {literal}"
            ));
        }
        let exact = moment.filter(|moment| moment.subsec_nanosecond() % 1000 == 0);
        let micros = exact.and_then(|moment| moment.as_microsecond().try_into().ok());
        micros.ok_or_else(|| KeyError::TimeOutOfRange(text.into()).to_string())
    }
}
