//! Reading a stack of pages to learn what its upper ones have replaced.

use super::{HOLLOW_BYTES, Leaf, narrowed, take_pages};
use crate::persist::Pages;
use crate::storage::Size;

impl Leaf {
    /// Whether changes lie above its first page, and so may hide some of its records.
    pub fn is_layered(&self) -> bool {
        self.layers.len() + usize::from(self.patch().is_some()) > 1
    }

    /// Makes the size exact, from pages that must be at hand and do not enter the cache. If over a fifth of what they hold has
    /// been replaced, the leaf becomes [hollow](Leaf::is_hollow), or the segment crowded.
    pub(crate) fn recount(&mut self, pages: &mut Pages) {
        let stack = self.stack_of(take_pages(&self.layers, pages));
        let read_bytes = stack.pages.iter().map(|(page, _)| page.bytes()).sum::<usize>();
        let size = self.image.as_deref().map_or_else(|| Size::of(&stack.combine()), Size::of);
        (self.records, self.bytes) = narrowed(size);
        // A leaf that shares its pages is written again in any case.
        let dead_bytes = if self.is_clipped() { 0 } else { read_bytes.saturating_sub(size.bytes) };
        self.is_crowded |= dead_bytes >= HOLLOW_BYTES.max(size.bytes / 4);
    }
}
