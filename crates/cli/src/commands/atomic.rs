//! `rightlink atomic`

use std::io::{self, Read};

use rightlink_client::{AtomicAction, AtomicOutcome, AtomicStep, Condition, Revision};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::import::Text;
use crate::failure::{Exit, Result};
use crate::notation::{InTable, Notation};
use crate::output;
use crate::target::Target;

pub const EXAMPLE: &str = r#"Move a parcel to another truck, unless that has left:
  rightlink atomic --table loads <<EOF
  {"delete": "17/truck-7/1Z9", "if_revision": 41}
  {"put": "17/truck-9/1Z9", "value": "loaded", "if_absent": true}
  {"check": "17/truck-9", "if_revision": 38}
  EOF"#;

/// The largest write fits into this, even if each of its bytes is escaped.
const MAX_INPUT_BYTES: u64 = 8 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// Print the revision of the records that were put, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

/// A step as it is written. A misspelt or null condition must not pass for none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    put: Option<String>,
    delete: Option<String>,
    check: Option<String>,
    /// The key's bytes, which `scan` and `changes` give beside text that may not be exact.
    key_hex: Option<String>,
    value: Option<Box<RawValue>>,
    #[serde(default)]
    if_absent: bool,
    #[serde(default, deserialize_with = "even_null")]
    if_revision: Option<Box<RawValue>>,
}

fn even_null<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<Option<Box<RawValue>>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// Returns what a string says, and any other JSON as it is written.
fn text_of(json: &RawValue) -> Result<String> {
    match json.get() {
        string if string.starts_with('"') => {
            serde_json::from_str(string).map_err(|e| Exit::BadInput.because(e))
        }
        other => Ok(other.into()),
    }
}

impl Line {
    fn into_step(self, notation: Notation) -> Result<AtomicStep> {
        let bad = |problem: &str| Exit::BadInput.because(problem);
        let (key, action) = match (self.put, self.delete, self.check, self.value) {
            (Some(key), None, None, Some(value)) => {
                (key, AtomicAction::Put(notation.value(text_of(&value)?.into())?))
            }
            (None, Some(key), None, None) => (key, AtomicAction::Delete),
            (None, None, Some(key), None) => (key, AtomicAction::Check),
            _ => return Err(bad(r#"give "put" with a "value", or "delete", or "check""#)),
        };
        let condition = match (self.if_absent, self.if_revision) {
            (true, Some(_)) => return Err(bad(r#"give "if_absent" or "if_revision", not both"#)),
            (false, Some(json)) => {
                let revision = text_of(&json)?.parse::<Revision>();
                Some(Condition::Revision(revision.map_err(|_| bad(&format!("{json} is not a revision")))?))
            }
            (if_absent, None) => if_absent.then_some(Condition::Absent),
        };
        if matches!(action, AtomicAction::Put(_)) {
            notation.check_time(&key)?;
        }
        let typed = notation.key_in_json(&key)?;
        let exact = self.key_hex.map(|hex| Notation { hex: true, ..notation }.key(&hex)).transpose()?;
        if exact
            .as_ref()
            .is_some_and(|exact| *exact != typed && notation.in_json(exact, Notation::show_key) != key)
        {
            return Err(bad(r#"the key disagrees with its "key_hex""#));
        }
        Ok(AtomicStep { key: exact.unwrap_or(typed), action, condition })
    }
}

/// Reads objects that follow each other, or are in an array.
fn read_steps(input: impl Read, notation: Notation) -> Result<Vec<AtomicStep>> {
    let bad = |error: serde_json::Error| Exit::BadInput.because(error);
    let (mut input, mut bytes) = (Text::without_flag(input), Vec::new());
    input
        .unsplit()
        .take(MAX_INPUT_BYTES)
        .read_to_end(&mut bytes)
        .map_err(|error| Exit::BadInput.because(error))?;
    if bytes.len() as u64 == MAX_INPUT_BYTES {
        return Err(Exit::BadInput.because("the input is far beyond an atomic write's limit of 512 KiB."));
    }
    let text =
        input.decoded(bytes).map_err(|problem| Exit::BadInput.because(format!("the input: {problem}.")))?;
    let objects: Vec<&RawValue> = match text.trim_start().starts_with('[') {
        true => serde_json::from_str(&text),
        false => serde_json::Deserializer::from_str(&text).into_iter().collect(),
    }
    .map_err(bad)?;
    // The parser would also take an array for the fields in their order.
    let read = |json: &str| match json.starts_with('{') {
        true => serde_json::from_str::<Line>(json).map_err(bad)?.into_step(notation),
        false => Err(Exit::BadInput.because("expected a JSON object")),
    };
    let step = |(object, number): (&RawValue, usize)| {
        read(object.get())
            .map_err(|failure| Exit::BadInput.because(format!("step {number}: {}", failure.message)))
    };
    objects.into_iter().zip(1..).map(step).collect()
}

pub async fn run(target: &Target, Args { json, table, notation }: Args) -> Result {
    let notation = table.enter(target, notation).await?;
    let steps = read_steps(io::stdin(), notation).map_err(|failure| failure.and("Nothing was changed."))?;
    match target.client().await?.atomic(steps).await? {
        AtomicOutcome::Written(revision) if json => {
            output::line(serde_json::json!({ "revision": revision.to_string() }))?;
        }
        AtomicOutcome::Written(_) => {}
        AtomicOutcome::ConditionFailed { key, condition } => {
            return Err(super::put::unmet(condition, &notation.show_key(&key)));
        }
    }
    Ok(())
}
