//! Merging a backup's oldest links into its full copy.
//!
//! The new base is committed before anything is removed. So it may be interrupted, and may run beside any other command. See
//! [`chain`](super::chain).
//!
//! Prunes of one *generation* give the same records the same names, so one that is repeated after a kill needs no more room. One that
//! fails takes back its parts and those of earlier prunes, which another may be about to commit. So it first abandons the generation, and
//! then looks for a base. The other writes its base, and then looks whether the generation is abandoned. At least one of them sees the
//! other, and gives way.

use std::collections::BTreeSet;
use std::time::SystemTime;

use rightlink_tree::{Fences, High, Point};

use super::chain::{Chain, Link};
use super::layers::{divide_records, part_of};
use super::names::{self, Name};
use super::removals::{Causes, Reported, range_set};
use super::store::Clash;
use super::view::{Backup, Stack};
use super::{Archive, Listed, PART_BYTES, Part, Reading};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::progress::Progress;

/// Returns how many links it merged.
pub fn prune(archive: &Archive, before: SystemTime, crew: &Crew) -> Result<usize> {
    let rebase = |chain: &Chain| {
        let links = chain.links_until(Some(before), crew)?;
        while !links.is_empty() && !try_rebase(chain, &links, crew)? {}
        Ok(links.len())
    };
    let mut merged = 0;
    for Chain { archive, .. } in Backup::open(archive)?.0 {
        merged += Chain::with(&archive, rebase)?.1;
        Chain::open(&archive)?.remove_superseded(crew)?;
    }
    Ok(merged)
}

/// Merges these links into the base. It returns `false` if another prune has abandoned their generation.
fn try_rebase(chain: &Chain, links: &[Link], crew: &Crew) -> Result<bool> {
    let mut generation = 1;
    while chain.archive.has(&names::abandoned(generation))? {
        generation += 1;
    }
    let rebased = merge(chain, links, generation, crew).and_then(|base| chain.rebase(&base, generation));
    rebased.map_err(|failure| {
        _ = take_back(chain, links, generation, crew);
        match failure.exit {
            Exit::Negative => {
                failure.and("A prune needs room for each part that it changes, up to a second full copy.")
            }
            _ => failure,
        }
    })
}

/// Removes the parts that the prunes up to this generation have written for no base, whichever links they merged.
fn take_back(chain: &Chain, links: &[Link], generation: u64, crew: &Crew) -> Result {
    let archive = &chain.archive;
    if chain.was_pruned()? {
        return Ok(());
    }
    let listed = BTreeSet::from_iter(links.iter().flat_map(|link| &link.parts).map(Listed::name));
    let unknown = |file: String| match names::intended(&file).unwrap_or(&file).parse() {
        Ok(name @ Name::Part { link, checksum })
            if chain.base.number < link && link <= chain.last && !listed.contains(&name) =>
        {
            Some((file, link, checksum))
        }
        _ => None,
    };
    // A prune's salt is its generation, an increment's is far greater, and an earlier release's is 0.
    let left_by_prune = |(file, link, checksum): &(String, u64, u128)| {
        let is_left = names::intended(file).is_some()
            || archive.read_part(*link, *checksum).is_ok_and(|(.., salt)| (1..=generation).contains(&salt));
        Ok(is_left.then(|| (file.clone(), *link)))
    };
    let unknown = Vec::from_iter(archive.names()?.into_iter().filter_map(unknown));
    let mut left = Vec::from_iter(crew.work_offline(&unknown, left_by_prune)?.into_iter().flatten());
    if left.is_empty() {
        return Ok(());
    }
    // An empty file fits on a full disk.
    archive.commit(&names::abandoned(generation), Vec::new(), Clash::Replace)?;
    for name in archive.names()? {
        if let Ok(Name::Base { link, .. }) = name.parse() {
            left.retain(|&(_, of)| of != link);
        }
    }
    if chain.was_pruned()? {
        return Ok(());
    }
    crew.work_offline(&left, |(file, _)| archive.remove(file)).map(drop)
}

/// Returns the new base. The parts that the links do not change stay as they are.
fn merge(chain: &Chain, links: &[Link], generation: u64, crew: &Crew) -> Result<Link> {
    let stack = Stack::new(chain, links, chain.keys.clone(), crew)?;
    let (ranges, last) = (stack.ranges(), links.last().expect("there is a link to merge"));
    let progress = Progress::begin("Pruning", ranges.len() as u64);
    // No later point has the tables that were dropped, and no delete can name what had expired in them.
    let dropped = last.tables.as_ref().map(|tables| tables.catalogue.dropped_keys()).unwrap_or_default();
    let is_dropped = |key: &[u8]| dropped.covers(Point::At(key));
    let has_dropped = |listed: &Listed| {
        let may_have = dropped.overlapping(&listed.entry.fences).next().is_some();
        Result::Ok(may_have && chain.archive.part(listed)?.records().any(|(key, _)| is_dropped(key)))
    };
    let merge_range = |range: &Fences| {
        let (parts, spared) = if let Ok(at) =
            chain.base.parts.binary_search_by(|part| part.entry.fences.low.cmp(&range.low))
            && chain.base.parts[at].entry.fences == *range
            && let Some(spared) = stack.as_in_base(range)?
            && !has_dropped(&chain.base.parts[at])?
        {
            (vec![chain.base.parts[at].clone()], spared)
        } else {
            let (mut whole, spared) = stack.merge(range)?;
            if dropped.overlapping(range).next().is_some() {
                let kept = Vec::from_iter(whole.stored().filter(|record| !is_dropped(record.key)));
                whole = part_of(&kept, range.clone(), whole.origin);
            }
            let write = |part: &Part| {
                chain.archive.write_part_with(last.number, part, &Reading::default(), generation)
            };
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
    let revocations =
        links.iter().rfind(|link| link.revocations.is_known()).unwrap_or(&chain.base).revocations.clone();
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
