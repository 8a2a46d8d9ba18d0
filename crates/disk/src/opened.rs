//! Noticing that an open file no longer has its name.
//!
//! A file that was removed, or hidden by a mount, can still be written and read through its descriptor, but no restart
//! would find it. So the log's name is checked before each sync is reported, and every name before each checkpoint is.
//! If one is gone, the disk fails. The descriptors may lead to the last copy of the data, as when a cleaning job runs on
//! every machine. So files that were only removed are first written back, as a crash would have left them, together with
//! their directory and the constant files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};
use std::time::Duration;
use std::{io, thread};

use crate::error::{DiskError, Doing, Result, is_out_of_room};
use crate::fs::{
    File, FileId, FileSystem, create_dir_durably, read_whole, replace_durably, replace_durably_with,
    retry_read,
};

const COPY_BYTES: u64 = 1 << 20;
/// Whatever removed one file may still be at work. So the names are looked at again after a pause, up to so many times.
const PASSES: usize = 10;
const PAUSE: Duration = Duration::from_millis(500);

/// The data directory and the files in it, as this process opened them.
pub(crate) struct Opened {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    dir_id: FileId,
    files: Mutex<BTreeMap<PathBuf, OpenedFile>>,
    /// Each with what it should hold.
    constant_files: Vec<(PathBuf, Vec<u8>)>,
    /// Says whether the files have been given up. Each write holds this, so that none changes them while they are copied.
    is_closed: RwLock<bool>,
}

#[derive(Clone)]
struct OpenedFile {
    id: FileId,
    file: Arc<dyn File>,
}

impl Opened {
    pub fn new(
        fs: Arc<dyn FileSystem>,
        dir: &Path,
        constant_files: Vec<(PathBuf, Vec<u8>)>,
    ) -> Result<Opened> {
        let found = fs.look_up(dir).and_then(|found| found.ok_or(io::ErrorKind::NotFound.into()));
        let (dir_id, _) = found.doing("look for", dir)?;
        Ok(Opened {
            fs,
            dir: dir.to_owned(),
            dir_id,
            files: Mutex::default(),
            constant_files,
            is_closed: RwLock::default(),
        })
    }

    pub fn add(&self, path: &Path, file: Arc<dyn File>) -> Result<()> {
        let id = file.id().doing("measure", path)?;
        self.files.lock().unwrap().insert(path.to_owned(), OpenedFile { id, file });
        Ok(())
    }

    /// Lets go of a file that this process is about to move or remove itself.
    pub fn forget(&self, path: &Path) {
        self.files.lock().unwrap().remove(path);
    }

