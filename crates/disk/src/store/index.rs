//! The rows and the places of the pages, in `redb`. Its commit is what makes a write to the store atomic.
//!
//! `redb` checks its checksums only when it repairs a file, and a bit that flips while it runs can be copied
//! into a new commit. So each commit also carries a digest of every entry, which a start works out afresh.

use std::collections::BTreeMap;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rightlink_protocol::storage::{LogSeq, PageId, StoreWrite};
use serde::{Deserialize, Serialize};

use super::directory::Place;
use super::index_file::IndexFile;
use crate::error::{DiskError, Result, contain};
use crate::file::DataFile;
use crate::seal::{checksum, seal, unseal};
use crate::space::Extent;
use crate::stamp::DiskId;

/// A page's offset, length and checksum.
type PlaceEntry = (u64, u32, u64);

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
const PLACES: TableDefinition<u64, PlaceEntry> = TableDefinition::new("places");
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");

const CACHE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub disk: DiskId,
    pub commits: u64,
    pub covered: LogSeq,
    /// The exclusive or of the checksums of all rows and places.
    digest: u64,
}

#[derive(Default)]
pub(super) struct Contents {
    pub rows: Vec<(Vec<u8>, Vec<u8>)>,
    pub places: BTreeMap<PageId, Place>,
}

pub(super) struct Index {
    file: IndexFile,
    database: Database,
    pub summary: Summary,
}

impl Index {
    pub fn create(file: DataFile, disk: DiskId) -> Result<Index> {
        let mut index = Index::attach(&IndexFile::new(file), disk)?;
        index.commit(&[], &StoreWrite::default())?;
        Ok(index)
    }

    /// `None` if anything in it is wrong or missing.
    pub fn open(file: DataFile, disk: DiskId) -> Result<Option<(Index, Contents)>> {
        let file = IndexFile::new(file);
        let opened = contain("index", || {
            let mut index = Index::attach(&file, disk)?;
            let contents = index.load().map_err(|error| explain(&file, error))?;
            Ok((index, contents))
        });
        match opened {
            Err(DiskError::Broken { .. }) => Ok(None),
            opened => opened.map(Some),
        }
    }

    /// Makes `write` durable, with `places` for its pages.
    pub fn commit(&mut self, places: &[(PageId, Place)], write: &StoreWrite) -> Result<()> {
        self.summary = self.try_commit(places, write).map_err(|error| explain(&self.file, error))?;
        Ok(())
    }

    fn attach(file: &IndexFile, disk: DiskId) -> Result<Index> {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(file.clone());
        let database = database.map_err(|error| explain(file, error.into()))?;
        let summary = Summary { disk, commits: 0, covered: LogSeq(0), digest: 0 };
        Ok(Index { file: file.clone(), database, summary })
    }

    fn load(&mut self) -> Result<Contents, redb::Error> {
        let corrupted = |why: &str| redb::Error::Corrupted(why.to_owned());
        let snapshot = self.database.begin_read()?;
        let saved = snapshot.open_table(SUMMARY)?.get(())?.map(|saved| unseal::<Summary>(saved.value()));
        let summary = saved.and_then(Result::ok).ok_or_else(|| corrupted("there is no summary"))?;
        let (mut contents, mut places, mut digest) = (Contents::default(), Vec::new(), 0);
        for row in snapshot.open_table(ROWS)?.iter()? {
            let (key, value) = row?;
            digest ^= row_sum(key.value(), value.value());
            contents.rows.push((key.value().to_vec(), value.value().to_vec()));
        }
        for entry in snapshot.open_table(PLACES)?.iter()? {
            let (id, entry) = entry?;
            let (id, (offset, len, sum)) = (PageId(id.value()), entry.value());
            digest ^= place_sum(id, entry.value());
            places.push((id, Place { extent: Extent { offset, len: len.into() }, sum }));
        }
        if digest != summary.digest || summary.disk != self.summary.disk {
            return Err(corrupted("these are not the entries that were committed"));
        }
        contents.places = places.into_iter().collect();
        self.summary = summary;
        Ok(contents)
    }

    fn try_commit(&self, added: &[(PageId, Place)], write: &StoreWrite) -> Result<Summary, redb::Error> {
        let mut summary = self.summary;
        summary.commits += 1;
        summary.covered = summary.covered.max(write.covers.unwrap_or_default());
        let transaction = self.database.begin_write()?;

        let mut places = transaction.open_table(PLACES)?;
        for &(id, Place { extent, sum }) in added {
            let entry = (extent.offset, u32::try_from(extent.len).expect("a page is far below 4 GiB"), sum);
            summary.digest ^= place_sum(id, entry);
            summary.digest ^= places.insert(id.0, entry)?.map_or(0, |old| place_sum(id, old.value()));
        }
        for &id in &write.free {
            summary.digest ^= places.remove(id.0)?.map_or(0, |old| place_sum(id, old.value()));
        }

        let mut rows = transaction.open_table(ROWS)?;
        for (key, value) in &write.rows {
            let old = match value {
                Some(value) => rows.insert(&key[..], &value[..])?,
                None => rows.remove(&key[..])?,
            };
            summary.digest ^= old.map_or(0, |old| row_sum(key, old.value()));
            summary.digest ^= value.as_ref().map_or(0, |value| row_sum(key, value));
        }

        transaction.open_table(SUMMARY)?.insert((), &seal(&summary)[..])?;
        drop((places, rows));
        transaction.commit()?;
        Ok(summary)
    }
}

impl Drop for Index {
    /// `redb` would mark the file as closed cleanly, and then follow its pointers unchecked at the next start.
    fn drop(&mut self) {
        self.file.freeze();
    }
}

fn row_sum(key: &[u8], value: &[u8]) -> u64 {
    checksum(checksum(0, key), value)
}

fn place_sum(id: PageId, (offset, len, sum): PlaceEntry) -> u64 {
    checksum(id.0, [offset, len.into(), sum].map(u64::to_le_bytes).as_flattened())
}

fn explain(file: &IndexFile, error: redb::Error) -> DiskError {
    file.take_failure().unwrap_or_else(|| DiskError::Broken { part: "index", why: error.to_string() })
}
