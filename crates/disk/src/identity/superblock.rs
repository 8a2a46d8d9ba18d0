//! The note that says what the other files of the directory must hold.
//!
//! Without it nothing else can be read, and a note's two copies are neighbouring sectors of one file. So it is kept in
//! two files. The mirror is written second, and before anything is confirmed or freed, so either leads to a sound store.
//! If both are lost, the log's head says which [`Start`] was the last, and the index is searched for its last commit.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::error::{DiskError, Result};
use crate::note::Note;
use crate::space::Place;

pub(crate) const FILES: [&str; 2] = ["stamp", "stamp.mirror"];

/// Drawn when the files are created, and kept in each, so that one from another directory is noticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskId(pub u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// `None` while the other files are being created.
    pub disk: Option<DiskId>,
    /// The manifest of the index's last commit. `None` before the first.
    pub manifest: Option<Place>,
    /// Something was lost, and there has been no checkpoint since.
    pub damaged: bool,
}

/// One start of the disk. The log's head holds the latest, from before its first commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Start {
    /// Each of its manifests holds this. One of an earlier start may be of a commit that never counted.
    pub id: StartId,
    /// The manifest that it began with.
    pub manifest: Option<Place>,
}

/// Drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StartId(pub u64);

pub(crate) struct StampFiles([Arc<Note>; 2]);

impl StampFiles {
    /// Returns the stamps that are intact, the one to try first in front, and the error if a file could not be read.
    pub fn open(context: &Arc<Context>) -> Result<(StampFiles, Vec<Stamp>, Option<DiskError>)> {
        let notes = [Note::open_unread(context, &FILES[..1])?, Note::open_unread(context, &FILES[1..])?];
        let (mut stamps, mut failed_read) = (Vec::new(), None);
        for note in &notes {
            match note.load::<Stamp>() {
                Err(error) if error.is_failed_read() => failed_read = Some(error),
                stamp => stamps.extend(stamp?),
            }
        }
        Ok((StampFiles(notes.map(Arc::new)), stamps, failed_read))
    }

    pub fn notes(&self) -> [Arc<Note>; 2] {
        self.0.clone()
    }

    /// Makes `stamp` durable.
    pub fn write(&self, stamp: &Stamp) -> Result<()> {
        self.0.iter().try_for_each(|note| note.write(stamp))
    }
}
