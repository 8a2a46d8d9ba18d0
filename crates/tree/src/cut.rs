//! Where to split.
//!
//! Keys that arrive in time order land at an *edge*. What lies behind an edge will hardly change again, so
//! it should be left nearly full. An edge is seldom the end of its node: the next depot's keys, or one key
//! with a wrong date, lie beyond it. So the cut follows where inserts have been landing.

use crate::{FactMap, Key, Record, Records, shared_len};

/// How full to leave a node behind an edge. The rest is room for late arrivals.
const FILL_BEHIND_EDGE: f64 = 0.9;
/// The most that an even split leaves in a part.
const FILL_EVEN: f64 = 0.75;
/// What lies beyond an edge is cut off if it takes this much of a node, so that the edge moves light.
const COLD_TAIL: f64 = 0.125;
/// It is cut off too, however small, if it shares this many fewer bytes with the edge than the edge's own keys do.
const GAP_BYTES: usize = 3;

/// What one leaf may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeafLimits {
    pub records: usize,
    pub bytes: usize,
}

impl LeafLimits {
    /// A single record is never too much, however large.
    pub fn exceeded_by(&self, records: usize, bytes: usize) -> bool {
        records > 1 && (records > self.records || bytes > self.bytes)
    }

    fn share_of(&self, record: &Record<'_>) -> f64 {
        (1.0 / self.records as f64).max(record.packed_len() as f64 / self.bytes as f64)
    }
}

/// The keys at which to cut a leaf of two records or more.
pub fn leaf_cuts(records: &Records, limits: LeafLimits) -> Vec<Key> {
    let shares: Vec<f64> = records.iter().map(|record| limits.share_of(&record)).collect();
    let edge = leaf_edge(records);
    let mut positions = cut_positions(&shares, edge);
    if let Some(edge) = edge.filter(|&edge| is_gap(records, edge) && positions.last() < Some(&edge)) {
        positions.push(edge);
    }
    positions.into_iter().map(|at| Key::between(records.at(at - 1).key, records.at(at).key)).collect()
}

/// The keys at which to cut an interior node of two children or more.
pub fn interior_cuts(children: &FactMap, fanout: usize) -> Vec<Key> {
    let facts: Vec<_> = children.iter().collect();
    // Versions rise with each split, so the newest child is where the splitting goes on.
    let newest = (0..facts.len()).max_by_key(|&at| facts[at].version);
    let edge = newest.map(|at| at + 1).filter(|&edge| edge > facts.len() / 2);
    let positions = cut_positions(&vec![1.0 / fanout as f64; facts.len()], edge);
    positions.into_iter().map(|at| facts[at].fences.low.clone()).collect()
}

/// The position just after the latest inserts, if they landed together.
fn leaf_edge(records: &Records) -> Option<usize> {
    let mut latest = records.latest_positions((records.len() / 4).clamp(1, 16));
    latest.sort_unstable();
    // A few of them may be late uploads.
    let (first, last) = (latest[latest.len() / 4], *latest.last()?);
    (last - first <= records.len() / 3 && last >= records.len() / 2).then_some(last + 1)
}

/// Whether the keys from `edge` on are strangers to those before. An edge that dragged them along would never have
/// a long prefix, and its hints would tell nothing apart.
fn is_gap(records: &Records, edge: usize) -> bool {
    let shared = |a: usize, b: usize| shared_len(records.at(a).key, records.at(b).key);
    edge < records.len() && shared(edge - 1, edge) + GAP_BYTES <= shared(edge / 2, edge - 1)
}

/// Where to cut entries that take these shares of a full node. There is always at least one cut.
fn cut_positions(shares: &[f64], edge: Option<usize>) -> Vec<usize> {
    assert!(shares.len() >= 2);
    let mut cuts = Vec::new();
    if let Some(edge) = edge {
        cuts = fill(&shares[..edge], FILL_BEHIND_EDGE);
        if shares[edge..].iter().sum::<f64>() > COLD_TAIL {
            cuts.push(edge);
        }
    }
    if cuts.is_empty() {
        let total: f64 = shares.iter().sum();
        let parts = (total / FILL_EVEN).ceil().max(2.0);
        let largest = shares.iter().copied().fold(0.0, f64::max);
        cuts = fill(shares, total / parts + largest / 2.0);
    }
    if cuts.is_empty() { vec![shares.len() / 2] } else { cuts }
}

/// Cuts wherever the next entry would take a part above `limit`.
fn fill(shares: &[f64], limit: f64) -> Vec<usize> {
    let (mut cuts, mut filled) = (Vec::new(), 0.0);
    for (position, share) in shares.iter().enumerate() {
        if position > 0 && filled + share > limit {
            cuts.push(position);
            filled = 0.0;
        }
        filled += share;
    }
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: LeafLimits = LeafLimits { records: 100, bytes: usize::MAX };

    /// How many records each part gets when keys arrive in this order.
    fn parts(arrivals: impl IntoIterator<Item = u32>) -> Vec<usize> {
        let mut records = Records::default();
        for key in arrivals {
            records.insert(Record::new(&key.to_be_bytes(), Some(b"")));
        }
        let ends = leaf_cuts(&records, LIMITS).into_iter().map(|cut| records.position(&cut));
        let ends: Vec<usize> = [0].into_iter().chain(ends).chain([records.len()]).collect();
        ends.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    #[test]
    fn an_append_leaves_the_left_nearly_full() {
        assert!(matches!(parts(0..101)[..], [89..=90, _]));
    }

    #[test]
    fn a_key_from_next_year_does_not_hide_the_edge() {
        assert!(matches!(parts([1_000_000].into_iter().chain(0..100))[..], [89..=90, _]));
    }

    #[test]
    fn the_next_depot_is_cut_off_from_the_edge() {
        assert_eq!(parts((5000..5030).chain(0..71)), [71, 30]);
    }

    #[test]
    fn even_one_stranger_is_cut_off() {
        assert!(matches!(parts([1 << 30].into_iter().chain(0..100))[..], [89..=90, _, 1]));
    }

    #[test]
    fn scattered_inserts_split_evenly() {
        assert!(matches!(parts((0..101).map(|n| n * 37 % 101))[..], [50..=51, _]));
    }

    #[test]
    fn a_leaf_that_overflowed_many_times_is_cut_once() {
        let parts = parts(0..500);
        assert_eq!(parts.len(), 6);
        assert!(parts.iter().all(|&records| records <= 90));
    }
}
