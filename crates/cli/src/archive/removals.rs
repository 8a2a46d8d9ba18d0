//! Which of a backup's records are gone. Only a user's delete removes one.
//!
//! A link says what is left in each range that the feed has replaced. It also says where the cluster may have lost records
//! by itself. What earlier links have there is *spared*: it stays although the cluster lacks it, now and in later links, until a delete
//! names its key. A record that is written again afterwards is like any other.

use std::collections::BTreeSet;
use std::ops::Range;

use rightlink_protocol::audit::EntryId;
use rightlink_protocol::{Retention, TimeOfDay};
use rightlink_tree::{Fences, RangeSet, Revision};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use super::chain::Link;
use rightlink_protocol::base::identity::history::Ending;

/// The last terms of some groups' logs.
type Terms = std::collections::BTreeMap<rightlink_tree::GroupId, Ending>;

/// Why records of earlier links are no longer in the cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Causes {
    /// A user has deleted these ranges, so the spared records in them go too.
    pub erased: Vec<Fences>,
    /// The leaves of these keys were given up. In a base, these are the ranges in which its own records are spared.
    pub spared: Vec<Fences>,
    /// Only links from before format 9 have these.
    pub expired: Vec<Expired>,
}

/// The keys that a retention may have removed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Expired {
    pub retention: Retention,
    pub horizon: TimeOfDay,
}

/// What the cluster has reported of expiry and of its history, as it does from format 9 on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reported {
    /// The records that earlier links have in these ranges are spared, if they are dated before `expired_before`.
    pub expired: Vec<Fences>,
    /// See [`Watch::expired_before`].
    pub expired_before: Option<TimeOfDay>,
    /// Only the release `49cb1986` has a use for this.
    pub terms: Option<Terms>,
}

/// The keys of which a backup may lack changes, if the cluster says what it has forgotten, as it does from format 10 on.
/// The backup is exact for all others.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Exceptions {
    /// Scans with earlier dates may have expired before the full copy read them, or before the cluster said what it forgot.
    pub dated_before: Option<TimeOfDay>,
    /// Whether leaves have been given up, and with them the writes that no link had.
    pub has_given_up: bool,
}

/// What `49cb1986` inferred of removals before format 9. A backup whose last link still has one cannot be continued.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Watch {
    recoveries: u16,
    retention: Option<Retention>,
    retention_changes: Option<u64>,
    lapsed: Vec<Expired>,
    lapsed_by: Stamp,
    known_entries: BTreeSet<EntryId>,
    giving_up: Vec<Fences>,
    /// Scans with earlier dates may have expired, and taken along a write that no link had copied yet.
    pub expired_before: Option<TimeOfDay>,
    rewound: Vec<(Fences, Revision)>,
    last_in_force: Option<Retention>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    InCluster,
    Spared,
    Deleted,
}

pub fn range_set<'a>(ranges: impl IntoIterator<Item = &'a Fences>) -> RangeSet {
    let mut set = RangeSet::default();
    ranges.into_iter().for_each(|range| set.insert(range));
    set
}

/// What a base and its links say of the records before them, in their order.
pub struct Removals(Vec<Step>);

/// It applies to the records of the links before `link`.
struct Step {
    link: u64,
    erased: RangeSet,
    spared: RangeSet,
    expired: Vec<Expired>,
    /// See [`Reported::expired`].
    expired_in: RangeSet,
    expired_before: TimeOfDay,
    replaced: RangeSet,
}

impl Step {
    fn new(link: u64, Link { replaced, causes, reported, .. }: &Link) -> Step {
        let single_keys = replaced.iter().filter(|range| reported.is_none() && range.only_key().is_some());
        Step {
            link,
            erased: range_set(single_keys.chain(&causes.erased)),
            spared: range_set(&causes.spared),
            expired: causes.expired.clone(),
            expired_in: range_set(reported.iter().flat_map(|reported| &reported.expired)),
            expired_before: reported.as_ref().and_then(|it| it.expired_before).unwrap_or_default(),
            replaced: range_set(replaced),
        }
    }

