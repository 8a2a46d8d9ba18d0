//! Real sockets, and a clock that the test can push forward.

use std::sync::Arc;

use super::*;
use crate::net::listener::{Door, Rooms};
use crate::runtime::mailbox::{EventLoop, Worker};

struct End {
    peers: Peers,
    events: EventLoop,
    notices: Mailbox<Notice>,
    heard: Vec<PeerEvent>,
    clock_lead: Duration,
    /// Callers wait at the door meanwhile.
    is_distracted: bool,
    _door: Worker,
}

impl End {
    fn new(id: u32) -> End {
        let listener = listener::listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        let events = EventLoop::new().unwrap();
        let notices = events.mailbox();
        let rooms = Rooms {
            clients: Default::default(),
            driver: notices.clone(),
            web: None,
            readings: Default::default(),
            format: Default::default(),
            naming: crate::Naming::new(([127, 0, 0, 1], 1).into(), false, false),
        };
        let _door = Door::open(listener, Arc::default(), None, rooms).unwrap();
        let me = Me {
            socket: None,
            cluster: ClusterId(1),
            machine: MachineId(id),
            start: Start(0),
            address,
            format: Default::default(),
        };
        let peers = Peers::new(Instant::now(), me, events.registry().unwrap(), notices.clone(), None);
        End {
            peers,
            events,
            notices,
            heard: Vec::new(),
            clock_lead: Duration::ZERO,
            is_distracted: false,
            _door,
        }
    }

    fn name(&self) -> (MachineId, Address) {
        (self.peers.me.machine, self.peers.me.address.clone())
    }

    fn send(&mut self, (to, address): (MachineId, Address), bytes: &[u8]) {
        self.peers.send(Instant::now() + self.clock_lead, (to, None), address, |out| out.extend(bytes));
    }

    fn turn(&mut self) {
        self.events.wait(Some(Duration::from_millis(1))).for_each(|event| self.peers.handle_event(event));
        let now = Instant::now() + self.clock_lead;
        let mut notices = VecDeque::new();
        if !self.is_distracted {
            self.notices.take_all(&mut notices);
        }
        for notice in notices {
            match notice {
                Notice::Caller(caller) => self.peers.handle_caller(now, caller),
                Notice::Resolved(peer, found) => self.peers.handle_resolved(now, peer, found),
                _ => unreachable!(),
            }
        }
        self.peers.receive(now, |event| self.heard.push(event));
        self.peers.flush(now);
    }

    /// The two ends of the link on which it sends to its only peer.
    fn route(&self) -> Option<[SocketAddr; 2]> {
        let socket = self.peers.links[*self.peers.peers.values().next()?.links.last()?].stream.socket();
        Some([socket.local_addr().unwrap(), socket.peer_addr().unwrap()])
    }
}

