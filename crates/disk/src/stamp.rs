//! The note that says what the other files of the directory must hold.

use serde::{Deserialize, Serialize};

use crate::space::Place;

pub(crate) const FILE: &str = "stamp";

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
