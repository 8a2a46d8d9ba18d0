//! Each model is verified as it is built, and refuted with each of its flaws.

mod archive;
mod feed;
mod handoff;
mod incarnation;
mod lazy;
mod proofs;
mod recovery;
mod rejoin;
