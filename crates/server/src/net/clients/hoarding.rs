//! Tests of the machine's budgets, with callers that leave replies unread or requests half sent.

use std::collections::{BTreeSet, VecDeque};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use rightlink_access::{Authority, Credentials, Guard, Identity, Role};
use rightlink_protocol::ClientId;
use rightlink_wire::{FailureKind, MAX_CLIENT_FRAME, Op, Outcome, Request, Response, Scan, Scope, frame};

use super::{Arrival, Clients, IoThreads};
use crate::meter::Readings;
use crate::net::listener::{Budget, Party, Quota};
use crate::net::stream::Stream;
use crate::runtime::mailbox::EventLoop;

const PATIENCE: Duration = Duration::from_secs(60);
static LARGE: [u8; 64 << 10] = [7; 64 << 10];

/// Stands in for a machine. The key `large` has a large value, no other has any, a lookup or scan of `stalled` is never answered,
/// and everything else succeeds.
struct Machine {
    clients: Clients,
    driver: EventLoop,
    quota: Quota,
    served: Vec<(ClientId, super::Incoming)>,
    /// While the leader is late, requests pile up in `unanswered`.
    is_late: bool,
    unanswered: VecDeque<(ClientId, super::Incoming)>,
}

struct Caller {
    socket: TcpStream,
    input: BytesMut,
}

impl Machine {
    fn new() -> Machine {
        let driver = EventLoop::new().unwrap();
        let clients = Clients::new(IoThreads::WhenBusy(0), &driver, &Readings::default()).unwrap();
        let (served, is_late, unanswered) = Default::default();
        Machine { clients, driver, quota: Quota::of_this_process(), served, is_late, unanswered }
    }

    fn connect(&mut self, party: &str) -> Caller {
        let (socket, mut arrival) = super::testing::connect();
        socket.set_nonblocking(true).and_then(|()| socket.set_nodelay(true)).unwrap();
        // The kernel is not to hide much of what is unread.
        socket2::SockRef::from(arrival.stream.socket()).set_send_buffer_size(128 << 10).unwrap();
        arrival.stream.charge_to(self.quota.share_for(Party::Named(party.into()), 0).unwrap());
        self.clients.entrances()[0].post(arrival);
        Caller { socket, input: BytesMut::new() }
    }

    /// Returns whether anything happened within `timeout`.
    fn turn(&mut self, timeout: Duration) -> bool {
        let is_busy = self.clients.is_busy();
        let has_news = self.clients.wait(&mut self.driver, Some(Instant::now() + timeout));
        let mut requests = VecDeque::new();
        self.clients.receive(&mut requests);
        self.unanswered.append(&mut requests);
        while !self.is_late
            && let Some((client, request)) = self.unanswered.pop_front()
        {
            let outcome = match &request.op {
                Op::Get { key } if key == "stalled" => continue,
                Op::Scan(scan) if scan.from == "stalled" => continue,
                Op::Get { key } => Outcome::Value((key == "large").then_some(Bytes::from_static(&LARGE))),
                _ => Outcome::Written,
            };
            self.clients.reply(client, Response::plain(request.id, outcome));
            self.served.push((client, request));
        }
        self.clients.flush();
        is_busy || has_news
    }

    fn run_until_idle(&mut self) {
        while self.turn(Duration::from_millis(50)) {}
    }

