//! The map of runs against a plain map of facts, and its size after many moves.

use proptest::collection::vec;
use proptest::prelude::*;
use rightlink_tree::{Fact, FactMap, Fences, GroupId, Key, Level, Point, RunMap, Version};

/// Enough for a dozen blocks.
const KEYS: u16 = 1000;

fn version(moves: u64, reshapes: u64) -> Version {
    let left = (0..moves).fold(Version::default(), |version, _| version.after_move());
    Version(left.0 + reshapes)
}

fn span(low: u16, width: u16) -> Fences {
    let high = (low + width < KEYS).then(|| (low + width).to_be_bytes());
    Fences::new(&low.to_be_bytes(), high.as_ref().map(|high| &high[..]))
}

fn leaf(fences: Fences, moves: u64, reshapes: u64, group: u32) -> Fact {
    Fact { level: Level::LEAF, fences, version: version(moves, reshapes), group: GroupId(group) }
}

/// Mostly narrow, with now and then one that covers many blocks.
fn fences() -> impl Strategy<Value = Fences> {
    (0..KEYS, prop_oneof![100 => 1..3u16, 1 => 1..KEYS]).prop_map(|(low, width)| span(low, width))
}

fn facts() -> impl Strategy<Value = Vec<Fact>> {
    let fact = (fences(), 1..9u64, 0..4u64, 1..300u32);
    vec(fact.prop_map(|(fences, moves, reshapes, group)| leaf(fences, moves, reshapes, group)), 0..600)
}

fn map_of(facts: &[Fact]) -> RunMap {
    let mut map = RunMap::new(Level::LEAF);
    map.merge_all(facts);
    map
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn runs_merge_as_facts_do(facts in facts(), part in fences()) {
        let (mut runs, mut model) = (RunMap::new(Level::LEAF), FactMap::default());
        for fact in &facts {
            prop_assert_eq!(runs.merge(fact), model.merge(&fact.as_run()));
        }
        for key in (0..KEYS).map(u16::to_be_bytes) {
            for point in [Point::At(&key), Point::Below(&key), Point::End] {
                let run = runs.covering(point);
                prop_assert!(run.iter().all(|run| run.fences.covers(point)));
                prop_assert_eq!(run.as_ref().map(Fact::link), model.covering(point).map(Fact::link));
            }
        }
        for fences in [part, span(100, 800), Fences::all()] {
            prop_assert_eq!(runs.digest(&fences), model.digest(&fences));
            prop_assert_eq!(runs.within(&fences).collect::<FactMap>().digest(&fences), model.digest(&fences));
        }
        prop_assert_eq!(runs.runs(), runs.within(&Fences::all()).count());
    }

    #[test]
    fn a_map_that_is_fetched_page_by_page_equals_its_source(facts in facts(), known in 0..600usize) {
        let (source, mut copy) = (map_of(&facts), map_of(&facts[known.min(facts.len())..]));
        for page in source.pages(&Key::first(), 2) {
            let differs = copy.digest(&page) != source.digest(&page);
            prop_assert_eq!(copy.merge_all(&source.within(&page).collect::<Vec<_>>()), differs);
        }
        prop_assert_eq!(copy.digest(&Fences::all()), source.digest(&Fences::all()));
    }
}

#[test]
fn a_split_is_no_news_and_a_move_is() {
    let mut map = map_of(&[leaf(Fences::all(), 0, 1, 1)]);
    assert!(map.is_complete());
    assert!(!(0..KEYS).any(|low| map.merge(&leaf(span(low, 1), 0, u64::from(low) + 2, 1))));
    assert!(map.merge(&leaf(span(500, 1), 1, 0, 2)) && map.merge(&leaf(span(500, 1), 1, 1, 2)));
    assert_eq!(map.runs(), 3);
}

#[test]
fn neighbours_with_one_home_keep_their_own_versions() {
    let neighbours = [leaf(span(0, 1), 2, 1, 7), leaf(span(1, 1), 5, 1, 7)];
    let (later_move, late_fact) = (leaf(span(0, 1), 3, 1, 8), leaf(span(1, 1), 4, 9, 9));
    let mut map = map_of(&neighbours);
    assert!(map.merge(&later_move) && !map.merge(&late_fact));
    assert!(!map.is_complete());
}

#[test]
fn a_run_takes_a_few_bytes_and_gives_them_back_when_it_has_expired() {
    const DEPOTS: u32 = 20;
    const MOVES: u64 = 1000;
    const MICROS_BETWEEN_MOVES: u64 = 299_999_977;
    let start = |depot: u32, moves: u64| {
        [&depot.to_be_bytes()[..], &(1_798_761_600_000_000 + moves * MICROS_BETWEEN_MOVES).to_be_bytes()]
            .concat()
    };
    let mut map = map_of(&[leaf(Fences::all(), 0, 1, 1)]);
    for (moves, depot) in (1..=MOVES).flat_map(|moves| (0..DEPOTS).map(move |depot| (moves, depot))) {
        let edge = Fences::new(&start(depot, moves), Some(&(depot + 1).to_be_bytes()));
        map.merge(&leaf(edge, moves, 1, (moves as u32 * 37 + depot) % 600 + 1));
    }
    assert!(map.runs() >= DEPOTS as usize * MOVES as usize);
    assert!(map.bytes() < 16 * map.runs(), "{} bytes for {} runs", map.bytes(), map.runs());

    // Expiry ends with one empty leaf, which has absorbed all the others.
    map.merge(&leaf(Fences::all(), MOVES + 1, 1, 1));
    assert!(map.runs() == 1 && map.bytes() < 200);
}
