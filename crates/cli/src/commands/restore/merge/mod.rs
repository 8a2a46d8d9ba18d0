//! Merging a backup into the ranges that a recovery has put at risk.
//!
//! Each key that differs gets the [later](rightlink_protocol::recovery::merge) of its two states, or is listed as in doubt. The keys are
//! compared twice. The first time, the records that are to be replaced or removed are saved as a partial backup of their own, inside the
//! backup's place. The second time, only what has been read back from there is given up.

mod decide;
mod pages;
mod plan;
mod source;

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use rightlink_client::{Client, Condition, Error, FailureKind};
use rightlink_protocol::admin::merge::{Cutoff, Mending, MergePage, Rebuilt};
use rightlink_protocol::recovery::merge::{cutoff_after, is_comparable, reach_of_taken};
use rightlink_protocol::recovery::{GroupRequest, RecoveryReply};
use rightlink_protocol::roster::{Catalogue, Roster};
use rightlink_tree::{Fences, High, Record, Records};
use rightlink_wire::Fill;

pub use self::decide::Choice;
use self::decide::{Action, Decider, Step};
use self::plan::Piece;
pub use self::plan::{Plan, is_own, listed_at_risk};
use self::source::Source;
use super::revisions::Floor;
use super::tables::Placement;
use super::{Args, Restore, Tally};
use crate::archive::layers::divide_records;
use crate::archive::tables::Tables;
use crate::archive::{Archive, Listed, Manifest, Origin, PART_BYTES, Part};
use crate::bulk::{self, Fate};
use crate::commands::accept_loss::describe_doubt;
use crate::failure::{Exit, Result};
use crate::output::{self, count, note};
use crate::progress::Progress;

pub struct Merge<'a> {
    restore: &'a Restore<'a>,
    plan: &'a Plan,
    placement: &'a Placement<'a>,
    decider: Decider<'a>,
    /// The backup of the records that are given up.
    archive: Archive,
    origin: Origin,
}

impl<'a> Merge<'a> {
    pub fn new(
        restore: &'a Restore<'a>,
        (plan, placement): (&'a Plan, &'a Placement<'a>),
        roster: &'a Roster,
        place: &Archive,
        args: &Args,
    ) -> Merge<'a> {
        let origin = Origin { cluster: roster.cluster, began: SystemTime::now(), retention: None };
        let archive = place.inner(&format!("replaced-{:016x}", rand::random::<u64>()));
        let decider = Decider {
            is_comparable: plan.is_comparable,
            word: if args.merge { args.doubtful } else { Some(Choice::Keep) },
            undeletes: args.undelete || !args.merge,
            roster,
        };
        Merge { restore, plan, placement, decider, archive, origin }
    }

    /// If it cannot save records, it gives none up, and they are in doubt.
    pub fn run(&self, floor: &Floor) -> Result<Tally> {
        let crew = self.restore.crew;
        if self.plan.pieces.is_empty() {
            return Ok(Tally::default());
        }
        let saved = self
            .save(crew.work(&self.plan.pieces, async |client, piece| self.save_piece(piece, client).await)?);
        let saved = saved.unwrap_or_else(|failure| {
            note(format!(
                "Warning: the values that a recovery has set back could not be saved, so none is replaced: {}",
                failure.message
            ));
            Vec::new()
        });
        let progress = Progress::begin("Merging", self.plan.pieces.len() as u64);
        let merge = async |client: &Client, piece: &Piece| {
            floor.raise(&piece.keys, client, crew).await?;
            let parts = saved.iter().filter(|part| piece.keys.encloses(&part.entry.fences));
            let parts = parts.map(|part| self.archive.part(part)).collect::<Result<Vec<_>>>()?;
            let tally = self.merge_piece(piece, &parts, client).await?;
            progress.advance(1, tally.written);
            Ok(tally)
        };
        Ok(crew.work(&self.plan.pieces, merge)?.into_iter().sum())
    }

