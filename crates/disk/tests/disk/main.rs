//! The disk, on real files and on a file system in memory.

mod copies;
mod crashes;
mod damaged_log;
mod damaged_store;
mod decoders;
mod digests;
mod excerpts;
mod failures;
mod formats;
mod full;
mod healthy;
mod killed;
mod long_log;
mod marks;
mod merges;
mod names;
mod recovery;
mod reserves;
mod rig;
mod seeded;
mod segments;
mod watermarks;
mod wipes;
