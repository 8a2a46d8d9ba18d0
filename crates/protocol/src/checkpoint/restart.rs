//! Reading the disk back after a restart, and judging whether it can be trusted.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;

use super::Row;
use crate::Start;
use crate::base::clock::Uptime;
use crate::base::codec;
use crate::base::identity::incarnation::IncarnationMap;
use crate::base::identity::receipt::HeldReceipts;
use crate::base::planted::planted;
use crate::base::raft::{Membership, Position, Saved};
use crate::cluster::audit::AuditTrail;
use crate::persist::wal::Witnessed;
use crate::persist::{Lineage, Log, LogRecord, Page, Pages};
use crate::roster::{Roster, Settings, Table};
use crate::state::leaves::redo;
use crate::state::{GroupState, Leaf, LeafRow, Node, Phase, Staging};
use crate::storage::{GroupMark, LogSeq, Mark, PageId, Recovered};

pub struct Recovery {
    pub replicas: BTreeMap<GroupId, RecoveredReplica>,
    /// What is left of replicas that were dropped. The log may have begun another replica of the same group.
    pub dropped: BTreeMap<GroupId, GroupState>,
    pub lineage: Lineage,
    pub roster: Roster,
    pub clock: Stamp,
    /// When that was read, if it is known.
    pub uptime: Option<Uptime>,
    pub log: Log,
    pub pages: Pages,
    pub receipts: HeldReceipts,
    pub audit: AuditTrail,
    /// The disk has lost data, or no mark says that it has not. A watermark may have gone back with it.
    pub is_behind: bool,
    pub lost_tables: Vec<Table>,
}

pub struct RecoveredReplica {
    pub saved: Saved,
    pub state: GroupState,
    /// It is known to have lost data.
    pub forgetful: bool,
    /// The mark proves that it has lost none.
    pub proven: bool,
    /// The watermark says so, which makes it a sound witness while it asks the other voters.
    pub fits_watermark: bool,
    /// An older release left a token as it stopped, by which a copy of this disk may have gone on since.
    has_token: bool,
    pub incarnations: IncarnationMap,
    /// The mark shows that this process follows the one that held the machine's incarnation (Rule 12).
    pub inherits: bool,
    /// Where its log ended when it was found to have another history than its leader.
    pub kept_at: Option<Position>,
    pub witnessed: Witnessed,
}

impl RecoveredReplica {
    /// A replica with nothing in it. For all that it knows, it once had something.
    pub fn empty(group: GroupId, settings: &Settings) -> RecoveredReplica {
        let state = GroupState::empty(group, settings);
        RecoveredReplica {
            saved: Saved::default(),
            state,
            forgetful: true,
            proven: false,
            fits_watermark: false,
            has_token: false,
            incarnations: IncarnationMap::default(),
            inherits: false,
            kept_at: None,
            witnessed: Witnessed::default(),
        }
    }

    /// Gives an empty replica the state with which its group began.
    pub fn found(&mut self, membership: Membership, roster: Option<Box<Roster>>) {
        self.state.found(roster.map(|roster| *roster));
        (self.saved, self.forgetful) = (Saved::founded(membership), false);
    }

    /// Empties a replica that was dropped, in such a way that the next checkpoint removes its rows.
    fn reset(&mut self) {
        self.state.nodes.retain(|_| false);
        self.state.nodes.redo_mut().discard();
        self.state.staged.abandon();
        (self.has_token, self.kept_at, self.witnessed) = Default::default();
        (self.saved, self.forgetful) = (Saved::default(), true);
        self.state.ledger.replace(Default::default());
    }
}

