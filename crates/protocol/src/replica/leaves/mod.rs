//! Scrubbing, repairing and compacting leaves.

pub(crate) mod compaction;
pub(crate) mod repair;
pub(crate) mod repair_transfer;
mod scrub;
