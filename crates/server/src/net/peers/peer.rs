//! What we know of one other machine: where it is, how to reach it now, and when to dial it next.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rightlink_protocol::MachineId;
use rightlink_wire::{Address, node_address};

use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::Notice;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(100);

pub struct Peer {
    pub address: Address,
    /// From the last look-up that succeeded, so that a name server is needed only for the first dial.
    pub socket_address: Option<SocketAddr>,
    pub is_resolving: bool,
    /// Slots of the links that can carry envelopes. We send on the last. There is more than one only after
    /// both sides dialled at once or one of them started over, until the others close for being idle.
    pub links: Vec<usize>,
    /// The slot of a dial that has not got through yet.
    pub dial: Option<usize>,
    pub is_with_dialler: bool,
    /// Frames that wait for a link.
    pub queue: Vec<u8>,
    pub next_dial_at: Instant,
    backoff: Duration,
    /// So that a peer that keeps refusing us is logged once.
    pub is_complained_of: bool,
}

impl Peer {
    pub fn new(now: Instant, address: Address) -> Peer {
        Peer {
            socket_address: node_address(&address).parse().ok(),
            address,
            is_resolving: false,
            links: Vec::new(),
            dial: None,
            is_with_dialler: false,
            queue: Vec::new(),
            next_dial_at: now,
            backoff: Duration::ZERO,
            is_complained_of: false,
        }
    }

    pub fn note_address(&mut self, address: Address) {
        if self.address != address {
            self.socket_address = node_address(&address).parse().ok();
            self.address = address;
        }
    }

    pub fn note_success(&mut self) {
        self.backoff = Duration::ZERO;
        self.is_complained_of = false;
    }

    /// What was queued is dropped: by the next dial it would be stale.
    pub fn note_failure(&mut self, now: Instant) {
        self.queue = Vec::new();
        self.next_dial_at = now + self.backoff;
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
    }

    /// Has the name looked up, unless it is no name or that is under way.
    pub fn resolve(&mut self, id: MachineId, driver: &Mailbox<Notice>) {
        if self.is_resolving || node_address(&self.address).parse::<SocketAddr>().is_ok() {
            return;
        }
        self.is_resolving = true;
        let driver = driver.clone();
        rightlink_resolver::resolve_then(node_address(&self.address), move |found| {
            driver.post(Notice::Resolved(id, found.ok()))
        });
    }
}
