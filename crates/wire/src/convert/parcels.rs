//! A parcel's scans to and from the wire.

use rightlink_tree::Rows;

use super::receipt;
use crate::{Gap, Whereabouts, WireError, proto};

impl From<Whereabouts> for proto::Whereabouts {
    fn from(Whereabouts { scans, cursor, gap, receipts }: Whereabouts) -> proto::Whereabouts {
        let gap = gap.map(|Gap { reason, complete_until, records_left, is_blocked }| {
            proto::whereabouts::Gap { reason, complete_until, records_left, is_blocked }
        });
        let receipts = receipts.into_iter().map(receipt::to_proto).collect();
        proto::Whereabouts { scans: scans.into(), cursor, gap, receipts }
    }
}

impl TryFrom<proto::Whereabouts> for Whereabouts {
    type Error = WireError;

    fn try_from(
        proto::Whereabouts { scans, cursor, gap, receipts }: proto::Whereabouts,
    ) -> Result<Whereabouts, WireError> {
        let gap = gap.map(|proto::whereabouts::Gap { reason, complete_until, records_left, is_blocked }| {
            Gap { reason, complete_until, records_left, is_blocked }
        });
        let receipts = receipts.into_iter().map(receipt::from_proto).collect();
        Ok(Whereabouts { scans: Rows::try_from(scans).map_err(WireError::malformed)?, cursor, gap, receipts })
    }
}
