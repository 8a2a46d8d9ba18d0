//! A thread that borrows rooms while the machine is busy, and does its clients' system calls, decoding and encoding.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use rightlink_protocol::{ClientId, PartyId};
use rightlink_wire::{FailureKind, Outcome, Request, Response};

use super::lending::CpuMeter;
use super::room::Backlog;
use super::room_set::RoomSet;
use crate::runtime::mailbox::{EventLoop, Mailbox};

/// Replies count against their party only once the thread has written them. While it is this far behind, reads lose their
/// answers, unless those are small.
const MAX_UNWRITTEN_BYTES: usize = 32 << 20;
/// But each party is still handed this much until the thread has caught up, so that only the greedy ones are refused.
const MODEST_PARTY_BYTES: usize = 1 << 20;
const SMALL_REPLY_BYTES: usize = 1024;

/// What the driver and all its I/O threads share.
pub struct Shared {
    /// It is bounded by the rooms, which refuse requests while it is long.
    pub requests: Mailbox<(ClientId, Request)>,
    /// Requests that the driver has taken from that mailbox and not yet looked at.
    pub taken: AtomicUsize,
    /// The size of the large values in that mailbox, and of those that the driver has taken from it.
    pub posted_bytes: AtomicUsize,
    pub taken_bytes: AtomicUsize,
    /// The connections in rooms that are lent.
    pub connections: AtomicUsize,
    cpu_micros: AtomicU64,
    work_micros: AtomicU64,
}

impl Shared {
    pub fn new(driver: &EventLoop) -> Shared {
        let (taken, posted_bytes, taken_bytes, connections, cpu_micros, work_micros) = Default::default();
        Shared {
            requests: driver.mailbox(),
            taken,
            posted_bytes,
            taken_bytes,
            connections,
            cpu_micros,
            work_micros,
        }
    }

    fn backlog(&self) -> Backlog {
        Backlog {
            requests: self.requests.backlog() + self.taken.load(Relaxed),
            value_bytes: self.posted_bytes.load(Relaxed) + self.taken_bytes.load(Relaxed),
        }
    }

    /// Returns the processor time that the I/O threads have used so far, between them.
    pub fn cpu_time(&self) -> Duration {
        Duration::from_micros(self.cpu_micros.load(Relaxed))
    }

    /// Returns how long they have spent in their turns so far, between them and by the clock.
    pub fn work_time(&self) -> Duration {
        Duration::from_micros(self.work_micros.load(Relaxed))
    }
}

/// The driver's handle on one I/O thread. The thread ends when this is dropped.
pub struct IoThread {
    loans: Sender<RoomSet>,
    returns: Receiver<RoomSet>,
    inbox: Inbox,
    batch: VecDeque<(ClientId, Response)>,
    /// The size of the large replies that each party has been given since the thread fell behind.
    given_while_behind: BTreeMap<PartyId, usize>,
}

/// What the driver sends to a thread that has rooms.
#[derive(Clone)]
struct Inbox {
    /// It is bounded by the connections' windows.
    replies: Mailbox<(ClientId, Response)>,
    /// The size of the large replies that the thread has yet to write.
    unwritten_bytes: Arc<AtomicUsize>,
    recall: Mailbox<()>,
}

impl IoThread {
    /// Starts a thread that sleeps until it is lent rooms.
    pub fn spawn(number: usize, shared: Arc<Shared>) -> io::Result<IoThread> {
        let mut events = EventLoop::new()?;
        let ((loans, lent), (give_back, returns)) = (mpsc::channel(), mpsc::channel());
        let inbox =
            Inbox { replies: events.mailbox(), unwritten_bytes: Arc::default(), recall: events.mailbox() };
        let handle = IoThread {
            loans,
            returns,
            inbox: inbox.clone(),
            batch: VecDeque::new(),
            given_while_behind: BTreeMap::new(),
        };
        thread::Builder::new().name(format!("io-{number}")).spawn(move || {
            for mut rooms in lent {
                serve_until_recalled(&mut rooms, &mut events, &inbox, &shared);
                drop(give_back.send(rooms));
            }
        })?;
        Ok(handle)
    }

    pub fn lend(&self, rooms: RoomSet) {
        // The thread is gone only if it panicked, which has been reported already.
        drop(self.loans.send(rooms));
    }

