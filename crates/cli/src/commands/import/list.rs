//! Reads a list of ids, one on each line, as `import` would read them from a column.

use std::io::Read;

use super::csv_syntax::{Cell, SEPARATORS, cells};
use super::text::Text;
use crate::spreadsheet::is_rounded_number;

/// Returns the ids, or what is wrong with the first line that has none for certain.
pub fn ids_in(input: impl Read) -> Result<Vec<String>, String> {
    let ids = Text::without_flag(input).filter_map(|(number, line)| {
        line.and_then(|line| id_in(&line)).map_err(|problem| format!("line {number}: {problem}")).transpose()
    });
    ids.collect()
}

fn id_in(line: &str) -> Result<Option<String>, String> {
    // A spreadsheet gives every row as many cells as its widest has.
    let rows = SEPARATORS.into_iter().filter_map(|separator| cells(line, separator).ok());
    let row = rows.filter(|row| row[1..].iter().all(Cell::is_blank)).max_by_key(Vec::len);
    let row = row.ok_or("expected one id. Quote it whole, and write a quote that is part of it twice")?;
    match if row[0].is_quoted { &row[0].text } else { row[0].text.trim() } {
        id if !row[0].is_quoted && is_rounded_number(id) => Err(format!(
            "`{id}` is a number that a spreadsheet has rounded. Open the original file with that column as text. If this is the \
             id, quote it"
        )),
        id => Ok(Some(id.to_owned()).filter(|id| !id.is_empty())),
    }
}

/// Bug 777.
#[test]
fn a_saved_list_has_the_ids_of_a_clean_one() {
    let utf_16 = Vec::from_iter("\u{feff}1Z9\r\na,b\r\n".encode_utf16().flat_map(u16::to_le_bytes));
    let lists = [
        "1Z9\na,b",
        "\u{feff}1Z9\r\n\r\n\u{feff}a,b",
        "1Z9\ra,b\r",
        " 1Z9\t\na,b\u{a0}\n",
        "\"1Z9\",\n,\n\"a,b\",",
        "1Z9;;\na,b;;",
    ];
    for list in lists.map(str::as_bytes).into_iter().chain([&utf_16[..]]) {
        assert_eq!(ids_in(list).unwrap(), ["1Z9", "a,b"], "{}", list.escape_ascii());
    }
    for list in [&b"1Z9\n\"1ZA"[..], b"1Z9\n3.40434E+17", b"1Z9\nK\xf6ln", b"1Z9\n\"1ZA\",\"1ZB\""] {
        assert!(ids_in(list).unwrap_err().starts_with("line 2: "), "{}", list.escape_ascii());
    }
}
