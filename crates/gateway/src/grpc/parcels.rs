//! Lookup by parcel, a page for each call.

use rightlink_wire::{Op, Where};

use super::caller::Caller;
use super::proto::{Failure, Gap, WhereRequest, WhereResponse};
use super::{receipts, scan};

pub async fn find(caller: &Caller, request: WhereRequest) -> Result<WhereResponse, Failure> {
    let accepts_gap = request.accepts_gap;
    let (seen, request) = (
        receipts::decode(&request.receipts)?,
        Where { parcel: request.parcel, cursor: request.cursor, max_bytes: request.max_bytes },
    );
    let client = caller.admit(&mut Op::Where(Box::new(request.clone())))?;
    let page = match accepts_gap {
        true => client.where_page_at_once(&request, seen).await?,
        false => client.where_page(&request, seen).await?,
    };
    caller.keep(page.scans.packed_len() + size_of_val(&page.receipts[..]))?;
    let receipts = receipts::encode(page.receipts);
    let gap = page.gap.map(|gap| Gap { reason: gap.reason, complete_until: gap.complete_until });
    Ok(WhereResponse { rows: scan::rows_of(&page.scans), cursor: page.cursor, gap, receipts })
}
