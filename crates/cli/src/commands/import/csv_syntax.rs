//! Splits a row of CSV into cells.
//!
//! The `csv` crate would not do. It accepts any input, so that a stray quote silently swallows the lines after it, and
//! it does not say which cells were quoted.

use std::borrow::Cow;

pub const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

pub struct Cell<'a> {
    pub text: Cow<'a, str>,
    pub is_quoted: bool,
}

impl Cell<'_> {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }
}

#[derive(PartialEq, Eq)]
pub enum BadQuote {
    /// The row goes on in the next line, if it is sound.
    Open,
    Stray,
}

/// A cell that begins with a quote must end with one, apart from spaces. Elsewhere a quote is an ordinary character, as
/// in `9" box`.
pub fn cells(row: &str, separator: char) -> Result<Vec<Cell<'_>>, BadQuote> {
    // Files that were joined have a byte order mark at the start of each.
    let (mut cells, mut rest) =
        (Vec::new(), row.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']));
    loop {
        let (cell, after) = match rest.trim_start_matches(' ').strip_prefix('"') {
            Some(inside) => quoted(inside)?,
            None => {
                let (text, after) = rest.split_at(rest.find(separator).unwrap_or(rest.len()));
                (Cell { text: text.into(), is_quoted: false }, after)
            }
        };
        cells.push(cell);
        if after.is_empty() {
            return Ok(cells);
        }
        rest = after.strip_prefix(separator).ok_or(BadQuote::Stray)?;
    }
}

/// Says whether a row is still open after a further line, which begins inside quotes.
pub fn stays_open(line: &str, separator: char) -> bool {
    cells(&format!("\"{line}"), separator).err() == Some(BadQuote::Open)
}

/// Returns the cell that ends at the first quote which is not doubled, and what follows it.
fn quoted(inside: &str) -> Result<(Cell<'_>, &str), BadQuote> {
    let first = inside.find('"').ok_or(BadQuote::Open)?;
    let mut end = first;
    while inside[end + 1..].starts_with('"') {
        end += 2 + inside[end + 2..].find('"').ok_or(BadQuote::Open)?;
    }
    let text = if end == first { inside[..end].into() } else { inside[..end].replace("\"\"", "\"").into() };
    Ok((Cell { text, is_quoted: true }, inside[end + 1..].trim_start_matches(' ')))
}
