//! The mark, kept in memory-backed storage, where saving it costs one system call and no sync.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rightlink_protocol::storage::Mark;
use rightlink_protocol::{ClusterId, MachineId, Uptime};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Doing, READ, Result};
use crate::fs::{File, FileSystem, Lock, create_dir_durably, retry_read};
use crate::seal::{seal, unseal};

/// Holds an id that Linux draws at each boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// No more of the mark's file is read than this.
const MAX_BYTES: u64 = 1 << 20;
/// The mark is given up only if so many writes in a row fail.
const WRITE_ATTEMPTS: usize = 3;

/// Returns where this user keeps that machine's mark, if such a place can be found. A node uses [`mark_dir`], which
/// reports errors.
pub fn mark_path(cluster: ClusterId, machine: MachineId) -> Option<PathBuf> {
    Some(mark_path_in(&mark_dir().ok()??, cluster, machine))
}

/// Returns where in `dir` that machine keeps its mark.
pub fn mark_path_in(dir: &Path, cluster: ClusterId, machine: MachineId) -> PathBuf {
    dir.join(format!("{cluster}-{machine}.mark"))
}

/// Returns the directory of this user's marks, if the system has a place that a reboot clears.
pub fn mark_dir() -> io::Result<Option<PathBuf>> {
    mark_dirs().next().transpose()
}

/// Makes this user's directory in each such place, the best first.
pub fn mark_dirs() -> impl Iterator<Item = io::Result<PathBuf>> {
    let user = rustix::process::geteuid().as_raw();
    ["/dev/shm".into(), format!("/run/user/{user}"), "/run".into()].into_iter().filter_map(
        move |base: String| {
            let dir = Path::new(&base).join(format!("rightlink-{user}"));
            let found = match DirBuilder::new().mode(0o700).create(&dir) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
                _ => fs::symlink_metadata(&dir),
            };
            match found {
                Ok(about) => is_private(&about).then_some(Ok(dir)),
                Err(error) => (!super::shows_unfit_place(&error)).then_some(Err(error)),
            }
        },
    )
}

/// Anyone can take the name of the marks' directory first, and could then forge marks.
fn is_private(dir: &fs::Metadata) -> bool {
    dir.is_dir() && dir.uid() == rustix::process::geteuid().as_raw() && dir.mode() & 0o022 == 0
}

/// Returns how long this computer has been running, if it tells one boot from another.
pub fn uptime() -> Option<Uptime> {
    let boot = fs::read(BOOT_ID).ok().filter(|id| !id.is_empty())?;
    Some(Uptime { boot: xxh3_64(&boot), elapsed: clock_gettime(ClockId::Monotonic).try_into().ok()? })
}

pub(crate) struct MarkFile {
    fs: Arc<dyn FileSystem>,
    /// `None` once it has proved unusable.
    place: Option<(Box<dyn File>, PathBuf)>,
    boot: String,
    /// What the file holds.
    sealed: Vec<u8>,
    /// Held on a file that was made again. The caller locked the first.
    _lock: Option<Lock>,
}

impl MarkFile {
    /// Opens the mark's file, and returns the mark if one was saved since the last boot.
    ///
    /// If there is a file that cannot be opened or read, the start fails. To go on would leave a mark that falls
    /// behind, and to remove it would throw away a proof, or the evidence of a loss, for a fault that may pass.
    pub fn open(fs: &Arc<dyn FileSystem>, path: Option<PathBuf>) -> Result<(MarkFile, Option<Mark>)> {
        let boot = match fs::read_to_string(BOOT_ID) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                String::new()
            }
            result => result.doing(READ, Path::new(BOOT_ID))?,
        };
        let (mut place, mut bytes) = (None, Vec::new());
        if let Some(path) = path {
            if fs.exists(&path).doing("look for", &path)? {
                let file = fs.open(&path).doing("open", &path)?;
                bytes.resize(file.size().doing("measure", &path)?.min(MAX_BYTES) as usize, 0);
                retry_read(|| file.read(0, &mut bytes)).doing(READ, &path)?;
                place = Some((file, path));
            } else {
                let dir = path.parent().expect("a mark is a file in a directory");
                place = create_dir_durably(&**fs, dir).and_then(|()| fs.open(&path)).ok().zip(Some(path));
            }
        }
        let saved = unseal::<(String, Mark)>(&bytes).ok().filter(|(saved_in, _)| *saved_in == boot);
        Ok((
            MarkFile { fs: fs.clone(), place, boot, sealed: bytes, _lock: None },
            saved.map(|(_, mark)| mark),
        ))
    }

    /// Makes the mark at `path`, if there is one, speak for no group. It still shows how far the disk had got.
    pub fn withdraw_proofs(fs: &Arc<dyn FileSystem>, path: Option<&Path>) -> Result<()> {
        let (mut file, mark) = MarkFile::open(fs, path.map(Path::to_owned))?;
        mark.map_or(Ok(()), |mark| file.save(&mark.without_proofs()))
    }

    pub fn save(&mut self, mark: &Mark) -> Result<()> {
        self.sealed = seal(&(&self.boot, mark));
        self.write()
    }

    fn write(&mut self) -> Result<()> {
        let Some((file, _)) = &self.place else { return Ok(()) };
        if (0..WRITE_ATTEMPTS).any(|_| file.write(0, &self.sealed).is_ok()) { Ok(()) } else { self.abandon() }
    }

    /// Writes the mark again if it was removed, as logind does when a user's last session ends. The next start would
    /// otherwise count as a reboot. A file that has taken its name is another process's, and is left alone.
    pub fn restore_if_removed(&mut self) -> Result<()> {
        let Some((file, path)) = &mut self.place else { return Ok(()) };
        if !file.is_nameless().unwrap_or(false) || self.fs.exists(path).unwrap_or(true) {
            return Ok(());
        }
        let dir = path.parent().expect("a mark is a file in a directory");
        if create_dir_durably(&*self.fs, dir).is_err()
            || fs::symlink_metadata(dir).is_ok_and(|dir| !is_private(&dir))
        {
            return Ok(());
        }
        let Ok(lock) = self.fs.lock(path) else { return Ok(()) };
        let Ok(new) = self.fs.open(path) else { return Ok(()) };
        (*file, self._lock) = (new, Some(lock));
        tracing::warn!(event = "mark_restored", "the mark was removed, and is written again");
        self.write()
    }

    /// A mark that has fallen behind would vouch for an old copy of the disk. So it is safe to go on
    /// without a mark, but not with one that can be neither written nor removed.
    fn abandon(&mut self) -> Result<()> {
        let Some((file, path)) = self.place.take() else { return Ok(()) };
        self.fs.remove(&path).or_else(|_| file.set_size(0)).doing("write or remove", &path)
    }
}
