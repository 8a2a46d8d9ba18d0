//! The nodes of the tree that one group holds.

pub(crate) mod leaf;
mod level;
pub(crate) mod node;
pub(crate) mod nodes;
pub(crate) mod past;
pub(crate) mod redo;
pub(crate) mod view;
