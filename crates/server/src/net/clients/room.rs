//! The client connections of one thread.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};
use std::{io, mem};

use mio::event::Event;
use mio::{Registry, Token};
use rightlink_access::Role;
use rightlink_protocol::roster::MAX_SHARDS;
use rightlink_protocol::{ClientId, RequestQueue};
use rightlink_tree::prefetch;
use rightlink_wire::Response;
use slab::Slab;

use super::connection::{Arrival, Connection};
use super::dispatch::{Dispatcher, RoomQueues};
use crate::meter::{Meter, Readings};
use crate::net::listener::Share;
use crate::runtime::mailbox::{EventLoop, Mailbox};

const READ_BYTES: usize = 64 * 1024;
/// A machine answers some of a connection's requests in this time even in an overload, unless they wait for their groups.
const REVIEW_EVERY: Duration = Duration::from_millis(15);

// From its high bits down, a `ClientId` holds its party's number, a flag, a serial number, a slot and a room. The last two
// find the connection without a search, and the serial number keeps a late reply from the slot's next tenant.
// The flag marks a connection that was greeted before the machine was in a cluster.
const PARTY_SHIFT: u32 = u64::BITS - ClientId::PARTY_BITS;
const UNBOUND: u64 = 1 << (PARTY_SHIFT - 1);
const ROOM_BITS: u32 = MAX_ROOMS.ilog2();
const SLOT_BITS: u32 = 20;
const SERIALS: u64 = UNBOUND >> (SLOT_BITS + ROOM_BITS);
/// A shard's rooms are numbered from its own number times this.
pub const ROOMS_A_SHARD: usize = 16;
const MAX_ROOMS: usize = (MAX_SHARDS * ROOMS_A_SHARD).next_power_of_two();
/// A room's tokens are below this.
const MAX_SLOTS: usize = 1 << SLOT_BITS;

pub fn room_of(client: ClientId) -> usize {
    client.0 as usize % MAX_ROOMS
}

/// Whether the client was told its cluster in the greeting. No cluster may serve one that was not.
pub fn is_bound(client: ClientId) -> bool {
    client.0 & UNBOUND == 0
}

fn slot_of(client: ClientId) -> usize {
    (client.0 >> ROOM_BITS) as usize % MAX_SLOTS
}

pub struct Room {
    number: usize,
    registry: Registry,
    pub queues: RoomQueues,
    /// Where to report the clients whose connections have ended, if the driver wants to know.
    pub departed: Option<Mailbox<ClientId>>,
    /// Those that are still to be reported.
    just_departed: VecDeque<ClientId>,
    seats: Slab<Seat>,
    last_serial: u64,
    /// How many replies are still to come for each client that has gone. Until then, nobody else gets its id.
    owed_to_departed: HashMap<ClientId, usize>,
    meter: Meter,
    to_read: Vec<usize>,
    to_write: Vec<usize>,
    /// The slots of the connections that their forecasts hold back, and when those are next reviewed.
    held: BTreeSet<usize>,
    review_at: Option<Instant>,
    scratch: Vec<u8>,
}

struct Seat {
    client: ClientId,
    /// See [`Arrival::shard`].
    named_shard: usize,
    connection: Connection,
    listed_to_read: bool,
    listed_to_write: bool,
}

impl Room {
    pub fn new(number: usize, events: &EventLoop, readings: Readings) -> io::Result<Room> {
        assert!(number < MAX_ROOMS);
        Ok(Room {
            number,
            registry: events.registry()?,
            queues: RoomQueues { entrance: events.mailbox(), replies: events.mailbox() },
            departed: None,
            just_departed: VecDeque::new(),
            seats: Slab::new(),
            last_serial: 0,
            owed_to_departed: HashMap::new(),
            meter: Meter::new(readings, Instant::now()),
            to_read: Vec::new(),
            to_write: Vec::new(),
            held: BTreeSet::new(),
            review_at: None,
            scratch: vec![0; READ_BYTES],
        })
    }

    pub fn number(&self) -> usize {
        self.number
    }

    /// Whether there is more to read that no event will announce.
    pub fn is_busy(&self) -> bool {
        !self.to_read.is_empty()
    }

    /// Returns when to read although no event has come.
    pub fn due(&self) -> Option<Instant> {
        self.review_at
    }

    pub fn connections(&self) -> usize {
        self.seats.len()
    }

    pub fn handle_event(&mut self, event: &Event) {
        let Token(slot) = event.token();
        if let Some(seat) = self.seats.get_mut(slot) {
            seat.connection.stream.handle_event(event);
            // Voiding a pass shuts its socket down, which brings an event.
            if seat.connection.has_lost_rights() { self.unseat(slot) } else { self.list(slot) }
        }
    }

