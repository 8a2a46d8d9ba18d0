//! Elections, leadership and membership.

pub(crate) mod election;
pub(crate) mod failure_reporter;
pub(crate) mod group_peers;
mod keeping_up;
pub(crate) mod leader_transfer;
pub(crate) mod membership;
pub(crate) mod stall;
pub(crate) mod thrifty;
