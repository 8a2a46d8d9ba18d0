//! Changes to the shape of the tree.

pub mod handoff;
pub mod merge;
pub mod partitions;
pub mod post;
pub mod retire;
pub mod seal;
pub mod split;
