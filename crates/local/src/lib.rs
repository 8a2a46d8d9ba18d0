//! A cluster on one Linux box: a directory, and a detached `rightlink node` process for each machine.
//!
//! ```text
//! D/local.json    the settings
//! D/certs/        the authority and all certificates, if it is secure
//! D/node-I/       the data of node I, which listens on 127.0.0.1:(base port + I)
//! D/node-I.pid    its process
//! D/node-I.log    its output
//! ```
//!
//! All state is in the directory, so one program may start a node and another stop it. This crate only runs
//! processes. `rightlink local up` uses it and then founds the cluster.

mod certificates;
mod cluster;
mod error;
mod ports;
mod process;
mod proxy;
mod settings;

pub use cluster::{Host, LocalCluster};
pub use error::LocalError;
pub use ports::{PortLease, lease_ports};
pub use process::Signal;
pub use proxy::LocalProxy;
pub use settings::Settings;
