//! The backup's side of a merge.

use rightlink_protocol::TimeOfDay;
use rightlink_protocol::admin::merge::Rebuilt;
use rightlink_protocol::recovery::merge::{Theirs, is_comparable, lost_history_in};
use rightlink_protocol::roster::Roster;
use rightlink_tree::{Fences, Key, Point, RangeSet, Record, Records, Revision};
use rightlink_wire::Lineage;

use super::plan::Piece;
use crate::archive::Stored;
use crate::archive::view::View;
use crate::commands::restore::tables::Placement;
use crate::failure::Result;

/// What is known of a table of the cluster's whose number is not that of the backup's table of the same name.
#[derive(Clone, Copy, Default)]
pub struct Renumbered {
    /// The merge has made it, or is to undo the drop of the backup's table. So no key of it has been deleted unseen.
    pub begins_empty: bool,
    /// It was made after a recovery had lost the backup's table.
    pub replaces_lost_one: bool,
    /// The backup's history had dropped it by this time.
    pub dropped_by: Option<TimeOfDay>,
}

/// What one point of a backup has of a range.
pub struct Source<'a> {
    view: &'a View,
    /// They have the cluster's keys.
    pub records: Records,
    /// With this, the view has other keys, and is not asked about them.
    pub renumbered: Option<Renumbered>,
    spared: RangeSet,
    deletes: Vec<&'a (Fences, Revision)>,
    /// The records that it once had, if they have been [read](Source::read_removed).
    removed: Records,
    newest: Revision,
    /// How many runs of recoveries its cluster had had, if it says.
    recoveries: Option<u32>,
    /// It is of the cluster from which this one was forked, and may follow a recovery of which the fork never heard.
    has_diverged: bool,
    /// This cluster has had at most one run of a recovery since.
    is_recent: bool,
    /// The first of its own keys.
    low: Key,
}

