//! One client's routing and retries. The async client, the load generator and the simulator all drive it.
//!
//! The driver calls [`Router::submit`] and the `handle_*` methods as things happen, then [`Router::poll`],
//! and carries out the [`Effect`]s in order. Every operation ends in exactly one [`Effect::Done`].
//!
//! | Module | Decides |
//! |---|---|
//! | `router` | nothing: it carries events to the others and their decisions out |
//! | `routes` | which group has a key, and who leads that group |
//! | `connections` | which machine to ask, which have gone silent, and which answer too late |
//! | `probing` | what becomes of the requests that wait for a silent machine |
//! | `detours` | how many requests are forwarded while a group's next leader is unknown |
//! | `demand` | which machines are worth a connection |
//! | `operation` | whether to try again, and whether a failure is *refused* or *unknown* |
//! | `backoff` | how soon it is fair to try again |
//! | `retry_queue` | whose retry the budget pays for next |
//! | `flow` | how many operations are in flight to each leader, which goes next, and which are refused unsent |
//! | `stuck` | how many operations for a range that is down may wait outside a proxy's bounds |
//! | `session` | the ids that make a retried write apply at most once |
//! | `receipts` | which receipts a request presents, and whether an answer may come from a group that has gone back |
//! | `agenda` | which operation to look at next, so that nothing scans them all |

mod agenda;
mod backoff;
mod completion;
mod connections;
mod demand;
mod detours;
pub mod feed;
mod flow;
mod numbered;
mod operation;
mod probing;
pub mod read_ahead;
mod receipts;
mod retry_queue;
mod router;
mod routes;
mod session;
mod stuck;
#[cfg(test)]
mod tests;

use rightlink_wire::{Address, Request};

pub use self::completion::{Cause, Completion, Error};
pub use self::connections::ConnectionId;
pub use self::flow::{Flow, Lane, Queues, Room, Turn};
pub use self::receipts::SharedReceipts;
pub use self::router::Router;
pub use self::stuck::{Stuck, value_bytes};
pub use crate::base::deadline::not_after;

/// What the driver must do. `T` is the driver's own tag for an operation.
#[derive(Debug)]
pub enum Effect<T> {
    /// Connect and exchange Hellos, then call [`Router::handle_connected`], or [`Router::handle_closed`] if
    /// that fails. The router gives up on a connection that takes too long, so the driver needs no timer.
    /// Call [`Router::handle_queued`] if the machine says meanwhile that the handshake must wait, and
    /// [`Router::handle_dial_step`] after each step, so that a dial over a long link is not given up.
    Connect(ConnectionId, Address),
    /// Only on a connection that was reported connected. If it has closed since, drop the request.
    Send(ConnectionId, Request),
    /// Drop the connection. Anything reported about it later is ignored.
    Close(ConnectionId),
    Done(T, Completion),
}
