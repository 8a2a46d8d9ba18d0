//! The data directory, which holds an `identity` file and one folder, `data-CLUSTER-MACHINE`, for the disk.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rightlink_disk::fs::{OsFs, create_dir_durably, read_whole, replace_durably};
use rightlink_wire::Address;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::ServerError;
use crate::identity::{Identity, Owner, Unreadable};

/// The name of the file that says which machine of which cluster this is.
pub const IDENTITY: &str = "identity";
const IDENTITY_DRAFT: &str = "identity.new";
/// The last is there if the directory is the root of a file system.
const EXPECTED_ENTRIES: [&str; 3] = [IDENTITY, IDENTITY_DRAFT, "lost+found"];

pub struct Directory {
    path: PathBuf,
    /// The lock is on the directory itself, so taking it leaves nothing behind in one that we then reject.
    locked: File,
}

pub enum Contents {
    Empty,
    Member(Box<Identity>),
    /// There is data, but the identity file is missing or damaged. The cluster can tell us what was in it.
    Orphaned(Owner),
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

    /// Says what the directory holds, if a machine at this address may use it.
    pub fn inspect(&self, address: &Address) -> Result<Contents, ServerError> {
        let path = self.path.join(IDENTITY);
        // A read that fails says nothing about the file, so it ends this start and the next one tries again.
        let file =
            read_whole(&OsFs, &path).map_err(ServerError::while_trying_to("read the identity file"))?;
        match file.as_deref().map(Identity::decode) {
            Some(Ok(identity)) if identity.address == *address => Ok(Contents::Member(Box::new(identity))),
            Some(Ok(other)) => {
                Err(ServerError::OtherAddress { owner: other.address, address: address.clone() })
            }
            Some(Err(Unreadable::Format(version))) => Err(ServerError::UnknownFormat { path, version }),
            Some(Err(Unreadable::Damaged)) | None => self.inspect_without_identity(),
        }
    }

    fn inspect_without_identity(&self) -> Result<Contents, ServerError> {
        let bad = |cause| ServerError::BadDirectory { path: self.path.clone(), cause };
        let mut contents = Contents::Empty;
        for entry in fs::read_dir(&self.path).map_err(bad)? {
            let entry = entry.map_err(bad)?.file_name().to_string_lossy().into_owned();
            match (Owner::of_folder(&entry), &contents) {
                (Some(owner), Contents::Empty) => contents = Contents::Orphaned(owner),
                _ if EXPECTED_ENTRIES.contains(&entry.as_str()) => {}
                _ => return Err(ServerError::NotOurs { path: self.path.clone(), entry }),
            }
        }
        if let Contents::Orphaned(owner) = contents {
            // Otherwise it would be given an identity of this format, which the release that wrote it refuses.
            rightlink_disk::check_format(&OsFs, &self.path.join(owner.folder_name()))?;
        }
        Ok(contents)
    }

    /// After a crash at any point, the file is either as it was or whole.
    pub fn save(&self, identity: &Identity) -> io::Result<()> {
        replace_durably(&OsFs, &self.path.join(IDENTITY), &identity.encode())
    }

    /// The identity goes last. A machine that is interrupted here starts as itself, and is told again to leave.
    pub fn erase(&self, owner: Owner) -> io::Result<()> {
        fs::remove_dir_all(self.path.join(owner.folder_name()))?;
        self.locked.sync_all()?;
        fs::remove_file(self.path.join(IDENTITY))?;
        self.locked.sync_all()
    }

    /// Creates the folder if there is none.
    pub fn data_folder(&self, owner: Owner) -> io::Result<PathBuf> {
        let path = self.path.join(owner.folder_name());
        create_dir_durably(&OsFs, &path)?;
        Ok(path)
    }
}

/// Returns the absolute path of the watermark's directory, unless a copy of the data directory would include it.
pub fn resolve_watermark_dir(watermark_dir: &Path, data_dir: &Path) -> io::Result<PathBuf> {
    let resolved = resolve(watermark_dir)?;
    if resolve(data_dir).is_ok_and(|data_dir| resolved.starts_with(data_dir)) {
        let why = "it is inside the data directory, and would be restored with it";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
    }
    if resolved.exists() && !resolved.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    Ok(resolved)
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
