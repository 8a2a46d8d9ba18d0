//! Telling a reader of the feed why records have gone, from the group's [notes](RemovalNotes).

use rightlink_tree::{Fences, High, Revision};
use rightlink_wire::{ChangePage, Changes, Forgotten, Removals};

use crate::Format;
use crate::state::{Cause, GroupMeta, RemovalNotes};

/// The ranges of each cause may add about this part to a page's size.
const SHARE_OF_A_PAGE: usize = 8;

/// Adds its removals to a page that has just been read, and ends it earlier if they are too many. One that `is_from_tail`
/// replaces just the keys that were deleted. The page shows the records as of the revision `up_to`.
pub fn explain(
    page: &mut ChangePage,
    request: &Changes,
    up_to: Revision,
    is_from_tail: bool,
    ledger: &GroupMeta,
) {
    let (notes, whole) =
        (&ledger.ext.removals, page.covered(&Fences::new(&request.scan.from, request.scan.to.as_deref())));
    let mut keys = whole.clone();
    let causes = [Cause::RangeDelete, Cause::Delete, Cause::Expiry, Cause::GiveUp].map(|cause| match cause {
        Cause::RangeDelete | Cause::Delete if is_from_tail => Vec::new(),
        Cause::RangeDelete | Cause::Delete => unseen(cause, &mut keys, request, notes, |range, revision| {
            if revision <= up_to {
                return vec![range];
            }
            // A delete after the snapshot may have taken over the note of one before it, and only a note makes a reader drop what has
            // expired. Naming it costs no record of the snapshot, since the page has all those of the ranges that it replaces.
            let first = page.replaced.partition_point(|replaced| !replaced.high.is_above(&range.low));
            let replaced = page.replaced[first..].iter().map_while(|replaced| replaced.intersect(&range));
            replaced.filter(|range| notes.has_lost(range)).collect()
        }),
        // These only keep a reader from taking a record for deleted, and a note may stand for earlier ones too.
        _ => unseen(cause, &mut keys, request, notes, |range, _| vec![range]),
    });
    let clip =
        |ranges: &Vec<Fences>| Vec::from_iter(ranges.iter().filter_map(|range| range.intersect(&keys)));
    if keys != whole {
        (page.replaced, page.records) = (clip(&page.replaced), page.records.clip(&keys));
        page.end = keys.high.key().cloned().map(Into::into);
    }
    let [ranges, single_keys, expired, given_up] = causes.each_ref().map(clip);
    let of_users =
        [Cause::RangeDelete, Cause::Delete].into_iter().filter(|_| request.since == Revision::NONE);
    let last_delete =
        of_users.flat_map(|cause| notes.within(cause, &keys)).map(|(_, revision)| revision).max();
    let is_doubted = |(step, since): (Fences, Revision)| {
        let mut replaced = page.replaced.iter().filter_map(|range| range.intersect(&step));
        notes.last_dropped() >= since && replaced.any(|range| notes.has_lost(&range))
    };
    let unlisted_delete =
        (!is_from_tail && steps(&keys, request).any(is_doubted)).then(|| notes.last_dropped());
    page.removals = Some(Removals {
        deleted: [ranges, single_keys].concat(),
        expired_before: if expired.is_empty() { 0 } else { notes.expired_before().0 },
        expired,
        given_up,
        replaces_only_deleted: is_from_tail,
        last_delete: last_delete.max(unlisted_delete).unwrap_or_default(),
        index_switches: ledger.ext.indexed.build.switches,
        forgotten: (ledger.format() >= Format::V10).then(|| {
            // The tail has every change since it began, whatever the notes have dropped.
            let steps = || steps(&keys, request).filter(|_| !is_from_tail);
            Forgotten {
                changes: steps().any(|(step, since)| notes.has_forgotten(&step, since)),
                deletes: steps().any(|(_, since)| notes.has_dropped_deletes(since)),
                lineage: ledger.ext.descent.lineage(),
            }
        }),
    });
}

/// Returns the ranges of this cause that the reader has yet to see among `keys`, which it narrows if need be. `shown`
/// gives them for each note.
fn unseen(
    cause: Cause,
    keys: &mut Fences,
    request: &Changes,
    notes: &RemovalNotes,
    shown: impl Fn(Fences, Revision) -> Vec<Fences>,
) -> Vec<Fences> {
    let (mut ranges, mut bytes) = (Vec::new(), 0);
    for (step, since) in steps(&keys.clone(), request) {
        for range in notes.since(cause, &step, since).flat_map(|(range, revision)| shown(range, revision)) {
            if bytes > request.scan.byte_limit() / SHARE_OF_A_PAGE {
                keys.high = High::Key(range.low);
                return ranges;
            }
            bytes += range.bounds().map(|key| key.len()).sum::<usize>();
            ranges.push(range);
        }
    }
    ranges
}

/// Divides `keys` by the least revision that the reader has yet to see. It leaves out those of which the reader has seen nothing,
/// and so has nothing to remove.
fn steps(keys: &Fences, request: &Changes) -> impl Iterator<Item = (Fences, Revision)> {
    let mut next = Some(keys.low.clone());
    let all = std::iter::from_fn(move || {
        let low = next.take().filter(|low| keys.contains(low))?;
        let (since, end) = request.since_at(&low);
        next = end.key().cloned();
        Some((Fences { low, high: end.min(keys.high.clone()) }, since))
    });
    all.filter(|&(_, since)| since > Revision::NONE)
}
