//! A proxy's connections to the machines, on which its clients' requests share packets.
//!
//! Requests are gathered as in Nagle's algorithm, but for a bounded time. A request leaves at once if its machine owes
//! no answer, so a lone caller never waits. Otherwise the connection is written to once in each `gather` period.
//!
//! Clients may ask faster than a link carries. So a connection's buffer is kept short, and the other requests wait in a queue
//! from which those that have been given up are dropped.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use mio::event::Event;
use mio::{Registry, Token};
use rightlink_access::Guard;
use rightlink_protocol::client::ConnectionId;
use rightlink_protocol::proxy::Proxy;
use rightlink_protocol::{ClusterId, Time};
use rightlink_wire::{Address, Hello, MAX_PEER_FRAME, Request, Response};

use super::clock::ProxyClock;
use crate::net::call::Call;
use crate::net::stream::{Input, Stream};
use crate::runtime::mailbox::{EventLoop, Mailbox};

const READ_BYTES: usize = 256 * 1024;
/// This much fills a TLS record and a dozen packets, so waiting for more would save nothing.
const FULL_BATCH_BYTES: usize = 16 * 1024;
/// A request joins a connection's buffer only while that holds less than this, since it cannot be taken out again.
const MAX_UNSENT_BYTES: usize = 256 * 1024;
/// Failed dials are logged at most this often.
const WARNING_PERIOD: Duration = Duration::from_secs(10);

/// What a proxy has sent to the machines. Requests over batches is how many requests share a write.
#[derive(Clone, Copy, Debug, Default)]
pub struct UpstreamCounts {
    /// Connections that are open now.
    pub connections: usize,
    pub requests: u64,
    pub batches: u64,
}

/// Keeps the proxy's connections to one cluster.
#[derive(Clone)]
pub struct Binding {
    /// If it is empty, the first machine that answers fills it.
    pub cluster: Arc<OnceLock<ClusterId>>,
    /// See [`Hello::is_adopted`].
    pub is_adopted: bool,
}

/// See the [module](self).
pub struct Upstream {
    /// By [`ConnectionId::index`].
    links: Vec<Option<Link>>,
    /// The links that have something to read. Like `to_write`, it spares each turn a look at hundreds of idle ones.
    to_read: Vec<usize>,
    /// The links that have something to send.
    to_write: Vec<usize>,
    /// The links that have failed since the proxy was last told.
    failed: Vec<ConnectionId>,
    dialled: Mailbox<Dialled>,
    /// The dials that have completed a step.
    advanced: Mailbox<ConnectionId>,
    binding: Binding,
    guard: Option<Arc<Guard>>,
    registry: Registry,
    gather: Duration,
    counts: UpstreamCounts,
    next_warning: Instant,
    scratch: Vec<u8>,
}

/// One connection to one machine.
struct Link {
    id: ConnectionId,
    /// `None` while it is being dialled.
    stream: Option<Stream>,
    /// Requests for which the stream's buffer has no room yet, each with the time when it came.
    queue: VecDeque<(Instant, Request)>,
    /// Requests that are in the stream's buffer, and have not been written yet.
    gathered: usize,
    /// Requests that have been written, and have no answer yet.
    unanswered: usize,
    /// Until when further requests are gathered.
    gather_until: Instant,
}

/// The end of a dial.
struct Dialled {
    id: ConnectionId,
    address: Address,
    result: io::Result<Stream>,
}

impl Upstream {
    pub fn new(
        events: &EventLoop,
        binding: Binding,
        guard: Option<Arc<Guard>>,
        gather: Duration,
    ) -> io::Result<Upstream> {
        Ok(Upstream {
            links: Vec::new(),
            to_read: Vec::new(),
            to_write: Vec::new(),
            failed: Vec::new(),
            dialled: events.mailbox(),
            advanced: events.mailbox(),
            binding,
            guard,
            registry: events.registry()?,
            gather,
            counts: UpstreamCounts::default(),
            next_warning: Instant::now(),
            scratch: vec![0; READ_BYTES],
        })
    }

