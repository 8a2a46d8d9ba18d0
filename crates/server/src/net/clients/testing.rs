//! How the tests of this module connect a client.

use std::net::{TcpListener, TcpStream};

use super::Arrival;
use crate::net::stream::Stream;

/// Returns the client's end of a new connection, and the machine's as the door would pass it on.
pub fn connect() -> (TcpStream, Arrival) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (accepted, _) = listener.accept().unwrap();
    accepted.set_nonblocking(true).and_then(|()| accepted.set_nodelay(true)).unwrap();
    let stream = Stream::new(mio::net::TcpStream::from_std(accepted));
    (
        socket,
        Arrival {
            stream,
            future_cluster: None,
            is_unnamed: false,
            old_proxy: None,
            wants_progress: false,
            shard: 0,
        },
    )
}
