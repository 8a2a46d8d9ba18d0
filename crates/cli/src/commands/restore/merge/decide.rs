//! What a merge does about each key of a page.

use rightlink_protocol::admin::merge::{MergePage, Rebuilt};
use rightlink_protocol::recovery::merge::{Later, Ours, Theirs, judge, lost_history_in};
use rightlink_protocol::roster::Roster;
use rightlink_tree::{Fences, Point, RangeSet, Record, Records, Revision};
use rightlink_wire::Lineage;

use crate::archive::Stored;
use crate::archive::removals::range_set;
use crate::archive::view::View;
use crate::bulk;
use crate::failure::Result;
use crate::wall_clock;

/// The operator's word for the keys in doubt.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Choice {
    /// Leave them as the cluster has them
    Keep,
    /// Give them the backup's records, and save the cluster's. A record is removed only if the backup shows a delete or is the newer
    Replace,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Keep,
    /// The key's group takes the backup's state as part of the lost history.
    Mend,
    /// It gets the backup's state by an ordinary conditional write.
    Write,
    /// It is in doubt.
    List,
    /// The backup's record is too old for the cluster's retention.
    Expired,
}

/// A key that one side or both have.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub key: &'a [u8],
    pub ours: Option<&'a [u8]>,
    pub theirs: Option<Stored<'a>>,
    pub action: Action,
    /// A client has written or deleted it since the recovery.
    pub is_changed: bool,
}

/// What one point of a backup has of a range.
pub struct Source<'a> {
    view: &'a View,
    records: Records,
    newest: Revision,
    spared: RangeSet,
    deletes: Vec<&'a (Fences, Revision)>,
}

impl<'a> Source<'a> {
    pub fn read(view: &'a View, keys: &Fences) -> Result<Source<'a>> {
        let ((part, spared), mut records) = (view.read_with_spared(keys)?, Records::default());
        for Stored { key, value, revision } in part.stored() {
            records.push(Record { key, value: Some(value), revision });
        }
        Ok(Source {
            view,
            newest: records.newest_revision(),
            records,
            spared,
            deletes: view.deletes(keys).collect(),
        })
    }

    /// Returns the first of `keys` that it has up to one revision.
    pub fn first_alike(&self, keys: &Fences) -> Fences {
        self.view.complete_below_in(keys).swap_remove(0).0
    }

    pub fn lineage(&self, key: &[u8]) -> Lineage {
        self.view.lineage(key)
    }

    /// Returns what it has of a key whose record, if any, has this revision.
    fn of(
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
        }
    }

    /// Returns the revision of the last delete that it knows of, for each of these ascending keys.
    fn last_deletes(&self, keys: &[&[u8]]) -> Vec<Option<Revision>> {
        let mut last = vec![None; keys.len()];
        for (range, revision) in &self.deletes {
            let first = keys.partition_point(|&key| key < &range.low[..]);
            let among = keys[first..].iter().take_while(|key| range.contains(key)).zip(&mut last[first..]);
            among.for_each(|(_, last)| *last = Some(*revision).max(*last));
        }
        last
    }

    /// Whether a key that it lacks may have been deleted at a revision that says nothing.
    fn may_have_deleted(&self, key: &[u8], rebuilt: Option<&Rebuilt>) -> bool {
        // Another history's revisions may have passed those of the recovery.
        let has_outrun = |rebuilt: &Rebuilt| {
            self.view.complete_below(key) > rebuilt.resumed_at
                && !self.view.may_have_write_after(rebuilt.began, key)
        };
        self.view.may_have_deleted(key) || rebuilt.is_some_and(has_outrun)
    }

    /// Returns the revision up to which it has every write that `key` had in its lost history.
    pub fn complete_to(&self, key: &[u8], rebuilt: &Rebuilt) -> Revision {
        // A full copy that began before the recovery may have read these keys after it.
        if self.newest >= rebuilt.resumed_at {
            return Revision::NONE;
        }
        lost_history_in(Revision(self.view.complete_below(key).0.saturating_sub(1)), rebuilt)
    }
}

pub struct Decider<'a> {
    /// Whether the backup's revisions are of this cluster's history.
    pub is_comparable: bool,
    pub word: Option<Choice>,
    /// Every key that the cluster lacks is added, and none is removed.
    pub undeletes: bool,
    pub roster: &'a Roster,
}

