//! How keys and values are written on the command line and printed: as text, or with `--hex` in hexadecimal.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use bytes::Bytes;
use rightlink_client::ScanKey;
use rightlink_tree::Fences;

use crate::failure::{Exit, Result};

/// The flag of the commands that take or print keys. Whatever key one prints, the others read.
#[derive(Clone, Copy, clap::Args)]
pub struct Notation {
    /// Give and print keys, bounds and values in hexadecimal, which can hold any bytes
    #[arg(long)]
    pub hex: bool,
}

impl Notation {
    pub fn key(self, text: &str) -> Result<Bytes> {
        if self.hex { unhex(text) } else { ScanKey::parse_key(text).map_err(|e| Exit::BadInput.because(e)) }
    }

    /// Reads an end of a range. Unlike a key, it may stop after the depot or the time.
    pub fn bound(self, text: &str) -> Result<Bytes> {
        if self.hex { unhex(text) } else { ScanKey::parse_bound(text).map_err(|e| Exit::BadInput.because(e)) }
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
        if self.hex { hex::encode(key) } else { ScanKey::show_key(key) }
    }

    pub fn show_bound(self, bound: &[u8]) -> String {
        if self.hex { hex::encode(bound) } else { ScanKey::show(bound) }
    }

    pub fn show_range(self, range: &Fences) -> String {
        let high = range.high.key().map(|high| hex::encode(&high[..])).unwrap_or_default();
        if self.hex { format!("{}..{high}", hex::encode(&range.low[..])) } else { ScanKey::show_range(range) }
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
