//! What can be wrong with certificates and their files.

use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("{path} cannot be used: {reason}. Nothing was changed. `rightlink cert` makes these files.")]
    BadFile { path: PathBuf, reason: String },
    /// The file may be sound, and the device or the clock at fault.
    #[error("{path} cannot be used just now: {reason}. Nothing was changed.")]
    NotNow { path: PathBuf, reason: String },
    #[error("cannot write {path}: {reason}.")]
    Unwritten { path: PathBuf, reason: String },
    #[error("{0}. Nothing was changed.")]
    BadRequest(String),
}

impl AccessError {
    pub(crate) fn bad_file(path: &Path, reason: impl ToString) -> AccessError {
        AccessError::BadFile { path: path.into(), reason: reason.to_string() }
    }
}
