//! The pipelined async client of Rightlink.
//!
//! ```no_run
//! use rightlink_client::{Client, Error, Options, ScanKey, ScanRange};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! // The address that `rightlink init` printed.
//! let client = Client::connect(&["3f9c2e71b04ad856@10.0.0.1:7400,10.0.0.2:7400"], Options::default()).await?;
//!
//! let key: ScanKey = "17/2027-01-01T08:00:00Z/1Z9".parse()?;
//! match client.put(key.encode(), "belt 4").await {
//!     Ok(()) => println!("on two disks"),
//!     Err(Error::Unknown { .. }) => println!("may or may not be stored"),
//!     Err(error) => println!("not stored: {error}"),
//! }
//! println!("{:?}", client.get(key.encode()).await?);
//!
//! // The twenty latest records of depot 17.
//! let depot = ScanRange::between(ScanKey::parse_bound("17")?, ScanKey::parse_bound("18")?);
//! let mut pages = client.scan(depot.reversed().limit(20));
//! while let Some(rows) = pages.next_page().await? {
//!     for (key, value) in rows.iter() {
//!         println!("{}: {} bytes", ScanKey::show_key(key), value.len());
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! To pipeline, have many calls under way at once, from one task or from many: they share one connection
//! to each machine. Routing and retries are [`rightlink_core::client`], which the simulator runs too.
//! This crate only gives it sockets and a clock.

mod admin;
mod atomic;
mod binding;
mod bulk;
mod client;
mod cluster_address;
mod connection;
mod count;
mod driver;
mod error;
mod export;
mod feed;
mod feed_clock;
mod feed_cursors;
mod feed_steps;
mod heritage;
mod key_text;
#[doc(hidden)]
pub mod order;
mod parcels;
mod principal;
mod read_ahead;
mod receipt_log;
mod revisions;
mod scan;
mod scan_key;
mod selection;
mod snapshots;
mod tables;
#[cfg(test)]
mod tests;
#[doc(hidden)]
pub mod under_way;

pub use admin::{AdminConnection, CommandId, admin};
pub use atomic::AtomicOutcome;
pub use binding::{Binding, Host};
pub use bulk::Bulk;
pub use client::{Client, Location, MAX_TIMEOUT, Options};
pub use cluster_address::ClusterAddress;
pub use count::{Counter, Counts};
pub use error::Error;
pub use export::Export;
pub use feed::{Feed, Update};
pub use feed_steps::{Step, Steps};
#[doc(hidden)]
pub use heritage::Heritage;
pub use principal::Principal;
pub use receipt_log::ReceiptLog;
pub use revisions::{Entry, KeyAnswer};
pub use rightlink_access::Credentials;
pub use rightlink_core::admin::LoadedDepots;
pub use rightlink_core::client::feed::Until;
pub use rightlink_core::{ClusterId, Depots};
pub use rightlink_tree::{Fences, Rows};
pub use rightlink_wire::{
    Action as AtomicAction, Bucket, ChangePage, Condition, Difference, Explanation, FailureKind, Gap,
    Grouping, OpenSnapshot, Page, Reason, Revision, Route, Scan, Snapshot, SnapshotId, Step as AtomicStep,
    TableKind, Where, Whereabouts,
};
pub use scan::{Pages, ScanError, ScanRange};
pub use scan_key::{KeyError, ScanKey};
pub use selection::Selection;
pub use snapshots::Leases;
pub use tables::{MAX_TABLE_KEY_BYTES, Table, name_of_table, show_in_tables};
