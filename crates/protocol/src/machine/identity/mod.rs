//! Joining, leaving, and recoveries.

mod electorate;
mod farewell;
pub(crate) mod leaving;
mod recovery;
pub(crate) mod rivals;
pub(crate) mod roll_call;
pub(crate) mod roster_sync;
