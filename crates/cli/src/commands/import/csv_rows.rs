//! Reads CSV: finds its separator and its header, and makes sure that no stray quote swallows the lines after it.

use std::borrow::Cow;
use std::iter;

use bytes::Bytes;

use super::csv_syntax::{BadQuote, Cell, cells, stays_open};
use super::fields::{Field, Reading, Role};
use super::parse::{Parsed, in_parallel};
use super::text::{MAX_RECORD_TEXT, Text};
use crate::notation::KeyForm;
use crate::record::{CSV_HEX_PREFIX, CSV_REPEATED_HEX_PREFIX};
use crate::spreadsheet::is_rounded_number;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
const USUAL_COLUMNS: [&str; 4] = ["depot", "time", "parcel", "value"];
/// The header is looked for in this many lines.
const MAX_TITLE_LINES: usize = 100;

/// Returns how many lines are a title, and each row as a record, numbered by the line on which it begins.
pub fn rows(mut text: Text, reading: &Reading) -> (usize, impl Iterator<Item = Parsed>) {
    let mut head: Vec<_> = text.by_ref().take(MAX_TITLE_LINES).collect();
    let (title_lines, layout) =
        Layout::find(head.iter().map(|(_, line)| line.as_deref().unwrap_or_default()), reading.form);
    let body = head.split_off(title_lines);
    // A line that could not be read may be a record.
    let mut lines = head.into_iter().filter(|(_, line)| line.is_err()).chain(body).chain(text);
    let (shared_layout, shared_reading) = (layout.clone(), reading.clone());
    let rows = iter::from_fn(move || {
        let (number, first) = lines.next()?;
        Some((
            number,
            first.and_then(|first| layout.complete(first, lines.by_ref().map(|(_, line)| line), reading)),
        ))
    });
    (title_lines, in_parallel(rows, move |row| shared_layout.read(row, &shared_reading)))
}

/// Returns a column's role. An empty cell under `key` could not be told from a scan's, so only a table of bytes has such a column.
fn role_of_column(name: &str, form: KeyForm) -> Role {
    Some(Role::of(name, form))
        .filter(|&role| role != Role::Key || form == KeyForm::Bytes)
        .unwrap_or(Role::Extra)
}

/// Returns which cell of the line has a depot or exported bytes, if the line could begin a record. Its quotes need not pair up.
fn sign_of_a_record(line: &str, separator: char) -> Option<usize> {
    let row: Vec<Cow<str>> = match cells(line, separator) {
        Ok(row) => row.into_iter().map(|cell| cell.text).collect(),
        Err(_) => line.split(separator).map(|text| text.replace('"', "").into()).collect(),
    };
    let texts = || row.iter().map(|text| text.trim());
    let is_wide = texts().filter(|text| !text.is_empty()).count() >= 3;
    texts().position(|text| (is_wide && text.parse::<u32>().is_ok()) || hex_digits(text).is_some())
}

fn hex_digits(text: &str) -> Option<&str> {
    text.strip_prefix(CSV_HEX_PREFIX).or_else(|| text.strip_prefix(CSV_REPEATED_HEX_PREFIX))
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
    fn new<'a>(separator: char, names: impl Iterator<Item = &'a str> + Clone, form: KeyForm) -> Layout {
        let column = |(index, name): (usize, &str)| match (name.trim(), role_of_column(name, form)) {
            ("", _) => (format!("column {}", index + 1), Role::Extra),
            (name, role) => (name.into(), role),
        };
        Layout {
            separator,
            is_padded: names.clone().any(|name| is_padded(name) && role_of_column(name, form) != Role::Extra),
            columns: names.enumerate().map(column).collect(),
        }
    }

    /// Goes by the first line that is a header or could be a record, and returns how many lines of title precede it.
    /// Only a header can follow a title, since anything else may be a record with a mistake in it.
    fn find<'a>(lines: impl Iterator<Item = &'a str>, form: KeyForm) -> (usize, Layout) {
        let columns: &[&str] = if form == KeyForm::Bytes { &["key", "value"] } else { &USUAL_COLUMNS };
        let usual = |separator| (0, Layout::new(separator, columns.iter().copied(), form));
        for (index, line) in lines.enumerate() {
            let mut headers = SEPARATORS.into_iter().filter_map(|separator| {
                Some(Layout::new(
                    separator,
                    cells(line, separator).ok()?.iter().map(|cell| &*cell.text),
                    form,
                ))
            });
            if let Some(layout) = headers.find(Layout::names_a_key) {
                return (index, layout);
            }
            // Any line may be a record there, so none is a title.
            if form == KeyForm::Bytes && !line.trim().is_empty() {
                return usual(
                    SEPARATORS.into_iter().find(|&separator| line.contains(separator)).unwrap_or(','),
                );
            }
            let signs = SEPARATORS
                .into_iter()
                .filter_map(|separator| Some((sign_of_a_record(line, separator)?, separator)));
            if let Some((_, separator)) = signs.min() {
                return usual(separator);
            }
        }
        usual(',')
    }

    fn names_a_key(&self) -> bool {
        let has = |role| self.columns.iter().any(|column| column.1 == role);
        has(Role::Key) || has(Role::Depot) && has(Role::Parcel) && (has(Role::Time) || has(Role::Micros))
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
        let roles =
            row.iter().map(|cell| role_of_column(&cell.text, reading.form)).chain(iter::repeat(Role::Extra));
        let is_header = iter::zip(&self.columns, roles).all(|(column, role)| column.1 == role);
        let is_renamed = |((name, role), cell): &(&(String, Role), &Cell)| {
            *role == Role::Extra && !is_blank(cell) && name != cell.text.trim()
        };
        if is_header
            && reading.keeps_extra_fields()
            && let Some(((name, _), cell)) = iter::zip(&self.columns, &row).find(is_renamed)
        {
            return Err(format!(
                "this header has `{}` where the first has `{name}`. Import the files one at a time",
                cell.text
            ));
        }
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
        let fields: Vec<_> = cells()
            .filter(|((_, role), cell)| !(is_hex(role) && is_blank(cell)))
            .map(|((name, role), cell)| {
                let is_trimmed = is_hex(role) || (!cell.is_quoted && (pads_values || *role == Role::Parcel));
                let text = if is_trimmed { cell.text.trim() } else { &cell.text };
                let repeats_text = is_hex(role) && text.starts_with(CSV_REPEATED_HEX_PREFIX);
                let text = hex_digits(text).filter(|_| is_hex(role)).unwrap_or(text);
                Field { name, role: *role, text: text.into(), json: None, repeats_text }
            })
            .collect();
        if let Some(Field { text, .. }) =
            fields.iter().find(|field| field.role == Role::Parcel && is_rounded_number(&field.text))
        {
            return Err(format!(
                "the parcel `{text}` is a number that a spreadsheet has rounded. Open the original file with that column as \
                 text. If this is the id, import it as JSON"
            ));
        }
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