    pub fn counts(&self) -> UpstreamCounts {
        self.counts
    }

    /// Whether there is more for [`Upstream::receive`] that no event will announce.
    pub fn is_busy(&self) -> bool {
        !self.to_read.is_empty() || !self.failed.is_empty()
    }

    pub fn handle_event(&mut self, event: &Event) {
        let index = event.token().0;
        if let Some(Link { stream: Some(stream), .. }) = &mut self.links[index] {
            let was_listed = stream.is_readable();
            stream.handle_event(event);
            if stream.is_readable() && !was_listed {
                self.to_read.push(index);
            }
        }
    }

    /// Dials on a thread of its own, since looking up a name blocks and a handshake is slow. The router dials each
    /// machine only once at a time and backs off, which bounds the threads.
    pub fn connect(&mut self, id: ConnectionId, address: Address) {
        if self.links.len() <= id.index() {
            self.links.resize_with(id.index() + 1, || None);
        }
        self.remove(id.index());
        self.links[id.index()] = Some(Link::new(id));
        let (dialled, binding, guard) = (self.dialled.clone(), self.binding.clone(), self.guard.clone());
        let advanced = self.advanced.clone();
        let dial = move || {
            let result = dial(&address, &binding, guard.as_deref(), &|| advanced.post(id));
            dialled.post(Dialled { id, address, result });
        };
        if thread::Builder::new().name("dial".to_owned()).spawn(dial).is_err() {
            self.fail(id.index());
        }
    }

    /// Only buffers the request. [`Upstream::flush`] decides when it leaves.
    pub fn send(&mut self, now: Instant, id: ConnectionId, request: Request) {
        let Some(link) = self.links[id.index()].as_mut().filter(|link| link.id == id) else { return };
        let stream = link.stream.as_mut().expect("the router sends only on a connection that was made");
        if stream.unsent_bytes() == 0 {
            self.to_write.push(id.index());
        }
        link.queue.push_back((now, request));
        link.fill_buffer(now);
    }

    pub fn close(&mut self, id: ConnectionId) {
        if self.links[id.index()].as_ref().is_some_and(|link| link.id == id) {
            self.remove(id.index());
        }
    }

    /// Tells the proxy of the responses that have arrived, and of the connections that were made or lost.
    pub fn receive(&mut self, clock: &mut ProxyClock, proxy: &mut Proxy) {
        let mut steps = VecDeque::new();
        self.advanced.take_all(&mut steps);
        for id in steps {
            let now = clock.now(proxy);
            proxy.handle_dial_step(now, id);
        }
        let mut dials = VecDeque::new();
        self.dialled.take_all(&mut dials);
        dials.into_iter().for_each(|dialled| self.finish_dial(clock.now(proxy), dialled, proxy));
        for index in mem::take(&mut self.to_read) {
            let Some(link) = &mut self.links[index] else { continue };
            match link.read(clock, &mut self.scratch, proxy) {
                Ok(true) => self.to_read.push(index),
                Ok(false) => {}
                Err(_) => self.fail(index),
            }
        }
        for id in self.failed.drain(..) {
            let now = clock.now(proxy);
            proxy.handle_closed(now, id);
        }
    }

    /// Writes the batches that are due, and returns when the next one will be.
    pub fn flush(&mut self, now: Instant) -> Option<Instant> {
        let mut due = None;
        for index in mem::take(&mut self.to_write) {
            let Some(link) = &mut self.links[index] else { continue };
            let Some(stream) = &mut link.stream else { continue };
            if link.unanswered > 0 && now < link.gather_until && stream.unsent_bytes() < FULL_BATCH_BYTES {
                due = Some(link.gather_until.min(due.unwrap_or(link.gather_until)));
                self.to_write.push(index);
                continue;
            }
            let unsent = link.write(now);
            self.counts.batches += u64::from(link.gathered > 0);
            self.counts.requests += link.gathered as u64;
            link.unanswered += mem::take(&mut link.gathered);
            link.gather_until = now + self.gather;
            match unsent {
                Ok(0) => {}
                // The socket is full, and an event will begin the turn in which it has room again.
                Ok(_) => self.to_write.push(index),
                Err(_) => self.fail(index),
            }
        }
        due
    }

