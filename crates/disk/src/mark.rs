//! The mark, kept in memory-backed storage, where saving it costs one system call and no sync.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rightlink_protocol::storage::Mark;
use rightlink_protocol::{ClusterId, MachineId};
use rustix::fs::OFlags;

use crate::error::{Doing, Result};
use crate::seal::{seal, unseal};

/// Where this user keeps that machine's mark, if the system has a place that a reboot clears.
pub fn mark_path(cluster: ClusterId, machine: MachineId) -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let mut dirs = ["/dev/shm".to_owned(), format!("/run/user/{user}"), "/run".to_owned()]
        .into_iter()
        .map(|base| Path::new(&base).join(format!("rightlink-{user}")));
    let dir = dirs.find(|dir| {
        let _ = DirBuilder::new().mode(0o700).create(dir);
        // Anyone can take this name first, and could then forge marks.
        fs::symlink_metadata(dir)
            .is_ok_and(|dir| dir.is_dir() && dir.uid() == user && dir.mode() & 0o022 == 0)
    })?;
    Some(dir.join(format!("{cluster}-{machine}.mark")))
}

pub(crate) struct MarkFile {
    /// `None` once it has proved unusable.
    place: Option<(File, PathBuf)>,
    boot: String,
}

impl MarkFile {
    /// A mark that cannot be kept up to date is not believed either.
    pub fn open(path: Option<PathBuf>) -> (MarkFile, Option<Mark>) {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let place = path.and_then(|path| match open_or_create(&path) {
            Ok(file) => Some((file, path)),
            Err(_) => {
                let _ = fs::remove_file(path);
                None
            }
        });
        let mut bytes = Vec::new();
        if let Some((file, _)) = &place {
            let _ = file.take(1 << 20).read_to_end(&mut bytes);
        }
        let saved = unseal::<(String, Mark)>(&bytes).ok().filter(|(saved_in, _)| *saved_in == boot);
        (MarkFile { place, boot }, saved.map(|(_, mark)| mark))
    }

    pub fn save(&mut self, mark: &Mark) -> Result<()> {
        match &self.place {
            Some((file, _)) if file.write_all_at(&seal(&(&self.boot, mark)), 0).is_err() => self.abandon(),
            _ => Ok(()),
        }
    }

    /// Leaves no mark until the next is saved.
    pub fn erase(&mut self) -> Result<()> {
        match &self.place {
            Some((file, _)) if file.set_len(0).is_err() => self.abandon(),
            _ => Ok(()),
        }
    }

    /// A mark that has fallen behind would vouch for an old copy of the disk. So it is safe to go on
    /// without a mark, but not with one that can be neither written nor removed.
    fn abandon(&mut self) -> Result<()> {
        let Some((file, path)) = self.place.take() else { return Ok(()) };
        fs::remove_file(&path).or_else(|_| file.set_len(0)).doing("write or remove", &path)
    }
}

fn open_or_create(path: &Path) -> io::Result<File> {
    if let Some(dir) = path.parent() {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    }
    let no_follow = OFlags::NOFOLLOW.bits() as i32;
    File::options().read(true).write(true).create(true).mode(0o600).custom_flags(no_follow).open(path)
}
