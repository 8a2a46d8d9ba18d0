//! Adding links to a chain.

use std::time::UNIX_EPOCH;

use super::chain::{Chain, Link};
use super::draft::Draft;
use super::file::Flaw;
use super::names::{LATEST, Name};
use super::store::Clash;
use super::{Archive, Part};
use crate::crew::Crew;
use crate::failure::Result;

/// The end of a chain, as one writer knows it.
pub struct Tip {
    pub chain: Chain,
    /// The link that the next one follows.
    pub link: Link,
    /// The number of the newest base that it has heard of.
    pruned_to: u64,
}

impl Tip {
    pub fn open(archive: &Archive) -> Result<Tip> {
        let (chain, link) = Chain::with(archive, |chain| chain.link(chain.last))?;
        Ok(Tip { pruned_to: chain.base.number, chain, link })
    }

    /// Stores `link` with these parts. It returns `false` if the chain may no longer end where it did, and must be opened again.
    pub fn append(&mut self, mut link: Link, parts: &[Part], crew: &Crew) -> Result<bool> {
        assert_eq!(link.number, self.link.number + 1, "links are numbered without gaps");
        let (archive, name) = (self.chain.archive.clone(), Name::Link(link.number).to_string());
        if !parts.is_empty() && !self.is_in_place()? {
            return Ok(false);
        }
        // No two attempts end in the same nanosecond.
        let salt = link.point.ended.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        let draft = Draft::new(&archive, link.number, salt);
        let written = crew.work_offline(parts, |part| draft.write(part));
        match written.and_then(|parts| Ok(self.is_in_place()?.then_some(parts))) {
            Ok(Some(parts)) => link.parts = parts,
            other => {
                _ = draft.take_back();
                return other.map(|_| false);
            }
        }
        link.parts.sort_by(|a, b| a.entry.fences.low.cmp(&b.entry.fences.low));
        if !archive.commit_or(&name, link.seal(&archive).0, Clash::Fail, || _ = draft.take_back())? {
            _ = draft.take_back();
            return Ok(false);
        }
        // Any time may have passed since the last look.
        if !self.is_in_place()? {
            if archive.manifest()?.is_some_and(|manifest| manifest.origin != link.origin)
                && self.chain.try_read(Name::Link(link.number)).is_ok()
            {
                archive.remove(&name)?;
            }
            return Ok(false);
        }
        self.link = link;
        archive.write_note(
            LATEST,
            &(self.link.number, self.link.point, Some(self.link.origin)),
            Clash::Replace,
        )
    }

    /// Says whether the place still holds the link that the next is to follow, and no base has passed that.
    pub fn is_in_place(&mut self) -> Result<bool> {
        let Tip { chain, link, pruned_to } = self;
        let name =
            if link.number > chain.base.number { Some(Name::Link(link.number)) } else { chain.base_name };
        let is_there = match name.map(|name| (name, chain.try_read(name))) {
            None => chain.archive.finished()?.origin == link.origin,
            Some((_, Ok(found))) => (found.point, &found.cursor) == (link.point, &link.cursor),
            Some((name, Err(flaw @ Flaw::Unreadable(_)))) => return Err(chain.flawed(name, &flaw)),
            Some((_, Err(_))) => false,
        };
        *pruned_to = chain.base_after(*pruned_to)?.map_or(*pruned_to, Name::link);
        Ok(is_there && *pruned_to <= link.number)
    }
}
