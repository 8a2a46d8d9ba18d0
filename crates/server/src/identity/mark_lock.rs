//! Giving each process on a computer a mark of its own.
//!
//! A mark proves that no other process has acted for the machine since it was written. That holds only if no two
//! processes use it at once, and two may run as one machine on one computer: a hung one and its replacement, or one
//! on a copy of the other's directory. So a process locks its mark for as long as it lives.

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FlockOperation, flock};

use crate::identity::file::Owner;

/// The exclusive use of one mark file.
pub struct MarkLock {
    path: PathBuf,
    _locked: File,
}

impl MarkLock {
    /// Locks the machine's usual file. If another process has that, it takes a file named after `data_folder`, to which
    /// it then keeps at later starts. `None` if no file can be had, and the process must do without a mark.
    ///
    /// It is an error if a file exists and cannot be locked for any other reason. To go on without that file would
    /// leave a mark that falls behind, and that vouches for an old copy of the disk at a later start.
    pub fn take(owner: Owner, data_folder: &Path) -> io::Result<Option<MarkLock>> {
        let Some(dir) = rightlink_disk::mark_dir()? else { return Ok(None) };
        let usual = rightlink_disk::mark_path_in(&dir, owner.cluster, owner.machine);
        let folder = crc32fast::hash(data_folder.canonicalize()?.as_os_str().as_bytes());
        let own = usual.with_extension(format!("{folder:08x}.mark"));
        if own.try_exists()? {
            return MarkLock::lock(own);
        }
        match MarkLock::lock(usual) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => MarkLock::lock(own),
            result => result,
        }
    }

    /// Returns `None` if there is no such file, and none can be created.
    fn lock(path: PathBuf) -> io::Result<Option<MarkLock>> {
        let file = match File::options().append(true).create(true).mode(0o600).open(&path) {
            Err(error) if rightlink_disk::shows_unfit_place(&error) && !path.try_exists()? => {
                return Ok(None);
            }
            opened => opened?,
        };
        flock(&file, FlockOperation::NonBlockingLockExclusive)?;
        Ok(Some(MarkLock { path, _locked: file }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

#[cfg(test)]
mod tests {
    use rightlink_protocol::{ClusterId, MachineId};

    use super::*;

    #[test]
    fn a_second_process_gets_a_file_of_its_own_and_keeps_to_it() {
        let owner = Owner { cluster: ClusterId(getrandom::u64().unwrap()), machine: MachineId(1) };
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let take = |folder: usize| MarkLock::take(owner, folders[folder].path()).unwrap().unwrap();
        let paths = [take(0), take(1)].map(|lock| lock.path().to_owned());
        let paths_alone = [0, 1].map(|folder| take(folder).path().to_owned());
        paths.iter().for_each(|path| drop(std::fs::remove_file(path)));

        assert_eq!(Some(&paths[0]), rightlink_disk::mark_path(owner.cluster, owner.machine).as_ref());
        assert_ne!(paths[0], paths[1]);
        assert_eq!(paths_alone, paths);
    }

    #[test]
    fn a_file_that_cannot_be_opened_is_not_passed_over() {
        let owner = Owner { cluster: ClusterId(getrandom::u64().unwrap()), machine: MachineId(1) };
        let usual = rightlink_disk::mark_path(owner.cluster, owner.machine).unwrap();
        // Not even root can open a directory for writing.
        std::fs::create_dir(&usual).unwrap();
        let taken = MarkLock::take(owner, tempfile::tempdir().unwrap().path());
        std::fs::remove_dir(&usual).unwrap();
        assert!(taken.is_err());
    }
}
