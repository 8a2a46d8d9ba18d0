//! Reads CSV: finds its separator and its header, and makes sure that no stray quote swallows the lines after it.

use std::borrow::Cow;
use std::iter;

use bytes::Bytes;

use super::csv_syntax::{BadQuote, Cell, cells, stays_open};
use super::fields::{Field, Reading, Role};
use super::parse::{Parsed, in_parallel};
use super::text::{MAX_RECORD_TEXT, Text};
use crate::record::{CSV_HEADER, CSV_HEX_PREFIX};

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
const USUAL_COLUMNS: [&str; 4] = ["depot", "time", "parcel", "value"];
/// The header is looked for in this many lines.
const MAX_TITLE_LINES: usize = 100;

/// Turns each row into a record, numbered by the line on which it begins.
pub fn rows(mut text: Text, reading: &Reading) -> impl Iterator<Item = Parsed> {
    let mut head: Vec<_> = text.by_ref().take(MAX_TITLE_LINES).collect();
    let (title_lines, layout) =
        Layout::find(head.iter().map(|(_, line)| line.as_deref().unwrap_or_default()));
    let mut lines = head.split_off(title_lines).into_iter().chain(text);
    let (shared_layout, shared_reading) = (layout.clone(), reading.clone());
    let rows = iter::from_fn(move || {
        let (number, first) = lines.next()?;
        Some((
            number,
            first.and_then(|first| layout.complete(first, lines.by_ref().map(|(_, line)| line), reading)),
        ))
    });
    in_parallel(rows, move |row| shared_layout.read(row, &shared_reading))
}

fn stray_quote(problem: &str) -> String {
    format!(
        r#"a field begins with a quote and {problem}. Write a quote that is part of it twice, as in """fragile""#
    )
}

fn is_blank(cell: &Cell) -> bool {
    cell.text.trim().is_empty()
}

fn is_padded(text: &str) -> bool {
    text.trim().len() < text.len()
}

/// How the rows of one input are written.
#[derive(Clone)]
struct Layout {
    separator: char,
    columns: Vec<(String, Role)>,
    /// The header has blanks around its names, so those around a value are not part of it either.
    is_padded: bool,
}