fn until<const N: usize>(mut ends: [&mut End; N], done: impl Fn(&[&mut End; N]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !done(&ends) {
        assert!(Instant::now() < deadline, "heard only {:?}", ends.map(|end| end.heard.len()));
        ends.iter_mut().for_each(|end| end.turn());
    }
}

fn frame(from: u32, bytes: &'static [u8]) -> PeerEvent {
    PeerEvent::Frame(MachineId(from), Bytes::from_static(bytes))
}

fn linked_pair() -> (End, End) {
    let (mut a, mut b) = (End::new(1), End::new(2));
    a.send(b.name(), b"ping");
    until([&mut a, &mut b], |[_, b]| b.heard == [frame(1, b"ping")]);
    b.send(a.name(), b"pong");
    until([&mut a, &mut b], |[a, _]| a.heard == [frame(2, b"pong")]);
    a.heard.clear();
    b.heard.clear();
    (a, b)
}

#[test]
fn one_link_carries_both_ways() {
    let (a, b) = linked_pair();
    assert_eq!((a.peers.links.len(), b.peers.links.len()), (1, 1));
}

#[test]
fn what_one_link_brings_is_handed_over_before_the_next_is_read() {
    let (mut a, mut b) = linked_pair();
    let mut c = End::new(3);
    c.send(b.name(), b"hello");
    until([&mut b, &mut c], |[b, _]| b.heard == [frame(3, b"hello")]);
    let name = b.name();
    a.send(name.clone(), b"first");
    a.peers.flush(Instant::now());
    c.send(name.clone(), b"second");
    c.peers.flush(Instant::now());
    while b.peers.links.iter().any(|(_, link)| !link.stream.is_readable()) {
        b.events.wait(Some(Duration::from_millis(1))).for_each(|event| b.peers.handle_event(event));
    }
    let socket = b.peers.links[b.peers.peers[&MachineId(3)].links[0]].stream.socket();
    let (unread, mut heard) = (rustix::io::dup(socket).unwrap(), Vec::new());
    b.peers.receive(Instant::now(), |event| {
        heard.push((event, rustix::io::ioctl_fionread(&unread).unwrap() > 0))
    });
    assert_eq!(heard, [(frame(1, b"first"), true), (frame(3, b"second"), false)]);
}

#[test]
fn machines_that_dial_at_once_settle_on_one_link() {
    let (mut a, mut b) = (End::new(1), End::new(2));
    a.send(b.name(), b"ping");
    b.send(a.name(), b"pong");
    // The dials cross only if each has greeted the other before it hears the other's greeting.
    (a.is_distracted, b.is_distracted) = (true, true);
    until([&mut a, &mut b], |ends| ends.iter().all(|end| end.notices.backlog() == 1));
    (a.is_distracted, b.is_distracted) = (false, false);
    until([&mut a, &mut b], |ends| {
        ends.iter().all(|end| end.peers.links.len() == 2 && !end.heard.is_empty())
    });
    let [near, far] = a.route().unwrap();
    assert_eq!(b.route(), Some([far, near]));
    assert_eq!((a.heard, b.heard), (vec![frame(2, b"pong")], vec![frame(1, b"ping")]));
}

#[test]
fn a_call_overtakes_a_dial_that_has_not_got_through() {
    let (mut a, mut b) = (End::new(1), End::new(2));
    b.send(a.name(), b"pong");
    while a.notices.backlog() == 0 {
        b.turn();
    }
    a.send(b.name(), b"ping");
    a.peers.flush(Instant::now());
    until([&mut a, &mut b], |ends| ends.iter().all(|end| !end.heard.is_empty()));
    assert_eq!((a.peers.links.len(), b.peers.links.len()), (1, 1));
    assert_eq!((a.heard, b.heard), (vec![frame(2, b"pong")], vec![frame(1, b"ping")]));
}

#[test]
fn a_greeting_whose_answer_is_lost_is_given_up_and_the_peer_is_dialled_again() {
    let (mut a, mut b) = (End::new(1), End::new(2));
    b.is_distracted = true;
    a.send(b.name(), b"lost");
    until([&mut a, &mut b], |[_, b]| b.notices.backlog() == 1);
    let mut never_answered = VecDeque::new();
    b.notices.take_all(&mut never_answered);
    (b.is_distracted, a.clock_lead) = (false, GIVE_UP_AFTER);
    until([&mut a], |[a]| a.heard == [PeerEvent::LinkClosed(MachineId(2), None)]);
    a.send(b.name(), b"ping");
    until([&mut a, &mut b], |[_, b]| b.heard == [frame(1, b"ping")]);
}

/// Bug 564. The clock moves only here, so each of the two round trips takes three quarters of the time that it may.
#[test]
fn a_slow_dial_leaves_the_greeting_its_own_time() {
    let (mut a, b) = (End::new(1), End::new(2));
    let (began, round_trip) = (Instant::now(), GIVE_UP_AFTER * 3 / 4);
    let (id, address) = b.name();
    let stream = Stream::new(mio::net::TcpStream::connect(address.parse().unwrap()).unwrap());
    a.send(b.name(), b"ping");
    a.peers.begin_link(began, id, Link::dialled(began, id, stream));
    let slot = a.peers.peers[&id].dial.unwrap();
    while a.peers.links[slot].stage == Stage::Connecting {
        a.peers.read(began + round_trip, slot).unwrap();
    }
    a.peers.close_unanswered_links(began + 2 * round_trip);
    assert!(a.peers.links.get(slot).is_some());
    a.peers.close_unanswered_links(began + round_trip + GIVE_UP_AFTER);
    assert!(a.peers.links.get(slot).is_none());
}

#[test]
fn a_death_is_reported_and_so_is_each_refused_dial() {
    let (mut a, b) = linked_pair();
    let name = b.name();
    drop(b);
    for reports in 1..=3 {
        until([&mut a], |[a]| a.heard.len() == reports);
        a.send(name.clone(), b"anyone?");
    }
    assert!(a.heard.iter().all(|event| matches!(event, PeerEvent::LinkClosed(peer, _) if *peer == name.0)));
}

#[test]
fn a_stale_link_closes_unreported_if_a_newer_one_lives() {
    let (mut a, old_b) = linked_pair();
    let mut new_b = End::new(2);
    new_b.send(a.name(), b"back");
    until([&mut a, &mut new_b], |[a, _]| !a.heard.is_empty());
    drop(old_b);
    until([&mut a], |[a]| a.peers.links.len() == 1);
    assert_eq!(a.heard, [frame(2, b"back")]);
}

#[test]
fn a_second_process_of_a_peer_takes_neither_its_traffic_nor_its_link_away() {
    let (mut a, mut b) = linked_pair();
    let mut twin = End::new(2);
    twin.peers.me.start = Start(1);
    twin.send(a.name(), b"me too");
    until([&mut a, &mut twin], |[a, _]| !a.heard.is_empty());
    for (start, bytes) in [(Start(0), b"first"), (Start(1), b"other")] {
        a.peers.send(Instant::now(), (MachineId(2), Some(start)), b.name().1, |out| out.extend(bytes));
    }
    until([&mut a, &mut b, &mut twin], |[_, b, twin]| b.heard.len() + twin.heard.len() == 2);
    assert_eq!((&b.heard, &twin.heard), (&vec![frame(1, b"first")], &vec![frame(1, b"other")]));

    drop(twin);
    until([&mut a], |[a]| a.heard.len() == 2);
    assert_eq!(a.heard[1], PeerEvent::LinkClosed(MachineId(2), Some(Start(1))));
    assert_eq!(a.peers.peers[&MachineId(2)].links.len(), 1);
}

#[test]
fn an_idle_link_parts_without_alarm_or_loss() {
    let (mut a, mut b) = linked_pair();
    a.clock_lead = IDLE;
    a.turn();
    b.send(a.name(), b"crosses the goodbye");
    until([&mut a, &mut b], |ends| ends.iter().all(|end| end.peers.links.is_empty()));
    b.send(a.name(), b"dials again");
    until([&mut a, &mut b], |[a, _]| a.heard.len() == 2);
    assert_eq!(a.heard, [frame(2, b"crosses the goodbye"), frame(2, b"dials again")]);
    assert_eq!(b.heard, []);
}

#[test]
fn surplus_links_are_closed_but_not_one_in_use() {
    let (mut a, mut b) = linked_pair();
    let route = a.route();
    let crowd = WANTED_LINKS + 10;
    for id in 3..crowd as u32 + 3 {
        // One end plays the whole crowd, by dialling under a new name each time.
        let mut socket = std::net::TcpStream::connect(&*a.name().1).unwrap();
        let mut hello = Vec::new();
        b.peers.me.machine = MachineId(id);
        b.peers.me.hello_to(MachineId(1), false).encode_frame(&mut hello);
        io::Write::write_all(&mut socket, &hello).unwrap();
        std::thread::spawn(move || io::copy(&mut socket, &mut io::sink()));
    }
    until([&mut a], |[a]| a.peers.links.len() == crowd + 1);
    while a.peers.links.len() > WANTED_LINKS {
        a.clock_lead += SWEEP_EVERY;
        a.send((MachineId(2), b.name().1), b"heartbeat");
        a.turn();
    }
    assert_eq!((a.peers.links.len(), a.route(), a.heard), (WANTED_LINKS, route, vec![]));
}

#[test]
fn whole_envelopes_are_dropped_when_a_peer_is_far_behind() {
    let (mut a, mut b) = linked_pair();
    let envelope = vec![7; 1 << 20];
    (0..100).for_each(|_| a.send(b.name(), &envelope));
    until([&mut a, &mut b], |[_, b]| b.heard.len() == MAX_UNSENT_BYTES / envelope.len());
    a.send(b.name(), b"last");
    until([&mut a, &mut b], |[_, b]| b.heard.last() == Some(&frame(1, b"last")));
    assert_eq!(b.heard.len(), MAX_UNSENT_BYTES / envelope.len() + 1);
}

#[test]
#[should_panic(expected = "was not sent in pieces")]
fn an_envelope_that_is_larger_than_a_frame_is_a_bug() {
    let (mut a, b) = linked_pair();
    a.send(b.name(), &vec![7; MAX_PEER_FRAME + 1]);
}

#[test]
fn a_peer_can_be_named_and_must_be_the_one_that_was_meant() {
    let (mut a, mut b) = (End::new(1), End::new(2));
    let by_name: Address = b.name().1.replace("127.0.0.1", "localhost").into();
    a.send((MachineId(3), by_name.clone()), b"not for b");
    a.send((MachineId(2), by_name), b"for b");
    until([&mut a, &mut b], |ends| ends.iter().all(|end| !end.heard.is_empty()));
    assert_eq!(
        (a.heard, b.heard),
        (vec![PeerEvent::LinkClosed(MachineId(3), None)], vec![frame(1, b"for b")])
    );
}

/// Returns an address that leads to `to` once, and flips one bit of what is sent there, counted from the end of the greeting.
fn faulty_switch(to: Address, bit: usize) -> Address {
    use io::{Read, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string().into();
    std::thread::spawn(move || -> io::Result<()> {
        let (mut near, mut far) = (listener.accept()?.0, std::net::TcpStream::connect(&*to)?);
        let (mut source, mut sink) = (far.try_clone()?, near.try_clone()?);
        std::thread::spawn(move || io::copy(&mut source, &mut sink));
        far.set_nodelay(true)?;
        let mut length = [0; 4];
        near.read_exact(&mut length)?;
        far.write_all(&length)?;
        let place = u32::from_be_bytes(length) as usize + bit / 8;
        let mut bytes = io::BufReader::new(near).bytes().enumerate();
        bytes.try_for_each(|(at, byte)| far.write_all(&[byte? ^ u8::from(at == place) << (bit % 8)]))
    });
    address
}

#[test]
fn a_flipped_bit_ends_the_link_and_delivers_nothing() {
    // These are bits of the length, of the checks and of the envelope.
    for bit in (0..20 * 8).rev().step_by(3) {
        let (mut a, mut b) = (End::new(1), End::new(2));
        a.send((MachineId(2), faulty_switch(b.name().1, bit)), b"deliver to dock 4");
        until([&mut a, &mut b], |[_, b]| !b.heard.is_empty());
        assert_eq!(b.heard, [PeerEvent::LinkClosed(MachineId(1), Some(Start(0)))], "bit {bit}");
    }
}
