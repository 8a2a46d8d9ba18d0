//! The lowest layers of Rightlink's protocol, which machines, clients and operators' tools all need. Like the layers above them,
//! they have no sockets, files, clock, threads or ambient randomness. They hold neither Raft nor a replica's code.
//!
//! Each module imports only from its own row and the rows before it, which `tools/lint/layers` checks.
//!
//! | Layer | Holds |
//! |---|---|
//! | `base` | ids, time, the encoding and its formats, and other small shared types |
//! | [`roster`], [`admin`], [`audit`], [`storage`] | which machines form each group, operators' requests and their records, and the disk's contract |
//! | [`client`] | routing, retries and sessions |

pub mod admin;
pub mod audit;
pub mod base;
pub mod client;
pub mod roster;
pub mod storage;

pub use self::admin::traffic;
pub use self::base::clock::Uptime;
pub use self::base::condition::{Condition, Symptom};
pub use self::base::dated::TimeOfDay;
pub use self::base::depots::{Depots, id_depot};
pub use self::base::format::{Format, Unserved};
pub use self::base::ids::{ClientId, ClusterId, Index, MachineId, PartyId, Start, Term, proxy_id};
pub use self::base::limits::{Limits, MODEST_REQUESTS};
pub use self::base::moment::{Moment, Moments};
pub use self::base::overload::fair_queue::{FairQueue, Queued};
pub use self::base::overload::request_queue::RequestQueue;
pub use self::base::overload::value_budget::{VALUE_BUDGET_BYTES, large_value_bytes, largest_share};
pub use self::base::time::Time;
pub use self::base::{codec, compat, planted};
pub use self::roster::retention::{ClockReading, Retention};
