//! The B-link tree as plain data. Nothing here knows of machines, logs or disks.
//!
//! Every node covers the keys between its [`Fences`]. A leaf holds [`Records`]; an interior node holds
//! [`Fact`]s about its children, in a [`FactMap`], which gives the same result in whatever order the facts
//! arrive. A machine's copy of a whole level is a [`RunMap`]. Keys are plain bytes.

mod cut;
mod fact;
mod fact_map;
mod fences;
mod header;
mod hints;
mod key;
mod key_map;
mod prefetch;
mod ranges;
mod records;
mod revision;
mod rows;
mod run_map;

pub use cut::{LeafLimits, interior_cuts, leaf_cuts};
pub use fact::{Fact, GroupId, Level, Link, Version};
pub use fact_map::FactMap;
pub use fences::{Fences, High, Point};
pub use header::Header;
pub use key::{Key, first_bytes, shared_len};
pub use key_map::{Finger, KeyMap};
pub use prefetch::{Location, VISITS, Visit, prefetch, prefetch_bytes, prefetch_visits};
pub use ranges::RangeSet;
pub use records::Records;
pub use revision::{LeafRevisions, Revision};
pub use rows::{Record, Rows, RowsBuilder};
pub use run_map::RunMap;

/// The longest key that the store takes.
pub const MAX_KEY_BYTES: usize = 1024;
/// The longest value that the store takes.
pub const MAX_VALUE_BYTES: usize = 64 * 1024;