impl<'a> Source<'a> {
    pub fn read(view: &'a View, piece: &Piece, placement: &Placement, roster: &Roster) -> Result<Source<'a>> {
        let (part, spared) = match (&piece.saved, piece.renumbered) {
            (Some(saved), None) => view.read_with_spared(saved).map(|(part, spared)| (Some(part), spared))?,
            (Some(saved), Some(_)) => (Some(placement.read(view, saved)?), RangeSet::default()),
            (None, _) => Default::default(),
        };
        let mut records = Records::default();
        for Stored { key, value, revision } in part.iter().flat_map(|part| part.stored()) {
            records.push(Record { key, value: Some(value), revision });
        }
        let own = piece.saved.as_ref().filter(|_| piece.renumbered.is_none());
        let low = piece.saved.as_ref().unwrap_or(&piece.keys).low.clone();
        let recoveries = view.recoveries(&low);
        let known = u16::from(roster.recoveries_before_fork()).into();
        let has_diverged = placement.cluster != roster.cluster && recoveries.is_none_or(|runs| runs > known);
        Ok(Source {
            view,
            newest: records.newest_revision(),
            records,
            renumbered: piece.renumbered,
            spared,
            removed: Records::default(),
            deletes: own.into_iter().flat_map(|keys| view.deletes(keys)).collect(),
            recoveries,
            has_diverged,
            is_recent: u32::from(u16::from(roster.recoveries())) <= recoveries.unwrap_or(0) + 1,
            low,
        })
    }

    /// Whether a drop that it shows followed every write which was salvaged. Clients may have used the table again if an earlier
    /// recovery, a fork or a rollback had undone the drop, and none of those need have put its keys at risk.
    pub fn drops_follow(&self, rebuilt: &Rebuilt) -> bool {
        !self.has_diverged
            && is_comparable(self.view.lineage(&self.low), rebuilt)
            && (self.is_recent || rebuilt.cutoff.newest < self.view.complete_below(&self.low))
    }

    pub fn read_removed(&mut self, piece: &Piece) -> Result {
        if self.renumbered.is_none() {
            let part = self.view.read_removed(&piece.keys)?;
            part.records().for_each(|(key, value)| _ = self.removed.push(Record::new(key, Some(value))));
        }
        Ok(())
    }

    /// Whether it had this very record, until somebody deleted it.
    pub fn has_seen_delete_of(&self, key: &[u8], value: Option<&[u8]>) -> bool {
        self.removed.get(key).is_some_and(|record| record.value == value) && self.lacks_only_deleted(key)
    }

    /// Returns the first of `keys` that it has up to one revision.
    pub fn first_alike(&self, keys: &Fences) -> Fences {
        match self.renumbered {
            Some(_) => keys.clone(),
            None => self.view.complete_below_in(keys).swap_remove(0).0,
        }
    }

    /// A recovery begins no lineage, so one that the cluster does not know makes that of the backup unknown too.
    pub fn lineage(&self, key: &[u8]) -> Lineage {
        if self.has_diverged { Lineage::UNKNOWN } else { self.view.lineage(key) }
    }

    /// Returns what it has of a key whose record, if any, has this revision.
    pub fn of(
        &self,
        key: &[u8],
        record: Option<Revision>,
        deleted_at: Option<Revision>,
        rebuilt: &Rebuilt,
    ) -> Theirs {
        Theirs {
            record,
            is_spared: record.is_some() && self.spared.covers(Point::At(key)),
            complete_to: self.complete_to(key, rebuilt),
            lineage: self.lineage(key),
            deleted_at,
            may_have_run_on: self.view.may_have_write_after(rebuilt.began, key),
            may_follow_loss: self.recoveries != Some(0),
        }
    }

    /// Returns the revision of the last delete that it knows of, for each of these ascending keys.
    pub fn last_deletes(&self, keys: &[&[u8]]) -> Vec<Option<Revision>> {
        let mut last = vec![None; keys.len()];
        for (range, revision) in &self.deletes {
            let first = keys.partition_point(|&key| key < &range.low[..]);
            let among = keys[first..].iter().take_while(|key| range.contains(key)).zip(&mut last[first..]);
            among.for_each(|(_, last)| *last = Some(*revision).max(*last));
        }
        last
    }

    /// Whether a write of this key may have expired before the backup read it.
    pub fn may_lack(&self, key: &[u8]) -> bool {
        self.renumbered.is_none() && self.view.may_lack(key)
    }

    pub fn lacks_only_deleted(&self, key: &[u8]) -> bool {
        self.view.lacks_only_deleted(key)
    }

    /// Whether it says up to which revision it has every write of this key.
    pub fn knows_its_place(&self, key: &[u8]) -> bool {
        self.view.complete_below(key) != Revision::NONE
    }

    /// Whether a key that it lacks may have been deleted at a revision that says nothing.
    pub fn may_have_deleted(&self, key: &[u8], rebuilt: Option<&Rebuilt>) -> bool {
        // Another history's revisions may have passed those of the recovery.
        let has_outrun = |rebuilt: &Rebuilt| {
            self.view.complete_below(key) > rebuilt.resumed_at
                && !self.view.may_have_write_after(rebuilt.began, key)
        };
        self.view.may_have_deleted(key) || rebuilt.is_some_and(has_outrun)
    }

    /// Whether its history may have deleted a key that a client has put since the recovery. Only a machine's remains would show that.
    pub fn may_hide_delete(&self, key: &[u8], rebuilt: &Rebuilt) -> bool {
        self.view.may_have_write_after(rebuilt.began, key) && !self.view.is_of_remains(key)
    }

    /// Returns the revision up to which it has every write that `key` had in its lost history.
    pub fn complete_to(&self, key: &[u8], rebuilt: &Rebuilt) -> Revision {
        let complete_to = Revision(self.view.complete_below(key).0.saturating_sub(1));
        // A full copy that began before a recovery may have read these keys after it.
        let spans_earlier_loss = (complete_to.next()..=self.newest).contains(&rebuilt.earlier_loss_below);
        if self.newest >= rebuilt.resumed_at || spans_earlier_loss {
            return Revision::NONE;
        }
        lost_history_in(complete_to, rebuilt)
    }
}
