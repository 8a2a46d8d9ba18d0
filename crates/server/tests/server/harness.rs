use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, process};

use bytes::{Bytes, BytesMut};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster, Settings};
use rightlink_protocol::{ClusterId, codec};
use rightlink_server::{Options, Server, ServerError, Stopper};
use rightlink_wire::{Failure, Hello, MAX_PEER_FRAME, Op, Outcome, Request, Response, frame};

const PATIENCE: Duration = Duration::from_secs(30);

/// On a loopback address of this process's own and below the ephemeral range, so that neither another test
/// run nor an outgoing connection takes it before it is used.
pub fn free_address() -> String {
    static NEXT: AtomicU32 = AtomicU32::new(12_000);
    loop {
        let [_, x, y, z] = process::id().to_be_bytes();
        let address = format!("127.{}.{y}.{z}:{}", x + 1, NEXT.fetch_add(1, Ordering::Relaxed));
        if TcpListener::bind(&address).is_ok() {
            return address;
        }
    }
}

pub fn options(dir: &Path) -> Options {
    let (dir, listen) = (dir.to_owned(), free_address());
    Options {
        dir,
        listen,
        advertise: None,
        join: Vec::new(),
        cluster: None,
        zone: String::new(),
        cache_mb: 8,
        shards: None,
        watermark_dir: None,
        leave_cluster: None,
        trust_watermark: false,
        take_memory_reading: || None,
        tls: None,
        insecure: false,
        trial: true,
        web: None,
    }
}

pub fn joining(dir: &Path, seed: &str) -> Options {
    Options { join: vec![seed.to_owned()], ..options(dir) }
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Every file beneath `dir`, with its length and checksum.
pub fn files(dir: &Path) -> BTreeMap<PathBuf, (usize, u32)> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        match fs::read(&path) {
            Ok(bytes) => drop(found.insert(path, (bytes.len(), crc32fast::hash(&bytes)))),
            Err(_) => found.extend(files(&path)),
        }
    }
    found
}

pub struct Node {
    pub options: Options,
    stopper: Stopper,
    thread: Option<JoinHandle<Result<(), ServerError>>>,
}

impl Node {
    pub fn start(options: Options) -> Node {
        Node::with_io_threads(options, 1)
    }

    pub fn with_io_threads(options: Options, io_threads: usize) -> Node {
        let server = Server::open(options.clone(), io_threads).unwrap();
        Node { options, stopper: server.stopper(), thread: Some(thread::spawn(|| server.serve())) }
    }

    pub fn address(&self) -> &str {
        &self.options.listen
    }

    pub fn connect(&self) -> Wire {
        Wire::greeted(self.address())
    }

    /// The cluster that it names in its greeting.
    pub fn cluster(&self) -> Option<ClusterId> {
        Wire::open(self.address()).greet(Hello::new(None)).cluster.map(ClusterId)
    }

    pub fn applicants(&self) -> Vec<Applicant> {
        match self.connect().admin(&AdminRequest::Roster) {
            Ok(AdminReply::Waiting(applicants)) => applicants,
            other => panic!("it is not waiting: {other:?}"),
        }
    }

    /// Makes this machine the only founder of a cluster.
    pub fn found_alone(&self) -> ClusterId {
        let roster = new_roster(&self.applicants()[..1]);
        assert_eq!(self.connect().admin(&AdminRequest::Found(roster.clone())), Ok(AdminReply::Done));
        roster.cluster
    }

    /// Founds a cluster on this machine, on `other`, which is not told, and on a third that never starts.
    pub fn found_with_absent(&self, other: Applicant) -> ClusterId {
        let absent = Applicant { address: free_address().into(), ..other.clone() };
        let roster = new_roster(&[self.applicants().remove(0), other, absent]);
        assert_eq!(self.connect().admin(&AdminRequest::Found(roster.clone())), Ok(AdminReply::Done));
        roster.cluster
    }

    pub fn stop(mut self) -> Options {
        self.stopper.stop();
        self.thread.take().unwrap().join().unwrap().unwrap();
        self.options.clone()
    }

