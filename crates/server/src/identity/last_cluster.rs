//! A note of the cluster that this computer's machine was last a member of, kept outside the data directory.
//!
//! A member that has lost its disk looks like a new machine, and `init` would found a second cluster on it. The mark and
//! the watermark outlive the disk, but are named after the cluster and the machine's number, which are lost with it. So
//! beside each lies a file that is named after the machine's address, and holds the cluster's id.

use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rightlink_disk::fs::{FileSystem, OsFs, replace_durably};
use rightlink_protocol::ClusterId;
use rightlink_wire::Address;

/// Where the notes of the machine at one address can be.
#[derive(Clone)]
pub struct LastCluster {
    file_name: String,
    /// Every place for a mark or a watermark, since an earlier start may have used another than this one does.
    dirs: Vec<PathBuf>,
}

impl LastCluster {
    /// Short-lived clusters that have nothing to do with each other reuse the ports of the loopback interface. So there a
    /// note applies only to the same data directory.
    pub fn locate(
        address: &Address,
        data_dir: &Path,
        watermark_dir: Option<&Path>,
    ) -> io::Result<LastCluster> {
        let mut name = address.replace('/', "_");
        if is_loopback(address) {
            name += &format!("-{:08x}", crc32fast::hash(data_dir.canonicalize()?.as_os_str().as_bytes()));
        }
        let dirs = rightlink_disk::mark_dir().into_iter().chain(watermark_dir.map(Path::to_owned));
        let dirs = dirs.chain(crate::identity::default_watermark::dirs()).collect();
        Ok(LastCluster { file_name: name + ".cluster", dirs })
    }

    /// Returns the clusters that the notes name.
    pub fn read(&self) -> io::Result<Vec<ClusterId>> {
        self.files().filter_map(|file| read_note(&file).transpose()).collect()
    }

    /// Writes a note beside each of these files, and removes any other that names another cluster. A failure is only
    /// logged, since a full disk must not prevent a start.
    pub fn write<'a>(&self, cluster: ClusterId, beside: impl Iterator<Item = &'a PathBuf>) {
        for file in beside.map(|path| path.with_file_name(&self.file_name)) {
            if !read_note(&file).is_ok_and(|noted| noted == Some(cluster))
                && let Err(error) = replace_durably(&OsFs, &file, format!("{cluster}\n").as_bytes())
            {
                tracing::warn!(
                    "cannot write {}, which guards against a second `init`: {error}",
                    file.display()
                );
            }
        }
        self.remove_if(|noted| noted != cluster);
    }

    /// Removes the notes of a cluster that the machine has left.
    pub fn remove(&self, cluster: ClusterId) {
        self.remove_if(|noted| noted == cluster);
    }

    /// A note that cannot be removed only makes `init` ask for `--take-from`.
    fn remove_if(&self, is_past: impl Fn(ClusterId) -> bool) {
        for file in self.files().filter(|file| read_note(file).is_ok_and(|noted| noted.is_some_and(&is_past)))
        {
            let _ = OsFs.remove(&file);
        }
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        self.dirs.iter().map(|dir| dir.join(&self.file_name))
    }
}

fn is_loopback(address: &str) -> bool {
    let socket = address.parse::<std::net::SocketAddr>();
    address.starts_with("localhost:") || socket.is_ok_and(|socket| socket.ip().is_loopback())
}

fn read_note(file: &Path) -> io::Result<Option<ClusterId>> {
    let parse =
        |text: String| u64::from_str_radix(text.trim(), 16).map_err(|_| io::Error::other("it is damaged"));
    match std::fs::read_to_string(file).and_then(parse) {
        Ok(id) => Ok(Some(ClusterId(id))),
        // This user cannot have kept a watermark in a directory that is closed to it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied && !file.exists() => Ok(None),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", file.display()))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: ClusterId = ClusterId(0xabc);

    #[test]
    fn a_note_applies_to_its_address_in_any_directory_except_on_loopback() {
        let [watermarks, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let locate = |address: &str, dir: &tempfile::TempDir| {
            LastCluster::locate(&address.into(), dir.path(), Some(watermarks.path())).unwrap()
        };
        let is_noted = |address, dir| locate(address, dir).read().unwrap().contains(&CLUSTER);
        for (address, applies_elsewhere) in [("192.0.2.1:1", true), ("127.0.0.1:1", false)] {
            locate(address, &first).write(CLUSTER, [watermarks.path().join("watermark")].iter());
            assert!(is_noted(address, &first));
            assert_eq!(is_noted(address, &second), applies_elsewhere);
        }
        assert!(!is_noted("192.0.2.1:2", &first));
    }

    #[test]
    fn a_damaged_note_is_not_taken_for_none() {
        let [watermarks, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let notes = LastCluster::locate(&"192.0.2.1:3".into(), data.path(), Some(watermarks.path())).unwrap();
        std::fs::write(watermarks.path().join(&notes.file_name), "\0").unwrap();
        assert!(notes.read().is_err());
    }
}
