//! Cuts a failing register down to a few accesses that still prove the failure.
//!
//! Only what could not have been an excuse may go. Any read may. A put may, together with its reads. A
//! delete may only if no remaining miss could have seen it.

use crate::ViolationKind;
use crate::record::Status;
use crate::register::{self, Access, Effect};

pub(crate) fn shrink(mut accesses: Vec<Access>, kind: ViolationKind) -> Vec<Access> {
    accesses.sort_by_key(|access| access.interval.start);
    let accesses = drop_chunks(accesses, kind, |access| !is_delete(access));
    let (puts, misses) = (
        select(&accesses, |access| matches!(access.effect, Effect::Put(_)) && access.status == Status::Ok),
        select(&accesses, |access| access.effect == Effect::Missed),
    );
    let could_see = |miss: &Access, delete: &Access| {
        let hides = |put: &Access| precedes(delete, put) && precedes(put, miss);
        !precedes(miss, delete) && !puts.iter().any(hides)
    };
    drop_chunks(accesses, kind, |access| {
        is_delete(access) && !misses.iter().any(|miss| could_see(miss, access))
    })
}

/// Tries to drop ever smaller runs of accesses, from the end, since what follows a failure seldom matters.
fn drop_chunks(
    mut accesses: Vec<Access>,
    kind: ViolationKind,
    may_drop: impl Fn(&Access) -> bool,
) -> Vec<Access> {
    let mut size = accesses.len();
    loop {
        let mut end = accesses.len();
        while end > 0 {
            let start = end.saturating_sub(size);
            if accesses[start..end].iter().any(&may_drop) {
                let rest = without(&accesses, start..end, &may_drop);
                if register::check(&rest) == Err(kind) {
                    accesses = rest;
                }
            }
            end = start.min(accesses.len());
        }
        if size <= 1 {
            return accesses;
        }
        size = size.min(accesses.len()).div_ceil(2);
    }
}

fn without(
    accesses: &[Access],
    chunk: std::ops::Range<usize>,
    may_drop: impl Fn(&Access) -> bool,
) -> Vec<Access> {
    let dropped_puts = accesses[chunk.clone()].iter().filter(|access| may_drop(access));
    let mut gone: Vec<_> = dropped_puts
        .filter_map(|access| if let Effect::Put(value) = access.effect { Some(value) } else { None })
        .collect();
    gone.sort_unstable();
    let stays = |&(index, access): &(usize, &Access)| {
        let orphaned = matches!(access.effect, Effect::Found(value) if gone.binary_search(&value).is_ok());
        !(orphaned || chunk.contains(&index) && may_drop(access))
    };
    accesses.iter().enumerate().filter(stays).map(|(_, access)| *access).collect()
}

fn select(accesses: &[Access], wanted: impl Fn(&Access) -> bool) -> Vec<Access> {
    accesses.iter().copied().filter(wanted).collect()
}

fn is_delete(access: &Access) -> bool {
    access.effect == Effect::Delete && access.status != Status::Refused
}

fn precedes(first: &Access, second: &Access) -> bool {
    first.interval.end < second.interval.start
}
