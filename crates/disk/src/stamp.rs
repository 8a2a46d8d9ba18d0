//! The note that says what the other files of the directory must hold.
//!
//! Without it nothing else can be read, and a note's two copies are neighbouring sectors of one file. So it is kept in
//! two files. The mirror is written second, and before anything is confirmed or freed, so either leads to a sound store.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::error::Result;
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

pub(crate) struct StampFiles([Note; 2]);

impl StampFiles {
    /// Returns the stamps that are intact, the one to try first in front.
    pub fn open(context: &Arc<Context>) -> Result<(StampFiles, Vec<Stamp>)> {
        let (main, first) = Note::open(context, FILES[0])?;
        let (mirror, second) = Note::open(context, FILES[1])?;
        Ok((StampFiles([main, mirror]), first.into_iter().chain(second).collect()))
    }

    /// Makes `stamp` durable.
    pub fn write(&self, stamp: &Stamp) -> Result<()> {
        self.0.iter().try_for_each(|note| note.write(stamp))
    }
}
