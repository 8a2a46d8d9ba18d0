//! What the roster remembers of recoveries and of removed groups.

pub mod ancestry;
pub(crate) mod electorate;
pub(crate) mod endings;
pub(crate) mod era;
pub(crate) mod findings;
pub mod loss;
pub(crate) mod origin;
pub(crate) mod receipt_key;
mod remains;
pub(super) mod salvages;
