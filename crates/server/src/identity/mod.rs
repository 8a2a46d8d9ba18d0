//! Which machine of which cluster this process is.

pub(crate) mod default_watermark;
pub(crate) mod directory;
pub(crate) mod draft;
pub(crate) mod file;
pub(crate) mod fork;
pub(crate) mod join;
pub(crate) mod mark_lock;
mod old_format;
pub(crate) mod proof_log;
pub(crate) mod seeds;
pub(crate) mod shard_folders;
pub(crate) mod waiting;
