//! A backup that is continued: a full copy, and then numbered links, each with what the change feed gave after the one before.
//!
//! A link is committed by creating its file, which fails if that exists. So two writers cannot make two histories.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::SystemTime;

use rightlink_tree::Fences;
use serde::{Deserialize, Serialize};

use super::file::Flaw;
use super::names::{self, LATEST, Name, PRUNED};
use super::store::Clash;
use super::{Archive, Listed, Manifest, Origin};
use crate::crew::Crew;
use crate::failure::{Exit, Result};

/// What is known of the records that a backup holds up to some link. The times are by the clock of the computer that wrote it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Point {
    /// It has every write that was acknowledged before this time, or a later write of the same key.
    pub complete_to: SystemTime,
    /// It has no write that was made after this time.
    pub ended: SystemTime,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    pub origin: Origin,
    pub number: u64,
    pub point: Point,
    /// Where the next link goes on in the change feed.
    pub cursor: Vec<u8>,
    /// What earlier links have between these fences is gone, unless `parts` has it too.
    pub replaced: Vec<Fences>,
    /// In key order.
    pub parts: Vec<Listed>,
}

impl Link {
    /// Returns a finished full copy as link 0. One that cannot be continued has no cursor, and its end is taken to be its beginning.
    fn of(manifest: Manifest) -> Link {
        let Manifest { origin, parts, start } = manifest;
        let (cursor, ended) = start.map_or((Vec::new(), origin.began), |start| (start.cursor, start.ended));
        let parts = parts.into_iter().flatten().map(|entry| Listed { link: 0, entry }).collect();
        Link {
            origin,
            number: 0,
            point: Point { complete_to: origin.began, ended },
            cursor,
            replaced: Vec::new(),
            parts,
        }
    }
}

/// The links of a finished backup.
pub struct Chain {
    pub archive: Archive,
    pub keys: Fences,
    /// The full copy, or what pruning has made of it and the first links.
    pub base: Link,
    /// The number of the last link.
    pub last: u64,
}

impl Chain {
    pub fn open(archive: &Archive) -> Result<Chain> {
        let manifest = archive.finished()?;
        let names: BTreeSet<Name> = archive.names()?.iter().filter_map(|name| name.parse().ok()).collect();
        let listed = names.iter().filter(|name| !matches!(name, Name::Part { .. })).map(|name| name.link());
        let (keys, last) = (manifest.keys(), listed.fold(Chain::noted_last(archive)?, u64::max));
        let mut chain = Chain { archive: archive.clone(), keys, base: Link::of(manifest), last };
        if let Some(&base) = names.iter().rfind(|name| matches!(name, Name::Base(_))) {
            chain.base = chain.read(base)?;
        }
        // `latest` may be newer than the listing, so the last link is only read.
        match (chain.base.number + 1..last)
            .map(Name::Link)
            .find(|link| !names.contains(link) && chain.read(*link).is_err())
        {
            Some(missing) => Err(archive.flawed(&missing.to_string(), &Flaw::Missing)),
            None => Ok(chain),
        }
    }

    /// Returns the point of the last link, if the archive has a finished full copy. It reads one file if there are links.
    pub fn latest_point(archive: &Archive) -> Result<Option<Point>> {
        match archive.read_note::<(u64, Point)>(LATEST)? {
            Some((_, point)) => Ok(Some(point)),
            None => Ok(archive
                .manifest()?
                .filter(|manifest| manifest.parts.is_some())
                .map(|full| Link::of(full).point)),
        }
    }

    pub fn last_link(&self) -> Result<Link> {
        if self.last == self.base.number { Ok(self.base.clone()) } else { self.read(Name::Link(self.last)) }
    }

    /// Returns the links after the base that had ended by `time`, or all, in order. Only the last of them keeps its cursor.
    pub fn links_until(&self, time: Option<SystemTime>, crew: &Crew) -> Result<Vec<Link>> {
        let numbers = Vec::from_iter(self.base.number + 1..=self.last);
        let mut links = crew.work_offline(&numbers, |&number| {
            Ok(Link { cursor: Vec::new(), ..self.read(Name::Link(number))? })
        })?;
        links.sort_by_key(|link| link.number);
        let is_late = |link: &Link| time.is_some_and(|time| link.point.ended > time);
        links.truncate(links.iter().position(is_late).unwrap_or(links.len()));
        if let Some(last) = links.last_mut() {
            *last = self.read(Name::Link(last.number))?;
        }
        Ok(links)
    }

    pub fn append(&mut self, link: &Link) -> Result {
        assert_eq!(link.number, self.last + 1, "links are numbered without gaps");
        if !self.archive.write_note(&Name::Link(link.number).to_string(), link, Clash::Fail)?
            || self.was_passed_over(link)?
        {
            return Err(self.archive.has_other_writer());
        }
        self.last = link.number;
        self.archive.write_note(LATEST, &(link.number, link.point), Clash::Replace).map(drop)
    }

    /// Returns whether this link's name was free only because another writer's link has been pruned. Nobody would read it then.
    fn was_passed_over(&self, link: &Link) -> Result<bool> {
        if self.prunings()?.iter().all(|name| name.link() < link.number) {
            return Ok(false);
        }
        let base = Chain::open(&self.archive)?.base;
        Ok((base.number, &base.cursor) != (link.number, &link.cursor))
    }

