//! Budgets and rate limits.

pub(crate) mod retry_budget;
pub(crate) mod throttle;
pub(crate) mod value_budget;
