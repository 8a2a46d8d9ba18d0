//! A leaf or a segment as pages that lie on one another, and the merge that gives its records.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use rightlink_tree::{Fences, Records};

/// All that another thread needs to put a node's records together. `P` is a page, or its id.
#[derive(Clone, Debug)]
pub struct Stack<P> {
    /// Oldest first. Where there are fences, only the page's keys within them count.
    pub pages: Vec<(P, Option<Box<Fences>>)>,
    /// The changes that are in no page yet.
    pub patch: Option<Arc<Records>>,
}

impl<P> Stack<P> {
    /// Replaces each page with what `read` gives for it. Returns `None` if that fails for any.
    pub fn try_map<Q>(&self, mut read: impl FnMut(&P) -> Option<Q>) -> Option<Stack<Q>> {
        let pages = self.pages.iter().map(|(page, clip)| Some((read(page)?, clip.clone())));
        Some(Stack { pages: pages.collect::<Option<_>>()?, patch: self.patch.clone() })
    }
}

impl Stack<Arc<Records>> {
    /// Returns the node's records.
    pub fn combine(&self) -> Arc<Records> {
        match (&self.pages[..], &self.patch) {
            ([(only, None)], None) if !only.has_deletions() => only.clone(),
            (pages, patch) => {
                let pages = pages.iter().map(|(page, clip)| (&**page, clip.as_deref()));
                Arc::new(overlay(pages.chain(patch.as_deref().map(|patch| (patch, None))), false))
            }
        }
    }
}

/// Returns the newest record for each key of these pages, which come oldest first, each with the fences that it is clipped to.
pub fn overlay<'a>(
    pages: impl Iterator<Item = (&'a Records, Option<&'a Fences>)>,
    with_deletions: bool,
) -> Records {
    let (mut runs, mut heads, mut count, mut bytes) = (Vec::new(), BinaryHeap::new(), 0, 0);
    for (page, clip) in pages {
        let all = 0..page.len();
        let inside = clip.map_or(all, |clip| page.positions(&clip.low, clip.high.key().map(|key| &key[..])));
        count += inside.len();
        bytes += inside.len() * page.bytes().div_ceil(page.len().max(1));
        let mut run = page.slice(inside).peekable();
        heads.extend(run.peek().map(|first| (Reverse(first.key), runs.len())));
        runs.push(run);
    }
    let (mut packed, mut last_head) = (Vec::with_capacity(bytes), None);
    // Of the runs that begin with the least key, the newest comes first. It is copied until it reaches another run.
    while let Some((Reverse(head), place)) = heads.pop() {
        let (run, end) = (&mut runs[place], heads.peek().map(|&(Reverse(key), _)| key));
        let newest = run.next().filter(|_| last_head.replace(head) != Some(head));
        let alone = std::iter::from_fn(|| run.next_if(|record| end.is_none_or(|end| record.key < end)));
        for record in newest.into_iter().chain(alone) {
            if with_deletions || record.value.is_some() {
                record.pack_into(&mut packed);
            }
        }
        heads.extend(run.peek().map(|next| (Reverse(next.key), place)));
    }
    Records::from_packed(packed, count).expect("a merge keeps the order")
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Record;

    use super::*;

    #[test]
    fn an_overlay_is_what_applying_the_pages_in_turn_gives() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let mut page = |age: u8| {
                let mut records = Records::default();
                for _ in 0..rng.usize(..20) {
                    records.insert(Record::new(&[rng.u8(..30)], (rng.u8(..4) > 0).then_some(&[age][..])));
                }
                (records, rng.bool().then(|| Fences::new(&[rng.u8(..15)], Some(&[rng.u8(15..30)]))))
            };
            let pages: Vec<_> = (0..5).map(&mut page).collect();
            let (mut applied, mut with_deletions, all) =
                (Records::default(), Records::default(), Fences::all());
            for change in pages.iter().flat_map(|(page, clip)| page.within(clip.as_ref().unwrap_or(&all))) {
                applied.apply(change);
                with_deletions.insert(change);
            }
            let clipped = || pages.iter().map(|(page, clip)| (page, clip.as_ref()));
            assert_eq!((overlay(clipped(), false), overlay(clipped(), true)), (applied, with_deletions));
        }
    }
}
