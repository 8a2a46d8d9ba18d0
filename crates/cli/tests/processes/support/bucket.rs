//! Just enough of S3 for a backup, in memory and on loopback. A test can hold back or spoil any request.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use super::until;

#[derive(Clone, Copy)]
pub enum Fault {
    /// The request takes effect only once its trap has been dropped.
    Hold,
    /// The connection is closed before the request takes effect.
    Reset,
    /// The connection is closed before the last byte of the answer.
    CutShort,
    Status(u16),
}

/// It catches requests until it is dropped.
pub struct Trap {
    words: Vec<String>,
    fault: Fault,
    most: usize,
    caught: AtomicUsize,
}

impl Trap {
    pub async fn sprung(&self) {
        until("the request has come", || self.caught.load(SeqCst) > 0).await;
    }
}

pub struct MockBucket {
    pub address: SocketAddr,
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    traps: Mutex<Vec<Weak<Trap>>>,
}

impl MockBucket {
    pub fn start() -> Arc<MockBucket> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let bucket = Arc::new(MockBucket {
            address: listener.local_addr().unwrap(),
            files: Mutex::default(),
            traps: Mutex::default(),
        });
        let served = bucket.clone();
        std::thread::spawn(move || {
            for (stream, bucket) in listener.incoming().flatten().zip(std::iter::repeat(served)) {
                std::thread::spawn(move || bucket.serve(stream));
            }
        });
        bucket
    }

    /// Has the command use this bucket, with the key id `who`.
    pub fn admit(&self, who: &str, mut command: Command) -> Command {
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.env("AWS_ENDPOINT", format!("http://{}", self.address)).env("AWS_ALLOW_HTTP", "true");
        command
            .env("AWS_ACCESS_KEY_ID", who)
            .env("AWS_SECRET_ACCESS_KEY", "dummy")
            .env("NO_PROXY", "127.0.0.1");
        command
    }

    /// Removes the files whose names end in this way.
    pub fn remove(&self, end: &str) {
        self.files.lock().unwrap().retain(|name, _| !name.ends_with(end));
    }

    /// Counts them.
    pub fn count(&self, end: &str) -> usize {
        self.files.lock().unwrap().keys().filter(|name| name.ends_with(end)).count()
    }

    /// Catches so many of the requests whose key id, method and name have all these words between them.
    pub fn trap(&self, words: &str, fault: Fault, most: usize) -> Arc<Trap> {
        let trap = Arc::new(Trap {
            words: words.split_whitespace().map(Into::into).collect(),
            fault,
            most,
            caught: 0.into(),
        });
        self.traps.lock().unwrap().push(Arc::downgrade(&trap));
        trap
    }

    fn serve(&self, mut stream: TcpStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream.try_clone()?);
        let head: Vec<_> =
            reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let after =
            |mark: &str| head.iter().find_map(|line| line.split_once(mark)?.1.split(['/', '&', ' ']).next());
        let mut body = vec![0; after("content-length: ").map_or(0, |length| length.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let [method, path, _] = Vec::from_iter(head.iter().take(1).flat_map(|line| line.split(' ')))[..]
        else {
            return Ok(());
        };
        let request = format!("{} {method} {path}", after("Credential=").unwrap_or_default());
        let catches = |trap: &Arc<Trap>| {
            trap.words.iter().all(|word| request.contains(word))
                && trap.caught.fetch_add(1, SeqCst) < trap.most
        };
        let trap = self.traps.lock().unwrap().iter().filter_map(Weak::upgrade).find(catches);
        let is_cut_short = trap.as_ref().is_some_and(|trap| matches!(trap.fault, Fault::CutShort));
        let (status, answer) = match trap.map(|trap| (trap.fault, Arc::downgrade(&trap))) {
            Some((Fault::Reset, _)) => return Ok(()),
            Some((Fault::Status(status), _)) => (status, Vec::new()),
            held => {
                while !is_cut_short && held.as_ref().is_some_and(|(_, trap)| trap.strong_count() > 0) {
                    std::thread::sleep(Duration::from_millis(5));
                }
                let name = path.splitn(3, '/').nth(2).unwrap_or_default();
                // As a bucket with Object Lock does.
                let lacks_checksum = method == "PUT" && after("x-amz-checksum-").is_none();
                match after("prefix=") {
                    Some(prefix) => (200, self.list(&prefix.replace("%2F", "/")).into()),
                    None if lacks_checksum => (400, Vec::new()),
                    None => self.apply(method, name, after("if-none-match: ").is_some(), body),
                }
            }
        };
        let headers = "ETag: \"1\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\nConnection: close";
        let head = format!("HTTP/1.1 {status} X\r\n{headers}\r\nContent-Length: {}\r\n\r\n", answer.len());
        let whole = [head.as_bytes(), &answer].concat();
        stream.write_all(&whole[..whole.len() - usize::from(is_cut_short)])
    }

    fn apply(&self, method: &str, name: &str, must_be_new: bool, body: Vec<u8>) -> (u16, Vec<u8>) {
        let mut files = self.files.lock().unwrap();
        match method {
            "GET" => files.get(name).map_or((404, Vec::new()), |file| (200, file.clone())),
            "PUT" if must_be_new && files.contains_key(name) => (412, Vec::new()),
            "PUT" => {
                files.insert(name.into(), body);
                (200, Vec::new())
            }
            "POST" => {
                let body = String::from_utf8(body).unwrap();
                let (name, _) = body.split_once("<Key>").unwrap().1.split_once('<').unwrap();
                files.remove(name);
                (200, format!("<DeleteResult><Deleted><Key>{name}</Key></Deleted></DeleteResult>").into())
            }
            _ => (501, Vec::new()),
        }
    }

    /// It leaves out folders.
    fn list(&self, prefix: &str) -> String {
        let files = self.files.lock().unwrap();
        let names =
            files.keys().filter(|name| name.strip_prefix(prefix).is_some_and(|rest| !rest.contains('/')));
        let details = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
        let entries: Vec<_> =
            names.map(|name| format!("<Contents><Key>{name}</Key>{details}</Contents>")).collect();
        format!("<ListBucketResult>{}</ListBucketResult>", entries.concat())
    }
}
