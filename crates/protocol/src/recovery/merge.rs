//! Which is the later: what a recovery has salvaged of a key, or what a backup has.
//!
//! The committed revisions of one key are in the order of its writes. A backup has each record's revision, and knows up to which
//! revision it has every put and delete. The cluster knows the same of what it has salvaged, as a [`Cutoff`]. So the two can be compared,
//! except between the bounds of the cutoff: a survivor's last entries may never have been committed, and their revisions may then have
//! gone to other writes. Each merge raises the cutoff, so a merge of an earlier backup undoes nothing.
//!
//! All of that holds on one line of history, and no further. Two writes that are on different lines are in doubt:
//!
//! - The survivor and the backup are on one line if they have the same [`Lineage`].
//! - A client's write since the recovery follows the backup's if that ended before the recovery began. Otherwise the lost history may
//!   have run on beside the new one.
//! - An earlier recovery must not lie between the two, since the later may lack what that one lost.
//!
//! So a key that a backup lacks counts as deleted only if the backup is known to have had its record, or
//! [shows the delete](Theirs::shows_delete).

use rightlink_tree::Revision;
use rightlink_wire::Lineage;

use crate::admin::merge::{Cutoff, Rebuilt};

/// What the cluster has of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ours {
    /// A client has written or deleted it since the recovery.
    Changed,
    /// A record that the recovery or a merge has stored.
    Salvaged,
    Absent,
    /// It has no record, and cannot say whether a client has deleted one.
    Unexplained,
}

/// What a backup has of that key, which is something else.
#[derive(Clone, Copy, Debug)]
pub struct Theirs {
    /// The revision of its record, if it has one. That is [`Revision::NONE`] if the backup does not say.
    pub record: Option<Revision>,
    /// The cluster had lost the record by itself, and no user had deleted it.
    pub is_spared: bool,
    /// The backup has every put and delete of the key up to this revision.
    pub complete_to: Revision,
    pub lineage: Lineage,
    /// If it has no record, the revision of a delete that it knows of.
    pub deleted_at: Option<Revision>,
    /// It may have writes that were made after the recovery began.
    pub may_have_run_on: bool,
    /// Its cluster may have had a recovery before it.
    pub may_follow_loss: bool,
}

impl Theirs {
    /// Whether it knows of a put or a delete of the lost history that the salvaged keys may lack.
    pub fn may_have_lost_write(&self, rebuilt: &Rebuilt) -> bool {
        let is_covered = |revision| {
            is_comparable(self.lineage, rebuilt)
                && revision != Revision::NONE
                && revision <= rebuilt.cutoff.complete_to
        };
        self.record.or(self.deleted_at).is_some_and(|at| at < rebuilt.resumed_at && !is_covered(at))
    }

    /// Whether it knows of a delete that followed every write which the salvaged keys may have. Even the operator's word removes no
    /// other record.
    pub fn shows_delete(&self, rebuilt: &Rebuilt) -> bool {
        let Cutoff { complete_to, newest, .. } = rebuilt.cutoff;
        let has_seen_all = lost_history_in(self.complete_to, rebuilt) >= newest;
        let is_later = |at| at > complete_to && at < rebuilt.resumed_at && (at > newest || has_seen_all);
        self.record.is_none() && self.deleted_at.is_some_and(is_later)
    }
}

/// Whether the revisions of a backup of this lineage can be compared with the cutoff.
pub fn is_comparable(lineage: Lineage, rebuilt: &Rebuilt) -> bool {
    rebuilt.cutoff.lineage.is_none_or(|own| own == lineage && own != Lineage::UNKNOWN)
}

/// Which of the two is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Later {
    Ours,
    Theirs,
    InDoubt,
}

/// Returns how much of the lost history a backup has that is `complete_to` this revision. If it has read the keys since the recovery,
/// it may lack all that they lacked.
pub fn lost_history_in(complete_to: Revision, rebuilt: &Rebuilt) -> Revision {
    if complete_to < rebuilt.resumed_at { complete_to } else { Revision::NONE }
}

