//! The types by which replicas tell histories and processes apart.

pub mod history;
pub mod incarnation;
pub mod receipt;
