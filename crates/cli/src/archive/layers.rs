//! Reading links that lie over one another, a range of keys at a time, in bounded memory.

use std::collections::BTreeSet;

use rightlink_tree::{Fences, High, Key, RangeSet, RowsBuilder};

use super::chain::Link;
use super::{Archive, Listed, Origin, PART_BYTES, Part};
use crate::bulk::Record;
use crate::crew::Crew;
use crate::divide::divide;
use crate::failure::Result;

/// A link's parts are small, since a range that is read begins and ends within one part of every link.
pub const LINK_PART_BYTES: usize = 1 << 20;
/// So many layers are read at once as have this much in their largest parts.
const STACK_BYTES: u64 = 32 << 20;
/// What even a tiny part counts for, which limits the files that one range needs.
const LEAST_PART_BYTES: u64 = 128 << 10;
const PAGE_BYTES: usize = 256 << 10;

/// The records of one link, or of several that have been merged.
pub struct Layer {
    archive: Archive,
    /// In key order.
    parts: Vec<Listed>,
    replaced: RangeSet,
}

impl Layer {
    /// Returns what the link has among `keys`.
    pub fn new(archive: &Archive, link: &Link, keys: &Fences) -> Layer {
        let mut replaced = RangeSet::default();
        link.replaced.iter().for_each(|range| replaced.insert(range));
        Layer { archive: archive.clone(), parts: overlapping(&link.parts, keys).to_vec(), replaced }
    }

    pub fn parts(&self) -> &[Listed] {
        &self.parts
    }

    fn weight(&self) -> u64 {
        self.parts.iter().map(|part| part.entry.bytes.max(LEAST_PART_BYTES)).max().unwrap_or(0)
    }
}

fn overlapping<'a>(parts: &'a [Listed], keys: &Fences) -> &'a [Listed] {
    let later = &parts[parts.partition_point(|part| !part.entry.fences.high.is_above(&keys.low))..];
    &later[..later.partition_point(|part| keys.high.is_above(&part.entry.fences.low))]
}

/// Returns keys at which to cut ranges, so that the parts of these layers which end in each piece are about as large as one part
/// of a full copy.
pub fn cuts(layers: &[Layer]) -> BTreeSet<Key> {
    let parts = layers.iter().flat_map(|layer| &layer.parts);
    let mut ends: Vec<_> =
        parts.filter_map(|part| Some((part.entry.fences.high.key()?, part.entry.bytes))).collect();
    ends.sort();
    let mut bytes = 0u64;
    let is_full = |&(_, more): &(&Key, u64)| {
        bytes = Some(bytes.saturating_add(more)).filter(|&sum| sum < PART_BYTES as u64).unwrap_or(0);
        bytes == 0 && more > 0
    };
    ends.into_iter().filter(is_full).map(|(key, _)| key.clone()).collect()
}

/// Whether any of the layers writes or deletes one of these keys.
pub fn changes(layers: &[Layer], keys: &Fences, origin: Origin) -> Result<bool> {
    let replaces = layers.iter().any(|layer| layer.replaced.overlapping(keys).next().is_some());
    Ok(replaces || read(layers, keys, origin)?.records().next().is_some())
}

/// Returns the records among `keys` that are left if each layer is applied in turn.
pub fn read(layers: &[Layer], keys: &Fences, origin: Origin) -> Result<Part> {
    let (mut parts, mut hidden) = (Vec::new(), RangeSet::default());
    for layer in layers.iter().rev() {
        for listed in overlapping(&layer.parts, keys) {
            parts.push((layer.archive.part(listed)?.within(keys), hidden.clone()));
        }
        layer.replaced.overlapping(keys).for_each(|range| hidden.insert(&range));
    }
    if let ([(part, _)], None) = (&parts[..], hidden.iter().next())
        && part.fences == *keys
    {
        return Ok(parts.remove(0).0);
    }
    let mut records: Vec<Record> = Vec::new();
    for (part, hidden) in &parts {
        records.extend(part.records().filter(|(key, _)| !hidden.covers(rightlink_tree::Point::At(key))));
    }
    // The sort is stable, so the newest value of each key comes first.
    records.sort_by_key(|&(key, _)| key);
    records.dedup_by_key(|&mut (key, _)| key);
    Ok(part_of(&records, keys.clone(), origin))
}

/// Divides records that ascend into parts of about `bytes`. Each reaches from its first key to just after its last.
pub fn divide_records<'a>(
    records: impl Iterator<Item = Record<'a>>,
    bytes: usize,
    origin: Origin,
) -> Vec<Part> {
    let records = Vec::from_iter(records);
    assert!(records.is_sorted_by(|one, next| one.0 < next.0), "each key comes once, in order");
    let fences =
        |run: &[Record]| Fences { low: run[0].0.into(), high: High::Key(Key::after(run[run.len() - 1].0)) };
    runs(&records, bytes).map(|run| part_of(run, fences(run), origin)).collect()
}

