//! What a client and a machine say to each other.
//!
//! [`Hello`], [`Request`] and [`Response`] are the messages as the rest of the code sees them. On the wire
//! each is a [`frame`] that holds its counterpart from `proto/rightlink.proto`. Decoding slices the frame
//! instead of copying from it, so whoever keeps a key or a value for long should copy it out.

mod address;
mod attribution;
mod caller;
mod changes;
pub mod checksum;
mod conditional;
mod convert;
mod error;
mod fill;
pub mod frame;
mod hello;
mod parcels;
mod receipt;
mod request;
mod response;
mod summary;
mod validity;
mod version;

pub use address::{host_of, is_host, node_address, parse_address, shard_address, split_list, split_shard};
pub use attribution::{Attribution, Author};
pub use caller::{Caller, CallerNumber, ProxyChain, ProxyId, Via};
pub use changes::{ChangePage, Changes, Epoch, Removals};
pub use checksum::Framing;
pub use conditional::{Condition, Conditional};
pub use error::WireError;
pub use fill::Fill;
pub use frame::{MAX_CLIENT_FRAME, MAX_PEER_FRAME};
pub use hello::{Hello, NAMES_NO_CLUSTER, PeerHello};
pub use parcels::{ENTRIES_UNREAD, Gap, INDEX_START, PRESENT_SECONDS, Where, Whereabouts, scan_fields};
pub use receipt::{Receipt, Seen};
pub use request::{Address, Op, Request, Scan, SessionId, Stamp, Write, WriteId};
pub use response::{EXPIRED, Failure, FailureKind, Outcome, Page, Response, Route};
pub use rightlink_tree::Revision;
pub use summary::{
    Bucket, END_OF_SCAN_TIMES, Grouping, Summary, SummaryPage, Wanted, depot_and_time, end_of_times,
};
pub use validity::{LAPSED, Reading, Run, Validity};
pub use version::{FILE_FORMATS, FORMAT, Format, VERSIONS, Versions};

/// The types generated from the schema.
mod proto {
    include!(concat!(env!("OUT_DIR"), "/rightlink.v1.rs"));
}
