//! Reading the entries that a debt owes from the group's leaves, a page at a time.

use rightlink_tree::{Fences, High, Level, Point, Revision};
use rightlink_wire::{Changes, Outcome, Scan, ordinary_keys};

use super::entry;
use crate::env::Env;
use crate::ops::records::changes::{self, Source};
use crate::ops::records::read::Reader;
use crate::state::GroupState;
use crate::state::entries::Entries;

/// So many bytes are read ahead, among so many leaves. A shard that has little memory reads less.
const READ_AHEAD: (usize, usize) = (1 << 20, 1024);
/// A page ends after so many leaves, even if they are empty.
const LEAVES_A_PAGE: usize = 64;

/// The entries of some neighbouring records.
pub struct OwedPage {
    pub entries: Entries,
    /// How many records were read. Only scans have entries.
    pub records: usize,
    /// Where their keys end.
    pub end: High,
}

/// Reads the records from the revision `since` on, among the first of these keys that the group serves. It returns `None` while a
/// leaf is being read, or is in a handoff. The group may have to take that leaf back, so the debt must not pass it.
pub fn read_page(
    keys: &Fences,
    since: Revision,
    max_rows: u32,
    state: &mut GroupState,
    env: &mut Env,
) -> Option<OwedPage> {
    let first = |owed: Fences| Some((state.nodes.overlapping(Level::LEAF, &owed).next()?.leaving, owed));
    let Some((is_leaving, owed)) = keys.intersect(&ordinary_keys()).and_then(first) else {
        return Some(OwedPage { entries: Entries::default(), records: 0, end: keys.high.clone() });
    };
    let extent = state.nodes.extents_within(Level::LEAF, &owed).next().filter(|_| !is_leaving)?;
    read_ahead(&extent, since, state, env);
    let scan = Scan { max_rows, ..Scan::of(&extent) };
    if since == Revision::NONE {
        return read_all(&extent, &scan, &mut Reader::of(state, env));
    }
    let source = Source::of(state, &env.roster);
    let (notes, reader) = (&state.ledger.ext.removals, &mut Reader::of_nodes(&mut state.nodes, env));
    let Ok(Outcome::Changes(page)) =
        changes::read(&Changes::since(scan, since), source, false, notes, reader)
    else {
        return None;
    };
    let entries = entry::of_records(page.records.iter().map(|record| record.key));
    Some(OwedPage { entries, records: page.records.len(), end: page.covered(&extent).high })
}

/// Asks for the coming leaves that have changed `since`. Segments are left out, since one takes megabytes when it is read whole.
fn read_ahead(extent: &Fences, since: Revision, state: &GroupState, env: &mut Env) {
    let mut room = env.storage.cache.buffer_of(READ_AHEAD.0);
    let ahead = state.nodes.overlapping(Level::LEAF, extent).take(READ_AHEAD.1);
    for leaf in ahead.filter(|node| node.ext.revisions.newest >= since).filter_map(|node| node.leaf()) {
        if !leaf.is_segment() {
            _ = leaf.request_pages(&mut env.storage.pages);
        }
        room = room.saturating_sub(leaf.size().bytes);
        if room == 0 {
            break;
        }
    }
}

/// Reads the first records of an extent, within the limits of the `scan`. It takes a segment part by part, and copies no value.
fn read_all(extent: &Fences, scan: &Scan, reader: &mut Reader<'_>) -> Option<OwedPage> {
    let mut page = OwedPage { entries: Entries::default(), records: 0, end: High::Key(extent.low.clone()) };
    let (most_rows, mut bytes) = (scan.row_limit(), 0);
    for leaves in 0..LEAVES_A_PAGE {
        let Some(low) = page.end.key().filter(|low| extent.contains(low)) else { break };
        let Ok((_, fences, records)) = reader.part(Point::At(low), most_rows, scan.to.as_deref()) else {
            return (leaves > 0).then_some(page);
        };
        let part = Fences { low: low.clone(), high: fences.high.clone().min(extent.high.clone()) };
        let mut rest = records.within(&part);
        let taken = rest.by_ref().take(most_rows - page.records).inspect(|record| {
            (page.records, bytes) = (page.records + 1, bytes + record.packed_len());
        });
        entry::add_of_records(taken.map(|record| record.key), &mut page.entries);
        page.end = rest.next().map_or(part.high, |next| High::Key(next.key.into()));
        if page.records >= most_rows || bytes >= scan.byte_limit() {
            break;
        }
    }
    Some(page)
}
