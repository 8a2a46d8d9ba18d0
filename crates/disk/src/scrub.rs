//! Scrubbing the small files that a restart depends on.
//!
//! They are written seldom and read only at a start, so damage to them would lie unseen until it mattered. While
//! the process runs it knows what they should hold, so it can repair them by itself.

use std::path::PathBuf;
use std::sync::Arc;

use crate::context::Context;
use crate::error::Result;
use crate::fs::{read_whole, replace_durably};
use crate::note::Note;

/// The files that the store's thread checks after each commit.
pub(crate) struct SmallFiles {
    context: Arc<Context>,
    notes: Vec<Arc<Note>>,
    /// The files that never change, each with what it should hold.
    constants: Vec<(PathBuf, Vec<u8>)>,
}

impl SmallFiles {
    /// The caller says what the constant files should hold, since only it can tell a sound one from a damaged one.
    pub fn new(
        context: &Arc<Context>,
        notes: Vec<Arc<Note>>,
        constants: Vec<(PathBuf, Vec<u8>)>,
    ) -> SmallFiles {
        SmallFiles { context: context.clone(), notes, constants }
    }

    /// Reads each file from the device, and repairs it if it is missing, wrong or unreadable.
    pub fn scrub(&self) -> Result<()> {
        let fs = &*self.context.fs;
        for (path, contents) in &self.constants {
            // A volume may have been mounted over the directory, and the name would then lead to another disk's file.
            let is_sound = read_whole(fs, path).is_ok_and(|found| found.as_ref() == Some(contents));
            if !is_sound && self.context.opened.is_in_place() {
                // A failure leaves the file as it was, and the next scrub begins with a new draft.
                let _ = replace_durably(fs, path, contents);
            }
        }
        self.notes.iter().try_for_each(|note| note.scrub())
    }
}