impl Layout {
    fn new<'a>(separator: char, names: impl Iterator<Item = &'a str> + Clone) -> Layout {
        let is_from_scan = names.clone().eq(CSV_HEADER.split(','));
        let column = |(index, name): (usize, &str)| match (name.trim(), Role::of(name)) {
            ("", _) => (format!("column {}", index + 1), Role::Extra),
            // An empty cell in such a column could not be told from an empty key or value, but for the prefix that `scan` writes.
            (name, Role::Key | Role::KeyHex | Role::ValueHex) if !is_from_scan => (name.into(), Role::Extra),
            (name, role) => (name.into(), role),
        };
        Layout {
            separator,
            is_padded: names.clone().any(is_padded),
            columns: names.enumerate().map(column).collect(),
        }
    }

    /// Goes by the first line that is a header or could be a record, and returns how many lines of title precede it.
    /// Only a header can follow a title, since anything else may be a record with a mistake in it.
    fn find<'a>(lines: impl Iterator<Item = &'a str>) -> (usize, Layout) {
        let usual = |separator| (0, Layout::new(separator, USUAL_COLUMNS.into_iter()));
        for (index, line) in lines.enumerate() {
            let splits = || {
                SEPARATORS.into_iter().filter_map(|separator| Some((separator, cells(line, separator).ok()?)))
            };
            let mut headers =
                splits().map(|(separator, row)| Layout::new(separator, row.iter().map(|cell| &*cell.text)));
            if let Some(layout) = headers.find(Layout::names_a_key) {
                return (index, layout);
            }
            let wide = splits().filter(|(_, row)| row.iter().filter(|cell| !is_blank(cell)).count() >= 3);
            let depot_in = |row: &[Cell]| row.iter().position(|cell| cell.text.trim().parse::<u32>().is_ok());
            if let Some((_, separator)) =
                wide.filter_map(|(separator, row)| Some((depot_in(&row)?, separator))).min()
            {
                return usual(separator);
            }
        }
        usual(',')
    }

    fn names_a_key(&self) -> bool {
        let has = |role| self.columns.iter().any(|column| column.1 == role);
        has(Role::Depot) && has(Role::Parcel) && (has(Role::Time) || has(Role::Micros))
    }

    /// Returns the row that begins with the line `text`, and takes its further lines from `more`.
    fn complete(
        &self,
        mut text: String,
        more: impl Iterator<Item = Result<String, String>>,
        reading: &Reading,
    ) -> Result<String, String> {
        if text.contains('"') && matches!(cells(&text, self.separator), Err(BadQuote::Open)) {
            for line in more {
                let line = line?;
                text += &line;
                if text.len() > MAX_RECORD_TEXT || !stays_open(&line, self.separator) {
                    break;
                }
            }
            self.check_nothing_is_swallowed(&text, reading)?;
        }
        Ok(text)
    }

    /// Reads a row. An empty one has no record, and nor has the header, wherever it is repeated.
    fn read(&self, text: &str, reading: &Reading) -> Result<Option<(Bytes, Bytes)>, String> {
        let row = cells(text, self.separator).map_err(|_| stray_quote("does not end with one"))?;
        let roles = row.iter().map(|cell| Role::of(&cell.text)).chain(iter::repeat(Role::Extra));
        let is_header =
            iter::zip(&self.columns, roles).all(|(column, role)| [Role::Extra, role].contains(&column.1));
        if is_header || row.iter().all(is_blank) { Ok(None) } else { self.record(&row, reading).map(Some) }
    }

    fn record(&self, row: &[Cell], reading: &Reading) -> Result<(Bytes, Bytes), String> {
        let (width, found) = (self.columns.len(), row.len());
        if !row.get(width..).is_some_and(|surplus| surplus.iter().all(is_blank)) {
            let names: Vec<_> = self.columns.iter().map(|(name, _)| name.as_str()).collect();
            return Err(format!(
                "expected {width} fields ({}), and found {found}. Quote a field that has `{}` in it, and name any \
                 further columns in a header",
                names.join(", "),
                self.separator.escape_default()
            ));
        }
        let cells = || iter::zip(&self.columns, row);
        let pads_values = self.is_padded
            || cells().any(|((_, role), cell)| {
                matches!(role, Role::Depot | Role::Time | Role::Micros) && is_padded(&cell.text)
            });
        let is_hex = |role: &Role| matches!(role, Role::KeyHex | Role::ValueHex);
        let has = |wanted: Role| cells().any(|((_, role), cell)| *role == wanted && !cell.text.is_empty());
        if (has(Role::KeyHex) && has(Role::Parcel)) || (has(Role::ValueHex) && has(Role::Value)) {
            return Err("give a parcel or a value either as text or in hexadecimal, but not both".into());
        }
        let fields: Vec<_> = cells()
            .filter(|((_, role), cell)| !(is_hex(role) && cell.text.is_empty()))
            .map(|((name, role), cell)| {
                let is_trimmed = !cell.is_quoted && (pads_values || *role == Role::Parcel);
                let text = if is_trimmed { cell.text.trim() } else { &cell.text };
                let text = text.strip_prefix(CSV_HEX_PREFIX).filter(|_| is_hex(role)).unwrap_or(text);
                Field { name, role: *role, text: text.into(), json: None }
            })
            .collect();
        reading.record(&fields)
    }

    /// Two stray quotes can pair up into a field of many lines, which is valid CSV. Such a row is refused if several
    /// of its lines are records by themselves. A value that really looks like that can be imported as JSON.
    fn check_nothing_is_swallowed(&self, row: &str, reading: &Reading) -> Result<(), String> {
        let is_record = |line: &&str| {
            let unquoted =
                line.split(self.separator).map(|text| Cell { text: Cow::Borrowed(text), is_quoted: false });
            let mut readings = cells(line, self.separator).into_iter().chain([unquoted.collect()]);
            readings.any(|row| self.record(&row, reading).is_ok())
        };
        // One line of an honest row has its key, and can read as a record by itself.
        match row.split(['\r', '\n']).filter(is_record).nth(1) {
            Some(_) => Err(stray_quote("takes in lines that are records themselves")),
            None => Ok(()),
        }
    }
}
