//! Reads the rows of CSV, and makes sure that no stray quote swallows the lines after it.

use std::borrow::Cow;
use std::iter;

use bytes::Bytes;

use super::csv_head::{HEAD_LINES, Head, role_of_column};
use super::csv_syntax::{BadQuote, Cell, cells, stays_open};
use super::fields::{Field, Reading, Role, hex_digits};
use super::parse::{Input, checked, in_parallel};
use super::text::{MAX_RECORD_TEXT, Text};
use crate::notation::KeyForm;
use crate::output::count;
use crate::record::CSV_REPEATED_HEX_PREFIX;
use crate::spreadsheet::is_rounded_number;

/// Returns each row as a record, numbered by the line on which it begins.
pub fn rows<'a>(mut text: Text<'a>, reading: &'a Reading) -> Input<'a> {
    let mut first_lines: Vec<_> = text.by_ref().take(HEAD_LINES).collect();
    let texts = Vec::from_iter(first_lines.iter().map(|(_, line)| line.as_deref().unwrap_or_default()));
    let head = match Head::find(&texts, reading.form) {
        Ok(head) => head,
        Err((index, problem)) => return Input::of([checked(index as u64 + 1, Err(problem))].into_iter()),
    };
    let remark = match head {
        Head { header: Some(_), title_lines: lines @ 1.., .. } => {
            Some(format!("Skipped {} before the header as a title.", count(lines, "line")))
        }
        Head { header: None, .. } if reading.form == KeyForm::Bytes && texts.len() > 1 => Some(
            "The input has no header that names `key` and `value`, so each of its lines is a record.".into(),
        ),
        _ => None,
    };
    let body = first_lines.split_off(head.title_lines + usize::from(head.header.is_some()));
    let layout = Layout::new(head, reading.form);
    // A line that could not be read may be a record.
    let mut lines = first_lines.into_iter().filter(|(_, line)| line.is_err()).chain(body).chain(text);
    let (shared_layout, shared_reading) = (layout.clone(), reading.clone());
    let rows = iter::from_fn(move || {
        let (number, first) = lines.next()?;
        Some((
            number,
            first.and_then(|first| layout.complete(first, lines.by_ref().map(|(_, line)| line), reading)),
        ))
    });
    Input { remark, ..Input::of(in_parallel(rows, move |row| shared_layout.read(row, &shared_reading))) }
}

fn stray_quote(problem: &str) -> String {
    format!(
        r#"a field begins with a quote and {problem}. Write a quote that is part of it twice, as in """fragile""#
    )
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
    fn new(Head { separator, header, .. }: Head, form: KeyForm) -> Layout {
        let [depot, parcel] = form.field_names();
        let usual: &[&str] =
            if form == KeyForm::Bytes { &["key", "value"] } else { &[depot, "time", parcel, "value"] };
        let names = header.unwrap_or_else(|| usual.iter().map(|&name| name.into()).collect());
        let column = |(index, name): (usize, &String)| match (name.trim(), role_of_column(name, form)) {
            ("", _) => (format!("column {}", index + 1), Role::Extra),
            (name, role) => (name.into(), role),
        };
        Layout {
            separator,
            is_padded: names.iter().any(|name| is_padded(name) && role_of_column(name, form) != Role::Extra),
            columns: names.iter().enumerate().map(column).collect(),
        }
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
        // A byte order mark shows that another file begins here.
        if reading.form == KeyForm::Bytes
            && !(is_header && text.starts_with('\u{feff}'))
            && self.may_be_header_or_record(&row, reading)
        {
            return Err("this may be a header or a record. Remove it, or import such a record as JSON".into());
        }
        let is_renamed = |((name, role), cell): &(&(String, Role), &Cell)| {
            *role == Role::Extra && !cell.is_blank() && name != cell.text.trim()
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
        if is_header || row.iter().all(Cell::is_blank) {
            Ok(None)
        } else {
            self.record(&row, reading).map(Some)
        }
    }

    /// Whether a row that reads as a record has the names of the columns, in any order.
    fn may_be_header_or_record(&self, row: &[Cell], reading: &Reading) -> bool {
        let is_named = |role| row.iter().any(|cell| role_of_column(&cell.text, reading.form) == role);
        self.columns.iter().all(|&(_, role)| is_named(role)) && self.record(row, reading).is_ok()
    }

    fn record(&self, row: &[Cell], reading: &Reading) -> Result<(Bytes, Bytes), String> {
        let (width, found) = (self.columns.len(), row.len());
        if !row.get(width..).is_some_and(|surplus| surplus.iter().all(Cell::is_blank)) {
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
            .filter(|((_, role), cell)| !(is_hex(role) && cell.is_blank()))
            .map(|((name, role), cell)| {
                let is_trimmed = is_hex(role) || (!cell.is_quoted && (pads_values || *role == Role::Parcel));
                let text = if is_trimmed { cell.text.trim() } else { &cell.text };
                let repeats_text = is_hex(role) && text.starts_with(CSV_REPEATED_HEX_PREFIX);
                let text = hex_digits(text).filter(|_| is_hex(role)).unwrap_or(text);
                Field { name, role: *role, text: text.into(), json: None, repeats_text }
            })
            .collect();
        if let Some(Field { role, text, .. }) = fields
            .iter()
            .find(|field| matches!(field.role, Role::Parcel | Role::Key) && is_rounded_number(&field.text))
        {
            let name = if *role == Role::Key { "key" } else { reading.form.field_names()[1] };
            return Err(format!(
                "the {name} `{text}` is a number that a spreadsheet has rounded. Open the original file with that column as \
                 text. If this is the id, import it as JSON"
            ));
        }
        reading.record(&fields)
    }

    /// Two stray quotes can pair up into a field of many lines, which is valid CSV. Such a row is refused if several
    /// of its lines are records by themselves. A value that really looks like that can be imported as JSON.
    fn check_nothing_is_swallowed(&self, row: &str, reading: &Reading) -> Result<(), String> {
        // With two columns any line that has the separator would do, as in an address or in indented JSON. So such a line must also
        // be written as the row's own cells are.
        let spaced = format!("{} ", self.separator);
        let is_spaced = self.is_padded || row.contains(&format!("{spaced}\""));
        let is_prose = |line: &str| line.ends_with(self.separator) || (!is_spaced && line.contains(&spaced));
        let is_record = |&(index, line): &(usize, &str)| {
            if reading.form == KeyForm::Bytes && index > 0 && is_prose(line) {
                return false;
            }
            let unquoted =
                line.split(self.separator).map(|text| Cell { text: Cow::Borrowed(text), is_quoted: false });
            let mut readings = cells(line, self.separator).into_iter().chain([unquoted.collect()]);
            readings.any(|row| self.record(&row, reading).is_ok())
        };
        // One line of an honest row has its key, and can read as a record by itself.
        match row.split(['\r', '\n']).enumerate().filter(is_record).nth(1) {
            Some(_) => Err(stray_quote("takes in lines that are records themselves")
                + ". If they are one value, import it as JSON"),
            None => Ok(()),
        }
    }
}
