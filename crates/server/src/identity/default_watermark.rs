//! Where a machine keeps its watermark if it is not told.
//!
//! The place should belong to the computer and not to the data's volume, so that a copy or a snapshot of the volume leaves
//! it behind. The user's state directory usually does, and needs no privilege.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rightlink_disk::fs::{OsFs, create_dir_durably};
use rustix::fs::{Access, FlockOperation, access, flock, statfs};
use rustix::io::Errno;

use crate::identity::directory::resolve_watermark_dir;
use crate::identity::file::Owner;

/// For a user without a state directory, or whose home is the data directory.
const SYSTEM_DIR: &str = "/var/lib/rightlink-watermark";
/// The types that `statfs` gives for tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Returns the watermark's file, or says in the log why the machine keeps none.
pub fn file(owner: Owner, data_folder: &Path) -> Option<PathBuf> {
    choose(&dirs(), owner, data_folder)
}

/// Returns the directories to try, in order.
pub fn dirs() -> Vec<PathBuf> {
    dirs_by(|name| std::env::var_os(name))
}

fn dirs_by(variable: impl Fn(&str) -> Option<OsString>) -> Vec<PathBuf> {
    let dir = |name| variable(name).map(PathBuf::from).filter(|dir| dir.is_absolute());
    let state = dir("XDG_STATE_HOME").or_else(|| Some(dir("HOME")?.join(".local/state")));
    state.map(|state| state.join("rightlink")).into_iter().chain([SYSTEM_DIR.into()]).collect()
}

fn choose(dirs: &[PathBuf], owner: Owner, data_folder: &Path) -> Option<PathBuf> {
    let mut reasons = String::new();
    for dir in dirs {
        match file_in(dir, owner, data_folder) {
            Ok(file) => return Some(file),
            Err(error) => reasons += &format!(" {}: {error}.", dir.display()),
        }
    }
    tracing::warn!(
        event = "no_watermark",
        "this machine keeps no watermark, so after a reboot nothing will show that its disk is not an old copy, and its \
         groups may need an operator. Start it with --watermark-dir.{reasons}"
    );
    None
}

/// A second process that runs as the same machine on this computer takes a file named after its `data_folder`, and keeps
/// to that at later starts, as it does for its [mark](crate::identity::mark_lock).
fn file_in(dir: &Path, owner: Owner, data_folder: &Path) -> io::Result<PathBuf> {
    let data_dir = data_folder.parent().expect("the folder is in the data directory");
    let dir = resolve_watermark_dir(dir, data_dir)?;
    let usual = rightlink_disk::watermark_path(&dir, owner.cluster, owner.machine);
    let folder = crc32fast::hash(data_folder.canonicalize()?.as_os_str().as_bytes());
    let own = usual.with_extension(format!("{folder:08x}.watermark"));
    // One that exists is not passed over. If it cannot be written, the start fails, and the next finds it as it was.
    if own.exists() {
        return Ok(own);
    }
    if let Ok(file) = File::open(&usual) {
        let is_in_use = flock(&file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK);
        return Ok(if is_in_use { own } else { usual });
    }
    create_dir_durably(&OsFs, &dir)?;
    access(&dir, Access::WRITE_OK)?;
    if is_in_memory(&dir)? && !is_in_memory(data_folder)? {
        return Err(io::Error::other("a reboot would empty it"));
    }
    Ok(usual)
}

fn is_in_memory(path: &Path) -> io::Result<bool> {
    Ok(MEMORY_FILE_SYSTEMS.contains(&(statfs(path)?.f_type as u32)))
}

#[cfg(test)]
mod tests {
    use rightlink_protocol::{ClusterId, MachineId};

    use super::*;

    const OWNER: Owner = Owner { cluster: ClusterId(1), machine: MachineId(1) };

    fn folder_in(root: &Path, data_dir: &str) -> PathBuf {
        let folder = root.join(data_dir).join(OWNER.folder_name());
        std::fs::create_dir_all(&folder).unwrap();
        folder
    }

    #[test]
    fn the_users_state_directory_comes_before_the_systems() {
        let dirs =
            |state: &str, home: &str| dirs_by(|name| Some(if name == "HOME" { home } else { state }.into()));
        assert_eq!(dirs("/state", "/home"), ["/state/rightlink", SYSTEM_DIR].map(PathBuf::from));
        assert_eq!(dirs("", "/home"), ["/home/.local/state/rightlink", SYSTEM_DIR].map(PathBuf::from));
        assert_eq!(dirs("", "relative"), [PathBuf::from(SYSTEM_DIR)]);
    }

    #[test]
    fn a_place_that_cannot_be_made_or_is_inside_the_data_directory_is_passed_over() {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path().canonicalize().unwrap();
        let folder = folder_in(&root, "data");
        File::create(root.join("file")).unwrap();
        let dirs = ["data/.local", "file/state", "state"].map(|dir| root.join(dir));
        assert_eq!(choose(&dirs[..2], OWNER, &folder), None);
        assert_eq!(choose(&dirs, OWNER, &folder).unwrap().parent(), Some(&*dirs[2]));
        assert!(!dirs[0].exists());
    }

    #[test]
    fn a_second_process_gets_a_file_of_its_own_and_keeps_to_it() {
        let root = tempfile::tempdir().unwrap();
        let file_of =
            |name| choose(&[root.path().join("state")], OWNER, &folder_in(root.path(), name)).unwrap();
        let usual = file_of("first");
        let held = File::create(&usual).unwrap();
        flock(&held, FlockOperation::LockExclusive).unwrap();
        let own = file_of("second");
        assert_ne!(own, usual);
        File::create(&own).unwrap();
        flock(&held, FlockOperation::Unlock).unwrap();
        assert_eq!(["first", "second"].map(file_of), [usual, own]);
    }
}