    /// Makes `base` stand for all links up to its number.
    pub fn rebase(&self, base: &Link) -> Result {
        let is_first = self.archive.write_note(&Name::Base(base.number).to_string(), base, Clash::Fail)?;
        is_first
            .then_some(())
            .ok_or_else(|| Exit::BadInput.because("another command has just pruned the same links."))
    }

    /// Removes the files that the base has made useless. Those of later links may be in the making, and are left alone.
    pub fn remove_superseded(&self, crew: &Crew) -> Result {
        let needed: BTreeSet<_> =
            self.base.parts.iter().map(Listed::name).chain([Name::Base(self.base.number)]).collect();
        let is_useless = |name: &String| {
            let (whole, partial) =
                (name.parse::<Name>().ok(), names::intended(name).and_then(|name| name.parse().ok()));
            whole
                .filter(|name| !needed.contains(name))
                .or(partial)
                .is_some_and(|name| name.link() <= self.base.number)
        };
        let useless: Vec<_> = self.archive.names()?.into_iter().filter(is_useless).collect();
        if self.base.number > 0 {
            self.announce_pruning()?;
        }
        crew.work_offline(&useless, |name| self.archive.remove(name)).map(drop)
    }

    /// Tells writers up to which link names may be free again. The folder is theirs to list, so it keeps only the furthest.
    fn announce_pruning(&self) -> Result {
        let (folder, name) = (self.archive.inner(PRUNED), Name::Base(self.base.number));
        folder.make()?;
        folder.commit(&name.to_string(), Vec::new(), Clash::Replace)?;
        let mut earlier = self.prunings()?.into_iter().filter(|other| *other < name);
        earlier.try_for_each(|other| folder.remove(&other.to_string()))
    }

    fn prunings(&self) -> Result<Vec<Name>> {
        let folder = self.archive.inner(PRUNED);
        match folder.store.names() {
            Ok(names) => Ok(names.iter().filter_map(|name| name.parse().ok()).collect()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(folder.unusable("list", &error)),
        }
    }

    fn noted_last(archive: &Archive) -> Result<u64> {
        Ok(archive.read_note::<(u64, Point)>(LATEST)?.map_or(0, |(number, _)| number))
    }

    fn read(&self, name: Name) -> Result<Link> {
        let flawed = |flaw| self.archive.flawed(&name.to_string(), &flaw);
        let link: Link = self.archive.read_note(&name.to_string())?.ok_or_else(|| flawed(Flaw::Missing))?;
        let is_ours = link.origin == self.base.origin && link.number == name.link();
        is_ours.then_some(link).ok_or_else(|| flawed(Flaw::Swapped))
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use rightlink_protocol::ClusterId;

    use super::*;
    use crate::target::Target;

    /// Two writers of a new backup, and a first link for it. Neither takes the directory's lock, as none can in a bucket.
    fn two_writers(dir: &tempfile::TempDir) -> ([Chain; 2], Link) {
        let archive = Archive::open(dir.path()).unwrap();
        let origin = Origin { cluster: ClusterId(1), began: SystemTime::UNIX_EPOCH, retention: None };
        archive.write_manifest(&Manifest { origin, parts: Some(Vec::new()), start: None }).unwrap();
        let writers = [(); 2].map(|()| Chain::open(&archive).unwrap());
        let first = Link { number: 1, ..writers[0].base.clone() };
        (writers, first)
    }

    fn prune_to(chain: &Chain, link: &Link) {
        let flags = Target::augment_args(clap::Command::new("")).get_matches_from([""]);
        let target = Target::from_arg_matches(&flags).unwrap();
        chain.rebase(link).unwrap();
        Chain::open(&chain.archive).unwrap().remove_superseded(&Crew::new(&target, 1)).unwrap();
    }

    #[test]
    fn a_writer_that_has_fallen_behind_another_is_refused_although_the_links_between_were_pruned() {
        for other_died_before_it_wrote_latest in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let ([mut stalled, mut other], first) = two_writers(&dir);
            other.append(&first).unwrap();
            if other_died_before_it_wrote_latest {
                other.archive.remove(LATEST).unwrap();
            }
            prune_to(&other, &first);

            let refusal = stalled.append(&Link { cursor: vec![7], ..first }).unwrap_err();
            assert!(refusal.message.contains("another backup is writing"), "{}", refusal.message);
            assert!(Chain::open(&other.archive).unwrap().last_link().unwrap().cursor.is_empty());
        }
    }

    #[test]
    fn a_writer_goes_on_if_its_own_link_is_pruned_at_once() {
        let dir = tempfile::tempdir().unwrap();
        let ([mut writer, pruner], first) = two_writers(&dir);
        prune_to(&pruner, &first);
        writer.append(&first).unwrap();
        writer.append(&Link { number: 2, cursor: vec![7], ..first }).unwrap();
        assert_eq!(Chain::open(&writer.archive).unwrap().last_link().unwrap().cursor, [7]);
    }
}
