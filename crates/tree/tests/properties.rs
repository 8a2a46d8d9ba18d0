//! The tree's data structures against models that are too simple to be wrong.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;
use rightlink_tree::{
    Fact, FactMap, Fences, GroupId, High, Key, KeyMap, Level, Link, Point, RangeSet, Record, Records, VISITS,
    Version,
};

const KEYS: u8 = 16;

fn fences() -> impl Strategy<Value = Fences> {
    (0..KEYS, 1..=KEYS).prop_map(|(low, width)| {
        let high = Some([low + width]).filter(|high| high[0] < KEYS);
        Fences::new(&[low], high.as_ref().map(|high| &high[..]))
    })
}

/// Facts of any shape, except that no two share a version, as no two about one key do in a real tree.
fn facts() -> impl Strategy<Value = Vec<Fact>> {
    vec((fences(), 1..4u32), 1..12).prop_map(|shapes| {
        let fact = |((fences, group), version)| Fact {
            level: Level::LEAF,
            fences,
            version: Version(version),
            group: GroupId(group),
        };
        shapes.into_iter().zip(1..).map(fact).collect()
    })
}

/// Some facts, and the same facts shuffled among repeats of themselves.
fn facts_and_a_delivery() -> impl Strategy<Value = (Vec<Fact>, Vec<Fact>)> {
    (facts(), vec(any::<prop::sample::Index>(), 0..12)).prop_flat_map(|(facts, repeats)| {
        let delivery: Vec<Fact> = repeats.iter().map(|at| at.get(&facts)).chain(&facts).cloned().collect();
        (Just(facts), Just(delivery).prop_shuffle())
    })
}

/// Few enough to collide, and many of them alike in their first sixteen bytes or but for trailing zeros.
fn key() -> impl Strategy<Value = Key> {
    (0..3usize, vec(0..4u8, 0..5))
        .prop_map(|(eights, tail)| Key::from(&[vec![1; 8 * eights], tail].concat()[..]))
}

fn key_by_key(map: &FactMap) -> Vec<Option<Link>> {
    (0..KEYS).map(|key| map.covering(Point::At(&[key])).map(Fact::link)).collect()
}

