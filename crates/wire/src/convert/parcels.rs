//! A parcel's scans to and from the wire.

use rightlink_tree::Rows;

use crate::{Gap, Whereabouts, WireError, proto};

impl From<Whereabouts> for proto::Whereabouts {
    fn from(Whereabouts { scans, cursor, gap }: Whereabouts) -> proto::Whereabouts {
        let gap = gap.map(|Gap { reason, complete_until, records_left, is_blocked }| {
            proto::whereabouts::Gap { reason, complete_until, records_left, is_blocked }
        });
        proto::Whereabouts { scans: scans.into(), cursor, gap }
    }
}

impl TryFrom<proto::Whereabouts> for Whereabouts {
    type Error = WireError;

    fn try_from(
        proto::Whereabouts { scans, cursor, gap }: proto::Whereabouts,
    ) -> Result<Whereabouts, WireError> {
        let gap = gap.map(|proto::whereabouts::Gap { reason, complete_until, records_left, is_blocked }| {
            Gap { reason, complete_until, records_left, is_blocked }
        });
        Ok(Whereabouts { scans: Rows::try_from(scans).map_err(WireError::malformed)?, cursor, gap })
    }
}
