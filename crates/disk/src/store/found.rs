//! The store as a start finds it.

use std::sync::Arc;

use rightlink_protocol::storage::{LogSeq, PageId};

use super::directory::Directory;
use super::index::Index;
use super::index::entry::Contents;
use super::page_file::PageFile;
use super::{PAGE_FILE, Store, wipe};
use crate::context::Context;
use crate::error::{DiskError, Result};
use crate::file::DataFile;
use crate::identity::superblock::{DiskId, Stamp, StampFiles, StartId};
use crate::space::Place;

pub(crate) struct FoundStore {
    context: Arc<Context>,
    index: Index,
    contents: Contents,
    pages: PageFile,
    /// The page file is too short for the pages that it should hold.
    pub is_cut_short: bool,
}

impl FoundStore {
    pub fn create(context: &Arc<Context>, disk: DiskId) -> Result<FoundStore> {
        wipe::forget_rewrite(context)?;
        PageFile::write_header(&DataFile::open(context, PAGE_FILE)?)?;
        let index = Index::create(context, disk)?;
        FoundStore::with_index(context, index, Contents::default())
    }

    /// Returns `None` if some part of the index is wrong in both copies. A read that fails is an error instead.
    pub fn read(context: &Arc<Context>, disk: DiskId, manifest: Option<Place>) -> Result<Option<FoundStore>> {
        match Index::open(context, disk, manifest) {
            Ok((index, contents)) => FoundStore::with_index(context, index, contents).map(Some),
            Err(DiskError::Corrupt { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// See [`Index::find_manifests`].
    pub fn find_manifests(context: &Arc<Context>, start: StartId) -> Result<Vec<Place>> {
        Index::find_manifests(context, start)
    }

    pub fn covered(&self) -> LogSeq {
        self.index.covered()
    }

    pub fn take_rows(&mut self) -> Vec<(Vec<u8>, Vec<u8>)> {
        std::mem::take(&mut self.contents.rows)
    }

    pub fn page_ids(&self) -> Vec<PageId> {
        self.contents.places.iter().map(|&(id, _)| id).collect()
    }

    pub fn resume(self, stamp_files: StampFiles, stamp: Stamp, start: StartId) -> Result<Store> {
        let FoundStore { context, mut index, contents, pages, is_cut_short } = self;
        index.note_start(start);
        wipe::finish_rewrite(&pages.file, &context)?;
        if is_cut_short {
            // The lost pages now fail their checksums, like any other damaged page.
            pages.file.set_len(pages.end())?;
            PageFile::write_header(&pages.file)?;
        }
        let directory = Arc::new(Directory::new(contents.places));
        let store = Store { context, index, pages, directory, stamp_files, stamp };
        store.tend_room();
        Ok(store)
    }

    fn with_index(context: &Arc<Context>, index: Index, contents: Contents) -> Result<FoundStore> {
        let used = contents.places.iter().map(|(_, place)| place.extent);
        let pages = PageFile::new(DataFile::open(context, PAGE_FILE)?, used);
        let is_cut_short = pages.file.len()? < pages.end();
        Ok(FoundStore { context: context.clone(), index, contents, pages, is_cut_short })
    }
}
