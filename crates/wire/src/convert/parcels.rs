//! A parcel's scans to and from the wire.

use std::time::Duration;

use rightlink_tree::Rows;

use super::receipt;
use crate::{Gap, Where, Whereabouts, WireError, proto};

impl From<Where> for proto::FindParcel {
    fn from(
        Where { parcel, cursor, max_bytes, max_staleness, proof, known_terms }: Where,
    ) -> proto::FindParcel {
        let max_staleness_ms = max_staleness.as_millis().try_into().unwrap_or(u64::MAX);
        proto::FindParcel { parcel, cursor, max_bytes, max_staleness_ms, proof, known_terms }
    }
}

impl From<proto::FindParcel> for Where {
    fn from(request: proto::FindParcel) -> Where {
        let proto::FindParcel { parcel, cursor, max_bytes, max_staleness_ms, proof, known_terms } = request;
        let max_staleness = Duration::from_millis(max_staleness_ms);
        Where { parcel, cursor, max_bytes, max_staleness, proof, known_terms }
    }
}

impl From<Whereabouts> for proto::Whereabouts {
    fn from(page: Whereabouts) -> proto::Whereabouts {
        let staleness_ms = page.staleness_ms();
        let Whereabouts { scans, cursor, gap, staleness: _, proof, terms, receipts } = page;
        let gap = gap.map(|Gap { reason, complete_until, records_left, is_blocked }| {
            proto::whereabouts::Gap { reason, complete_until, records_left, is_blocked }
        });
        let receipts = receipts.into_iter().map(receipt::to_proto).collect();
        proto::Whereabouts { scans: scans.into(), cursor, gap, staleness_ms, proof, terms, receipts }
    }
}

impl TryFrom<proto::Whereabouts> for Whereabouts {
    type Error = WireError;

    fn try_from(
        proto::Whereabouts { scans, cursor, gap, staleness_ms, proof, terms, receipts }: proto::Whereabouts,
    ) -> Result<Whereabouts, WireError> {
        let gap = gap.map(|proto::whereabouts::Gap { reason, complete_until, records_left, is_blocked }| {
            Gap { reason, complete_until, records_left, is_blocked }
        });
        let receipts = receipts.into_iter().map(receipt::from_proto).collect();
        let (scans, staleness) =
            (Rows::try_from(scans).map_err(WireError::malformed)?, staleness_ms.map(Duration::from_millis));
        Ok(Whereabouts { scans, cursor, gap, staleness, proof, terms, receipts })
    }
}
