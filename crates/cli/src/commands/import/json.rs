//! Reads JSON: an object on each line, or objects that are laid out freely, as in an array.

use std::borrow::Cow;
use std::io::{self, Read};
use std::{fmt, iter};

use bytes::Bytes;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::fields::{Field, Reading, Role, hex_digits};
use super::parse::{Parsed, checked, in_parallel};
use super::text::{MAX_RECORD_TEXT, Text};
use crate::record::CSV_REPEATED_HEX_PREFIX;

/// Turns each line into a record.
pub fn lines(text: Text, reading: &Reading) -> impl Iterator<Item = Parsed> {
    let reading = reading.clone();
    in_parallel(text, move |line| (!line.trim().is_empty()).then(|| record(line, &reading)).transpose())
}

/// Turns each object into a record, numbered by the line on which it begins. A fault in the syntax ends them.
pub fn objects(mut text: Text, reading: &Reading) -> impl Iterator<Item = Parsed> {
    let (mut number, mut is_in_array, mut is_broken) = (1, false, false);
    iter::from_fn(move || {
        let mut last = 0;
        while !is_broken {
            let input = text.unsplit();
            let problem = match input.fill_buf().map(|bytes| bytes.first().copied()) {
                Ok(Some(b'{')) => {
                    let mut object = Tee { input: input.take(MAX_RECORD_TEXT as u64), seen: Vec::new() };
                    match IgnoredAny::deserialize(&mut serde_json::Deserializer::from_reader(&mut object)) {
                        Ok(_) => {
                            let (first, seen) = (number, object.seen);
                            number += seen.windows(2).filter(|pair| begins_line_end(pair[0], pair[1])).count()
                                as u64;
                            return Some(checked(
                                first,
                                text.decoded(seen).and_then(|text| record(&text, reading)),
                            ));
                        }
                        Err(error) => format!("in the object that begins here, {error}"),
                    }
                }
                Ok(Some(byte)) if byte.is_ascii_whitespace() || b"[,]".contains(&byte) => {
                    is_in_array = byte == b'[' || (is_in_array && byte != b']');
                    number += u64::from(begins_line_end(last, byte));
                    last = byte;
                    input.consume(1);
                    continue;
                }
                Ok(Some(_)) => "expected a JSON object".into(),
                Ok(None) if is_in_array => "the input ends before its array does".into(),
                Ok(None) => break,
                Err(error) => format!("cannot be read: {error}"),
            };
            is_broken = true;
            return Some(checked(number, Err(problem)));
        }
        None
    })
}

fn begins_line_end(before: u8, byte: u8) -> bool {
    byte == b'\r' || (byte == b'\n' && before != b'\r')
}

/// Keeps what is read through it.
struct Tee<R> {
    input: R,
    seen: Vec<u8>,
}

impl<R: Read> Read for Tee<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.input.read(out).inspect(|&length| self.seen.extend(&out[..length]))
    }
}

fn record(object: &str, reading: &Reading) -> Result<(Bytes, Bytes), String> {
    let describe = |error: serde_json::Error| error.to_string().replace("line 1 column", "column");
    let object = object.trim_start_matches('\u{feff}').trim_end();
    let Members(members) = serde_json::from_str(object).map_err(describe)?;
    let mut fields = Vec::with_capacity(members.len());
    for (JsonString(name), json) in &members {
        let text: Cow<str> = match json.get().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(inside) if memchr::memchr(b'\\', inside.as_bytes()).is_some() => {
                serde_json::from_str(json.get()).map_err(describe)?
            }
            inside => inside.unwrap_or(json.get()).into(),
        };
        // Another program may have made JSON of an export's CSV.
        let role = Role::of(name, reading.form);
        let digits = matches!(role, Role::KeyHex | Role::ValueHex)
            .then(|| hex_digits(&text))
            .flatten()
            .map(String::from);
        let repeats_text = digits.is_some() && text.starts_with(CSV_REPEATED_HEX_PREFIX);
        fields.push(Field {
            name,
            role,
            text: digits.map_or(text, Cow::Owned),
            json: Some(json.get()),
            repeats_text,
        });
    }
    reading.record(&fields)
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

/// All the members of an object as they were written. A map would lose the first of two with one name.
struct Members<'a>(Vec<(JsonString<'a>, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Members(Vec::with_capacity(8)))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
