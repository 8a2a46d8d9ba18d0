//! Which keys a merge must compare by their revisions.

use rightlink_client::{Client, Error, FailureKind};
use rightlink_protocol::Format;
use rightlink_protocol::roster::Roster;
use rightlink_tree::{Fences, RangeSet};

use super::pages::ask_owner;
use crate::archive::Origin;
use crate::archive::removals::range_set;
use crate::commands::restore::Restore;
use crate::commands::restore::tables::Placement;
use crate::crew::Crew;
use crate::failure::Result;
use crate::output::note;

#[derive(Default)]
pub struct Plan {
    /// The keys that a recovery may have set back.
    pub at_risk: RangeSet,
    /// Those of them that the backup covers, in the pieces in which it is read.
    pub pieces: Vec<Fences>,
    /// Whether groups say what they know of those keys.
    pub asks_groups: bool,
    /// Whether the backup's revisions are of this cluster's history.
    pub is_comparable: bool,
}

impl Plan {
    /// The roster lists the ranges of only the last few recoveries, so the groups are asked too.
    ///
    /// A restore that is no merge has a plan only if revisions can be compared. Its records would otherwise count as clients' writes,
    /// and hide those of a later backup.
    pub fn make(
        Restore { keys, parts, crew, .. }: &Restore,
        placement: &Placement,
        origin: Origin,
        roster: &Roster,
        is_merge: bool,
    ) -> Result<Plan> {
        let is_comparable = is_own(origin, roster);
        if !is_merge && !is_comparable {
            return Ok(Plan::default());
        }
        let mut at_risk = listed_at_risk(roster);
        let survey = async |client: &Client, keys: &Fences| rebuilt_among(keys, client, crew).await;
        let rebuilt = match roster.format() >= Format::V10 && at_risk.iter().next().is_some() {
            true => crew.work(std::slice::from_ref(keys), survey)?.remove(0),
            false => None,
        };
        if !is_merge && rebuilt.is_none() {
            return Ok(Plan::default());
        }
        rebuilt.iter().flatten().for_each(|range| at_risk.insert(range));
        let within = |part: &Fences| {
            Vec::from_iter(at_risk.overlapping(part).filter_map(|range| range.intersect(part)))
        };
        Ok(Plan {
            pieces: parts
                .iter()
                .filter(|part| placement.keeps(&part.fences))
                .flat_map(|part| within(&part.fences))
                .collect(),
            at_risk,
            asks_groups: rebuilt.is_some(),
            is_comparable,
        })
    }
}

/// Whether the backup is of this cluster's history.
pub fn is_own(origin: Origin, roster: &Roster) -> bool {
    [Some(roster.cluster), roster.forked_from()].contains(&Some(origin.cluster))
}

/// Returns the ranges that the last few recoveries put at risk.
pub fn listed_at_risk(roster: &Roster) -> RangeSet {
    let listed = roster.ranges_at_risk().iter().chain(roster.recovery().map(|open| &open.at_risk));
    range_set(listed.flat_map(|ranges| &ranges.list))
}

/// Returns the ranges that recoveries have rebuilt, unless this caller may not ask.
async fn rebuilt_among(keys: &Fences, client: &Client, crew: &Crew<'_>) -> Result<Option<Vec<Fences>>> {
    let (mut rebuilt, mut rest) = (Vec::new(), Some(keys.clone()));
    while let Some(keys) = rest {
        let page = match ask_owner(&keys, false, client, crew).await {
            Ok((page, _)) => page,
            Err(Error::Invalid { .. } | Error::Refused { kind: Some(FailureKind::Denied), .. }) => {
                note(
                    "Warning: only an admin who reaches the machines directly can compare revisions. So a merge has every difference \
                     in doubt in a range that a recovery put at risk.",
                );
                return Ok(None);
            }
            Err(error) => return Err(Crew::failure(error)),
        };
        rest = keys.without(&page.keys).next();
        rebuilt.extend(page.rebuilt.map(|_| page.keys));
    }
    Ok(Some(rebuilt))
}
