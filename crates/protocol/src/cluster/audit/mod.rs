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

mod fold;
mod gate;
mod spread;
mod trail;

use rightlink_tree::Fences;
use rightlink_wire::{Author, Op, Outcome, Write};

pub use self::gate::{Gate, Reach};
pub use self::spread::Spread;
pub use self::trail::AuditTrail;
use crate::audit::{Act, AuditEntry, EntryId, RequestKey};
use crate::env::Env;
use crate::message::query::Ask;
use crate::persist::LogRecord;
use crate::persist::Purpose;
use crate::storage::LogSeq;
use crate::{Format, MachineId, codec};

fn new_entry(act: Act, author: Author, request: Option<RequestKey>, env: &mut Env) -> AuditEntry {
    let id = EntryId { tick: env.audit.next_tick(env.clock.read(env.now)), origin: env.start };
    AuditEntry { id, time: env.time_of_day, author, request, act }
}

/// Records which keys a committed write has [erased](Act::Erased), if it is a step of a range delete.
#[inline]
pub fn note_effect(ask: &Ask, outcome: &Outcome, env: &mut Env) {
    if let Outcome::Cleared { cursor } = outcome
        && let Ask::Op(Op::Write { write: Write::Clear { from, to }, .. }) = ask
        && env.format() >= Format::V9
    {
        let keys = Fences::new(from, cursor.as_deref().or(to.as_deref()));
        store(&new_entry(Act::Erased(keys), Author::default(), None, env), env);
    }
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
fn partners(env: &Env) -> Vec<MachineId> {
    let machines = &env.roster.machines;
    let stand_in = |&neighbour: &MachineId| {
        let mut next = machines.range(neighbour..).chain(machines);
        next.find(|&(&id, entry)| id != env.me && !entry.missing).map(|(&id, _)| id)
    };
    let mut partners: Vec<_> = env.overlay.neighbours().iter().filter_map(stand_in).collect();
    partners.dedup();
    partners
}
