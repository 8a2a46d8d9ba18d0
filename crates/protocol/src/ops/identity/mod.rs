//! A group's part in a recovery from a lost majority.

pub(crate) mod mend;
pub(crate) mod preview;
pub mod recover;
pub mod unfinished_copy;