    fn source(&self, piece: &Piece) -> Result<Source<'a>> {
        let mut source = Source::read(&self.restore.view, piece, self.placement, self.decider.roster)?;
        if self.decider.word == Some(Choice::Replace) {
            source.read_removed(piece)?;
        }
        Ok(source)
    }

    /// Finishes the backup of these parts, if there are any.
    fn save(&self, parts: Vec<Result<Vec<Listed>>>) -> Result<Vec<Listed>> {
        let mut saved = parts.into_iter().collect::<Result<Vec<_>>>()?.concat();
        saved.sort_by(|left, right| left.entry.fences.low.cmp(&right.entry.fences.low));
        let parts = Vec::from_iter(saved.iter().map(|part| part.entry.clone()));
        let records: u64 = parts.iter().map(|part| part.records).sum();
        if records > 0 {
            self.archive.write_manifest(&Manifest {
                origin: self.origin,
                parts: Some(parts),
                start: None,
                tables: Tables::of(self.decider.roster),
            })?;
            note(format!(
                "Replacing or removing {} that a recovery has set back. What the cluster had is saved in {}, as a partial backup.",
                count(records, "record"),
                self.archive.show()
            ));
        }
        Ok(saved)
    }

    /// The outer failure is the cluster's or the backup's, and the inner one that of saving.
    async fn save_piece(&self, piece: &Piece, client: &Client) -> Result<Result<Vec<Listed>>> {
        let source = self.source(piece)?;
        let (mut listed, mut given_up, mut rest) = (Vec::new(), Records::default(), Some(piece.keys.clone()));
        while let Some(keys) = rest {
            let (page, _) = self.read(&source.first_alike(&keys), client).await?;
            for step in self.decider.steps(&page, &source, |_| true) {
                if step.ours.is_some() && matches!(step.action, Action::Mend | Action::Write) {
                    given_up.push(Record::new(step.key, step.ours));
                }
            }
            rest = keys.without(&page.keys).next();
            if given_up.bytes() >= PART_BYTES || rest.is_none() {
                let records = given_up.iter().filter_map(|record| Some((record.key, record.value?)));
                for part in divide_records(records, PART_BYTES, self.origin) {
                    match self.archive.make().and_then(|()| self.archive.write_part(0, &part)) {
                        Ok(part) => listed.push(part),
                        Err(failure) => return Ok(Err(failure)),
                    }
                }
                given_up = Records::default();
            }
        }
        Ok(Ok(listed))
    }

    async fn merge_piece(&self, piece: &Piece, saved: &[Part], client: &Client) -> Result<Tally> {
        let source = self.source(piece)?;
        let saved = Vec::from_iter(saved.iter().flat_map(Part::records));
        let (mut tally, mut rest, mut moved_at) =
            (Tally::default(), Some(piece.keys.clone()), Instant::now());
        while let Some(mut keys) = rest.take() {
            let (page, group) = self.read(&source.first_alike(&keys), client).await?;
            let steps = self.decider.steps(&page, &source, |record| saved.binary_search(&record).is_ok());
            let (mut steps, mut low) = (&steps[..], page.keys.low.clone());
            rest = loop {
                let batch = take_batch(&mut steps);
                let high = steps.first().map_or(page.keys.high.clone(), |next| High::Key(next.key.into()));
                let part = Fences { low, high };
                self.write_all(batch, client, &mut tally).await?;
                if let Some(group) = group
                    && let Some(mending) = self.mending(&part, batch, &page, &source)
                {
                    self.restore.has_written.fetch_or(!mending.changes.is_empty(), Relaxed);
                    match self.ask(group, GroupRequest::Mend(mending), client).await? {
                        RecoveryReply::Mended { stored, removed } => {
                            (tally.written, tally.removed) = (tally.written + stored, tally.removed + removed)
                        }
                        _ if moved_at.elapsed() < self.restore.crew.patience() => break Some(keys),
                        _ => {
                            return Err(Exit::Refused
                                .because("the keys keep moving, or another merge is changing them."));
                        }
                    }
                }
                report(batch, self.placement.own_tables(), &mut tally)?;
                moved_at = Instant::now();
                match keys.without(&part).next() {
                    Some(later) if !steps.is_empty() => (low, keys) = (later.low.clone(), later),
                    later => break later,
                }
            };
        }
        Ok(tally)
    }

    /// Returns what the group is to do about these `keys` of the page, if anything.
    fn mending(&self, keys: &Fences, batch: &[Step], page: &MergePage, source: &Source) -> Option<Mending> {
        let was = page.rebuilt.filter(|_| self.plan.is_comparable)?;
        let mut changes = Records::default();
        for step in batch.iter().filter(|step| step.action == Action::Mend) {
            changes.push(Record::new(step.key, step.theirs.map(|record| record.value)));
        }
        let cutoff = match source.renumbered {
            // No revision orders another backup and what this one has shown of the table.
            Some(_) => Cutoff { newest: was.resumed_at, ..was.cutoff },
            None => self.cutoff_after(&keys.low, batch, &was, source),
        };
        (cutoff != was.cutoff || !changes.is_empty()).then(|| Mending {
            keys: keys.clone(),
            was,
            cutoff,
            seen: page.seen,
            changes,
            emptied: Vec::new(),
        })
    }

    /// Returns the cutoff of the keys from `low` on, once the `batch` of their steps has been taken.
    fn cutoff_after(&self, low: &[u8], batch: &[Step], was: &Rebuilt, source: &Source) -> Cutoff {
        let (lineage, complete_to) = (source.lineage(low), source.complete_to(low, was));
        let reach = |step: &Step| {
            let revision = step.theirs.map_or(complete_to, |record| record.revision);
            match step.action {
                Action::List => None,
                Action::Mend => Some(reach_of_taken(revision, lineage, was)),
                // A record that has the same value already counts too, or an earlier one of another backup could replace it.
                _ => Some(revision).filter(|&it| it < was.resumed_at && is_comparable(lineage, was)),
            }
        };
        let taken = batch.iter().filter_map(reach).max().unwrap_or_default();
        let is_settled = !self.decider.undeletes
            && !source.may_hide_delete(low, was)
            && batch.iter().all(|step| step.action != Action::List);
        cutoff_after(was, (lineage, complete_to), taken, is_settled)
    }

    /// Makes the changes that count as a client's writes, so that no later merge undoes them.
    async fn write_all(&self, batch: &[Step<'_>], client: &Client, tally: &mut Tally) -> Result {
        let writes = Vec::from_iter(batch.iter().filter(|step| step.action == Action::Write));
        let records =
            Vec::from_iter(writes.iter().map(|step| (step.key, step.theirs.map_or(&[][..], |it| it.value))));
        let (client, mut failure) = (&client.with_timeout(self.restore.crew.patience()), None);
        let ended = |position: usize, fate: Result<Option<Fate>>| match fate {
            Ok(Some(Fate::Stored)) if writes[position].theirs.is_none() => tally.removed += 1,
            Ok(Some(fate)) => tally.note(fate),
            Ok(None) => tally.denied += 1,
            Err(error) => _ = failure.get_or_insert(error),
        };
        let write = |position: usize| self.write(writes[position], client);
        bulk::put_all(&records, &Vec::from_iter(0..records.len()), write, ended).await;
        failure.map_or(Ok(()), Err)
    }

    /// Returns `None` if the caller's role may not replace records.
    async fn write(
        &self,
        &Step { key, ours, theirs, .. }: &Step<'_>,
        client: &Client,
    ) -> Result<Option<Fate>> {
        let Restore { crew, .. } = self.restore;
        let key = Bytes::copy_from_slice(key);
        let condition = match ours {
            None => Condition::Absent,
            Some(ours) => match crew.insist(async || client.lookup(key.clone()).await).await? {
                Some(found) if found.value == ours => Condition::Revision(found.revision),
                _ => return Ok(Some(Fate::Present)),
            },
        };
        let attempt = async || {
            let result = match theirs {
                Some(record) => {
                    let value = Bytes::copy_from_slice(record.value);
                    client.put_if(key.clone(), value, condition).await.map(|revision| revision.is_some())
                }
                None => client.delete_if(key.clone(), condition).await,
            };
            match self.restore.note_write(result) {
                Ok(is_made) => Ok(Some(if is_made { Fate::Stored } else { Fate::Present })),
                Err(Error::Refused { kind: Some(FailureKind::Denied), .. }) if ours.is_some() => Ok(None),
                Err(error) => Fate::after(error).map(Some),
            }
        };
        crew.insist(attempt).await
    }
}

