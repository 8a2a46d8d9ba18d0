//! Admission control in one group.

pub(crate) mod admission;
pub(crate) mod read_backlog;
mod session_reserve;
