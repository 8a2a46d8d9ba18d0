//! The audit trail: a set of entries of which every machine keeps a copy.
//!
//! It belongs to no group, since a vouch, a recovery and a fork are done while groups are down, and give some up for good.
//! Entries are only ever added, so copies merge in any order.
//!
//! | Module | Does |
//! |---|---|
//! | `gate` | holds a request back until its entry is on two disks |
//! | `trail` | keeps this machine's entries, within a bound |
//! | `fold` | chooses the entries that a full trail gives up, and sums them up |
//! | `spread` | brings every machine's entries to all the others |
//! | `catch_up` | fetches the trail after a start |
//! | `hand_over` | gives another node this machine's entries after an absence |

mod catch_up;
mod fold;
mod gate;
mod hand_over;
mod spread;
mod trail;

use rightlink_tree::GroupId;
use rightlink_wire::{Author, depot_from};
use xxhash_rust::xxh3::xxh3_64;

pub use self::gate::{Gate, Reach};
pub use self::spread::Spread;
pub use self::trail::AuditTrail;
use crate::audit::{Act, AuditEntry, EntryId, RequestKey};
use crate::env::{Env, Network};
use crate::persist::LogRecord;
use crate::persist::Purpose;
use crate::state::Erasure;
use crate::storage::LogSeq;
use crate::{MachineId, Start, TimeOfDay, codec};

fn new_entry(act: Act, author: Author, request: Option<RequestKey>, env: &mut Env) -> AuditEntry {
    let id = EntryId { tick: env.audit.next_tick(env.clock.read(env.now)), origin: env.start };
    AuditEntry { id, time: env.time_of_day, author, request, act }
}

/// Records a step of a range delete that a replica of `group` has applied. Every replica makes the same entry, so it is known
/// wherever the step's effect can be read, and outlives any of them.
pub fn note_erasure(Erasure { keys, revision, stamp }: Erasure, group: GroupId, env: &mut Env) {
    let origin = Start(xxh3_64(&codec::encode(&(group, revision))));
    let id = EntryId { tick: stamp.0 * EntryId::TICKS_PER_MS, origin };
    // The log names no caller. With the depot in its place, a flood in one depot folds no entries of another.
    let author = Author::new(&depot_from(&keys.low).to_string(), None).through("");
    let (time, act) = (TimeOfDay(revision.0 / 1000), Act::Erased(keys, revision));
    store(&AuditEntry { id, time, author, request: None, act }, env);
}

/// Adds an entry to the trail and to the log. Returns the batch by which it is on disk, or `None` if the log has no room.
fn store(entry: &AuditEntry, env: &mut Env) -> Option<LogSeq> {
    if !env.audit.contains(entry) {
        let purpose = if entry.act.is_remedy() { Purpose::Election } else { Purpose::Writes };
        if !env.storage.log.room.claim(codec::encoded_len(entry), purpose) {
            return None;
        }
        env.audit.logged_in = env.storage.log.append(&LogRecord::Audit(Box::new(entry.clone())));
        env.audit.insert(entry.clone());
    }
    Some(env.audit.logged_in)
}

/// Returns the machines to which this one gives its entries. They are its neighbours in the overlay, except that the
/// next machine in the roster stands in for one that is missing. So the live machines always form a ring.
fn partners(env: &Network) -> Vec<MachineId> {
    let machines = &env.roster.machines;
    let stand_in = |&neighbour: &MachineId| {
        let mut next = machines.range(neighbour..).chain(machines);
        next.find(|&(&id, entry)| id != env.me && !entry.missing).map(|(&id, _)| id)
    };
    let mut partners: Vec<_> = env.overlay.neighbours().iter().filter_map(stand_in).collect();
    partners.dedup();
    partners
}
