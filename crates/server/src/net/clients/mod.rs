//! Clients, as the driver sees them: requests come in and replies go out, whichever thread has the sockets.
//!
//! The connections are divided among a few [`Room`]s. While the machine is lightly loaded, the driver's own thread
//! serves them all, because handing a request to another thread and back would cost more than serving it. When that
//! thread runs short of time, it lends the rooms to as few I/O threads as will do, and it takes them back when the load has fallen.
//!
//! Each of a node's shards has rooms of its own, and [`dispatch`] carries requests and replies between them.

mod connection;
mod deferred;
mod dispatch;
mod forecast;
#[cfg(test)]
mod hoarding;
mod incoming;
mod incomplete;
mod io_thread;
mod lending;
mod room;
mod room_set;
#[cfg(test)]
mod testing;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rightlink_protocol::{ClientId, Queued};
use rightlink_wire::Response;

pub use self::connection::Arrival;
use self::dispatch::{Dispatcher, Outbox, Requests};
pub use self::dispatch::{Exchange, MAX_QUEUE};
pub use self::incoming::Incoming;
use self::io_thread::{IoThread, Shared};
pub use self::lending::IoThreads;
use self::lending::{IoTime, Lending};
pub use self::room::is_bound;
use self::room::{ROOMS_A_SHARD, Room};
pub use self::room_set::LOOK_AHEAD;
use self::room_set::{PolledRoom, RoomSet};
use crate::meter::Readings;
use crate::runtime::mailbox::{EventLoop, Mailbox};

const CROWD: usize = 256;

/// One shard's share of the connections of clients.
pub struct Clients {
    /// The rooms, while the driver's thread serves them. It is empty while they are lent.
    inline: RoomSet,
    /// One for each room, or none if the rooms are never lent.
    threads: Vec<IoThread>,
    /// How many of them have rooms at present.
    lent_to: usize,
    shared: Arc<Shared>,
    lending: Lending,
    /// What all the I/O threads had worked at the last turn, and the average one.
    total_work: Duration,
    mean_work: Duration,
    /// The requests that other threads have read for this shard.
    requests: Mailbox<(ClientId, Incoming)>,
    /// What the driver's queue held after the last [`Clients::receive`].
    received: usize,
    received_bytes: usize,
    dispatcher: Dispatcher,
    outbox: Outbox,
    io_threads: IoThreads,
}

impl Clients {
    pub fn new(io_threads: IoThreads, driver: &EventLoop, readings: &Readings) -> io::Result<Clients> {
        Clients::reporting_departures(io_threads, driver, readings, None)
    }

    /// Each client is posted to `departed` when its connection has ended, which is after its last request was read.
    pub fn reporting_departures(
        io_threads: IoThreads,
        driver: &EventLoop,
        readings: &Readings,
        departed: Option<Mailbox<ClientId>>,
    ) -> io::Result<Clients> {
        Clients::open(Shared::new(Arc::default(), 0), io_threads, driver, readings, departed)
    }

    /// Opens the rooms of another shard of the same node.
    pub fn for_shard(&self, shard: usize, driver: &EventLoop, readings: &Readings) -> io::Result<Clients> {
        Clients::open(Shared::new(self.exchange().clone(), shard), self.io_threads, driver, readings, None)
    }

    fn open(
        shared: Shared,
        io_threads: IoThreads,
        driver: &EventLoop,
        readings: &Readings,
        departed: Option<Mailbox<ClientId>>,
    ) -> io::Result<Clients> {
        let io_threads = io_threads.at_most(ROOMS_A_SHARD);
        let (count, shared, requests) = (io_threads.count(), Arc::new(shared), driver.mailbox());
        let open_room = |number| {
            let events = EventLoop::new()?;
            let mut room = Room::new(shared.shard * ROOMS_A_SHARD + number, &events, readings.clone())?;
            room.departed = departed.clone();
            Ok(PolledRoom { room, events })
        };
        let inline: Vec<_> = (0..count.max(1)).map(open_room).collect::<io::Result<_>>()?;
        let queues = inline.iter().map(|polled| polled.room.queues.clone()).collect();
        shared.exchange.add_shard(shared.shard, requests.clone(), queues);
        let threads = (0..count).map(|number| IoThread::spawn(number, shared.clone()));
        let mut clients = Clients {
            threads: threads.collect::<io::Result<_>>()?,
            lending: Lending::new(io_threads, Instant::now()),
            inline: RoomSet::new(inline, 1),
            lent_to: 0,
            total_work: Duration::ZERO,
            mean_work: Duration::ZERO,
            requests,
            received: 0,
            received_bytes: 0,
            dispatcher: Dispatcher::new(shared.exchange.clone(), shared.shard),
            outbox: Outbox::new(shared.exchange.clone()),
            io_threads,
            shared,
        };
        clients.inline.redirect_replies_to(&clients.requests);
        clients.follow_load(Instant::now(), 0);
        Ok(clients)
    }

