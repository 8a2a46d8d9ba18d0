//! Races that need one particular message, or one particular sync, to come late.
//!
//! The simulator delays and loses whole envelopes at random, so it meets these once in hundreds of seeds, if at all.
//! Here three real machines are driven by hand, and each test holds back exactly the messages that its race needs.

mod absence;
mod assistant;
mod at_most_once;
mod callers;
mod collectors;
mod copies;
mod costly_requests;
mod deadlines;
mod disk;
mod extremes;
mod farewell;
mod fills;
mod forks;
mod founders;
mod hearsay;
mod incarnations;
mod index_pace;
mod late_commands;
mod late_loads;
mod late_snapshots;
mod layouts;
mod memory;
mod mending;
mod moves;
mod old_groups;
mod page_stacks;
mod phases;
mod reads;
mod recounts;
mod recovery;
mod removal_notes;
mod rounds;
mod set_aside;
mod slow_chores;
mod tables;
mod thrifty;
mod trail;
mod trio;
mod unshown_receipts;
mod upkeep;
mod votes;
mod writes;
