//! Making some of a standby's keys as its target has them.
//!
//! Every write takes keys to the state that they have at the target, and to no other. So writes of one turn may be repeated, and may
//! come from several followers in any order.

use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rightlink_client::{Client, Error, Reason, Scan};
use rightlink_tree::{Fences, Key, RangeSet, Record};
use rightlink_wire::{Action, Atomic, Mirror, MirrorChange, Outcome, Step, Turn, series_from};

use crate::bulk;
use crate::crew::Crew;
use crate::failure::{Exit, Result};

/// A batch ends at this size, or at the end of a depot once it has an eighth of that, since the next may be in another group.
const BATCH_BYTES: usize = 64 << 10;
const BATCHES_AT_ONCE: usize = 8;
const COMPARISONS_AT_ONCE: usize = 8;

/// A put, or with no value a delete.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

pub struct Applier<'a> {
    pub client: &'a Client,
    pub turn: Turn,
    pub crew: &'a Crew<'a>,
}

/// What a comparison has found in the standby.
#[derive(Default)]
struct Found {
    /// The places of the changes that have been made already.
    in_place: Vec<usize>,
    strangers: Vec<Key>,
}

impl Applier<'_> {
    /// Makes these changes, which ascend and lie in `range`. In the `doubted` parts of that it also removes every other record.
    pub async fn apply(
        &self,
        range: &Fences,
        changes: &[Change<'_>],
        doubted: &RangeSet,
        is_fill: bool,
    ) -> Result {
        let doubted = doubted.overlapping(range).filter_map(|keys| keys.intersect(range));
        let comparisons = stream::iter(doubted).map(async |keys| self.compare(&keys, changes).await);
        let found: Vec<_> = comparisons.buffered(COMPARISONS_AT_ONCE).try_collect().await?;
        let mut is_due = vec![true; changes.len()];
        found.iter().flat_map(|found| &found.in_place).for_each(|&place| is_due[place] = false);
        let mut due = Vec::from_iter(
            changes.iter().zip(is_due).filter_map(|(&change, is_due)| is_due.then_some(change)),
        );
        if is_fill {
            let records = Vec::from_iter(due.iter().filter_map(|&(key, value)| Some((key, value?))));
            bulk::scatter(self.client, range, &records).await;
        }
        due.extend(found.iter().flat_map(|found| &found.strangers).map(|key| (&key[..], None)));
        due.sort_by_key(|&(key, _)| key);
        stream::iter(batches(&due))
            .map(Ok)
            .try_for_each_concurrent(BATCHES_AT_ONCE, |batch| self.send(batch))
            .await
    }

    /// Reads the standby's present records of these keys. A long run of them that is not wanted is removed at once, unread.
    async fn compare(&self, keys: &Fences, changes: &[Change<'_>]) -> Result<Found> {
        let (place_of, mut found) =
            (|key: &[u8]| changes.binary_search_by_key(&key, |&(key, _)| key), Found::default());
        if let Some(key) = keys.only_key() {
            found.strangers.extend(place_of(key).is_err().then(|| key.clone()));
            return Ok(found);
        }
        let mut rest = Scan::of(keys);
        loop {
            let page = self.crew.insist(async || self.client.scan_page(rest.clone()).await).await?;
            let next_change =
                changes.get(place_of(&rest.from).unwrap_or_else(|place| place)).map(|&(key, _)| key);
            let is_unwanted = |cursor: &Bytes| next_change.is_none_or(|key| key >= &cursor[..]);
            let mut cursor = page.cursor;
            if page.rows.packed_len() >= BATCH_BYTES && cursor.as_ref().is_some_and(is_unwanted) {
                cursor = next_change.filter(|key| keys.contains(key)).map(Bytes::copy_from_slice);
                self.clear(rest.from, cursor.clone().or(rest.to.clone())).await?;
            } else {
                for (key, value) in page.rows.iter() {
                    match place_of(key) {
                        Ok(place) => {
                            found.in_place.extend((changes[place].1 == Some(value)).then_some(place))
                        }
                        Err(_) => found.strangers.push(key.into()),
                    }
                }
            }
            let Some(from) = cursor else { return Ok(found) };
            rest.from = from;
        }
    }

    async fn clear(&self, mut from: Bytes, to: Option<Bytes>) -> Result {
        while let Outcome::Cleared { cursor: Some(cursor) } =
            self.write(MirrorChange::Clear { from, to: to.clone() }).await?
        {
            from = cursor;
        }
        Ok(())
    }

    async fn send(&self, batch: &[Change<'_>]) -> Result {
        let steps = batch.iter().map(|&(key, value)| Step {
            key,
            action: value.map_or(Action::Delete, Action::Put),
            condition: None,
        });
        let steps = Atomic::new(steps).map_err(|problem| Exit::BadInput.because(problem))?;
        match self.write(MirrorChange::Steps(steps)).await? {
            Outcome::Written => Ok(()),
            Outcome::Kept if batch.len() > 1 => {
                let (left, right) = batch.split_at(batch.len() / 2);
                Box::pin(futures::future::try_join(self.send(left), self.send(right))).await.map(drop)
            }
            _ => Err(crate::failure::unexpected("a machine")),
        }
    }

    /// One whose outcome is unknown is simply made again.
    async fn write(&self, change: MirrorChange) -> Result<Outcome> {
        let (mirror, began) = (Mirror { turn: self.turn, change }, Instant::now());
        loop {
            match self.crew.retry(async || self.client.mirror(mirror.clone()).await).await {
                Err(error @ Error::Unknown { .. })
                    if error.why() != Reason::Overtaken && began.elapsed() < self.crew.patience() => {}
                result => return result.map_err(Crew::failure),
            }
        }
    }
}

fn batches<'a, 'b>(changes: &'a [Change<'b>]) -> impl Iterator<Item = &'a [Change<'b>]> {
    let (mut bytes, mut count) = (0, 0);
    changes.chunk_by(move |&(key, value), &(next, _)| {
        (bytes, count) = (bytes + Record::new(key, value).packed_len(), count + 1);
        let most = if series_from(key) == series_from(next) { BATCH_BYTES } else { BATCH_BYTES / 8 };
        let goes_on = bytes < most && count < Atomic::MAX_STEPS;
        if !goes_on {
            (bytes, count) = (0, 0);
        }
        goes_on
    })
}
