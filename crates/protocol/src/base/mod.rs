//! Plain types that every layer uses.

pub(crate) mod clock;
pub mod codec;
pub mod compat;
pub(crate) mod condition;
pub(crate) mod coverage;
pub(crate) mod dated;
pub(crate) mod deadline;
pub(crate) mod depots;
pub(crate) mod extension;
pub(crate) mod format;
pub(crate) mod identity;
pub(crate) mod ids;
pub(crate) mod limits;
pub(crate) mod moment;
pub(crate) mod overload;
pub mod planted;
pub(crate) mod raft;
pub(crate) mod time;