    pub fn exchange(&self) -> &Arc<Exchange> {
        &self.shared.exchange
    }

    #[cfg(test)]
    fn entrances(&self) -> Vec<Mailbox<Arrival>> {
        (0..self.threads.len().max(1)).filter_map(|turn| self.exchange().entrance(0, turn)).cloned().collect()
    }

    /// Sleeps until the `driver`'s own loop has news, there are requests to receive, or the time is up. Returns whether
    /// anything happened before that.
    pub fn wait(&mut self, driver: &mut EventLoop, due: Option<Instant>) -> bool {
        self.inline.wait(driver, due)
    }

    /// Leaves requests in the sockets that the driver's thread serves until that time.
    pub fn gather_until(&mut self, time: Instant) {
        self.inline.pacer.extend_to(time);
    }

    /// Whether I/O threads serve the sockets at present.
    pub fn is_lent(&self) -> bool {
        self.lent_to > 0
    }

    /// Whether more requests can be taken without waiting for any event.
    pub fn is_busy(&self) -> bool {
        self.inline.is_busy() || self.requests.backlog() > 0
    }

    pub fn connections(&self) -> usize {
        self.inline.connections() + self.shared.connections.load(Relaxed)
    }

    /// Whether the connections are so many that nearly every request comes in a packet of its own.
    pub fn has_crowd(&self) -> bool {
        self.connections() >= CROWD
    }

    /// Returns how long the average I/O thread has worked so far, counting all those that may be given rooms.
    pub fn io_work_time(&self) -> Duration {
        self.mean_work
    }

    /// Appends the requests that have arrived for this shard. The caller takes those that it serves off the front.
    pub fn receive(&mut self, queue: &mut Requests) {
        self.receive_beside(0, queue)
    }

    /// Does the same for a caller that has moved some to another queue, where so many `queued_bytes` of their large values still wait.
    pub fn receive_beside(&mut self, queued_bytes: usize, queue: &mut Requests) {
        let bytes_from = |first, queue: &Requests| -> usize {
            queue.range(first..).map(|(_, request)| request.value_bytes()).sum()
        };
        let Shared { exchange, shard, .. } = &*self.shared;
        // A long queue of small requests is not gone through in every turn.
        let (left, left_bytes) =
            (queue.len(), queued_bytes + if self.received_bytes > 0 { bytes_from(0, queue) } else { 0 });
        exchange.note_served(*shard, self.received - left, self.received_bytes - left_bytes);
        self.requests.take_all(queue);
        self.inline.read(&mut self.dispatcher, Some(queue));
        let new_bytes = if exchange.value_bytes.load(Relaxed) > 0 { bytes_from(left, queue) } else { 0 };
        (self.received, self.received_bytes) = (queue.len(), left_bytes + new_bytes);
    }

    pub fn reply(&mut self, client: ClientId, mut response: Response) {
        self.reply_in_place(client, &mut response);
    }

    /// Does the same without moving the response, unless another thread has its client. What is left of it is of no use.
    #[inline]
    pub fn reply_in_place(&mut self, client: ClientId, response: &mut Response) {
        if self.is_inline(client) {
            self.inline.reply(client, response)
        } else {
            self.outbox.reply(client, response)
        }
    }

    /// Begins to fetch what a reply will need, if it is this thread that encodes it. Call it [`LOOK_AHEAD`] replies before.
    #[inline]
    pub fn prefetch(&mut self, client: ClientId, response: &Response) {
        if self.is_inline(client) {
            self.inline.prefetch(client, response);
        }
    }

    #[inline]
    fn is_inline(&self, client: ClientId) -> bool {
        !self.is_lent() && room::room_of(client) / ROOMS_A_SHARD == self.shared.shard
    }

    /// Notes whether this shard is on probation, and returns whether its clients are to be told that the node is.
    pub fn share_probation(&self, is_on_probation: bool) -> bool {
        self.shared.exchange.share_probation(self.shared.shard, is_on_probation)
    }

    /// Sends the replies on their way.
    pub fn flush(&mut self) {
        self.outbox.flush();
        self.inline.flush(&self.shared.exchange);
    }

    /// Lends the rooms or takes them back, if the load calls for it. Call it on the driver's thread, after a flush, at
    /// the end of a turn that found so many `requests` waiting.
    pub fn follow_load(&mut self, now: Instant, requests: usize) {
        let spent = IoTime { cpu: self.shared.cpu_time(), work: self.shared.work_time() };
        let (has_crowd, rooms) = (self.has_crowd(), self.threads.len());
        let allowed = match self.io_threads {
            IoThreads::Fixed(_) => rooms,
            IoThreads::WhenBusy(_) => rooms.min(self.exchange().most_io_threads(has_crowd)),
        };
        let most = (1..=allowed).rfind(|&threads| rooms.is_multiple_of(threads)).unwrap_or(0);
        self.mean_work +=
            (spent.work - std::mem::replace(&mut self.total_work, spent.work)) / most.max(1) as u32;
        let threads = self.lending.threads_wanted(now, requests, has_crowd, spent);
        self.lend_to(threads.min(most));
    }

