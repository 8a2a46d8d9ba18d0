//! Makes a record of named fields, whether they are the cells of a row or the members of a JSON object.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use encoding_rs::Encoding;
use rightlink_client::{KeyError, MAX_TABLE_KEY_BYTES, ScanKey};
use rightlink_wire::{parcel_of, scan_fields};

use super::times::Times;
use crate::notation::KeyForm;
use crate::record::{CSV_HEX_PREFIX, CSV_REPEATED_HEX_PREFIX};

/// The flags that settle what an input leaves open.
#[derive(Clone, clap::Args)]
pub struct Reading {
    #[command(flatten)]
    times: Times,
    /// What to do with columns or fields besides the depot, the time, the parcel and the value [default: refuse them]
    #[arg(long, value_name = "WHAT")]
    extra_fields: Option<ExtraFields>,
    /// The input's encoding, such as windows-1252 [default: UTF-8, or what a byte order mark says]
    #[arg(long, value_name = "NAME")]
    #[arg(value_parser = |name: &str| Encoding::for_label_no_replacement(name.as_bytes()).ok_or("no such encoding"))]
    pub encoding: Option<&'static Encoding>,
    #[arg(skip)]
    pub form: KeyForm,
    /// Some record had fields that only the export of a table other than the default one has.
    #[arg(skip)]
    has_fields_of_a_table: Arc<AtomicBool>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ExtraFields {
    /// Store a JSON object of every field that is not part of the key
    Keep,
    /// Store only the value
    Drop,
}

/// What a field is to its record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Depot,
    Micros,
    Time,
    Parcel,
    Key,
    KeyHex,
    Value,
    ValueHex,
    Extra,
}

impl Role {
    /// Goes by a name's letters and digits, in either case.
    pub fn of(name: &str, form: KeyForm) -> Role {
        match (Role::in_default_table(name), form) {
            (Role::Extra, KeyForm::Timed) if name.trim().eq_ignore_ascii_case("series") => Role::Depot,
            (Role::Extra, KeyForm::Timed) if name.trim().eq_ignore_ascii_case("id") => Role::Parcel,
            (Role::Depot | Role::Micros | Role::Time | Role::Parcel, KeyForm::Bytes) => Role::Extra,
            (role, _) => role,
        }
    }

    fn in_default_table(name: &str) -> Role {
        const NAMES: [(&str, Role); 11] = [
            ("depot", Role::Depot),
            ("micros", Role::Micros),
            ("parcel", Role::Parcel),
            ("value", Role::Value),
            ("time", Role::Time),
            ("timestamp", Role::Time),
            ("depotid", Role::Depot),
            ("parcelid", Role::Parcel),
            ("key", Role::Key),
            ("keyhex", Role::KeyHex),
            ("valuehex", Role::ValueHex),
        ];
        let letters = || name.chars().filter(|c| c.is_alphanumeric()).map(|c| c.to_ascii_lowercase());
        let exact = NAMES.iter().find(|(known, _)| name == *known);
        exact
            .or_else(|| NAMES.iter().find(|(known, _)| letters().eq(known.chars())))
            .map_or(Role::Extra, |&(_, role)| role)
    }
}

pub struct Field<'a> {
    pub name: &'a str,
    pub role: Role,
    pub text: Cow<'a, str>,
    /// The field as it was written, if that was in JSON.
    pub json: Option<&'a str>,
    /// It is hexadecimal, and the export gave the same bytes as text too.
    pub repeats_text: bool,
}

impl Field<'_> {
    /// A null counts as left out, except among the fields that are kept as an object.
    fn is_null(&self) -> bool {
        self.json == Some("null")
    }

    fn is_blank(&self) -> bool {
        self.is_null() || self.text.trim().is_empty()
    }
}

