//! Scrubbing, repairing, recounting and compacting leaves.

mod activity;
pub(crate) mod compaction;
pub(crate) mod history_room;
pub(super) mod past_sweep;
mod recount;
pub(crate) mod repair;
pub(crate) mod repair_transfer;
mod scrub;