    fn finish_dial(&mut self, now: Time, Dialled { id, address, result }: Dialled, proxy: &mut Proxy) {
        let token = Token(id.index());
        let link = self.links[id.index()].as_mut().filter(|link| link.id == id);
        match (result.and_then(|mut stream| stream.watch(&self.registry, token).map(|()| stream)), link) {
            (Ok(stream), Some(link)) => {
                self.to_read.extend(stream.is_readable().then_some(id.index()));
                link.stream = Some(stream);
                self.counts.connections += 1;
                proxy.handle_connected(now, id);
            }
            // The router has given up on this dial.
            (Ok(_), None) => {}
            (Err(error), link) => {
                if link.is_some() {
                    self.fail(id.index());
                }
                if Instant::now() >= self.next_warning {
                    self.next_warning = Instant::now() + WARNING_PERIOD;
                    tracing::warn!("cannot connect to {address}: {error}");
                }
            }
        }
    }

    fn fail(&mut self, index: usize) {
        let id = self.remove(index);
        self.failed.extend(id);
    }

    /// Drops the link at `index`, and returns its id if there was one.
    fn remove(&mut self, index: usize) -> Option<ConnectionId> {
        let link = self.links[index].take()?;
        self.counts.connections -= usize::from(link.stream.is_some());
        self.to_read.retain(|&listed| listed != index);
        self.to_write.retain(|&listed| listed != index);
        Some(link.id)
    }
}

impl Link {
    fn new(id: ConnectionId) -> Link {
        let queue = VecDeque::new();
        Link { id, stream: None, queue, gathered: 0, unanswered: 0, gather_until: Instant::now() }
    }

    /// Moves requests from the queue to the stream's buffer while that has room, and drops those that nobody waits for.
    fn fill_buffer(&mut self, now: Instant) {
        let Some(stream) = &mut self.stream else { return };
        while let Some((came, request)) = self.queue.front_mut() {
            let waited = now.saturating_duration_since(*came);
            // The router waits a ninth longer than it tells the machine, and would take a missing answer for silence.
            if request.time_left.is_none_or(|left| waited <= left + left / 8) {
                if stream.unsent_bytes() >= MAX_UNSENT_BYTES {
                    return;
                }
                request.time_left = request.time_left.map(|left| left.saturating_sub(waited));
                stream.send(|out| request.encode_frame(out));
                self.gathered += 1;
            }
            self.queue.pop_front();
        }
    }

    /// Writes until the socket is full or nothing is left, and returns how many bytes remain in the buffer.
    fn write(&mut self, now: Instant) -> io::Result<usize> {
        while let Some(stream) = &mut self.stream {
            stream.flush()?;
            let (unsent, is_last) = (stream.unsent_bytes(), self.queue.is_empty());
            self.fill_buffer(now);
            if unsent > 0 || is_last {
                return Ok(unsent);
            }
        }
        Ok(0)
    }

