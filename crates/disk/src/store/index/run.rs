//! A run: entries in key order, cut into blocks that are encoded as pages are. It never changes.

use rightlink_tree::{Record, Records};
use serde::{Deserialize, Serialize};

use super::file::{IndexFile, padded};
use crate::error::Result;
use crate::space::Place;
use crate::store::page;

/// A sweep holds one block of each run.
const BLOCK_BYTES: usize = 64 << 10;
/// A block's last value can be of any size, and each checkpoint may have left a large one under the same key. So a sweep
/// reads a value that is larger than this again when it comes to it, and holds only one of those at a time.
const LARGE_VALUE_BYTES: usize = 4 * BLOCK_BYTES;

#[derive(Default, Serialize, Deserialize)]
pub struct Run {
    blocks: Vec<Place>,
    pub entries: u64,
}

impl Run {
    pub fn blocks(&self) -> impl Iterator<Item = Place> {
        self.blocks.iter().copied()
    }

    pub fn bytes(&self) -> u64 {
        self.blocks().map(|block| padded(block).len).sum()
    }
}

#[derive(Default)]
pub struct RunWriter {
    pub written: Run,
    block: Records,
}

impl RunWriter {
    pub fn push(&mut self, entry: Record<'_>, file: &mut IndexFile) -> Result<()> {
        assert!(self.block.push(entry), "entries come in ascending order");
        if self.block.bytes() >= BLOCK_BYTES { self.write_block(file) } else { Ok(()) }
    }

    pub fn finish(mut self, file: &mut IndexFile) -> Result<Run> {
        if !self.block.is_empty() {
            self.write_block(file)?;
        }
        Ok(self.written)
    }

    fn write_block(&mut self, file: &mut IndexFile) -> Result<()> {
        let (block, mut bytes) = (std::mem::take(&mut self.block), Vec::new());
        page::encode(&block, &mut bytes);
        self.written.blocks.push(file.write(bytes)?);
        self.written.entries += block.len() as u64;
        Ok(())
    }
}

/// Goes through several runs side by side, and yields the newest entry for each key.
pub struct Sweep {
    /// Newest first.
    cursors: Vec<Cursor>,
    /// The first of those that are at the least key.
    least: Option<usize>,
}

struct Cursor {
    block: Records,
    position: usize,
    /// Set while `block` lacks its last value: where the block is, and the size of that entry.
    abridged: Option<(Place, usize)>,
    unread: std::vec::IntoIter<Place>,
}

impl Sweep {
    /// `runs` are oldest first.
    pub fn new(runs: &[Run], file: &IndexFile) -> Result<Sweep> {
        let cursors = runs.iter().rev().map(|run| Cursor::new(run, file)).collect::<Result<Vec<_>>>()?;
        let mut sweep = Sweep { cursors, least: None };
        sweep.find_least(file)?;
        Ok(sweep)
    }

    pub fn peek(&self) -> Option<Record<'_>> {
        self.cursors[self.least?].peek()
    }

    /// Moves to the next key, and returns the size of the entries that it has passed.
    pub fn advance(&mut self, file: &IndexFile) -> Result<usize> {
        let from_least = self.least.and_then(|least| self.cursors[least..].split_first_mut());
        let Some((newest, older)) = from_least else { return Ok(0) };
        let (key, mut passed_bytes) = (newest.key(), 0);
        for cursor in older.iter_mut().filter(|cursor| cursor.key() == key) {
            passed_bytes += cursor.advance(file)?;
        }
        passed_bytes += newest.advance(file)?;
        self.find_least(file)?;
        Ok(passed_bytes)
    }

    fn find_least(&mut self, file: &IndexFile) -> Result<()> {
        let keys = self.cursors.iter().enumerate().filter_map(|(nth, cursor)| Some((cursor.key()?, nth)));
        self.least = keys.min().map(|(_, nth)| nth);
        self.least.map_or(Ok(()), |least| self.cursors[least].complete_entry(file))
    }
}

fn read_block(place: Place, file: &IndexFile) -> Result<Records> {
    page::decode(&file.read(place)?).ok_or_else(|| file.corruption())
}

impl Cursor {
    fn new(run: &Run, file: &IndexFile) -> Result<Cursor> {
        let unread = run.blocks.clone().into_iter();
        let mut cursor = Cursor { block: Records::default(), position: 0, abridged: None, unread };
        cursor.refill(file)?;
        Ok(cursor)
    }

    fn peek(&self) -> Option<Record<'_>> {
        (self.position < self.block.len()).then(|| self.block.at(self.position))
    }

    fn key(&self) -> Option<&[u8]> {
        self.peek().map(|entry| entry.key)
    }

    fn advance(&mut self, file: &IndexFile) -> Result<usize> {
        let passed_bytes = match self.abridged_entry() {
            Some((_, bytes)) => bytes,
            None => self.block.at(self.position).packed_len(),
        };
        self.position += 1;
        self.refill(file)?;
        Ok(passed_bytes)
    }

    fn refill(&mut self, file: &IndexFile) -> Result<()> {
        if self.position == self.block.len()
            && let Some(place) = self.unread.next()
        {
            (self.block, self.position, self.abridged) = (read_block(place, file)?, 0, None);
            self.abridge(place);
        } else if self.position == self.block.len() {
            (self.block, self.position, self.abridged) = (Records::default(), 0, None);
        }
        Ok(())
    }

    /// Lets go of the block's last value, if that is large.
    fn abridge(&mut self, place: Place) {
        let is_large = |entry: &Record<'_>| entry.value.is_some_and(|value| value.len() > LARGE_VALUE_BYTES);
        let Some(last) = self.block.iter().next_back().filter(is_large) else { return };
        let mut block = Records::default();
        let others = self.block.iter().take(self.block.len() - 1);
        others.chain([Record { value: None, ..last }]).for_each(|entry| _ = block.push(entry));
        self.abridged = Some((place, last.packed_len()));
        self.block = block;
    }

    /// Returns `abridged`, if the cursor is at that entry.
    fn abridged_entry(&self) -> Option<(Place, usize)> {
        self.abridged.filter(|_| self.position + 1 == self.block.len())
    }

    /// Reads the present entry's value again, if it was let go of.
    fn complete_entry(&mut self, file: &IndexFile) -> Result<()> {
        if let Some((place, _)) = self.abridged_entry() {
            (self.block, self.abridged) = (read_block(place, file)?, None);
        }
        Ok(())
    }
}
