//! A run: entries in key order, cut into blocks that are encoded as pages are. It never changes.

use rightlink_tree::{Record, Records};
use serde::{Deserialize, Serialize};

use super::file::{IndexFile, padded};
use crate::error::Result;
use crate::space::Place;
use crate::store::page;

/// A sweep holds one block of each run.
const BLOCK_BYTES: usize = 64 << 10;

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
    unread: std::vec::IntoIter<Place>,
}

impl Sweep {
    /// `runs` are oldest first.
    pub fn new(runs: &[Run], file: &IndexFile) -> Result<Sweep> {
        let cursors = runs.iter().rev().map(|run| Cursor::new(run, file)).collect::<Result<Vec<_>>>()?;
        Ok(Sweep { least: least(&cursors), cursors })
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
        self.least = least(&self.cursors);
        Ok(passed_bytes)
    }
}

fn least(cursors: &[Cursor]) -> Option<usize> {
    let keys = cursors.iter().enumerate().filter_map(|(nth, cursor)| Some((cursor.key()?, nth)));
    keys.min().map(|(_, nth)| nth)
}

impl Cursor {
    fn new(run: &Run, file: &IndexFile) -> Result<Cursor> {
        let unread = run.blocks.clone().into_iter();
        let mut cursor = Cursor { block: Records::default(), position: 0, unread };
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
        let passed_bytes = self.block.at(self.position).packed_len();
        self.position += 1;
        self.refill(file)?;
        Ok(passed_bytes)
    }

    fn refill(&mut self, file: &IndexFile) -> Result<()> {
        if self.position == self.block.len()
            && let Some(place) = self.unread.next()
        {
            let block = page::decode(&file.read(place)?);
            (self.block, self.position) = (block.ok_or_else(|| file.corruption())?, 0);
        }
        Ok(())
    }
}
