//! Plain types that every layer uses.

pub mod clock;
pub mod codec;
pub mod compat;
pub mod condition;
pub mod coverage;
pub mod dated;
pub mod deadline;
pub mod depots;
pub mod extension;
pub mod format;
pub mod gaps;
pub mod identity;
pub mod ids;
pub mod limits;
pub mod moment;
pub mod overload;
pub mod places;
pub mod planted;
pub mod raft;
pub mod time;
