//! A record as a line of JSON, which `scan` writes and `import` reads.
//!
//! JSON holds only text and the store holds any bytes. Where the usual fields cannot be exact, `key_hex` or
//! `value_hex` is added, so that a scan can always be imported again without loss.

use std::borrow::Cow;

use bytes::Bytes;
use rightlink_client::ScanKey;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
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
        }
    }

    pub fn key_and_value(self) -> Result<(Bytes, Bytes), String> {
        let missing = |field| format!("the field `{field}` is missing");
        let unhex = |text: String| hex::decode(text).map(Bytes::from).map_err(|e| format!("bad hex: {e}"));
        let key = match (self.key_hex, self.key) {
            (Some(text), _) => unhex(text)?,
            // Another program's `key` may mean anything, and must not take the place of the one that was meant.
            (None, Some(_)) if self.depot.is_some() || self.micros.is_some() || self.parcel.is_some() => {
                return Err("give either `key`, or `depot`, `micros` and `parcel`, but not both".into());
            }
            (None, Some(text)) => ScanKey::parse_key(&text).map_err(|error| error.to_string())?,
            (None, None) => ScanKey::new(
                self.depot.ok_or_else(|| missing("depot"))?,
                self.micros.ok_or_else(|| missing("micros"))?,
                self.parcel
                    .filter(|parcel| !parcel.is_empty())
                    .ok_or_else(|| missing("parcel"))?
                    .into_owned(),
            )
            .encode(),
        };
        let value = match self.value_hex {
            Some(text) => unhex(text)?,
            None => self.value.ok_or_else(|| missing("value"))?.into_owned().into(),
        };
        Ok((key, value))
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

    #[test]
    fn any_bytes_survive_the_round_trip() {
        for key in [&b""[..], b"short", &[0; 12], &[0xff; 20], &[b'a'; 20]] {
            for value in [&b""[..], b"\"\n", b"\xff\x00"] {
                let record: JsonRecord = serde_json::from_str(&line(key, value)).unwrap();
                assert_eq!(record.key_and_value().unwrap(), (key.to_vec().into(), value.to_vec().into()));
            }
        }
    }

    #[test]
    fn a_line_that_gives_its_key_in_two_ways_is_refused() {
        let line = r#"{"depot":17,"micros":0,"parcel":"1Z9","value":"v","key":"scan"}"#;
        assert!(serde_json::from_str::<JsonRecord>(line).unwrap().key_and_value().is_err());
    }
}
