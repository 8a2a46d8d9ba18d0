//! Holding a request to the table that it is for. That is done before it is routed, so a range never leads to another table's groups.

use rightlink_tree::{Fences, Revision};
use rightlink_wire::{
    ChangePage, Changes, Epoch, FailureKind, Keys, Op, Outcome, Page, RESERVED_START, Removals, Scope,
    TABLES_START, TableId, Write, is_reserved,
};

use crate::roster::Roster;
use crate::{Format, planted};

/// Ends the operation's range with its table. It returns the answer instead if the operation must go no further.
#[inline]
pub fn confine(op: &mut Op, scope: &Scope, roster: &Roster) -> Option<Outcome> {
    let keys = op.declaration().keys;
    match scope {
        // The name may have been another table's at the snapshot.
        Scope::Table(_) if op.is_feed_at_snapshot() => Some(Outcome::failed(
            FailureKind::Invalid,
            "a feed reads the present, and cannot be made at a snapshot",
        )),
        Scope::Default if keys.end_by(RESERVED_START) || roster.format() < Format::V10 => None,
        Scope::Default => confine_to_default(op, roster),
        Scope::Table(name) => confine_to_table(op, name, roster).err(),
        // Its follower would go on with the tables and the revoked names that it last read.
        Scope::TreeOfOldTool
            if (op.changes().is_some() || matches!(op, Op::Sweep(_))) && roster.format() >= Format::V11 =>
        {
            Some(Outcome::failed(
                FailureKind::Invalid,
                "this backup is made by an earlier release, or through a proxy of one, which must be upgraded. Then run the same command again",
            ))
        }
        Scope::Tree | Scope::TreeOfOldTool => {
            // Only a walk in ascending order is led over the parcel index.
            let is_refused = matches!(keys, Keys::Range { from, reverse, .. } if (reverse || op.deletes_range()) && from[..] < *TABLES_START)
                && !keys.end_by(RESERVED_START)
                && roster.format() >= Format::V10;
            is_refused.then(|| Outcome::failed(FailureKind::Invalid, "the range must lie in one table"))
        }
    }
}

fn confine_to_table(op: &mut Op, name: &str, roster: &Roster) -> Result<(), Outcome> {
    let Some(first) = op.declaration().keys.first() else { return Ok(()) };
    let astray =
        || Outcome::failed(FailureKind::Invalid, "the keys are not of the table that the request names");
    let id = TableId::of(first).ok_or_else(astray)?;
    let (table, end) = (super::listed(id, roster.tables())?, id.end());
    if planted!(OpenRangeEntersNextTable) {
        return Ok(());
    }
    op.end_by(&end);
    if table.name == name && op.declaration().keys.end_by(&end) { Ok(()) } else { Err(astray()) }
}

fn confine_to_default(op: &mut Op, roster: &Roster) -> Option<Outcome> {
    let begins_beyond = is_reserved(op.declaration().keys.first()?);
    Some(match op {
        // A snapshot reads nothing by itself, and one of all keys serves for every table.
        Op::Locate { .. } | Op::Snapshots(_) => return None,
        Op::AtSnapshot(read) => return confine_to_default(&mut read.op, roster),
        Op::Sweep(_) if begins_beyond => reserved(),
        // Its leader ends the page, so that the reader asks for the rest, and drops what it had there before format 10.
        Op::Changes(_) if !begins_beyond => return None,
        Op::Changes(request) => Outcome::Changes(Box::new(nothing_beyond(request, roster))),
        Op::Write { write: Write::Fill(_), .. } => Outcome::Kept,
        _ if planted!(OpenRangeEntersIndex) => return None,
        _ if !begins_beyond => {
            op.end_by(RESERVED_START);
            return (!op.declaration().keys.end_by(RESERVED_START)).then(reserved);
        }
        Op::Get { .. } | Op::Lookup { .. } => Outcome::Value(None),
        Op::Scan(_) => Outcome::Page(Page::default()),
        Op::Summary(_) => Outcome::Summary(Box::default()),
        Op::Write { write: Write::Clear { .. }, .. } => Outcome::Cleared { cursor: None },
        _ => reserved(),
    })
}

/// Returns the page for keys beyond the default table. Its revision marks a reader that has emptied them.
///
/// Once a table has been made, it does not vouch that nothing else was there. A backup that knows no tables, or whose proxy does not,
/// then stores no further point. Other readers need no such word.
fn nothing_beyond(request: &Changes, roster: &Roster) -> ChangePage {
    let mut places = request.steps.iter().map(|&(_, since)| since).chain([request.since]);
    let has_seen = places.any(|since| since > Revision::OF_FORMAT_7);
    ChangePage {
        replaced: Vec::from_iter(
            has_seen.then(|| Fences::new(&request.scan.from, request.scan.to.as_deref())),
        ),
        records: Default::default(),
        end: None,
        next_revision: Revision::OF_FORMAT_7,
        group: roster.home(),
        epoch: Epoch { cluster: roster.cluster.0, recovery: u16::from(roster.recoveries()).into() },
        removals: (roster.tables().last_number() == 0).then(|| Removals {
            replaces_only_deleted: true,
            forgotten: Some(Default::default()),
            ..Removals::default()
        }),
    }
}

/// Returns the refusal of a key that users of the default table cannot have.
pub fn reserved() -> Outcome {
    let reason = "keys that begin with eight bytes of 0xff are reserved for tables and the parcel index";
    Outcome::failed(FailureKind::Invalid, reason)
}
