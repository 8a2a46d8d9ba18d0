//! The newest known fact for each key of one level.

use std::hash::{Hash, Hasher};
use std::num::Wrapping;

use serde::{Deserialize, Serialize, Serializer};

use crate::{Fact, Fences, Key, KeyMap, Point};

/// Facts about one level, merged key by key: for each key, the higher version wins.
///
/// That merge is commutative, associative and idempotent. So facts may be repeated, reordered, or lost and
/// sent again, and all who have seen the same facts hold the same map. A fact that is partly superseded
/// stays behind as the pieces that are left of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<Fact>")]
pub struct FactMap {
    by_low: KeyMap<Fact>,
    /// Of all the facts.
    digest: Wrapping<u64>,
}

impl FactMap {
    /// Takes `fact` wherever it is the newest. Returns whether it was news for any key.
    pub fn merge(&mut self, fact: &Fact) -> bool {
        let mut won = Vec::new();
        let mut rest = Some(fact.fences.clone()).filter(|fences| !fences.is_empty());
        for newer in self.overlapping(&fact.fences).filter(|known| known.link() >= fact.link()) {
            let Some(open) = rest.take() else { break };
            for part in open.without(&newer.fences) {
                if part.low < newer.fences.low { won.push(part) } else { rest = Some(part) }
            }
        }
        won.extend(rest);
        let news = !won.is_empty();
        for fences in won {
            self.forget(&fences);
            self.insert(fact.about(fences));
        }
        news
    }

    /// Drops all that is known about the keys inside `fences`.
    pub fn forget(&mut self, fences: &Fences) {
        let lows: Vec<Key> = self.overlapping(fences).map(|fact| fact.fences.low.clone()).collect();
        for low in lows {
            let fact = self.by_low.remove(&low).expect("just found");
            self.digest -= digest_of(&fact);
            fact.fences.without(fences).for_each(|part| self.insert(fact.about(part)));
        }
    }

    fn insert(&mut self, fact: Fact) {
        self.digest += digest_of(&fact);
        self.by_low.insert(fact.fences.low.clone(), fact);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Fact) -> bool) {
        self.by_low.retain(|fact| keep(fact));
        self.digest = self.iter().map(digest_of).sum();
    }

    pub fn covering(&self, point: Point<'_>) -> Option<&Fact> {
        self.by_low.floor(point).map(|(_, fact)| fact).filter(|fact| fact.fences.covers(point))
    }

    pub fn overlapping<'a>(&'a self, fences: &Fences) -> impl DoubleEndedIterator<Item = &'a Fact> + use<'a> {
        self.by_low.overlapping(fences, |fact| &fact.fences.high).map(|(_, fact)| fact)
    }

    /// The facts that overlap `fences`, clipped to them.
    pub fn within<'a>(&'a self, fences: &'a Fences) -> impl Iterator<Item = Fact> + 'a {
        self.overlapping(fences).filter_map(|fact| fact.clip(fences))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Fact> {
        self.by_low.values()
    }

    pub fn len(&self) -> usize {
        self.by_low.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_low.is_empty()
    }

    /// The run around `point`, as far as it goes in this map.
    pub fn run_around(&self, point: Point<'_>) -> Option<Fact> {
        let mut run = self.covering(point)?.as_run();
        let (left, right) = (Fences::new(&[], Some(&run.fences.low)), run.fences.high.clone());
        let right = right.key().into_iter().flat_map(|low| self.overlapping(&Fences::new(low, None)));
        self.overlapping(&left).rev().take_while(|fact| run.extend_run(fact)).for_each(drop);
        right.take_while(|fact| run.extend_run(fact)).for_each(drop);
        Some(run)
    }

    /// The one fact of which all that is here are pieces, if there is one. The map must have no gaps.
    pub fn as_one(&self) -> Option<Fact> {
        let (first, last) = (self.iter().next()?, self.iter().next_back()?);
        let whole = Fences { low: first.fences.low.clone(), high: last.fences.high.clone() };
        // Not piece by piece: this is asked at every post, and a moved run's leaves all have one version.
        Some(first.about(whole)).filter(|one| digest_of(one) == self.digest)
    }

    /// A summary of the keys inside `fences`. Two maps that agree on every such key have the same digest,
    /// however their facts happen to be cut into pieces.
    pub fn digest(&self, fences: &Fences) -> u64 {
        let mut ends = self.iter().take(1).chain(self.iter().next_back());
        if ends.all(|end| fences.encloses(&end.fences)) {
            return self.digest.0;
        }
        self.within(fences).map(|fact| digest_of(&fact)).sum::<Wrapping<u64>>().0
    }
}

/// The difference between hashes of the fact's two ends. In a sum, the cuts between its pieces cancel out.
pub(crate) fn digest_of(fact: &Fact) -> Wrapping<u64> {
    let link = mix(mix(0, fact.version.0), fact.group.0.into());
    let hash = |key: &Key| {
        let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        key.chunks(8).map(word).fold(mix(link, key.len() as u64), mix)
    };
    Wrapping(fact.fences.high.key().map_or(link, hash)) - Wrapping(hash(&fact.fences.low))
}

/// Spelled out because the digest crosses the network and must not vary between builds.
fn mix(hash: u64, word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let stir = |bits: u64| (bits ^ bits >> 32).wrapping_mul(ODD);
    stir(stir((hash ^ word).wrapping_add(ODD))).rotate_left(29)
}

impl Hash for FactMap {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.iter().for_each(|fact| fact.hash(state));
    }
}

impl Serialize for FactMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl FromIterator<Fact> for FactMap {
    fn from_iter<I: IntoIterator<Item = Fact>>(facts: I) -> FactMap {
        let mut map = FactMap::default();
        for fact in facts {
            map.merge(&fact);
        }
        map
    }
}

impl From<Vec<Fact>> for FactMap {
    fn from(facts: Vec<Fact>) -> FactMap {
        facts.into_iter().collect()
    }
}
