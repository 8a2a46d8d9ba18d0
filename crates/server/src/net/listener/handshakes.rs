//! The threads that do the arithmetic of callers' handshakes. The door does all the waiting, and sends them
//! only connections on which something has arrived, so a slow caller holds up none of them.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::{Arc, Mutex, mpsc};
use std::{io, thread};

use mio::Token;
use mio::net::TcpStream;
use rightlink_access::{Denied, Guard, Pass, Session, queue_notice_for};

use crate::runtime::mailbox::Mailbox;

/// Enough to keep a thread busy, and few enough that the lobby still decides who is next.
const STEPS_PER_THREAD: usize = 4;
/// A `ClientHello` of ours names its protocols within this many bytes, since its ticket comes last.
const PEEKED_BYTES: usize = 1024;

pub struct Handshake {
    socket: TcpStream,
    /// Not made until its first step, so that a connection costs little while it waits.
    session: Option<Box<Session>>,
}

pub enum Progress {
    Unfinished(Handshake),
    /// It is over, but the machine has yet to hear who is revoked.
    Early(Handshake),
    Finished(TcpStream, Box<Session>, Result<Arc<Pass>, Denied>),
}

/// The threads end when this is dropped.
pub struct Handshakes {
    pub guard: Arc<Guard>,
    steps: mpsc::Sender<(Token, Handshake)>,
    results: Mailbox<(Token, io::Result<Progress>)>,
    room: usize,
}

impl Handshake {
    pub fn new(socket: TcpStream) -> Handshake {
        Handshake { socket, session: None }
    }

    /// Tells a caller whose first step must wait that this machine is alive, so that it does not dial others as well.
    pub fn say_queued(&mut self) {
        assert!(self.session.is_none(), "the notice comes before anything else");
        let mut opening = [0; PEEKED_BYTES];
        if let Some(notice) =
            self.socket.peek(&mut opening).ok().and_then(|len| queue_notice_for(&opening[..len]))
        {
            // A new socket has room for it. If it is broken, the first step finds that out.
            let _ = self.socket.write_all(notice);
        }
    }

    fn step(self, guard: &Guard) -> io::Result<Progress> {
        let Handshake { mut socket, session } = self;
        let mut session = session.map_or_else(|| guard.credentials().answer().map(Box::new), Ok)?;
        if !session.shake_hands(&mut socket)? {
            return Ok(Progress::Unfinished(Handshake { socket, session: Some(session) }));
        }
        Ok(match guard.issue_pass(&session).transpose() {
            Some(pass) => Progress::Finished(socket, session, pass),
            None => Progress::Early(Handshake { socket, session: Some(session) }),
        })
    }
}

impl Handshakes {
    pub fn start(
        guard: &Arc<Guard>,
        threads: usize,
        results: Mailbox<(Token, io::Result<Progress>)>,
    ) -> io::Result<Handshakes> {
        let (steps, queue) = mpsc::channel::<(Token, Handshake)>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..threads {
            let (queue, guard, results) = (queue.clone(), guard.clone(), results.clone());
            let next = move || queue.lock().ok()?.recv().ok();
            thread::Builder::new().name("handshake".to_owned()).spawn(move || {
                while let Some((token, handshake)) = next() {
                    results.post((token, handshake.step(&guard)));
                }
            })?;
        }
        Ok(Handshakes { guard: guard.clone(), steps, results, room: threads * STEPS_PER_THREAD })
    }

    pub fn has_room(&self) -> bool {
        self.room > 0
    }

    pub fn submit(&mut self, token: Token, handshake: Handshake) {
        self.room -= 1;
        self.steps.send((token, handshake)).expect("the threads outlive their queue");
    }

    pub fn collect(&mut self) -> VecDeque<(Token, io::Result<Progress>)> {
        let mut results = VecDeque::new();
        self.results.take_all(&mut results);
        self.room += results.len();
        results
    }
}
