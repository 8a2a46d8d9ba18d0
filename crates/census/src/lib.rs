//! The state of a whole cluster, as the commands and the console see it.
//!
//! A [`Fleet`] asks every machine, a [`Census`] puts their answers together, and [`diagnosis`] says what is
//! wrong.

mod census;
pub mod diagnosis;
pub mod fleet;
pub mod path;
pub mod words;

pub use census::{Census, Group, Presence, counters_by_name, is_sound, total};
pub use fleet::Fleet;
