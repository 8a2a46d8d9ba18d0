//! What a machine writes to its disk, and how it reads it back.
//!
//! Every group appends to one [`Log`], so that they share each sync. A [`checkpoint`] saves what has changed
//! since the last, for all groups at once, after which the log before it is of no more use.

pub(crate) mod identity;
mod leaves;
pub(crate) mod wal;
mod wal_space;

pub use self::identity::Lineage;
pub use self::leaves::cache::Cache;
pub use self::leaves::filter::KeyFilter;
pub use self::leaves::pages::{Page, Pages, Unread};
pub use self::wal::{Log, LogRecord, SWAMPED};
pub use self::wal_space::Purpose;