impl Decider<'_> {
    /// Returns a step for each key, in order. A record of the cluster's is in doubt, and not given up, unless it `is_saved`.
    pub fn steps<'a>(
        &self,
        page: &'a MergePage,
        source: &'a Source,
        is_saved: impl Fn(bulk::Record<'_>) -> bool,
    ) -> Vec<Step<'a>> {
        let mut keys =
            Vec::from_iter(page.records.iter().chain(source.records.within(&page.keys)).map(|it| it.key));
        keys.sort();
        keys.dedup();
        let (deleted, unexplained, now) =
            (range_set(&page.deleted), range_set(&page.unexplained), wall_clock::now());
        let last_deletes = source.last_deletes(&keys);
        let step = |(key, deleted_at): (&'a [u8], _)| {
            let own = page.records.get(key);
            let theirs = source.records.get(key);
            let state = match own {
                _ if page.rebuilt.is_none() => Ours::Unexplained,
                Some(record) if record.revision.is_of_salvage() => Ours::Salvaged,
                Some(_) => Ours::Changed,
                None if deleted.covers(Point::At(key)) => Ours::Changed,
                None if unexplained.covers(Point::At(key)) => Ours::Unexplained,
                None => Ours::Absent,
            };
            let ours = own.and_then(|record| record.value);
            let theirs = theirs.and_then(|it| Some(Stored { key, value: it.value?, revision: it.revision }));
            let has_expired = || {
                self.roster.retention_of(key).is_some_and(|it| it.has_expired(key, now.earlier_by(it.span)))
            };
            let action =
                match self.action(key, (state, ours), (theirs, deleted_at), page.rebuilt.as_ref(), source) {
                    // The cluster judges that by its own clocks, and only for a client's write.
                    Action::Mend if theirs.is_some() && has_expired() => Action::Write,
                    Action::List if ours.is_none() && has_expired() => Action::Expired,
                    action => action,
                };
            let is_unsaved =
                matches!(action, Action::Mend | Action::Write) && ours.is_some_and(|it| !is_saved((key, it)));
            let action = if is_unsaved { Action::List } else { action };
            Step { key, ours, theirs, action, is_changed: state == Ours::Changed }
        };
        keys.into_iter().zip(last_deletes).map(step).collect()
    }

    fn action(
        &self,
        key: &[u8],
        (state, ours): (Ours, Option<&[u8]>),
        (theirs, deleted_at): (Option<Stored<'_>>, Option<Revision>),
        rebuilt: Option<&Rebuilt>,
        source: &Source,
    ) -> Action {
        if ours == theirs.map(|record| record.value) {
            return Action::Keep;
        }
        if theirs.is_none() && (self.undeletes || !self.is_comparable || source.view.may_lack(key)) {
            return Action::Keep;
        }
        let (mut may_remove, mut is_of_lost_history) = (false, false);
        let may_be_deleted =
            theirs.is_none() && state != Ours::Changed && source.may_have_deleted(key, rebuilt);
        let later = match rebuilt.filter(|_| self.is_comparable) {
            Some(rebuilt) => {
                let other = source.of(key, theirs.map(|it| it.revision), deleted_at, rebuilt);
                may_remove =
                    other.complete_to > rebuilt.cutoff.complete_to || other.may_have_lost_write(rebuilt);
                is_of_lost_history = other.record < Some(rebuilt.resumed_at);
                match judge(state, other, rebuilt) {
                    _ if may_be_deleted => Later::InDoubt,
                    Later::Theirs if theirs.is_none() && !source.view.lacks_only_deleted(key) => {
                        Later::InDoubt
                    }
                    later => later,
                }
            }
            None if may_be_deleted => Later::InDoubt,
            None if state == Ours::Changed => Later::Ours,
            None if theirs.is_none() && source.view.complete_below(key) == Revision::NONE => Later::Ours,
            None => Later::InDoubt,
        };
        match (later, self.word) {
            (Later::Theirs, _) => Action::Mend,
            _ if ours.is_none() && self.undeletes => Action::Write,
            (Later::InDoubt, None) => Action::List,
            (Later::InDoubt, Some(Choice::Replace)) if theirs.is_some() || may_remove => {
                // A later backup may still have a later write.
                if is_of_lost_history { Action::Mend } else { Action::Write }
            }
            _ => Action::Keep,
        }
    }
}
