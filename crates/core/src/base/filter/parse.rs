//! Reading the text of a filter.

use std::borrow::Cow;
use std::str::FromStr;

use rightlink_wire::Filtered;
use serde::de::IgnoredAny;

use super::{Filter, MAX_TESTS, Operator, Scalar, Tests, json};

/// The longer come first.
const OPERATORS: [(&str, Operator); 8] = [
    ("==", Operator::Equal),
    ("!=", Operator::Unequal),
    ("<=", Operator::AtMost),
    (">=", Operator::AtLeast),
    ("^=", Operator::BeginsWith),
    ("=", Operator::Equal),
    ("<", Operator::Less),
    (">", Operator::Greater),
];

/// The empty text has no tests.
impl FromStr for Filter {
    type Err = String;

    fn from_str(text: &str) -> Result<Filter, String> {
        if text.len() > Filtered::MAX_TEXT_BYTES {
            return Err(format!(
                "the filter has {} bytes, and the limit is {}",
                text.len(),
                Filtered::MAX_TEXT_BYTES
            ));
        }
        if text.is_empty() {
            return Ok(Filter::default());
        }
        let (mut tests, mut parser) =
            (Tests { text: text.into(), ..Tests::default() }, Parser { rest: text, token: text });
        parser.tests(&mut tests).map_err(|expected| {
            let place = if parser.token.is_empty() { "its end".into() } else { format!("`{}`", parser.token.escape_debug()) };
            format!("the filter needs {expected} at {place}. An example is: parcel ^= 1Z and .belt >= 4 and .state = \"in\"")
        })?;
        if tests.of_parcel.len() + tests.of_fields.len() > MAX_TESTS {
            return Err(format!("a filter may have at most {MAX_TESTS} tests"));
        }
        tests.sieves = tests.names.iter().map(|name| json::Sieve::new(name)).collect();
        Ok(Filter { tests: Some(tests.into()), wants_only_keys: false })
    }
}

/// Its methods fail with what they expected.
struct Parser<'a> {
    rest: &'a str,
    /// The text from the token on that was looked at last.
    token: &'a str,
}

impl<'a> Parser<'a> {
    fn tests(&mut self, tests: &mut Tests) -> Result<(), &'static str> {
        loop {
            if self.takes(".") {
                tests.names.push(
                    self.text(|c| c.is_alphanumeric() || "_-".contains(c)).ok_or("the name of a field")?,
                );
                tests.of_fields.push(self.comparison()?);
            } else if matches!(self.word(char::is_alphanumeric), "parcel" | "id") {
                let operator = self.operator()?;
                let parcel = self.text(|c| c.is_alphanumeric() || "_-./:+".contains(c));
                tests.of_parcel.push((operator, parcel.ok_or("a parcel, which may be in double quotes,")?));
            } else {
                return Err("`parcel`, or a dot and the name of a field,");
            }
            match self.word(|c| !c.is_whitespace() && c != '.') {
                "" if self.rest.is_empty() => return Ok(()),
                "and" | "AND" => {}
                _ => return Err("`and`"),
            }
        }
    }

    fn comparison(&mut self) -> Result<(Operator, Scalar<'static>), &'static str> {
        let operator = self.operator()?;
        let json =
            self.json(|c| !c.is_whitespace()).filter(|json| serde_json::from_str::<IgnoredAny>(json).is_ok());
        let given = match (operator, json.and_then(json::scalar)) {
            (_, Some(Scalar::Text(text))) => Scalar::Text(Cow::Owned(text.into_owned())),
            (Operator::BeginsWith, _) => return Err("text in double quotes"),
            (_, Some(Scalar::Whole(number))) => Scalar::Whole(number),
            (_, Some(Scalar::Float(number))) => Scalar::Float(number),
            (Operator::Equal | Operator::Unequal, Some(Scalar::Bool(truth))) => Scalar::Bool(truth),
            (Operator::Equal | Operator::Unequal, Some(Scalar::Null)) => Scalar::Null,
            (Operator::Equal | Operator::Unequal, None) => {
                return Err("a number, text in double quotes, true, false or null");
            }
            _ => return Err("a number or text in double quotes"),
        };
        Ok((operator, given))
    }

    fn operator(&mut self) -> Result<Operator, &'static str> {
        let found = OPERATORS.into_iter().find(|(sign, _)| self.takes(sign));
        found.map(|(_, operator)| operator).ok_or("one of = != < <= > >= ^=")
    }

    /// Reads a string of JSON, or else a word of these characters.
    fn text(&mut self, is_in_word: fn(char) -> bool) -> Option<String> {
        let token = self.json(is_in_word)?;
        if token.starts_with('"') { serde_json::from_str(token).ok() } else { Some(token.into()) }
    }

    /// Does the same, and leaves a string as it is written.
    fn json(&mut self, is_in_word: fn(char) -> bool) -> Option<&'a str> {
        if !self.begin_token().starts_with('"') {
            return Some(self.word(is_in_word)).filter(|word| !word.is_empty());
        }
        let mut values = serde_json::Deserializer::from_str(self.rest).into_iter::<IgnoredAny>();
        values.next()?.ok()?;
        Some(self.take(values.byte_offset()))
    }

    fn word(&mut self, is_in_word: fn(char) -> bool) -> &'a str {
        let rest = self.begin_token();
        self.take(rest.find(|c| !is_in_word(c)).unwrap_or(rest.len()))
    }

    fn takes(&mut self, sign: &str) -> bool {
        self.begin_token().strip_prefix(sign).map(|rest| self.rest = rest).is_some()
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(bytes);
        self.rest = rest;
        taken
    }

    fn begin_token(&mut self) -> &'a str {
        self.rest = self.rest.trim_start();
        self.token = self.rest;
        self.rest
    }
}
