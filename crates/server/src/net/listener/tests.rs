//! The listener, on real sockets.

use std::io::{Read, Write};

use bytes::BytesMut;
use rightlink_access::{Authority, Credentials, Identity, Role, Tickets};

use super::*;

#[test]
fn a_crowd_is_told_that_it_is_queued_if_it_asked_and_all_of_it_gets_in() {
    let dir = tempfile::tempdir().unwrap();
    let identity = Identity { name: "either".into(), role: Role::Machine };
    let authority = Authority::create(dir.path()).unwrap();
    let files = authority.issue(&identity, &["127.0.0.1".into()], Authority::USUAL_LIFE).unwrap();
    let guard = Arc::new(Guard::new(Credentials::load(&files).unwrap()));
    guard.open();
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let dial = |asks: bool| {
        let tickets = asks.then(Tickets::default);
        let mut session =
            guard.credentials().dial_with_identity(&address.to_string(), tickets.as_ref()).unwrap().0;
        let (mut socket, mut opening) = (std::net::TcpStream::connect(address).unwrap(), Vec::new());
        session.seal(&mut opening).unwrap();
        socket.write_all(&opening).unwrap();
        (socket, session)
    };
    let was_queued = |(mut socket, mut session): (std::net::TcpStream, Session)| {
        while session.is_handshaking() {
            let mut bytes = [0; 4096];
            let len = socket.read(&mut bytes).unwrap();
            assert_ne!(len, 0, "it was turned out");
            session.open(&bytes[..len], &mut BytesMut::new()).unwrap();
        }
        session.was_queued()
    };
    // They are all there before the listener's first turn.
    let (askers, others) = ([true; 10].map(dial), [false; 10].map(dial));

    let events = EventLoop::new().unwrap();
    let rooms = Rooms {
        clients: Arc::default(),
        driver: events.mailbox(),
        web: None,
        readings: Default::default(),
        format: Default::default(),
        naming: crate::Naming::new(address, true, false),
    };
    let _door = Door::open(listener, Arc::default(), Some((&guard, 1)), rooms).unwrap();
    let told = askers.map(was_queued);
    assert_eq!((&told[..4], &told[4..]), (&[false; 4][..], &[true; 6][..]), "the first four need not wait");
    assert_eq!(others.map(was_queued), [false; 10]);
}
