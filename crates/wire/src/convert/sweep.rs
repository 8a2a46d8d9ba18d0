//! Sweeps to and from the wire.

use bytes::Bytes;
use prost::Message;
use rightlink_tree::{GroupId, Revision};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::op::{op_from_proto, op_to_proto, outcome_from_proto, outcome_to_proto};
use super::response::{fences_from_proto, fences_to_proto};
use crate::proto::request::Op as ProtoOp;
use crate::proto::response::Outcome as ProtoOutcome;
use crate::proto::sweep::Read;
use crate::proto::swept::{self, Answer, extent::Page};
use crate::{Activity, Epoch, GroupCounters, Groups, Outcome, Signed, Sweep, Swept, Watch, WireError, proto};

pub(super) fn to_proto(Sweep { group, read, watch }: Sweep) -> proto::Sweep {
    let read = match op_to_proto(read) {
        ProtoOp::Scan(scan) => Some(Read::Scan(scan)),
        ProtoOp::Summary(summary) => Some(Read::Summary(*summary)),
        ProtoOp::Changes(changes) => Some(Read::Changes(*changes)),
        ProtoOp::AtSnapshot(read) => Some(Read::AtSnapshot(*read)),
        _ => None,
    };
    let watch =
        watch.map(|Watch { aim, unless_at }| proto::sweep::Watch { aim: aim.map(Into::into), unless_at });
    proto::Sweep { group: group.map(|group| group.0), read, watch }
}

/// Returns `None` for a read that only a later release knows.
pub(super) fn from_proto(proto::Sweep { group, read, watch }: proto::Sweep) -> Option<Sweep> {
    let read = match read? {
        Read::Scan(scan) => ProtoOp::Scan(scan),
        Read::Summary(summary) => ProtoOp::Summary(Box::new(summary)),
        Read::Changes(changes) => ProtoOp::Changes(Box::new(changes)),
        Read::AtSnapshot(read) => ProtoOp::AtSnapshot(Box::new(read)),
    };
    let watch = watch.map(|watch| Watch { aim: watch.aim.map(Into::into), unless_at: watch.unless_at });
    Some(Sweep { group: group.map(GroupId), read: op_from_proto(read, None, false)?, watch })
}

impl From<GroupCounters> for proto::GroupCounters {
    fn from(GroupCounters { last_revision, lineage }: GroupCounters) -> proto::GroupCounters {
        proto::GroupCounters {
            last_revision: last_revision.value,
            revision_code: last_revision.code,
            lineage: lineage.value,
            lineage_code: lineage.code,
        }
    }
}

impl From<proto::GroupCounters> for GroupCounters {
    fn from(given: proto::GroupCounters) -> GroupCounters {
        GroupCounters {
            last_revision: Signed { value: given.last_revision, code: given.revision_code },
            lineage: Signed { value: given.lineage, code: given.lineage_code },
        }
    }
}

fn extent_to_proto((from, page): (Bytes, Outcome)) -> swept::Extent {
    let page = match outcome_to_proto(page) {
        ProtoOutcome::Page(page) => Some(Page::Rows(page)),
        ProtoOutcome::Summary(page) => Some(Page::Summary(*page)),
        ProtoOutcome::Changes(page) => Some(Page::Changes(*page)),
        _ => None,
    };
    swept::Extent { from, page }
}

fn extent_from_proto(swept::Extent { from, page }: swept::Extent) -> Result<(Bytes, Outcome), WireError> {
    let page = match page.ok_or_else(|| WireError::malformed("an extent's page is missing"))? {
        Page::Rows(page) => ProtoOutcome::Page(page),
        Page::Summary(page) => ProtoOutcome::Summary(Box::new(page)),
        Page::Changes(page) => ProtoOutcome::Changes(Box::new(page)),
    };
    Ok((from, outcome_from_proto(page)?))
}

impl From<Swept> for proto::Swept {
    fn from(swept: Swept) -> proto::Swept {
        let answer = match swept {
            Swept::Groups(Groups { groups, keys, coverage }) => Answer::Groups(swept::Groups {
                groups: groups.into_iter().map(|group| group.0).collect(),
                range: Some(fences_to_proto(&keys)),
                coverage,
            }),
            Swept::Pages { pages, next } => Answer::Pages(swept::Pages {
                extents: pages.into_iter().map(extent_to_proto).collect(),
                next,
            }),
            Swept::Activity(Activity { changed, coverage, next, counters, epoch, applied }) => {
                let changed = changed.iter().map(|(keys, newest)| swept::Changed {
                    range: Some(fences_to_proto(keys)),
                    newest: newest.0,
                });
                Answer::Activity(swept::Activity {
                    changed: changed.collect(),
                    coverage,
                    next,
                    counters: Some(counters.into()),
                    cluster: epoch.cluster,
                    recovery: epoch.recovery,
                    applied,
                })
            }
            Swept::Unchanged => return proto::Swept { answer: None },
        };
        proto::Swept { answer: Some(answer) }
    }
}

impl TryFrom<proto::Swept> for Swept {
    type Error = WireError;

    fn try_from(swept: proto::Swept) -> Result<Swept, WireError> {
        Ok(match swept.answer {
            Some(Answer::Groups(all)) => Swept::Groups(Groups {
                groups: all.groups.into_iter().map(GroupId).collect(),
                keys: fences_from_proto(all.range.unwrap_or_default()),
                coverage: all.coverage,
            }),
            Some(Answer::Pages(swept::Pages { extents, next })) => Swept::Pages {
                pages: extents.into_iter().map(extent_from_proto).collect::<Result<_, _>>()?,
                next,
            },
            Some(Answer::Activity(given)) => {
                let changed = given.changed.into_iter();
                Swept::Activity(Activity {
                    changed: changed
                        .map(|it| (fences_from_proto(it.range.unwrap_or_default()), Revision(it.newest)))
                        .collect(),
                    coverage: given.coverage,
                    next: given.next,
                    counters: given.counters.unwrap_or_default().into(),
                    epoch: Epoch { cluster: given.cluster, recovery: given.recovery },
                    applied: given.applied,
                })
            }
            None => Swept::Unchanged,
        })
    }
}

impl Serialize for Swept {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&proto::Swept::from(self.clone()).encode_to_vec())
    }
}

impl<'de> Deserialize<'de> for Swept {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Swept, D::Error> {
        let message = proto::Swept::decode(Bytes::deserialize(deserializer)?);
        message.map_err(serde::de::Error::custom)?.try_into().map_err(serde::de::Error::custom)
    }
}
