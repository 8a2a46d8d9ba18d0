//! The threads that drive a machine.

mod assistant;
pub(crate) mod driver;
pub(crate) mod mailbox;
pub(crate) mod member;
pub(crate) mod memory;
pub(crate) mod notice;
pub(crate) mod pacer;
pub(crate) mod process;
mod ration;
pub(crate) mod shards;
