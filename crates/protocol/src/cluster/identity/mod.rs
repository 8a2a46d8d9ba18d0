//! Whether this process may speak for its machine.

pub(crate) mod alarms;
pub(crate) mod collectors;
pub(crate) mod elector;
pub(crate) mod majority_lease;
pub(crate) mod receipt_tags;
pub(crate) mod roster_check;
pub(crate) mod roster_lease;
pub(crate) mod rounds;
pub(crate) mod twins;
pub(crate) mod witness;
