//! Works out from the first lines of CSV what its separator is, and where its header and its records begin.

use std::borrow::Cow;
use std::iter;

use super::csv_syntax::{BadQuote, Cell, SEPARATORS, cells};
use super::fields::{Role, hex_digits};
use crate::notation::KeyForm;

/// The header is looked for in this many lines.
pub const HEAD_LINES: usize = 100;
/// A key with so many digits is not the name of a column, unless it is a word and a number, as `sha256` is.
const DIGITS_OF_AN_ID: usize = 3;

/// How an input begins.
pub struct Head {
    pub separator: char,
    /// So many lines come before the header, or before the first record if there is none.
    pub title_lines: usize,
    pub header: Option<Vec<String>>,
}

/// The index of a line, and why the input cannot be read with certainty.
pub type Doubt = (usize, String);

/// Returns a column's role. An empty cell under `key` could not be told from a scan's, so only a table of bytes has such a column.
pub fn role_of_column(name: &str, form: KeyForm) -> Role {
    Some(Role::of(name, form))
        .filter(|&role| role != Role::Key || form == KeyForm::Bytes)
        .unwrap_or(Role::Extra)
}

impl Head {
    pub fn find(lines: &[&str], form: KeyForm) -> Result<Head, Doubt> {
        if form == KeyForm::Bytes { Head::of_bytes(lines) } else { Head::of_scans(lines, form) }
    }

    /// Goes by the first line that is a header or could be a record. Only a header can follow a title, since anything else may be a
    /// record with a mistake in it.
    fn of_scans(lines: &[&str], form: KeyForm) -> Result<Head, Doubt> {
        for (index, line) in lines.iter().enumerate() {
            if let Some(head) = Head::with_header(index, line, form) {
                return Ok(head);
            }
            for (other, kind) in [(KeyForm::Timed, "a timed table"), (KeyForm::Bytes, "a table of bytes")] {
                if Head::with_header(index, line, other).is_some_and(|head| head.has(Role::Value, other)) {
                    return Err((
                        index,
                        format!("this is the header of {kind}. Name that table with --table"),
                    ));
                }
            }
            let signs = SEPARATORS.into_iter().filter_map(|it| Some((sign_of_a_record(line, it)?, it)));
            if let Some((_, separator)) = signs.min() {
                return Ok(Head { separator, title_lines: 0, header: None });
            }
        }
        Ok(Head { separator: ',', title_lines: 0, header: None })
    }

    /// Here any line of two cells may be a record, so a title can have only one.
    fn of_bytes(lines: &[&str]) -> Result<Head, Doubt> {
        for (index, line) in lines.iter().enumerate() {
            let Some(head) = Head::with_header(index, line, KeyForm::Bytes) else { continue };
            let is_title = |line: &&str| {
                cells(line, head.separator)
                    .is_ok_and(|row| row.iter().filter(|it| !it.is_blank()).count() < 2)
            };
            match lines[..index].iter().position(|line| !is_title(line)) {
                None => return Ok(head),
                Some(early) if head.has(Role::Value, KeyForm::Bytes) => {
                    let problem = format!(
                        "this may be a title or a record, and line {} a header or a record. Begin the file with its header",
                        index + 1
                    );
                    return Err((early, problem));
                }
                Some(_) => {}
            }
        }
        let first = lines.iter().position(|line| !line.trim().is_empty()).unwrap_or_default();
        let (separator, title_lines) = match lines.get(first).and_then(|line| declared_separator(line)) {
            Some(separator) => (separator, first + 1),
            None => (only_separator(&lines[first..]).map_err(|problem| (first, problem))?, 0),
        };
        let start = first.max(title_lines);
        check_bare(&lines[start..], separator).map_err(|problem| (start, problem))?;
        Ok(Head { separator, title_lines, header: None })
    }

    /// Returns the head of an input whose header is this line, if that names a key.
    fn with_header(index: usize, line: &str, form: KeyForm) -> Option<Head> {
        let mut heads = SEPARATORS.into_iter().filter_map(|separator| {
            let names = cells(line, separator).ok()?.into_iter().map(|cell| cell.text.into()).collect();
            Some(Head { separator, title_lines: index, header: Some(names) })
        });
        heads.find(|head| {
            let has = |role| head.has(role, form);
            has(Role::Key) || has(Role::Depot) && has(Role::Parcel) && (has(Role::Time) || has(Role::Micros))
        })
    }

    fn has(&self, role: Role, form: KeyForm) -> bool {
        self.header.iter().flatten().any(|name| role_of_column(name, form) == role)
    }
}

