//! What a machine writes to its disk, and how it reads it back.
//!
//! Every group appends to one [`Log`], so that they share each sync. A [`checkpoint`] saves what has changed
//! since the last, for all groups at once, after which the log before it is of no more use.

mod cache;
pub mod checkpoint;
mod lineage;
mod log;
mod log_room;
mod pages;
pub mod recovery;

pub use cache::Cache;
pub use lineage::Lineage;
pub use log::{Log, LogRecord, SWAMPED};
pub use log_room::Purpose;
pub use pages::{Page, Pages, Unread};
