//! The built program, driven from outside: real processes, sockets and disks.
//!
//! Tests wait for conditions, with deadlines that only a hang can miss. Each has a cluster of its own, which
//! is removed when the test ends, however it ends.

mod access;
mod back_pressure;
mod backup;
mod backup_claims;
mod backup_files;
mod backup_links;
mod backup_losses;
mod backup_overlaps;
mod backup_s3;
mod bad_input;
mod balance;
mod browsers;
mod changes;
mod check_gaps;
mod commands;
mod conditions;
mod counts;
mod damaged_files;
mod dead_neighbours;
mod demo;
mod drain;
mod early_commands;
mod expiry;
mod failed_disk;
mod failures;
mod fork;
mod forwarded_port;
mod growth;
mod interrupted_readers;
mod keys;
mod late_commands;
mod late_writes;
mod monitoring;
mod naming;
mod older_copy;
mod other_clusters;
mod parcels;
mod proxies;
mod reboots;
mod receipts;
mod recovery;
mod repair;
mod settings;
mod shards;
mod slow_links;
mod split_storm;
mod support;
mod surprises;
mod system_calls;
mod twins;
mod upgrade;
mod users_text;
mod versions;
