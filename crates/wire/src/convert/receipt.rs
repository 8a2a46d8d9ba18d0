//! Receipts to and from the wire.

use rightlink_tree::GroupId;

use crate::{Receipt, Seen, proto};

pub fn to_proto(Receipt { group, index, hash, recovery }: Receipt) -> proto::Receipt {
    proto::Receipt { group: group.0, index, hash, recovery: recovery.into() }
}

pub fn from_proto(proto::Receipt { group, index, hash, recovery }: proto::Receipt) -> Receipt {
    Receipt { group: GroupId(group), index, hash, recovery: recovery_from_proto(recovery) }
}

/// Keeps one receipt more than a machine takes, which is enough to refuse the request and bounds its memory until then.
pub fn seen_from_proto(recovery: u32, receipts: &[proto::Receipt]) -> Seen {
    let receipts = receipts.iter().take(Seen::MAX_RECEIPTS + 1).copied().map(from_proto);
    Seen::new(recovery_from_proto(recovery), receipts.collect())
}

fn recovery_from_proto(recovery: u32) -> u16 {
    recovery.try_into().unwrap_or(u16::MAX)
}
