//! Which keys a merge must compare by their revisions.

use std::time::UNIX_EPOCH;

use rightlink_client::{Client, Error, FailureKind};
use rightlink_protocol::admin::merge::Rebuilt;
use rightlink_protocol::roster::{Roster, Table};
use rightlink_protocol::{Format, TimeOfDay};
use rightlink_tree::{Fences, RangeSet};
use rightlink_wire::TableId;

use super::pages::ask_owner;
use super::source::Renumbered;
use crate::archive::Origin;
use crate::archive::removals::range_set;
use crate::commands::restore::tables::Placement;
use crate::commands::restore::{Args, Restore};
use crate::crew::Crew;
use crate::failure::Result;
use crate::output::note;

#[derive(Default)]
pub struct Plan {
    /// The keys that a recovery may have set back and that the backup speaks of, in the pieces in which it is read.
    pub pieces: Vec<Piece>,
    /// Whether groups say what they know of those keys.
    pub asks_groups: bool,
    /// Whether the backup's revisions are of this cluster's history.
    pub is_comparable: bool,
}

pub struct Piece {
    /// The cluster's keys.
    pub keys: Fences,
    /// The backup's keys for them. It has none for a table that it has dropped.
    pub saved: Option<Fences>,
    pub renumbered: Option<Renumbered>,
}

impl Plan {
    /// The roster lists the ranges of only the last few recoveries, so the groups are asked too.
    ///
    /// A restore that is no merge has a plan only if revisions can be compared. Its records would otherwise count as clients' writes,
    /// and hide those of a later backup.
    pub fn make(
        Restore { keys, parts, crew, view, .. }: &Restore,
        placement: &Placement,
        roster: &Roster,
        args: &Args,
    ) -> Result<Plan> {
        let is_comparable = placement.is_own;
        if !args.merge && !is_comparable {
            return Ok(Plan::default());
        }
        let placed =
            Vec::from_iter(parts.iter().filter_map(|it| Some((&it.fences, placement.place(&it.fences)?))));
        let mut at_risk = listed_at_risk(roster);
        let wanted = Vec::from_iter(range_set(placed.iter().map(|(_, keys)| keys).chain([keys])).iter());
        let survey = async |client: &Client, keys: &Fences| rebuilt_among(keys, client, crew).await;
        let rebuilt = match roster.format() >= Format::V10 && at_risk.iter().next().is_some() {
            true => crew.work(&wanted, survey)?.into_iter().collect::<Option<Vec<_>>>(),
            false => None,
        };
        if !args.merge && rebuilt.is_none() {
            return Ok(Plan::default());
        }
        let found = || rebuilt.iter().flatten().flatten();
        found().for_each(|(range, _)| at_risk.insert(range));
        // The merge of a drop leaves this mark, also among the keys of a table that has been lost.
        let unordered =
            range_set(found().filter(|(_, it)| it.cutoff.newest >= it.resumed_at).map(|it| &it.0));
        let within = |keys: &Fences| clip(&at_risk, keys);
        let ended = view.claim().and_then(|claim| claim.point.ended.duration_since(UNIX_EPOCH).ok());
        let ended = TimeOfDay(ended.map_or(u64::MAX, |ended| ended.as_micros() as u64));
        let mut pieces = Vec::new();
        for (saved, keys) in placed {
            if *saved == keys {
                let same = |keys: Fences| Piece { saved: Some(keys.clone()), keys, renumbered: None };
                pieces.extend(within(saved).into_iter().map(same));
            } else if let Some((from, to)) = placement.tables_of(saved).filter(|_| args.merge) {
                let renumbered = Some(renumbered((from, to), placement, roster, (ended, &unordered), args));
                // A table that only the backup still has may have lost writes wherever its own keys were at risk.
                let mut compared = range_set(&within(&keys));
                let as_saved = within(saved).into_iter().filter(|_| is_comparable);
                as_saved.for_each(|keys| compared.insert(&translate(&keys, from.id, to.id)));
                let moved = |keys| Piece { saved: Some(translate(&keys, to.id, from.id)), keys, renumbered };
                pieces.extend(compared.iter().map(moved));
            }
        }
        let dropped =
            if args.merge && !args.undelete { placement.dropped_in_backup() } else { RangeSet::default() };
        let dropped = range_set(&Vec::from_iter(within(keys).iter().flat_map(|keys| clip(&dropped, keys))));
        for Table { name, .. } in
            roster.tables().iter().filter(|it| !clip(&dropped, &it.id.keys()).is_empty())
        {
            note(format!(
                "The backup shows a drop of the table `{name}` that a recovery has undone, which counts as a delete of its records. \
                 `rightlink table drop {name}` removes the table itself."
            ));
        }
        let renumbered = Some(Renumbered { dropped_by: Some(ended), ..Renumbered::default() });
        pieces.extend(dropped.iter().map(|keys| Piece { keys, saved: None, renumbered }));
        let renumbered = Some(Renumbered { replaces_lost_one: true, ..Renumbered::default() });
        for table in placement.possible_copies_of_dropped().filter(|_| args.merge && !args.undelete) {
            let compared = table.id.keys().intersect(keys).into_iter().flat_map(|keys| within(&keys));
            pieces.extend(compared.map(|keys| Piece { keys, saved: None, renumbered }));
        }
        Ok(Plan { pieces, asks_groups: rebuilt.is_some(), is_comparable })
    }

    /// Returns the backup's keys that it compares.
    pub fn compared(&self) -> RangeSet {
        range_set(self.pieces.iter().filter_map(|piece| piece.saved.as_ref()))
    }
}

/// Relates the backup's table to the cluster's of the same name. The backup had `ended` by that time, and no revision orders
/// the `unordered` keys.
fn renumbered(
    (saved, own): (&Table, &Table),
    placement: &Placement,
    roster: &Roster,
    (ended, unordered): (TimeOfDay, &RangeSet),
    args: &Args,
) -> Renumbered {
    let is_copy = saved.identity(placement.cluster) == own.identity(roster.cluster);
    let undoes_drop = args.table.is_some() && !is_copy && placement.dropped_as(saved).next().is_some();
    let is_lost = placement.is_own && roster.tables().overlooks(saved.id);
    let may_be_dropped = is_lost && args.table.is_none() && !clip(unordered, &saved.id.keys()).is_empty();
    Renumbered {
        begins_empty: undoes_drop || (roster.tables().get(own.id).is_none() && !may_be_dropped),
        replaces_lost_one: is_lost && own.id.number() > saved.id.number(),
        dropped_by: placement.backup_has_dropped(own).then_some(ended),
    }
}

fn clip(ranges: &RangeSet, keys: &Fences) -> Vec<Fences> {
    ranges.overlapping(keys).filter_map(|range| range.intersect(keys)).collect()
}

/// Returns the keys of one table that its users know as they do these of another.
fn translate(keys: &Fences, from: TableId, to: TableId) -> Fences {
    to.in_tree(&from.own_part(keys).expect("they are of that table"))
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
async fn rebuilt_among(
    keys: &Fences,
    client: &Client,
    crew: &Crew<'_>,
) -> Result<Option<Vec<(Fences, Rebuilt)>>> {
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
        rebuilt.extend(page.rebuilt.map(|it| (page.keys, it)));
    }
    Ok(Some(rebuilt))
}
