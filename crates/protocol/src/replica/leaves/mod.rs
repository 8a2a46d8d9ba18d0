//! Scrubbing, repairing, recounting and compacting leaves.

pub(crate) mod compaction;
mod recount;
pub(crate) mod repair;
pub(crate) mod repair_transfer;
mod scrub;
