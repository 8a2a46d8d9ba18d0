//! Finding the top-level fields of a JSON object in one pass, without building the object.

use std::borrow::Cow;
use std::fmt;

use memchr::{memchr, memmem};
use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::{MAX_TESTS, Scalar};

/// Returns the JSON of each of these fields, if the whole value is an object. Of two fields with one name, the last counts.
pub(super) fn fields<'a>(value: &'a [u8], names: &[String]) -> Option<[Option<&'a str>; MAX_TESTS]> {
    let mut parser = serde_json::Deserializer::from_str(str::from_utf8(value).ok()?);
    let fields = parser.deserialize_map(Finder(names)).ok()?;
    parser.end().is_ok().then_some(fields)
}

/// Tells most values that fail a test without reading them as JSON, which takes several times as long.
#[derive(Debug)]
pub(super) struct Sieve(Option<memmem::Finder<'static>>);

impl Sieve {
    pub fn new(name: &str) -> Sieve {
        // With a quote in the name, the search could take quadratic time.
        Sieve((!name.contains('"')).then(|| memmem::Finder::new(&format!("\"{name}\"")).into_owned()))
    }

    /// Returns false only if the field is absent, or its JSON does not pass. It tries all that looks like the field, at any depth.
    pub fn may_pass(&self, mut value: &[u8], passes: impl Fn(&str) -> bool) -> bool {
        // Without escapes, a name is written in only one way, and a string ends at the next quote.
        let Some(name) = self.0.as_ref().filter(|_| memchr(b'\\', value).is_none()) else { return true };
        while let Some(place) = name.find(value) {
            // The closing quote of a false find may be the opening one of the name.
            value = &value[place + name.needle().len() - 1..];
            let Some(rest) = value[1..].trim_ascii_start().strip_prefix(b":").map(<[u8]>::trim_ascii_start)
            else {
                continue;
            };
            let length = match rest {
                [b'"', text @ ..] => memchr(b'"', text).map(|end| end + 2),
                _ => rest.iter().position(|byte| !byte.is_ascii_alphanumeric() && !b"+-.".contains(byte)),
            };
            if length.and_then(|length| str::from_utf8(&rest[..length]).ok()).is_some_and(&passes) {
                return true;
            }
        }
        false
    }
}

/// Reads sound JSON, unless it is an array or an object.
pub(super) fn scalar(json: &str) -> Option<Scalar<'_>> {
    match json {
        "null" => Some(Scalar::Null),
        "true" | "false" => Some(Scalar::Bool(json == "true")),
        _ if json.starts_with('"') => serde_json::from_str(json).ok().map(|Text(text)| Scalar::Text(text)),
        _ => json.parse().map(Scalar::Whole).or_else(|_| json.parse().map(Scalar::Float)).ok(),
    }
}

/// It is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Finder<'n>(&'n [String]);

impl<'a> Visitor<'a> for Finder<'_> {
    type Value = [Option<&'a str>; MAX_TESTS];

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let mut fields = [None; MAX_TESTS];
        while let Some(Text(name)) = object.next_key()? {
            if self.0.iter().any(|wanted| *wanted == name) {
                let json = object.next_value::<&RawValue>()?.get();
                let places = fields.iter_mut().zip(self.0).filter(|(_, wanted)| **wanted == name);
                places.for_each(|(field, _)| *field = Some(json));
            } else {
                object.next_value::<IgnoredAny>()?;
            }
        }
        Ok(fields)
    }
}
