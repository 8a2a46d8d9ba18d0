//! Reads CSV, and makes sure that no stray quote swallows the lines after it.
//!
//! The `csv` crate accepts any input: to it, a quote that is never closed only makes a long field. So the text of
//! each row is kept, and its quoting is checked here.

use std::io::{self, BufRead, Read};

use bytes::Bytes;
use csv::ByteRecord;
use rightlink_client::{KeyError, ScanKey};

use super::parse::{MAX_RECORD_TEXT, Parsed, checked};

const COLUMN_NAMES: [&[&str]; 4] = [&["depot"], &["micros", "time", "timestamp"], &["parcel"], &["value"]];

/// Turns each row into a record, numbered by the line on which it begins.
pub fn rows(input: impl BufRead) -> impl Iterator<Item = Parsed> {
    let mut reader = csv_reader(RowText { input, text: Vec::new(), lines_before: 0 });
    let (mut row, mut layout, mut is_broken) = (ByteRecord::new(), None, false);
    std::iter::from_fn(move || {
        while !is_broken {
            reader.get_mut().begin_row();
            let outcome = reader.read_byte_record(&mut row);
            let (number, text) = reader.get_ref().row();
            match outcome {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => {
                    is_broken = true;
                    return Some(checked(number, Err(format!("cannot be read: {error}"))));
                }
            }
            let header = if layout.is_none() { Layout::of_header(&row) } else { None };
            let layout = layout.get_or_insert(header.unwrap_or(Layout::USUAL));
            match check_quotes(text).and_then(|()| layout.check_nothing_is_swallowed(text)) {
                Ok(()) if header.is_some() => {}
                quoting => return Some(checked(number, quoting.and_then(|()| layout.record(&row)))),
            }
        }
        None
    })
}

fn csv_reader<R: Read>(input: R) -> csv::Reader<R> {
    csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(input)
}

fn is_line_end(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

/// Hands over one line at a time, so that what it has handed over is the text of the current row and no more.
struct RowText<R> {
    input: R,
    text: Vec<u8>,
    /// The lines that ended before `text`. The CSV reader's own count is off after a blank line or a CRLF.
    lines_before: u64,
}

impl<R> RowText<R> {
    fn begin_row(&mut self) {
        self.lines_before += count_lines(&self.text);
        self.text.clear();
    }

    /// The number of the row's first line, and its text without the blank lines before it.
    fn row(&self) -> (u64, &[u8]) {
        let (blank, text) = self.text.split_at(self.text.iter().take_while(|byte| is_line_end(byte)).count());
        (self.lines_before + count_lines(blank) + 1, text)
    }
}

fn count_lines(text: &[u8]) -> u64 {
    text.iter().filter(|&&byte| byte == b'\n').count() as u64
}

impl<R: BufRead> Read for RowText<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.text.len() as u64 > MAX_RECORD_TEXT {
            return Err(io::Error::other("it is longer than any record. Is a quote left open?"));
        }
        let length =
            self.input.fill_buf()?.split_inclusive(is_line_end).next().unwrap_or_default().read(out)?;
        self.input.consume(length);
        self.text.extend(&out[..length]);
        Ok(length)
    }
}

/// A field that begins with a quote must end with one. Elsewhere a quote is an ordinary character, as in `9" box`.
fn check_quotes(row: &[u8]) -> Result<(), String> {
    enum Place {
        FieldStart,
        Unquoted,
        Quoted,
        AfterQuote,
    }
    let mut place = Place::FieldStart;
    for byte in row {
        place = match (place, byte) {
            (Place::Quoted, b'"') => Place::AfterQuote,
            (Place::Quoted, _) | (Place::FieldStart | Place::AfterQuote, b'"') => Place::Quoted,
            (_, b',' | b'\r' | b'\n') => Place::FieldStart,
            (Place::AfterQuote, _) => return Err(stray_quote("does not end with one")),
            _ => Place::Unquoted,
        }
    }
    if matches!(place, Place::Quoted) { Err(stray_quote("does not end with one")) } else { Ok(()) }
}

fn stray_quote(problem: &str) -> String {
    format!(
        r#"a field begins with a quote and {problem}. Write a quote that is part of it twice, as in """fragile""#
    )
}

/// Which fields hold the depot, the time, the parcel and the value, and how many a row has.
#[derive(Clone, Copy)]
struct Layout {
    columns: [usize; 4],
    width: usize,
}

impl Layout {
    const USUAL: Layout = Layout { columns: [0, 1, 2, 3], width: 4 };

    fn of_header(row: &ByteRecord) -> Option<Layout> {
        let is_one_of = |field: &[u8], names: &[&str]| {
            names.iter().any(|name| field.trim_ascii().eq_ignore_ascii_case(name.as_bytes()))
        };
        let [depot, time, parcel, value] =
            COLUMN_NAMES.map(|names| row.iter().position(|f| is_one_of(f, names)));
        Some(Layout { columns: [depot?, time?, parcel?, value?], width: row.len() })
    }

    fn record(&self, row: &ByteRecord) -> Result<(Bytes, Bytes), String> {
        if row.len() != self.width {
            let (width, found) = (self.width, row.len());
            return Err(format!("expected {width} fields (depot, time, parcel, value), and found {found}"));
        }
        let [depot, time, parcel, value] = self.columns.map(|column| &row[column]);
        let [depot, time] = [depot, time].map(|field| String::from_utf8_lossy(field.trim_ascii()));
        let depot = depot.parse().map_err(|_| KeyError::Depot(depot.into()).to_string())?;
        let micros = ScanKey::parse_time(&time).map_err(|error| error.to_string())?;
        if parcel.is_empty() {
            return Err("the parcel is empty".into());
        }
        Ok((ScanKey::new(depot, micros, parcel.to_vec()).encode(), value.to_vec().into()))
    }

    /// Two stray quotes can pair up into a field of many lines, which is valid CSV. Such a row is refused if several
    /// of its lines are records by themselves. A value that really looks like that can be imported as JSON.
    fn check_nothing_is_swallowed(&self, row: &[u8]) -> Result<(), String> {
        let is_record = |line: &[u8]| {
            let as_written = csv_reader(line).into_byte_records().flatten();
            let without_quoting = line.split(|&byte| byte == b',').collect();
            as_written.chain([without_quoting]).any(|fields| self.record(&fields).is_ok())
        };
        let lines = || row.split(is_line_end).filter(|line| line.contains(&b','));
        // One line of an honest row has its key, and can read as a record by itself.
        match lines().nth(1).is_some() && lines().filter(|line| is_record(line)).count() > 1 {
            true => Err(stray_quote("takes in lines that are records themselves")),
            false => Ok(()),
        }
    }
}
