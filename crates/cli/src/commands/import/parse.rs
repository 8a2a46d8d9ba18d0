//! Turns JSON lines or CSV into records, each with the number of its line.

use std::fmt;
use std::io::{self, BufRead, Read};

use bytes::Bytes;
use csv::ByteRecord;
use rightlink_client::ScanKey;
use rightlink_wire::{Op, Write};

use crate::record::JsonRecord;

pub const FORMATS: &str = "\
JSON lines, as `scan --json` prints them:
  {\"depot\":17,\"micros\":1798761600000000,\"parcel\":\"1Z9\",\"value\":\"belt 4\"}

CSV. The header is optional, and may give the columns in another order. A time is RFC 3339 or microseconds:
  depot,time,parcel,value
  17,2027-01-01T00:00:00Z,1Z9,belt 4";

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// More than the largest record takes when every byte of it is escaped.
const MAX_JSON_LINE: u64 = 1 << 20;
const COLUMN_NAMES: [&[&str]; 4] = [&["depot"], &["micros", "time", "timestamp"], &["parcel"], &["value"]];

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
    if is_json { Box::new(json_lines(input)) } else { Box::new(csv_lines(input)) }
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
    let length = input.take(MAX_JSON_LINE).read_until(b'\n', text)?;
    if length as u64 == MAX_JSON_LINE {
        Err(io::Error::other("it is longer than any record"))
    } else {
        Ok(length)
    }
}

fn json_record(text: &[u8]) -> Result<(Bytes, Bytes), String> {
    let record = serde_json::from_slice::<JsonRecord>(text.trim_ascii_end());
    record.map_err(|error| error.to_string().replace("line 1 column", "column"))?.key_and_value()
}

fn csv_lines(input: impl BufRead) -> impl Iterator<Item = Parsed> {
    let input = LineByLine { input, begun: 0, is_mid_line: false };
    let mut reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(input);
    let (mut row, mut layout) = (ByteRecord::new(), None);
    std::iter::from_fn(move || {
        loop {
            match reader.read_byte_record(&mut row) {
                Ok(true) => {}
                Ok(false) => return None,
                Err(e) => {
                    return Some(checked(reader.get_ref().begun + 1, Err(format!("cannot be read: {e}"))));
                }
            }
            if layout.is_none()
                && let Some(columns) = header(&row)
            {
                layout = Some((columns, row.len()));
                continue;
            }
            let (columns, width) = *layout.get_or_insert(([0, 1, 2, 3], 4));
            let breaks = row.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
            let number = reader.get_ref().begun.saturating_sub(breaks).max(1);
            return Some(checked(number, csv_record(&row, columns, width)));
        }
    })
}

/// Never hands over more than one line, so it knows on which one a row ended. The CSV reader's own count is
/// off after a blank line or a CRLF.
struct LineByLine<R> {
    input: R,
    begun: u64,
    is_mid_line: bool,
}

impl<R: BufRead> Read for LineByLine<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let mut line =
            self.input.fill_buf()?.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
        let length = line.read(out)?;
        self.input.consume(length);
        if let Some(&last) = out[..length].last() {
            self.begun += u64::from(!self.is_mid_line);
            self.is_mid_line = last != b'\n';
        }
        Ok(length)
    }
}

fn header(row: &ByteRecord) -> Option<[usize; 4]> {
    let is_one_of = |field: &[u8], names: &[&str]| {
        names.iter().any(|name| field.trim_ascii().eq_ignore_ascii_case(name.as_bytes()))
    };
    let [depot, time, parcel, value] = COLUMN_NAMES.map(|names| row.iter().position(|f| is_one_of(f, names)));
    Some([depot?, time?, parcel?, value?])
}

fn csv_record(row: &ByteRecord, columns: [usize; 4], width: usize) -> Result<(Bytes, Bytes), String> {
    if row.len() != width {
        return Err(format!("expected {width} fields (depot, time, parcel, value), and found {}", row.len()));
    }
    let [depot, time, parcel, value] = columns.map(|column| &row[column]);
    let [depot, time] = [depot, time].map(|field| String::from_utf8_lossy(field.trim_ascii()));
    let depot = depot.parse().map_err(|_| rightlink_client::KeyError::Depot(depot.into()).to_string())?;
    let micros = ScanKey::parse_time(&time).map_err(|error| error.to_string())?;
    if parcel.is_empty() {
        return Err("the parcel is empty".into());
    }
    Ok((ScanKey::new(depot, micros, parcel.to_vec()).encode(), value.to_vec().into()))
}

fn checked(number: u64, record: Result<(Bytes, Bytes), String>) -> Parsed {
    let within_limits = |(key, value): (Bytes, Bytes)| {
        Op::Write { id: None, write: Write::Put { key: key.clone(), value: value.clone() } }.validate()?;
        Ok(Line { number, key, value })
    };
    record.and_then(within_limits).map_err(|reason| BadLine { number, reason })
}

#[cfg(test)]
mod tests {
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
    fn records_beyond_the_limits_are_bad_lines() {
        assert_eq!(parsed(&format!("1,0,p,{}", "v".repeat(65_537))), ["1 bad"]);
        assert_eq!(parsed(&format!("1,0,{},v", "p".repeat(1024))), ["1 bad"]);
    }
}