    fn lend_to(&mut self, threads: usize) {
        if threads == self.lent_to {
            return;
        }
        tracing::debug!(event = "io_threads", threads, "so many I/O threads now serve the clients");
        let borrowers = &self.threads[..std::mem::replace(&mut self.lent_to, threads)];
        if !borrowers.is_empty() {
            borrowers.iter().for_each(IoThread::recall);
            self.inline = RoomSet::merge(borrowers.iter().filter_map(IoThread::take_back));
            self.inline.redirect_replies_to(&self.requests);
        }
        if threads > 0 {
            let sets = std::mem::replace(&mut self.inline, RoomSet::new(Vec::new(), 1)).deal(threads);
            sets.into_iter().zip(&self.threads).for_each(|(rooms, thread)| thread.lend(rooms));
        }
    }
}

impl Drop for Clients {
    /// The I/O threads write the last replies as they give their rooms back.
    fn drop(&mut self) {
        self.lend_to(0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::io::{Read, Write};
    use std::net::TcpStream;
    use std::thread;

    use bytes::{Bytes, BytesMut};
    use rightlink_wire::{MAX_CLIENT_FRAME, Op, Outcome, Request, frame};

    use super::*;
    use crate::net::listener::{Party, Quota};

    const REQUESTS: u64 = 500;
    const PATIENCE: Duration = Duration::from_secs(30);

    /// Sends one lookup after another, so that a single lost request, reply or wake-up stops it.
    fn ask_in_turn(mut socket: TcpStream) {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let (mut input, mut chunk) = (BytesMut::new(), [0; 256]);
        for id in 0..REQUESTS {
            let mut bytes = Vec::new();
            Request::new(id, Op::Get { key: Bytes::new() }).encode_frame(&mut bytes);
            socket.write_all(&bytes).unwrap();
            let reply = loop {
                if let Some(reply) = frame::split(&mut input, MAX_CLIENT_FRAME).unwrap() {
                    break reply;
                }
                let len = socket.read(&mut chunk).unwrap();
                input.extend_from_slice(&chunk[..len]);
            };
            assert_eq!(Response::decode(reply).unwrap().id, id);
        }
    }

    fn large_puts_and_a_lookup(puts: usize) -> Vec<u8> {
        let write = rightlink_wire::Write::Put { key: "key".into(), value: vec![7; 64 << 10].into() };
        let puts = std::iter::repeat_n(Op::Write { id: None, write }, puts);
        let mut bytes = Vec::new();
        for (id, op) in (1..).zip(puts.chain([Op::Get { key: Bytes::new() }])) {
            Request::new(id, op).encode_frame(&mut bytes);
        }
        bytes
    }

    /// Sends 48 MiB of puts, and a lookup on each connection, to a driver that serves none. Returns the bytes in its queue.
    fn flood_with_large_values(io_threads: IoThreads) -> usize {
        const PUTS: usize = 24;
        let mut driver = EventLoop::new().unwrap();
        let mut clients = Clients::new(io_threads, &driver, &Readings::default()).unwrap();
        let flood = |entrance: Mailbox<Arrival>| {
            let (mut socket, arrival) = testing::connect();
            entrance.post(arrival);
            thread::spawn(move || socket.write_all(&large_puts_and_a_lookup(PUTS)).map(|()| socket).unwrap())
        };
        let senders: Vec<_> = clients.entrances().into_iter().cycle().take(32).map(flood).collect();

        let (mut queue, deadline) = (VecDeque::<(_, Incoming)>::new(), Instant::now() + PATIENCE);
        while queue.iter().filter(|(_, request)| matches!(request.op, Op::Get { .. })).count() < senders.len()
        {
            assert!(Instant::now() < deadline, "a lookup was refused");
            clients.wait(&mut driver, Some(Instant::now() + Duration::from_millis(1)));
            clients.receive(&mut queue);
            clients.flush();
        }
        let bytes = queue.drain(..).map(|(_, request)| request.value_bytes()).sum();
        clients.receive(&mut queue);
        assert_eq!(clients.exchange().value_bytes.load(Relaxed), 0);
        bytes
    }

    /// Beyond the budget of 16 MiB, each connection may add the four puts of a modest client.
    #[test]
    fn the_queue_holds_few_large_values_and_still_takes_lookups() {
        for io_threads in [IoThreads::WhenBusy(0), IoThreads::Fixed(2)] {
            let mib = flood_with_large_values(io_threads) >> 20;
            assert!((8..=26).contains(&mib), "{mib} MiB wait");
        }
    }

    /// Each of the hog's connections has only four requests in flight.
    #[test]
    fn a_party_with_many_modest_connections_leaves_room_in_the_queue_for_another() {
        const HOG_CONNECTIONS: usize = 150;
        let mut driver = EventLoop::new().unwrap();
        let mut clients = Clients::new(IoThreads::WhenBusy(0), &driver, &Readings::default()).unwrap();
        let (entrance, mut quota) = (clients.entrances().remove(0), Quota::of_this_process());
        let mut queue = VecDeque::new();
        // Returns the socket, and how many of its four puts were queued. The lookup behind them shows that all were read.
        let mut put_as = |name: &str| {
            let (mut socket, mut arrival) = testing::connect();
            arrival.stream.charge_to(quota.share_for(Party::Named(name.into()), 0).unwrap());
            entrance.post(arrival);
            let sender =
                thread::spawn(move || socket.write_all(&large_puts_and_a_lookup(4)).map(|()| socket));
            let (before, deadline) = (queue.len(), Instant::now() + PATIENCE);
            while !queue
                .range(before..)
                .any(|(_, request): &(_, Incoming)| matches!(request.op, Op::Get { .. }))
            {
                assert!(Instant::now() < deadline, "a lookup was refused");
                clients.wait(&mut driver, Some(Instant::now() + Duration::from_millis(1)));
                clients.receive(&mut queue);
                clients.flush();
            }
            (sender.join().unwrap().unwrap(), queue.len() - before - 1)
        };
        let hog: Vec<_> = (0..HOG_CONNECTIONS).map(|_| put_as("hog")).collect();
        assert_eq!(hog[HOG_CONNECTIONS - 1].1, 0, "the hog has not filled the queue");
        assert_eq!(put_as("other").1, 4);
    }

    #[test]
    fn shards_lend_their_rooms_only_if_the_node_has_cores_to_spare() {
        let (driver, readings) = (EventLoop::new().unwrap(), Readings::default());
        let mut first = Clients::new(IoThreads::WhenBusy(4), &driver, &readings).unwrap();
        let _second = first.for_shard(1, &driver, &readings).unwrap();
        let now = Instant::now();
        for (cores, threads) in [(2, 0), (3, 1), (6, 2)] {
            first.exchange().share_cores(cores);
            first.follow_load(now, MAX_QUEUE);
            assert_eq!(first.lent_to, threads);
        }
    }

    #[test]
    fn a_crowd_gets_two_threads_of_a_node_that_shares_its_cores_as_soon_as_a_few_dozen_requests_wait() {
        let (driver, readings) = (EventLoop::new().unwrap(), Readings::default());
        for (shards, cores, threads) in [(1, 0, 2), (1, 2, 2), (1, 8, 4), (2, 2, 1)] {
            let mut first = Clients::new(IoThreads::WhenBusy(4), &driver, &readings).unwrap();
            let _others = Vec::from_iter((1..shards).map(|shard| first.for_shard(shard, &driver, &readings)));
            first.exchange().share_cores(cores);
            first.follow_load(Instant::now(), 100);
            assert_eq!(first.lent_to, 0);
            first.shared.connections.store(CROWD, Relaxed);
            first.follow_load(Instant::now(), 100);
            assert_eq!(first.lent_to, threads);
        }
    }

    #[test]
    fn nothing_is_lost_while_the_rooms_go_back_and_forth() {
        let mut driver = EventLoop::new().unwrap();
        let mut clients = Clients::new(IoThreads::WhenBusy(2), &driver, &Readings::default()).unwrap();
        let connect = |entrance: Mailbox<Arrival>| {
            let (socket, arrival) = testing::connect();
            entrance.post(arrival);
            thread::spawn(|| ask_in_turn(socket))
        };
        let askers: Vec<_> = clients.entrances().into_iter().map(connect).collect();

        let (mut requests, mut turns, mut unanswered) =
            (VecDeque::new(), 0, askers.len() * REQUESTS as usize);
        while unanswered > 0 {
            let timeout = if clients.is_busy() { Duration::ZERO } else { PATIENCE };
            let is_woken = clients.wait(&mut driver, Some(Instant::now() + timeout));
            assert!(is_woken || timeout.is_zero(), "a wake-up was lost");
            clients.receive(&mut requests);
            unanswered -= requests.len();
            for (client, request) in requests.drain(..) {
                clients.reply(client, Response::plain(request.id, Outcome::Value(None)));
            }
            clients.flush();
            turns += 1;
            clients.lend_to([2, 2, 0, 0, 1, 2, 1, 0][turns % 8]);
        }
        askers.into_iter().for_each(|asker| asker.join().unwrap());
    }
}
