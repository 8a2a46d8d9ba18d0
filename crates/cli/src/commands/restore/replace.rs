//! Bringing back the values that a recovery has set back.
//!
//! A record is replaced only if it still has the revision that the recovery gave it, and the backup's is
//! [known to be later](crate::archive::provenance). In case that is wrong, each value is first saved as a partial backup of
//! its own, inside the backup's place. Only what has been read back from there is replaced.

use std::time::SystemTime;

use bytes::Bytes;
use rightlink_client::{Client, Condition, Error, FailureKind};
use rightlink_protocol::roster::{Roster, Salvaged};
use rightlink_tree::Fences;

use super::Restore;
use super::compare::compare;
use super::revisions::Floor;
use crate::archive::layers::divide_records;
use crate::archive::{Archive, Listed, Manifest, Origin, PART_BYTES};
use crate::bulk::{self, Fate, Record};
use crate::failure::Result;
use crate::output::{count, note};

pub struct Replacement<'a> {
    restore: &'a Restore<'a>,
    roster: &'a Roster,
    /// The backup of the replaced values.
    archive: Archive,
    origin: Origin,
}

impl<'a> Replacement<'a> {
    pub fn new(restore: &'a Restore<'a>, roster: &'a Roster, place: &Archive) -> Replacement<'a> {
        let origin = Origin { cluster: roster.cluster, began: SystemTime::now(), retention: None };
        let archive = place.inner(&format!("replaced-{:016x}", rand::random::<u64>()));
        Replacement { restore, roster, archive, origin }
    }

    /// Returns how many values it has replaced. If it cannot save them, it replaces none, and the merge goes on.
    pub fn run(&self, floor: &Floor) -> Result<u64> {
        let saved = self.save().unwrap_or_else(|failure| {
            note(format!(
                "Warning: the values that a recovery has set back could not be saved, so none is replaced: {}",
                failure.message
            ));
            Vec::new()
        });
        let replace = async |client: &Client, (part, salvaged): &(Listed, &Salvaged)| {
            floor.raise(&part.entry.fences, client, self.restore.crew).await?;
            self.replace_part(part, salvaged, client).await
        };
        Ok(self.restore.crew.work(&saved, replace)?.into_iter().sum())
    }

    /// Makes a finished backup of the values that are to be replaced, if there are any, and returns its parts.
    fn save(&self) -> Result<Vec<(Listed, &'a Salvaged)>> {
        let ranges = Vec::from_iter(self.restore.parts.iter().flat_map(|part| {
            let salvages = self.roster.salvages().overlapping(&part.fences);
            salvages.filter_map(|salvaged| Some((salvaged.keys.intersect(&part.fences)?, salvaged)))
        }));
        let save = async |client: &Client, &(ref keys, salvaged): &(Fences, &'a Salvaged)| {
            let parts = self.save_range(keys, salvaged, client).await?;
            Ok(Vec::from_iter(parts.into_iter().map(|part| (part, salvaged))))
        };
        let mut saved = self.restore.crew.work(&ranges, save)?.concat();
        saved.sort_by(|(left, _), (right, _)| left.entry.fences.low.cmp(&right.entry.fences.low));
        let parts = Vec::from_iter(saved.iter().map(|(part, _)| part.entry.clone()));
        let records: u64 = parts.iter().map(|part| part.records).sum();
        if records > 0 {
            self.archive.write_manifest(&Manifest {
                origin: self.origin,
                parts: Some(parts),
                start: None,
            })?;
            note(format!(
                "Replacing {} that a recovery has set back. What the cluster had is saved in {}, as a partial backup.",
                count(records, "value"),
                self.archive.show()
            ));
        }
        Ok(saved)
    }

    async fn save_range(&self, keys: &Fences, salvaged: &Salvaged, client: &Client) -> Result<Vec<Listed>> {
        let Restore { view, at_risk, crew, .. } = self.restore;
        let part = view.read(keys)?;
        let differing = compare(&part, at_risk, client, crew).await?.differing;
        let later = view.superseding(keys, differing, salvaged)?;
        let found = for_each(&later, async |(key, _)| self.as_salvaged(key, salvaged, client).await).await?;
        let outdated =
            later.iter().zip(&found).filter_map(|(&(key, _), found)| Some((key, &found.as_ref()?.value[..])));
        let write = |part| self.archive.make().and_then(|()| self.archive.write_part(0, &part));
        divide_records(outdated, PART_BYTES, self.origin).into_iter().map(write).collect()
    }

    /// Returns the cluster's record of `key`, unless that has been written since it was salvaged.
    async fn as_salvaged(
        &self,
        key: &[u8],
        salvaged: &Salvaged,
        client: &Client,
    ) -> Result<Option<rightlink_client::Entry>> {
        let found =
            self.restore.crew.insist(async || client.lookup(Bytes::copy_from_slice(key)).await).await?;
        Ok(found.filter(|found| salvaged.gave(found.revision)))
    }

    async fn replace_part(&self, saved: &Listed, salvaged: &Salvaged, client: &Client) -> Result<u64> {
        let Restore { view, crew, .. } = self.restore;
        let (old, new) = (self.archive.part(saved)?, view.read(&saved.entry.fences)?);
        let mut keys = old.records().map(|(key, _)| key).peekable();
        let records = Vec::from_iter(new.records().filter(|(key, _)| keys.next_if_eq(key).is_some()));
        let client = &client.with_timeout(crew.patience());
        let replace = async |(key, value)| {
            let Some(found) = self.as_salvaged(key, salvaged, client).await? else { return Ok(false) };
            crew.insist(async || self.put((key, value), Condition::Revision(found.revision), client).await)
                .await
        };
        Ok(for_each(&records, replace).await?.into_iter().map(u64::from).sum())
    }

    /// Returns whether the record was stored.
    async fn put(
        &self,
        (key, value): Record<'_>,
        condition: Condition,
        client: &Client,
    ) -> std::result::Result<bool, Error> {
        let result =
            client.put_if(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value), condition).await;
        match self.restore.note_write(result.map(|revision| revision.is_some())) {
            // An add-only role may replace nothing, and must still add what is lacking.
            Err(Error::Refused { kind: Some(FailureKind::Denied), .. }) => Ok(false),
            result => result.or_else(|error| Fate::after(error).map(|_| false)),
        }
    }
}

/// Makes a request for each record, many at once, and returns the results in order.
async fn for_each<'a, T>(
    records: &[Record<'a>],
    request: impl AsyncFn(Record<'a>) -> Result<T>,
) -> Result<Vec<T>> {
    let (all, mut results) = (Vec::from_iter(0..records.len()), Vec::new());
    bulk::put_all(records, &all, |position| request(records[position]), |_, result| results.push(result))
        .await;
    results.into_iter().collect()
}
