//! The disk, on real files.

mod crashes;
mod damaged_log;
mod damaged_store;
mod failures;
mod full;
mod healthy;
mod marks;
mod rig;
