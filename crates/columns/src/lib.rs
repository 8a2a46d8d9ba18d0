//! Records as the typed columns of Arrow and Parquet, so that both have the same names, types and nulls.
//!
//! It uses neither library. The program then builds only `parquet`, and the Python module only `arrow-data`.

use rightlink_client::{ScanKey, Table};
use rightlink_wire::scan_fields;

/// Collects records. The default table has the columns `depot`, `time`, `parcel`, `value` and `key`, where `key` is null unless the
/// first three cannot say what it is. A timed table has `series` and `id` in place of two, and one of bytes has `key` and `value`.
pub struct Batch {
    /// The names of the first and the last field of a key, unless keys are bytes.
    field_names: Option<[&'static str; 2]>,
    /// Whether the values, and the keys of a table of bytes, are given as text.
    is_text: bool,
    depots: Vec<u32>,
    times: Vec<i64>,
    parcels: Strings,
    values: Strings,
    keys: Strings,
    is_scan: Vec<bool>,
    has_parcel: Vec<bool>,
}

pub struct Column {
    pub name: &'static str,
    /// If it may have nulls: whether each cell has a value. One that has none still takes its place among the `cells`.
    pub is_present: Option<Vec<bool>>,
    pub cells: Cells,
}

pub enum Cells {
    Numbers(Vec<u32>),
    /// These are microseconds since 1970 in UTC.
    Times(Vec<i64>),
    Text(Strings),
    Bytes(Strings),
}

/// Strings back to back. Each lies between two neighbouring offsets.
pub struct Strings {
    pub bytes: Vec<u8>,
    pub offsets: Vec<i32>,
}

impl Batch {
    /// Begins a batch for this table, or for the default one.
    pub fn new(table: Option<&Table>, is_text: bool) -> Batch {
        let field_names = match table {
            None => Some(["depot", "parcel"]),
            Some(table) => table.kind().is_timed.then_some(["series", "id"]),
        };
        Batch::with_room(field_names, is_text, 0, 0)
    }

    fn with_room(
        field_names: Option<[&'static str; 2]>,
        is_text: bool,
        rows: usize,
        value_bytes: usize,
    ) -> Batch {
        let strings = |bytes| {
            let mut offsets = Vec::with_capacity(rows + 1);
            offsets.push(0);
            Strings { bytes: Vec::with_capacity(bytes), offsets }
        };
        Batch {
            field_names,
            is_text,
            depots: Vec::with_capacity(rows),
            times: Vec::with_capacity(rows),
            parcels: strings(0),
            values: strings(value_bytes),
            keys: strings(0),
            is_scan: Vec::with_capacity(rows),
            has_parcel: Vec::with_capacity(rows),
        }
    }

    /// Fails, and adds nothing, if what must be text is not.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), String> {
        if self.is_text && !(is_utf8(value) && (self.field_names.is_some() || is_utf8(key))) {
            let key =
                if self.field_names.is_some() { ScanKey::show_key(key) } else { ScanKey::show_bytes(key) };
            return Err(format!("the record {key} is not text in UTF-8"));
        }
        self.values.push(value);
        if self.field_names.is_none() {
            self.keys.push(key);
            return Ok(());
        }
        let fields = scan_fields(key);
        let (depot, micros, parcel) = fields.unwrap_or_default();
        let has_parcel = fields.is_some() && is_utf8(parcel);
        self.depots.push(depot);
        self.times.push(micros as i64);
        self.parcels.push(if has_parcel { parcel } else { &[] });
        self.keys.push(if has_parcel { &[] } else { key });
        self.is_scan.push(fields.is_some());
        self.has_parcel.push(has_parcel);
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.values.offsets.len() - 1
    }

    /// Whether it is time to take the columns. They still have room for many more records.
    pub fn is_full(&self) -> bool {
        self.rows() >= 128 << 10
            || self.values.bytes.len() + self.keys.bytes.len() + self.parcels.bytes.len() >= 32 << 20
    }

    /// Returns the columns, and leaves the batch empty.
    pub fn take(&mut self) -> Vec<Column> {
        let [rows, bytes] = [self.rows(), self.values.bytes.len()].map(|used| used + used / 8);
        let Batch { field_names, is_text, depots, times, parcels, values, keys, is_scan, has_parcel } =
            std::mem::replace(self, Batch::with_room(self.field_names, self.is_text, rows, bytes));
        let column = |name, is_present, cells| Column { name, is_present, cells };
        let as_asked = if is_text { Cells::Text } else { Cells::Bytes };
        let value = column("value", None, as_asked(values));
        let Some([depot, parcel]) = field_names else {
            return vec![column("key", None, as_asked(keys)), value];
        };
        let has_key = has_parcel.iter().map(|has_parcel| !has_parcel).collect();
        vec![
            column(depot, Some(is_scan.clone()), Cells::Numbers(depots)),
            column("time", Some(is_scan), Cells::Times(times)),
            column(parcel, Some(has_parcel), Cells::Text(parcels)),
            value,
            column("key", Some(has_key), Cells::Bytes(keys)),
        ]
    }
}

impl Strings {
    #[inline]
    fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.offsets.push(self.bytes.len().try_into().expect("a batch is taken long before it has 2 GiB"));
    }
}

#[inline]
fn is_utf8(bytes: &[u8]) -> bool {
    bytes.is_ascii() || str::from_utf8(bytes).is_ok()
}