    fn send(&mut self, caller: &mut Caller, mut bytes: &[u8]) {
        let deadline = Instant::now() + PATIENCE;
        while !bytes.is_empty() {
            assert!(Instant::now() < deadline, "the machine does not read");
            match caller.socket.write(bytes) {
                Ok(len) => bytes = &bytes[len..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => _ = self.turn(Duration::ZERO),
                Err(error) => panic!("{error}"),
            }
        }
    }

    fn next_reply(&mut self, caller: &mut Caller) -> Response {
        let (deadline, mut chunk) = (Instant::now() + PATIENCE, [0; 32 << 10]);
        loop {
            if let Some(frame) = frame::split(&mut caller.input, MAX_CLIENT_FRAME).unwrap() {
                return Response::decode(frame).unwrap();
            }
            assert!(Instant::now() < deadline, "no reply came");
            match caller.socket.read(&mut chunk) {
                Ok(0) => panic!("the connection was closed"),
                Ok(len) => caller.input.extend_from_slice(&chunk[..len]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    _ = self.turn(Duration::from_millis(1))
                }
                Err(error) => panic!("{error}"),
            }
        }
    }

    /// Reads so many replies, and returns how many were not refusals.
    fn count_served(&mut self, caller: &mut Caller, replies: usize) -> usize {
        (0..replies).filter(|_| !is_refusal(&self.next_reply(caller))).count()
    }
}

fn is_refusal(response: &Response) -> bool {
    matches!(&response.outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded)
}

fn encode(id: u64, op: Op) -> Vec<u8> {
    let mut bytes = Vec::new();
    Request::new(id, op).encode_frame(&mut bytes);
    bytes
}

fn lookups(key: &'static str, count: usize) -> Vec<u8> {
    encode(1, Op::Get { key: key.into() }).repeat(count)
}

#[test]
fn slow_readers_of_many_parties_are_held_back_and_lose_nothing() {
    let mut machine = Machine::new();
    let mut slow: Vec<_> = (0..30).map(|party| machine.connect(&party.to_string())).collect();
    slow.iter_mut().for_each(|caller| machine.send(caller, &lookups("large", 100)));
    machine.run_until_idle();
    let built_mib = (machine.served.len() * LARGE.len()) >> 20;
    assert!(built_mib < 64, "replies of {built_mib} MiB were built");

    let mut other = machine.connect("other");
    machine.send(&mut other, &[lookups("large", 20), lookups("small", 1000)].concat());
    assert_eq!(machine.count_served(&mut other, 1020), 1020);
    // The last has no help from those who hold the budget.
    slow.iter_mut().rev().for_each(|caller| assert_eq!(machine.count_served(caller, 100), 100));
}

/// Bugs 641 and 795: every forecast lapses, and then all the answers come.
#[test]
fn slow_readers_lose_nothing_to_a_late_leader_and_leave_room_for_another_caller() {
    const LOOKUPS: u64 = 200;
    let mut machine = Machine { is_late: true, ..Machine::new() };
    let mut slow: Vec<_> = (0..12).map(|party| machine.connect(&party.to_string())).collect();
    let requests = Vec::from_iter((0..LOOKUPS).flat_map(|id| encode(id, Op::Get { key: "large".into() })));
    slow.iter_mut().for_each(|caller| machine.send(caller, &requests));
    // One has nothing more to say, which must not cost it its answers.
    slow[0].socket.shutdown(std::net::Shutdown::Write).unwrap();
    let deadline = Instant::now() + PATIENCE;
    while machine.unanswered.len() < slow.len() * LOOKUPS as usize {
        assert!(Instant::now() < deadline, "the forecasts do not lapse");
        machine.turn(Duration::from_millis(5));
    }
    machine.is_late = false;
    machine.run_until_idle();

    let mut other = machine.connect("other");
    machine.send(&mut other, &lookups("large", 20));
    assert_eq!(machine.count_served(&mut other, 20), 20);
    for caller in slow.iter_mut().rev() {
        let replies = (0..LOOKUPS).map(|_| machine.next_reply(caller));
        let served = BTreeSet::from_iter(replies.filter(|reply| !is_refusal(reply)).map(|reply| reply.id));
        assert_eq!(served.len(), LOOKUPS as usize);
    }
}

#[test]
fn a_ping_behind_one_stalled_request_is_answered_though_its_party_has_no_room() {
    let mut machine = Machine::new();
    let mut slow: Vec<_> = (0..4).map(|_| machine.connect("party")).collect();
    slow.iter_mut().for_each(|caller| machine.send(caller, &lookups("large", 200)));
    machine.run_until_idle();
    let mut caller = machine.connect("party");
    machine.send(&mut caller, &[lookups("stalled", 1), encode(2, Op::Ping)].concat());
    assert_eq!(machine.next_reply(&mut caller).outcome, Outcome::Pong);
}

/// Bug 543: each scan is forecast to bring the largest page.
#[test]
fn a_lookup_is_served_while_scans_on_its_connection_wait_for_a_dead_group() {
    let is_served_behind = |scans| {
        let mut machine = Machine::new();
        let mut caller = machine.connect("party");
        let scan = Scan { from: "stalled".into(), to: None, reverse: false, max_rows: 0, max_bytes: 0 };
        machine.send(&mut caller, &[encode(1, Op::Scan(scan)).repeat(scans), lookups("small", 1)].concat());
        while machine.served.is_empty() && machine.turn(Duration::from_secs(2)) {}
        !machine.served.is_empty()
    };
    assert!(is_served_behind(10));
    assert!([200, 4000].into_iter().all(is_served_behind), "the lookup waits behind the scans");
}

#[test]
fn a_party_that_misleads_the_forecast_loses_only_its_own_answers() {
    let mut machine = Machine::new();
    let mut hog: Vec<_> = (0..20).map(|_| machine.connect("hog")).collect();
    for caller in &mut hog {
        machine.send(caller, &lookups("small", 200));
        assert_eq!(machine.count_served(caller, 200), 200);
    }
    hog.iter_mut().for_each(|caller| machine.send(caller, &lookups("large", 200)));
    machine.run_until_idle();

    let mut other = machine.connect("other");
    machine.send(&mut other, &lookups("large", 200));
    assert_eq!(machine.count_served(&mut other, 200), 200);
    let kept: usize = hog.iter_mut().map(|caller| machine.count_served(caller, 200)).sum();
    assert!(kept * LARGE.len() < 64 << 20, "{kept} answers were kept");
}

fn put(id: u64, value_bytes: usize) -> Vec<u8> {
    let write = rightlink_wire::Write::Put { key: "key".into(), value: vec![7; value_bytes].into() };
    encode(id, Op::Write { id: None, write })
}

/// Leaves the last byte of a large request unsent on each of 100 connections. Their ids count from 1,000.
fn leave_half_sent(machine: &mut Machine, party_of: impl Fn(u64) -> String) -> Vec<Caller> {
    let begin = |number| {
        let (mut caller, request) =
            (machine.connect(&party_of(number)), encode(1000 + number, Op::Admin(vec![7; 500_000].into())));
        machine.send(&mut caller, &request[..request.len() - 1]);
        while machine.turn(Duration::ZERO) {}
        caller
    };
    let callers = (0..100).map(begin).collect();
    machine.run_until_idle();
    callers
}

#[test]
fn a_half_sent_request_without_room_is_refused_and_its_connection_goes_on() {
    let mut machine = Machine::new();
    let mut callers = leave_half_sent(&mut machine, |number| number.to_string());

    // A request that has arrived whole needs no room.
    let mut other = machine.connect("other");
    machine.send(&mut other, &[put(1, 20_000), lookups("small", 100)].concat());
    assert_eq!(machine.count_served(&mut other, 101), 101);

    let mut kept = 0;
    for (id, caller) in (1000..).zip(&mut callers) {
        machine.send(caller, &[&[7][..], &lookups("small", 1)].concat());
        let reply = machine.next_reply(caller);
        let was_served = machine.served.iter().any(|(_, request)| request.id == id);
        assert_eq!((reply.id, is_refusal(&reply)), (id, !was_served));
        assert_eq!(machine.next_reply(caller).outcome, Outcome::Value(None));
        kept += usize::from(was_served);
    }
    assert!((1..=(32 << 20) / 500_000).contains(&kept), "{kept} requests were kept");
}

#[test]
fn one_party_that_finishes_no_request_leaves_room_for_those_of_another() {
    let mut machine = Machine::new();
    let _hog = leave_half_sent(&mut machine, |_| "hog".into());
    let (mut other, request) = (machine.connect("other"), put(1, LARGE.len()));
    for piece in request.chunks(30_000) {
        machine.send(&mut other, piece);
        machine.run_until_idle();
    }
    assert_eq!(machine.next_reply(&mut other).outcome, Outcome::Written);
}

#[test]
fn bytes_that_add_nothing_to_a_half_sent_request_do_not_hold_up_the_machine() {
    let dir = tempfile::tempdir().unwrap();
    let identity = Identity { name: "either".into(), role: Role::Machine };
    let authority = Authority::create(dir.path()).unwrap();
    let files = authority.issue(&identity, &["127.0.0.1".into()], Authority::USUAL_LIFE).unwrap();
    let (guard, mut machine) = (Guard::new(Credentials::load(&files).unwrap()), Machine::new());
    guard.open();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(1 << 20).unwrap();
    let address = listener.local_addr().unwrap();
    let (mut socket, mut accepted) = (TcpStream::connect(address).unwrap(), listener.accept().unwrap().0);
    // The caller answers the handshake, since only that side's session can be made to send a `close_notify`.
    let mut theirs = guard.credentials().answer().unwrap();
    let mut ours = guard.credentials().dial(&address.to_string()).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| theirs.shake_hands(&mut socket).unwrap());
        ours.shake_hands(&mut accepted).unwrap();
    });

    // TLS ignores all that follows a `close_notify`. Padded records would do as well.
    let (request, mut theirs, mut bytes) = (put(1, 10_000), theirs.into_answered().unwrap(), Vec::new());
    theirs.writer().write_all(&request[..request.len() - 1]).unwrap();
    theirs.send_close_notify();
    while theirs.write_tls(&mut bytes).unwrap() > 0 {}
    bytes.resize(150_000, 0);
    socket.set_write_timeout(Some(PATIENCE)).and_then(|()| socket.write_all(&bytes)).unwrap();
    let deadline = Instant::now() + PATIENCE;
    while accepted.peek(&mut bytes).unwrap() < bytes.len() {
        assert!(Instant::now() < deadline, "the socket is too small");
    }

    accepted.set_nonblocking(true).unwrap();
    let (unread, pass) = (accepted.try_clone().unwrap(), guard.issue_pass(&ours).unwrap().unwrap());
    let mut stream = Stream::secure(mio::net::TcpStream::from_std(accepted), ours, pass);
    let [mut hoard, share] =
        ["hog"; 2].map(|name| machine.quota.share_for(Party::Named(name.into()), 0).unwrap());
    hoard.holding.set(Budget::Input, 1 << 30);
    stream.charge_to(share);
    machine.clients.entrances()[0].post(Arrival {
        stream,
        future_cluster: None,
        is_unnamed: false,
        old_proxy: None,
        wants_progress: false,
        shard: 0,
    });
    // No turn may go on for as long as the caller keeps sending.
    let mut left = bytes.len();
    while left > 0 {
        assert!(Instant::now() < deadline, "the machine does not read");
        machine.turn(Duration::ZERO);
        let before = std::mem::replace(&mut left, unread.peek(&mut bytes).unwrap_or(0));
        assert!(before - left < 100_000, "one turn read {} bytes", before - left);
    }
}

