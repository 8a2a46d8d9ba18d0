//! The simplest client: it knows no routes, and sends every request to the one machine that it knows.

use std::io::{Read, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_wire::{FailureKind, Hello, Op, Outcome, Request, Response};

use super::PATIENCE;

pub struct RawConnection {
    pub stream: TcpStream,
}

impl RawConnection {
    pub fn open(address: &str) -> RawConnection {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).and_then(|()| stream.set_read_timeout(Some(PATIENCE))).unwrap();
        let mut connection = RawConnection { stream };
        let hello = Hello::decode(connection.exchange(|out| Hello::new(None).encode_frame(out))).unwrap();
        assert_eq!(hello.error, None);
        connection
    }

    /// One attempt.
    pub fn call(&mut self, op: Op) -> Response {
        Response::decode(self.exchange(|out| Request::new(1, op).encode_frame(out))).unwrap()
    }

    /// Sends a request exactly as it is.
    pub fn deliver(&mut self, request: &Request) -> Response {
        Response::decode(self.exchange(|out| request.encode_frame(out))).unwrap()
    }

    /// Tries again for as long as the machine says that it is busy, which promises that nothing was changed.
    pub fn insist(&mut self, op: &Op) -> Response {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let response = self.call(op.clone());
            let is_busy = matches!(&response.outcome, Outcome::Failed(f) if f.kind == FailureKind::Busy);
            if !is_busy || Instant::now() > deadline {
                return response;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn exchange(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Bytes {
        let (mut frame, mut length) = (Vec::new(), [0; 4]);
        encode(&mut frame);
        self.stream.write_all(&frame).and_then(|()| self.stream.read_exact(&mut length)).unwrap();
        let mut payload = vec![0; u32::from_be_bytes(length) as usize];
        self.stream.read_exact(&mut payload).unwrap();
        payload.into()
    }
}

/// Passes each connection that `listener` takes on to the address that `target` gives at that moment.
pub fn forward(listener: TcpListener, target: impl Fn() -> String + Send + 'static) {
    std::thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(machine) = TcpStream::connect(target()) else { return };
            let ends = [(caller.try_clone().unwrap(), machine.try_clone().unwrap()), (machine, caller)];
            for (mut from, mut to) in ends {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut from, &mut to);
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
}
