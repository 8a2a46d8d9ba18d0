//! The tests that drive simulated clusters. They are one program, so that they are linked once and share the cores.

mod audit;
mod balance;
mod bounds;
mod copies;
mod crowding;
mod cut_off_witness;
mod damage;
mod dead_ranges;
mod disaster;
mod dispersal;
mod doubts;
mod faulty_disks;
mod full_disks;
mod full_logs;
mod full_successor;
mod gathering;
mod goodput;
mod holds;
mod host_failure;
mod hung_witness;
mod late_writes;
mod lost_electors;
mod merges;
mod moving_ranges;
mod no_operator;
mod offload;
mod old_copies;
mod old_rosters;
mod overload;
mod packets;
mod parcel_index;
mod proxies;
mod read_errors;
mod receipts;
mod recovery_quorums;
mod recovery_reports;
mod removal;
mod repair_and_memory;
mod restarts;
mod retention;
mod revisions;
mod roster_proof;
mod salvage;
mod seeds;
mod segments;
mod sessions;
mod settling;
mod shards;
mod silence;
mod slow_handoffs;
mod slow_machines;
mod small_zones;
#[cfg(debug_assertions)]
mod sole_voters;
mod status;
mod surges;
mod sweep;
mod unborn_groups;
mod undated_keys;
mod unsalvaged;
mod upgrade;
mod whole_index;
mod windows;

/// The same allocator as in `rightlink-sim`, for the same reason.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
