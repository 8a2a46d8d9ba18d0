//! Merging a backup's oldest links into its full copy.
//!
//! The new list of parts is committed before anything is removed, and only files of the merged links are. So it may be
//! interrupted, and may run beside `--follow`.

use std::time::SystemTime;

use rightlink_tree::{Fences, High};

use crate::archive::chain::{Chain, Link};
use crate::archive::layers::{self, divide_records};
use crate::archive::view::{Backup, Instant, Stack};
use crate::archive::{Archive, Listed, PART_BYTES, Part};
use crate::crew::Crew;
use crate::failure::Result;
use crate::output::{self, count};
use crate::progress::Progress;

pub fn prune(archive: &Archive, before: SystemTime, crew: &Crew) -> Result {
    let mut merged = 0;
    for chain in Backup::open(archive)?.0 {
        let links = chain.links_until(Some(before), crew)?;
        if let Some(last) = links.last() {
            let parts = merge(&chain, &links, crew)?;
            chain.rebase(&Link { parts, replaced: Vec::new(), ..last.clone() })?;
        }
        merged += links.len();
        // Another command may have pruned further meanwhile.
        Chain::open(&chain.archive)?.remove_superseded(crew)?;
    }
    let earliest = Instant(Backup::open(archive)?.earliest());
    output::line(format!("Pruned {}. The backup's earliest point is {earliest}.", count(merged, "link")))
}

/// Returns the parts of the new base. Those that the links do not change stay as they are.
fn merge(chain: &Chain, links: &[Link], crew: &Crew) -> Result<Vec<Listed>> {
    let (stack, origin) = (Stack::new(chain, links, chain.keys.clone(), crew)?, chain.base.origin);
    let (ranges, number) = (stack.ranges(), links.last().expect("there is a link to merge").number);
    let progress = Progress::begin("Pruning", ranges.len() as u64);
    let merge_range = |range: &Fences| {
        let parts = match chain.base.parts.binary_search_by(|part| part.entry.fences.low.cmp(&range.low)) {
            Ok(at)
                if chain.base.parts[at].entry.fences == *range
                    && !layers::changes(&stack.layers[1..], range, origin)? =>
            {
                vec![chain.base.parts[at].clone()]
            }
            _ => split(stack.read(range)?)
                .iter()
                .map(|part| chain.archive.write_part(number, part))
                .collect::<Result<_>>()?,
        };
        progress.advance(1, parts.iter().map(|part| part.entry.records).sum());
        Ok(parts)
    };
    let mut parts = crew.work_offline(&ranges, merge_range)?.concat();
    parts.sort_by(|a, b| a.entry.fences.low.cmp(&b.entry.fences.low));
    Ok(parts)
}

/// Divides a part that has grown to twice the usual size into parts that cover the same keys.
fn split(whole: Part) -> Vec<Part> {
    if whole.entry(0).bytes < 2 * PART_BYTES as u64 {
        return vec![whole];
    }
    let (mut parts, mut high) =
        (divide_records(whole.records(), PART_BYTES, whole.origin), whole.fences.high.clone());
    for part in parts.iter_mut().rev() {
        part.fences.high = std::mem::replace(&mut high, High::Key(part.fences.low.clone()));
    }
    parts[0].fences.low = whole.fences.low;
    parts
}
