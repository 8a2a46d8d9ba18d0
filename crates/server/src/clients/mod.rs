//! Clients, as the driver sees them: requests come in and replies go out, whichever thread has the sockets.

mod connection;
mod gate;
mod room;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use mio::event::Event;
use rightlink_protocol::ClientId;
use rightlink_wire::{Request, Response};

use crate::mailbox::{EventLoop, Mailbox, Worker};
use crate::meter::Readings;
use crate::pacer::{Pacer, Tempo};
pub use connection::Arrival;
use room::Room;
pub use room::{MAX_ROOMS, MAX_SLOTS, is_bound};

pub enum Clients {
    /// On the driver's own thread: no hop between threads, and one core at most.
    Inline(Box<Room>),
    /// The mailbox is bounded by the rooms, which refuse requests while it is long.
    Threaded { requests: Mailbox<(ClientId, Request)>, threads: Vec<IoThread>, crowd: Arc<Crowd> },
}

/// What the driver and the I/O threads know of each other's load.
#[derive(Default)]
pub struct Crowd {
    connections: AtomicUsize,
    /// Requests that the driver has taken from its mailbox and not yet looked at.
    taken: AtomicUsize,
}

impl Clients {
    pub fn new(io_threads: usize, driver: &EventLoop, readings: &Readings) -> io::Result<Clients> {
        if io_threads == 0 {
            return Room::new(0, driver, readings.clone()).map(|room| Clients::Inline(room.into()));
        }
        let (requests, crowd) = (driver.mailbox(), Arc::<Crowd>::default());
        let threads = (0..io_threads).map(|number| {
            IoThread::spawn((number, io_threads), requests.clone(), crowd.clone(), readings.clone())
        });
        Ok(Clients::Threaded { threads: threads.collect::<io::Result<_>>()?, requests, crowd })
    }

    pub fn entrances(&self) -> Vec<Mailbox<Arrival>> {
        match self {
            Clients::Inline(room) => vec![room.entrance()],
            Clients::Threaded { threads, .. } => threads.iter().map(|t| t.entrance.clone()).collect(),
        }
    }

    /// Whether the driver must come back without sleeping.
    pub fn is_busy(&self) -> bool {
        match self {
            Clients::Inline(room) => room.is_busy(),
            Clients::Threaded { requests, .. } => requests.backlog() > 0,
        }
    }

    pub fn connections(&self) -> usize {
        match self {
            Clients::Inline(room) => room.connections(),
            Clients::Threaded { crowd, .. } => crowd.connections.load(Relaxed),
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Clients::Inline(room) = self {
            room.handle_event(event);
        }
    }

    pub fn receive(&mut self, queue: &mut VecDeque<(ClientId, Request)>) {
        match self {
            Clients::Inline(room) => room.read(queue, queue.len()),
            Clients::Threaded { requests, crowd, .. } => {
                requests.take_all(queue);
                crowd.taken.store(queue.len(), Relaxed);
            }
        }
    }

    pub fn reply(&mut self, client: ClientId, response: Response) {
        match self {
            Clients::Inline(room) => room.reply(client, response),
            Clients::Threaded { threads, .. } => {
                threads[room::room_of(client)].batch.push_back((client, response));
            }
        }
    }

    pub fn flush(&mut self) {
        match self {
            Clients::Inline(room) => room.flush(),
            Clients::Threaded { threads, .. } => {
                threads.iter_mut().for_each(|thread| thread.replies.post_all(&mut thread.batch));
            }
        }
    }
}

/// A room on a thread of its own, which does its clients' system calls, decoding and encoding.
pub struct IoThread {
    entrance: Mailbox<Arrival>,
    /// Bounded by the connections' windows.
    replies: Mailbox<(ClientId, Response)>,
    batch: VecDeque<(ClientId, Response)>,
    _worker: Worker,
}

impl IoThread {
    fn spawn(
        (number, of): (usize, usize),
        to_driver: Mailbox<(ClientId, Request)>,
        crowd: Arc<Crowd>,
        readings: Readings,
    ) -> io::Result<IoThread> {
        let events = EventLoop::new()?;
        let mut room = Room::new(number, &events, readings)?;
        let (entrance, replies) = (room.entrance(), events.mailbox());

        let from_driver = replies.clone();
        let (mut requests, mut responses) = (VecDeque::new(), VecDeque::new());
        let (mut pacer, mut counted) = (Pacer::new(of, Tempo::SOCKETS), 0);
        let worker = events.spawn(format!("io-{number}"), move |events| {
            events.wait(room.is_busy().then_some(Duration::ZERO)).for_each(|event| room.handle_event(event));
            // Requests first, so that the driver works on them while we write.
            room.read(&mut requests, to_driver.backlog() + crowd.taken.load(Relaxed));
            let read = requests.len();
            to_driver.post_all(&mut requests);
            from_driver.take_all(&mut responses);
            room.reply_to_all(&mut responses);
            room.flush();
            let change = room.connections().wrapping_sub(std::mem::replace(&mut counted, room.connections()));
            pacer.rest(read, crowd.connections.fetch_add(change, Relaxed).wrapping_add(change));
        })?;
        Ok(IoThread { entrance, replies, batch: VecDeque::new(), _worker: worker })
    }
}
