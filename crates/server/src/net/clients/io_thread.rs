//! A thread that borrows rooms while their shard is busy, and does its clients' system calls, decoding and encoding.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use super::dispatch::{Dispatcher, Exchange};
use super::lending::CpuMeter;
use super::room_set::RoomSet;
use crate::runtime::mailbox::{EventLoop, Mailbox};

/// What a shard's driver and all its I/O threads share.
pub struct Shared {
    pub exchange: Arc<Exchange>,
    pub shard: usize,
    /// The connections in rooms that are lent.
    pub connections: AtomicUsize,
    cpu_micros: AtomicU64,
    work_micros: AtomicU64,
}

impl Shared {
    pub fn new(exchange: Arc<Exchange>, shard: usize) -> Shared {
        let (connections, cpu_micros, work_micros) = Default::default();
        Shared { exchange, shard, connections, cpu_micros, work_micros }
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
    recall: Mailbox<()>,
}

impl IoThread {
    /// Starts a thread that sleeps until it is lent rooms.
    pub fn spawn(number: usize, shared: Arc<Shared>) -> io::Result<IoThread> {
        let mut events = EventLoop::new()?;
        let ((loans, lent), (give_back, returns), recall) =
            (mpsc::channel(), mpsc::channel(), events.mailbox());
        let handle = IoThread { loans, returns, recall: recall.clone() };
        thread::Builder::new().name(format!("io-{number}")).spawn(move || {
            for mut rooms in lent {
                serve_until_recalled(&mut rooms, &mut events, &recall, &shared);
                drop(give_back.send(rooms));
            }
        })?;
        Ok(handle)
    }

    pub fn lend(&self, rooms: RoomSet) {
        rooms.redirect_replies_to(&self.recall);
        // The thread is gone only if it panicked, which has been reported already.
        drop(self.loans.send(rooms));
    }

    /// Asks for the rooms back. The thread first writes every reply that it has been handed.
    pub fn recall(&self) {
        self.recall.post(());
    }

    /// Waits for the recalled rooms, which takes one turn of the thread. Returns `None` if the thread has panicked.
    pub fn take_back(&self) -> Option<RoomSet> {
        self.returns.recv().ok()
    }
}

fn serve_until_recalled(rooms: &mut RoomSet, events: &mut EventLoop, recall: &Mailbox<()>, shared: &Shared) {
    let (mut dispatcher, mut recalls) =
        (Dispatcher::new(shared.exchange.clone(), shared.shard), VecDeque::new());
    let (mut cpu, mut counted) = (CpuMeter::new(Instant::now()), 0);
    loop {
        let began = Instant::now();
        // Before the replies are taken, so that none which was posted ahead of the recall is left behind.
        recall.take_all(&mut recalls);
        // Requests first, so that the shards work on them while we write.
        rooms.read(&mut dispatcher, None);
        rooms.flush(&shared.exchange);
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
