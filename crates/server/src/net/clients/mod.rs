//! Clients, as the driver sees them: requests come in and replies go out, whichever thread has the sockets.
//!
//! The connections are divided among a few [`Room`]s. While the machine is lightly loaded, the driver's own thread
//! serves them all, because handing a request to another thread and back would cost more than serving it. When that
//! thread runs short of time, it lends each room to an I/O thread, and it takes them back when the load has fallen.

mod connection;
mod forecast;
#[cfg(test)]
mod hoarding;
mod incomplete;
mod io_thread;
mod lending;
mod room;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rightlink_protocol::ClientId;
use rightlink_wire::{Request, Response};

pub use self::connection::Arrival;
use self::io_thread::{IoThread, Shared};
pub use self::lending::IoThreads;
use self::lending::Lending;
use self::room::{Backlog, MAX_ROOMS, Room, large_value_bytes};
pub use self::room::{MAX_QUEUE, is_bound};
use crate::meter::Readings;
use crate::runtime::mailbox::{EventLoop, Mailbox};

/// All the connections of clients.
pub struct Clients {
    /// The rooms, while the driver's thread serves them. It is empty while they are lent.
    inline: Vec<PolledRoom>,
    /// One for each room, or none if the rooms are never lent.
    threads: Vec<IoThread>,
    shared: Arc<Shared>,
    lending: Lending,
    entrances: Vec<Mailbox<Arrival>>,
}

/// A room with the event loop that watches its sockets. The two move between threads together.
struct PolledRoom {
    room: Room,
    events: EventLoop,
}

impl PolledRoom {
    /// Tells the room of the sockets that its event loop has found ready.
    fn handle_events(&mut self) {
        self.events.take_ready().for_each(|event| self.room.handle_event(event));
    }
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
        let count = io_threads.count().min(MAX_ROOMS);
        let open_room = |number| {
            let events = EventLoop::new()?;
            let mut room = Room::new(number, &events, readings.clone())?;
            room.departed = departed.clone();
            Ok(PolledRoom { room, events })
        };
        let inline: Vec<_> = (0..count.max(1)).map(open_room).collect::<io::Result<_>>()?;
        let shared = Arc::new(Shared::new(driver, count));
        let threads =
            (0..count).map(|number| IoThread::spawn(number, &inline[number].events, shared.clone()));
        let mut clients = Clients {
            threads: threads.collect::<io::Result<_>>()?,
            entrances: inline.iter().map(|polled| polled.room.entrance()).collect(),
            lending: Lending::new(io_threads, Instant::now()),
            inline,
            shared,
        };
        clients.follow_load(Instant::now(), 0);
        Ok(clients)
    }

    pub fn entrances(&self) -> Vec<Mailbox<Arrival>> {
        self.entrances.clone()
    }

    /// Whether the driver's thread serves the sockets at present.
    pub fn is_inline(&self) -> bool {
        !self.inline.is_empty()
    }

    /// Returns the event loops on which the driver must wait for requests, besides its own.
    pub fn event_loops(&mut self) -> impl Iterator<Item = &mut EventLoop> {
        self.inline.iter_mut().map(|polled| &mut polled.events)
    }

    /// Whether more requests can be taken without waiting for any event.
    pub fn is_busy(&self) -> bool {
        self.inline.iter().any(|polled| polled.room.is_busy() || polled.events.was_full())
            || self.shared.requests.backlog() > 0
    }

    pub fn connections(&self) -> usize {
        let inline: usize = self.inline.iter().map(|polled| polled.room.connections()).sum();
        inline + self.shared.connections.load(Relaxed)
    }

    /// Returns how long the average I/O thread has worked so far.
    pub fn io_work_time(&self) -> Duration {
        self.shared.work_time()
    }

    /// Appends the requests that have arrived.
    pub fn receive(&mut self, queue: &mut VecDeque<(ClientId, Request)>) {
        let bytes_from = |first, queue: &VecDeque<(ClientId, Request)>| -> usize {
            queue.range(first..).map(|(_, request)| large_value_bytes(request)).sum()
        };
        // A long queue of small requests is not gone through in every turn.
        let left_bytes = if self.shared.taken_bytes.load(Relaxed) > 0 { bytes_from(0, queue) } else { 0 };
        let left = queue.len();
        self.shared.requests.take_all(queue);
        let posted_bytes =
            if self.shared.posted_bytes.load(Relaxed) > 0 { bytes_from(left, queue) } else { 0 };
        let mut backlog = Backlog { requests: queue.len(), value_bytes: left_bytes + posted_bytes };
        for polled in &mut self.inline {
            polled.handle_events();
            polled.room.read(queue, &mut backlog);
        }
        self.shared.taken.store(queue.len(), Relaxed);
        self.shared.taken_bytes.store(backlog.value_bytes, Relaxed);
        self.shared.posted_bytes.fetch_sub(posted_bytes, Relaxed);
    }

    pub fn reply(&mut self, client: ClientId, response: Response) {
        match self.inline.get_mut(room::room_of(client)) {
            Some(polled) => polled.room.reply(client, response),
            None => self.threads[room::room_of(client)].reply(client, response),
        }
    }

    /// Sends the replies on their way.
    pub fn flush(&mut self) {
        self.inline.iter_mut().for_each(|polled| polled.room.flush());
        self.threads.iter_mut().for_each(IoThread::flush);
    }

    /// Lends the rooms or takes them back, if the load calls for it. Call it on the driver's thread, at the end of
    /// a turn that took in so many `requests`.
    pub fn follow_load(&mut self, now: Instant, requests: usize) {
        let should_lend = self.lending.should_lend(now, requests, self.shared.cpu_time());
        self.set_lent(should_lend);
    }

    fn set_lent(&mut self, is_lent: bool) {
        if is_lent {
            self.inline.drain(..).zip(&self.threads).for_each(|(polled, thread)| thread.lend(polled));
        } else if !self.is_inline() {
            self.threads.iter().for_each(IoThread::recall);
            self.inline.extend(self.threads.iter().filter_map(IoThread::take_back));
        }
    }
}

