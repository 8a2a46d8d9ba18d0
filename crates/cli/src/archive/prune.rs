//! Merging a backup's oldest links into its full copy, and dropping its oldest records.
//!
//! The new base is committed before anything is removed. So it may be interrupted, and may run beside any other command. See
//! [`chain`](super::chain).

use std::time::SystemTime;

use rightlink_protocol::{Retention, TimeOfDay};
use rightlink_tree::{Fences, High};

use super::chain::{Chain, Link};
use super::layers::{divide_records, part_of};
use super::removals::{Causes, Reported, range_set};
use super::tip::Tip;
use super::view::{Backup, Stack};
use super::{Archive, Listed, PART_BYTES, Part};
use crate::crew::Crew;
use crate::failure::Result;
use crate::progress::Progress;

/// Returns how many links it merged.
pub fn prune(archive: &Archive, before: SystemTime, crew: &Crew) -> Result<usize> {
    let rebase = |chain: &Chain| {
        let links = chain.links_until(Some(before), crew)?;
        if !links.is_empty() {
            chain.rebase(&merge(chain, &links, None, crew)?)?;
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

/// Removes every record that is dated before `date` from the backup's files. That takes merging the links from before that date, and
/// all up to the last that has such a record. Returns how many links it merged.
pub fn drop_before(archive: &Archive, date: SystemTime, crew: &Crew) -> Result<usize> {
    let horizon =
        TimeOfDay(date.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64);
    let rebase = |chain: &Chain| {
        let links = chain.links_until(None, crew)?;
        let parts = Vec::from_iter(links.iter().flat_map(|link| &link.parts));
        let progress = Progress::begin("Looking for old records", parts.len() as u64);
        let link_if_old = |listed: &&Listed| {
            progress.advance(1, listed.entry.records);
            Ok(has_older(&chain.archive.part(listed)?, horizon).then_some(listed.link))
        };
        let with_old = crew.work_offline(&parts, link_if_old)?.into_iter().flatten();
        let ended = links.iter().filter(|link| link.point.ended <= date).map(|link| link.number);
        let last = with_old.chain(ended).fold(chain.base.number + 1, u64::max);
        drop(progress);
        let links = chain.links_between(chain.base.number + 1, last, crew)?;
        chain.rebase(&merge(chain, &links, Some(horizon), crew)?).map(|()| links.len())
    };
    let mut merged = 0;
    for Chain { archive, .. } in Backup::open(archive)?.0 {
        // A new base takes the number of a link, so one that has none gets one that says the same as itself.
        while let mut tip = Tip::open(&archive)?
            && tip.link.number == tip.chain.base.number
        {
            let (parts, replaced, causes, dropped_before) = Default::default();
            let link = Link {
                number: tip.link.number + 1,
                parts,
                replaced,
                causes,
                dropped_before,
                ..tip.link.clone()
            };
            tip.append(link, &[], crew)?;
        }
        merged += Chain::with(&archive, rebase)?.1;
        Chain::open(&archive)?.remove_superseded(crew)?;
    }
    Ok(merged)
}

fn has_older(part: &Part, horizon: TimeOfDay) -> bool {
    part.records().any(|(key, _)| Retention::is_dated_before(key, horizon))
}

/// Returns the new base, without the records that are dated before the `horizon`. The parts that do not change stay as they are.
fn merge(chain: &Chain, links: &[Link], horizon: Option<TimeOfDay>, crew: &Crew) -> Result<Link> {
    let stack = Stack::new(chain, links, chain.keys.clone(), crew)?;
    let (ranges, last) = (stack.ranges(), links.last().expect("there is a link to merge"));
    let progress = Progress::begin("Pruning", ranges.len() as u64);
    let merge_range = |range: &Fences| {
        let (parts, spared) = if let Ok(at) =
            chain.base.parts.binary_search_by(|part| part.entry.fences.low.cmp(&range.low))
            && chain.base.parts[at].entry.fences == *range
            && let Some(spared) = stack.as_in_base(range)?
            && !horizon.map_or(Ok(false), |horizon| {
                Result::Ok(has_older(&chain.archive.part(&chain.base.parts[at])?, horizon))
            })? {
            (vec![chain.base.parts[at].clone()], spared)
        } else {
            let (mut whole, spared) = stack.merge(range)?;
            if let Some(horizon) = horizon {
                let kept = whole.stored().filter(|record| !Retention::is_dated_before(record.key, horizon));
                whole = part_of(&Vec::from_iter(kept), range.clone(), whole.origin);
            }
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
    let dropped_before = chain.base.dropped_before.max(horizon);
    Ok(Link { parts, replaced: Vec::new(), causes, reported, revocations, dropped_before, ..last.clone() })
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
