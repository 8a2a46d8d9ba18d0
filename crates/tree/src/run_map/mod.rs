//! One level of the tree, kept as runs: small enough for every machine to hold.
//!
//! A *run* is a stretch of neighbouring nodes that have the same home and the same count of moves in their versions.
//! A split changes neither, so the map of a level grows with the number of moves and not with the number of nodes.
//!
//! Two neighbouring runs with the same home stay apart if their counts differ. Joined at the higher version, they would
//! hide a later move of the other one. Joined at the lower, they would let a late fact undo a move.

mod block;

use std::num::Wrapping;

use self::block::{Block, Steps};
use crate::fact_map::digest_of;
use crate::{Fact, Fences, Key, KeyMap, Level, Point};

/// The newest known run for each key of one level.
///
/// Facts are merged key by key, as in a [`FactMap`](crate::FactMap), but at their [run's version](Fact::as_run). So they
/// may be repeated and reordered in the same way. A run takes about 15 bytes.
#[derive(Clone, Debug)]
pub struct RunMap {
    level: Level,
    /// By their low keys. They always cover every key.
    blocks: KeyMap<Block>,
    /// The sums over all blocks.
    digest: Wrapping<u64>,
    runs: usize,
    gaps: usize,
}

impl RunMap {
    /// Returns a map that knows nothing.
    pub fn new(level: Level) -> RunMap {
        let mut map = RunMap { level, blocks: KeyMap::default(), digest: Wrapping(0), runs: 0, gaps: 0 };
        map.insert(&Steps::unknown());
        map
    }

    /// Takes `fact` wherever it tells of a later move. Returns whether it was news for any key.
    pub fn merge(&mut self, fact: &Fact) -> bool {
        // Nearly every fact comes from a split, and lies within a known run. That is seen without unpacking a block.
        let is_known = self
            .covering(Point::At(&fact.fences.low))
            .is_some_and(|run| run.link() >= fact.link().of_run() && run.fences.high >= fact.fences.high);
        !is_known && self.merge_all(std::slice::from_ref(fact))
    }

    /// Merges many facts, and returns whether any was news. If they are in key order, each block is packed only once.
    pub fn merge_all(&mut self, facts: &[Fact]) -> bool {
        let (mut open, mut has_news) = (None::<Steps>, false);
        for fact in facts.iter().filter(|fact| !fact.fences.is_empty()) {
            assert_eq!(fact.level, self.level);
            let (link, mut cursor) = (fact.link().of_run(), Some(fact.fences.low.clone()));
            while let Some(key) = cursor.filter(|key| fact.fences.contains(key)) {
                if let Some(done) = open.take_if(|steps| !steps.fences().contains(&key)) {
                    has_news |= self.store(done);
                }
                let (low, block) = self.block_at(Point::At(&key));
                cursor = block.high.key().cloned();
                // A wide, stale fact passes many blocks, and changes none of them.
                if block.oldest < link {
                    open.get_or_insert_with(|| block.unpack(low)).raise(&fact.fences, link);
                }
            }
        }
        open.is_some_and(|done| self.store(done)) || has_news
    }

    /// The run that covers `point`, if one is known. It may be cut short where a block ends.
    pub fn covering(&self, point: Point<'_>) -> Option<Fact> {
        let (low, block) = self.blocks.floor(point)?;
        block.covering(low, point, self.level)
    }

    /// The known runs that overlap `fences`, clipped to them, from left to right.
    pub fn within<'a>(&'a self, fences: &'a Fences) -> impl Iterator<Item = Fact> + 'a {
        let runs = self.overlapping(fences).flat_map(|(low, block)| block.unpack(low).into_runs(self.level));
        runs.filter_map(|run| run.clip(fences))
    }

    /// The known runs from the start of the block that covers `point`, which is at most 64 before it.
    pub fn around(&self, point: Point<'_>) -> impl Iterator<Item = Fact> {
        let onward = Fences::new(self.block_at(point).0, None);
        self.overlapping(&onward).flat_map(|(low, block)| block.unpack(low).into_runs(self.level))
    }

    /// Cuts the keys from `low` on into ranges of `blocks` blocks each, which is at most 64 times as many runs.
    pub fn pages(&self, low: &Key, blocks: usize) -> impl Iterator<Item = Fences> {
        let mut highs = self.overlapping(&Fences::new(low, None)).map(|(_, block)| &block.high);
        let mut next = Some(low.clone());
        std::iter::from_fn(move || {
            let high = highs.by_ref().take(blocks).last()?.clone();
            Some(Fences { low: std::mem::replace(&mut next, high.key().cloned())?, high })
        })
    }

    /// A summary of the keys inside `fences`. Two maps that agree on every such key have the same digest, wherever
    /// their blocks end. It takes one step for each block, or one in all for the whole map.
    pub fn digest(&self, fences: &Fences) -> u64 {
        if *fences == Fences::all() {
            return self.digest.0;
        }
        let of_block = |(low, block): (&Key, &Block)| {
            if fences.low <= *low && block.high <= fences.high {
                return block.digest;
            }
            let runs = block.unpack(low).into_runs(self.level);
            runs.filter_map(|run| run.clip(fences)).map(|run| digest_of(&run)).sum()
        };
        self.overlapping(fences).map(of_block).sum::<Wrapping<u64>>().0
    }

    /// Whether a run is known for every key.
    pub fn is_complete(&self) -> bool {
        self.gaps == 0
    }

    /// How many runs are known. One that crosses the end of a block counts twice.
    pub fn runs(&self) -> usize {
        self.runs
    }

    /// Roughly the memory that the map takes. It visits every block.
    pub fn bytes(&self) -> usize {
        self.blocks.values().map(Block::bytes).sum()
    }

    fn block_at(&self, point: Point<'_>) -> (&Key, &Block) {
        self.blocks.floor(point).expect("the blocks cover every key")
    }

    fn overlapping<'a>(&'a self, fences: &Fences) -> impl Iterator<Item = (&'a Key, &'a Block)> + use<'a> {
        self.blocks.overlapping(fences, |block| &block.high)
    }

    /// Puts `steps` in the place of the block that they were unpacked from. Returns whether they differ from it.
    fn store(&mut self, mut steps: Steps) -> bool {
        if !steps.has_changed() {
            return false;
        }
        let Fences { low, high } = steps.fences().clone();
        self.remove(&low);
        steps.coalesce();
        if steps.is_underfull() {
            // Without this, a map whose old runs have merged would keep a block for each 64 that it once had.
            if let Some(left) = self.blocks.floor(Point::Below(&low)).map(|(left, _)| left.clone()) {
                steps = self.remove(&left).unpack(&left).followed_by(steps);
            } else if let Some(right) = high.key() {
                steps = steps.followed_by(self.remove(right).unpack(right));
            }
        }
        steps.divide().iter().for_each(|part| self.insert(part));
        true
    }

    fn insert(&mut self, steps: &Steps) {
        let block = Block::pack(steps, self.level);
        self.digest += block.digest;
        self.runs += usize::from(block.runs);
        self.gaps += usize::from(block.has_gaps());
        self.blocks.insert(steps.fences().low.clone(), block);
    }

    fn remove(&mut self, low: &Key) -> Block {
        let block = self.blocks.remove(low).expect("a block begins here");
        self.digest -= block.digest;
        self.runs -= usize::from(block.runs);
        self.gaps -= usize::from(block.has_gaps());
        block
    }
}
