//! What depends on a quorum of the machines: restarts, and changes of the electorate.

use rightlink_protocol::MachineId;
use rightlink_protocol::roster::{Quorum, Shortfall, Standing};

use super::addresses;
use crate::Census;

/// Returns how far the electors that answer are from this quorum.
fn shortfall(census: &Census, quorum: Quorum) -> Option<Shortfall> {
    census.roster.shortfall(quorum, |machine, id| {
        census.status(machine).map_or(Standing::Absent, |status| status.standing_as(id))
    })
}

/// Returns the machines that have rebooted, if only an operator's word for them can make a quorum of the electors that answer.
pub(super) fn awaiting_word(census: &Census) -> Vec<MachineId> {
    let lacks_word = shortfall(census, Quorum::Read).is_some_and(|shortfall| shortfall.has_majority());
    let suspects = census.up().filter(|status| status.awaits_word_as_elector());
    suspects.filter(|_| lacks_word).map(|status| status.machine).collect()
}

/// Reports the machines that have restarted and cannot pass their check, or that a restart would end like that.
pub(super) fn restarts(census: &Census) -> Option<String> {
    let waiting = census.up().filter(|status| status.lacks_roster_proof).map(|status| status.machine);
    let waiting = Vec::from_iter(waiting.filter(|&machine| !super::upgrade::is_left_behind(census, machine)));
    let cause = shortfall(census, Quorum::Read).map(|shortfall| {
        format!(
            "A restart needs {} of the {} machines, each with its own watermark, {}and only {} can answer (missing: {}).",
            shortfall.needed,
            shortfall.electors,
            if shortfall.has_majority() { "since some have rebooted, " } else { "" },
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
        Some(shortfall) if shortfall.has_majority() => {
            "Start them, or run the `vouch` that `rightlink status` prints."
        }
        Some(_) => "Start them. If most are gone for good, only `rightlink fork` can do without them.",
    };
    Some(format!(
        "The list of machines is changing, and too few of them have stored that (waiting for: {missing}). {remedy}"
    ))
}
