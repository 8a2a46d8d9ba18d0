//! The store as a start finds it.

use std::io;
use std::sync::{Arc, Mutex};

use rightlink_protocol::storage::{LogSeq, PageId};

use super::directory::Directory;
use super::index::{Contents, Index};
use super::page_file::PageFile;
use super::{INDEX_FILE, PAGE_FILE, Store};
use crate::context::Context;
use crate::error::Result;
use crate::file::DataFile;
use crate::note::Note;
use crate::stamp::{DiskId, Stamp};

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
        PageFile::write_header(&DataFile::open(context, PAGE_FILE)?)?;
        let index = Index::create(DataFile::open(context, INDEX_FILE)?, disk)?;
        FoundStore::with_index(context, index, Contents::default())
    }

    /// `None` unless the index is whole, and holds the `confirmed` commits.
    pub fn read(context: &Arc<Context>, disk: DiskId, confirmed: u64) -> Result<Option<FoundStore>> {
        let file = DataFile::open_uncached(context, INDEX_FILE)?;
        // All of it is about to be read, a block at a time and in no order. Fetch it in one sweep first.
        let _ = io::copy(&mut &file.file, &mut io::sink());
        let opened = Index::open(file, disk)?;
        let current = opened.filter(|(index, _)| index.summary.commits >= confirmed);
        current.map(|(index, contents)| FoundStore::with_index(context, index, contents)).transpose()
    }

    pub fn commits(&self) -> u64 {
        self.index.summary.commits
    }

    pub fn covered(&self) -> LogSeq {
        self.index.summary.covered
    }

    pub fn take_rows(&mut self) -> Vec<(Vec<u8>, Vec<u8>)> {
        std::mem::take(&mut self.contents.rows)
    }

    pub fn page_ids(&self) -> Vec<PageId> {
        self.contents.places.keys().copied().collect()
    }

    pub fn resume(self, note: Note, stamp: Stamp) -> Result<Store> {
        let FoundStore { context, index, contents, pages, is_cut_short } = self;
        if is_cut_short {
            // The lost pages now fail their checksums, like any other damaged page.
            pages.file.set_len(pages.end())?;
            PageFile::write_header(&pages.file)?;
        }
        let directory = Arc::new(Mutex::new(Directory::new(contents.places)));
        let store = Store { context, index, pages, directory, note, stamp };
        store.tend_room();
        Ok(store)
    }

    fn with_index(context: &Arc<Context>, index: Index, contents: Contents) -> Result<FoundStore> {
        let used = contents.places.values().map(|place| place.extent);
        let pages = PageFile::new(DataFile::open(context, PAGE_FILE)?, used);
        let is_cut_short = pages.file.len()? < pages.end();
        Ok(FoundStore { context: context.clone(), index, contents, pages, is_cut_short })
    }
}
