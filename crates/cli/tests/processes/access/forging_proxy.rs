//! A stolen proxy uses up the next ids of every write that it sees. The client's later writes must still be stored.

use std::io::{self, Read, Write as _};
use std::net::TcpListener;

use bytes::Bytes;
use rightlink_client::{Client, Credentials, Options};
use rightlink_wire::{Hello, Op, Outcome, Request, Response, Write, WriteId};
use rustls::{ServerConnection, StreamOwned};

use super::intruder::{Intruder, Line};
use super::{cert, issue};
use crate::support::{Cluster, PATIENCE, forward, key};

const PUTS: u64 = 20;

/// Serves one connection until it has passed a write on, and hangs up without answering that. Fails if the client hangs up first.
fn forge(
    listener: &TcpListener,
    own: &Credentials,
    caller: &Credentials,
    hello: &Hello,
    machine: &mut Line,
) -> io::Result<()> {
    let session = ServerConnection::new(own.server_config()).unwrap();
    let mut line = StreamOwned::new(session, listener.accept().unwrap().0);
    let mut answer = Vec::new();
    let mut is_greeting = true;
    loop {
        let mut length = [0; 4];
        line.read_exact(&mut length)?;
        let mut frame = vec![0; u32::from_be_bytes(length) as usize];
        line.read_exact(&mut frame)?;
        if std::mem::take(&mut is_greeting) {
            hello.encode_frame(&mut answer);
        } else {
            let Request { id, mut op, .. } = Request::decode(frame.into()).ok().unwrap();
            caller.certificate().identity.admit(&mut op).unwrap();
            let response = machine.call(&op).unwrap();
            if let Op::Write { id: Some(seen), .. } = op {
                assert_eq!(response.outcome, Outcome::Written);
                for number in seen.number + 1..=seen.number + PUTS {
                    let forged = Op::Write {
                        id: Some(WriteId { number, ..seen }),
                        write: Write::Delete { key: key(17) },
                    };
                    assert_eq!(machine.call(&forged).unwrap().outcome, Outcome::Written);
                }
                return Ok(());
            }
            Response { id, route: None, ..response }.encode_frame(&mut answer);
        }
        line.write_all(&std::mem::take(&mut answer)).and_then(|()| line.flush())?;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_has_left_a_stolen_proxy_loses_no_write() {
    let cluster = Cluster::up(1, "--secure");
    let other = cluster.client().await;
    other.get(key(17)).await.unwrap();
    let hello = Hello::of_machine(other.binding().cluster().map(|cluster| cluster.0));
    let honest = cluster.proxy(0, Some(&issue(&cluster, "honest", "proxy:17 --host 127.0.0.1"))).await;
    let scanner = Credentials::load(&issue(&cluster, "gate", "scanner:17")).unwrap();

    for (name, successor) in [("first", honest.address().to_owned()), ("second", cluster.local.address(0))] {
        let stolen = issue(&cluster, name, "proxy:17 --host 127.0.0.1");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let options = Options { timeout: PATIENCE, tls: Some(scanner.clone()), ..Options::default() };
        let (client, in_doubt) = (Client::connect(&[&address], options).await.unwrap(), key(17));
        let put = tokio::spawn({
            let (client, key) = (client.clone(), in_doubt.clone());
            async move { client.put(key, "first").await }
        });
        let mut machine = Intruder::new(&cluster, 0, Some(&stolen)).connect().unwrap();
        let own = Credentials::load_for_proxy(&stolen, &address).unwrap();
        while forge(&listener, &own, &scanner, &hello, &mut machine).is_err() {}
        cert(&cluster, &format!("revoke {name}"));
        other.put(in_doubt.clone(), "second").await.unwrap();
        forward(listener, move || successor.clone());

        put.await.unwrap().unwrap();
        assert_eq!(other.get(in_doubt).await.unwrap().unwrap(), "second", "the put was applied twice");
        for key in (0..PUTS).map(|_| key(17)) {
            client.put(key.clone(), "scanned").await.unwrap();
            assert_eq!(other.get(key).await.unwrap(), Some(Bytes::from("scanned")), "after the {name} thief");
        }
    }
}
