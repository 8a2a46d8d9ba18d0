//! Admission control in one group.

pub(crate) mod admission;
pub mod background;
pub(crate) mod note_room;
pub(crate) mod read_backlog;
mod session_reserve;