impl Recovery {
    pub fn new(disk: Recovered, roster: Roster, start: Start) -> Recovery {
        let last = LogSeq(disk.covered.0 + disk.log.len() as u64);
        let mut recovery = Recovery {
            replicas: BTreeMap::new(),
            dropped: BTreeMap::new(),
            lineage: Lineage::default(),
            roster,
            clock: Stamp::default(),
            uptime: None,
            log: Log::new(last, &disk.log),
            pages: Pages::default(),
            receipts: HeldReceipts::new(),
            audit: AuditTrail::default(),
            is_behind: false,
            lost_tables: Vec::new(),
        };
        recovery.pages.set_leaf_limits(recovery.roster.settings.leaf_limits());
        recovery.load_checkpoint(disk.rows, disk.pages);
        let mut misfits = BTreeSet::new();
        recovery.lineage.advance(disk.covered);
        for (seq, batch) in (disk.covered.0 + 1..).zip(disk.log) {
            recovery.replay(&batch, &mut misfits);
            recovery.lineage.advance(LogSeq(seq));
        }
        let marked: Vec<Start> = disk.mark.iter().chain(&disk.watermark).flat_map(Mark::starts).collect();
        recovery.judge(disk.mark, disk.watermark, !disk.damaged && misfits.is_empty());
        for group in misfits {
            let last = recovery.replica(group).saved.last();
            recovery.log.append(&LogRecord::Resumed { group, last });
        }
        recovery.lineage.push(start);
        // Any number of starts may reach a checkpoint and die before their first sync moves the mark.
        recovery.lineage.trim(&marked);
        // What the start has read may not have been synced.
        recovery.audit.logged_in = recovery.log.append(&LogRecord::Started(start));
        recovery
    }

    fn replica(&mut self, group: GroupId) -> &mut RecoveredReplica {
        self.replicas.entry(group).or_insert_with(|| RecoveredReplica::empty(group, &self.roster.settings))
    }

    fn load_checkpoint(&mut self, rows: Vec<(Vec<u8>, Vec<u8>)>, stored: Vec<PageId>) {
        // The claims on pages that no leaf turns out to name are dropped with this map, which frees them.
        let mut claims: BTreeMap<PageId, Page> =
            stored.into_iter().map(|id| (id, self.pages.adopt(id))).collect();
        let mut load = |mut node: Node<LeafRow>, pages: &mut Pages| {
            let mut claim = |mut row: LeafRow| {
                row.restore_filter(pages);
                Leaf::from_row(row, |id| claims.entry(id).or_insert_with(|| pages.adopt(id)).clone())
            };
            node.ext.past.load(&mut claim);
            node.map_leaf(claim)
        };
        let (mut dated, mut removals, mut redone) = (None, Vec::new(), Vec::new());
        for (_, row) in rows {
            match codec::decode(&row).expect("the store checks its rows and their format") {
                Row::Machine { lineage, clock } => (self.lineage, self.clock) = (lineage, clock),
                Row::Roster(roster) if roster.edition > self.roster.edition => {
                    self.roster = roster.into_owned()
                }
                Row::Roster(_) => {}
                Row::Uptime(reading, uptime) => dated = Some((reading, uptime)),
                Row::Audit(entry) => self.audit.insert(entry.into_owned()),
                Row::LostTables(tables) => self.lost_tables = tables.into_owned(),
                Row::TrailLost(is_lost) => self.audit.has_lost_entries = is_lost,
                Row::Receipts(held) => self.receipts = held,
                Row::Group { group, saved, forgetful, token, incarnations, ledger, kept_at } => {
                    let replica = self.replica(group);
                    (replica.has_token, replica.incarnations, replica.kept_at) =
                        (token.is_some(), incarnations, kept_at);
                    (replica.saved, replica.forgetful, replica.state.ledger) =
                        (saved, forgetful, ledger.into_owned());
                }
                Row::Witnessed { group, witnessed } => self.replica(group).witnessed = witnessed,
                Row::Removal { group, cause, keys, revision } => {
                    removals.push((group, cause, keys, revision))
                }
                Row::Redo { group, batches } => redone.push((group, batches.into_owned())),
                Row::Node { group, node } => {
                    let node = load(node, &mut self.pages);
                    self.replica(group).state.nodes.insert(node);
                }
                Row::Copy { group, phase } => self.replica(group).state.staged.set_phase(phase.into_owned()),
                Row::Staged { group, key, entry } => {
                    let entry = match entry {
                        Staging::Node(node) => Staging::Node(Box::new(load(*node, &mut self.pages))),
                        Staging::Gap(end) => Staging::Gap(end),
                    };
                    self.replica(group).state.staged.restore(key, entry);
                }
            }
        }
        for (group, cause, keys, revision) in removals {
            self.replica(group).state.ledger.ext.removals.restore(cause, keys, revision);
        }
        // A process that knew no uptime has left that of an earlier checkpoint.
        self.uptime = dated.and_then(|(reading, uptime)| (reading == self.clock).then_some(uptime));
        self.replicas.values_mut().for_each(|replica| replica.state.nodes.take_unsaved(|_, _| {}));
        redone.sort_by_key(|(_, batches)| batches[0].0);
        for (group, batches) in redone {
            redo::replay(&batches, &mut self.replica(group).state.nodes);
        }
        self.audit.take_unsaved(|_, _| {});
        let is_dropped =
            |(_, replica): &(_, RecoveredReplica)| matches!(replica.state.staged.phase(), Phase::Dropping);
        let dropped: BTreeMap<_, _>;
        (dropped, self.replicas) = std::mem::take(&mut self.replicas).into_iter().partition(is_dropped);
        self.dropped = dropped.into_iter().map(|(group, replica)| (group, replica.state)).collect();
    }