    fn may_delete(&self, keys: &Fences) -> bool {
        self.replaced.overlapping(keys).chain(self.erased.overlapping(keys)).next().is_some()
    }

    fn may_spare(&self, keys: &Fences) -> bool {
        let expired =
            self.expired.iter().filter_map(|by| by.retention.expired_range_from(&keys.low, by.horizon));
        let named = self.spared.overlapping(keys).chain(self.expired_in.overlapping(keys));
        named.chain(expired).any(|range| range.overlaps(keys))
    }
}

impl Removals {
    pub fn new(base: &Link, links: &[Link]) -> Removals {
        let later = links.iter().map(|link| Step::new(link.number, link));
        let later = later.filter(|step| step.may_delete(&Fences::all()) || step.may_spare(&Fences::all()));
        Removals([Step::new(base.number + 1, base)].into_iter().chain(later).collect())
    }

    pub fn may_delete(&self, keys: &Fences) -> bool {
        self.0.iter().any(|step| step.may_delete(keys))
    }

    /// Returns where among `keys` the base's records are spared, if no link can have changed the fate of any of them.
    pub fn as_in_base(&self, keys: &Fences) -> Option<Vec<Fences>> {
        let (base, later) = self.0.split_first().expect("the base has a step");
        let spares_more = !base.spared.encloses(keys) && later.iter().any(|step| step.may_spare(keys));
        let spared = base.spared.overlapping(keys).filter_map(|range| range.intersect(keys));
        (!spares_more && !self.may_delete(keys)).then(|| spared.collect())
    }

    /// Returns the fate of each record, given its key and the last link that wrote it. The keys ascend, and lie among `keys`.
    pub fn fates(&self, records: &[(&[u8], u64)], keys: &Fences) -> Vec<Fate> {
        let places = |range: &Fences| {
            let first = records.partition_point(|(key, _)| *key < &range.low[..]);
            first..first + records[first..].partition_point(|(key, _)| range.high.is_above(key))
        };
        let mut unwritten = Vec::from_iter(0..records.len());
        unwritten.sort_by_key(|&place| std::cmp::Reverse(records[place].1));
        // Each record leaves each set once, so a range that thousands of links replace is not gone through for each.
        let (mut in_cluster, mut spared) = (BTreeSet::new(), BTreeSet::new());
        for step in &self.0 {
            in_cluster.extend(std::iter::from_fn(|| unwritten.pop_if(|place| records[*place].1 < step.link)));
            for range in step.spared.overlapping(keys) {
                spared.extend(take(&mut in_cluster, places(&range), |_| true));
            }
            for range in step.expired_in.overlapping(keys) {
                let is_dated =
                    |&place: &usize| Retention::is_dated_before(records[place].0, step.expired_before);
                spared.extend(take(&mut in_cluster, places(&range), is_dated));
            }
            for Expired { retention, horizon } in &step.expired {
                let mut from = 0;
                while let Some(&next) = in_cluster.range(from..).next()
                    && let Some(range) = retention.expired_range_from(records[next].0, *horizon)
                {
                    from = places(&range).end;
                    let has_expired = |&place: &usize| retention.has_expired(records[place].0, *horizon);
                    spared.extend(take(&mut in_cluster, places(&range), has_expired));
                }
            }
            for range in step.replaced.overlapping(keys).chain(step.erased.overlapping(keys)) {
                take(&mut in_cluster, places(&range), |_| true);
            }
            for range in step.erased.overlapping(keys) {
                take(&mut spared, places(&range), |_| true);
            }
        }
        let mut fates = vec![Fate::Deleted; records.len()];
        in_cluster.into_iter().chain(unwritten).for_each(|place| fates[place] = Fate::InCluster);
        spared.into_iter().for_each(|place| fates[place] = Fate::Spared);
        fates
    }
}

/// Removes the chosen ones of these places from `set`, and returns them.
fn take(set: &mut BTreeSet<usize>, places: Range<usize>, is_chosen: impl Fn(&usize) -> bool) -> Vec<usize> {
    let taken: Vec<_> = set.range(places).copied().filter(is_chosen).collect();
    taken.iter().for_each(|place| _ = set.remove(place));
    taken
}
