//! The change feed's messages to and from the wire.

use rightlink_tree::{GroupId, Records, Revision};

use super::response::{fences_from_proto, fences_to_proto};
use crate::{ChangePage, Changes, Epoch, Forgotten, Lineage, Removals, Scan, WireError, proto};

impl From<Changes> for proto::Changes {
    fn from(Changes { scan, since, steps, cluster }: Changes) -> proto::Changes {
        let Scan { from, to, max_rows, max_bytes, .. } = scan;
        let steps = steps.into_iter().map(|(from, since)| proto::changes::Step { from, since: since.0 });
        proto::Changes { from, to, max_rows, max_bytes, since: since.0, steps: steps.collect(), cluster }
    }
}

impl From<proto::Changes> for Changes {
    fn from(
        proto::Changes { from, to, max_rows, max_bytes, since, steps, cluster }: proto::Changes,
    ) -> Changes {
        Changes {
            scan: Scan { from, to, reverse: false, max_rows, max_bytes },
            since: Revision(since),
            cluster,
            steps: steps.into_iter().map(|step| (step.from, Revision(step.since))).collect(),
        }
    }
}

impl From<ChangePage> for proto::ChangePage {
    fn from(page: ChangePage) -> proto::ChangePage {
        proto::ChangePage {
            replaced: page.replaced.iter().map(fences_to_proto).collect(),
            records: page.records.into(),
            end: page.end,
            next_revision: page.next_revision.0,
            group: page.group.0,
            cluster: page.epoch.cluster,
            recovery: page.epoch.recovery,
            removals: page.removals.map(Into::into),
        }
    }
}

impl TryFrom<proto::ChangePage> for ChangePage {
    type Error = WireError;

    fn try_from(page: proto::ChangePage) -> Result<ChangePage, WireError> {
        Ok(ChangePage {
            replaced: page.replaced.into_iter().map(fences_from_proto).collect(),
            records: Records::try_from(page.records).map_err(WireError::malformed)?,
            end: page.end,
            next_revision: Revision(page.next_revision),
            group: GroupId(page.group),
            epoch: Epoch { cluster: page.cluster, recovery: page.recovery },
            removals: page.removals.map(Into::into),
        })
    }
}

impl From<Removals> for proto::Removals {
    fn from(removals: Removals) -> proto::Removals {
        proto::Removals {
            deleted: removals.deleted.iter().map(fences_to_proto).collect(),
            expired: removals.expired.iter().map(fences_to_proto).collect(),
            expired_before: removals.expired_before,
            given_up: removals.given_up.iter().map(fences_to_proto).collect(),
            replaces_only_deleted: removals.replaces_only_deleted,
            last_delete: removals.last_delete.0,
            forgotten: removals.forgotten.map(|Forgotten { changes, deletes, lineage }| proto::Forgotten {
                changes,
                deletes,
                lineage: lineage.0,
            }),
            index_switches: removals.index_switches,
        }
    }
}

impl From<proto::Removals> for Removals {
    fn from(removals: proto::Removals) -> Removals {
        Removals {
            deleted: removals.deleted.into_iter().map(fences_from_proto).collect(),
            expired: removals.expired.into_iter().map(fences_from_proto).collect(),
            expired_before: removals.expired_before,
            given_up: removals.given_up.into_iter().map(fences_from_proto).collect(),
            replaces_only_deleted: removals.replaces_only_deleted,
            last_delete: Revision(removals.last_delete),
            forgotten: removals.forgotten.map(|proto::Forgotten { changes, deletes, lineage }| Forgotten {
                changes,
                deletes,
                lineage: Lineage(lineage),
            }),
            index_switches: removals.index_switches,
        }
    }
}
