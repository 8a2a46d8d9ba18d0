//! A record as a line of JSON, which `scan` writes and `import` reads.
//!
//! JSON holds only text and the store holds any bytes. Where the usual fields cannot be exact, `key_hex` or
//! `value_hex` is added, so that a scan can always be imported again without loss.

use std::borrow::Cow;

use rightlink_client::{Revision, ScanKey};
use serde::Serialize;

#[derive(Serialize)]
pub struct JsonRecord<'a> {
    depot: Option<u32>,
    micros: Option<u64>,
    parcel: Option<Cow<'a, str>>,
    /// A key that is no parcel scan's, as the command line writes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    value: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_hex: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_hex: Option<String>,
    /// It is text, since many readers of JSON would round so large a number.
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<String>,
}

impl<'a> JsonRecord<'a> {
    /// With `hex`, both `key_hex` and `value_hex` are always given.
    pub fn new(key: &[u8], value: &'a [u8], hex: bool) -> JsonRecord<'a> {
        let scan = ScanKey::recognise(key);
        let is_exact = scan.as_ref().is_some_and(|scan| str::from_utf8(&scan.parcel).is_ok());
        JsonRecord {
            depot: scan.as_ref().map(|scan| scan.depot),
            micros: scan.as_ref().map(|scan| scan.micros),
            key: scan.is_none().then(|| ScanKey::show_key(key)),
            parcel: scan.map(|scan| String::from_utf8_lossy(&scan.parcel).into_owned().into()),
            value: Some(String::from_utf8_lossy(value)),
            key_hex: (hex || !is_exact).then(|| hex::encode(key)),
            value_hex: (hex || str::from_utf8(value).is_err()).then(|| hex::encode(value)),
            revision: None,
        }
    }

    pub fn with_revision(self, revision: Revision) -> JsonRecord<'a> {
        JsonRecord { revision: Some(revision.to_string()), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(key: &[u8], value: &[u8]) -> String {
        serde_json::to_string(&JsonRecord::new(key, value, false)).unwrap()
    }

    #[test]
    fn an_ordinary_record_has_exactly_the_four_fields() {
        let key = ScanKey::new(17, 1_798_761_600_000_000, "1Z9").encode();
        assert_eq!(line(&key, b"v"), r#"{"depot":17,"micros":1798761600000000,"parcel":"1Z9","value":"v"}"#);
    }
}
