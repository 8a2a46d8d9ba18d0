//! `rightlink put`

use std::ffi::OsString;

use rightlink_client::{Condition, Revision};

use crate::failure::{Exit, Failure, Result};
use crate::notation::{InTable, Notation};
use crate::output;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9, or plain text with no slash
    key: String,
    /// Up to 64 KiB. Put -- before a value that begins with a hyphen
    #[arg(allow_negative_numbers = true)]
    value: OsString,
    /// Store it only if the key has no record. If it has one, exit with 1
    #[arg(long, conflicts_with = "if_revision")]
    if_absent: bool,
    /// Store it only if the key's record has this revision, from `get --json`. If not, exit with 1
    #[arg(long, value_name = "R")]
    if_revision: Option<Revision>,
    /// Print the new revision as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

pub async fn run(
    target: &Target,
    Args { key, value, if_absent, if_revision, json, table, notation }: Args,
) -> Result {
    let notation = table.enter(target, notation).await?;
    notation.check_time(&key)?;
    let (key, value) = (notation.key(&key)?, notation.value(value)?);
    let client = target.client().await?;
    let revision = match if_revision.map(Condition::Revision).or(if_absent.then_some(Condition::Absent)) {
        Some(condition) => {
            let revision = client.put_if(key.clone(), value, condition).await?;
            Some(revision.ok_or_else(|| unmet(condition, &notation.show_key(&key)))?)
        }
        None if json => client.put_returning_revision(key, value).await?,
        None => return Ok(client.put(key, value).await?),
    };
    if json {
        output::line(serde_json::json!({ "revision": revision.map(|revision| revision.to_string()) }))?;
    }
    Ok(())
}

/// Returns the failure of a write whose condition did not hold for `key`.
pub fn unmet(condition: Condition, key: &str) -> Failure {
    let finding = match condition {
        Condition::Revision(revision) => format!("has no record with revision {revision}"),
        _ => "has a record".into(),
    };
    Exit::Negative.because(format!("condition failed: {key} {finding}. Nothing was changed."))
}
