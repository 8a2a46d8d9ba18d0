//! The disk, on real files.

mod crashes;
mod damaged_log;
mod damaged_store;
mod decoders;
mod failures;
mod full;
mod healthy;
mod killed;
mod marks;
mod merges;
mod rig;
mod watermarks;
