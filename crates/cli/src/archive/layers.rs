//! Reading links that lie over one another, a range of keys at a time, in bounded memory.

use std::collections::BTreeSet;

use rightlink_tree::{Fences, High, Key, RowsBuilder};

use super::chain::Link;
use super::{Archive, Listed, Origin, PART_BYTES, Part, Stored};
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
    /// The number of its link. If it has merged several, each value begins with the number of its own.
    link: Option<u64>,
}

/// A record, and the number of the link that wrote it.
pub type Version<'a> = (Stored<'a>, u64);

/// What some layers have of one range, the newest first.
pub struct Section(Vec<(Part, Option<u64>)>);

impl Section {
    pub fn read(layers: &[Layer], keys: &Fences) -> Result<Section> {
        let listed = layers
            .iter()
            .rev()
            .flat_map(|layer| overlapping(&layer.parts, keys).iter().map(move |part| (layer, part)));
        listed
            .map(|(layer, part)| Ok((layer.archive.part(part)?.within(keys), layer.link)))
            .collect::<Result<_>>()
            .map(Section)
    }

    /// Returns the last version of each key, in key order. Some may have been deleted since.
    pub fn versions(&self) -> Vec<Version<'_>> {
        let mut versions = Vec::new();
        for (part, link) in &self.0 {
            versions.extend(part.stored().map(|record| match *link {
                Some(link) => (record, link),
                None => {
                    let (link, value) =
                        record.value.split_first_chunk().expect("a merge put the number there");
                    (Stored { value, ..record }, u64::from_be_bytes(*link))
                }
            }));
        }
        // The sort is stable, so the newest value of each key comes first.
        versions.sort_by_key(|(record, _)| record.key);
        versions.dedup_by_key(|(record, _)| record.key);
        versions
    }

    /// Returns its part, if it is one part of one link, with exactly these keys.
    pub fn take_sole_part(&mut self, keys: &Fences) -> Option<Part> {
        matches!(&self.0[..], [(part, Some(_))] if part.fences == *keys).then(|| self.0.remove(0).0)
    }
}

impl Layer {
    /// Returns what the link has among `keys`.
    pub fn new(archive: &Archive, link: &Link, keys: &Fences) -> Layer {
        Layer {
            archive: archive.clone(),
            parts: overlapping(&link.parts, keys).to_vec(),
            link: Some(link.number),
        }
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

/// Divides records that ascend into parts of about `bytes`. Each reaches from its first key to just after its last.
pub fn divide_records<'a>(
    records: impl Iterator<Item = impl Into<Stored<'a>>>,
    bytes: usize,
    origin: Origin,
) -> Vec<Part> {
    let records = Vec::from_iter(records.map(Into::into));
    assert!(records.is_sorted_by(|one: &Stored, next| one.key < next.key), "each key comes once, in order");
    let fences = |run: &[Stored]| Fences {
        low: run[0].key.into(),
        high: High::Key(Key::after(run[run.len() - 1].key)),
    };
    runs(&records, bytes).map(|run| part_of(run, fences(run), origin)).collect()
}

pub fn part_of(records: &[Stored], fences: Fences, origin: Origin) -> Part {
    let page = |run: &[Stored]| {
        let mut rows = RowsBuilder::default();
        run.iter().for_each(|record| rows.push(record.key, record.value));
        rows.finish()
    };
    let revisions = records.iter().map(|record| record.revision).collect();
    Part { origin, fences, pages: runs(records, PAGE_BYTES).map(page).collect(), revisions }
}

fn runs<'a, 'b>(records: &'a [Stored<'b>], bytes: usize) -> impl Iterator<Item = &'a [Stored<'b>]> {
    let mut taken = 0;
    records.split_inclusive(move |Stored { key, value, .. }| {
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
        let section = Section::read(layers, range)?;
        let numbered = section
            .versions()
            .into_iter()
            .map(|(record, link)| (record, [&link.to_be_bytes(), record.value].concat()));
        let numbered = Vec::from_iter(numbered);
        let parts = divide_records(
            numbered.iter().map(|(record, value)| Stored { value, ..*record }),
            LINK_PART_BYTES,
            origin,
        );
        parts.iter().map(|part| archive.write_part(0, part)).collect::<Result<Vec<_>>>()
    };
    let mut parts = crew.work_offline(&divide(vec![keys.clone()], &cuts(layers)), write)?.concat();
    parts.sort_by(|a, b| a.entry.fences.low.cmp(&b.entry.fences.low));
    Ok(Layer { archive: archive.clone(), parts, link: None })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::SystemTime;

    use clap::{Args, FromArgMatches};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use rightlink_protocol::ClusterId;
    use rightlink_tree::Revision;

    use super::*;
    use crate::archive::Manifest;
    use crate::archive::chain::Chain;
    use crate::archive::view::Stack;
    use crate::target::Target;

    /// Its revision follows from its key and its value, and neighbours' differ widely.
    fn stored<'a>((key, value): (&'a [u8; 1], &'a [u8; 8])) -> Stored<'a> {
        Stored { key, value, revision: Revision(xxhash_rust::xxh3::xxh3_64_with_seed(value, key[0].into())) }
    }

    #[test]
    fn many_links_read_as_if_each_were_applied_in_turn() {
        let target =
            Target::from_arg_matches(&Target::augment_args(clap::Command::new("")).get_matches_from([""]))
                .unwrap();
        let (crew, dir, mut rng) =
            (Crew::new(&target, 2), tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (archive, time) = (Archive::open(dir.path()).unwrap(), SystemTime::UNIX_EPOCH);
        let origin = Origin { cluster: ClusterId(1), began: time, retention: None };
        let (keys, mut all, mut links) = (Fences::new(&[20], Some(&[230])), BTreeMap::new(), Vec::new());
        let count = STACK_BYTES / LEAST_PART_BYTES + 20;
        archive
            .write_manifest(&Manifest { origin, parts: Some(Vec::new()), start: None, tables: None })
            .unwrap();
        let chain = Chain::open(&archive).unwrap();
        for number in 1..=count {
            let low = rng.random_range(0..240u8);
            let replaced = Fences::new(&[low], Some(&[low + rng.random_range(1..8)]));
            let written: BTreeMap<_, _> =
                (0..3).map(|_| ([rng.random::<u8>()], number.to_be_bytes())).collect();
            let parts = divide_records(written.iter().map(stored), 15, origin);
            let parts = parts.iter().map(|part| archive.write_part(number, part).unwrap()).collect();
            all.retain(|key: &[u8; 1], _| !replaced.contains(key));
            all.extend(written);
            links.push(Link { number, replaced: vec![replaced], parts, ..chain.base.clone() });
        }
        let expected = Vec::from_iter(all.iter().map(stored).filter(|record| keys.contains(record.key)));
        let mut stack = Stack::new(&chain, &links, keys.clone(), &crew).unwrap();
        assert_eq!(stack.layers[1..].len(), 2);
        assert!(expected.len() > 50 && stack.read(&keys).unwrap().stored().eq(expected.iter().copied()));

        stack.layers = links.iter().map(|link| Layer::new(&archive, link, &keys)).collect();
        assert!(stack.read(&keys).unwrap().stored().eq(expected));
    }
}
