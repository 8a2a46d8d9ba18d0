//! The rooms that one thread serves, and how that thread waits for them.

use std::time::Instant;

use rightlink_protocol::ClientId;
use rightlink_wire::Response;

use super::dispatch::{Dispatcher, Exchange, Replies, Requests, large_reply_bytes};
use super::room::{ROOMS_A_SHARD, Room, room_of};
use crate::runtime::mailbox::{EventLoop, Mailbox};
use crate::runtime::pacer::Pacer;

/// The rows of replies are fetched so many replies ahead.
pub const LOOK_AHEAD: usize = 4;

/// A room with the event loop that watches its sockets. The two move between threads together.
pub struct PolledRoom {
    pub room: Room,
    pub events: EventLoop,
}

/// One of several threads' equal shares of a shard's rooms. Its `n`th room is with thread `n % threads`.
pub struct RoomSet {
    rooms: Vec<PolledRoom>,
    threads: usize,
    pub pacer: Pacer,
    /// Whether the last wait has left the requests to gather for longer.
    is_gathering: bool,
    replies: Replies,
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
        RoomSet { rooms, threads, pacer: Pacer::new(threads), is_gathering: false, replies: Replies::new() }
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
        let review_at = self.rooms.iter().filter_map(|polled| polled.room.due()).min();
        let due = if is_busy { Some(Instant::now()) } else { due.into_iter().chain(review_at).min() };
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
        EventLoop::sleep_on_all(&mut loops, timeout()) || (review_at.is_some() && review_at == due)
    }

    /// Reads the requests that have gathered, and passes them on as [`Dispatcher::round`] does.
    pub fn read(&mut self, dispatcher: &mut Dispatcher, own_queue: Option<&mut Requests>) {
        if self.is_gathering || self.rooms.is_empty() {
            return;
        }
        let began = Instant::now();
        let requests = dispatcher.round(own_queue, |dispatcher| {
            for PolledRoom { room, events } in &mut self.rooms {
                events.take_ready().for_each(|event| room.handle_event(event));
                room.read(dispatcher);
            }
        });
        self.pacer.note_read(began, requests, self.connections());
    }

    /// Has replies to these rooms wake the thread that reads `mailbox`.
    pub fn redirect_replies_to<T>(&self, mailbox: &Mailbox<T>) {
        self.rooms.iter().for_each(|polled| polled.room.queues.replies.redirect_to(mailbox));
    }

    #[inline]
    fn room_of(&mut self, client: ClientId) -> &mut Room {
        &mut self.rooms[room_of(client) % ROOMS_A_SHARD / self.threads].room
    }

    #[inline]
    pub fn reply(&mut self, client: ClientId, response: &mut Response) {
        self.room_of(client).reply(client, response);
    }

    #[inline]
    pub fn prefetch(&mut self, client: ClientId, response: &Response) {
        self.room_of(client).prefetch(client, response);
    }

    /// Takes the replies that other threads have made, and writes all.
    pub fn flush(&mut self, exchange: &Exchange) {
        for PolledRoom { room, .. } in &mut self.rooms {
            let mut bytes = 0;
            room.queues.replies.take_all(&mut self.replies);
            for next in 0..self.replies.len() {
                if let Some((client, response)) = self.replies.get(next + LOOK_AHEAD) {
                    room.prefetch(*client, response);
                }
                let (client, response) = &mut self.replies[next];
                bytes += large_reply_bytes(response);
                room.reply(*client, response);
            }
            self.replies.clear();
            room.flush();
            exchange.note_written(bytes);
        }
    }
}
