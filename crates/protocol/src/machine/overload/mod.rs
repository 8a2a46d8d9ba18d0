//! Admission control for a whole machine.

pub(crate) mod intake;
