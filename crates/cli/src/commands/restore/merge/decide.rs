//! What a merge does about each key of a page.

use rightlink_protocol::admin::merge::{MergePage, Rebuilt};
use rightlink_protocol::recovery::merge::{Later, Ours, judge};
use rightlink_protocol::roster::Roster;
use rightlink_tree::{Point, Revision};
use rightlink_wire::partition_of;

use super::source::{Renumbered, Source};
use crate::archive::Stored;
use crate::archive::removals::range_set;
use crate::bulk;
use crate::wall_clock;

/// The operator's word for the keys in doubt.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Choice {
    /// Leave them as the cluster has them
    Keep,
    /// Give them the backup's records, and save the cluster's. A record is removed only if the backup shows its delete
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

/// What the cluster and the backup have of one key.
#[derive(Clone, Copy)]
struct Sides<'a> {
    key: &'a [u8],
    state: Ours,
    ours: Option<&'a [u8]>,
    theirs: Option<Stored<'a>>,
    /// The revision of the last delete that the backup knows of.
    deleted_at: Option<Revision>,
    rebuilt: Option<&'a Rebuilt>,
}

/// What is known of a key of which the two sides differ.
struct Verdict {
    later: Later,
    /// The backup's state is no client's write since the recovery.
    is_of_lost_history: bool,
    /// What it means if the backup has no record.
    absence: Absence,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    Deleted,
    /// The backup is further on, but need never have had the record.
    MayBeDeleted,
    SaysNothing,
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
            let sides = Sides { key, state, ours, theirs, deleted_at, rebuilt: page.rebuilt.as_ref() };
            let action = match self.action(sides, source) {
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

    fn action(&self, sides @ Sides { key, ours, theirs, .. }: Sides<'_>, source: &Source) -> Action {
        if ours == theirs.map(|record| record.value) {
            return Action::Keep;
        }
        if theirs.is_none() && (self.undeletes || !self.is_comparable || source.may_lack(key)) {
            return Action::Keep;
        }
        let Verdict { later, is_of_lost_history, absence } = match source.renumbered {
            Some(table) => self.judge_by_table(sides, table, source),
            None => self.judge_by_revisions(sides, source),
        };
        // A later backup may still have a later write.
        let take = if is_of_lost_history { Action::Mend } else { Action::Write };
        match (later, self.word) {
            (Later::Theirs, _) => take,
            _ if ours.is_none() && self.undeletes => Action::Write,
            (Later::InDoubt, None) => Action::List,
            (Later::InDoubt, Some(Choice::Replace)) => match absence {
                _ if theirs.is_some() => take,
                Absence::Deleted => take,
                Absence::MayBeDeleted => Action::List,
                Absence::SaysNothing => Action::Keep,
            },
            _ => Action::Keep,
        }
    }

    fn judge_by_revisions(&self, sides: Sides<'_>, source: &Source) -> Verdict {
        let Sides { key, state, ours, theirs, deleted_at, rebuilt } = sides;
        let may_be_deleted =
            theirs.is_none() && state != Ours::Changed && source.may_have_deleted(key, rebuilt);
        let Some(rebuilt) = rebuilt.filter(|_| self.is_comparable) else {
            let is_ours = state == Ours::Changed || (theirs.is_none() && !source.knows_its_place(key));
            let later = if is_ours && !may_be_deleted { Later::Ours } else { Later::InDoubt };
            return Verdict { later, is_of_lost_history: false, absence: Absence::SaysNothing };
        };
        let other = source.of(key, theirs.map(|it| it.revision), deleted_at, rebuilt);
        let later = match judge(state, other, rebuilt) {
            _ if may_be_deleted => Later::InDoubt,
            Later::Theirs if theirs.is_none() && !source.lacks_only_deleted(key) => Later::InDoubt,
            later => later,
        };
        let is_further_on = other.complete_to > rebuilt.cutoff.complete_to;
        let has_seen_all = is_further_on && other.complete_to >= rebuilt.cutoff.newest;
        // The operator's word has the rest of that write made, or undone.
        let may_be_half = may_be_deleted && partition_of(key).is_some();
        let absence = match state {
            Ours::Changed if other.may_have_lost_write(rebuilt) => Absence::Deleted,
            _ if other.shows_delete(rebuilt) => Absence::Deleted,
            Ours::Salvaged if has_seen_all && source.has_seen_delete_of(key, ours) => Absence::Deleted,
            _ if may_be_half || is_further_on || other.may_have_lost_write(rebuilt) => Absence::MayBeDeleted,
            _ => Absence::SaysNothing,
        };
        Verdict { later, is_of_lost_history: other.record < Some(rebuilt.resumed_at), absence }
    }

    /// Other groups gave out the revisions of another number's keys, so only what has become of the two tables can decide.
    fn judge_by_table(&self, sides: Sides<'_>, table: Renumbered, source: &Source) -> Verdict {
        let Sides { state, ours, theirs, rebuilt, .. } = sides;
        // They have just what one recovery has left, and what clients have written since.
        let as_salvaged =
            rebuilt.filter(|it| it.cutoff.newest < it.resumed_at && it.earlier_loss_below == Revision::NONE);
        let drop = table.dropped_by.zip(as_salvaged).filter(|(_, rebuilt)| source.drops_follow(rebuilt));
        let is_superseded = drop.is_some_and(|(time, rebuilt)| time < rebuilt.began);
        let later = match state {
            Ours::Changed => Later::Ours,
            _ if ours.is_none() && table.begins_empty => Later::Theirs,
            Ours::Absent | Ours::Salvaged if is_superseded => Later::Theirs,
            _ if theirs.is_some() || table.dropped_by.is_some() => Later::InDoubt,
            // The record may be one that another backup of the lost table has brought.
            Ours::Salvaged if table.replaces_lost_one && as_salvaged.is_none() => Later::InDoubt,
            _ => Later::Ours,
        };
        let is_dropped = drop.is_some() && state == Ours::Salvaged;
        let absence = if is_dropped { Absence::Deleted } else { Absence::MayBeDeleted };
        Verdict { later, is_of_lost_history: self.is_comparable && rebuilt.is_some(), absence }
    }
}
