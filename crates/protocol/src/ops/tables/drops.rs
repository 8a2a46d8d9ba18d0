//! Logging which tables have been dropped, so that no later leader serves one, however old its roster is.
//!
//! The roster keeps a dropped table's name taken until every group has reported that.

use std::time::Duration;

use rightlink_wire::{Op, TableId};

use crate::env::Env;
use crate::message::query::{Ask, Query};
use crate::ops::{Applied, Command, Probe, Proposals};
use crate::roster::{Change, DroppedTables, Roster, is_roster_group};
use crate::state::{GroupMeta, GroupState};
use crate::{Format, Time};

const REPORT_EVERY: Duration = Duration::from_millis(250);

/// A later edition may have dropped fewer, if a recovery has lost the one that made a drop.
pub fn apply(dropped: DroppedTables, ledger: &mut GroupMeta) -> Applied {
    if dropped.edition > ledger.ext.dropped_tables.edition {
        ledger.ext.dropped_tables = dropped;
    }
    Applied::Nothing
}

/// Whether the query is for a table that the log has dropped. A range that names no table passes, since a backup walks over what is left.
#[inline]
pub fn forbid(query: &Query, ledger: &GroupMeta) -> bool {
    let key = match &query.ask {
        Ask::Op(Op::Write { write, .. }) => Some(&write.key()[..]),
        Ask::Op(Op::Get { key } | Op::Lookup { key }) => Some(&key[..]),
        Ask::Op(op) if query.seen.needs_table => op.declaration().keys.first(),
        _ => None,
    };
    key.and_then(TableId::of).is_some_and(|id| ledger.ext.dropped_tables.contains(id))
}

/// Returns the roster's dropped tables, if the group has yet to log some of them.
pub fn unlogged(roster: &Roster, ledger: &GroupMeta) -> Option<DroppedTables> {
    let (dropped, logged) = (roster.dropped_tables(), &ledger.ext.dropped_tables);
    let is_news = dropped.edition > logged.edition && dropped.numbers != logged.numbers;
    (is_news && ledger.format() >= Format::V11).then_some(dropped)
}

/// The leader's half.
#[derive(Default)]
pub struct DropLog {
    /// The last edition of the roster that has been compared with the log.
    compared: u64,
    proposed: Option<Probe>,
    report_at: Time,
}

impl DropLog {
    pub fn tick(&mut self, state: &GroupState, proposals: &mut Proposals, env: &mut Env) {
        let (group, ledger) = (state.group(), &state.ledger);
        if ledger.format() < Format::V11
            || is_roster_group(group)
            || self.proposed.is_some_and(|probe| !proposals.has_applied(probe))
        {
            return;
        }
        let (roster, logged) = (env.roster.clone(), &ledger.ext.dropped_tables);
        if std::mem::replace(&mut self.compared, roster.edition) < roster.edition
            && let Some(dropped) = unlogged(&roster, ledger)
        {
            proposals.push(&Command::NoteDropped(dropped));
            (self.proposed, self.report_at) = (Some(proposals.probe()), env.now);
            return env.hasten_background_work();
        }
        if env.now >= self.report_at {
            for (id, pending) in roster.pending_drops() {
                if pending.awaited.contains(&group) && logged.contains(id) {
                    self.report_at = env.now + REPORT_EVERY;
                    env.petition(Change::DropLogged(group, id));
                }
            }
        }
    }
}
