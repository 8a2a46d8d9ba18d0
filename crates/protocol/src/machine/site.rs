//! What a machine makes of a client's request when its cluster is not simply the primary.

use rightlink_wire::{AtSnapshot, FailureKind, Op, Outcome, Scope, Seen, SnapshotId};

use crate::ops::records::mandate::{given_way, not_primary};
use crate::roster::{Role, Roster};

/// Has a standby's reads made at its point. It returns the answer instead if the operation must go no further. Writes are for
/// [their groups](crate::ops::records::mandate) to judge.
#[inline]
pub fn admit(op: &mut Op, scope: &Scope, seen: &Seen, roster: &Roster) -> Option<Outcome> {
    let site = roster.site();
    if site.is_primary() && seen.generation <= site.generation() {
        return None;
    }
    admit_elsewhere(op, scope, seen, roster)
}

#[cold]
fn admit_elsewhere(op: &mut Op, scope: &Scope, seen: &Seen, roster: &Roster) -> Option<Outcome> {
    match roster.site().role {
        Role::Primary(_) => Some(not_primary("another site has taken over from this cluster")),
        Role::Standby(_) if seen.generation > 0 => Some(not_primary("this cluster is a standby")),
        Role::Paused { .. } | Role::Retired { .. } if seen.generation > 0 => Some(given_way()),
        _ if !op.is_read() || matches!(op, Op::Locate { .. }) => None,
        // A backup must still read all of it.
        Role::Paused { .. } | Role::Retired { .. } => (*scope != Scope::Tree).then(given_way),
        // A follower compares the present records with those of its target.
        Role::Standby(_) if *scope == Scope::Tree && matches!(op, Op::Scan(_)) => None,
        Role::Standby(_) if roster.reached().is_none() => Some(Outcome::failed(
            FailureKind::Unavailable,
            "this standby is being filled, and has no consistent point yet",
        )),
        Role::Standby(_) => {
            read_at_point(op);
            None
        }
    }
}

fn read_at_point(op: &mut Op) {
    match op {
        // Keys that have not changed up to now have not changed up to the point either.
        Op::Sweep(sweep) if sweep.watch.is_none() => read_at_point(&mut sweep.read),
        op if AtSnapshot::takes(op) => {
            let (snapshot, read) = (SnapshotId::STANDBYS_POINT, std::mem::replace(op, Op::Ping));
            *op = Op::AtSnapshot(Box::new(AtSnapshot { snapshot, op: read, wants_differences: false }));
        }
        _ => {}
    }
}
