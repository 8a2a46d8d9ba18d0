//! Ranges of the tree as the users of their tables know them, also after a table has been dropped.

use std::collections::BTreeMap;

use rightlink_client::{ScanKey, name_of_table, show_in_tables};
use rightlink_protocol::roster::Catalogue;
use rightlink_tree::Fences;
use rightlink_wire::TableId;
use serde_json::{Value, json};

/// The names that some tables have, or had.
#[derive(Default)]
pub struct TableNames(BTreeMap<TableId, String>);

impl FromIterator<(TableId, String)> for TableNames {
    fn from_iter<I: IntoIterator<Item = (TableId, String)>>(names: I) -> TableNames {
        TableNames(names.into_iter().collect())
    }
}

impl From<&Catalogue> for TableNames {
    fn from(tables: &Catalogue) -> TableNames {
        tables.iter().map(|table| (table.id, table.name.clone())).collect()
    }
}

impl TableNames {
    /// Returns ``LOW..HIGH of the table `NAME` `` for each table that has some of the keys. Its bounds can be given with `--table NAME`.
    pub fn show(&self, keys: &Fences) -> String {
        show_in_tables(keys, &self.0)
    }

    /// Puts the names into a message from somebody who knew only the tables' numbers.
    pub fn put_into(&self, message: &str) -> String {
        let named = |name: &str| format!("of the table `{name}`");
        self.0.iter().fold(message.into(), |message, (&id, name)| {
            message.replace(&named(&name_of_table(id, &BTreeMap::new())), &named(name))
        })
    }

    /// Returns `from` and `to`, and also `table` if the keys begin in another than the default one. They then end with it at the latest.
    pub fn to_json(&self, keys: &Fences) -> Value {
        let of_scans = |keys: &Fences| json!({ "from": ScanKey::show(&keys.low), "to": keys.high.key().map(|high| ScanKey::show(high)) });
        let Some((id, own)) = TableId::of(&keys.low).and_then(|id| Some((id, id.own_part(keys)?))) else {
            return of_scans(keys);
        };
        let mut range = if id.kind().is_timed { of_scans(&own) } else { bytes_to_json(&own) };
        range["table"] = name_of_table(id, &self.0).into();
        range
    }
}

/// Returns a range in a table of bytes. As in all JSON its bounds are plain text, which may not be exact, and hexadecimal.
pub fn bytes_to_json(keys: &Fences) -> Value {
    let (from, to) = (&keys.low[..], keys.high.key().map(|to| &to[..]));
    json!({
        "from": String::from_utf8_lossy(from),
        "to": to.map(String::from_utf8_lossy),
        "from_hex": hex::encode(from),
        "to_hex": to.map(hex::encode),
    })
}

#[cfg(test)]
mod tests {
    use rightlink_wire::TableKind;

    use super::*;

    #[test]
    fn a_range_is_shown_in_the_terms_of_each_of_its_tables() {
        let [loads, temps] = [false, true]
            .map(|is_timed| TableId::new(TableKind { is_timed, is_atomic: false }, 1 + u32::from(is_timed)));
        let names = TableNames::from_iter([(temps, "temps".into())]);
        let series = Fences::new(&temps.key(&[0, 0, 0, 17]), Some(&temps.key(&[0, 0, 0, 18])));
        assert_eq!(names.show(&series), "17..18 of the table `temps`");
        assert_eq!(names.to_json(&series), json!({ "from": "17", "to": "18", "table": "temps" }));
        assert_eq!(names.show(&loads.keys()), "all keys of the table `#1`");
        assert_eq!(names.show(&Fences::new(b"k", None)), "k..");
        assert_eq!(
            names.show(&Fences::new(b"k", Some(&loads.key(b"m")))),
            "k.. of the default table, ..m of the table `#1`"
        );
    }
}
