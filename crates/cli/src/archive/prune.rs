//! Merging a backup's oldest links into its full copy.
//!
//! The new base is committed before anything is removed. So it may be interrupted, and may run beside any other command. See
//! [`chain`](super::chain).

use std::time::SystemTime;

use rightlink_tree::{Fences, High};

use super::chain::{Chain, Link};
use super::layers::divide_records;
use super::removals::{Causes, Reported, range_set};
use super::view::{Backup, Stack};
use super::{Archive, PART_BYTES, Part};
use crate::crew::Crew;
use crate::failure::Result;
use crate::progress::Progress;

/// Returns how many links it merged.
pub fn prune(archive: &Archive, before: SystemTime, crew: &Crew) -> Result<usize> {
    let rebase = |chain: &Chain| {
        let links = chain.links_until(Some(before), crew)?;
        if !links.is_empty() {
            chain.rebase(&merge(chain, &links, crew)?)?;
        }
        Ok(links.len())
    };
    let mut merged = 0;
    for Chain { archive, .. } in Backup::open(archive)?.0 {
        merged += Chain::with(&archive, rebase)?.1;
        Chain::open(&archive)?.remove_superseded(crew)?;
    }
    Ok(merged)
}

/// Returns the new base. The parts that the links do not change stay as they are.
fn merge(chain: &Chain, links: &[Link], crew: &Crew) -> Result<Link> {
    let stack = Stack::new(chain, links, chain.keys.clone(), crew)?;
    let (ranges, last) = (stack.ranges(), links.last().expect("there is a link to merge"));
    let progress = Progress::begin("Pruning", ranges.len() as u64);
    let merge_range = |range: &Fences| {
        let (parts, spared) = if let Ok(at) =
            chain.base.parts.binary_search_by(|part| part.entry.fences.low.cmp(&range.low))
            && chain.base.parts[at].entry.fences == *range
            && let Some(spared) = stack.as_in_base(range)?
        {
            (vec![chain.base.parts[at].clone()], spared)
        } else {
            let (whole, spared) = stack.merge(range)?;
            let write = |part: &Part| chain.archive.write_part(last.number, part);
            (split(whole).iter().map(write).collect::<Result<_>>()?, spared)
        };
        progress.advance(1, parts.iter().map(|part| part.entry.records).sum());
        Ok((parts, spared))
    };
    let (parts, spared): (Vec<_>, Vec<_>) = crew.work_offline(&ranges, merge_range)?.into_iter().unzip();
    let mut parts = parts.concat();
    parts.sort_by(|a, b| a.entry.fences.low.cmp(&b.entry.fences.low));
    let causes = Causes { spared: range_set(spared.iter().flatten()).iter().collect(), ..Causes::default() };
    let reported = last.reported.clone().map(|reported| Reported { expired: Vec::new(), ..reported });
    let revocations = chain.revocations_at(last.number);
    Ok(Link { parts, replaced: Vec::new(), causes, reported, revocations, ..last.clone() })
}

/// Divides a part that has grown to twice the usual size into parts that cover the same keys.
fn split(whole: Part) -> Vec<Part> {
    if whole.entry(0).bytes < 2 * PART_BYTES as u64 {
        return vec![whole];
    }
    let (mut parts, mut high) =
        (divide_records(whole.stored(), PART_BYTES, whole.origin), whole.fences.high.clone());
    for part in parts.iter_mut().rev() {
        part.fences.high = std::mem::replace(&mut high, High::Key(part.fences.low.clone()));
    }
    parts[0].fences.low = whole.fences.low;
    parts
}
