//! Each call's arguments and results. A new feature is one arm here, and one method in each library.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, TryStreamExt};
use rightlink_client::{
    AtomicAction, AtomicOutcome, AtomicStep, Bulk, Client, Condition, Error, Filter, Grouping, OpenSnapshot,
    Revision, ScanRange, Selection, Table,
};
use rightlink_wire::TableId;

use crate::frame::{Body, Fields, invalid, malformed};
use crate::pages::Source;

pub enum Ending {
    Done(Body),
    Pages(Box<Source>),
    ConditionFailed { key: Bytes, message: String },
}

pub fn writes(name: &[u8]) -> bool {
    matches!(name, b"put" | b"delete" | b"put_many" | b"delete_many" | b"delete_range" | b"atomic")
}

/// Reads a call's table and snapshot. The table is as the call `table` gave it, which serves for a later sidecar too.
pub fn narrow(mut client: Client, fields: &mut Fields) -> Result<Client, Error> {
    if let Some(table) = fields.optional_bytes()? {
        let mut table = Fields::from(table);
        let (name, id) = (table.text()?, TableId::of(&table.bytes()?).ok_or_else(malformed)?);
        client = client.with_table(Some(Table::known(name, id)));
    }
    if let Some(snapshot) = fields.optional_text()? {
        client = client.at(snapshot.trim().parse().map_err(invalid)?);
    }
    Ok(client)
}

pub async fn make(client: Client, bulk: &Bulk, name: &[u8], mut fields: Fields) -> Result<Ending, Error> {
    let body = Body::default();
    Ok(Ending::Done(match name {
        b"get" => match client.lookup(fields.bytes()?).await? {
            Some(entry) => body.bytes(entry.value).number(entry.revision.0),
            None => body,
        },
        b"put" => {
            let (key, value) = (fields.bytes()?, fields.bytes()?);
            match condition(&mut fields)? {
                None => body.number(client.put_returning_revision(key, value).await?.unwrap_or_default().0),
                Some(condition) => match client.put_if(key.clone(), value, condition).await? {
                    Some(revision) => body.number(revision.0),
                    None => return Ok(condition_failed(key, condition)),
                },
            }
        }
        b"delete" => match (fields.bytes()?, condition(&mut fields)?) {
            (key, None) => client.delete(key).await.map(|()| body)?,
            (key, Some(condition)) if client.delete_if(key.clone(), condition).await? => body,
            (key, Some(condition)) => return Ok(condition_failed(key, condition)),
        },
        // These are boxed, so that the task of a plain lookup stays small.
        _ => return make_larger(bulk.with_client(client.clone()), client, name, fields).boxed_local().await,
    }))
}

async fn make_larger(bulk: Bulk, client: Client, name: &[u8], mut fields: Fields) -> Result<Ending, Error> {
    let body = Body::default();
    Ok(Ending::Done(match name {
        b"get_many" => body.list(bulk.get_many(fields.all(Fields::bytes)?).await?, Body::optional_bytes),
        b"put_many" => {
            failures(bulk.put_many(fields.all(|record| Ok((record.bytes()?, record.bytes()?)))?).await)
        }
        b"delete_many" => failures(bulk.delete_many(fields.all(Fields::bytes)?).await),
        b"delete_range" => client.clear(fields.bytes()?, Some(fields.bytes()?)).await.map(|()| body)?,
        b"atomic" => match client.atomic(fields.all(step)?).await? {
            AtomicOutcome::Written(revision) => body.number(revision.0),
            AtomicOutcome::ConditionFailed { key, condition } => return Ok(condition_failed(key, condition)),
        },
        b"where" => {
            let max_staleness = Duration::from_micros(fields.number()?);
            let answers = client.where_many(fields.all(Fields::bytes)?, max_staleness);
            body.list(answers.try_collect::<Vec<_>>().await?, |body, found| {
                let gap = found.gap.as_ref();
                body.bytes(found.scans.packed())
                    .optional_bytes(gap.map(|gap| &gap.reason))
                    .optional_number(gap.and_then(|gap| gap.complete_until))
                    .optional_number(found.staleness_ms())
            })
        }
        b"count" => {
            let (selection, filter, is_consistent) =
                (selection(&mut fields)?, filter(&mut fields)?, fields.flag()?);
            let grouping = match &fields.bytes()?[..] {
                b"total" => Grouping::Total,
                b"depot" => Grouping::Depot,
                b"hour" => Grouping::Hour,
                _ => return Err(malformed()),
            };
            body.list(
                client.count_as(selection, filter, grouping, is_consistent).await?,
                |body, (bucket, records)| {
                    body.optional_number(bucket.depot).optional_number(bucket.hour).number(records)
                },
            )
        }
        b"table" => {
            let describe = |table: &Table| Body::default().bytes(table.name()).bytes(table.id().prefix());
            let table = client.table(&fields.text()?).await?.current_table().map(describe);
            body.optional_bytes(table.as_ref().map(Body::as_bytes))
        }
        b"open_snapshot" => {
            let (keys, keep) = (fields.range()?, Duration::from_micros(fields.number()?));
            let OpenSnapshot { snapshot, .. } = client.open_snapshot(&keys, keep).await?;
            body.bytes(snapshot.id.to_string()).number(snapshot.revision.0).list(&snapshot.gaps, Body::range)
        }
        b"keep_snapshot" => {
            let id = fields.text()?.trim().parse().map_err(invalid)?;
            let (keys, keep) = (fields.range()?, Duration::from_micros(fields.number()?));
            body.number(client.keep_snapshot(id, &keys, keep).await?.is_some())
        }
        _ => return Ok(Ending::Pages(Box::new(source(client, name, fields)?))),
    }))
}

