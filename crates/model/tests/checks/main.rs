//! Each model is verified as it is built, and refuted with each of its flaws.

mod handoff;
mod incarnation;
mod lazy;
mod recovery;
mod rejoin;
