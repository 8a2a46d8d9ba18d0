//! The parts of a link that is not committed yet. They are taken back if it never will be, so that a command which runs out
//! of room leaves that room to the next.

use std::sync::Mutex;

use super::{Archive, Listed, Part, Reading};
use crate::failure::Result;

pub struct Draft<'a> {
    archive: &'a Archive,
    link: u64,
    salt: u64,
    written: Mutex<Vec<Listed>>,
}

impl<'a> Draft<'a> {
    /// Its parts have the names of no draft with another `salt`, nor of an earlier release's unless that is 0.
    pub fn new(archive: &'a Archive, link: u64, salt: u64) -> Draft<'a> {
        Draft { archive, link, salt, written: Mutex::default() }
    }

    pub fn write(&self, part: &Part) -> Result<Listed> {
        let listed = self.archive.write_part_with(self.link, part, &Reading::default(), self.salt)?;
        self.written.lock().expect("no worker panics").push(listed.clone());
        Ok(listed)
    }

    /// Removes its parts. No draft with its salt may have been committed, or be committed later.
    pub fn take_back(&self) -> Result {
        let written = self.written.lock().expect("no worker panics");
        written.iter().try_for_each(|listed| self.archive.remove(&listed.name().to_string()))
    }
}