    /// `misfits` are the groups whose log does not follow on from the checkpoint, as when only one of the two
    /// was restored from a copy.
    fn replay(&mut self, mut batch: &[u8], misfits: &mut BTreeSet<GroupId>) {
        while !batch.is_empty() {
            match codec::decode_next(&mut batch).expect("the log checks its batches and their format") {
                LogRecord::Started(start) => self.lineage.push(start),
                // Only a start that ran on this very store ends a misfit. One that ran on the newer store noticed nothing.
                LogRecord::Resumed { group, last } if self.replica(group).saved.last() == last => {
                    misfits.remove(&group);
                }
                LogRecord::Resumed { group, .. } => _ = misfits.insert(group),
                LogRecord::Founded { group, membership, roster } => {
                    self.replica(group).found(membership, roster);
                }
                LogRecord::FirstFormat { group, format } => {
                    self.replica(group).state.ledger.ext.activate(format)
                }
                LogRecord::Ballot { group, ballot } => self.replica(group).saved.ballot = ballot,
                LogRecord::Forgetful { group, forgetful } => self.replica(group).forgetful = forgetful,
                LogRecord::Token { group, token } => self.replica(group).has_token = token.is_some(),
                // These speak of a log that the store does not have, so they add no entry and commit none.
                LogRecord::Entries { group, .. } | LogRecord::Committed { group, .. }
                    if misfits.contains(&group) => {}
                LogRecord::Entries { group, after, entries, committed } => {
                    let fits = self.replica(group).saved.replay(after, entries.into_owned(), committed);
                    misfits.extend((!fits).then_some(group));
                }
                LogRecord::Installed { group, index } => {
                    misfits.extend((self.replica(group).saved.applied.index < index).then_some(group));
                }
                LogRecord::Committed { group, position } => {
                    misfits.extend((!self.replica(group).saved.replay_commit(position)).then_some(group));
                }
                LogRecord::Incarnations { group, map } => drop(self.replica(group).incarnations.merge(&map)),
                LogRecord::Kept { group, last } => self.replica(group).kept_at = Some(last),
                LogRecord::Witnessed { group, witnessed } => self.replica(group).witnessed = witnessed,
                LogRecord::Dropped { group } => self.replica(group).reset(),
                LogRecord::Roster(roster) if roster.edition > self.roster.edition => {
                    let known = self.lost_tables.iter().chain(self.roster.tables().iter());
                    (self.lost_tables, self.roster) = (roster.tables().lost_among(known), *roster);
                }
                LogRecord::Roster(_) | LogRecord::Nothing => {}
                LogRecord::Audit(entry) => self.audit.insert(*entry),
                LogRecord::TrailLost(is_lost) => self.audit.has_lost_entries = is_lost,
                LogRecord::Receipts(held) => self.receipts = held,
            }
        }
    }

