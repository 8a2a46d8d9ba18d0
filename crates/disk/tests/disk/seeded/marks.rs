//! What a start must find in the mark and the watermark.
//!
//! One that is behind a reported batch would vouch for a copy of the disk that lacks that batch. One that is ahead of
//! the log would condemn a sound disk. And one that is missing may leave a group waiting for an operator.

use std::path::Path;

use rightlink_disk::fs::FileSystem;
use rightlink_protocol::storage::Recovered;

use super::World;

pub const MARK: &str = "/run/mark";
pub const WATERMARK: &str = "/var/other/watermark";

impl World {
    /// Checks the marks that a start found against the batches that were reported and those that it found.
    pub(super) fn check_marks(&mut self, found: &Recovered) {
        let allowed = self.oracle.reported..=found.covered.0 + found.log.len() as u64;
        for (what, mark) in [("marks found", &found.mark), ("watermarks found", &found.watermark)] {
            let Some(mark) = mark else { continue };
            assert!(allowed.contains(&mark.synced.0), "{what}: {} is outside {allowed:?}", mark.synced.0);
            self.count(what, 1);
        }
        assert!(found.watermark.is_some() || self.oracle.reported == 0, "the watermark was lost");
        assert!(found.mark.is_some() || !self.must_find_mark, "the mark was lost");
        self.must_find_mark = found.mark.is_some();
    }

    /// Removes the mark for good, as a reboot does.
    pub(super) fn clear_mark(&mut self) {
        let path = Path::new(MARK);
        if self.fs.exists(path).unwrap() {
            self.fs.remove(path).and_then(|()| self.fs.sync_dir(path.parent().unwrap())).unwrap();
        }
        self.must_find_mark = false;
    }
}
