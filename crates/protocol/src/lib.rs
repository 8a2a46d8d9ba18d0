//! Every protocol of Rightlink, as state machines with no sockets, files, clock, threads or ambient
//! randomness. The server and the simulator drive this same code.

pub mod admin;
pub mod client;
pub mod codec;
mod ids;
mod machine;
pub mod roster;
pub mod storage;
mod time;

pub use ids::{ClientId, ClusterId, Index, MachineId, Start, Term};
pub use machine::{Config, Effect, Envelope, Machine};
pub use time::Time;