fn part_of(records: &[Record], fences: Fences, origin: Origin) -> Part {
    let page = |run: &[Record]| {
        let mut rows = RowsBuilder::default();
        run.iter().for_each(|(key, value)| rows.push(key, value));
        rows.finish()
    };
    Part { origin, fences, pages: runs(records, PAGE_BYTES).map(page).collect() }
}

fn runs<'a, 'b>(records: &'a [Record<'b>], bytes: usize) -> impl Iterator<Item = &'a [Record<'b>]> {
    let mut taken = 0;
    records.split_inclusive(move |(key, value)| {
        taken = (taken + key.len() + value.len() + 1).min(bytes) % bytes;
        taken == 0
    })
}

/// Merges neighbouring layers into `scratch` until few enough are left to be read at once.
pub fn flatten(
    mut layers: Vec<Layer>,
    keys: &Fences,
    origin: Origin,
    scratch: &mut impl FnMut() -> Result<Archive>,
    crew: &Crew,
) -> Result<Vec<Layer>> {
    while layers.len() > 1 && layers.iter().map(Layer::weight).fold(0, u64::saturating_add) > STACK_BYTES {
        let (archive, mut merged) = (scratch()?, Vec::new());
        let mut rest = &layers[..];
        while !rest.is_empty() {
            let mut room = Some(STACK_BYTES);
            let fits = |layer: &&Layer| {
                room = room.and_then(|room| room.checked_sub(layer.weight()));
                room.is_some()
            };
            let count = rest.iter().take_while(fits).count().max(2).min(rest.len());
            let group = rest.split_off(..count).expect("the count is within the length");
            merged.push(merge(group, keys, origin, &archive, crew)?);
        }
        layers = merged;
    }
    Ok(layers)
}

fn merge(layers: &[Layer], keys: &Fences, origin: Origin, archive: &Archive, crew: &Crew) -> Result<Layer> {
    let write = |range: &Fences| {
        let parts = divide_records(read(layers, range, origin)?.records(), LINK_PART_BYTES, origin);
        parts.iter().map(|part| archive.write_part(0, part)).collect::<Result<Vec<_>>>()
    };
    let mut parts = crew.work_offline(&divide(vec![keys.clone()], &cuts(layers)), write)?.concat();
    parts.sort_by(|a, b| a.entry.fences.low.cmp(&b.entry.fences.low));
    let mut replaced = RangeSet::default();
    layers.iter().flat_map(|layer| layer.replaced.iter()).for_each(|range| replaced.insert(&range));
    Ok(Layer { archive: archive.clone(), parts, replaced })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::SystemTime;

    use clap::{Args, FromArgMatches};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use rightlink_protocol::ClusterId;

    use super::*;
    use crate::archive::chain::Point;
    use crate::target::Target;

    #[test]
    fn many_links_read_as_if_each_were_applied_in_turn() {
        let target =
            Target::from_arg_matches(&Target::augment_args(clap::Command::new("")).get_matches_from([""]))
                .unwrap();
        let (crew, dir, mut rng) =
            (Crew::new(&target, 2), tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (archive, time) = (Archive::open(dir.path()).unwrap(), SystemTime::UNIX_EPOCH);
        let origin = Origin { cluster: ClusterId(1), began: time, retention: None };
        let (keys, mut all, mut layers) = (Fences::new(&[20], Some(&[230])), BTreeMap::new(), Vec::new());
        let count = STACK_BYTES / LEAST_PART_BYTES + 20;
        for number in 0..count {
            let low = rng.random_range(0..240u8);
            let replaced = Fences::new(&[low], Some(&[low + rng.random_range(1..8)]));
            let written: BTreeMap<_, _> =
                (0..3).map(|_| ([rng.random::<u8>()], number.to_be_bytes())).collect();
            let parts = divide_records(written.iter().map(|(key, value)| (&key[..], &value[..])), 15, origin);
            let parts = parts.iter().map(|part| archive.write_part(number, part).unwrap()).collect();
            all.retain(|key: &[u8; 1], _| !replaced.contains(key));
            all.extend(written);
            let point = Point { complete_to: time, ended: time };
            let link = Link { origin, number, point, cursor: Vec::new(), replaced: vec![replaced], parts };
            layers.push(Layer::new(&archive, &link, &keys));
        }
        let expected = Vec::from_iter(
            all.iter().map(|(key, value)| (&key[..], &value[..])).filter(|(key, _)| keys.contains(key)),
        );
        assert!(
            expected.len() > 50
                && read(&layers, &keys, origin).unwrap().records().eq(expected.iter().copied())
        );

        let few = flatten(layers, &keys, origin, &mut || Ok(archive.clone()), &crew).unwrap();
        assert_eq!(few.len(), 2);
        assert!(read(&few, &keys, origin).unwrap().records().eq(expected));
    }
}