impl Reading {
    /// Returns the key and the value. No field is left out unless a flag says so.
    pub fn record(&self, fields: &[Field]) -> Result<(Bytes, Bytes), String> {
        if self.form == KeyForm::Scans
            && !fields.iter().any(|field| field.role == Role::Depot)
            && fields.iter().any(|field| field.role == Role::Key || field.name == "series")
        {
            self.has_fields_of_a_table.store(true, Relaxed);
        }
        let (key, value) = (self.key(fields)?, self.value(fields)?);
        if self.form != KeyForm::Scans && key.len() > MAX_TABLE_KEY_BYTES {
            return Err(format!(
                "the key has {} bytes, and the limit in a table is {MAX_TABLE_KEY_BYTES}",
                key.len()
            ));
        }
        if self.form == KeyForm::Timed && parcel_of(&key).is_none() {
            return Err("the keys of this table are SERIES/TIME/ID".into());
        }
        let key_hex = find(fields, Role::KeyHex)?.map(|_| &key[..]);
        let value_hex = find(fields, Role::ValueHex)?;
        if key_hex.is_none() && value_hex.is_none() {
            return Ok((key, value));
        }
        let is_edited = |field: &&Field| match field.role {
            Role::Value => {
                let value = value_hex.and_then(|hex| hex::decode(hex).ok());
                value.is_some_and(|value| field.text != String::from_utf8_lossy(&value))
            }
            _ => key_hex.is_some_and(|key| self.contradicts(field, key)),
        };
        let had_text = |field: &Field| {
            let hex = if field.role == Role::Value { Role::ValueHex } else { Role::KeyHex };
            fields.iter().any(|other| other.role == hex && other.repeats_text)
        };
        match fields.iter().filter(|field| !field.is_blank() || had_text(field)).find(is_edited) {
            Some(Field { name, .. }) => Err(format!(
                "`{name}` disagrees with the hexadecimal form beside it. If the change is meant, remove that form. If a \
                 spreadsheet changed it, open the original file with that column as text"
            )),
            None => Ok((key, value)),
        }
    }

    /// Whether what has been read for the default table is written as another's export would be.
    pub fn may_be_of_a_table(&self) -> bool {
        self.has_fields_of_a_table.load(Relaxed)
    }

    pub fn keeps_extra_fields(&self) -> bool {
        matches!(self.extra_fields, Some(ExtraFields::Keep))
    }

    /// Whether the field says something else of the key than an export would.
    fn contradicts(&self, Field { role, text, .. }: &Field, key: &[u8]) -> bool {
        match (role, scan_fields(key)) {
            (Role::Key, _) if self.form == KeyForm::Bytes => *text != String::from_utf8_lossy(key),
            (Role::Key, _) => ScanKey::parse_key(text).is_ok_and(|given| given != key),
            (Role::Depot, Some((depot, ..))) => text.trim().parse() != Ok(depot),
            // Many programs that pass JSON on round its numbers.
            (Role::Micros, Some((_, micros, _))) => text.trim().parse() != Ok(micros as f64),
            (Role::Time, Some((_, micros, _))) => self.times.micros(text.trim()) != Ok(micros),
            (Role::Parcel, Some((.., parcel))) => *text != String::from_utf8_lossy(parcel),
            _ => false,
        }
    }

    fn key(&self, fields: &[Field]) -> Result<Bytes, String> {
        let (depot, parcel) = (find(fields, Role::Depot)?, find(fields, Role::Parcel)?);
        let (micros, time) = (find(fields, Role::Micros)?, find(fields, Role::Time)?);
        if let Some(hex) = find(fields, Role::KeyHex)? {
            return unhex("key_hex", hex);
        }
        if self.form == KeyForm::Bytes {
            let is_empty_cell =
                |field: &Field| field.role == Role::Key && field.json.is_none() && field.text.is_empty();
            let key = find(fields, Role::Key)?.filter(|_| !fields.iter().any(is_empty_cell));
            check_not_rounded(fields, Role::Key, "key")?;
            return Ok(key.ok_or_else(|| missing("key"))?.to_owned().into());
        }
        let [depot_name, parcel_name] = self.form.field_names();
        match find(fields, Role::Key)? {
            Some(key) if depot.or(micros).or(time).or(parcel).is_none() => {
                return ScanKey::parse_key(key).map_err(|error| error.to_string());
            }
            // Another program's `key` may mean anything, and must not take the place of the one that was meant.
            Some(_) => {
                return Err("give either `key`, or `depot`, `micros` and `parcel`, but not both".into());
            }
            None => {}
        }
        check_not_rounded(fields, Role::Parcel, parcel_name)?;
        let depot = depot.ok_or_else(|| missing(depot_name))?.trim();
        let depot = depot.parse().map_err(|_| KeyError::Depot(depot.into()).to_string())?;
        let micros = match (micros, time) {
            (Some(micros), None) => self.times.unit.imported_micros(micros.trim())?,
            (None, Some(time)) => self.times.micros(time.trim())?,
            (Some(_), Some(_)) => return Err("give either `micros` or `time`, but not both".into()),
            (None, None) => return Err(missing("micros` or `time")),
        };
        match parcel.ok_or_else(|| missing(parcel_name))? {
            "" => Err("the parcel is empty".into()),
            parcel => ScanKey::checked(depot, micros, parcel.to_owned())
                .map(|key| key.encode())
                .map_err(|error| error.to_string()),
        }
    }

