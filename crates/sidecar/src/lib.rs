//! `rightlink sidecar`, the child process in which the Go and the Java library run the Rust client.
//!
//! A library only encodes calls and decodes answers. Routes, retries, write ids, receipts and TLS are all here, so every language
//! has the same. See journal/go-and-java.md for why it is a process.
//!
//! Each message is a [frame](frame) that begins with the id of its call, which the library chooses and never uses again.
//!
//! ```text
//! the first request  id, "open", VERSION, address, timeout in µs, TLS directory?, whether it replaces a sidecar that died
//! a request          id, name, deadline in µs since 1970, table, snapshot?, then the arguments in calls.rs
//! the next page      id, "next"
//! giving a call up   id, "cancel"
//! a sign of life     id, "ping"
//!
//! an answer          id, 0, then the results in calls.rs
//! a page             id, 1, then its contents. Another page or an answer follows once the library has said "next"
//! an error           id, 2, its class, its message, the key whose condition failed?
//! ```
//!
//! Answers come in any order. The sidecar ends when its input does.

mod calls;
mod frame;
mod pages;
mod session;
#[cfg(test)]
mod tests;

pub use session::serve;

/// Raise it with any change that would make a library and a sidecar misread each other.
const VERSION: u64 = 1;
