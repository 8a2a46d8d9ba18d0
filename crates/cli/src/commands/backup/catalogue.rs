//! Finding the roster that goes with some records. A backup takes its tables and its revoked names from that.

use rightlink_census::Fleet;
use rightlink_census::fleet::CurrentRoster;
use rightlink_protocol::Format;
use rightlink_protocol::roster::Roster;
use rightlink_tree::Revision;
use rightlink_wire::{ChangePage, TableId};

use crate::failure::{Exit, Failure, Result};

/// Returns the number of the newest table of which the page has a record, or 0.
pub fn last_table_in(page: &ChangePage) -> u32 {
    page.entries().filter_map(|(key, ..)| TableId::of(key)).map(TableId::number).max().unwrap_or(0)
}

/// Fails if the page is what a reader of the default table gets for all other keys.
pub fn require_all_tables(page: &ChangePage) -> Result {
    if page.next_revision == Revision::OF_FORMAT_7 && page.end.is_none() {
        let problem = "a proxy of an earlier release keeps the tables from the backup. Upgrade it, or name the machines in --cluster.";
        return Err(Exit::Negative.because(problem));
    }
    Ok(())
}

/// Returns the roster as it is now. It fails unless that has heard of the `last_table` whose records have been read.
pub async fn current(fleet: &Fleet, known: &Roster, last_table: u32) -> Result<CurrentRoster> {
    let current = fleet.current_roster(known).await.map_err(|error| unread(Failure::from(error).reason()))?;
    if current.roster.format() >= Format::V10 && current.roster.tables().last_number() < last_table {
        return Err(unread("no machine that answers has heard of a new table."));
    }
    Ok(current)
}

/// Returns the failure of a command that has only a roster which [is in doubt](CurrentRoster::is_in_doubt).
pub fn unconfirmed() -> Failure {
    unread("the roster's group does not confirm them.")
}

fn unread(cause: &str) -> Failure {
    Exit::Refused.because(format!("the tables and the revoked names cannot be read: {cause}"))
}

/// Whether no table was made or dropped between an `earlier` roster and a `later` one.
pub fn is_unchanged(earlier: &Roster, later: &Roster) -> bool {
    let ids = |roster: &Roster| Vec::from_iter(roster.tables().iter().map(|table| table.id));
    (earlier.tables().last_number(), ids(earlier)) == (later.tables().last_number(), ids(later))
}
