//! What a client and a machine say to each other.
//!
//! [`Hello`], [`Request`] and [`Response`] are the messages as the rest of the code sees them. On the wire
//! each is a [`frame`] that holds its counterpart from `proto/rightlink.proto`. Decoding slices the frame
//! instead of copying from it, so whoever keeps a key or a value for long should copy it out.

mod address;
mod attribution;
mod caller;
pub mod checksum;
mod convert;
mod error;
pub mod frame;
mod hello;
mod layout;
mod op;
mod reason;
mod receipt;
mod request;
mod response;
mod validity;
mod version;
pub mod words;

pub use address::{host_of, is_host, node_address, parse_address, shard_address, split_list, split_shard};
pub use attribution::{Attribution, Author};
pub use caller::{Caller, CallerNumber, Nonce, ProxyChain, ProxyId, Via};
pub use checksum::Framing;
pub use error::WireError;
pub use frame::{MAX_CLIENT_FRAME, MAX_PEER_FRAME};
pub use hello::{Hello, PeerHello};
pub use layout::*;
pub use op::*;
pub use reason::{Explanation, Reason};
pub use receipt::{Receipt, Seen};
pub use request::{Address, Request, SessionId, WriteId};
pub use response::{Failure, FailureKind, Response, Route};
pub use rightlink_tree::Revision;
pub use validity::{Reading, Run, Stamp, Validity};
pub use version::{FILE_FORMATS, FORMAT, Format, VERSIONS, Versions};

/// The types generated from the schema.
mod proto {
    include!(concat!(env!("OUT_DIR"), "/rightlink.v1.rs"));
}
