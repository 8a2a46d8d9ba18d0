//! Lookup by parcel, a page for each parcel.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use prost::Message;
use rightlink_wire::{Op, Reason, Where};
use tonic::Code;

use super::batch::{MAX_FOUND_BYTES, shorten};
use super::caller::Caller;
use super::proto::{
    Failure, Gap, WhereManyRequest, WhereManyResponse, WhereRequest, WhereResponse, WhereResult,
};
use super::{receipts, scan};

pub async fn find(caller: &Caller, request: WhereRequest) -> Result<WhereResponse, Failure> {
    let WhereRequest {
        parcel,
        cursor,
        accepts_gap,
        max_bytes,
        max_staleness_ms,
        proof,
        known_terms,
        receipts,
    } = request;
    let (seen, max_staleness) = (receipts::decode(&receipts)?, Duration::from_millis(max_staleness_ms));
    let request = Where { parcel, cursor, max_bytes, max_staleness, proof, known_terms };
    let client = caller.admit(&mut Op::Where(Box::new(request.clone())))?;
    let page = match accepts_gap {
        true => client.where_page_at_once(&request, seen).await?,
        false => client.where_page(&request, seen).await?,
    };
    caller.keep(page.scans.packed_len() + size_of_val(&page.receipts[..]))?;
    Ok(WhereResponse {
        rows: scan::rows_of(&page.scans),
        staleness_ms: page.staleness_ms(),
        cursor: page.cursor,
        gap: page.gap.map(|gap| Gap { reason: gap.reason, complete_until: gap.complete_until }),
        proof: page.proof,
        terms: page.terms,
        receipts: receipts::encode(page.receipts),
    })
}

pub async fn find_many(caller: &Caller, request: WhereManyRequest) -> Result<WhereManyResponse, Failure> {
    caller.admit(&mut Op::Where(Box::default()))?;
    let found_bytes = AtomicUsize::new(0);
    let find = async |lookup| {
        let response = find(caller, lookup).await.and_then(|response| {
            let bytes = response.encoded_len();
            if found_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= MAX_FOUND_BYTES {
                return Ok(response);
            }
            let message = Reason::OverAllowance.saying("the response is full. Ask for this parcel again.");
            Err(Failure::refusal(Code::ResourceExhausted, message))
        });
        match response {
            Ok(response) => WhereResult { response: Some(response), failure: None },
            Err(mut failure) => {
                shorten(&mut failure.message);
                WhereResult { response: None, failure: Some(failure) }
            }
        }
    };
    // Otherwise each answer would have the receipts of all groups.
    let mut lookups = request.lookups;
    let probe = lookups.first().map(|first| WhereRequest { accepts_gap: true, ..first.clone() });
    let first = match probe {
        Some(probe) => Some(find(probe).await),
        None => None,
    };
    let whole = first.as_ref().and_then(|first| first.response.as_ref()).filter(|first| first.gap.is_none());
    if let Some(terms) = whole.map(|first| first.terms).filter(|&terms| terms != 0) {
        lookups.iter_mut().for_each(|lookup| lookup.known_terms = terms);
    }
    let is_done = whole.is_some();
    let rest = join_all(lookups.into_iter().skip(is_done.into()).map(find)).await;
    Ok(WhereManyResponse { results: first.filter(|_| is_done).into_iter().chain(rest).collect() })
}