    /// The first proof of Rule 9: the mark moved with every sync, so a disk that is not behind it has
    /// forgotten nothing. The watermark is a copy of the mark that outlives a reboot. Without either, the disk
    /// may be an old copy.
    fn judge(&mut self, mark: Option<Mark>, watermark: Option<Mark>, whole: bool) {
        let has_mark = mark.is_some();
        // A watermark may have been restored with the disk, so it is never proof by itself.
        let marks: Vec<Mark> = mark.into_iter().chain(watermark.map(Mark::into_watermarked)).collect();
        for (&group, replica) in &mut self.replicas {
            let marks = || marks.iter().filter_map(|mark| mark.about(group));
            let went_back =
                marks().map(|mark| mark.reached).any(|(start, seq)| !self.lineage.holds(start, seq));
            // A disk that has claimed an incarnation since did so on another computer, and may have gone further there
            // than this copy shows. Such a mark says nothing in its favour.
            let has_not_claimed_since = |mark: &GroupMark| {
                self.lineage
                    .starts_after(mark.reached.0)
                    .is_some_and(|starts| !replica.incarnations.has_claim_by(&starts))
            };
            let current = || marks().filter(|mark| has_not_claimed_since(mark) || planted!(StaleMarkCounts));
            let fits = current().any(|mark| mark.has_proof());
            replica.inherits = !replica.forgetful && !replica.has_token && current().any(|mark| mark.proven);
            if replica.has_token {
                // The mark counts only as a watermark, and the marks that follow say so.
                self.log.append(&LogRecord::Token { group, token: None });
            }
            if went_back || !whole {
                // The next sync moves the mark, so this must be on disk by then to survive another restart.
                replica.forgetful = true;
                self.log.append(&LogRecord::Forgetful { group, forgetful: true });
            }
            replica.fits_watermark = !replica.forgetful && fits;
            replica.proven = !replica.forgetful && replica.inherits;
        }
        let fits = |mark: &Mark| self.lineage.holds(mark.start, mark.synced);
        self.is_behind = !whole || !has_mark || !marks.iter().all(fits);
        self.log.succeed(marks);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::base::raft::{Entry, Payload};
    use crate::persist::identity::Token;
    use crate::roster::{Applicant, FIRST_GROUP};
    use crate::state::GroupMeta;
    use crate::{ClusterId, Index, Term};

    /// A group's row stays on disk until the group changes, so this layout must be read for as long as format 6 is.
    #[test]
    fn a_groups_row_of_format_6_is_read() {
        let saved = Saved::founded(Membership::default());
        let (variant, forgetful, token, kept_at) = (2u32, false, None::<Token>, Some(saved.applied));
        let (incarnations, ledger) = (IncarnationMap::default(), GroupMeta::default());
        let row = (variant, FIRST_GROUP, &saved, forgetful, token, incarnations, ledger, kept_at);
        let applicant = Applicant { address: "a:1".into(), zone: String::new(), start: Start(1) };
        let roster = Roster::found(ClusterId(1), Settings::default(), &[applicant]);
        let disk = Recovered { rows: vec![(b"g".to_vec(), codec::encode(&row))], ..Recovered::default() };
        let replica = &Recovery::new(disk, roster, Start(2)).replicas[&FIRST_GROUP];
        assert_eq!((replica.saved.applied, replica.kept_at), (saved.applied, kept_at));
        assert_eq!(replica.witnessed, Witnessed::default());
    }

    /// The store is from before a snapshot, and so has a deposed leader's entries, which that snapshot discarded.
    #[test]
    fn a_log_that_does_not_fit_its_store_commits_nothing() {
        let (group, at) = (FIRST_GROUP, |term, index| Position { term: Term(term), index: Index(index) });
        let founded = Saved::founded(Membership::default()).applied;
        let dead = Entry { term: Term(2), payload: Payload::Commands(Bytes::new()), leader: None };
        let applicant = Applicant { address: "a:1".into(), zone: String::new(), start: Start(1) };
        let roster = Roster::found(ClusterId(1), Settings::default(), &[applicant]);
        for restart in [None, Some(LogRecord::Started(Start(2)))] {
            let entries = vec![dead.clone(); 20].into();
            let before = [
                LogRecord::Founded { group, membership: Membership::default(), roster: None },
                LogRecord::Entries { group, after: founded, entries, committed: founded.index },
                LogRecord::Installed { group, index: Index(10) },
            ];
            let records = before
                .into_iter()
                .chain(restart)
                .chain([LogRecord::Committed { group, position: at(3, 12) }]);
            let log = records.map(|record| codec::encode(&record).into()).collect();
            let recovery = Recovery::new(Recovered { log, ..Recovered::default() }, roster.clone(), Start(3));
            let replica = &recovery.replicas[&group];
            assert_eq!((replica.saved.committed, replica.forgetful), (founded.index, true));
        }
    }
}
