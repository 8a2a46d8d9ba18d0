//! A stolen proxy uses up the next ids of every write that it sees. Once it is revoked, no write may be lost.

use std::io::{self, Read, Write as _};
use std::net::TcpListener;

use bytes::Bytes;
use rightlink_client::{Client, Credentials, Error, Options};
use rightlink_gateway::proto;
use rightlink_wire::{FailureKind, Hello, Op, Outcome, Request, Response, SessionId, Write, WriteId};
use rustls::{ServerConnection, StreamOwned};

use super::intruder::{Intruder, Line, failure};
use super::{cert, issue};
use crate::support::{Cluster, PATIENCE, eventually, forward, key, run};

const PUTS: u64 = 20;

/// Serves one connection until it has passed a write on, and hangs up without answering that. Fails if the client hangs up first.
fn forge(
    listener: &TcpListener,
    own: &Credentials,
    caller: &Credentials,
    hello: &Hello,
    machine: &mut Line,
    settles_all: bool,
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
            if let Op::Write { id: Some(seen), write: Write::Put { .. } } = op {
                assert_eq!(response.outcome, Outcome::Written);
                for number in seen.number + 1..=seen.number + PUTS {
                    let forged = Op::Write {
                        id: Some(WriteId { number, ..seen }),
                        write: Write::Delete { key: key(17) },
                    };
                    assert_eq!(machine.call(&forged).unwrap().outcome, Outcome::Written);
                }
                // This one says that the client has finished with every number.
                let id = Some(WriteId { number: u64::MAX, settled_below: u64::MAX, ..seen });
                let settling = Op::Write { id, write: Write::Delete { key: key(17) } };
                return if settles_all { machine.call(&settling).map(drop) } else { Ok(()) };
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

    for (name, successor) in [
        ("first", honest.address().to_owned()),
        ("second", cluster.local.address(0)),
        ("third", cluster.local.address(0)),
    ] {
        let stolen = issue(&cluster, name, "proxy:17 --host 127.0.0.1");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let options = Options { timeout: PATIENCE, tls: Some(scanner.clone()), ..Options::default() };
        let (client, in_doubt) =
            (Client::connect(&[format!("{}@{address}", cluster.id())], options).await.unwrap(), key(17));
        let put = tokio::spawn({
            let (client, key) = (client.clone(), in_doubt.clone());
            async move { client.put(key, "first").await }
        });
        let mut machine = Intruder::new(&cluster, 0, Some(&stolen)).connect().unwrap();
        let own = Credentials::load_for_proxy(&stolen, &address).unwrap();
        while forge(&listener, &own, &scanner, &hello, &mut machine, name == "third").is_err() {}
        cert(&cluster, &format!("revoke {name}"));
        other.put(in_doubt.clone(), "second").await.unwrap();
        forward(listener, move || successor.clone());

        assert!(matches!(put.await.unwrap(), Err(Error::Unknown { .. })), "the {name} thief was believed");
        assert_eq!(other.get(in_doubt).await.unwrap().unwrap(), "second", "the put was applied twice");
        for key in (0..PUTS).map(|_| key(17)) {
            client.put(key.clone(), "scanned").await.unwrap();
            assert_eq!(other.get(key).await.unwrap(), Some(Bytes::from("scanned")), "after the {name} thief");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_that_is_repeated_after_the_revocation_stores_its_records() {
    let input: String = (1..=PUTS).map(|n| format!("17,{},P,scanned\n", 1_800_000_000_000_000 + n)).collect();
    let cluster = Cluster::up(1, "--secure");
    let client = cluster.client().await;
    client.get(key(17)).await.unwrap();
    let hello = Hello::of_machine(client.binding().cluster().map(|cluster| cluster.0));
    let (stolen, listener) =
        (issue(&cluster, "thief", "proxy:17 --host 127.0.0.1"), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let own = Credentials::load_for_proxy(&stolen, &address).unwrap();
    let admin = Credentials::load(&cluster.local.admin_dir().unwrap()).unwrap();
    let mut machine = Intruder::new(&cluster, 0, Some(&stolen)).connect().unwrap();
    let thief =
        std::thread::spawn(
            move || while forge(&listener, &own, &admin, &hello, &mut machine, true).is_err() {},
        );
    eventually("an import has sent a put", async || {
        let code =
            run(&mut cluster.command(&format!("import --timeout 1s --cluster {address}")), &input).code;
        (code == Some(4) && thief.is_finished()).then_some(())
    })
    .await;

    cert(&cluster, "revoke thief");
    run(&mut cluster.command("import"), &input).succeeds();
    assert_eq!(cluster.run("scan").succeeds().matches("scanned").count(), PUTS as usize);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thief_is_known_by_every_way_to_a_leader_and_uses_up_no_id_of_another_depot() {
    let cluster = Cluster::up(3, "--secure");
    let outer = cluster.proxy(0, Some(&issue(&cluster, "outer", "proxy --host 127.0.0.1"))).await;
    let [stolen, honest] = [("thief", ":17"), ("honest", "")]
        .map(|(name, depots)| issue(&cluster, name, &format!("proxy{depots} --host 127.0.0.1")));
    let stamp = cluster.client().await.stamp(key(17)).await.unwrap();
    let id = |session| WriteId { session: SessionId(session), number: 1, stamp, settled_below: 1 };
    let mut sessions = 1..;
    for address in cluster.local.addresses().into_iter().chain([outer.address().to_owned()]) {
        let thief = Intruder::new(&cluster, 0, Some(&stolen)).calling(&address);
        let forged = Op::Write { id: sessions.next().map(id), write: Write::Delete { key: key(17) } };
        assert_eq!(thief.connect().unwrap().call(&forged).unwrap().outcome, Outcome::Written);
        let id = sessions.next().map(|session| proto::WriteId {
            session,
            number: 1,
            stamp: stamp.0,
            settled_below: 1,
            nonce: 0,
        });
        let web = thief.connect_to_web().await.unwrap();
        let forged = proto::DeleteRequest {
            key: key(17),
            id,
            deadline: web.deadline(&key(17)).await,
            ..Default::default()
        };
        assert_eq!(web.call("Delete", &forged).await.unwrap().0, 0);
    }
    cert(&cluster, "revoke thief");

    let mut line = Intruder::new(&cluster, 0, Some(&honest)).connect().unwrap();
    for session in 1..sessions.start {
        let put =
            |key| Op::Write { id: Some(id(session)), write: Write::Put { key, value: "scanned".into() } };
        assert_eq!(
            failure(&line.call(&put(key(17))).unwrap()),
            Some(FailureKind::Forgotten),
            "way {session}"
        );
        let other = key(40);
        assert_eq!(line.call(&put(other.clone())).unwrap().outcome, Outcome::Written);
        assert_eq!(
            line.call(&Op::Get { key: other }).unwrap().outcome,
            Outcome::Value(Some("scanned".into()))
        );
    }
}
