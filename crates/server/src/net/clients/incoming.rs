//! A request on its way from the thread that has read it to the one that serves it.
//!
//! A request is several cache lines long, and a backlog holds tens of thousands. So it stays where it was decoded. The queues move
//! one line, which has all that they ask of it, and the machine's thread first touches the request itself when it serves it.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use rightlink_protocol::{ClientId, PartyId, Queued, Time};
use rightlink_tree::{Location, Point, prefetch};
use rightlink_wire::{Op, Request};

/// So much of a key and of a value is fetched ahead. The processor sees for itself if more is read.
const KEY_BYTES: usize = 32;
const VALUE_BYTES: usize = 128;

/// See the [module](self).
pub struct Incoming {
    request: Box<Request>,
    party: PartyId,
    time_left: Option<Duration>,
    weight: u32,
    value_bytes: u32,
    key: Location,
    /// Where the value of a write is, or the end of a scan.
    value: Option<Location>,
}

impl Incoming {
    #[inline(always)]
    pub fn new(client: ClientId, request: Box<Request>) -> Incoming {
        let key = if let Some(Point::At(key)) = request.op.point() { key } else { &[] };
        let value = match &request.op {
            Op::Write { write, .. } => write.value(),
            Op::Scan(scan) => scan.to.as_ref(),
            _ => None,
        };
        Incoming {
            party: request.party(client),
            time_left: request.time_left,
            weight: request.weight() as u32,
            value_bytes: request.value_bytes() as u32,
            key: Location::of(key),
            value: value.map(|value| Location::of(&value[..])),
            request,
        }
    }

    pub fn into_request(self) -> Request {
        *self.request
    }
}

impl Deref for Incoming {
    type Target = Request;

    #[inline]
    fn deref(&self) -> &Request {
        &self.request
    }
}

impl DerefMut for Incoming {
    #[inline]
    fn deref_mut(&mut self) -> &mut Request {
        &mut self.request
    }
}

impl Queued for Incoming {
    fn id(&self) -> u64 {
        self.request.id
    }

    #[inline]
    fn party(&self, _: ClientId) -> PartyId {
        self.party
    }

    #[inline]
    fn time_left(&self, _: Time) -> Option<Duration> {
        self.time_left
    }

    #[inline]
    fn weight(&self) -> usize {
        self.weight as usize
    }

    #[inline]
    fn value_bytes(&self) -> usize {
        self.value_bytes as usize
    }

    #[inline]
    fn prefetch(&self) {
        prefetch(&*self.request);
        self.key.prefetch(KEY_BYTES);
        self.value.inspect(|value| value.prefetch(VALUE_BYTES));
    }
}
