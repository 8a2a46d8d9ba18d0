//! The file of `rewind --revert-writes`.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rightlink_client::Difference;

use crate::failure::{Exit, Result};
use crate::notation::Notation;
use crate::record;

/// The records that are reverted, as `scan --json` prints them.
pub struct Saved {
    file: File,
    path: PathBuf,
    synced_bytes: u64,
}

impl Saved {
    pub fn create(path: &Path) -> Result<Saved> {
        let create = || {
            let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all().map(|()| file)
        };
        let problem = |error| format!("cannot create {}: {error}. Nothing was changed.", path.display());
        let file = create().map_err(|error: std::io::Error| Exit::BadInput.because(problem(error)))?;
        Ok(Saved { file, path: path.into(), synced_bytes: 0 })
    }

    /// Returns once the present records of these keys are on the disk.
    pub fn add(&mut self, differences: &[(&[u8], Difference<'_>)], notation: Notation) -> Result {
        let mut lines = String::new();
        for (key, (value, _)) in differences.iter().filter_map(|(key, it)| Some((key, it.now?))) {
            record::write_json(&mut lines, key, value, None, notation);
        }
        if lines.is_empty() {
            return Ok(());
        }
        let Err(error) = self.file.write_all(lines.as_bytes()).and_then(|()| self.file.sync_data()) else {
            self.synced_bytes += lines.len() as u64;
            return Ok(());
        };
        let failure = Exit::Refused.because(format!("cannot write {}: {error}.", self.path.display()));
        // These records are not reverted, and half a line would make `import` refuse those that are.
        Err(match self.file.set_len(self.synced_bytes).and_then(|()| self.file.sync_data()) {
            Ok(()) => failure,
            Err(_) => failure.and(&format!("Import only its first {} bytes.", self.synced_bytes)),
        })
    }
}
