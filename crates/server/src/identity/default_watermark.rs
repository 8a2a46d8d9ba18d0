//! Where a machine keeps its watermark if it is not told.
//!
//! The place should belong to the computer and not to the data's volume, so that a copy or a snapshot of the volume leaves
//! it behind. The user's state directory usually does, and needs no privilege.
//!
//! A start that takes another place than the last gives up its watermark and its mark. So a watermark that exists is always
//! used, and an error that may pass fails the start.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rightlink_disk::fs::{OsFs, create_dir_durably};
use rightlink_disk::shows_unfit_place;
use rustix::fs::{Access, FlockOperation, access, flock, statfs};
use rustix::io::Errno;

use crate::identity::directory::resolve_watermark_dir;
use crate::identity::file::Owner;

/// For a user without a state directory, or whose home is the data directory.
const SYSTEM_DIR: &str = "/var/lib/rightlink-watermark";
/// The types that `statfs` gives for tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Returns the watermark's file. A machine that can keep none must not start.
pub fn file(owner: Owner, data_folder: &Path, node_dir: &Path) -> io::Result<PathBuf> {
    let linked = rightlink_disk::linked_watermark(data_folder).map_err(at(data_folder))?;
    let mut dirs = dirs();
    if data_dir_of(data_folder) != node_dir {
        // A further shard's watermark must be outside the whole node's directory.
        dirs.retain(|dir| {
            !resolve_watermark_dir(dir, node_dir).is_err_and(|error| shows_unfit_place(&error))
        });
    }
    choose(linked.as_deref().and_then(Path::parent), &dirs, owner, data_folder)
}

/// Fails unless a machine that has no watermark yet could begin one.
pub fn check(data_dir: &Path) -> io::Result<()> {
    first_fit(&dirs(), data_dir).map(drop)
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

/// `linked` is the directory that the last start on this disk used.
fn choose(linked: Option<&Path>, dirs: &[PathBuf], owner: Owner, data_folder: &Path) -> io::Result<PathBuf> {
    for dir in linked.into_iter().chain(dirs.iter().map(PathBuf::as_path)) {
        match existing_in(dir, owner, data_folder) {
            Ok(file) => return Ok(file),
            // The watermark may well be there, and the node was started as the wrong user.
            Err(error) if Some(dir) == linked && error.kind() == io::ErrorKind::PermissionDenied => {
                return Err(at(dir)(error));
            }
            Err(error) if shows_unfit_place(&error) => {}
            Err(error) => return Err(at(dir)(error)),
        }
    }
    let dir = first_fit(dirs, data_dir_of(data_folder))?;
    Ok(rightlink_disk::watermark_path(&dir, owner.cluster, owner.machine))
}

/// Returns the file to use in `dir`, or `NotFound` if the machine has no watermark there.
///
/// A second process that runs as the same machine on this computer takes a file named after its `data_folder`, and keeps
/// to that at later starts, as it does for its [mark](crate::identity::mark_lock).
fn existing_in(dir: &Path, owner: Owner, data_folder: &Path) -> io::Result<PathBuf> {
    let dir = resolve_watermark_dir(dir, data_dir_of(data_folder))?;
    let usual = rightlink_disk::watermark_path(&dir, owner.cluster, owner.machine);
    let folder = crc32fast::hash(data_folder.canonicalize()?.as_os_str().as_bytes());
    let own = usual.with_extension(format!("{folder:08x}.watermark"));
    if own.try_exists()? {
        return Ok(own);
    }
    match flock(File::open(&usual)?, FlockOperation::NonBlockingLockExclusive) {
        Ok(()) => Ok(usual),
        Err(Errno::WOULDBLOCK) => Ok(own),
        Err(error) => Err(error.into()),
    }
}

/// Returns the first of `dirs` in which a new watermark can be kept.
fn first_fit(dirs: &[PathBuf], data_dir: &Path) -> io::Result<PathBuf> {
    let mut reasons = Vec::new();
    for dir in dirs {
        match prepare(dir, data_dir).map_err(at(dir)) {
            Err(error) if shows_unfit_place(&error) => reasons.push(error.to_string()),
            result => return result,
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidInput, reasons.join("; ")))
}

fn prepare(dir: &Path, data_dir: &Path) -> io::Result<PathBuf> {
    let dir = resolve_watermark_dir(dir, data_dir)?;
    create_dir_durably(&OsFs, &dir)?;
    access(&dir, Access::WRITE_OK)?;
    if is_in_memory(&dir)? && !is_in_memory(data_dir)? {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "a reboot would empty it"));
    }
    Ok(dir)
}

/// Returns a function that adds the path to an error.
fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn data_dir_of(data_folder: &Path) -> &Path {
    data_folder.parent().expect("the folder is in the data directory")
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
        assert!(choose(None, &dirs[..2], OWNER, &folder).is_err());
        assert_eq!(choose(None, &dirs, OWNER, &folder).unwrap().parent(), Some(&*dirs[2]));
        assert!(!dirs[0].exists());
    }

    #[test]
    fn a_watermark_that_exists_is_used_and_an_error_in_its_place_is_not_passed_over() {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path().canonicalize().unwrap();
        let (folder, dirs) = (folder_in(&root, "data"), ["first", "second"].map(|dir| root.join(dir)));
        let kept = choose(None, &dirs[1..], OWNER, &folder).unwrap();
        File::create(&kept).unwrap();
        assert_eq!(choose(None, &dirs, OWNER, &folder).unwrap(), kept);
        assert_eq!(choose(Some(&dirs[1]), &dirs[..1], OWNER, &folder).unwrap(), kept);

        // A link to itself gives an error that says nothing of the place.
        std::os::unix::fs::symlink(&dirs[0], &dirs[0]).unwrap();
        assert!(choose(None, &dirs, OWNER, &folder).is_err());
    }

    #[test]
    fn a_second_process_gets_a_file_of_its_own_and_keeps_to_it() {
        let root = tempfile::tempdir().unwrap();
        let file_of =
            |name| choose(None, &[root.path().join("state")], OWNER, &folder_in(root.path(), name)).unwrap();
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