/// Compares the two. The backup must be of this cluster, or of the one from which it was forked.
pub fn judge(ours: Ours, theirs: Theirs, rebuilt: &Rebuilt) -> Later {
    let &Rebuilt { cutoff: Cutoff { complete_to, newest, .. }, resumed_at, earlier_loss_below, .. } = rebuilt;
    let read_to = lost_history_in(theirs.complete_to, rebuilt);
    let known_to = read_to.max(theirs.record.unwrap_or_default());
    let has_seen_all = known_to >= newest && known_to > complete_to;
    let later = match (ours, theirs.record) {
        (Ours::Changed, _) if theirs.may_have_run_on && theirs.may_have_lost_write(rebuilt) => {
            return Later::InDoubt;
        }
        (Ours::Changed, _) => return Later::Ours,
        (_, None) if read_to == Revision::NONE => return Later::Ours,
        (Ours::Unexplained, _) => return Later::InDoubt,
        // The backup has copied what a recovery or a merge stored, or else has a client's write that the cluster has lost since.
        (_, Some(revision)) if revision >= resumed_at => {
            return if revision.is_of_salvage() { Later::Ours } else { Later::InDoubt };
        }
        _ if !is_comparable(theirs.lineage, rebuilt) => Later::InDoubt,
        // To add it destroys nothing.
        (Ours::Absent, Some(Revision::NONE)) if has_seen_all => Later::Theirs,
        (_, Some(Revision::NONE)) => Later::InDoubt,
        (Ours::Absent, _) if theirs.is_spared => {
            if known_to >= newest {
                Later::Theirs
            } else {
                Later::InDoubt
            }
        }
        _ if known_to <= complete_to => Later::Ours,
        // It claims to be later, and has an earlier record. So one of the two has a write that the other's history never had.
        (_, Some(revision)) if revision <= complete_to => Later::InDoubt,
        _ if has_seen_all => Later::Theirs,
        _ => Later::InDoubt,
    };
    // What is from after an earlier recovery may lack a write that the other side has from before it, unless a client wrote it.
    let is_before_loss = known_to < earlier_loss_below;
    let is_clients = theirs.record.is_some_and(|revision| {
        !revision.is_of_salvage() && (is_before_loss || revision >= earlier_loss_below)
    });
    // Only the last of the earlier recoveries is known, so another may lie between two states that precede it.
    let may_span_loss = newest != Revision::NONE
        && newest < earlier_loss_below
        && (!is_before_loss || theirs.may_follow_loss);
    match later {
        Later::Ours if is_before_loss => Later::InDoubt,
        Later::Theirs if may_span_loss && !is_clients => Later::InDoubt,
        later => later,
    }
}

/// Returns how far a key's history reaches once it has taken the backup's state of this `revision`. If that is of another line than the
/// rest, no later backup can be known to have had it.
pub fn reach_of_taken(revision: Revision, lineage: Lineage, rebuilt: &Rebuilt) -> Revision {
    let &Rebuilt { cutoff, resumed_at, earlier_loss_below, .. } = rebuilt;
    let was_lost_earlier = revision < earlier_loss_below && earlier_loss_below <= cutoff.newest;
    let is_on_line = revision != Revision::NONE && is_comparable(lineage, rebuilt) && !was_lost_earlier;
    if is_on_line { revision.min(resumed_at) } else { resumed_at }
}

