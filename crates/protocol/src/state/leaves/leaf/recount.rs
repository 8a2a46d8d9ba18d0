//! Reading a stack of pages to learn what its upper ones have replaced.

use std::sync::Arc;

use rightlink_tree::{Record, Records};

use super::{HOLLOW_BYTES, Leaf, narrowed, take_pages};
use crate::persist::Pages;
use crate::storage::{Size, Stack, overlay};

/// Changes are *slight* while they are less than one part in so many of their leaf.
const SLIGHT_DIVISOR: usize = 32;

impl Leaf {
    /// Whether changes lie above its first page, and so may hide some of its records.
    pub fn is_layered(&self) -> bool {
        self.layers.len() + usize::from(self.patch().is_some()) > 1
    }

    /// Whether all that lies above its first page is known to be so little that a recount can correct little.
    pub fn is_slightly_changed(&self) -> bool {
        let is_slight = |changes: &Records| {
            let Size { records, bytes } = self.size();
            changes.len() * SLIGHT_DIVISOR < records && changes.bytes() * SLIGHT_DIVISOR < bytes
        };
        self.lower_layers().len() == 1 && self.changes.as_deref().is_some_and(is_slight)
    }

    /// Makes the size exact, from pages that must be at hand and do not enter the cache. If over a fifth of what they hold has
    /// been replaced, the leaf becomes [hollow](Leaf::is_hollow), or the segment crowded.
    pub(crate) fn recount(&mut self, pages: &mut Pages) {
        let stack = self.stack_of(take_pages(&self.layers, pages));
        let read_bytes = stack.pages.iter().map(|(page, _)| page.bytes()).sum::<usize>();
        let size = self.image.as_deref().map_or_else(|| size_of_stack(&stack), Size::of);
        (self.records, self.bytes) = narrowed(size);
        // A leaf that shares its pages is written again in any case.
        let dead_bytes = if self.is_clipped() { 0 } else { read_bytes.saturating_sub(size.bytes) };
        self.is_crowded |= dead_bytes >= HOLLOW_BYTES.max(size.bytes / 4);
    }
}

/// Returns the size of the stack's records. It only searches the first page, since copying a segment's would take milliseconds.
fn size_of_stack(stack: &Stack<Arc<Records>>) -> Size {
    let (first, upper) = match &stack.pages[..] {
        [(first, None), upper @ ..] if !first.has_deletions() => (first, upper),
        _ => return Size::of(&stack.combine()),
    };
    let upper = upper.iter().map(|(page, clip)| (&**page, clip.as_deref()));
    let changes = overlay(upper.chain(stack.patch.as_deref().map(|patch| (patch, None))), true);
    let weigh = |record: Option<Record<'_>>| {
        record.filter(|record| record.value.is_some()).map_or((0, 0), |record| (1, record.packed_len()))
    };
    changes.iter().fold(Size::of(first), |size, change| {
        let (new, old) = (weigh(Some(change)), weigh(first.get(change.key)));
        Size { records: size.records + new.0 - old.0, bytes: size.bytes + new.1 - old.1 }
    })
}

#[test]
fn the_size_of_a_stack_is_that_of_its_records() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let mut page = |may_delete: bool| {
            let mut records = Records::default();
            for _ in 0..rng.usize(..20) {
                let value = (!may_delete || rng.u8(..4) > 0).then_some(&[0; 200][..rng.usize(..200)]);
                records.insert(Record::new(&[rng.u8(..30)], value));
            }
            Arc::new(records)
        };
        let clip = Box::new(rightlink_tree::Fences::new(&[10], Some(&[20])));
        let pages = vec![(page(false), None), (page(true), Some(clip)), (page(true), None)];
        let stack = Stack { pages, patch: Some(page(true)) };
        assert_eq!(size_of_stack(&stack), Size::of(&stack.combine()));
    }
}
