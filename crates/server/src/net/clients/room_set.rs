//! The rooms that one thread serves, and how that thread waits for them.

use std::collections::VecDeque;
use std::time::Instant;

use rightlink_protocol::ClientId;
use rightlink_wire::{Request, Response};

use super::room::{Backlog, Room, room_of};
use crate::runtime::mailbox::EventLoop;
use crate::runtime::pacer::Pacer;

/// Replies that were made on another core are fetched so many ahead.
const LOOK_AHEAD: usize = 4;

/// A room with the event loop that watches its sockets. The two move between threads together.
pub struct PolledRoom {
    pub room: Room,
    pub events: EventLoop,
}

/// One of several threads' equal shares of the rooms. Room `n` is with thread `n % threads`.
pub struct RoomSet {
    rooms: Vec<PolledRoom>,
    threads: usize,
    pacer: Pacer,
    /// Whether the last wait has left the requests to gather for longer.
    is_gathering: bool,
}

impl RoomSet {
    /// Divides the set of all rooms among so many threads.
    pub fn deal(self, threads: usize) -> Vec<RoomSet> {
        let mut sets = Vec::from_iter((0..threads).map(|_| RoomSet::new(Vec::new(), threads)));
        self.rooms
            .into_iter()
            .enumerate()
            .for_each(|(number, polled)| sets[number % threads].rooms.push(polled));
        sets
    }

    /// Puts the rooms of all these sets into one, in order.
    pub fn merge(sets: impl Iterator<Item = RoomSet>) -> RoomSet {
        let mut rooms = Vec::from_iter(sets.flat_map(|set| set.rooms));
        rooms.sort_by_key(|polled| polled.room.number());
        RoomSet::new(rooms, 1)
    }

    pub fn new(rooms: Vec<PolledRoom>, threads: usize) -> RoomSet {
        RoomSet { rooms, threads, pacer: Pacer::new(threads), is_gathering: false }
    }

    /// Whether more requests can be read without waiting for any event.
    pub fn is_busy(&self) -> bool {
        self.rooms.iter().any(|polled| polled.room.is_busy() || polled.events.was_full())
    }

    pub fn connections(&self) -> usize {
        self.rooms.iter().map(|polled| polled.room.connections()).sum()
    }

    /// Sleeps until the thread's `own` loop has news, the time is up, or there are requests that have gathered for long enough.
    /// Returns whether anything happened before the time was up.
    pub fn wait(&mut self, own: &mut EventLoop, due: Option<Instant>) -> bool {
        let is_busy = self.is_busy();
        let due = if is_busy { Some(Instant::now()) } else { due };
        let timeout = || due.map(|due| due.saturating_duration_since(Instant::now()));
        if let Some(gathering) = self.pacer.remaining(Instant::now()).filter(|_| !is_busy) {
            let timer = timeout().filter(|&timer| timer < gathering);
            let has_news = EventLoop::sleep_on_all(&mut [own], timer.or(Some(gathering)));
            self.is_gathering = has_news || timer.is_some();
            if self.is_gathering {
                return has_news;
            }
        }
        self.is_gathering = false;
        let mut loops: Vec<_> = self.rooms.iter_mut().map(|polled| &mut polled.events).chain([own]).collect();
        EventLoop::sleep_on_all(&mut loops, timeout())
    }

    /// Appends the requests that have gathered, and adds them to `backlog`.
    pub fn read(&mut self, requests: &mut VecDeque<(ClientId, Request)>, backlog: &mut Backlog) {
        if self.is_gathering || self.rooms.is_empty() {
            return;
        }
        let (began, before) = (Instant::now(), requests.len());
        for PolledRoom { room, events } in &mut self.rooms {
            events.take_ready().for_each(|event| room.handle_event(event));
            room.read(requests, backlog);
        }
        self.pacer.note_read(began, requests.len() - before, self.connections());
    }

    #[inline]
    fn room_of(&mut self, client: ClientId) -> &mut Room {
        &mut self.rooms[room_of(client) / self.threads].room
    }

    #[inline]
    pub fn reply(&mut self, client: ClientId, response: Response) {
        self.room_of(client).reply(client, response);
    }

    /// Takes replies that were made on another core.
    pub fn reply_to_all(&mut self, responses: &mut VecDeque<(ClientId, Response)>) {
        while let Some((client, response)) = responses.pop_front() {
            if let Some((client, response)) = responses.get(LOOK_AHEAD) {
                self.room_of(*client).prefetch(*client, response);
            }
            self.reply(client, response);
        }
    }

    pub fn flush(&mut self) {
        self.rooms.iter_mut().for_each(|polled| polled.room.flush());
    }
}