/// Fails if these keys and values, which have no header, may begin with a title or another header, or may be padded.
fn check_bare(lines: &[&str], separator: char) -> Result<(), String> {
    let rows = Vec::from_iter(
        lines
            .iter()
            .map_while(|line| cells(line, separator).ok())
            .filter(|row| !row.iter().all(Cell::is_blank)),
    );
    let Some(first) = rows.first() else { return Ok(()) };
    let is_full = |row: &Vec<Cell>| row.iter().filter(|cell| !cell.is_blank()).count() > 1;
    let is_padded =
        |row: &Vec<Cell>| row.get(1).is_some_and(|value| value.is_quoted || value.text.starts_with(' '));
    let separator = separator.escape_default();
    let doubt = if first.iter().any(|cell| cell.text.trim().eq_ignore_ascii_case("value")) {
        "this may be a header or a record"
    } else if !is_full(first) && 2 * rows.iter().filter(|row| is_full(row)).count() >= rows.len() {
        "this may be a title or a record"
    } else if rows.iter().all(is_padded) && rows.iter().any(|row| !row[1].is_quoted) {
        return Err(format!(
            "the blank before each value may be part of it or not. Begin the file with `key{separator}value` if it is, and with \
             `key{separator} value` if not"
        ));
    } else if lines.iter().filter(|line| !line.trim().is_empty()).count() > 1
        && !is_like_a_record(first, &rows[1..])
    {
        "this may be a header or a record"
    } else {
        return Ok(());
    };
    Err(format!(
        "{doubt}. Put the header `key{separator}value` just before the first record, in place of any other"
    ))
}

/// Whether the numbers in this first row show that it is no header. Words cannot, since any may name a column.
fn is_like_a_record(first: &[Cell], later: &[Vec<Cell>]) -> bool {
    let digits = |cell: &Cell| cell.text.bytes().filter(u8::is_ascii_digit).count();
    let pattern = |cell: &Cell| {
        let mut text =
            Vec::from_iter(cell.text.bytes().map(|byte| if byte.is_ascii_digit() { b'0' } else { byte }));
        text.dedup_by(|next, last| (*next, *last) == (b'0', b'0'));
        text
    };
    let differs_only_in_numbers =
        |(one, other): (&Cell, &Cell)| digits(one) > 0 && pattern(one) == pattern(other);
    let key = &first[0].text;
    let word = key.trim_end_matches(|it: char| it.is_ascii_digit());
    let may_be_a_name = !word.is_empty()
        && word.chars().all(char::is_alphabetic)
        && later.iter().all(|row| row[0].text.len() != key.len());
    (digits(&first[0]) >= DIGITS_OF_AN_ID && !may_be_a_name)
        || later.iter().any(|row| iter::zip(first, row).any(differs_only_in_numbers))
}

/// Reads a spreadsheet's line such as `sep=;`.
fn declared_separator(line: &str) -> Option<char> {
    let rest = line.trim_end_matches(['\r', '\n']).trim_matches('"').strip_prefix("sep=")?;
    SEPARATORS.into_iter().find(|&separator| rest.chars().eq([separator]))
}

/// Returns the separator that comes first in these keys and values, unless another would fit most of them too.
fn only_separator(lines: &[&str]) -> Result<char, String> {
    let lines = Vec::from_iter(lines.iter().filter(|line| !line.trim().is_empty()));
    let earliest = lines.first().and_then(|line| {
        let splits = |&separator: &char| {
            cells(line, separator).map_or_else(|quote| quote == BadQuote::Open, |row| row.len() > 1)
        };
        SEPARATORS.into_iter().filter(splits).filter_map(|it| Some((line.find(it)?, it))).min()
    });
    let fits_most = |separator| {
        // A key with a stray quote has been cut out of a value that another separator's file has quoted.
        let is_pair = |row: Vec<Cell>| {
            (row[0].is_quoted || !row[0].text.contains('"'))
                && row.get(2..).is_some_and(|surplus| surplus.iter().all(Cell::is_blank))
        };
        2 * lines.iter().filter(|line| cells(line, separator).is_ok_and(is_pair)).count()
            >= lines.len().max(1)
    };
    let mut likely =
        SEPARATORS.into_iter().filter(|&it| earliest.is_some_and(|(_, first)| first == it) || fits_most(it));
    match (likely.next(), likely.next()) {
        (Some(one), Some(other)) => {
            let [one, other] = [one, other].map(char::escape_default);
            Err(format!(
                "both `{one}` and `{other}` could separate the keys from the values. Begin the file with a header, \
                 `key{one}value` or `key{other}value`"
            ))
        }
        (only, _) => Ok(only.unwrap_or(',')),
    }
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
