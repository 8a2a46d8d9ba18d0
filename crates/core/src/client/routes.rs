//! What replies have taught the client about where keys live. All of it is a hint.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, GroupId, High, Key, KeyMap, Point};
use smallvec::SmallVec;

use super::connections::Peer;

/// They take some 30 MB. The main job leaves 100,000 extents in 120 days.
pub const MAX_RANGES: usize = 256 * 1024;
/// A client that has needed so many will need more, and asks for the neighbours of each that it misses.
const MANY_RANGES: usize = 128;

pub struct Members {
    pub leader: Peer,
    pub replicas: SmallVec<[Peer; 3]>,
}

/// Ranges name only their group, so the one reply that names a new leader corrects all of them.
#[derive(Default)]
pub struct Routes {
    ranges: KeyMap<(High, GroupId)>,
    groups: BTreeMap<GroupId, Members>,
    /// Eviction sweeps round the key space. A busy range that it hits costs one extra hop to learn again.
    last_evicted: Key,
}

impl Routes {
    pub fn find(&self, point: Point<'_>) -> Option<(GroupId, &Members)> {
        let (_, (high, group)) = self.ranges.floor(point)?;
        (!high.is_passed_by(point)).then(|| (*group, &self.groups[group]))
    }

    pub fn are_many(&self) -> bool {
        self.ranges.len() >= MANY_RANGES
    }

    /// Returns whether it knows the machines of `group`, and no route to any of these keys.
    pub fn has_gap_for(&self, keys: &Fences, group: GroupId) -> bool {
        !keys.is_empty() && self.groups.contains_key(&group) && self.groups_in(keys).next().is_none()
    }

    /// Lists the group of each known range that overlaps these keys.
    pub fn groups_in<'a>(&'a self, keys: &'a Fences) -> impl Iterator<Item = GroupId> {
        self.ranges.overlapping(keys, |(high, _)| high).map(|(_, &(_, group))| group)
    }

    pub fn set_members(&mut self, group: GroupId, members: Members) {
        self.groups.insert(group, members);
    }

    /// Takes some keys of a group whose members it has. Routes carry no version, so the latest wins, and a stale one is corrected by
    /// the next reply. Returns those that made room for it.
    pub fn learn(&mut self, fences: Fences, group: GroupId) -> Vec<(Fences, GroupId)> {
        self.cut_out(&fences);
        self.ranges.insert(fences.low, (fences.high, group));
        (MAX_RANGES..self.ranges.len()).filter_map(|_| self.evict()).collect()
    }

    pub fn leader(&self, group: GroupId) -> Option<Peer> {
        self.groups.get(&group).map(|members| members.leader)
    }

    pub fn set_leader(&mut self, group: GroupId, leader: Peer) {
        if let Some(members) = self.groups.get_mut(&group) {
            members.leader = leader;
        }
    }

    fn cut_out(&mut self, hole: &Fences) {
        let overlapping = self.ranges.overlapping(hole, |(high, _)| high);
        let lows: SmallVec<[Key; 2]> = overlapping.map(|(low, _)| low.clone()).collect();
        for low in lows {
            let (high, group) = self.ranges.remove(&low).expect("it was just seen");
            for rest in (Fences { low, high }).without(hole) {
                self.ranges.insert(rest.low, (rest.high, group));
            }
        }
    }

    fn evict(&mut self) -> Option<(Fences, GroupId)> {
        let ahead = self.ranges.overlapping(&Fences::new(&self.last_evicted, None), |(high, _)| high);
        let next = ahead.chain(self.ranges.iter()).next().map(|(low, _)| low.clone());
        self.last_evicted = next?;
        let (high, group) = self.ranges.remove(&self.last_evicted)?;
        Some((Fences { low: self.last_evicted.clone(), high }, group))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn learn(routes: &mut Routes, low: &[u8], high: Option<&[u8]>, group: u32) {
        let members = Members { leader: Peer(0), replicas: SmallVec::new() };
        routes.set_members(GroupId(group), members);
        routes.learn(Fences::new(low, high), GroupId(group));
    }

    #[test]
    fn the_latest_route_wins_only_over_its_own_range() {
        let mut routes = Routes::default();
        learn(&mut routes, b"b", Some(b"y"), 1);
        learn(&mut routes, b"m", Some(b"p"), 2);
        let group = |point| routes.find(point).map(|(group, _)| group.0);
        let at = [b"a", b"b", b"m", b"p", b"y"].map(|key| group(Point::At(key)));
        let below = [b"a", b"b", b"m", b"p", b"y"].map(|key| group(Point::Below(key)));
        assert_eq!(at, [None, Some(1), Some(2), Some(1), None]);
        assert_eq!(below, [None, None, Some(1), Some(2), Some(1)]);
        assert_eq!(group(Point::End), None);
    }

    #[test]
    fn the_cache_is_bounded() {
        let mut routes = Routes::default();
        for n in 0..2 * MAX_RANGES as u32 {
            learn(&mut routes, &n.to_be_bytes(), Some(&(n + 1).to_be_bytes()), n % 7);
        }
        assert_eq!(routes.ranges.len(), MAX_RANGES);
    }

    /// Each of 200 depots has 26,000 extents. Half of the reads are for an edge, and the rest for any age.
    #[test]
    fn reads_of_millions_of_extents_seldom_evict_the_route_to_an_edge() {
        const EXTENTS: u32 = 26_000;
        let (mut routes, mut rng, mut misses) = (Routes::default(), fastrand::Rng::with_seed(1), 0);
        let key = |depot: u32, extent: u32| [depot.to_be_bytes(), extent.to_be_bytes()].concat();
        for read in 0..1_000_000 {
            let (depot, extent) = (rng.u32(..200), if read % 2 == 0 { rng.u32(..EXTENTS) } else { EXTENTS });
            if routes.find(Point::At(&key(depot, extent))).is_none() {
                misses += u32::from(extent == EXTENTS);
                learn(&mut routes, &key(depot, extent), Some(&key(depot, extent + 1)), rng.u32(..600));
            }
        }
        assert_eq!((routes.ranges.len(), routes.groups.len()), (MAX_RANGES, 600));
        assert!(misses < 1000, "{misses} of 500,000");
    }
}
