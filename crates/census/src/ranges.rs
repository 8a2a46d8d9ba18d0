//! Ranges of the tree, written so that `restore --merge --from LOW --to HIGH` takes them back.
//!
//! A table has other numbers in other backups, so a bound in one is written with its name, as `\[loads]truck-7`. No key is shown with
//! a backslash and a bracket. A range with such a bound ends with its table. Any other range that has no end takes in every table.

use rightlink_client::ScanKey;
use rightlink_protocol::roster::{Catalogue, Table};
use rightlink_tree::Fences;
use rightlink_wire::{TableId, ordinary_keys};

/// Returns `LOW..HIGH` for these keys, or for their part in each table if they begin or end among the tables.
pub fn show_ranges(keys: &Fences, tables: &Catalogue) -> Vec<String> {
    let mut shown = Vec::new();
    if tables.last_number() > 0 && keys.bounds().any(|bound| TableId::of(bound).is_some()) {
        shown.extend(keys.intersect(&ordinary_keys()).as_ref().map(ScanKey::show_range));
        shown.extend(tables.iter().filter_map(|table| Some(show_in(table, &table.id.own_part(keys)?))));
        // Only a backup can name the tables that a recovery has lost.
        let overlooked = tables.overlooked_keys().filter_map(|overlooked| overlooked.intersect(keys));
        shown.extend(overlooked.map(|keys| ScanKey::show_range(&keys)));
    }
    if shown.is_empty() { vec![ScanKey::show_range(keys)] } else { shown }
}

/// Does the same for several ranges.
pub fn show_all<'a>(ranges: impl IntoIterator<Item = &'a Fences>, tables: &Catalogue) -> Vec<String> {
    ranges.into_iter().flat_map(|keys| show_ranges(keys, tables)).collect()
}

fn show_in(table: &Table, keys: &Fences) -> String {
    let mark = format!(r"\[{}]", table.name);
    let show = if table.id.kind().is_timed { ScanKey::show_range } else { ScanKey::show_range_of_bytes };
    match keys.high.key() {
        None if keys.low.is_empty() => format!("{mark}.."),
        None => format!("{mark}{}", show(keys)),
        Some(_) => format!("{mark}{}", show(keys).replacen("..", &format!("..{mark}"), 1)),
    }
}

/// Returns the table that a bound names, if any, and the rest of it.
pub fn split_bound(text: &str) -> (Option<&str>, &str) {
    let named = text.strip_prefix(r"\[").and_then(|rest| rest.split_once(']'));
    named.map_or((None, text), |(table, key)| (Some(table), key))
}

#[cfg(test)]
mod tests {
    use rightlink_protocol::roster::{Applicant, Roster, TableChange};
    use rightlink_protocol::{ClusterId, Start};

    use super::*;

    #[test]
    fn a_range_is_cut_at_tables_just_if_it_has_a_bound_among_them() {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
        let [first, _, last] = ["a", "b", "c"].map(|name| {
            let create = TableChange::Create { is_timed: false, is_atomic: false, retention: None };
            roster.change_table(name.into(), create).unwrap();
            roster.tables().named(name).unwrap().id
        });
        let show = |low: &[u8], high: Option<&[u8]>| show_ranges(&Fences::new(low, high), roster.tables());
        assert_eq!(show(b"k", None), ["k.."]);
        assert_eq!(
            show(&first.key(b"k."), Some(&last.key(b"m"))),
            [r"\[a]k\x2e..", r"\[b]..", r"\[c]..\[c]m"]
        );
        assert_eq!(show(b"k", Some(&first.key(b"m")))[1..], [r"\[a]..\[a]m"]);
        assert_eq!([r"\[a]k]", "k"].map(split_bound), [(Some("a"), "k]"), (None, "k")]);
    }
}
