//! The data directory, which holds an `identity` file and one folder, `data-CLUSTER-MACHINE`, for the disk.
//!
//! Those are the first shard's. Each further one has a directory of the same kind within it, `shard-N`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rightlink_disk::DiskError;
use rightlink_disk::fs::{FileSystem, OsFs, create_dir_durably, read_whole, replace_durably};
use rightlink_protocol::Format;
use rightlink_protocol::roster::MAX_SHARDS;
use rightlink_wire::{Address, FORMAT};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::ServerError;
use crate::identity::file::{Identity, Owner, Unreadable};
use crate::identity::old_format;

/// The name of the file that says which machine of which cluster this is.
pub const IDENTITY: &str = "identity";
/// A second copy, in the data folder. If every machine lost the first, there would be nobody to ask.
pub const IDENTITY_MIRROR: &str = "identity.mirror";
const IDENTITY_DRAFT: &str = "identity.new";
/// An empty file with the data folder's name and this ending says that an erasure has begun.
const DRAINED: &str = ".drained";
/// One with this ending says that the folder is only a [draft](crate::identity::draft).
const DRAFT: &str = ".draft";
const SHARD: &str = "shard-";
/// Earlier releases noted a request to join in `applications`. The last is there if the directory is the root of a file system.
const EXPECTED_ENTRIES: [&str; 5] =
    [IDENTITY, IDENTITY_DRAFT, "applications", "applications.new", "lost+found"];

pub struct Directory {
    path: PathBuf,
    /// The lock is on the directory itself, so taking it leaves nothing behind in one that we then reject.
    locked: File,
}

pub enum Contents {
    Empty,
    Member(Box<Identity>),
    /// There is data, but both identity files are missing or damaged. The cluster can tell us what was in them.
    Orphaned(Owner),
    /// The machine has left its cluster, and was interrupted while it erased its data.
    Drained(Owner),
}

impl Contents {
    /// Returns whose data the directory holds.
    pub fn owner(&self) -> Option<Owner> {
        match self {
            Contents::Member(identity) => Some(identity.owner()),
            Contents::Orphaned(owner) | Contents::Drained(owner) => Some(*owner),
            Contents::Empty => None,
        }
    }

    pub fn identity(&self) -> Option<&Identity> {
        if let Contents::Member(identity) = self { Some(identity) } else { None }
    }
}

