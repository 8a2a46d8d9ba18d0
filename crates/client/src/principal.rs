//! Calls that a program makes on somebody else's behalf.

use rightlink_tree::Fences;
use rightlink_wire::{CallerNumber, Via};

/// Whoever a call is really for. See [`Client::on_behalf_of`](crate::Client::on_behalf_of).
pub trait Principal: Send + Sync {
    /// Whether it may still have the call made. This is asked before every attempt.
    fn has_rights(&self) -> bool;

    /// Tells it from the program's other principals, so that a leader keeps room for the sessions of each.
    fn number(&self) -> Option<CallerNumber> {
        None
    }

    /// Returns the part of these keys of the tree that its errors may name.
    fn narrow(&self, keys: Fences) -> Option<Fences> {
        Some(keys)
    }

    /// Returns who it is to the snapshots that it opens, keeps or releases.
    fn requester(&self) -> rightlink_wire::Requester {
        Default::default()
    }

    /// Returns the way by which its writes have come, which matters if it is a proxy.
    fn via(&self) -> Via {
        Via::DIRECT
    }
}

impl std::fmt::Debug for dyn Principal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Principal")
    }
}
