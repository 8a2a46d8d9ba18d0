//! Admission control for a whole machine.

pub(crate) mod intake;
pub(crate) mod surplus;
