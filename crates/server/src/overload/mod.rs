//! Measures of how busy a machine is.

pub(crate) mod busy;
pub(crate) mod saturation;
pub(crate) mod steal;
