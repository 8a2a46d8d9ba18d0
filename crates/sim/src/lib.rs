//! The real protocol and the real client, on a simulated network, disk and clock.
//!
//! [`world`] is a cluster that does as it is told, and checks its invariants while it runs. A script can
//! drive one by hand. [`seed`] drives one at random, with everything drawn from one number, and [`batch`]
//! runs many seeds and counts the dangerous moments that they reached. [`load`] measures what a world serves when
//! work takes time.

pub mod batch;
pub mod load;
pub mod seed;
mod violation;
pub mod world;

pub use rightlink_history::BANK;
pub use violation::{Broken, Violation, catch_panic};
