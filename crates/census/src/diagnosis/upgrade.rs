//! Upgrades that have stopped halfway, and machines that they have left behind.

use rightlink_protocol::MachineId;

use super::addresses;
use crate::Census;

/// Returns the newest format with which any machine has sealed its directory.
fn sealed_format(census: &Census) -> u32 {
    census.formats.values().map(|formats| formats.writes).fold(census.roster.format().number(), u32::max)
}

/// Whether the machine runs a release that cannot read what the others write, so that they refuse its calls.
pub fn is_left_behind(census: &Census, machine: MachineId) -> bool {
    census.formats.get(&machine).is_some_and(|formats| formats.reads.newest < sealed_format(census))
}

pub fn earlier_releases(census: &Census) -> Option<String> {
    let behind = census.machines.keys().copied().filter(|&machine| is_left_behind(census, machine));
    let names = Some(addresses(census, behind)).filter(|names| !names.is_empty())?;
    Some(format!(
        "An earlier release runs on {names}. It cannot read format {}, so the other machines refuse it. Restart it with \
         this release.",
        sealed_format(census)
    ))
}

pub fn unfinished(census: &Census) -> Option<String> {
    let (sealed, active) = (sealed_format(census), census.roster.format());
    (sealed > active.number()).then(|| {
        format!(
            "An upgrade has not been finished: directories are sealed with format {sealed}, which earlier releases cannot \
             open, and the cluster is still in format {active}. Unless it is still running, run `rightlink upgrade finalize` again."
        )
    })
}