/// Returns the cutoff of keys into which a backup has been merged that is `complete_to` this revision, and whose records that they now have
/// reach the revision `taken`. It `is_settled` if they now have every put and delete that the backup's history had.
pub fn cutoff_after(
    rebuilt: &Rebuilt,
    (lineage, complete_to): (Lineage, Revision),
    taken: Revision,
    is_settled: bool,
) -> Cutoff {
    let (read_to, was) = (lost_history_in(complete_to, rebuilt), rebuilt.cutoff);
    let is_comparable = is_comparable(lineage, rebuilt);
    let mut newest = was.newest.max(taken).max(if is_comparable { read_to } else { Revision::NONE });
    // The keys now have writes from both sides of an earlier recovery, as no backup has.
    if was.newest != Revision::NONE && (was.newest.next()..=newest).contains(&rebuilt.earlier_loss_below) {
        newest = rebuilt.resumed_at;
    }
    if !is_comparable {
        return Cutoff { newest, ..was };
    }
    Cutoff {
        complete_to: if is_settled { was.complete_to.max(read_to) } else { was.complete_to },
        newest,
        lineage: if read_to.max(taken) == Revision::NONE { was.lineage } else { Some(lineage) },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Value = Option<u8>;
    const VALUES: [Value; 3] = [None, Some(1), Some(2)];
    const RESUMED_AT: Revision = Revision(100);

    fn backup(record: Option<Revision>, complete_to: Revision) -> Theirs {
        let lineage = Lineage::FIRST;
        let (is_spared, may_have_run_on, may_follow_loss) = Default::default();
        Theirs { record, is_spared, complete_to, lineage, deleted_at: None, may_have_run_on, may_follow_loss }
    }

    fn salvage(complete_to: Revision, newest: Revision, earlier_loss_below: Revision) -> Rebuilt {
        let cutoff = Cutoff { complete_to, newest, lineage: Some(Lineage::FIRST) };
        Rebuilt { cutoff, resumed_at: RESUMED_AT, earlier_loss_below, began: Default::default() }
    }

    /// One key of a cluster after a recovery.
    #[derive(Clone, Copy, Debug)]
    struct Key {
        value: Value,
        rebuilt: Rebuilt,
        is_changed: bool,
    }

    impl Key {
        /// Merges a backup that has the first `has` writes of the `log`, and knows that it has the first `claims`. Returns whether
        /// that leaves a doubt.
        fn merge(&mut self, log: &[Value], (claims, has): (usize, usize)) -> bool {
            let (record, complete_to) = (log[has].map(|_| revision_of(has)), revision_of(claims));
            let ours = match self.value {
                _ if self.is_changed => Ours::Changed,
                Some(_) => Ours::Salvaged,
                None => Ours::Absent,
            };
            let theirs = backup(record, complete_to);
            let later = if self.value == log[has] { Later::Ours } else { judge(ours, theirs, &self.rebuilt) };
            let taken = record.filter(|_| later != Later::InDoubt).unwrap_or_default();
            if later == Later::Theirs {
                self.value = log[has];
            }
            self.rebuilt.cutoff =
                cutoff_after(&self.rebuilt, (theirs.lineage, complete_to), taken, later != Later::InDoubt);
            later == Later::InDoubt
        }
    }

    /// Other keys' writes have the odd revisions.
    fn revision_of(place: usize) -> Revision {
        Revision(2 * place as u64 + 2)
    }

    fn logs() -> impl Iterator<Item = [Value; 4]> {
        (0..27).map(|n| [None, VALUES[n % 3], VALUES[n / 3 % 3], VALUES[n / 9]])
    }

    /// Returns the pairs of places in a log of which the first is no later.
    fn spans() -> impl Iterator<Item = (usize, usize)> + Clone {
        (0..4).flat_map(|last| (0..=last).map(move |first| (first, last)))
    }

    /// A survivor has some of a key's writes, knows fewer to be committed, and may end in one that was replaced. Two backups that were
    /// read while the key changed are merged, and a client may write at any point.
    #[test]
    fn a_key_ends_as_the_latest_write_at_hand_or_is_in_doubt() {
        let (mut cases, mut doubts) = (0, 0);
        let strays =
            (1..6).flat_map(|n| VALUES.map(|value| Some((Revision(2 * n + 1), value)))).chain([None]);
        let writes = (0..3).flat_map(|when| VALUES.map(|value| Some((when, value)))).chain([None]);
        for (log, (known, has)) in logs().flat_map(|log| spans().map(move |span| (log, span))) {
            for stray in strays.clone().filter(|stray| stray.is_none_or(|(at, _)| at > revision_of(has))) {
                let (newest, value) = stray.unwrap_or((revision_of(has), log[has]));
                let rebuilt = salvage(revision_of(known), newest, Revision::NONE);
                for (one, other) in spans().flat_map(|one| spans().map(move |other| (one, other))) {
                    for write in writes.clone() {
                        let (mut key, mut is_in_doubt) = (Key { value, rebuilt, is_changed: false }, false);
                        for (step, backup) in [Some(one), Some(other), None].into_iter().enumerate() {
                            if let Some((_, value)) = write.filter(|&(when, _)| when == step) {
                                (key.value, key.is_changed, is_in_doubt) = (value, true, false);
                            }
                            is_in_doubt |= backup.is_some_and(|backup| key.merge(&log, backup));
                        }
                        // A backup promises only what it claims, and a record that it has. A write that was replaced ended as unknown.
                        let least =
                            |(claims, has): (usize, usize)| if log[has].is_some() { has } else { claims };
                        let latest = has.max(least(one)).max(least(other));
                        let is_right = match write {
                            Some((_, value)) => key.value == value && !is_in_doubt,
                            None => {
                                log[latest..].contains(&key.value) || (latest == has && key.value == value)
                            }
                        };
                        let is_exact =
                            stray.is_none() && known == has && one.0 == one.1 && other.0 == other.1;
                        assert!(
                            is_right || (is_in_doubt && !is_exact),
                            "{log:?} {known} {has} {stray:?} {one:?} {other:?} {write:?} gave {key:?}"
                        );
                        (cases, doubts) = (cases + 1, doubts + usize::from(is_in_doubt));
                    }
                }
            }
        }
        assert!(cases > 1_000_000 && doubts > 0 && doubts < cases / 10, "{doubts} of {cases}");
    }

    #[test]
    fn no_revision_of_another_lineage_decides_a_key_or_moves_the_cutoff() {
        let rebuilt = salvage(Revision(40), Revision(40), Revision::NONE);
        for (lineage, complete_to) in [Lineage::UNKNOWN, Lineage(9)].into_iter().zip([30, 70].map(Revision)) {
            for (ours, record) in
                [(Ours::Salvaged, None), (Ours::Salvaged, Some(30)), (Ours::Absent, Some(30))]
            {
                let theirs = Theirs { lineage, ..backup(record.map(Revision), complete_to) };
                assert_eq!(judge(ours, theirs, &rebuilt), Later::InDoubt);
            }
            assert_eq!(cutoff_after(&rebuilt, (lineage, complete_to), Revision::NONE, true), rebuilt.cutoff);
        }
    }

    #[test]
    fn a_clients_write_is_in_doubt_only_beside_a_lost_one_that_may_have_followed_it() {
        let rebuilt = salvage(Revision(40), Revision(40), Revision::NONE);
        let judge = |record: Option<u64>, deleted_at: Option<u64>, may_have_run_on| {
            let (record, deleted_at) = (record.map(Revision), deleted_at.map(Revision));
            let theirs = Theirs { deleted_at, may_have_run_on, ..backup(record, Revision(70)) };
            judge(Ours::Changed, theirs, &rebuilt)
        };
        for (record, deleted_at) in [(Some(50), None), (Some(0), None), (None, Some(50))] {
            assert_eq!(judge(record, deleted_at, true), Later::InDoubt);
            assert_eq!(judge(record, deleted_at, false), Later::Ours);
        }
        for (record, deleted_at) in [(Some(40), None), (Some(150), None), (None, Some(40)), (None, None)] {
            assert_eq!(judge(record, deleted_at, true), Later::Ours);
        }
    }

    /// Bug 737. An earlier recovery resumed at 50.
    #[test]
    fn no_backup_removes_a_record_that_an_earlier_recovery_may_have_kept_from_it() {
        let lacking = |complete_to| Theirs { may_follow_loss: true, ..backup(None, Revision(complete_to)) };
        let after = |rebuilt: Rebuilt, complete_to, taken| {
            let cutoff = cutoff_after(&rebuilt, (Lineage::FIRST, Revision(complete_to)), taken, false);
            Rebuilt { cutoff, ..rebuilt }
        };
        let [before, since] = [20, 60].map(|at| salvage(Revision(at), Revision(at), Revision(50)));
        assert_eq!(judge(Ours::Salvaged, lacking(70), &since), Later::Theirs);
        let with_lost_record = after(since, 40, reach_of_taken(Revision(30), Lineage::FIRST, &since));
        let merged_once = after(before, 70, Revision::NONE);
        for (rebuilt, complete_to) in [(with_lost_record, 70), (before, 70), (merged_once, 70), (before, 40)]
        {
            assert_eq!(judge(Ours::Salvaged, lacking(complete_to), &rebuilt), Later::InDoubt);
            assert!(!lacking(complete_to).shows_delete(&rebuilt));
        }
        assert_eq!(judge(Ours::Salvaged, backup(None, Revision(40)), &before), Later::Theirs);
    }

    #[test]
    fn what_an_earlier_or_a_later_loss_may_have_taken_is_in_doubt() {
        // A fork or a restore has raised the base past the counter of a survivor that took no write afterwards.
        let idle = salvage(Revision(60), Revision(60), Revision(80));
        let lost_first = backup(Some(Revision(30)), Revision(40));
        assert_eq!(judge(Ours::Absent, lost_first, &idle), Later::InDoubt);
        let rebuilt = salvage(Revision(60), Revision(60), Revision(50));
        let judge = |ours, record: Option<u64>, complete_to| {
            judge(ours, backup(record.map(Revision), Revision(complete_to)), &rebuilt)
        };
        assert_eq!(judge(Ours::Salvaged, Some(30), 40), Later::InDoubt);
        assert_eq!(judge(Ours::Salvaged, Some(53), 55), Later::Ours);
        assert_eq!(judge(Ours::Salvaged, Some(63), 70), Later::Theirs);
        assert_eq!(judge(Ours::Salvaged, Some(1024), 2000), Later::Ours);
        assert_eq!(judge(Ours::Salvaged, None, 2000), Later::Ours);
        assert_eq!(judge(Ours::Unexplained, Some(1024), 2000), Later::InDoubt, "its leaf was given up");
        assert_eq!(judge(Ours::Absent, Some(1025), 2000), Later::InDoubt, "no client has deleted it");
        assert_eq!(judge(Ours::Unexplained, Some(63), 70), Later::InDoubt);
    }
}
