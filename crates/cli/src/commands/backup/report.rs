//! Telling the cluster how old its backup is. Only a backup that has all its keys and all its files counts.

use std::collections::BTreeMap;
use std::time::SystemTime;

use rightlink_census::Fleet;
use rightlink_protocol::admin::AdminRequest;

use crate::archive::Archive;
use crate::archive::chain::{Chain, Link};
use crate::archive::inventory::Inventory;
use crate::archive::view::Backup;
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::output::note;
use crate::runtime::block_on;

pub struct Reporter<'a> {
    root: &'a Archive,
    /// The share that this command has made or continued, or else the root.
    own: &'a Archive,
    crew: &'a Crew<'a>,
    /// That of each share, by its place.
    inventories: BTreeMap<String, Inventory>,
}

impl<'a> Reporter<'a> {
    pub fn new(root: &'a Archive, own: &'a Archive, crew: &'a Crew<'a>) -> Reporter<'a> {
        Reporter { root, own, crew, inventories: BTreeMap::new() }
    }

    /// Fails if its own chain lacks a file.
    pub fn require_files(&mut self) -> Result {
        let checked = Chain::with(self.own, |chain| self.check(chain));
        checked.map(drop).map_err(|failure| {
            failure.and("The backup cannot be restored like this. If that lasts, keep it, and begin a new one elsewhere.")
        })
    }

    /// Reports the backup, once every share has been made. The backup is none the worse if that fails.
    pub fn report(&mut self, fleet: &Fleet) {
        let tell = |complete_to| {
            let age = SystemTime::now().duration_since(complete_to).unwrap_or_default();
            block_on(async { Ok(fleet.ask_any(AdminRequest::NoteBackup(age)).await.map(drop)?) })
        };
        match self.complete_to().map(|time| time.map_or(Ok(()), tell)) {
            Ok(Ok(())) => {}
            Ok(Err(failure)) => note(format!(
                "The backup is not affected, but the cluster could not be told of it: {}",
                failure.message
            )),
            Err(failure) => note(format!(
                "Warning: the backup cannot be restored as a whole now, so the cluster was not told of it: {}",
                failure.message
            )),
        }
    }

    /// Returns the time before which the backup has every write, or `None` while another share has not finished its full copy.
    fn complete_to(&mut self) -> Result<Option<SystemTime>> {
        let known = [self.own, self.root].map(Archive::show);
        for slot in self.root.shares()?.iter().filter(|slot| !known.contains(&slot.archive.show())) {
            if slot.archive.manifest()?.is_none_or(|manifest| manifest.parts.is_none()) {
                return Chain::with(self.own, |chain| self.check(chain)).map(|_| None);
            }
        }
        Backup::with(self.root, |backup| {
            if !backup.gaps().is_empty() {
                return Err(Exit::Negative.because("it leaves some keys out."));
            }
            let last = backup.0.iter().map(|chain| self.check(chain)).collect::<Result<Vec<_>>>()?;
            let is_closed = backup.0.iter().zip(&last).all(|(chain, link)| !chain.is_unclosed_at(link));
            Ok(last.iter().map(|link| link.point.complete_to).min().filter(|_| is_closed))
        })
    }

    fn check(&mut self, chain: &Chain) -> Result<Link> {
        self.inventories.entry(chain.archive.show()).or_default().check(chain, self.crew)
    }
}
