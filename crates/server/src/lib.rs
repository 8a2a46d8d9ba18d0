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

mod cgroup;
mod error;
mod identity;
mod meter;
mod net;
mod overload;
mod proxy;
mod runtime;
mod server;
mod status_log;

pub use self::cgroup::largest_cache_mb;
pub use self::error::{ServerError, is_wrong_path};
pub use self::meter::Readings;
pub use self::net::clients::IoThreads;
pub use self::net::listener::{Charge, InProcess, Party, Share};
pub use self::net::naming::Naming;
pub use self::net::web::{Web, WebCaller};
pub use self::proxy::{ProxyMonitor, ProxyOptions, ProxyServer, ProxyStatus, UpstreamCounts};
pub use self::runtime::process::{LogFormat, run, run_proxy};
pub use self::server::{Options, Server, Stopper};
