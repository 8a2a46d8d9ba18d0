//! The newest known fact for each key of one level.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize, Serializer};

use crate::{Fact, Fences, High, Key, KeyMap, Point};

/// Facts about one level, merged key by key: for each key, the higher version wins.
///
/// That merge is commutative, associative and idempotent. So facts may be repeated, reordered, or lost and
/// sent again, and all who have seen the same facts hold the same map. A fact that is partly superseded
/// stays behind as the pieces that are left of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<Fact>")]
pub struct FactMap {
    by_low: KeyMap<Fact>,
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
            self.by_low.insert(fences.low.clone(), fact.about(fences));
        }
        news
    }

    /// Drops all that is known about the keys inside `fences`.
    pub fn forget(&mut self, fences: &Fences) {
        let lows: Vec<Key> = self.overlapping(fences).map(|fact| fact.fences.low.clone()).collect();
        for low in lows {
            let fact = self.by_low.remove(&low).expect("just found");
            for part in fact.fences.without(fences) {
                self.by_low.insert(part.low.clone(), fact.about(part));
            }
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Fact) -> bool) {
        self.by_low.retain(|fact| keep(fact));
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

    /// The one fact of which all that is here are pieces, if there is one. The map must have no gaps.
    pub fn as_one(&self) -> Option<Fact> {
        let (first, last) = (self.iter().next()?, self.iter().next_back()?);
        let whole = Fences { low: first.fences.low.clone(), high: last.fences.high.clone() };
        self.iter().all(|piece| piece.link() == first.link()).then(|| first.about(whole))
    }

    /// A summary of the keys inside `fences`. Two maps that agree on every such key have the same digest,
    /// however their facts happen to be cut into pieces.
    pub fn digest(&self, fences: &Fences) -> u64 {
        let mut digest = Digest::default();
        let mut run: Option<Fact> = None;
        for fact in self.within(fences) {
            match &mut run {
                Some(run) if run.link() == fact.link() && run.fences.high.is(&fact.fences.low) => {
                    run.fences.high = fact.fences.high;
                }
                _ => run.replace(fact).iter().for_each(|ended| digest.add(ended)),
            }
        }
        run.iter().for_each(|ended| digest.add(ended));
        digest.0
    }
}

/// FNV-1a, spelled out because the digest crosses the network and must not vary between builds.
struct Digest(u64);

impl Default for Digest {
    fn default() -> Digest {
        Digest(0xcbf2_9ce4_8422_2325)
    }
}

impl Digest {
    fn add(&mut self, fact: &Fact) {
        let high: &[u8] = match &fact.fences.high {
            High::Key(key) => key,
            High::End => &[],
        };
        for field in [&fact.fences.low[..], high, &fact.version.0.to_le_bytes(), &fact.group.0.to_le_bytes()]
        {
            for byte in field.iter().chain(&[field.len() as u8]) {
                self.0 = (self.0 ^ u64::from(*byte)).wrapping_mul(0x0100_0000_01b3);
            }
        }
    }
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
