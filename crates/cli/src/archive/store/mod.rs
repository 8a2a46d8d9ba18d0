//! Where a backup's files are kept.

mod bucket;
mod directory;
mod scratch;
mod watched;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use self::bucket::Bucket;
use self::directory::Directory;
pub use self::scratch::Scratch;
use self::watched::Watched;
use crate::failure::{Exit, Result};

/// What a write does to a file that has the name already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clash {
    Replace,
    /// The write fails with [`io::ErrorKind::AlreadyExists`]. Of two that race, exactly one succeeds.
    Fail,
}

/// A flat set of files. A file appears whole or not at all.
pub trait Store: Send + Sync {
    /// Returns how to speak of the file with this name, or of the store itself if the name is empty.
    fn show(&self, name: &str) -> String;

    fn read(&self, name: &str) -> io::Result<Vec<u8>>;

    /// The file is durable after the next [`Store::sync`].
    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()>;

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    /// Sets room for a small file aside until the result is dropped, if the store can be full.
    fn keep_room(&self) -> io::Result<Option<File>> {
        Ok(None)
    }

    fn remove(&self, name: &str) -> io::Result<()>;

    /// Lists the files, and the stores inside this one.
    fn names(&self) -> io::Result<Vec<String>>;

    /// Returns the store of this name inside this one. It need not exist.
    fn inner(&self, name: &str) -> Arc<dyn Store>;

    /// Makes the store if need be.
    fn make(&self) -> io::Result<()> {
        Ok(())
    }

    /// Turns to whatever place its path names now. Until then, it fails rather than use another than the one that it first used.
    fn look_again(&self) {}

    /// Asks other backups not to write here until this process ends, if the store has locks. That only spares them work. It fails with
    /// [`io::ErrorKind::WouldBlock`] if another holds the lock.
    fn lock(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the store that `target` names, which is `s3://BUCKET/PREFIX` or a directory.
pub fn open(target: &Path) -> Result<Arc<dyn Store>> {
    if let Some(url) = target.to_str().filter(|url| url.starts_with("s3://")) {
        return Ok(Arc::new(Watched(Arc::new(Bucket::open(url)?))));
    }
    // As for `rsync`, a colon before the first slash marks a remote place, and `./` in front makes any name local.
    let name = target.to_string_lossy();
    if name == "-" || name.split('/').next().is_some_and(|first| first.contains(':')) {
        return Err(Exit::BadInput.because(format!(
            "`{name}` is not understood: a backup is a directory on this computer, or s3://BUCKET/PREFIX. \
             For a directory that really has this name, write `./{name}`."
        )));
    }
    Ok(Arc::new(Watched(Arc::new(Directory::new(target)))))
}
