//! Budgets and rate limits.

pub(crate) mod fair_queue;
pub(crate) mod request_queue;
pub mod retry_budget;
pub mod throttle;
pub mod value_budget;
pub(crate) mod weight;
