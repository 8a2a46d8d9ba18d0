//! The words for each lasting [`Anomaly`].

use std::collections::BTreeSet;

use rightlink_tree::Level;

use super::{addresses, remains};
use crate::table_names::TableNames;
use crate::words::list;
use crate::{Anomaly, Census};

/// One line for each anomaly, but only one for all the buckets of the coverage, and one for a whole partition.
pub fn describe(census: &Census) -> Vec<String> {
    let anomalies = census.anomalies();
    // The keys of a stuck handoff or of an unfinished recovery are served by nobody, and each has a line of its own.
    let is_explained = census.roster.recovery().is_some()
        || anomalies.iter().any(
            |anomaly| matches!(anomaly, Anomaly::Handoff { handoff, .. } if handoff.to.level == Level::LEAF),
        );
    let mut lines: Vec<_> =
        anomalies.iter().filter_map(|anomaly| line(anomaly, is_explained, census)).collect();
    lines.dedup();
    lines.extend(partition(census));
    lines
}

fn partition(census: &Census) -> Option<String> {
    let (machines, groups): (BTreeSet<_>, BTreeSet<_>) = (census.anomalies().iter())
        .filter_map(|anomaly| match anomaly {
            Anomaly::Unreachable { machine, group } => Some((*machine, *group)),
            _ => None,
        })
        .unzip();
    (!machines.is_empty()).then(|| {
        format!(
            "Requests are refused by {}, which cannot reach groups that are serving, such as {}. Check the network \
             between the machines.",
            addresses(census, machines),
            list(groups)
        )
    })
}

fn line(anomaly: &Anomaly, is_coverage_explained: bool, census: &Census) -> Option<String> {
    let members = |group| addresses(census, census.roster.members_of(group).iter().copied());
    Some(match anomaly {
        Anomaly::Coverage { .. } if is_coverage_explained => return None,
        Anomaly::Coverage { .. } => {
            "The groups do not serve every key exactly once, so some keys are refused or have \
             two homes. Change nothing, and run `rightlink check`"
                .into()
        }
        Anomaly::Handoff { giver, handoff } => format!(
            "A handoff from group {giver} to group {} is not finishing, so {} {} may be refused. Check that {} can \
             reach {}, and look at their disks.",
            handoff.to.group,
            if handoff.to.level == Level::LEAF {
                "requests for"
            } else {
                "changes to the interior nodes over"
            },
            TableNames::from(census.roster.tables()).show(&handoff.to.fences),
            members(*giver),
            members(handoff.to.group),
        ),
        Anomaly::Stalled { group, .. } => format!(
            "Group {group} has a leader but commits nothing, so writes to it time out. Look at the disks of {}, and at \
             the network between them.",
            members(*group)
        ),
        Anomaly::Unreadable { group, keys } => format!(
            "Reads of {} fail, since their pages are damaged on every replica of group {group} that answers. Check the \
             disks of {}.",
            TableNames::from(census.roster.tables()).show(keys),
            members(*group)
        ),
        Anomaly::Unreachable { .. } => return None,
        // A disk that has hung for certain has a line of its own.
        Anomaly::SlowDisk { machine } if census.has_hung_disk(*machine) => return None,
        Anomaly::SlowDisk { machine } if remains::are_on(*machine, census) => format!(
            "The disk of {} is not keeping up, or has hung. Leave it running until what it keeps of lost groups has been \
             salvaged or saved, since that may be the last copy.",
            census.address(*machine)
        ),
        Anomaly::SlowDisk { machine } => format!(
            "The disk of {} is not keeping up, or has hung. If the load is not unusual, stop that machine.",
            census.address(*machine)
        ),
    })
}
