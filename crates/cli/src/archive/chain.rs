//! A backup that is continued: a base, and then numbered links, each with what the change feed gave after the one before.
//!
//! Each change of its state creates one file, and fails if that exists. The file's name follows from the state that the change was
//! built on: `N.link` follows link N − 1, and `N.pruned` names the base that follows base N. So commands that overlap cannot
//! make two histories. `crates/model/src/archive.rs` checks the rules:
//!
//! - A base lists only parts of the base before it, and parts with its own number. So a file with a number up to a base's, which
//!   that base does not list, is useless for ever, and may be removed at any later time.
//! - That frees the names of links, and a writer that was paused may take one. So whoever has read or written a link then makes sure
//!   that no base has passed it. The `N.pruned` files, which tell, are never removed.

use std::collections::BTreeSet;
use std::time::SystemTime;

use rightlink_protocol::TimeOfDay;
use rightlink_tree::{Fences, Key, Revision};
use serde::{Deserialize, Serialize};

use super::condensed::Condensed;
use super::file::{self, CHAIN, Flaw, Unused};
use super::names::{self, LATEST, Name};
use super::removals::{Causes, Exceptions, Reported, Watch};
use super::revocations::Revocations;
use super::store::Clash;
use super::tables::Tables;
use super::view::Instant;
use super::{Archive, Listed, Manifest, Origin};
use crate::crew::Crew;
use crate::failure::{Exit, Failure, Result};

/// So many links are in memory before they are [condensed](Condensed).
const LINKS_AT_ONCE: usize = 128;

/// What is known of the records that a backup holds up to some link. The times are by the clock of the computer that wrote it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Between these fences, the cluster had only the records that `parts` has.
    pub replaced: Vec<Fences>,
    /// In key order.
    pub parts: Vec<Listed>,
    /// This field and the rest are the file's appendix.
    #[serde(skip)]
    pub causes: Causes,
    #[serde(skip)]
    pub watch: Option<Watch>,
    /// It has this once the feed reports the removals of all its keys.
    #[serde(skip)]
    pub reported: Option<Reported>,
    /// It has these once the feed says what has been forgotten of all its keys. From then on it is exact, or is not continued.
    #[serde(skip)]
    pub exceptions: Option<Exceptions>,
    #[serde(skip)]
    pub revocations: Revocations,
    #[serde(skip)]
    pub tables: Option<Tables>,
    /// When the last link up to this one ended that finished a pass at a snapshot. The backup then had the records of one moment.
    #[serde(skip)]
    pub consistent_at: Option<SystemTime>,
    /// Records of timed tables with earlier dates may have expired before the increment that ended the full copy read them.
    #[serde(skip)]
    pub tables_expired_before: Option<TimeOfDay>,
}

impl Link {
    /// Returns a finished full copy as link 0. One that cannot be continued has no cursor.
    fn of(Manifest { origin, parts, start, tables }: Manifest) -> Link {
        let exceptions = start.as_ref().and_then(|start| start.exceptions);
        let revocations = start.as_ref().map(|start| start.revocations.clone()).unwrap_or_default();
        let (cursor, ended, watch, reported) = start
            .map_or((Vec::new(), origin.began, None, None), |start| {
                (start.cursor, start.ended, start.watch, start.reported)
            });
        Link {
            origin,
            number: 0,
            point: Point { complete_to: origin.began, ended },
            cursor,
            replaced: Vec::new(),
            parts: parts.into_iter().flatten().map(|entry| Listed { link: 0, entry }).collect(),
            causes: Causes::default(),
            watch,
            reported,
            exceptions,
            revocations,
            tables,
            consistent_at: None,
            tables_expired_before: None,
        }
    }

    /// See [`Watch::expired_before`].
    pub fn expired_before(&self) -> Option<TimeOfDay> {
        let watched = self.watch.as_ref().and_then(|watch| watch.expired_before);
        watched.max(self.reported.as_ref().and_then(|reported| reported.expired_before))
    }