impl Directory {
    /// Creates the directory if there is none.
    pub fn lock(path: &Path) -> Result<Directory, ServerError> {
        let bad = |cause| ServerError::BadDirectory { path: path.to_owned(), cause };
        let locked = create_dir_durably(&OsFs, path).and_then(|()| File::open(path)).map_err(bad)?;
        match flock(&locked, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(Directory { path: path.to_owned(), locked }),
            Err(Errno::WOULDBLOCK) => Err(ServerError::Locked(path.to_owned())),
            Err(other) => Err(bad(other.into())),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Locks the directory of a further shard, and creates it if there is none.
    pub fn lock_shard(&self, shard: usize) -> Result<Directory, ServerError> {
        self.check_in_place().map_err(ServerError::while_trying_to("create a shard's folder"))?;
        Directory::lock(&self.path.join(format!("{SHARD}{shard}")))
    }

    /// Returns the numbers of the further shards that have directories.
    pub fn shards(&self) -> Result<Vec<usize>, ServerError> {
        Ok(self.entries()?.iter().filter_map(|entry| shard_of_folder(entry)).collect())
    }

    /// Says what the directory holds, if a machine at this address may use it.
    pub fn inspect(&self, address: &Address) -> Result<Contents, ServerError> {
        old_format::admit(&self.path, self.identify(address)?)
    }

    fn identify(&self, address: &Address) -> Result<Contents, ServerError> {
        let drained_owner = |entry: &String| Owner::of_folder(entry.strip_suffix(DRAINED)?);
        if let Some(owner) = self.entries()?.iter().find_map(drained_owner) {
            return Ok(Contents::Drained(owner));
        }
        let bad = |cause| ServerError::BadDirectory { path: self.path.clone(), cause };
        let identity = match self.read_identity(self.path.join(IDENTITY)) {
            Ok(Some(identity)) => identity,
            Ok(None) if !self.drafts().map_err(bad)?.is_empty() => return Ok(Contents::Empty),
            Ok(None) => match self.inspect_mirror()? {
                Contents::Member(identity) => *identity,
                contents => return Ok(contents),
            },
            // A read that fails says nothing about the file. Unless the mirror is sound, the next start tries again.
            Err(failed_read @ ServerError::System { .. }) => match self.inspect_mirror() {
                Ok(Contents::Member(identity)) => *identity,
                _ => return Err(failed_read),
            },
            Err(error) => return Err(error),
        };
        if identity.address != *address {
            return Err(ServerError::OtherAddress { owner: identity.address, address: address.clone() });
        }
        Ok(Contents::Member(Box::new(identity)))
    }

    /// Says what the directory holds, leaving the first file of the identity aside.
    fn inspect_mirror(&self) -> Result<Contents, ServerError> {
        let Some(owner) = self.owner_of_data()? else { return Ok(Contents::Empty) };
        Ok(match self.read_identity(self.path.join(owner.folder_name()).join(IDENTITY_MIRROR))? {
            Some(identity) if identity.owner() == owner => Contents::Member(Box::new(identity)),
            _ => Contents::Orphaned(owner),
        })
    }

    /// Returns `None` if the file is missing or damaged.
    ///
    /// An identity of an older format is refused even if it can be decoded, since this release might apply the entries in that
    /// log differently from the members that have them in a checkpoint. The exception is a directory whose stamp shows that it
    /// has been upgraded already: a full disk may have kept the identity from being rewritten.
    fn read_identity(&self, path: PathBuf) -> Result<Option<Identity>, ServerError> {
        let file =
            read_whole(&OsFs, &path).map_err(ServerError::while_trying_to("read the identity file"))?;
        let is_upgraded = |owner: Owner| {
            rightlink_disk::check_format(&OsFs, &self.path.join(owner.folder_name()))
                .is_ok_and(|found| found.is_some())
        };
        match file.as_deref().map(Identity::decode_with_format) {
            Some(Ok((identity, format)))
                if FORMAT.reads.contains(format) || is_upgraded(identity.owner()) =>
            {
                Ok(Some(identity))
            }
            Some(Ok((_, version)) | Err(Unreadable::Format(version))) => {
                Err(ServerError::UnknownFormat { path, version })
            }
            Some(Err(Unreadable::Damaged)) | None => Ok(None),
        }
    }

    fn entries(&self) -> Result<Vec<String>, ServerError> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        let names = fs::read_dir(&self.path).and_then(|entries| entries.map(name).collect());
        names.map_err(|cause| ServerError::BadDirectory { path: self.path.clone(), cause })
    }

    /// Fails if the path no longer leads to the directory that was locked, as after a volume is mounted over it.
    fn check_in_place(&self) -> io::Result<()> {
        let (named, locked) = (fs::metadata(&self.path)?, self.locked.metadata()?);
        if (named.dev(), named.ino()) == (locked.dev(), locked.ino()) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} is no longer the directory that the node started in",
            self.path.display()
        )))
    }

    /// Returns whose data folder there is, in a directory without an identity.
    fn owner_of_data(&self) -> Result<Option<Owner>, ServerError> {
        let mut found = None;
        for entry in self.entries()? {
            match (Owner::of_folder(&entry), found) {
                (Some(owner), None) => found = Some(owner),
                _ if EXPECTED_ENTRIES.contains(&entry.as_str()) || shard_of_folder(&entry).is_some() => {}
                _ => return Err(ServerError::NotOurs { path: self.path.clone(), entry }),
            }
        }
        if let Some(owner) = found {
            // Otherwise it would be given an identity of this format, which the release that wrote it refuses.
            rightlink_disk::check_format(&OsFs, &self.path.join(owner.folder_name()))?;
        }
        Ok(found)
    }

    /// Gives the data folder its new name, if the identity has changed in a fork since the last start.
    pub fn follow_fork(&self, identity: &Identity) -> io::Result<()> {
        let Some(earlier) = self.folder_before_fork(identity)? else { return Ok(()) };
        self.check_in_place()?;
        fs::rename(earlier, self.path.join(identity.owner().folder_name()))?;
        self.locked.sync_all()
    }

    /// Returns the data folder, if it has yet to get the name that a fork has given it.
    pub fn folder_before_fork(&self, identity: &Identity) -> io::Result<Option<PathBuf>> {
        let (owner, path) = (identity.owner(), |owner: Owner| self.path.join(owner.folder_name()));
        if identity.roster.forked_from().is_none() || path(owner).try_exists()? {
            return Ok(None);
        }
        for entry in fs::read_dir(&self.path)? {
            let earlier = entry?.file_name().to_str().and_then(Owner::of_folder);
            if let Some(earlier) = earlier.filter(|earlier| earlier.machine == owner.machine)
                && !self.drafts()?.contains(&earlier)
            {
                return Ok(Some(path(earlier)));
            }
        }
        Ok(None)
    }

    /// Returns the data's format, and fails if this release cannot read that. Call it before anything is written for `owner`.
    pub fn check_format(&self, owner: Owner) -> Result<Format, ServerError> {
        match rightlink_disk::check_format(&OsFs, &self.path.join(owner.folder_name())) {
            Err(refusal @ DiskError::Format { .. }) => Err(refusal.into()),
            // The disk has a second copy of a stamp that cannot be read.
            found => Ok(found.ok().flatten().unwrap_or(Format::OLDEST)),
        }
    }

    /// Writes whichever of the identity's two files is missing or differs. The data folder must exist.
    pub fn restore_identity(&self, identity: &Identity) {
        let mirror = self.path.join(identity.owner().folder_name()).join(IDENTITY_MIRROR);
        let contents = identity.encode();
        for path in [self.path.join(IDENTITY), mirror] {
            let differs = read_whole(&OsFs, &path).is_ok_and(|found| found.as_ref() != Some(&contents));
            if differs && self.check_in_place().is_ok() {
                // A full disk must not prevent a start, and the scrub tries again.
                let _ = replace_durably(&OsFs, &path, &contents);
            }
        }
    }

    /// After a crash at any point, the file is either as it was or whole.
    pub fn save(&self, identity: &Identity) -> io::Result<()> {
        self.check_in_place()?;
        replace_durably(&OsFs, &self.path.join(IDENTITY), &identity.encode())
    }

    /// Leaves the note by which any later start erases this owner's data, and returns its path.
    pub fn begin_erasure(&self, owner: Owner) -> io::Result<PathBuf> {
        self.check_in_place()?;
        let note = self.path.join(owner.folder_name() + DRAINED);
        OsFs.open(&note)?;
        self.locked.sync_all().map(|()| note)
    }

    /// A note comes first and goes last, so that a start which finds it finishes the work. What is left by then may
    /// be an identity whose roster is from when the machine was the whole cluster.
    pub fn erase(&self, owner: Owner) -> io::Result<()> {
        let note = self.begin_erasure(owner)?;
        OsFs.remove(&self.path.join(owner.folder_name()))?;
        let identity = self.path.join(IDENTITY);
        // Somebody may have put another machine's files here since the note was written.
        let found = read_whole(&OsFs, &identity)?.and_then(|file| Identity::decode(&file).ok());
        if found.is_none_or(|found| found.owner() == owner) {
            OsFs.remove(&identity)?;
        }
        self.locked.sync_all()?;
        OsFs.remove(&note)?;
        self.locked.sync_all()
    }

    /// Returns the folder for a draft. The note comes first, so that no start takes the folder for a member's.
    pub fn begin_draft(&self, owner: Owner) -> io::Result<PathBuf> {
        self.check_in_place()?;
        self.drafts()?
            .into_iter()
            .filter(|&draft| draft != owner)
            .try_for_each(|other| self.end_draft(other, false))?;
        OsFs.open(&self.path.join(owner.folder_name() + DRAFT))?;
        self.locked.sync_all()?;
        self.data_folder(owner)
    }

    /// Makes this member's draft its data, and removes any other. Call it before the member promises anything.
    pub fn end_drafts(&self, member: Owner) -> io::Result<()> {
        self.drafts()?.into_iter().try_for_each(|draft| self.end_draft(draft, draft == member))
    }

    fn end_draft(&self, draft: Owner, is_kept: bool) -> io::Result<()> {
        if !is_kept {
            OsFs.remove(&self.path.join(draft.folder_name()))?;
            self.locked.sync_all()?;
        }
        OsFs.remove(&self.path.join(draft.folder_name() + DRAFT))?;
        self.locked.sync_all()
    }

    /// Returns the owners of the folders that are only drafts.
    pub fn drafts(&self) -> io::Result<Vec<Owner>> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        let owner = |entry: &fs::DirEntry| Owner::of_folder(entry.file_name().to_str()?.strip_suffix(DRAFT)?);
        Ok(entries.iter().filter_map(owner).collect())
    }

    /// Creates the folder if there is none.
    pub fn data_folder(&self, owner: Owner) -> io::Result<PathBuf> {
        let path = self.path.join(owner.folder_name());
        create_dir_durably(&OsFs, &path)?;
        Ok(path)
    }
}

