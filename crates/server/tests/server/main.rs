//! Whole servers, each on a thread of the test's process, reached through real sockets.

mod clients;
mod cluster;
mod harness;
mod other_clusters;
mod startup;
mod versions;
mod waiting;
