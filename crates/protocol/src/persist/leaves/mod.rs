//! Leaves on their way between memory and the disk.

pub(crate) mod cache;
mod encoded;
mod excerpts;
pub(crate) mod filter;
mod hang;
mod large_reads;
pub(crate) mod pages;
mod parts;
mod read_window;