    /// Gives each connection that has something to say one turn.
    pub fn read(&mut self, dispatcher: &mut Dispatcher) {
        self.seat_arrivals();
        let now = Instant::now();
        self.meter.tick(now);
        self.review_forecasts(now);
        let mut slots = mem::take(&mut self.to_read);
        for &slot in &slots {
            let Some(seat) = self.seats.get_mut(slot) else { continue };
            seat.listed_to_read = false;
            let result =
                seat.connection.read(now, &mut self.scratch, &mut self.meter, |request, appetite, meter| {
                    let Some(shard) = dispatcher.admit(&request, seat.named_shard, appetite) else {
                        return Some(RequestQueue::response_when_full(request.id));
                    };
                    meter.note_request(now, seat.client, &request);
                    dispatcher.push(shard, seat.client, request);
                    None
                });
            self.settle(slot, result);
        }
        slots.clear();
        slots.append(&mut self.to_read);
        self.to_read = slots;
    }

    fn review_forecasts(&mut self, now: Instant) {
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for slot in mem::take(&mut self.held) {
            if let Some(seat) = self.seats.get_mut(slot) {
                seat.connection.review_forecast();
                self.settle(slot, Ok(()));
            }
        }
    }

    /// The reply is dropped if the client has gone.
    pub fn reply(&mut self, client: ClientId, response: &mut Response) {
        self.meter.note_reply(client, response);
        let slot = slot_of(client);
        if let Some(seat) = self.seats.get_mut(slot).filter(|seat| seat.client == client) {
            if response.is_progress() {
                seat.connection.report_progress()
            } else {
                seat.connection.reply(response)
            }
            self.list(slot);
        } else if !response.is_progress()
            && let Some(owed) = self.owed_to_departed.remove(&client).filter(|&owed| owed > 1)
        {
            self.owed_to_departed.insert(client, owed - 1);
        }
    }

    /// Begins to fetch the memory that [`Room::reply`] will need.
    #[inline]
    pub fn prefetch(&self, client: ClientId, response: &Response) {
        self.seats.get(slot_of(client)).inspect(|seat| prefetch(*seat));
        response.outcome.prefetch();
    }

    /// One write for each connection that has replies, however many.
    pub fn flush(&mut self) {
        let mut slots = mem::take(&mut self.to_write);
        for slot in slots.drain(..) {
            let Some(seat) = self.seats.get_mut(slot) else { continue };
            let result = seat.connection.flush();
            // It stays marked until after this, or a full socket would be listed again at once.
            self.settle(slot, result);
            if let Some(seat) = self.seats.get_mut(slot) {
                seat.listed_to_write = false;
            }
        }
        slots.append(&mut self.to_write);
        self.to_write = slots;
        // Only now, when their last requests have been passed on.
        self.departed.iter().for_each(|departed| departed.post_all(&mut self.just_departed));
    }

    fn seat_arrivals(&mut self) {
        let mut arrivals = VecDeque::new();
        self.queues.entrance.take_all(&mut arrivals);
        for mut arrival in arrivals {
            let slot = self.seats.vacant_key();
            if slot >= MAX_SLOTS || arrival.stream.watch(&self.registry, Token(slot)).is_err() {
                continue;
            }
            let Some(client) = self.new_id(slot, &arrival) else { continue };
            let (named_shard, connection) = (arrival.shard, Connection::new(arrival));
            self.seats.insert(Seat {
                client,
                named_shard,
                connection,
                listed_to_read: false,
                listed_to_write: false,
            });
            self.list(slot);
        }
    }

    fn new_id(&mut self, slot: usize, arrival: &Arrival) -> Option<ClientId> {
        let is_gateway = arrival.stream.pass().is_some_and(|pass| pass.identity().role == Role::Machine);
        let own_number = arrival.stream.share().map_or(0, Share::party_number);
        let party = u64::from(if is_gateway { ClientId::LOCAL_PARTY } else { own_number });
        let flag = if arrival.future_cluster.is_some() { UNBOUND } else { 0 };
        (0..SERIALS).find_map(|_| {
            self.last_serial += 1;
            let seat = (self.last_serial << SLOT_BITS | slot as u64) << ROOM_BITS | self.number as u64;
            let id = ClientId(party << PARTY_SHIFT | flag | (seat % UNBOUND));
            (!self.owed_to_departed.contains_key(&id)).then_some(id)
        })
    }

    fn settle(&mut self, slot: usize, result: io::Result<()>) {
        if result.is_err() || self.seats[slot].connection.is_finished() {
            return self.unseat(slot);
        }
        self.list(slot);
        if self.seats[slot].connection.is_held_by_forecast() {
            self.held.insert(slot);
            self.review_at.get_or_insert_with(|| Instant::now() + REVIEW_EVERY);
        }
    }

