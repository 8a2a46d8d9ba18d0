//! The words for machines that are alive but not fit to lead.

use rightlink_protocol::admin::MachineStatus;
use rightlink_protocol::{Condition, Symptom};

use super::repairs::span;
use crate::Census;

/// One problem for each machine whose disk has hung, fails reads or is full.
pub fn faulty_disks(census: &Census) -> impl Iterator<Item = String> {
    let faulty = census.up().filter(|status| status.condition == Condition::Faulty);
    faulty.filter_map(|status| {
        Some(format!(
            "The replicas on {} do not count as healthy, because {}. It leads nothing that another machine can.",
            census.address(status.machine),
            describe(status.probation?.0),
        ))
    })
}

/// One note for each other machine that is on probation. The cluster works around it, so that is not a problem.
pub fn probations(census: &Census) -> impl Iterator<Item = String> {
    census
        .up()
        .filter(|status| status.condition < Condition::Faulty)
        .filter_map(|status| note(census, status))
}

fn note(census: &Census, status: &MachineStatus) -> Option<String> {
    let ((symptom, remaining), address) = (status.probation?, census.address(status.machine));
    let (reason, remaining) = (describe(symptom), span(remaining));
    Some(if status.condition == Condition::Slow {
        format!(
            "{address} is much slower than its peers, and leads nothing that another machine can: {reason}."
        )
    } else {
        format!(
            "{address} is on probation, and may lead again in {remaining}. The last finding was that {reason}."
        )
    })
}

fn describe(symptom: Symptom) -> &'static str {
    match symptom {
        Symptom::Unresponsive => "its network is slow or its process pauses",
        Symptom::StarvedOfCpu => "it waits for a processor much of the time",
        Symptom::SlowDisk => "its disk is slow",
        Symptom::HungDisk => "its disk has hung",
        Symptom::FailingReads => "its disk fails most reads",
        Symptom::FullDisk => "its disk is full",
        Symptom::LosesPackets => "its network loses packets",
        Symptom::ThinLink => "its network link carries much less than the others'",
    }
}
