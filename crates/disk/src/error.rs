//! Why a disk cannot be opened, or cannot go on.

use std::io;
use std::path::{Path, PathBuf};

use rightlink_wire::FORMAT;

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error(
        "{} is in use by another process. Nothing was changed. Stop that process, or choose another directory",
        dir.display()
    )]
    Locked { dir: PathBuf },
    #[error(
        "{} has format {found}, and this release reads formats {}. Nothing was changed. {}",
        path.display(),
        FORMAT.reads,
        FORMAT.remedy_for(*found)
    )]
    Format { path: PathBuf, found: u32 },
    #[error(
        "could not {action} {}: {source}. Nothing unsaved was confirmed. Check the disk, then start the node \
         again",
        path.display()
    )]
    Io { action: &'static str, path: PathBuf, source: io::Error },
    #[error(
        "{} is damaged, and so is its mirror. Start the node again, and it will copy its data from the other replicas",
        path.display()
    )]
    Corrupt { path: PathBuf },
    #[error(
        "{} was removed, cut short or replaced while the node was running. Find out what did that, and check that the \
         right volume is mounted. Then start the node again",
        path.display()
    )]
    Gone { path: PathBuf },
    #[error(
        "could not read the sector at byte {offset} of {}, and nothing shows that it is unused. No data was changed, and \
         the next start tries again",
        path.display()
    )]
    UnreadableLog { path: PathBuf, offset: u64 },
    #[error("the disk's {part} failed: {why}. Nothing unsaved was confirmed. Start the node again")]
    Broken { part: &'static str, why: String },
}

impl DiskError {
    /// Says whether a read failed. That changes nothing on the disk, so the work can be tried again later.
    pub fn is_failed_read(&self) -> bool {
        matches!(self, DiskError::Io { action: READ, .. })
    }

    pub(crate) fn is_out_of_room(&self) -> bool {
        matches!(self, DiskError::Io { source, .. } if is_out_of_room(source))
    }
}

/// The action in the error of a read.
pub(crate) const READ: &str = "read";

pub(crate) type Result<T, E = DiskError> = std::result::Result<T, E>;

pub(crate) fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> Doing<T> for io::Result<T> {
    fn doing(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|source| DiskError::Io { action, path: path.to_owned(), source })
    }
}

/// Runs `work`, and turns a panic in it into an error.
pub(crate) fn contain<T>(part: &'static str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(DiskError::Broken { part, why: why.unwrap_or("a panic").to_owned() })
    })
}
