//! The state of a whole cluster, as the commands and the console see it.
//!
//! A [`Fleet`] asks every machine, a [`Census`] puts their answers together, and [`diagnosis`] says what is
//! wrong.

mod anomaly;
pub mod audit;
mod census;
pub mod diagnosis;
pub mod fleet;
mod forecast;
mod group;
mod holds;
mod index;
mod indirect;
mod lag;
mod nodes;
pub mod path;
pub mod ranges;
pub mod table_names;
mod unnamed;
pub mod words;

pub use anomaly::Anomaly;
pub use census::{Census, Presence, counters_by_name, total};
pub use fleet::Fleet;
pub use forecast::Forecast;
pub use group::{Group, is_sound};
pub use index::IndexState;
pub use indirect::IndirectView;
pub use lag::Lag;
pub use nodes::{merge, sum_counters};
pub use unnamed::unnamed_callers;
