//! The small files that tell a current disk from an old one.

pub(crate) mod mark;
pub(crate) mod superblock;
pub(crate) mod watermark;