impl Drop for Clients {
    /// The I/O threads write the last replies as they give their rooms back.
    fn drop(&mut self) {
        self.set_lent(false);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread;

    use bytes::{Bytes, BytesMut};
    use rightlink_wire::{MAX_CLIENT_FRAME, Op, Outcome, frame};

    use super::*;
    use crate::net::listener::{Party, Quota};
    use crate::net::stream::Stream;

    const REQUESTS: u64 = 500;
    const PATIENCE: Duration = Duration::from_secs(30);

    /// Sends one lookup after another, so that a single lost request, reply or wake-up stops it.
    fn ask_in_turn(mut socket: TcpStream) {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let (mut input, mut chunk) = (BytesMut::new(), [0; 256]);
        for id in 0..REQUESTS {
            let mut bytes = Vec::new();
            Request {
                id,
                group: None,
                any_replica: false,
                caller: None,
                time_left: None,
                seen: Default::default(),
                validity: Default::default(),
                op: Op::Get { key: Bytes::new() },
            }
            .encode_frame(&mut bytes);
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
            Request {
                id,
                group: None,
                any_replica: false,
                caller: None,
                time_left: None,
                seen: Default::default(),
                validity: Default::default(),
                op,
            }
            .encode_frame(&mut bytes);
        }
        bytes
    }

    /// Sends 48 MiB of puts, and a lookup on each connection, to a driver that serves none. Returns the bytes in its queue.
    fn flood_with_large_values(io_threads: IoThreads) -> usize {
        const PUTS: usize = 24;
        let mut driver = EventLoop::new().unwrap();
        let mut clients = Clients::new(io_threads, &driver, &Readings::default()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let flood = |entrance: Mailbox<Arrival>| {
            let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, _) = listener.accept().unwrap();
            accepted.set_nonblocking(true).unwrap();
            let stream = Stream::new(mio::net::TcpStream::from_std(accepted));
            entrance.post(Arrival { stream, future_cluster: None, unnamed: None, wants_progress: false });
            thread::spawn(move || socket.write_all(&large_puts_and_a_lookup(PUTS)).map(|()| socket).unwrap())
        };
        let senders: Vec<_> = clients.entrances().into_iter().cycle().take(32).map(flood).collect();

        let (mut queue, deadline) = (VecDeque::<(_, Request)>::new(), Instant::now() + PATIENCE);
        while queue.iter().filter(|(_, request)| matches!(request.op, Op::Get { .. })).count() < senders.len()
        {
            assert!(Instant::now() < deadline, "a lookup was refused");
            let mut loops: Vec<_> = clients.event_loops().chain([&mut driver]).collect();
            EventLoop::sleep_on_all(&mut loops, Some(Duration::from_millis(1)));
            clients.receive(&mut queue);
            clients.flush();
        }
        let bytes = queue.drain(..).map(|(_, request)| large_value_bytes(&request)).sum();
        clients.receive(&mut queue);
        assert_eq!(clients.shared.posted_bytes.load(Relaxed) + clients.shared.taken_bytes.load(Relaxed), 0);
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
        let (listener, mut queue) = (TcpListener::bind("127.0.0.1:0").unwrap(), VecDeque::new());
        // Returns the socket, and how many of its four puts were queued. The lookup behind them shows that all were read.
        let mut put_as = |name: &str| {
            let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, _) = listener.accept().unwrap();
            accepted.set_nonblocking(true).unwrap();
            let mut stream = Stream::new(mio::net::TcpStream::from_std(accepted));
            stream.charge_to(quota.share_for(Party::Named(name.into()), 0).unwrap());
            entrance.post(Arrival { stream, future_cluster: None, unnamed: None, wants_progress: false });
            let sender =
                thread::spawn(move || socket.write_all(&large_puts_and_a_lookup(4)).map(|()| socket));
            let (before, deadline) = (queue.len(), Instant::now() + PATIENCE);
            while !queue
                .range(before..)
                .any(|(_, request): &(_, Request)| matches!(request.op, Op::Get { .. }))
            {
                assert!(Instant::now() < deadline, "a lookup was refused");
                let mut loops: Vec<_> = clients.event_loops().chain([&mut driver]).collect();
                EventLoop::sleep_on_all(&mut loops, Some(Duration::from_millis(1)));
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
    fn nothing_is_lost_while_the_rooms_go_back_and_forth() {
        let mut driver = EventLoop::new().unwrap();
        let mut clients = Clients::new(IoThreads::WhenBusy(2), &driver, &Readings::default()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = |entrance: Mailbox<Arrival>| {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, _) = listener.accept().unwrap();
            accepted.set_nonblocking(true).unwrap();
            let stream = Stream::new(mio::net::TcpStream::from_std(accepted));
            entrance.post(Arrival { stream, future_cluster: None, unnamed: None, wants_progress: false });
            thread::spawn(|| ask_in_turn(socket))
        };
        let askers: Vec<_> = clients.entrances().into_iter().map(connect).collect();

        let (mut requests, mut turns, mut unanswered) =
            (VecDeque::new(), 0, askers.len() * REQUESTS as usize);
        while unanswered > 0 {
            let timeout = if clients.is_busy() { Duration::ZERO } else { PATIENCE };
            let mut loops: Vec<_> = clients.event_loops().chain([&mut driver]).collect();
            let is_woken = EventLoop::sleep_on_all(&mut loops, Some(timeout));
            assert!(is_woken || timeout.is_zero(), "a wake-up was lost");
            clients.receive(&mut requests);
            unanswered -= requests.len();
            for (client, request) in requests.drain(..) {
                clients.reply(client, Response::plain(request.id, Outcome::Value(None)));
            }
            clients.flush();
            turns += 1;
            clients.set_lent(turns % 5 < 2);
        }
        askers.into_iter().for_each(|asker| asker.join().unwrap());
    }
}
