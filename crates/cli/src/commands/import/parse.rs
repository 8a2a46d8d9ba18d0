//! Turns JSON lines or CSV into records, each with the number of its line.

use std::fmt;
use std::io::{self, BufRead, Read};

use bytes::Bytes;
use rightlink_wire::{Op, Write};

use super::csv_rows;
use crate::record::JsonRecord;

pub const FORMATS: &str = "\
JSON lines, as `scan --json` prints them:
  {\"depot\":17,\"micros\":1798761600000000,\"parcel\":\"1Z9\",\"value\":\"belt 4\"}

CSV. The header is optional, and may give the columns in another order. A time is RFC 3339 or microseconds:
  depot,time,parcel,value
  17,2027-01-01T00:00:00Z,1Z9,belt 4";

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// More than the largest record takes when every byte of it is escaped.
pub const MAX_RECORD_TEXT: u64 = 1 << 20;

#[derive(Debug, PartialEq, Eq)]
pub struct Line {
    pub number: u64,
    pub key: Bytes,
    pub value: Bytes,
}

#[derive(Debug, PartialEq, Eq)]
pub struct BadLine {
    number: u64,
    reason: String,
}

impl fmt::Display for BadLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}: {}", self.number, self.reason)
    }
}

pub type Parsed = Result<Line, BadLine>;

/// The input is JSON if it begins with a brace.
pub fn lines<'a>(mut input: impl BufRead + 'a) -> Box<dyn Iterator<Item = Parsed> + 'a> {
    let head = input.fill_buf().unwrap_or_default();
    let text = head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head);
    let (skipped, is_json) = (head.len() - text.len(), text.trim_ascii_start().starts_with(b"{"));
    input.consume(skipped);
    if is_json { Box::new(json_lines(input)) } else { Box::new(csv_rows::rows(input)) }
}

fn json_lines(mut input: impl BufRead) -> impl Iterator<Item = Parsed> {
    let (mut number, mut text, mut is_broken) = (0, Vec::new(), false);
    std::iter::from_fn(move || {
        while !is_broken {
            number += 1;
            text.clear();
            let record = match read_line(&mut input, &mut text) {
                Ok(0) => break,
                Ok(_) if text.trim_ascii().is_empty() => continue,
                Ok(_) => json_record(&text),
                Err(error) => {
                    is_broken = true;
                    Err(format!("cannot be read: {error}"))
                }
            };
            return Some(checked(number, record));
        }
        None
    })
}

fn read_line(input: &mut impl BufRead, text: &mut Vec<u8>) -> io::Result<usize> {
    let length = input.take(MAX_RECORD_TEXT).read_until(b'\n', text)?;
    if length as u64 == MAX_RECORD_TEXT {
        Err(io::Error::other("it is longer than any record"))
    } else {
        Ok(length)
    }
}

fn json_record(text: &[u8]) -> Result<(Bytes, Bytes), String> {
    let record = serde_json::from_slice::<JsonRecord>(text.trim_ascii_end());
    record.map_err(|error| error.to_string().replace("line 1 column", "column"))?.key_and_value()
}

/// Numbers a record or its fault, and checks the record against the store's limits.
pub fn checked(number: u64, record: Result<(Bytes, Bytes), String>) -> Parsed {
    let within_limits = |(key, value): (Bytes, Bytes)| {
        Op::Write { id: None, write: Write::Put { key: key.clone(), value: value.clone() } }.validate()?;
        Ok(Line { number, key, value })
    };
    record.and_then(within_limits).map_err(|reason| BadLine { number, reason })
}

#[cfg(test)]
mod tests {
    use rightlink_client::ScanKey;

    use super::*;

    fn parsed(input: &str) -> Vec<String> {
        let show = |line: Parsed| match line {
            Ok(Line { number, key, value }) => {
                format!("{number} {} {}", ScanKey::show(&key), value.escape_ascii())
            }
            Err(bad) => format!("{} bad", bad.number),
        };
        lines(input.as_bytes()).map(show).collect()
    }

    #[test]
    fn json_lines_are_numbered_counting_the_blank_ones() {
        let good = r#"{"depot":1,"micros":0,"parcel":"p","value":"v"}"#;
        let input = format!("\u{feff}\n{good}\r\n\n{{\"depot\":1}}\nnonsense\n{good}");
        assert_eq!(
            parsed(&input),
            ["2 1/1970-01-01T00:00:00Z/p v", "4 bad", "5 bad", "6 1/1970-01-01T00:00:00Z/p v"]
        );
    }

    #[test]
    fn csv_takes_quotes_either_kind_of_time_and_a_header_in_any_order() {
        assert_eq!(
            parsed("1,0,p,\"a,\nb\"\n2,2027-01-01T08:00:00Z,q,\n3,noon,r,v\n4,0,s\n5,0,,v\n"),
            ["1 1/1970-01-01T00:00:00Z/p a,\\nb", "3 2/2027-01-01T08:00:00Z/q ", "4 bad", "5 bad", "6 bad"]
        );
        assert_eq!(parsed("value,Parcel,note,micros,depot\nv,p,-,0,7\n"), ["2 7/1970-01-01T00:00:00Z/p v"]);
    }

    #[test]
    fn csv_lines_are_numbered_as_an_editor_would() {
        assert_eq!(parsed("depot,time,parcel,value\r\nx\r\n\r\n\r\ny\r\n"), ["2 bad", "5 bad"]);
        assert_eq!(parsed("\nx\n\n\ny"), ["2 bad", "5 bad"]);
    }

    #[test]
    fn a_stray_quote_is_a_bad_line_whatever_follows_it() {
        for later in ["belt", "9\" box", "box 9\"", "\"other", "\"sound\""] {
            for (layout, between) in [("D,0,p,V", 0), ("D,0,p,V", 3), ("D,0,p,V", 200_000), ("V,D,0,p", 0)] {
                let header = layout.replace('V', "value").replace("D,0,p", "depot,time,parcel");
                let values = [&["belt", "\"fragile"][..], &vec!["belt"; between], &[later]].concat();
                let rows = values.iter().map(|value| layout.replace('D', "7").replace('V', value) + "\r\n");
                let outcomes = parsed(&format!("{header}\n{}", rows.collect::<String>()));
                assert_eq!(outcomes[..2], ["2 7/1970-01-01T00:00:00Z/p belt", "3 bad"], "{later} {layout}");
            }
        }
        assert_eq!(parsed("1,0,p,\"last"), ["1 bad"]);
        assert_eq!(parsed("depot,time,parcel,value,\"note\n1,0,p,v,n\n"), ["1 bad"]);
    }

    #[test]
    fn honest_quotes_are_kept() {
        let values = |input| lines(str::as_bytes(input)).map(|line| line.unwrap().value).collect::<Vec<_>>();
        assert_eq!(
            values("1,0,p,9\" box\r1,1,p,\"\"\"a\"\"\"\r1,2,p,\"a,\nb,c\""),
            ["9\" box", "\"a\"", "a,\nb,c"]
        );
        assert_eq!(values("value,depot,time,parcel\n\"a,\nb\",1,0,p\n"), ["a,\nb"]);
    }

    #[test]
    fn records_beyond_the_limits_are_bad_lines() {
        assert_eq!(parsed(&format!("1,0,p,{}", "v".repeat(65_537))), ["1 bad"]);
        assert_eq!(parsed(&format!("1,0,{},v", "p".repeat(1024))), ["1 bad"]);
    }
}