    /// Queues a reply, which [`IoThread::flush`] hands to the thread.
    pub fn reply(&mut self, client: ClientId, mut response: Response) {
        let bytes = large_bytes(&response);
        let is_read = matches!(
            response.outcome,
            Outcome::Value(_) | Outcome::Found { .. } | Outcome::Page(_) | Outcome::Changes(_)
        );
        if bytes > 0 && is_read && !self.claim_room(client.party(), bytes) {
            let message = "this machine has more rows to send than it can. Nothing was changed.";
            response.outcome = Outcome::failed(FailureKind::Overloaded, message);
        } else if bytes > 0 {
            self.inbox.unwritten_bytes.fetch_add(bytes, Relaxed);
        }
        self.batch.push_back((client, response));
    }

    fn claim_room(&mut self, party: PartyId, bytes: usize) -> bool {
        if self.inbox.unwritten_bytes.load(Relaxed) <= MAX_UNWRITTEN_BYTES {
            self.given_while_behind.clear();
            return true;
        }
        let given = self.given_while_behind.entry(party).or_default();
        let has_room = *given < MODEST_PARTY_BYTES;
        *given += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn flush(&mut self) {
        self.inbox.replies.post_all(&mut self.batch);
    }

    /// Asks for the rooms back. The thread first writes every reply that it has been handed.
    pub fn recall(&self) {
        self.inbox.recall.post(());
    }

    /// Waits for the recalled rooms, which takes one turn of the thread. Returns `None` if the thread has panicked.
    pub fn take_back(&self) -> Option<RoomSet> {
        self.returns.recv().ok()
    }
}

/// Returns the size of a reply's payload, or zero if that is small.
fn large_bytes(response: &Response) -> usize {
    Some(response.outcome.payload_bytes()).filter(|&bytes| bytes > SMALL_REPLY_BYTES).unwrap_or(0)
}

fn serve_until_recalled(rooms: &mut RoomSet, events: &mut EventLoop, inbox: &Inbox, shared: &Shared) {
    let (mut requests, mut responses, mut recalls) = (VecDeque::new(), VecDeque::new(), VecDeque::new());
    let (mut cpu, mut counted) = (CpuMeter::new(Instant::now()), 0);
    loop {
        let began = Instant::now();
        // Before the replies are taken, so that none which was posted ahead of the recall is left behind.
        inbox.recall.take_all(&mut recalls);
        // Requests first, so that the driver works on them while we write.
        let before = shared.backlog();
        let mut backlog = before;
        rooms.read(&mut requests, &mut backlog);
        // Before they are posted, so that the driver never takes off more than has been added.
        shared.posted_bytes.fetch_add(backlog.value_bytes - before.value_bytes, Relaxed);
        shared.requests.post_all(&mut requests);
        inbox.replies.take_all(&mut responses);
        let bytes = responses.iter().map(|(_, response)| large_bytes(response)).sum();
        rooms.reply_to_all(&mut responses);
        rooms.flush();
        inbox.unwritten_bytes.fetch_sub(bytes, Relaxed);
        if !recalls.is_empty() {
            shared.connections.fetch_sub(counted, Relaxed);
            return;
        }

        let now = Instant::now();
        shared.work_micros.fetch_add((now - began).as_micros() as u64, Relaxed);
        if let Some(usage) = cpu.read(now) {
            shared.cpu_micros.fetch_add(usage.cpu.as_micros() as u64, Relaxed);
        }
        let change = rooms.connections().wrapping_sub(mem::replace(&mut counted, rooms.connections()));
        shared.connections.fetch_add(change, Relaxed);
        rooms.wait(events, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_behind_refuses_only_the_party_that_has_been_given_much() {
        let events = EventLoop::new().unwrap();
        // It is lent no room, so it writes nothing.
        let mut thread = IoThread::spawn(0, Arc::new(Shared::new(&events))).unwrap();
        let value = Outcome::Value(Some(vec![7; 1 << 16].into()));
        let mut is_served = |client| {
            thread.reply(ClientId(client), Response::plain(1, value.clone()));
            thread.batch.pop_back().unwrap().1.outcome == value
        };
        let served = (0..1000).filter(|_| is_served(1)).count();
        assert!((512..540).contains(&served), "{served}");
        assert!(is_served(2));
    }
}