    /// Must be held during each change to a file.
    pub fn begin_write(&self) -> io::Result<RwLockReadGuard<'_, bool>> {
        let is_closed = self.is_closed.read().unwrap();
        if *is_closed { Err(io::Error::other("a file was removed or replaced")) } else { Ok(is_closed) }
    }

    /// Says whether the directory's name is known to lead to the one that was opened.
    pub fn is_in_place(&self) -> bool {
        self.fs.look_up(&self.dir).is_ok_and(|found| found.is_some_and(|(id, _)| id == self.dir_id))
    }

    /// Fails unless `path` still names the file that was opened, with a length of at least `least_len`. A look that
    /// fails shows nothing, and the next may succeed.
    pub fn check(&self, path: &Path, least_len: u64) -> Result<()> {
        let opened = self.files.lock().unwrap()[path].id;
        let is_sound = |found: Option<_>| found.is_some_and(|(id, len)| id == opened && len >= least_len);
        if self.fs.look_up(path).map_or(true, is_sound) {
            return Ok(());
        }
        let mut is_closed = self.is_closed.write().unwrap();
        if !std::mem::replace(&mut *is_closed, true)
            && let Err(error) = self.write_back()
        {
            tracing::error!(event = "files_not_restored", %error, "the removed files could not be written back");
        }
        Err(DiskError::Gone { path: path.to_owned() })
    }

    pub fn check_all(&self) -> Result<()> {
        let paths: Vec<PathBuf> = self.files.lock().unwrap().keys().cloned().collect();
        paths.iter().try_for_each(|path| self.check(path, 0))
    }

    /// Copies the files that were removed to their names, until they all stay there.
    fn write_back(&self) -> io::Result<()> {
        let (mut files, mut dir_id) = (self.files.lock().unwrap().clone(), self.dir_id);
        let mut last_error = io::Error::other("they were removed again and again");
        for _ in 0..PASSES {
            match self.write_back_once(&mut files, &mut dir_id) {
                Ok(false) => return Ok(()),
                Ok(true) => {}
                Err(error) => last_error = error,
            }
            thread::sleep(PAUSE);
        }
        Err(last_error)
    }

    /// Notes the ids of what it creates, and returns whether there was anything to do. If something else has taken a
    /// name, or the directory was only moved or hidden, all is left alone.
    fn write_back_once(
        &self,
        files: &mut BTreeMap<PathBuf, OpenedFile>,
        dir_id: &mut FileId,
    ) -> io::Result<bool> {
        let fs = &*self.fs;
        let id_of = |path: &Path| fs.look_up(path).map(|found| found.map(|(id, _)| id));
        let dir = id_of(&self.dir)?;
        let mut removed = Vec::new();
        for (path, opened) in files {
            match id_of(path)? {
                Some(found) if found == opened.id => {}
                None if dir == Some(*dir_id) || (dir.is_none() && opened.file.is_nameless()?) => {
                    removed.push((path, opened));
                }
                _ => return Ok(false),
            }
        }
        if dir.is_none() {
            for (path, contents) in &self.constant_files {
                // Another machine's volume has been put where the directory was.
                if read_whole(fs, path)?.is_some_and(|found| found != *contents) {
                    return Ok(false);
                }
            }
            create_dir_durably(fs, &self.dir)?;
            *dir_id = id_of(&self.dir)?.ok_or(io::ErrorKind::NotFound)?;
        }
        let mut has_written = !removed.is_empty();
        for (path, OpenedFile { id, file }) in removed {
            replace_durably_with(fs, path, |to| {
                *id = to.id()?;
                copy(&**file, to, file.is_nameless()?)
            })?;
        }
        for (path, contents) in &self.constant_files {
            if !fs.exists(path)? {
                replace_durably(fs, path, contents)?;
                has_written = true;
            }
        }
        Ok(has_written)
    }
}

/// If there is no room for both, and `from` is about to be lost anyway, it gives up the space of what has been read.
fn copy(from: &dyn File, to: &dyn File, may_consume: bool) -> io::Result<()> {
    let len = from.size()?;
    for offset in (0..len).step_by(COPY_BYTES as usize) {
        let mut bytes = vec![0; COPY_BYTES.min(len - offset) as usize];
        retry_read(|| from.read(offset, &mut bytes))?;
        match to.write(offset, &bytes) {
            Err(error) if may_consume && is_out_of_room(&error) => {
                from.punch_hole(0, offset + COPY_BYTES)?;
                // Some file systems give space back only once that is durable.
                from.sync()?;
                to.write(offset, &bytes)?;
            }
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::MemoryFs;

    #[test]
    fn a_file_that_fills_most_of_the_disk_can_be_written_back() {
        let (fs, bytes) = (MemoryFs::new(8 << 20, 0), (0..7 << 20).map(|nth| nth as u8).collect::<Vec<_>>());
        let [from, to] = ["/from", "/to"].map(|name| fs.open(Path::new(name)).unwrap());
        from.write(0, &bytes).unwrap();
        assert!(copy(&*from, &*to, false).is_err());
        copy(&*from, &*to, true).and_then(|()| to.sync()).unwrap();
        assert!(read_whole(&fs, Path::new("/to")).unwrap() == Some(bytes));
    }
}
