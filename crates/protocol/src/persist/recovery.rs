//! Reading the disk back after a restart, and judging whether it can be trusted.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;

use super::checkpoint::Row;
use super::{Lineage, Log, LogRecord, Page, Pages};
use crate::consensus::{Membership, Saved};
use crate::replica::{IncarnationMap, Token};
use crate::roster::{Roster, Settings};
use crate::state::{GroupState, Leaf};
use crate::storage::{GroupMark, LogSeq, Mark, PageId, Recovered};
use crate::{Start, codec};

pub struct Recovery {
    pub replicas: BTreeMap<GroupId, RecoveredReplica>,
    pub lineage: Lineage,
    pub roster: Roster,
    pub clock: Stamp,
    pub log: Log,
    pub pages: Pages,
}

pub struct RecoveredReplica {
    pub saved: Saved,
    pub state: GroupState,
    /// It is known to have lost data.
    pub forgetful: bool,
    /// The mark proves that it has lost none.
    pub proven: bool,
    /// A watermark or the mark says that it has lost none, but it must first ask the other voters.
    pub provisional: bool,
    /// What its last clean stop left, if it has not taken part since.
    pub token: Option<Token>,
    pub incarnations: IncarnationMap,
    /// The mark shows that this process follows the one that held the machine's incarnation (Rule 12).
    pub inherits: bool,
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
            provisional: false,
            token: None,
            incarnations: IncarnationMap::default(),
            inherits: false,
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
        self.token = None;
        (self.saved, self.forgetful, self.state.ledger) = (Saved::default(), true, Default::default());
    }
}

impl Recovery {
    pub fn new(disk: Recovered, roster: Roster, start: Start) -> Recovery {
        let last = LogSeq(disk.covered.0 + disk.log.len() as u64);
        let mut recovery = Recovery {
            replicas: BTreeMap::new(),
            lineage: Lineage::default(),
            roster,
            clock: Stamp::default(),
            log: Log::new(last, disk.log.iter().map(|batch| batch.len()).sum()),
            pages: Pages::default(),
        };
        recovery.load_checkpoint(disk.rows, disk.pages);
        let mut misfits = BTreeSet::new();
        recovery.lineage.advance(disk.covered);
        for (seq, batch) in (disk.covered.0 + 1..).zip(&disk.log) {
            recovery.replay(batch, &mut misfits);
            recovery.lineage.advance(LogSeq(seq));
        }
        let marked: Vec<Start> = disk.mark.iter().chain(&disk.watermark).flat_map(Mark::starts).collect();
        recovery.judge(disk.mark, disk.watermark, !disk.damaged && misfits.is_empty());
        recovery.lineage.push(start);
        // Any number of starts may reach a checkpoint and die before their first sync moves the mark.
        recovery.lineage.trim(&marked);
        recovery.log.append(&LogRecord::Started(start));
        recovery
    }

    fn replica(&mut self, group: GroupId) -> &mut RecoveredReplica {
        self.replicas.entry(group).or_insert_with(|| RecoveredReplica::empty(group, &self.roster.settings))
    }

    fn load_checkpoint(&mut self, rows: Vec<(Vec<u8>, Vec<u8>)>, stored: Vec<PageId>) {
        // The claims on pages that no leaf turns out to name are dropped with this map, which frees them.
        let mut claims: BTreeMap<PageId, Page> =
            stored.into_iter().map(|id| (id, self.pages.adopt(id))).collect();
        for (_, row) in rows {
            match codec::decode(&row).expect("the store checks its rows and their format") {
                Row::Machine { lineage, clock } => (self.lineage, self.clock) = (lineage, clock),
                Row::Roster(roster) if roster.edition > self.roster.edition => {
                    self.roster = roster.into_owned()
                }
                Row::Roster(_) => {}
                Row::Group { group, saved, forgetful, token, incarnations, ledger } => {
                    let replica = self.replica(group);
                    (replica.token, replica.incarnations) = (token, incarnations);
                    (replica.saved, replica.forgetful, replica.state.ledger) =
                        (saved, forgetful, ledger.into_owned());
                }
                Row::Node { group, node } => {
                    let mut claim = |id| claims.entry(id).or_insert_with(|| self.pages.adopt(id)).clone();
                    let node = node.map_leaf(|row| Leaf::from_row(row, &mut claim));
                    self.replica(group).state.nodes.insert(node);
                }
            }
        }
        self.replicas.values_mut().for_each(|replica| replica.state.nodes.take_unsaved(|_, _| {}));
    }

