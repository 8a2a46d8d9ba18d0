//! Holding a long chain's links in little memory.
//!
//! Under a retention, each link names a range that has expired in every busy depot. Whether a record is spared matters only once a
//! link replaces its key. So until then, a key's later expiry takes the place of its earlier one.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, High, Key};

use super::chain::Link;

/// Consecutive links, without the expiries that later ones repeat.
#[derive(Default)]
pub struct Condensed {
    links: Vec<Link>,
    /// The expired ranges that no link has replaced since, each with the place of its link. They do not overlap.
    unreplaced: BTreeMap<Key, (High, usize)>,
}

impl Condensed {
    pub fn push(&mut self, mut link: Link) {
        for range in link.reported.iter_mut().flat_map(|reported| std::mem::take(&mut reported.expired)) {
            self.take(&range);
            self.unreplaced.insert(range.low, (range.high, self.links.len()));
        }
        let needed = Vec::from_iter(link.replaced.iter().flat_map(|range| self.take(range)));
        self.links.push(link);
        self.give_back(needed);
    }

    pub fn finish(mut self) -> Vec<Link> {
        let rest = self.take(&Fences::all());
        self.give_back(rest);
        self.links
    }

    /// Removes these keys from the unreplaced ranges, and returns what those had of them.
    fn take(&mut self, keys: &Fences) -> Vec<(Fences, usize)> {
        let first =
            self.unreplaced.range::<Key, _>(..=&keys.low).next_back().map_or(&keys.low, |(low, _)| low);
        let near = self.unreplaced.range::<Key, _>(first..).take_while(|(low, _)| keys.high.is_above(low));
        let near = near.map(|(low, (high, place))| (Fences { low: low.clone(), high: high.clone() }, *place));
        let mut taken = Vec::new();
        for (range, place) in Vec::from_iter(near.filter(|(range, _)| range.overlaps(keys))) {
            self.unreplaced.remove(&range.low);
            self.unreplaced.extend(range.without(keys).map(|rest| (rest.low, (rest.high, place))));
            taken.extend(range.intersect(keys).map(|common| (common, place)));
        }
        taken
    }

    fn give_back(&mut self, ranges: Vec<(Fences, usize)>) {
        for (range, place) in ranges {
            self.links[place].reported.as_mut().expect("the range came from there").expired.push(range);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use rightlink_client::ScanKey;
    use rightlink_protocol::TimeOfDay;

    use super::*;
    use crate::archive::Origin;
    use crate::archive::chain::Point;
    use crate::archive::removals::{Causes, Fate, Removals, Reported};

    const DATE: u64 = 1_800_000_000_000_000;

    fn key(depot: u32, time: u64) -> Vec<u8> {
        ScanKey::new(depot, DATE + time, "P").encode().into()
    }

    fn link(number: u64, [expired, replaced, erased]: [Vec<Fences>; 3]) -> Link {
        Link {
            origin: Origin { cluster: rightlink_protocol::ClusterId(1), began: UNIX_EPOCH, retention: None },
            number,
            point: Point { complete_to: UNIX_EPOCH, ended: UNIX_EPOCH },
            cursor: Vec::new(),
            replaced,
            parts: Vec::new(),
            causes: Causes { erased, ..Causes::default() },
            watch: None,
            exceptions: None,
            revocations: Default::default(),
            tables: None,
            consistent_at: None,
            tables_expired_before: None,
            reported: Some(Reported { expired, expired_before: Some(TimeOfDay(DATE + 1_000)), terms: None }),
        }
    }

    fn condense(links: impl IntoIterator<Item = Link>) -> Vec<Link> {
        let mut condensed = Condensed::default();
        links.into_iter().for_each(|link| condensed.push(link));
        condensed.finish()
    }

    fn fates(records: &[(&[u8], u64)], links: &[Link]) -> Vec<Fate> {
        Removals::new(&link(0, Default::default()), links).fates(records, &Fences::all())
    }

    #[test]
    fn a_depot_takes_one_range_however_many_links_name_it() {
        let expired = |time| Vec::from_iter((0..50).map(|n| Fences::new(&key(n, 0), Some(&key(n, time)))));
        let links = condense((1..200).map(|n| link(n, [expired(n), Vec::new(), Vec::new()])));
        assert_eq!(links.iter().flat_map(|link| &link.reported).flat_map(|it| &it.expired).count(), 50);
    }

    #[test]
    fn condensing_changes_the_fate_of_no_record() {
        let (mut rng, keys) = (fastrand::Rng::with_seed(1), Vec::from_iter((0..24).map(|time| key(1, time))));
        for _ in 0..1_000 {
            let records = Vec::from_iter(keys.iter().map(|key| (&key[..], rng.u64(..8))));
            let mut ranges = |most| {
                Vec::from_iter((0..rng.u8(..=most)).map(|_| {
                    let low = rng.u64(..24);
                    Fences::new(&key(1, low), Some(&key(1, low + rng.u64(1..9))))
                }))
            };
            let links = Vec::from_iter((1..9).map(|n| link(n, [3, 2, 1].map(&mut ranges))));
            assert_eq!(fates(&records, &links), fates(&records, &condense(links.clone())));
        }
    }

    #[test]
    fn an_expiry_that_spans_depots_spares_no_later_scan() {
        let links = [link(1, [vec![Fences::all()], vec![Fences::all()], Vec::new()])];
        assert_eq!(fates(&[(&key(1, 999), 0), (&key(1, 1_000), 0)], &links), [Fate::Spared, Fate::Deleted]);
    }
}
