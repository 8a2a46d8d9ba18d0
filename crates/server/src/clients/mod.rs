//! Clients, as the driver sees them: requests come in and replies go out, whichever thread has the sockets.

mod connection;
mod room;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use mio::event::Event;
use rightlink_protocol::ClientId;
use rightlink_wire::{Request, Response};

use crate::mailbox::{EventLoop, Mailbox, Worker};
use crate::stream::Stream;
use room::Room;
pub use room::{MAX_ROOMS, MAX_SLOTS};

pub enum Clients {
    /// On the driver's own thread: no hop between threads, and one core at most.
    Inline(Room),
    /// The mailbox is bounded by the rooms, which refuse requests while it is long.
    Threaded { requests: Mailbox<(ClientId, Request)>, threads: Vec<IoThread> },
}

impl Clients {
    pub fn new(io_threads: usize, driver: &EventLoop) -> io::Result<Clients> {
        if io_threads == 0 {
            return Room::new(0, driver).map(Clients::Inline);
        }
        let requests = driver.mailbox();
        let threads = (0..io_threads).map(|number| IoThread::spawn(number, requests.clone()));
        Ok(Clients::Threaded { threads: threads.collect::<io::Result<_>>()?, requests })
    }

    pub fn entrances(&self) -> Vec<Mailbox<Stream>> {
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

    pub fn handle_event(&mut self, event: &Event) {
        if let Clients::Inline(room) = self {
            room.handle_event(event);
        }
    }

    pub fn receive(&mut self, queue: &mut VecDeque<(ClientId, Request)>) {
        match self {
            Clients::Inline(room) => room.read(queue, queue.len()),
            // Until the queue is empty, the rest stay in the mailbox, where the rooms can see how many wait.
            Clients::Threaded { requests, .. } if queue.is_empty() => requests.take_all(queue),
            Clients::Threaded { .. } => {}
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
    entrance: Mailbox<Stream>,
    /// Bounded by the connections' windows.
    replies: Mailbox<(ClientId, Response)>,
    batch: VecDeque<(ClientId, Response)>,
    _worker: Worker,
}

impl IoThread {
    fn spawn(number: usize, to_driver: Mailbox<(ClientId, Request)>) -> io::Result<IoThread> {
        let events = EventLoop::new()?;
        let mut room = Room::new(number, &events)?;
        let (entrance, replies) = (room.entrance(), events.mailbox());

        let from_driver = replies.clone();
        let (mut requests, mut responses) = (VecDeque::new(), VecDeque::new());
        let worker = events.spawn(format!("io-{number}"), move |events| {
            events.wait(room.is_busy().then_some(Duration::ZERO)).for_each(|event| room.handle_event(event));
            // Requests first, so that the driver works on them while we write.
            room.read(&mut requests, to_driver.backlog());
            to_driver.post_all(&mut requests);
            from_driver.take_all(&mut responses);
            responses.drain(..).for_each(|(client, response)| room.reply(client, response));
            room.flush();
        })?;
        Ok(IoThread { entrance, replies, batch: VecDeque::new(), _worker: worker })
    }
}
