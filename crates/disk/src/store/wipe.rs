//! Clearing the store's files of all that is no longer in use.
//!
//! A freed page may share its first and last sectors with pages that are in use, and a power cut may garble any sector that is
//! being written. So those sectors are first saved in a file of their own, from which a start writes them again.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use rightlink_protocol::storage::StoreWrite;

use super::Store;
use crate::context::Context;
use crate::error::{Doing, READ, Result};
use crate::file::DataFile;
use crate::fs::{self, SECTOR_BYTES};
use crate::seal::{seal, unseal};
use crate::space::{Extent, WIPE_BYTES};

const REWRITE_FILE: &str = "pages.rewrite";
const SECTOR: u64 = SECTOR_BYTES as u64;
const HOLES_A_STEP: usize = 64;

/// What a wipe does next.
#[derive(Clone, Copy)]
pub(super) enum Wipe {
    /// The index's runs still have rows that have been replaced.
    Merge,
    Index {
        offset: u64,
    },
    /// A read still holds a page that has been freed.
    AwaitReads,
    Pages {
        offset: u64,
    },
}

impl Store {
    pub(super) fn begin_wipe(&mut self) -> Wipe {
        self.index.merge_all();
        Wipe::Merge
    }

    /// Takes one step, and returns the next. One that cannot read, or finds no room, is tried again.
    pub(super) fn wipe_some(&mut self, step: Wipe) -> Result<Option<Wipe>> {
        Ok(Some(match step {
            Wipe::Merge if self.index.has_merged_all() => {
                // This frees the runs that were merged.
                self.commit(StoreWrite::default())?;
                Wipe::Index { offset: 0 }
            }
            Wipe::Index { offset } => {
                self.index.wipe_some(offset)?.map_or(Wipe::AwaitReads, |offset| Wipe::Index { offset })
            }
            Wipe::AwaitReads if !self.directory.has_freed() => Wipe::Pages { offset: 0 },
            Wipe::Merge | Wipe::AwaitReads => step,
            Wipe::Pages { offset } => match self.wipe_pages(offset) {
                Err(error) if error.is_failed_read() || error.is_out_of_room() => step,
                wiped => return Ok(wiped?.map(|offset| Wipe::Pages { offset })),
            },
        }))
    }

    /// Clears the first few holes from `offset` on, and returns where to go on.
    fn wipe_pages(&mut self, mut offset: u64) -> Result<Option<u64>> {
        self.pages.sync()?;
        let (file, len) = (&self.pages.file, self.pages.file.len()?);
        let holes =
            self.pages.space().free_from(offset).map_while(|hole| hole.intersect(Extent { offset: 0, len }));
        let (mut shared, mut room, mut has_holes) = (BTreeMap::new(), WIPE_BYTES, false);
        for mut hole in holes.take(HOLES_A_STEP) {
            let mut whole = hole.whole_sectors();
            if whole.len > 0 && file.file.punch_hole(whole.offset, whole.len).is_err() {
                if whole.len > room {
                    (whole.len, hole.len) = (room, whole.offset + room - hole.offset);
                }
                file.write(whole.offset, &vec![0; whole.len as usize])?;
                room -= whole.len;
            }
            for end in [hole.offset, hole.end()].into_iter().filter(|end| end % SECTOR > 0) {
                clear_in_sector(hole, end / SECTOR * SECTOR, len, file, &mut shared)?;
            }
            (offset, has_holes) = (hole.end(), true);
            if room == 0 {
                break;
            }
        }
        let changed = shared.into_iter().filter(|(_, (_, is_changed))| *is_changed);
        let sectors = Vec::from_iter(changed.map(|(offset, (bytes, _))| (offset, Bytes::from(bytes))));
        if sectors.is_empty() {
            file.sync()?;
        } else {
            let path = self.context.dir.join(REWRITE_FILE);
            match fs::replace_durably(&*self.context.fs, &path, &seal(&sectors)).doing("write", &path) {
                // It must not stay, since the sectors may be given to other pages.
                Err(error) => return forget_rewrite(&self.context).and(Err(error)),
                Ok(()) => rewrite(&sectors, file, &self.context)?,
            }
        }
        Ok(has_holes.then_some(offset))
    }
}

/// Clears what the sector at `offset` has of `hole`. `sectors` has the bytes of those that were read, and whether they have changed.
fn clear_in_sector(
    hole: Extent,
    offset: u64,
    file_len: u64,
    file: &DataFile,
    sectors: &mut BTreeMap<u64, (Vec<u8>, bool)>,
) -> Result<()> {
    let sector = Extent { offset, len: SECTOR.min(file_len - offset) };
    let Some(free) = hole.intersect(sector) else { return Ok(()) };
    let (bytes, is_changed) = match sectors.entry(offset) {
        Entry::Occupied(read) => read.into_mut(),
        Entry::Vacant(unread) => {
            let mut bytes = vec![0; sector.len as usize];
            if !file.read(offset, &mut bytes)? {
                return Ok(());
            }
            unread.insert((bytes, false))
        }
    };
    let free = &mut bytes[(free.offset - offset) as usize..][..free.len as usize];
    *is_changed |= free.iter().any(|&byte| byte != 0);
    free.fill(0);
    Ok(())
}

fn rewrite(sectors: &[(u64, Bytes)], pages: &DataFile, context: &Context) -> Result<()> {
    sectors.iter().try_for_each(|(offset, bytes)| pages.write(*offset, bytes))?;
    pages.sync()?;
    forget_rewrite(context)
}

/// Writes the sectors again that a wipe was writing when the machine stopped. If their copy is damaged, the pages' checksums must do.
pub(super) fn finish_rewrite(pages: &DataFile, context: &Context) -> Result<()> {
    let path = context.dir.join(REWRITE_FILE);
    let Some(saved) = fs::read_whole(&*context.fs, &path).doing(READ, &path)? else { return Ok(()) };
    rewrite(&unseal::<Vec<_>>(&saved).unwrap_or_default(), pages, context)
}

pub(super) fn forget_rewrite(context: &Context) -> Result<()> {
    if !context.exists(REWRITE_FILE)? {
        return Ok(());
    }
    let path = context.dir.join(REWRITE_FILE);
    context.fs.remove(&path).doing("remove", &path)?;
    context.sync_dir()
}
