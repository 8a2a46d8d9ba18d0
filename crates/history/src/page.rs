//! What can be said of one answer without looking at any other.

use crate::record::{Action, History, Operation, ScanPage};

/// Says what is wrong with the shape of the answer, if anything is.
pub(crate) fn check(history: &History, operation: &Operation) -> Result<(), &'static str> {
    match &operation.action {
        Action::Scan(page) => check_page(history, page),
        Action::Misanswered(_) => Err("the answer does not fit the request"),
        _ => Ok(()),
    }
}

fn check_page(history: &History, page: &ScanPage) -> Result<(), &'static str> {
    let keys = || history.rows(page).iter().map(|row| history.key(row.key));
    let from = history.key(page.from);
    let to = page.to.map(|to| history.key(to));
    let precedes = |a: &[u8], b: &[u8]| if page.reverse { a > b } else { a < b };

    if keys().len() > page.max_rows as usize {
        return Err("the page has more rows than were asked for");
    }
    if keys().zip(keys().skip(1)).any(|(key, next)| !precedes(key, next)) {
        return Err("the rows are out of order, or one is repeated");
    }
    if keys().any(|key| key < from || to.is_some_and(|to| key >= to)) {
        return Err("a row is outside the bounds");
    }
    let Some(cursor) = page.cursor.map(|cursor| history.key(cursor)) else { return Ok(()) };
    let start = if page.reverse { to } else { Some(from) };
    if start.is_some_and(|start| precedes(cursor, start)) {
        return Err("the cursor is behind the start of the page");
    }
    if keys().any(|key| if page.reverse { key < cursor } else { key >= cursor }) {
        return Err("the cursor would return a row of this page again");
    }
    Ok(())
}
