//! A record as a line of JSON or CSV, which `scan` writes and `import` reads.
//!
//! Both hold only text and the store holds any bytes. Where the usual fields cannot be exact, `key_hex` or `value_hex` is
//! given, so that a scan can always be imported again without loss. No line has anything that a terminal would obey.

use std::fmt::Write;

use jiff::Timestamp;
use jiff::fmt::temporal::DateTimePrinter;
use rightlink_client::{Revision, ScanKey};
use rightlink_wire::scan_fields;

use crate::notation::{KeyForm, Notation};
use crate::spreadsheet::{has_formula, is_rounded_number, may_change};
use crate::time_unit;

/// It tells bytes that are empty from a cell that is, and keeps other programs from taking the digits for a number.
pub const CSV_HEX_PREFIX: &str = r"\x";
/// It takes the place of [`CSV_HEX_PREFIX`] where the row has the same bytes as text, so an empty cell there has been emptied.
pub const CSV_REPEATED_HEX_PREFIX: &str = r"\X";

pub fn csv_header(form: KeyForm) -> String {
    let [depot, parcel] = form.field_names();
    let key = if form == KeyForm::Bytes { "key".into() } else { format!("{depot},time,{parcel}") };
    key + ",value,key_hex,value_hex"
}

/// Appends a line of JSON. With `hex`, both `key_hex` and `value_hex` are always given.
pub fn write_json(
    out: &mut String,
    key: &[u8],
    value: &[u8],
    revision: Option<Revision>,
    notation: Notation,
) {
    let Notation { hex, form } = notation;
    let is_key_exact = match (form, scan_fields(key)) {
        (KeyForm::Bytes, _) => {
            *out += r#"{"key":"#;
            push_json_text(out, key)
        }
        (KeyForm::Scans, Some((depot, micros, parcel))) => {
            _ = write!(out, r#"{{"depot":{depot},"micros":{micros},"parcel":"#);
            push_json_text(out, parcel) && !time_unit::is_ambiguous(micros)
        }
        (KeyForm::Timed, Some((series, micros, id))) => {
            _ = write!(out, r#"{{"series":{series},"micros":{micros},"id":"#);
            push_json_text(out, id) && !time_unit::is_ambiguous(micros)
        }
        (_, None) => {
            let [depot, parcel] = form.field_names();
            _ = write!(out, r#"{{"{depot}":null,"micros":null,"{parcel}":null,"key":"#);
            push_json_text(out, ScanKey::show_key(key).as_bytes());
            false
        }
    };
    *out += r#","value":"#;
    let is_value_exact = push_json_text(out, value);
    for (name, bytes, is_exact) in
        [(r#","key_hex":""#, key, is_key_exact), (r#","value_hex":""#, value, is_value_exact)]
    {
        if hex || !is_exact {
            *out += name;
            push_hex(out, bytes);
            out.push('"');
        }
    }
    // It is text, since many readers of JSON would round so large a number.
    revision.iter().for_each(|revision| _ = write!(out, r#","revision":"{revision}""#));
    *out += "}\n";
}

/// Appends a JSON string, with U+FFFD for what is not UTF-8, and says whether it is exact.
///
/// `serde_json` would leave DEL and the C1 controls as they are, and would need a copy of text that is not exact.
fn push_json_text(out: &mut String, bytes: &[u8]) -> bool {
    let mut is_exact = true;
    out.push('"');
    for chunk in bytes.utf8_chunks() {
        let (text, mut copied) = (chunk.valid(), 0);
        for (at, c) in text.char_indices().filter(|&(_, c)| c == '"' || c == '\\' || c.is_control()) {
            *out += &text[std::mem::replace(&mut copied, at + c.len_utf8())..at];
            match c {
                '"' => *out += r#"\""#,
                '\\' => *out += r"\\",
                '\n' => *out += r"\n",
                '\r' => *out += r"\r",
                '\t' => *out += r"\t",
                _ => {
                    *out += r"\u00";
                    push_hex(out, &[c as u8]);
                }
            }
        }
        *out += &text[copied..];
        if !chunk.invalid().is_empty() {
            out.push(char::REPLACEMENT_CHARACTER);
            is_exact = false;
        }
    }
    out.push('"');
    is_exact
}

/// Appends a row of CSV under [`CSV_HEADER`]. A parcel or a value is given as text or in hexadecimal. If a spreadsheet
/// may change the text, it is given in both ways, so that `import` notices.
pub fn write_csv(out: &mut String, key: &[u8], value: &[u8], Notation { hex, form }: Notation) {
    const TIMES: DateTimePrinter = DateTimePrinter::new().precision(Some(6));
    let is_timed = form != KeyForm::Bytes;
    let scan = scan_fields(key).filter(|_| is_timed);
    if let Some((depot, micros, _)) = scan {
        _ = write!(out, "{depot},");
        let time = Timestamp::from_microsecond(micros as i64).expect("a scan's time can be written");
        TIMES.print_timestamp(&time, &mut *out).expect("a string takes any text");
    } else if is_timed {
        out.push(',');
    }
    let parcel =
        if is_timed { scan.map(|(.., parcel)| parcel) } else { Some(key).filter(|key| !key.is_empty()) }
            .and_then(csv_text)
            .filter(|parcel| !hex && !parcel.contains('\n') && !is_rounded_number(parcel))
            // At the start of a row it would pass for a byte order mark.
            .filter(|key| is_timed || !key.starts_with('\u{feff}'));
    let text = csv_text(value).filter(|_| !hex);
    for (cell, is_first) in [(parcel, !is_timed), (text, false)] {
        out.extend((!is_first).then_some(','));
        push_csv_cell(out, cell.unwrap_or_default());
    }
    for (bytes, as_text) in [(key, parcel), (value, text)] {
        out.push(',');
        if as_text.is_none_or(may_change) {
            *out += if as_text.is_some() { CSV_REPEATED_HEX_PREFIX } else { CSV_HEX_PREFIX };
            push_hex(out, bytes);
        }
    }
    out.push('\n');
}

/// Returns the bytes as text, if a cell can hold them. `import` refuses a cell whose further lines could be rows themselves.
fn csv_text(bytes: &[u8]) -> Option<&str> {
    let text = str::from_utf8(bytes).ok()?;
    let is_printable = !text.contains(|c: char| c.is_control() && c != '\n' && c != '\t');
    let has_rows = text.split('\n').skip(1).any(|line| line.matches(',').count() >= 3);
    (is_printable && !has_rows && !has_formula(text)).then_some(text)
}

fn push_csv_cell(out: &mut String, text: &str) {
    if text.bytes().any(|byte| matches!(byte, b',' | b'"' | b'\n')) || text.trim().len() < text.len() {
        _ = write!(out, "\"{}\"", text.replace('"', "\"\""));
    } else {
        *out += text;
    }
}

fn push_hex(out: &mut String, bytes: &[u8]) {
    for chunk in bytes.chunks(128) {
        let digits = &mut [0; 256][..2 * chunk.len()];
        hex::encode_to_slice(chunk, digits).expect("there are two digits for each byte");
        *out += str::from_utf8(digits).expect("digits are text");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(key: &[u8], value: &[u8]) -> String {
        let mut out = String::new();
        write_json(&mut out, key, value, None, Notation::default());
        write_csv(&mut out, key, value, Notation::default());
        out
    }

    #[test]
    fn an_ordinary_record_has_exactly_the_four_fields() {
        let key = ScanKey::new(17, 1_798_761_600_000_000, "1Z9").encode();
        let json = r#"{"depot":17,"micros":1798761600000000,"parcel":"1Z9","value":"v"}"#;
        assert_eq!(lines(&key, b"v"), format!("{json}\n17,2027-01-01T00:00:00.000000Z,1Z9,v,,\n"));
    }

    #[test]
    fn no_line_has_anything_that_a_terminal_would_obey() {
        let text: String = (0..=255u8).map(char::from).collect();
        let lines = lines(&ScanKey::new(1, 1, text.clone()).encode(), text.as_bytes());
        assert_eq!(lines.matches(char::is_control).collect::<String>(), "\n\n");
        let json: serde_json::Value = serde_json::from_str(lines.lines().next().unwrap()).unwrap();
        assert_eq!([&json["parcel"], &json["value"]], [&text; 2]);
    }
}