fn source(client: Client, name: &[u8], mut fields: Fields) -> Result<Source, Error> {
    Ok(match name {
        b"scan" => {
            let (from, to) = (fields.bytes()?, fields.optional_bytes()?);
            let range = ScanRange { from, to, reverse: fields.flag()?, limit: fields.optional_number()? };
            Source::Scan(client.scan(range).filtered(filter(&mut fields)?))
        }
        b"export" => {
            Source::Export(client.export_as(selection(&mut fields)?, filter(&mut fields)?, fields.flag()?))
        }
        b"changes" => {
            let (selection, cursor) = (selection(&mut fields)?, fields.bytes()?);
            let (follows, is_from_now) = (fields.flag()?, fields.flag()?);
            Source::Feed(client.read_feed(selection, cursor, follows, is_from_now))
        }
        _ => {
            let name = name.escape_ascii();
            return Err(invalid(format!("this `rightlink` program is too old for the call `{name}`")));
        }
    })
}

/// Reads whether there is a condition, whether that is for no record, and otherwise the revision that it asks for.
fn condition(fields: &mut Fields) -> Result<Option<Condition>, Error> {
    match (fields.flag()?, fields.flag()?, fields.number()?) {
        (false, ..) => Ok(None),
        (true, true, _) => Ok(Some(Condition::Absent)),
        (true, false, 0) => {
            Err(invalid("a condition needs a revision above zero, or must ask for no record"))
        }
        (true, false, revision) => Ok(Some(Condition::Revision(Revision(revision)))),
    }
}

fn step(fields: &mut Fields) -> Result<AtomicStep, Error> {
    let (action, key, value) = (fields.bytes()?, fields.bytes()?, fields.bytes()?);
    let action = match &action[..] {
        b"put" => AtomicAction::Put(value),
        b"delete" => AtomicAction::Delete,
        b"check" => AtomicAction::Check,
        _ => return Err(invalid("a step must put, delete or check")),
    };
    Ok(AtomicStep { key, action, condition: condition(fields)? })
}

fn selection(fields: &mut Fields) -> Result<Selection, Error> {
    let (keys, depots) = (fields.range()?, fields.optional_text()?);
    let (since, until) = (fields.optional_number()?, fields.optional_number()?);
    Selection { keys, since, until, ..Selection::default() }.of_depots(depots.as_deref())
}

fn filter(fields: &mut Fields) -> Result<Filter, Error> {
    Ok(fields.text()?.parse::<Filter>().map_err(invalid)?.with_only_keys(fields.flag()?))
}

fn failures(failures: Vec<(Bytes, Error)>) -> Body {
    Body::default().list(failures, |body, (key, error)| body.error(&error).bytes(key))
}

fn condition_failed(key: Bytes, condition: Condition) -> Ending {
    let finding = match condition {
        Condition::Revision(revision) => format!("no record with revision {}", revision.0),
        _ => "a record".into(),
    };
    let message =
        format!("the key {} has {finding}. Nothing was changed.", rightlink_client::ScanKey::show_key(&key));
    Ending::ConditionFailed { key, message }
}
