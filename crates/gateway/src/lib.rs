//! Serves gRPC and HTTP on the one port of a machine or a proxy.
//!
//! ```text
//!        web connections  ┌────────────────────┐                    native protocol
//! door ─────────────────► │ router: grpc, http │ ──► Rust client ─────────────────► any machine
//!                         └────────────────────┘
//! ```
//!
//! To the store the gateway is only another client, so it can break none of the store's promises. It has no
//! threads until its first connection comes: a machine that nobody calls in this way pays nothing for it.

mod browsers;
mod cluster;
mod connection;
mod front;
mod gateway;
mod grpc;
mod http;
mod lanes;
mod member;
mod refusal;
mod socket;
mod tab;
mod tables;
mod visitor;
mod worker;

pub use gateway::{Gateway, Options};
pub use grpc::proto;