    fn value(&self, fields: &[Field]) -> Result<Bytes, String> {
        let extra = fields.iter().find(|field| field.role == Role::Extra && !field.is_blank());
        match (self.extra_fields, extra, find(fields, Role::ValueHex)?) {
            (Some(ExtraFields::Keep), ..) => object_of(fields),
            (None, Some(Field { name, .. }), _) => Err(format!(
                "the extra field `{name}` would be lost. Give --extra-fields keep to store the fields beside the key as a \
                 JSON object, or --extra-fields drop"
            )),
            (_, _, Some(hex)) => unhex("value_hex", hex),
            _ => Ok(find(fields, Role::Value)?.ok_or_else(|| missing("value"))?.to_owned().into()),
        }
    }
}

fn check_not_rounded(fields: &[Field], role: Role, name: &str) -> Result<(), String> {
    let mut ids = fields.iter().filter(|field| field.role == role).filter_map(|field| field.json);
    match ids
        .find(|json| !json.starts_with('"') && json.contains(['.', 'e', 'E']) && json.parse::<f64>().is_ok())
    {
        Some(number) => Err(format!(
            "the {name} {number} is a number that may have been rounded. Give the id as a string"
        )),
        None => Ok(()),
    }
}

/// Returns the text of the one field that has this role.
fn find<'a>(fields: &'a [Field], role: Role) -> Result<Option<&'a str>, String> {
    let mut found = fields.iter().filter(|field| field.role == role && !field.is_null());
    match (found.next(), found.next()) {
        (Some(first), Some(second)) => Err(twice(first, second)),
        (first, _) => Ok(first.map(|field| &*field.text)),
    }
}

/// Returns the fields that are not part of the key as a JSON object.
fn object_of(fields: &[Field]) -> Result<Bytes, String> {
    let kept: Vec<_> = fields
        .iter()
        .filter(|field| matches!(field.role, Role::Value | Role::ValueHex | Role::Extra))
        .collect();
    let quote = |text: &str| serde_json::Value::from(text).to_string();
    let member = |(index, field): (usize, &&Field)| match kept[..index]
        .iter()
        .find(|other| other.name == field.name)
    {
        Some(other) => Err(twice(other, field)),
        None => {
            Ok(format!("{}:{}", quote(field.name), field.json.map_or_else(|| quote(&field.text), compact)))
        }
    };
    let members: Vec<_> = kept.iter().enumerate().map(member).collect::<Result<_, _>>()?;
    Ok(format!("{{{}}}", members.join(",")).into())
}

/// Returns valid JSON without the white space between its tokens. Parsing it would round numbers and reorder members.
fn compact(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_kept = |&letter: &char| {
        is_in_string ^= letter == '"' && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        is_in_string || !letter.is_ascii_whitespace()
    };
    json.chars().filter(is_kept).collect()
}

fn twice(first: &Field, second: &Field) -> String {
    format!("`{}` and `{}` name the same field. Rename one of them", first.name, second.name)
}

fn missing(name: &str) -> String {
    format!("the field `{name}` is missing")
}

/// Returns the digits of a cell in which an export has given bytes.
pub fn hex_digits(text: &str) -> Option<&str> {
    text.strip_prefix(CSV_HEX_PREFIX).or_else(|| text.strip_prefix(CSV_REPEATED_HEX_PREFIX))
}

fn unhex(name: &str, text: &str) -> Result<Bytes, String> {
    hex::decode(text).map(Bytes::from).map_err(|error| format!("bad hex in `{name}`: {error}"))
}