    fn unseat(&mut self, slot: usize) {
        let Seat { client, connection, .. } = self.seats.remove(slot);
        self.owed_to_departed.extend(Some((client, connection.replies_owed())).filter(|&(_, owed)| owed > 0));
        self.just_departed.extend(self.departed.is_some().then_some(client));
    }

    fn list(&mut self, slot: usize) {
        let seat = &mut self.seats[slot];
        if !seat.listed_to_read && seat.connection.should_read() {
            seat.listed_to_read = true;
            self.to_read.push(slot);
        }
        if !seat.listed_to_write && seat.connection.should_write() {
            seat.listed_to_write = true;
            self.to_write.push(slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpStream};

    use bytes::{Bytes, BytesMut};
    use rightlink_wire::{MAX_CLIENT_FRAME, Op, Outcome, Request, frame};

    use super::*;
    use crate::net::clients::dispatch::{Exchange, Requests};
    use crate::net::clients::testing;

    fn read(room: &mut Room, events: &EventLoop, requests: &mut Requests) {
        let exchange = std::sync::Arc::new(Exchange::default());
        exchange.add_shard(0, events.mailbox(), Vec::new());
        Dispatcher::new(exchange, 0).round(Some(requests), |dispatcher| room.read(dispatcher));
    }

    /// Connects a client that sends one lookup. Returns its socket, and the id under which the lookup arrived.
    fn ask(room: &mut Room, events: &mut EventLoop) -> (TcpStream, ClientId) {
        ask_often(room, events, 1)
    }

    fn ask_often(room: &mut Room, events: &mut EventLoop, times: usize) -> (TcpStream, ClientId) {
        let (mut socket, arrival) = testing::connect();
        let mut bytes = Vec::new();
        let op = Op::Get { key: Bytes::new() };
        Request::new(1, op).encode_frame(&mut bytes);
        socket.write_all(&bytes.repeat(times)).unwrap();
        room.queues.entrance.post(arrival);
        let mut requests = VecDeque::new();
        while requests.is_empty() {
            events.wait(Some(Duration::from_millis(10))).for_each(|event| room.handle_event(event));
            read(room, events, &mut requests);
        }
        (socket, requests[0].0)
    }

    #[test]
    fn a_late_reply_does_not_reach_the_next_connection_in_its_slot() {
        let mut events = EventLoop::new().unwrap();
        let mut room = Room::new(0, &events, Readings::default()).unwrap();
        let (_gone, first) = ask(&mut room, &mut events);
        room.settle(slot_of(first), Err(io::ErrorKind::ConnectionReset.into()));
        // So many connections have come and gone that the serial number has come round.
        room.last_serial += SERIALS - 1;
        let (mut socket, second) = ask(&mut room, &mut events);
        assert_eq!(slot_of(first), slot_of(second));

        let answer = |value: &'static str| Response::plain(1, Outcome::Value(Some(value.into())));
        room.reply(first, &mut answer("for the first"));
        room.reply(second, &mut answer("for the second"));
        room.flush();
        room.seats[slot_of(second)].connection.stream.socket().shutdown(Shutdown::Write).unwrap();
        let mut received = Vec::new();
        socket.read_to_end(&mut received).unwrap();
        let mut received = BytesMut::from(&received[..]);
        let reply = frame::split(&mut received, MAX_CLIENT_FRAME).unwrap().unwrap();
        assert_eq!(Response::decode(reply).unwrap(), answer("for the second"));
        assert!(received.is_empty() && room.owed_to_departed.is_empty());
    }

    /// A new connection is read only until it has a few dozen requests in flight.
    #[test]
    fn a_success_says_how_long_requests_have_been_left_in_the_socket() {
        let mut events = EventLoop::new().unwrap();
        let mut room = Room::new(0, &events, Readings::default()).unwrap();
        let (mut socket, client) = ask_often(&mut room, &mut events, 1000);
        let answer = Response::plain(1, Outcome::Value(None));
        for _ in 0..2 {
            room.reply(client, &mut answer.clone());
            room.flush();
            std::thread::sleep(Duration::from_millis(20));
            read(&mut room, &events, &mut VecDeque::new());
        }
        room.seats[slot_of(client)].connection.stream.socket().shutdown(Shutdown::Write).unwrap();
        let mut received = Vec::new();
        socket.read_to_end(&mut received).unwrap();
        let mut received = BytesMut::from(&received[..]);
        let [first, second] = [(); 2].map(|()| {
            Response::decode(frame::split(&mut received, MAX_CLIENT_FRAME).unwrap().unwrap())
                .unwrap()
                .queue_millis
        });
        assert!(first == 0 && second >= 20, "{first}, {second}");
    }
}