#[test]
fn a_request_that_waits_keeps_nothing_that_was_read_with_it() {
    let mut machine = Machine::new();
    let mut caller = machine.connect("caller");
    machine.send(&mut caller, &lookups("small", 2));
    assert_eq!(machine.count_served(&mut caller, 2), 2);
    assert!(
        machine.served.iter().all(|(_, request)| matches!(&request.op, Op::Get { key } if key.is_unique()))
    );
}

/// Bug 790: a proxy would add its own fields, and the machine would close the connection that all its callers share.
#[test]
fn a_tables_name_that_fills_the_frame_is_not_passed_on() {
    let (mut machine, mut bytes) = (Machine::new(), Vec::new());
    let mut caller = machine.connect("caller");
    let scope = Scope::Table("x".repeat(MAX_CLIENT_FRAME - 100).into());
    Request { scope, ..Request::new(1, Op::Get { key: "small".into() }) }.encode_frame(&mut bytes);
    machine.send(&mut caller, &bytes);
    let outcome = machine.next_reply(&mut caller).outcome;
    assert!(
        matches!(outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Invalid && failure.message.len() < 200)
    );
    assert!(machine.served.is_empty());
}

#[test]
fn neither_padding_nor_a_key_that_is_too_long_waits_in_the_queue() {
    let mut machine = Machine::new();
    let mut caller = machine.connect("caller");
    let too_long = encode(1, Op::Get { key: Bytes::from_static(&LARGE) });
    // Of a field that comes twice, protobuf keeps the last.
    let mut padded = Vec::new();
    frame::write(&mut padded, |out| out.extend([&too_long[4..], &lookups("small", 1)[4..]].concat()));
    machine.send(&mut caller, &[too_long, padded].concat());
    assert!(
        matches!(machine.next_reply(&mut caller).outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Invalid)
    );
    assert_eq!(machine.next_reply(&mut caller).outcome, Outcome::Value(None));
    let share = machine.quota.share_for(Party::Named("caller".into()), 0).unwrap();
    assert_eq!((machine.served.len(), share.party_bytes()), (1, 0));
}
