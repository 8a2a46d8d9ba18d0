//! The types by which replicas tell histories and processes apart.

pub(crate) mod history;
pub(crate) mod incarnation;