/// Returns the further shard whose directory has this name.
pub fn shard_of_folder(name: &str) -> Option<usize> {
    (1..MAX_SHARDS).find(|shard| name.strip_prefix(SHARD) == Some(&shard.to_string()))
}

/// Returns the absolute path of the watermark's directory, unless a copy of the data directory would include it.
pub fn resolve_watermark_dir(watermark_dir: &Path, data_dir: &Path) -> io::Result<PathBuf> {
    let resolved = resolve(watermark_dir)?;
    if resolve(data_dir).is_ok_and(|data_dir| resolved.starts_with(data_dir)) {
        let why = "it is inside the data directory, and would be restored with it";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
    }
    match fs::metadata(&resolved) {
        Ok(about) if !about.is_dir() => Err(io::ErrorKind::NotADirectory.into()),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(resolved),
    }
}

/// Follows the symbolic links in a path whose last components need not exist yet.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == io::ErrorKind::NotFound => {
            Ok(resolve(parent)?.join(name))
        }
        (result, _) => result,
    }
}

#[cfg(test)]
mod tests {
    use rightlink_protocol::{ClusterId, MachineId};

    use super::*;

    #[test]
    fn an_erasure_that_fails_halfway_is_known_to_the_next_start() {
        let (dir, owner) =
            (tempfile::tempdir().unwrap(), Owner { cluster: ClusterId(1), machine: MachineId(1) });
        let directory = Directory::lock(dir.path()).unwrap();
        let data = directory.data_folder(owner).unwrap();
        // An identity that cannot be read stops the erasure once the data is gone.
        fs::create_dir(dir.path().join(IDENTITY)).unwrap();
        assert!(directory.erase(owner).is_err() && !data.exists());
        assert!(matches!(directory.inspect(&"a:1".into()), Ok(Contents::Drained(found)) if found == owner));
    }
}
