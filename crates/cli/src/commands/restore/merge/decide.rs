//! What a merge does about each key of a page.

use rightlink_protocol::Retention;
use rightlink_protocol::admin::merge::{MergePage, Rebuilt};
use rightlink_protocol::recovery::merge::{Later, Ours, Theirs, judge, lost_history_in};
use rightlink_tree::{Fences, Point, RangeSet, Record, Records, Revision};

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
    /// Give them the backup's records, and save the cluster's. No record is removed that may be later than the backup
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
}

/// What one point of a backup has of a range.
pub struct Source<'a> {
    view: &'a View,
    records: Records,
    newest: Revision,
    spared: RangeSet,
}

impl<'a> Source<'a> {
    pub fn read(view: &'a View, keys: &Fences) -> Result<Source<'a>> {
        let ((part, spared), mut records) = (view.read_with_spared(keys)?, Records::default());
        for Stored { key, value, revision } in part.stored() {
            records.push(Record { key, value: Some(value), revision });
        }
        Ok(Source { view, newest: records.newest_revision(), records, spared })
    }

    /// Returns the first of `keys` that it has up to one revision.
    pub fn first_alike(&self, keys: &Fences) -> Fences {
        self.view.complete_below_in(keys).swap_remove(0).0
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
    pub retention: Option<&'a Retention>,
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
        let step = |key: &'a [u8]| {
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
            let has_expired =
                || self.retention.is_some_and(|it| it.has_expired(key, now.earlier_by(it.span)));
            let action = match self.action(key, (state, ours), theirs, page.rebuilt.as_ref(), source) {
                // The cluster judges that by its own clocks, and only for a client's write.
                Action::Mend if theirs.is_some() && has_expired() => Action::Write,
                Action::List if ours.is_none() && has_expired() => Action::Expired,
                action => action,
            };
            let is_unsaved =
                matches!(action, Action::Mend | Action::Write) && ours.is_some_and(|it| !is_saved((key, it)));
            Step { key, ours, theirs, action: if is_unsaved { Action::List } else { action } }
        };
        keys.into_iter().map(step).collect()
    }

    fn action(
        &self,
        key: &[u8],
        (state, ours): (Ours, Option<&[u8]>),
        theirs: Option<Stored<'_>>,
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
        let later = match rebuilt.filter(|_| self.is_comparable) {
            _ if theirs.is_none() && state != Ours::Changed && source.view.may_have_deleted(key) => {
                Later::InDoubt
            }
            Some(rebuilt) => {
                let (record, complete_to) = (theirs.map(|it| it.revision), source.complete_to(key, rebuilt));
                let is_spared = theirs.is_some() && source.spared.covers(Point::At(key));
                may_remove = complete_to > rebuilt.cutoff.complete_to;
                is_of_lost_history = record < Some(rebuilt.resumed_at);
                match judge(state, Theirs { record, is_spared, complete_to }, rebuilt) {
                    Later::Theirs if theirs.is_none() && !source.view.lacks_only_deleted(key) => {
                        Later::InDoubt
                    }
                    later => later,
                }
            }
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
