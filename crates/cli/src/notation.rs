//! How keys and values are written on the command line and printed: as text, or with `--hex` in hexadecimal.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use bytes::Bytes;
use rightlink_client::{ScanKey, Table};
use rightlink_protocol::roster::Catalogue;
use rightlink_tree::Fences;
use rightlink_wire::{TABLE_PREFIX_BYTES, TableId};

use crate::failure::{Exit, Result};
use crate::target::Target;
use crate::time_unit::TimeUnit;

/// The flag of the commands that take or print keys. Whatever key one prints, the others read.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Notation {
    /// Give and print keys, bounds and values in hexadecimal, which can hold any bytes
    #[arg(long)]
    pub hex: bool,
    #[arg(skip)]
    pub form: KeyForm,
}

/// What the keys of the command's table are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyForm {
    /// Those of the default table: scans, or text.
    #[default]
    Scans,
    Timed,
    Bytes,
}

impl KeyForm {
    pub fn of(table: Option<&Table>) -> KeyForm {
        table.map_or(
            KeyForm::Scans,
            |table| if table.kind().is_timed { KeyForm::Timed } else { KeyForm::Bytes },
        )
    }

    /// Returns what the first and the last field of a timed key are called.
    pub fn field_names(self) -> [&'static str; 2] {
        if self == KeyForm::Timed { ["series", "id"] } else { ["depot", "parcel"] }
    }
}

/// The flag of the commands that work on the keys of one table.
#[derive(clap::Args)]
pub struct InTable {
    /// The table. In one of bytes a key is taken as typed, and in a timed one it is SERIES/TIME/ID [default: default]
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
}

impl InTable {
    pub fn name(&self) -> Option<&str> {
        self.table.as_deref()
    }

    pub fn is_given(&self) -> bool {
        self.table.is_some()
    }

    /// Has the command's clients be for the table, and returns the notation for its keys.
    pub async fn enter(&self, target: &Target, notation: Notation) -> Result<Notation> {
        if let Some(name) = &self.table {
            target.enter_table(name).await?;
        }
        Ok(Notation { form: KeyForm::of(target.table()), ..notation })
    }
}

/// Returns a key of the tree as a person knows it, with the name of its table if that is one of these.
pub fn show_stored_key(key: &[u8], tables: Option<&Catalogue>) -> String {
    let Some(table) = TableId::of(key).and_then(|id| tables?.get(id)) else { return ScanKey::show_key(key) };
    let notation = Notation { hex: false, form: KeyForm::of(Some(&table.into())) };
    format!("{} of the table `{}`", notation.show_key(&key[TABLE_PREFIX_BYTES..]), table.name)
}

impl Notation {
    pub fn key(self, text: &str) -> Result<Bytes> {
        match self.form {
            _ if self.hex => unhex(text),
            KeyForm::Bytes => Ok(ScanKey::parse_bytes(text)),
            KeyForm::Timed if text.matches('/').count() < 2 => Err(Exit::BadInput.because(format!(
                "`{}` is no key of a timed table: write SERIES/TIME/ID, such as 17/2027-01-01T08:00:00Z/a",
                text.escape_debug()
            ))),
            KeyForm::Scans | KeyForm::Timed => {
                ScanKey::parse_key(text).map_err(|e| Exit::BadInput.because(e))
            }
        }
    }

    /// Reads an end of a range. Unlike a key, it may stop after the depot or the time.
    pub fn bound(self, text: &str) -> Result<Bytes> {
        if self.hex || self.form == KeyForm::Bytes {
            return self.key(text);
        }
        ScanKey::parse_bound(text).map_err(|e| Exit::BadInput.because(e))
    }

    /// Reads the bounds of `--from` and `--to`, in which a time that is a number counts this unit.
    pub fn range(
        self,
        from: Option<&str>,
        to: Option<&str>,
        unit: TimeUnit,
    ) -> Result<(Bytes, Option<Bytes>)> {
        let bound = |text: &str| match self.form {
            KeyForm::Bytes => self.bound(text),
            KeyForm::Scans | KeyForm::Timed => self.bound(&unit.settle(text)?),
        };
        Ok((bound(from.unwrap_or_default())?, to.map(bound).transpose()?))
    }

