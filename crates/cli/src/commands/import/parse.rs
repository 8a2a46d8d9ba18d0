//! Turns JSON lines or CSV into records, each with the number of its line.

use std::collections::VecDeque;
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, iter, thread};

use bytes::Bytes;
use rightlink_wire::Write;

use super::fields::Reading;
use super::text::Text;
use super::{csv_rows, json};
use crate::notation::KeyForm;
use crate::output::one_line;

/// A thread takes some milliseconds for this much text, and far less to start.
const SHARE_BYTES: usize = 1 << 20;
/// The one thread that cuts the text into lines could not feed more.
const MOST_THREADS: usize = 8;

pub const FORMATS: &str = "\
JSON lines, as `scan --json` prints them, or an array of such objects:
  {\"depot\":17,\"micros\":1798761600000000,\"parcel\":\"1Z9\",\"value\":\"belt 4\"}

CSV as `scan --csv` prints it, or with commas, semicolons, tabs or bars. The header is optional, may follow a title, and may give the columns in \
another order. A time is RFC 3339 or microseconds:
  depot,time,parcel,value
  17,2027-01-01T00:00:00Z,1Z9,belt 4
A timed table has series and id in place of depot and parcel. A table of bytes has only key and value, in which a backslash is \
no escape. Begin its file with the header key,value.";

#[derive(Debug, PartialEq, Eq)]
pub struct Line {
    pub number: u64,
    pub key: Bytes,
    pub value: Bytes,
}

#[derive(Debug, PartialEq, Eq)]
pub struct BadLine {
    pub number: u64,
    reason: String,
}

impl fmt::Display for BadLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}: {}", self.number, one_line(&self.reason))
    }
}

pub type Parsed = Result<Line, BadLine>;

/// The records of an input.
pub struct Input<'a> {
    pub lines: Box<dyn Iterator<Item = Parsed> + 'a>,
    /// What its owner should know of how it is read.
    pub remark: Option<String>,
}

impl<'a> Input<'a> {
    pub fn of(lines: impl Iterator<Item = Parsed> + 'a) -> Input<'a> {
        Input { lines: Box::new(lines), remark: None }
    }
}

/// Tells the format by how the input begins.
pub fn read<'a>(input: impl Read + 'a, reading: &'a Reading) -> Input<'a> {
    let mut text = Text::new(input, reading.encoding);
    let head = match text.peek() {
        Ok(head) => head,
        Err(error) => return Input::of([checked(1, Err(format!("cannot be read: {error}")))].into_iter()),
    };
    // A key may begin with a brace, as a GUID does.
    let is_key =
        |rest: &[u8]| reading.form == KeyForm::Bytes && rest.first().is_some_and(u8::is_ascii_alphanumeric);
    match head.trim_ascii_start() {
        [b'[', rest @ ..] if matches!(rest.trim_ascii_start(), [b'{' | b']', ..]) => {
            Input::of(json::objects(text, reading))
        }
        [b'{', b'\r' | b'\n', ..] => Input::of(json::objects(text, reading)),
        [b'{', rest @ ..] if !is_key(rest) => Input::of(json::lines(text, reading)),
        _ => csv_rows::rows(text, reading),
    }
}

/// Numbers a record or its fault, and checks the record against the store's limits.
pub fn checked(number: u64, record: Result<(Bytes, Bytes), String>) -> Parsed {
    let within_limits = |(key, value): (Bytes, Bytes)| {
        Write::validate_record(&key, &value)?;
        Ok(Line { number, key, value })
    };
    record.and_then(within_limits).map_err(|reason| BadLine { number, reason })
}

/// Turns numbered pieces of text into records on several cores, and keeps their order. `read` gives none for an empty piece.
pub fn in_parallel(
    pieces: impl Iterator<Item = (u64, Result<String, String>)>,
    read: impl Fn(&str) -> Result<Option<(Bytes, Bytes)>, String> + Send + Sync + 'static,
) -> impl Iterator<Item = Parsed> {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let (mut pieces, read, mut under_way) = (pieces.fuse(), Arc::new(read), VecDeque::new());
    let next_share = move || {
        while under_way.len() < threads
            && let Some(share) = Share::of(&mut pieces)
        {
            let read = read.clone();
            under_way.push_back(thread::spawn(move || share.parse(&*read)));
        }
        Some(under_way.pop_front()?.join().expect("parsing does not panic"))
    };
    iter::from_fn(next_share).flatten()
}

/// The pieces for one thread. They and their records pass between the threads in one buffer each, since memory that one thread
/// takes and another frees goes through the lock of the heap.
struct Share {
    text: String,
    pieces: Vec<(u64, Result<Range<usize>, String>)>,
}

impl Share {
    /// Takes the next pieces, if there are any.
    fn of(pieces: &mut impl Iterator<Item = (u64, Result<String, String>)>) -> Option<Share> {
        let mut share = Share { text: String::with_capacity(SHARE_BYTES), pieces: Vec::new() };
        while share.text.len() + share.pieces.len() * size_of::<Parsed>() < SHARE_BYTES
            && let Some((number, piece)) = pieces.next()
        {
            let start = share.text.len();
            let place = piece.map(|piece| share.text += &piece).map(|()| start..share.text.len());
            share.pieces.push((number, place));
        }
        (!share.pieces.is_empty()).then_some(share)
    }

    fn parse<R>(self, read: &R) -> impl Iterator<Item = Parsed> + use<R>
    where
        R: Fn(&str) -> Result<Option<(Bytes, Bytes)>, String>,
    {
        let (mut bytes, mut lines) =
            (Vec::with_capacity(self.text.len()), Vec::with_capacity(self.pieces.len()));
        let mut keep = |part: Bytes| {
            bytes.extend_from_slice(&part);
            bytes.len() - part.len()..bytes.len()
        };
        for (number, place) in self.pieces {
            let record = place.and_then(|place| read(&self.text[place])).transpose();
            let line = record.map(|record| checked(number, record));
            lines.extend(line.map(|line| line.map(|line| (number, keep(line.key), keep(line.value)))));
        }
        let bytes = Bytes::from(bytes);
        let line =
            move |(number, key, value)| Line { number, key: bytes.slice(key), value: bytes.slice(value) };
        lines.into_iter().map(move |parsed| parsed.map(&line))
    }
}