    pub fn await_failure(mut self) -> ServerError {
        eventually("it fails", || self.thread.take_if(|thread| thread.is_finished()))
            .join()
            .unwrap()
            .unwrap_err()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stopper.stop();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

pub fn new_roster(founders: &[Applicant]) -> Box<Roster> {
    Box::new(Roster::found(ClusterId(getrandom::u64().unwrap()), Settings::default(), founders))
}

/// Returns the roster of a cluster whose machines never start.
pub fn roster_of_strangers() -> Box<Roster> {
    new_roster(&[1, 2, 3].map(|start| Applicant {
        address: free_address().into(),
        zone: String::new(),
        start: rightlink_protocol::Start(start),
    }))
}

pub fn get(id: u64) -> Request {
    Request::new(id, Op::Get { key: Bytes::from_static(b"key") })
}

/// A blocking connection that sends whatever it is told to.
pub struct Wire {
    pub socket: TcpStream,
    input: BytesMut,
}

impl Wire {
    pub fn open(address: &str) -> Wire {
        Wire::from(TcpStream::connect(address).unwrap())
    }

    pub fn from(socket: TcpStream) -> Wire {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Wire { socket, input: BytesMut::new() }
    }

    pub fn greeted(address: &str) -> Wire {
        let mut wire = Wire::open(address);
        assert_eq!(wire.greet(Hello::new(None)).error, None);
        wire
    }

    pub fn greet(&mut self, hello: Hello) -> Hello {
        self.send(|out| hello.encode_frame(out));
        self.hello()
    }

    pub fn send(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut out = Vec::new();
        encode(&mut out);
        self.socket.write_all(&out).unwrap();
    }

    /// `None` once the other side has closed.
    pub fn frame(&mut self) -> Option<Bytes> {
        let mut chunk = [0; 8192];
        loop {
            if let Some(frame) = frame::split(&mut self.input, MAX_PEER_FRAME).unwrap() {
                return Some(frame);
            }
            match self.socket.read(&mut chunk) {
                Ok(0) => return None,
                Ok(len) => self.input.extend_from_slice(&chunk[..len]),
                Err(error) if error.kind() == std::io::ErrorKind::ConnectionReset => return None,
                Err(error) => panic!("no frame came: {error}"),
            }
        }
    }

    pub fn hello(&mut self) -> Hello {
        Hello::decode(self.frame().unwrap()).unwrap()
    }

    pub fn response(&mut self) -> Response {
        Response::decode(self.frame().unwrap()).unwrap()
    }

    pub fn failure(&mut self) -> Failure {
        match self.response().outcome {
            Outcome::Failed(failure) => failure,
            other => panic!("expected a failure: {other:?}"),
        }
    }

    pub fn ask(&mut self, op: Op) -> Outcome {
        self.send(|out| Request::new(1, op).encode_frame(out));
        self.response().outcome
    }

    pub fn admin(&mut self, request: &AdminRequest) -> Result<AdminReply, Failure> {
        match self.ask(Op::Admin(codec::encode(request).into())) {
            Outcome::Admin(reply) => Ok(codec::decode(&reply).unwrap()),
            Outcome::Failed(failure) => Err(failure),
            other => panic!("not an admin reply: {other:?}"),
        }
    }
}

/// Plays a member of `roster` that answers every request with it, and returns its address.
pub fn stand_in_member(roster: Box<Roster>) -> String {
    stand_in_member_at(free_address(), roster)
}

pub fn stand_in_member_at(address: String, roster: Box<Roster>) -> String {
    let listener = TcpListener::bind(&address).unwrap();
    let hello = Hello::of_machine(Some(roster.cluster.0));
    let answer = Response::plain(1, Outcome::Admin(codec::encode(&AdminReply::Roster(roster)).into()));
    thread::spawn(move || {
        for mut wire in listener.incoming().flatten().map(Wire::from) {
            if wire.frame().is_some() {
                wire.send(|out| hello.encode_frame(out));
            }
            while wire.frame().is_some() {
                wire.send(|out| answer.clone().encode_frame(out));
            }
        }
    });
    address
}
