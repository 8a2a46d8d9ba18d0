//! The small files that tell a current disk from an old one.

pub(crate) mod mark;
pub(crate) mod superblock;
pub(crate) mod watermark;

use std::io;

/// Says whether this error shows that a place cannot hold a mark or a watermark, so that the next may be tried. Any other
/// error may pass, and must fail the start: to go elsewhere would give up the proof that is there.
pub fn shows_unfit_place(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | ReadOnlyFilesystem | InvalidInput)
}