    /// Fails if the keys have no depots and times, which `what` needs.
    pub fn require_times(self, what: &str) -> Result {
        let problem = || format!("{what} needs timed keys, and this table's are bytes. Nothing was changed.");
        (self.form != KeyForm::Bytes).then_some(()).ok_or_else(|| Exit::BadInput.because(problem()))
    }

    pub fn parcel(self, text: OsString) -> Result<Bytes> {
        match text.to_str() {
            Some(text) if !self.hex => Ok(ScanKey::parse_parcel(text)),
            _ => self.value(text),
        }
    }

    /// Without `--hex`, a value is exactly the bytes of the argument.
    pub fn value(self, text: OsString) -> Result<Bytes> {
        if self.hex { unhex(&text.to_string_lossy()) } else { Ok(text.into_vec().into()) }
    }

    pub fn show_key(self, key: &[u8]) -> String {
        match self.form {
            _ if self.hex => hex::encode(key),
            KeyForm::Bytes => ScanKey::show_bytes(key),
            KeyForm::Scans | KeyForm::Timed => ScanKey::show_key(key),
        }
    }

    /// Returns a key or a bound for JSON, where one of bytes is plain text, as it is in a record. Otherwise `show` gives it.
    pub fn in_json(self, key: &[u8], show: fn(Notation, &[u8]) -> String) -> String {
        if self.form == KeyForm::Bytes && !self.hex {
            String::from_utf8_lossy(key).into()
        } else {
            show(self, key)
        }
    }

    /// Reads what [`Notation::in_json`] gives for a key.
    pub fn key_in_json(self, text: &str) -> Result<Bytes> {
        if self.form == KeyForm::Bytes && !self.hex { Ok(text.to_owned().into()) } else { self.key(text) }
    }

    /// Fails for a key to be stored whose time is a present-day one only in another unit, since it would be dated 1970.
    pub fn check_time(self, key: &str) -> Result {
        let time = key.split('/').nth(1).filter(|_| self.form != KeyForm::Bytes && !self.hex);
        // A number that is too large is how such a key is printed, and has no other spelling.
        let is_small =
            |time: &str| time.parse::<u64>().is_ok_and(|number| number < crate::wall_clock::now().0);
        match time.filter(|time| is_small(time) && TimeUnit::default().micros(time).is_err()) {
            None => Ok(()),
            Some(time) => Err(Exit::BadInput.because(format!(
                "a key's time counts microseconds, and `{time}` is a present-day time only if it is read otherwise. Write it as \
                 2027-01-01T08:00:00Z, or as a date in 1970 if that is meant."
            ))),
        }
    }

    pub fn show_bound(self, bound: &[u8]) -> String {
        if self.hex || self.form == KeyForm::Bytes { self.show_key(bound) } else { ScanKey::show(bound) }
    }

    pub fn show_range(self, range: &Fences) -> String {
        match self.form {
            _ if self.hex => {
                let high = range.high.key().map(|high| hex::encode(&high[..])).unwrap_or_default();
                format!("{}..{high}", hex::encode(&range.low[..]))
            }
            KeyForm::Bytes => ScanKey::show_range_of_bytes(range),
            KeyForm::Scans | KeyForm::Timed => ScanKey::show_range(range),
        }
    }

    /// A value on one line. It must not be able to break the line, or to send the terminal commands.
    pub fn show_value(self, value: &[u8]) -> String {
        match str::from_utf8(value) {
            _ if self.hex => hex::encode(value),
            Ok(text) if !text.contains(char::is_control) => text.into(),
            _ => value.escape_ascii().to_string(),
        }
    }
}

fn unhex(text: &str) -> Result<Bytes> {
    let bytes = hex::decode(text).map(Bytes::from);
    bytes.map_err(|_| {
        Exit::BadInput.because(format!("`{text}` is not hexadecimal: write two digits for each byte"))
    })
}