    pub(super) fn seal(&self, archive: &Archive) -> (Vec<u8>, u128) {
        file::seal_guarded(
            CHAIN,
            &(
                self,
                &self.causes,
                &self.watch,
                Unused::None,
                &self.reported,
                self.exceptions,
                &self.revocations,
                &self.tables,
                self.consistent_at,
                self.tables_expired_before,
            ),
            Tables::are_guarded(&self.tables),
            archive.cipher.as_ref(),
        )
    }
}

/// What a file `N.pruned` holds: the base that follows base N.
#[derive(Serialize, Deserialize)]
struct Successor {
    origin: Origin,
    link: u64,
    checksum: u128,
}

/// The links of a finished backup.
pub struct Chain {
    pub archive: Archive,
    pub keys: Fences,
    /// The id of the division of which it is a share.
    pub(super) division: Option<u128>,
    /// The first key of each part that the full copy had. No link and no pruning changes these.
    pub(super) lows: Vec<Key>,
    /// A manifest of the first format does not say when its backup ended.
    pub(super) knows_its_end: bool,
    /// See [`Start::deletes`](super::Start::deletes).
    pub(super) deletes: Vec<(Fences, Revision)>,
    /// Records of timed tables with earlier dates may have expired before the full copy read them.
    pub(super) tables_expired_before: Option<TimeOfDay>,
    /// Whether the full copy had an atomic table.
    has_atomic_copy: bool,
    /// The full copy, or what pruning has made of it and the first links.
    pub base: Link,
    /// It has none if it is the full copy.
    pub(super) base_name: Option<Name>,
    /// The number of the last link.
    pub last: u64,
    /// The files that were there when it was opened. It may lack those that were written meanwhile.
    pub(super) listing: BTreeSet<Name>,
}

impl Chain {
    pub fn open(archive: &Archive) -> Result<Chain> {
        let manifest = archive.finished()?;
        let archive = &archive.of_backup(&manifest);
        let ended = manifest.start.as_ref().map(|start| start.ended);
        let tables_expired_before = manifest
            .tables
            .as_ref()
            .zip(ended)
            .and_then(|(tables, ended)| tables.latest_horizon(&manifest.keys(), ended));
        let listing: BTreeSet<Name> = archive.names()?.iter().filter_map(|name| name.parse().ok()).collect();
        let noted = noted_link(archive, manifest.origin)?.unwrap_or(0);
        let listed = listing.iter().filter(|name| !matches!(name, Name::Part { .. })).map(|name| name.link());
        let mut chain = Chain {
            archive: archive.clone(),
            keys: manifest.keys(),
            division: manifest.division(),
            lows: manifest.parts.iter().flatten().map(|part| part.fences.low.clone()).collect(),
            knows_its_end: manifest.start.is_some(),
            deletes: manifest.start.iter().flat_map(|start| start.deletes.clone()).collect(),
            tables_expired_before,
            has_atomic_copy: manifest.has_atomic_table(),
            base: Link::of(manifest),
            base_name: listing.iter().copied().rfind(|name| matches!(name, Name::OldBase(_))),
            last: listed.fold(noted, u64::max),
            listing,
        };
        chain.find_base()?;
        Ok(chain)
    }

    /// Reads the newest base. The listing only says where to begin looking.
    fn find_base(&mut self) -> Result {
        let bases = self.listing.iter().filter(|name| matches!(name, Name::OldBase(_) | Name::Pruned(_)));
        self.base_name = self.base_after(bases.map(|name| name.link()).fold(0, u64::max))?.or(self.base_name);
        while let Some(name) = self.base_name.filter(|name| name.link() != self.base.number) {
            match self.read(name) {
                Ok(base) => self.base = base,
                Err(failure) => self.base_name = Some(self.base_after(name.link())?.ok_or(failure)?),
            }
        }
        self.last = self.last.max(self.base.number);
        Ok(())
    }

    /// Returns the newest of the bases that have followed the one with this number.
    pub(super) fn base_after(&self, mut number: u64) -> Result<Option<Name>> {
        let mut newest = None;
        loop {
            let name = Name::Pruned(number).to_string();
            let Some(Successor { origin, link, checksum }) = self.archive.read_note(&name)? else {
                return Ok(newest);
            };
            if origin != self.base.origin || link <= number {
                return Err(self.archive.flawed(&name, &Flaw::Swapped));
            }
            (newest, number) = (Some(Name::Base { link, checksum }), link);
        }
    }

