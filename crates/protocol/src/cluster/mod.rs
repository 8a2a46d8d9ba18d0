//! What one machine knows of the others.

pub(crate) mod audit;
pub(crate) mod gossip;
pub(crate) mod health;
pub(crate) mod identity;
pub mod large_envelopes;
pub(crate) mod lateness;
pub(crate) mod leader_cache;
pub(crate) mod liveness_reports;
pub(crate) mod load;
pub(crate) mod outbox;
pub(crate) mod overlay;
pub(crate) mod peers;
