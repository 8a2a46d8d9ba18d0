//! Drives one [`Machine`](rightlink_protocol::Machine) with real sockets, threads, a clock and a disk.
//!
//! ```text
//!              ┌──────┐ clients ┌─────────────┐ requests ┌────────────────────┐ ◄──► other machines
//! listener ──► │ door │ ──────► │ I/O threads │ ◄──────► │ the driver's thread│
//!              └──────┘         └─────────────┘  replies │ (owns the Machine) │ ◄──► the disk's threads
//!                  └───────────── peers ───────────────► └────────────────────┘
//! ```
//!
//! Every thread is an event loop that sleeps when it has nothing to do. Threads pass each other whole
//! batches through a `mailbox`, and wake each other only from sleep. The I/O threads work only while the
//! machine is busy. At other times the driver's thread serves the clients itself, with the same code.
//!
//! Read `server` for how a machine starts, then `driver` for one turn of its loop. A `proxy` has the same listener
//! and I/O threads, with connections to the cluster in place of the machine and its disk.

mod address;
mod busy;
mod call;
mod chronicle;
mod clients;
mod default_watermark;
mod directory;
mod door;
mod draft;
mod driver;
mod error;
mod identity;
mod join;
mod last_cluster;
mod mailbox;
mod mark_lock;
mod member;
mod meter;
mod notice;
mod pacer;
mod peers;
mod process;
mod proxy;
mod queue_timer;
mod ration;
mod saturation;
mod sentry;
mod server;
mod stream;
mod waiting;
mod web;

pub use clients::IoThreads;
pub use door::{Charge, OVER_ALLOWANCE, Party, Share};
pub use error::{ServerError, is_wrong_path};
pub use meter::Readings;
pub use process::{LogFormat, run, run_proxy};
pub use proxy::{ProxyMonitor, ProxyOptions, ProxyServer, ProxyStatus, UpstreamCounts};
pub use server::{Options, Server, Stopper};
pub use web::{Web, WebCaller};
