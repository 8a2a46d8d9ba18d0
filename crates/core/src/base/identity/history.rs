//! Telling whether two replicas have applied the same entries, long after those have left their logs.
//!
//! Raft names an entry by its index and term, which is enough while every disk keeps its promises. One that has gone
//! back can elect a second leader in a term, or apply entries that were never committed. Its state then differs from
//! the group's at the same index, and nothing in Raft would notice.
//!
//! So a leader signs the first entry of its term with its process's random [`Start`](crate::Start), and each replica
//! keeps a running hash of the first entries that it has applied. One process never writes two entries at one index
//! in one term. So two logs with the same hash at an index have the same entries up to there.

use std::collections::VecDeque;

use rightlink_tree::GroupId;
use rightlink_wire::Receipt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::base::codec;
use crate::base::raft::Entry;
use crate::{Index, Term};

/// How many terms are remembered from before the entries that every member has. A former member that has missed more
/// cannot be compared.
const TERMS_KEPT: usize = 512;
/// How many terms an [`Ending`] keeps when it is shortened. Every roster carries those of the groups that were removed last.
const TERMS_IN_SHORT_ENDING: usize = 32;
/// An [`Ending`] notes a leap as a last term that begins here. No log is that long, so earlier releases pass over it.
const LEAP_INDEX: Index = Index(u64::MAX);

/// Names the entries of a log up to an index. The default is the empty prefix, with which every log begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub index: Index,
    hash: u64,
}

/// Stands for all the prefixes of one history that end in one term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(u64);

impl Prefix {
    /// Returns the prefix that a receipt names. It may have only half of its hash until it is [resolved](History::resolve).
    pub fn of(receipt: &Receipt) -> Prefix {
        Prefix { index: Index(receipt.log_index()), hash: receipt.hash }
    }

    /// Returns the receipt for this prefix of the log of `group`, which must be committed.
    pub fn receipt(self, group: GroupId, recovery: u16) -> Receipt {
        Receipt { group, index: self.index.0, hash: self.hash, recovery }
    }

    /// Returns a receipt's prefix with the whole hash of `known`, if the two end in one term.
    pub fn resolved_by(self, known: Prefix) -> Option<Prefix> {
        (self.hash as u32 == known.hash as u32).then_some(Prefix { hash: known.hash, ..self })
    }

    pub fn signature(self) -> Signature {
        Signature(self.hash)
    }

    /// Returns the prefix that ends with the next entry.
    pub fn followed_by(self, entry: &Entry) -> Prefix {
        let index = self.index.next();
        let mix = |leader| xxh3_64_with_seed(&codec::encode(&(index, entry.term, leader)), self.hash);
        Prefix { index, hash: entry.leader.map_or(self.hash, mix) }
    }
}

/// How another replica's applied prefix stands to this replica's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// This log begins with it.
    Shared,
    /// This log does not have it, but may yet come to.
    Lacking,
    /// This replica has applied other entries. At most one of the two has the group's history.
    Forked,
    /// It ends before the oldest term that is remembered.
    TooOld,
}

impl Comparison {
    /// Whether this log has the prefix, or has left it too far behind to tell.
    pub fn is_covered(self) -> bool {
        matches!(self, Comparison::Shared | Comparison::TooOld)
    }
}

/// The prefixes that end with the first entry of each of the latest applied terms, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(VecDeque<Prefix>);

impl Default for History {
    fn default() -> History {
        History([Prefix::default()].into())
    }
}

impl History {
    /// Notes that the entry at `index` has been applied.
    pub fn apply(&mut self, index: Index, entry: &Entry) {
        if entry.leader.is_some() {
            let before = self.up_to(Index(index.0 - 1)).expect("the latest term is remembered");
            self.0.push_back(before.followed_by(entry));
        }
    }

    /// Whether [`History::trim`] may have anything to forget.
    pub fn is_long(&self) -> bool {
        self.0.len() > TERMS_KEPT
    }

    /// Forgets the oldest terms, given that every member has the log up to `index`.
    pub fn trim(&mut self, index: Index) {
        let begun = self.0.partition_point(|first| first.index <= index);
        self.0.drain(..begun.saturating_sub(TERMS_KEPT));
    }

