//! Counts and cuts to and from the wire.

use crate::proto::summary::{Grouping as ProtoGrouping, Wanted as ProtoWanted};
use crate::{Bucket, Grouping, Summary, SummaryPage, Wanted, proto};

pub(super) fn to_proto(Summary { from, to, wanted }: Summary) -> proto::Summary {
    let wanted = match wanted {
        Wanted::Counts(Grouping::Total) => ProtoWanted::Counts(ProtoGrouping::Total.into()),
        Wanted::Counts(Grouping::Depot) => ProtoWanted::Counts(ProtoGrouping::Depot.into()),
        Wanted::Counts(Grouping::Hour) => ProtoWanted::Counts(ProtoGrouping::Hour.into()),
        Wanted::Cuts { piece_bytes } => ProtoWanted::PieceBytes(piece_bytes),
    };
    proto::Summary { from, to, wanted: Some(wanted) }
}

/// Returns `None` for a question that only a later release knows.
pub(super) fn from_proto(proto::Summary { from, to, wanted }: proto::Summary) -> Option<Summary> {
    let wanted = match wanted? {
        ProtoWanted::Counts(grouping) => Wanted::Counts(match grouping.try_into().ok()? {
            ProtoGrouping::Total => Grouping::Total,
            ProtoGrouping::Depot => Grouping::Depot,
            ProtoGrouping::Hour => Grouping::Hour,
        }),
        ProtoWanted::PieceBytes(piece_bytes) => Wanted::Cuts { piece_bytes },
    };
    Some(Summary { from, to, wanted })
}

impl From<SummaryPage> for proto::SummaryPage {
    fn from(SummaryPage { counts, cuts, end }: SummaryPage) -> proto::SummaryPage {
        let count = |(Bucket { depot, hour }, records)| proto::summary_page::Count { depot, hour, records };
        proto::SummaryPage { counts: counts.into_iter().map(count).collect(), cuts, end }
    }
}

impl From<proto::SummaryPage> for SummaryPage {
    fn from(proto::SummaryPage { counts, cuts, end }: proto::SummaryPage) -> SummaryPage {
        let count = |proto::summary_page::Count { depot, hour, records }| (Bucket { depot, hour }, records);
        SummaryPage { counts: counts.into_iter().map(count).collect(), cuts, end }
    }
}