    /// Does `work` on the archive's chain. If that fails and the chain has been pruned meanwhile, it begins again.
    pub fn with<T>(archive: &Archive, mut work: impl FnMut(&Chain) -> Result<T>) -> Result<(Chain, T)> {
        loop {
            let chain = Chain::open(archive)?;
            match work(&chain) {
                Err(_) if chain.was_pruned()? => {}
                done => return done.map(|done| (chain, done)),
            }
        }
    }

    /// Says whether another base has followed its own. Until then, none of its files is removed.
    pub fn was_pruned(&self) -> Result<bool> {
        Ok(self.base_after(self.base.number)?.is_some())
    }

    /// Returns the links after the base that had ended by `time`, or all, in order. Only the last of them keeps what it
    /// takes to continue it.
    pub fn links_until(&self, time: Option<SystemTime>, crew: &Crew) -> Result<Vec<Link>> {
        self.links(self.base.number + 1, time, crew)
    }

    /// Does the same from the link with the number `first` on.
    pub(super) fn links(&self, first: u64, time: Option<SystemTime>, crew: &Crew) -> Result<Vec<Link>> {
        let (mut links, mut before) = (Condensed::default(), self.base.point.ended);
        'all: for numbers in Vec::from_iter(first..=self.last).chunks(LINKS_AT_ONCE) {
            let mut read = crew.work_offline(numbers, |&number| match self.try_read(Name::Link(number)) {
                Err(flaw @ Flaw::Unreadable(_)) => Err(self.flawed(Name::Link(number), &flaw)),
                link => Ok((
                    number,
                    link.map(|link| Link { cursor: Vec::new(), watch: None, tables: None, ..link }),
                )),
            })?;
            read.sort_by_key(|&(number, _)| number);
            for (number, link) in read {
                match link {
                    Ok(link) if time.is_some_and(|time| link.point.ended > time) => break 'all,
                    Ok(link) => {
                        before = link.point.ended;
                        links.push(link);
                    }
                    // Nothing says when a lost link ended, so only the very point before it is known not to need it.
                    Err(_) if time == Some(before) => break 'all,
                    Err(flaw) => {
                        let remedy = format!("`restore --at {}` does not need it.", Instant(before));
                        return Err(self.flawed(Name::Link(number), &flaw).and(&remedy));
                    }
                }
            }
        }
        let mut links = links.finish();
        if let Some(last) = links.last_mut() {
            *last = self.link(last.number)?;
        } else if first <= self.last {
            self.require_unpruned()?;
        }
        Ok(links)
    }

    /// Returns the base, or a link after it. That and all links which were read before it are known to be the chain's own.
    pub fn link(&self, number: u64) -> Result<Link> {
        if number == self.base.number {
            return Ok(self.base.clone());
        }
        let link = self.read(Name::Link(number))?;
        self.require_unpruned().map(|()| link)
    }

    /// Returns the latest link that is `wanted`, or else the base. It passes over lost links, since the points before those can be restored.
    pub fn latest_link(&self, is_wanted: impl Fn(&Link) -> bool) -> Result<Link> {
        for name in (self.base.number + 1..=self.last).rev().map(Name::Link) {
            match self.try_read(name) {
                Ok(link) if is_wanted(&link) => return self.require_unpruned().map(|()| link),
                Ok(_) | Err(Flaw::Missing | Flaw::Damaged | Flaw::Swapped) => {}
                Err(flaw) => return Err(self.flawed(name, &flaw)),
            }
        }
        self.require_unpruned().map(|()| self.base.clone())
    }

    /// Whether no increment up to this link has completed the atomic writes of which the full copy may have parts.
    pub fn is_unclosed_at(&self, link: &Link) -> bool {
        self.has_atomic_copy && link.consistent_at.is_none()
    }

    fn require_unpruned(&self) -> Result {
        if self.was_pruned()? { Err(pruned_meanwhile()) } else { Ok(()) }
    }

    /// Makes `base` follow the chain's own, and stand for all links up to its number. It returns `false` if the `generation` of its
    /// parts has been [abandoned](super::prune).
    pub fn rebase(&self, base: &Link, generation: u64) -> Result<bool> {
        let ((file, checksum), link) = (base.seal(&self.archive), base.number);
        // Once the base is written its parts cannot be taken back, so the note must fit too.
        let room = self.archive.store.keep_room().map_err(|error| self.archive.unwritable("", &error))?;
        self.archive.write(&Name::Base { link, checksum }.to_string(), file)?;
        drop(room);
        if self.archive.has(&names::abandoned(generation))? {
            return Ok(false);
        }
        let (name, successor) =
            (Name::Pruned(self.base.number), Successor { origin: base.origin, link, checksum });
        self.archive
            .write_note(&name.to_string(), &successor, Clash::Fail)?
            .then_some(true)
            .ok_or_else(pruned_meanwhile)
    }

    /// Removes the files that the base has made useless. Those with later numbers may be in the making, and are left alone.
    pub fn remove_superseded(&self, crew: &Crew) -> Result {
        let needed: BTreeSet<_> = self.base.parts.iter().map(Listed::name).chain(self.base_name).collect();
        let is_useless = |text: &String| {
            let partial = names::intended(text);
            match partial.unwrap_or(text).parse() {
                Ok(Name::Pruned(number)) => partial.is_some() && number < self.base.number,
                Ok(name) => name.link() <= self.base.number && (partial.is_some() || !needed.contains(&name)),
                Err(()) => false,
            }
        };
        let useless: Vec<_> = self.archive.names()?.into_iter().filter(is_useless).collect();
        // Any time may have passed since the chain was opened, and the listing may be another backup's.
        if self.archive.finished()?.origin != self.base.origin {
            return Err(self.archive.has_other_writer());
        }
        // Whoever committed the base may have been killed before that was durable.
        self.archive.sync()?;
        crew.work_offline(&useless, |name| self.archive.remove(name)).map(drop)
    }

    fn read(&self, name: Name) -> Result<Link> {
        self.try_read(name).map_err(|flaw| self.flawed(name, &flaw))
    }

    pub(super) fn try_read(&self, name: Name) -> std::result::Result<Link, Flaw> {
        let file = self.archive.read(&name.to_string())?;
        let (link, appendix): (Link, (_, _, Unused, _, _, _, _, _, _)) = file.decode_with_appendix(CHAIN)?;
        let (
            causes,
            watch,
            _,
            reported,
            exceptions,
            revocations,
            tables,
            consistent_at,
            tables_expired_before,
        ) = appendix;
        let is_other_base = matches!(name, Name::Base { checksum, .. } if checksum != file.checksum);
        let is_ours = link.origin == self.base.origin && link.number == name.link() && !is_other_base;
        is_ours
            .then_some(Link {
                causes,
                watch,
                reported,
                exceptions,
                revocations,
                tables: Tables::read_from(&file, tables),
                consistent_at,
                tables_expired_before,
                ..link
            })
            .ok_or(Flaw::Swapped)
    }

    pub(super) fn flawed(&self, name: Name, flaw: &Flaw) -> Failure {
        self.archive.flawed(&name.to_string(), flaw)
    }
}

/// Returns the number in `latest`, unless a late request of another backup has left that file. An earlier release names no backup there.
fn noted_link(archive: &Archive, origin: Origin) -> Result<Option<u64>> {
    match archive
        .read(LATEST)
        .and_then(|file| file.decode_with_appendix::<(u64, Point), Option<Origin>>(CHAIN))
    {
        Ok(((number, _), of)) => Ok(of.is_none_or(|of| of == origin).then_some(number)),
        // The manifest has been read, so a file with another key is another backup's.
        Err(Flaw::Missing | Flaw::NeedsKey | Flaw::WrongKey | Flaw::Unencrypted) => Ok(None),
        Err(flaw) => Err(archive.flawed(LATEST, &flaw)),
    }
}

fn pruned_meanwhile() -> Failure {
    Exit::Refused.because("another command has pruned the backup meanwhile.")
}
