//! Room for the log that no other program can take.
//!
//! A machine on a full disk must still log: deletes for as long as it can, and votes after that, or a restart would
//! leave its groups with no leader even for reads. So blocks are held beyond the end of the log's file.
//! When no more can be had, or the store is down to its ballast, the machine is told how many are left, and it rations them.

use rightlink_protocol::storage::LOG_RESERVE_BYTES;

use crate::context::Context;
use crate::error::is_out_of_room;
use crate::file::DataFile;

const STEP_BYTES: u64 = 256 << 10;
/// With less than this, which leaves room for deletes between two checkpoints, the log draws on the ballast.
const LEAST_BYTES: u64 = LOG_RESERVE_BYTES + 2 * STEP_BYTES;
/// Puts go on for a moment after the disk has filled, so a busier log holds more.
const MOST_BYTES: u64 = 16 << 20;

pub(super) struct Headroom {
    /// The file can grow to this length without taking a block.
    held: u64,
}

impl Headroom {
    pub fn found(file: &DataFile) -> Headroom {
        // The count includes the few blocks of the file system's own.
        let held = file.file.allocated_bytes().map_or(0, |bytes| bytes.saturating_sub(64 << 10));
        Headroom { held }
    }

    pub fn held(&self) -> u64 {
        self.held
    }

    /// The file has been cut or grown to `len`. A cut gives back all that lay beyond.
    pub fn reset(&mut self, len: u64) {
        self.held = len;
    }

    /// Tops it up, for a log of which `live` bytes are in use. If the disk is too full for that, or for a checkpoint of
    /// those bytes, returns the room that is left.
    pub fn keep(&mut self, live: u64, file: &DataFile, context: &Context) -> Option<u64> {
        let wanted = live + (LEAST_BYTES + live / 4).min(MOST_BYTES);
        if self.held >= wanted || self.take(wanted + STEP_BYTES + live / 16, file) {
            let is_exhausted = self.held >= wanted && context.room.is_exhausted(live + STEP_BYTES);
            return is_exhausted.then(|| self.held - live);
        }
        context.check_room();
        if self.held < LEAST_BYTES && !self.take(LEAST_BYTES, file) {
            context.room.drop_set_aside();
            context.spend_ballast(LEAST_BYTES - self.held);
            self.take(LEAST_BYTES, file);
        }
        Some(self.held.saturating_sub(live))
    }

    /// A file system that cannot set blocks aside is taken at its word that it has room.
    fn take(&mut self, len: u64, file: &DataFile) -> bool {
        let taken = file.file.reserve(self.held, len - self.held);
        if taken.is_ok() {
            self.held = len;
        }
        !taken.is_err_and(|error| is_out_of_room(&error))
    }
}
