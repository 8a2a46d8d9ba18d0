//! What depends on a quorum of the machines: restarts, and changes of the electorate.

use rightlink_protocol::roster::{Quorum, Shortfall};

use super::addresses;
use crate::Census;

/// Returns how far the electors that answer are from this quorum.
fn shortfall(census: &Census, quorum: Quorum) -> Option<Shortfall> {
    let answers = |machine, id| census.status(machine).is_some_and(|status| status.ext.elector == Some(id));
    census.roster.electorate()?.shortfall(quorum, answers)
}

/// Reports the machines that have restarted and cannot pass their check, or that a restart would end like that.
pub(super) fn restarts(census: &Census) -> Option<String> {
    census.roster.electorate()?;
    let waiting = census.up().filter(|status| status.lacks_roster_proof).map(|status| status.machine);
    let waiting = Vec::from_iter(waiting.filter(|&machine| !super::upgrade::is_left_behind(census, machine)));
    let cause = shortfall(census, Quorum::Read).map(|shortfall| {
        format!(
            "A restart needs {} of the {} machines, each with its own watermark, and only {} can answer (missing: {}).",
            shortfall.needed,
            shortfall.electors,
            shortfall.found,
            shortfall.name_missing(&census.roster)
        )
    });
    if waiting.is_empty() {
        return Some(format!(
            "{} Until more are back, a node that restarts serves only in groups whose other members all run.",
            cause?
        ));
    }
    Some(format!(
        "Restarted, and waiting for a majority of the machines to confirm that no recovery was missed: {}. {}",
        addresses(census, waiting),
        cause.map_or("A majority is up, so check the network between them.".into(), |cause| cause
            + " Start more of them.")
    ))
}

/// Says what a change of the electorate is waiting for, if its electors cannot all answer. A drain ends only after that change.
pub fn held_up_electorate(census: &Census) -> Option<String> {
    let electorate = census.roster.electorate()?;
    let is_changing = electorate.is_joint() || electorate.laggards().next().is_some();
    let missing = shortfall(census, Quorum::Write).filter(|_| is_changing)?.name_missing(&census.roster);
    let remedy = match shortfall(census, Quorum::Read) {
        None => "Start or drain them, or no loss can be accepted and no revocation confirmed.",
        Some(_) => "Start them. If most are gone for good, only `rightlink fork` can do without them.",
    };
    Some(format!(
        "The list of machines is changing, and too few of them have stored that (waiting for: {missing}). {remedy}"
    ))
}