/// Takes as many of the first `steps` as one log entry may change.
fn take_batch<'a, 'b>(steps: &mut &'a [Step<'b>]) -> &'a [Step<'b>] {
    let mut bytes = 0;
    let has_room = |step: &&Step| {
        let had_room = bytes < Fill::MAX_BYTES;
        if step.action == Action::Mend {
            bytes += Record::new(step.key, step.theirs.map(|record| record.value)).packed_len();
        }
        had_room
    };
    let count = steps.iter().take_while(has_room).count();
    steps.split_off(..count).expect("the count is within the length")
}

/// Counts the steps that change nothing, and lists those that are in doubt.
fn report(batch: &[Step], tables: Option<&Catalogue>, tally: &mut Tally) -> Result {
    for &Step { key, ours, theirs, action, is_changed } in batch {
        match action {
            Action::Mend | Action::Write => {}
            Action::Keep if ours.is_some() => tally.present += u64::from(theirs.is_some()),
            Action::Keep => tally.deleted += 1,
            Action::Expired => tally.expired += 1,
            Action::List => {
                tally.in_doubt += 1;
                let side = if is_changed { "cluster, since the recovery" } else { "cluster" };
                output::line(describe_doubt(
                    key,
                    tables,
                    [(side, ours), ("backup", theirs.map(|it| it.value))],
                ))?;
            }
        }
    }
    Ok(())
}
