//! The checker must pass what a correct store does and catch what a broken one does.

mod bank;
mod conditions;
mod feed;
mod generate;
mod porcupine;
mod recorded;
mod stories;