    /// The first entry of the latest term that has been applied.
    pub fn term_began_at(&self) -> Option<Index> {
        self.0.back().map(|first| first.index)
    }

    /// Returns a receipt's prefix with its whole hash, if it ends in a term that is remembered.
    pub fn resolve(&self, prefix: Prefix) -> Option<Prefix> {
        self.0.iter().rev().find_map(|&first| prefix.resolved_by(first))
    }

    /// Whether the prefix has the hash of a term that began only after its end. No log has ever had such a prefix.
    pub fn is_before_its_term(&self, prefix: Prefix) -> bool {
        self.0.iter().any(|first| first.hash == prefix.hash && prefix.index < first.index)
    }

    /// Returns the prefix that ends at `index`, which must have been applied, unless its term is forgotten.
    pub fn up_to(&self, index: Index) -> Option<Prefix> {
        self.0.iter().rfind(|first| first.index <= index).map(|first| Prefix { index, ..*first })
    }
}

/// The latest terms of a log. It stands in for a group that is gone, when a replica returns to be compared with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    last: Index,
    terms: History,
}

impl Ending {
    /// The ending of a log that has applied `history` up to `applied`, and goes on with these entries.
    pub fn of(history: &History, applied: Index, unapplied: impl Iterator<Item = Entry>) -> Ending {
        let (mut last, mut terms) = (applied, history.clone());
        for entry in unapplied {
            last = last.next();
            terms.apply(last, &entry);
        }
        terms.0.drain(..terms.0.len().saturating_sub(TERMS_KEPT));
        Ending { last, terms }
    }

    /// Notes the `term` of the log's last entry, if the group has ever [leapt](Term::after_leap).
    pub fn in_term(mut self, term: Term) -> Ending {
        if term.has_leapt_since(Term::default()) {
            self.terms.0.push_back(Prefix { index: LEAP_INDEX, hash: term.0 });
        }
        self
    }

    /// Whether the log is known to have ended after a leap since `term`.
    pub fn has_leapt_since(&self, term: Term) -> bool {
        self.terms
            .0
            .back()
            .is_some_and(|last| last.index == LEAP_INDEX && Term(last.hash).has_leapt_since(term))
    }

    /// Forgets the oldest terms, so that at most `extra` are left beyond those of a short ending. Returns how many are.
    pub(crate) fn shorten(&mut self, extra: usize) -> usize {
        self.keep_latest_terms(TERMS_IN_SHORT_ENDING + extra);
        self.terms.0.len().saturating_sub(TERMS_IN_SHORT_ENDING)
    }

    /// Forgets all older terms. The ending then covers fewer prefixes, and no others.
    pub fn keep_latest_terms(&mut self, count: usize) {
        let terms = &mut self.terms.0;
        terms.drain(..terms.len().saturating_sub(count));
    }

    pub fn into_short(mut self) -> Ending {
        self.shorten(0);
        self
    }

    /// Whether the log is known to have begun with these entries.
    pub fn covers(&self, prefix: Prefix) -> bool {
        prefix.index <= Index::FOUNDING || (prefix.index <= self.last && self.may_lead_to(prefix))
    }

    /// Whether the log begins with these entries, or will if its last term goes on that far.
    pub fn may_lead_to(&self, prefix: Prefix) -> bool {
        self.terms.up_to(prefix.index) == Some(prefix)
    }

    /// Returns a receipt's prefix in the form in which it can be compared with this log.
    pub fn resolve(&self, prefix: Prefix) -> Prefix {
        self.terms.resolve(prefix).unwrap_or(prefix)
    }

    /// Returns the prefix that is the whole log.
    pub fn whole(&self) -> Prefix {
        self.terms.up_to(self.last).expect("the latest term is remembered")
    }

    /// Whether no continuation of the log can begin with these entries: it has others in their place, or has ended their term.
    pub fn rules_out(&self, prefix: Prefix) -> bool {
        let is_of_past_term = self.terms.0.iter().rev().skip(1).any(|first| first.hash == prefix.hash);
        self.lacks(prefix) && (prefix.index <= self.last || is_of_past_term)
    }

    /// Whether the log is known not to have begun with these entries. Of a term that it has forgotten, neither is known.
    pub fn lacks(&self, prefix: Prefix) -> bool {
        !self.covers(prefix) && self.terms.up_to(prefix.index).is_some()
    }
}
