//! Whether a replica may take part after a restart.

mod clearance;
mod expendable;
pub(crate) mod foreign_receipts;
pub(crate) mod fork;
pub(crate) mod halt;
pub(crate) mod incarnation;
pub(crate) mod lag;
pub(crate) mod lineage;
mod proven_half;
pub(crate) mod receipts;
pub(crate) mod rejoin;
pub(super) mod set_aside;
pub(crate) mod stash;
pub(crate) mod trust;
mod uncommitted;
pub(crate) mod witnesses;
