//! What needs no cluster. The libraries' own tests and tests/clients have the rest.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::net::TcpListener;

use crate::VERSION;
use crate::frame::{Body, Fields};

struct Library(DuplexStream);

impl Library {
    /// Returns the class and the message of the call's error, if it has one.
    async fn ask(&mut self, request: Body) -> Option<(String, String)> {
        self.0.write_u32_le(request.as_bytes().len() as u32).await.unwrap();
        self.0.write_all(request.as_bytes()).await.unwrap();
        let mut input = BytesMut::new();
        let mut answer = loop {
            assert_ne!(self.0.read_buf(&mut input).await.unwrap(), 0);
            if let Some(answer) = Fields::take_from(&mut input) {
                break answer;
            }
        };
        let [_, kind] = [(); 2].map(|()| answer.number().unwrap());
        (kind == 2).then(|| (answer.text().unwrap(), answer.text().unwrap()))
    }
}

fn open(version: u64, address: &str) -> Body {
    let body = Body::default().number(1u64).bytes("open").number(version).bytes(address).number(5_000_000u64);
    body.optional_bytes(None::<Bytes>).number(false)
}

fn call(name: &str, deadline: SystemTime) -> Body {
    let deadline = deadline.duration_since(UNIX_EPOCH).unwrap().as_micros() as u64;
    let body = Body::default().number(2u64).bytes(name).number(deadline);
    body.optional_bytes(None::<Bytes>).optional_bytes(None::<Bytes>)
}

#[tokio::test]
async fn a_call_that_is_late_malformed_or_of_another_release_is_refused_unsent() {
    let machine = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("00000000000000ab@{}", machine.local_addr().unwrap());
    let (ours, theirs) = duplex(4096);
    let (input, output) = split(theirs);
    let library = async {
        let mut library = Library(ours);
        let mut refusal = async |request, class: &str, words: &str| {
            let error = library.ask(request).await.unwrap_or_default();
            assert!(error.0 == class && error.1.contains(words), "{error:?}");
        };
        refusal(open(VERSION + 1, &address), "Invalid", "from one release").await;
        refusal(open(VERSION, "ab@"), "Invalid", "does not begin with an id").await;
        refusal(open(VERSION, &address), "", "").await;
        let (now, later) = (SystemTime::now(), SystemTime::now() + Duration::from_secs(600));
        let put = |deadline| call("put", deadline).bytes("key").bytes("value");
        let no_condition = |body: Body| body.number(false).number(false).number(0u64);
        refusal(no_condition(put(now)), "Refused", "before it was sent").await;
        refusal(put(later), "Invalid", "malformed").await;
        refusal(put(later).number(true).number(false).number(0u64), "Invalid", "above zero").await;
        refusal(call("increment", later), "Invalid", "too old").await;
    };
    tokio::select! {
        (served, ()) = async { tokio::join!(crate::serve(input, output), library) } => served.unwrap(),
        _ = machine.accept() => panic!("a machine was dialled"),
    }
}
