//! Adding up what the groups say that they have yet to index.
//!
//! A round is complete once the keys of the groups that have answered tile the key space. So a leaf that is between two groups
//! shows as a gap.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Key, Revision};
use rightlink_wire::{Gap, Receipt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::base::coverage::Coverage;
use crate::base::planted::planted;
use crate::message::index::{Backlog, Backlogs, Findings, ParcelHash, Unindexed};
use crate::ops::index::entry;
use crate::roster::IndexBuild;

/// A receipt of each group that has answered a round.
///
/// A group can go back in time only by an election, which changes the hash in its receipts. So whoever has accepted these needs
/// no others until the digest changes.
#[derive(Default)]
pub struct Terms {
    /// It covers the hashes of the groups that have keys. Zero stands for none.
    pub digest: u64,
    /// In the order of their groups.
    pub receipts: Vec<Receipt>,
}

impl Terms {
    pub fn of(&self, group: GroupId) -> Option<Receipt> {
        let place = self.receipts.binary_search_by_key(&group, |receipt| receipt.group).ok()?;
        Some(self.receipts[place])
    }
}

pub struct Tally {
    findings: Findings,
    /// What the checksums of the groups that have answered lack of that of all keys.
    missing: u32,
    /// Why one of the others has not answered.
    silence: Option<String>,
}

impl Tally {
    pub fn new(build: IndexBuild) -> Tally {
        let mut all = Coverage::default();
        all.insert(&Fences::all());
        let findings = Findings {
            build,
            lag: Some(Duration::ZERO),
            terms: 1,
            unindexed_since: Some(u64::MAX),
            ..Findings::default()
        };
        Tally { findings, missing: all.total(), silence: None }
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    pub fn note_silence(&mut self, reason: String) {
        self.silence = Some(reason);
    }

    pub fn hear(&mut self, backlogs: Backlogs, receipt: Option<Receipt>) {
        let Backlogs { backlog, unindexed, unindexed_since, lag } = backlogs;
        let Backlog { build, coverage, owes_since, records_left, is_blocked, has_lost_entries, .. } = backlog;
        if !unindexed.is_empty() {
            self.findings.unindexed_since = self.findings.unindexed_since.min(micros_of(unindexed_since));
        }
        self.findings.unindexed.join(unindexed);
        self.findings.receipts.extend(receipt);
        self.missing = self.missing.wrapping_sub(coverage);
        if coverage != 0 {
            let term =
                |receipt: Receipt| xxh3_64_with_seed(&receipt.hash.to_le_bytes(), receipt.group.0.into());
            self.findings.terms = self.findings.terms.wrapping_add(receipt.map_or(0, term));
            let lag = lag.filter(|_| build == self.findings.build);
            self.findings.lag = self.findings.lag.zip(lag).map(|(others, own)| others.max(own));
        }
        if is_blocked {
            let reason = "the index cannot start, since there are keys that begin with eight bytes of 0xff";
            self.findings.gap = Some(Gap { reason: reason.into(), is_blocked, ..Gap::default() });
        } else if coverage != 0 && build != self.findings.build {
            self.note_gap("the index is being turned on or off", Revision::NONE);
        } else if has_lost_entries {
            let reason = "a damaged leaf of the index was given up, so turn the index off and on";
            self.note_gap(reason, Revision::NONE);
            self.findings.lag = None;
        } else if let Some(since) = owes_since.filter(|_| coverage != 0) {
            let reason =
                if since == Revision::NONE { "the index is being built" } else { "the index is behind" };
            self.note_gap(reason, since).records_left += records_left;
        }
    }

    /// Notes that scans may be missing, of those that were written from the time `since` on.
    fn note_gap(&mut self, reason: &str, since: Revision) -> &mut Gap {
        let until = micros_of(since);
        let gap = self.findings.gap.get_or_insert(Gap { complete_until: Some(u64::MAX), ..Gap::default() });
        if until < gap.complete_until {
            (gap.complete_until, gap.reason) = (until, reason.into());
        }
        gap
    }

    /// Returns the findings. Their lag counts from the beginning of the round.
    pub fn end(mut self) -> Findings {
        if !self.is_complete() {
            let reason = self.silence.take().unwrap_or("keys are moving between two groups".into());
            let gap = self.note_gap("", Revision::NONE);
            if !gap.is_blocked {
                gap.reason = reason;
            }
            self.findings.lag = self.findings.lag.filter(|_| planted!(WatermarkIgnoresSilence));
        }
        self.findings.receipts.sort_unstable_by_key(|receipt| receipt.group);
        self.findings.unindexed = self.findings.unindexed.sorted();
        self.findings
    }
}

/// Reads a time as a backlog gives it.
fn micros_of(since: Revision) -> Option<u64> {
    (since > Revision::OF_FORMAT_7).then_some(since.0 / 1000)
}

/// Puts the answer about one parcel into the form of one about many.
pub fn widen(mut backlog: Backlog) -> Backlogs {
    let scan = |key: Key| Some((ParcelHash::of(entry::parcel_of(&key)?), entry::position_of_record(&key)));
    let unindexed = Unindexed::of_scans(backlog.keys.drain(..).filter_map(scan));
    Backlogs { unindexed, unindexed_since: backlog.owes_since.unwrap_or(Revision::NONE), backlog, lag: None }
}