    /// `misfits` are the groups whose log does not follow on from the checkpoint, as when only one of the two
    /// was restored from a copy.
    fn replay(&mut self, mut batch: &[u8], misfits: &mut BTreeSet<GroupId>) {
        while !batch.is_empty() {
            match codec::decode_next(&mut batch).expect("the log checks its batches and their format") {
                LogRecord::Started(start) => {
                    // That start found the same misfits, recorded the loss, and went on from what did fit.
                    misfits.clear();
                    self.lineage.push(start);
                }
                LogRecord::Founded { group, membership, roster } => {
                    self.replica(group).found(membership, roster);
                }
                LogRecord::Ballot { group, ballot } => self.replica(group).saved.ballot = ballot,
                LogRecord::Forgetful { group, forgetful } => self.replica(group).forgetful = forgetful,
                LogRecord::Token { group, token } => self.replica(group).token = token,
                // A later entry might happen to have the right index, and would then follow the wrong ones.
                LogRecord::Entries { group, .. } if misfits.contains(&group) => {}
                LogRecord::Entries { group, first, entries, committed } => {
                    let fits = self.replica(group).saved.replay(first, entries.into_owned(), committed);
                    misfits.extend((!fits).then_some(group));
                }
                LogRecord::Installed { group, index } => {
                    misfits.extend((self.replica(group).saved.applied.index < index).then_some(group));
                }
                LogRecord::Committed { group, index } => {
                    let saved = &mut self.replica(group).saved;
                    saved.committed = saved.committed.max(index);
                }
                LogRecord::Incarnations { group, map } => drop(self.replica(group).incarnations.merge(&map)),
                LogRecord::Dropped { group } => self.replica(group).reset(),
                LogRecord::Roster(roster) if roster.edition > self.roster.edition => self.roster = *roster,
                LogRecord::Roster(_) => {}
            }
        }
    }

    /// The first proof of Rule 9: the mark moved with every sync, so a disk that is not behind it has
    /// forgotten nothing. The watermark is a copy of the mark that outlives a reboot. Without either, nothing is
    /// known either way.
    fn judge(&mut self, mark: Option<Mark>, watermark: Option<Mark>, whole: bool) {
        // A watermark may have been restored with the disk, so it is never proof by itself.
        let marks: Vec<Mark> = mark.into_iter().chain(watermark.map(Mark::into_provisional)).collect();
        for (&group, replica) in &mut self.replicas {
            let marks = || marks.iter().filter_map(|mark| mark.about(group));
            let went_back =
                marks().filter_map(|mark| mark.reached).any(|(start, seq)| !self.lineage.holds(start, seq));
            // A disk that has claimed an incarnation since did so on another computer, where a copy may still run.
            let has_not_claimed_since = |mark: GroupMark| {
                mark.reached
                    .and_then(|(start, _)| self.lineage.starts_after(start))
                    .is_some_and(|starts| !replica.incarnations.has_claim_by(&starts))
            };
            replica.inherits =
                !replica.forgetful && marks().filter(|mark| mark.proven).any(has_not_claimed_since);
            if went_back || !whole {
                // The next sync moves the mark, so this must be on disk by then to survive another restart.
                replica.forgetful = true;
                self.log.append(&LogRecord::Forgetful { group, forgetful: true });
            }
            replica.provisional = !replica.forgetful && marks().any(|mark| mark.proven || mark.provisional);
            replica.proven = !replica.forgetful && replica.token.is_none() && replica.inherits;
        }
        self.log.succeed(marks);
    }
}