    /// Reads once, and hands the responses to the proxy. Returns whether the socket may hold more.
    fn read(&mut self, clock: &mut ProxyClock, scratch: &mut [u8], proxy: &mut Proxy) -> io::Result<bool> {
        let Some(stream) = &mut self.stream else { return Ok(false) };
        if stream.fill(scratch)? == Input::Ended {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // A stamp that is dated before it was given would lengthen the deadlines that are restated by it.
        let now = clock.now(proxy);
        while let Some(frame) = stream.next_frame(MAX_PEER_FRAME).map_err(io::Error::other)? {
            let response = Response::decode(frame).map_err(io::Error::other)?;
            self.unanswered = self.unanswered.saturating_sub(usize::from(!response.is_progress()));
            proxy.handle_response(now, self.id, response);
        }
        if let bytes @ 1.. = stream.take_progress() {
            proxy.handle_part(now, self.id, bytes);
        }
        Ok(stream.is_readable())
    }
}

/// Connects to a machine and greets it. Fails unless it is in the proxy's cluster.
fn dial(
    address: &Address,
    binding: &Binding,
    guard: Option<&Guard>,
    report_step: &dyn Fn(),
) -> io::Result<Stream> {
    let named = binding.cluster.get().map(|cluster| cluster.0);
    let greeting = Hello { wants_progress: true, is_adopted: binding.is_adopted, ..Hello::of_machine(named) };
    let at = rightlink_resolver::resolve(address)?;
    let call = Call::open_in_steps(address, at, guard.map(Guard::credentials), &greeting, report_step)?;
    let theirs = call.cluster.ok_or_else(|| io::Error::other("it is in no cluster yet"))?;
    let ours = *binding.cluster.get_or_init(|| theirs);
    if theirs != ours {
        return Err(io::Error::other(format!("it is in cluster {theirs}, not {ours}")));
    }
    if named.is_none() {
        report_step();
        return dial(address, binding, guard, report_step);
    }
    call.into_stream(guard)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use rightlink_protocol::proxy::Effect;
    use rightlink_tree::MAX_VALUE_BYTES;
    use rightlink_wire::{Op, Write};

    use super::*;

    /// Returns connections of which one is open, with its id and the machine's end of it.
    fn connected(events: &EventLoop) -> (Upstream, ConnectionId, TcpStream) {
        let mut effects = Vec::new();
        Proxy::new(1, &["a".into()]).poll(Time::ZERO, &mut effects);
        let Some(Effect::Connect(id, _)) = effects.pop() else { panic!("a new proxy dials") };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let binding = Binding { cluster: Arc::default(), is_adopted: true };
        let mut upstream = Upstream::new(events, binding, None, Duration::ZERO).unwrap();
        let mut stream = Stream::new(mio::net::TcpStream::from_std(socket));
        stream.watch(&upstream.registry, Token(id.index())).unwrap();
        upstream.links = vec![Some(Link { stream: Some(stream), ..Link::new(id) })];
        upstream.counts.connections = 1;
        (upstream, id, listener.accept().unwrap().0)
    }

    /// They would hold up the requests of all the proxy's clients, and fill its memory.
    #[test]
    fn requests_that_were_given_up_do_not_pile_up_before_a_slow_link() {
        const LIVE: u64 = 200;
        let mut events = EventLoop::new().unwrap();
        let (mut upstream, connection, mut machine) = connected(&events);
        let write = Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() };
        let put = |id, millis| Request {
            time_left: Some(Duration::from_millis(millis)),
            ..Request::new(id, Op::Write { id: None, write: write.clone() })
        };
        let mut now = Instant::now();
        for (id, millis) in [(0, 5); 5000].into_iter().chain((1..=LIVE).map(|id| (id, 2000))) {
            now += Duration::from_millis(1);
            upstream.send(now, connection, put(id, millis));
            upstream.flush(now);
        }
        assert!(upstream.failed.is_empty(), "the connection was closed");

        let reader = thread::spawn(move || {
            machine.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            let mut ids = Vec::new();
            while ids.last() != Some(&LIVE) {
                let mut length = [0; 4];
                machine.read_exact(&mut length).unwrap();
                let mut frame = vec![0; u32::from_be_bytes(length) as usize];
                machine.read_exact(&mut frame).unwrap();
                ids.push(Request::decode(frame.into()).unwrap().id);
            }
            ids
        });
        while !reader.is_finished() {
            events.wait(Some(Duration::from_millis(10))).for_each(|event| upstream.handle_event(event));
            upstream.flush(now);
        }
        let ids = reader.join().unwrap();
        let given_up = ids.iter().take_while(|&&id| id == 0).count();
        assert!(given_up < 1000, "{given_up} were sent, which is more than the sockets hold");
        assert_eq!(ids[given_up..], Vec::from_iter(1..=LIVE));
    }
}
