//! A group's part in a recovery from a lost majority.

mod preview;
pub mod recover;
