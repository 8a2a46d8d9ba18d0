//! Reads that are served later, because their answers came when there was no room for them.
//!
//! A machine cannot tell a late leader from a dead one. So it [lets forecasts lapse](super::forecast) and reads on, and may
//! then get more answers than it can hold for a slow reader. A request is far smaller than its answer, so the connection keeps
//! the request instead, and passes it on again once the client has caught up.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rightlink_wire::{Op, Request, Scan};

use super::connection::PETTY_REQUEST_BYTES;
use crate::net::listener::{Charge, Share};

/// What a copy takes at most. The frame of a larger request is charged for by itself.
const KEPT_BYTES: usize = size_of::<KeptRead>() + PETTY_REQUEST_BYTES;

/// See the [module](self).
#[derive(Default)]
pub struct DeferredReads {
    /// The reads in flight that can be deferred, by their ids.
    in_flight: BTreeMap<u64, Box<KeptRead>>,
    waiting: VecDeque<Box<KeptRead>>,
}

pub struct KeptRead {
    request: Request,
    _charge: Option<Charge>,
}

impl DeferredReads {
    /// Keeps a copy of a read that is being passed on, if its party has the memory for that.
    pub fn keep(&mut self, request: &Request, share: Option<&Share>) {
        let mut charge = share.map(Share::open_charge);
        if charge.as_mut().is_none_or(|charge| charge.admit(KEPT_BYTES)) {
            self.in_flight
                .insert(request.id, Box::new(KeptRead { request: copy_of(request), _charge: charge }));
        }
    }

    /// Returns the copy of a request that has just been answered, if one was kept.
    #[inline]
    pub fn note_reply(&mut self, id: u64) -> Option<Box<KeptRead>> {
        self.in_flight.remove(&id)
    }

    pub fn defer(&mut self, read: Box<KeptRead>) {
        self.waiting.push_back(read);
    }

    pub fn any_waits(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Returns the read that has waited longest, to be passed on again.
    pub fn resume(&mut self) -> Option<Box<Request>> {
        let read = self.waiting.pop_front()?;
        let request = Box::new(copy_of(&read.request));
        self.in_flight.insert(request.id, read);
        Some(request)
    }
}

/// Copies a scan's bounds too. If they were shared, two threads would count the references to each.
#[inline]
fn copy_of(request: &Request) -> Request {
    let Request { op: Op::Scan(scan), seen, validity, scope, .. } = request else { return request.clone() };
    let (from, to) = (Bytes::copy_from_slice(&scan.from), scan.to.as_deref().map(Bytes::copy_from_slice));
    let (seen, validity, scope) = (seen.clone(), validity.clone(), scope.clone());
    Request { op: Op::Scan(Scan { from, to, ..*scan }), seen, validity, scope, ..*request }
}
