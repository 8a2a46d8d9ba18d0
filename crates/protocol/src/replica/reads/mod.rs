//! Linearizable reads.

pub(crate) mod borrowed_history;
pub(crate) mod edition_questions;
pub(crate) mod follower_reads;
pub(crate) mod read_index;
pub(crate) mod read_queue;
pub(crate) mod undecided;