proptest! {
    #[test]
    fn facts_merge_to_the_same_map_in_any_order_with_repeats((facts, delivery) in facts_and_a_delivery()) {
        prop_assert_eq!(FactMap::from(facts), FactMap::from(delivery));
    }

    #[test]
    fn each_key_keeps_its_newest_fact((facts, delivery) in facts_and_a_delivery()) {
        let newest = |key| facts.iter().filter(|fact| fact.fences.contains(&[key])).map(Fact::link).max();
        prop_assert_eq!(key_by_key(&delivery.into()), (0..KEYS).map(newest).collect::<Vec<_>>());
    }

    #[test]
    fn merging_whole_maps_is_merging_their_facts((facts, delivery) in facts_and_a_delivery(), at in 0..12usize) {
        let (left, right) = delivery.split_at(at.min(delivery.len()));
        let (left, right) = (FactMap::from(left.to_vec()), FactMap::from(right.to_vec()));
        let (merged, direct) = (left.iter().chain(right.iter()).cloned().collect(), FactMap::from(facts));
        prop_assert_eq!(key_by_key(&merged), key_by_key(&direct));
        prop_assert_eq!(merged.digest(&Fences::all()), direct.digest(&Fences::all()));
    }

    #[test]
    fn the_digest_changes_exactly_when_a_fact_is_news((_, delivery) in facts_and_a_delivery()) {
        let mut map = FactMap::default();
        for fact in &delivery {
            let before = map.digest(&Fences::all());
            let news = map.merge(fact);
            prop_assert_eq!(news, before != map.digest(&Fences::all()));
        }
    }

    #[test]
    fn the_digest_of_a_part_is_that_of_a_copy_of_it(facts in facts(), fences in fences()) {
        let map = FactMap::from(facts);
        prop_assert_eq!(map.digest(&fences), map.within(&fences).collect::<FactMap>().digest(&Fences::all()));
    }

    #[test]
    fn a_key_map_agrees_with_the_standard_one(
        changes in vec((key(), prop::bool::weighted(0.7)), 0..900),
        bounds in vec((key(), prop::option::of(key())), 20),
    ) {
        // Each key is the range of itself alone.
        let (mut map, mut model) = (KeyMap::default(), BTreeMap::new());
        for (key, adds) in changes {
            let high = High::Key(Key::after(&key));
            if adds {
                prop_assert_eq!(map.insert(key.clone(), high.clone()), model.insert(key, high));
            } else {
                prop_assert_eq!(map.remove(&key), model.remove(&key));
            }
        }
        prop_assert!(map.len() == model.len() && map.iter().eq(&model));
        let lows: Vec<&[u8]> = bounds.iter().map(|(low, _)| &low[..]).collect();
        let one_by_one = lows.iter().map(|low| map.finger_on_floor(Point::At(low)));
        let together = lows.chunks(VISITS).flat_map(|lows| map.fingers_on_floors(lows)).take(lows.len());
        prop_assert!(together.eq(one_by_one));
        for (low, high) in bounds {
            prop_assert_eq!(map.floor(Point::At(&low)), model.iter().rfind(|(key, _)| **key <= low));
            prop_assert_eq!(map.floor(Point::Below(&low)), model.iter().rfind(|(key, _)| **key < low));
            let fences = Fences::new(&low, high.as_deref());
            let inside = model.iter().filter(|(key, _)| fences.contains(key));
            prop_assert!(map.overlapping(&fences, |high| high).rev().eq(inside.rev()));
        }
        prop_assert_eq!(map.floor(Point::End), model.last_key_value());
    }

    #[test]
    fn a_split_loses_no_fact(facts in facts(), cut in 1..KEYS) {
        let whole = FactMap::from(facts);
        let part = |fences: Fences| whole.within(&fences).collect::<FactMap>();
        let (left, right) = (part(Fences::new(&[], Some(&[cut]))), part(Fences::new(&[cut], None)));
        prop_assert!(left.iter().all(|fact| !fact.fences.high.is_above(&[cut])));
        prop_assert_eq!(key_by_key(&left.iter().chain(right.iter()).cloned().collect()), key_by_key(&whole));
    }

    #[test]
    fn a_range_set_holds_maximal_ranges(changes in vec((fences(), any::<bool>()), 0..12)) {
        let (mut set, mut model) = (RangeSet::default(), BTreeSet::new());
        for (fences, add) in changes {
            if add { set.insert(&fences) } else { set.remove(&fences) }
            model.retain(|&key| !fences.contains(&[key]));
            model.extend((0..KEYS).filter(|&key| add && fences.contains(&[key])));
        }
        let held: BTreeSet<u8> = (0..KEYS).filter(|&key| set.covering(Point::At(&[key])).is_some()).collect();
        let runs = model.iter().filter(|&&key| key == 0 || !model.contains(&(key - 1))).count();
        prop_assert_eq!(set.iter().count(), runs);
        prop_assert_eq!(held, model);
    }

    #[test]
    fn keys_sort_as_their_bytes_do(left in vec(0..2u8, 0..20), right in vec(0..2u8, 0..20)) {
        prop_assert_eq!(Key::from(&left[..]).cmp(&Key::from(&right[..])), left.cmp(&right));
    }

    #[test]
    fn records_are_found_whatever_their_keys_share(stem in 0..12usize, ends in vec((0..9u8, vec(0..3u8, 0..8)), 0..400)) {
        let key = |(stray, end): &(u8, Vec<u8>)| [&vec![1; if *stray == 0 { stem / 2 } else { stem }][..], end].concat();
        let (mut records, mut model) = (Records::default(), BTreeSet::new());
        for key in ends.iter().map(key) {
            prop_assert_eq!(records.position(&key), model.range(..key.clone()).count());
            prop_assert_eq!(records.insert(Record::new(&key, Some(b""))), !model.insert(key));
        }
        prop_assert!(model.iter().all(|key| records.get(key).is_some()));
    }

    #[test]
    fn records_behave_as_a_sorted_map(changes in vec((0..KEYS, any::<Option<Vec<u8>>>()), 0..80), clip in fences()) {
        let (mut records, mut model) = (Records::default(), BTreeMap::new());
        for (key, value) in &changes {
            records.apply(Record::new(&[*key], value.as_deref()));
            model.insert(*key, value.as_deref());
        }
        model.retain(|&key, value| value.is_some() && clip.contains(&[key]));
        let clipped = records.clip(&clip);
        prop_assert!(clipped.iter().map(|record| (record.key[0], record.value)).eq(model));
    }
}
