//! A caller gets through a proxy what both its own certificate and the proxy's allow, and no more.

use std::io::{Read, Write as _};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use bytes::{Bytes, BytesMut};
use rightlink_client::Credentials;
use rightlink_gateway::proto;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_tree::Fences;
use rightlink_wire::{FailureKind, Hello, MAX_CLIENT_FRAME, Op, Outcome, SessionId, Write, WriteId, frame};

use super::intruder::{Intruder, failure};
use super::{admin, cert, get, issue, put, scan, start_of};
use crate::support::{BINARY, Cluster, PATIENCE, assert_holds_exactly, key, value_of};

const PERMISSION_DENIED: u8 = 7;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn roles_revocations_and_write_ids_hold_through_a_proxy() {
    let cluster = Cluster::up(3, "--secure");
    let own = issue(&cluster, "depot-proxy", "proxy:1-2 --host 127.0.0.1");
    let mut proxy = cluster.proxy(0, Some(&own)).await;
    let direct = Intruder::new(&cluster, 0, Some(&issue(&cluster, "gate", "scanner:2-3")));
    let scanner = direct.clone().calling(proxy.address());

    // Depot 1 is beyond the scanner's role, and depot 3 beyond the proxy's.
    let (mut line, web) = (scanner.connect().unwrap(), scanner.connect_to_web().await.unwrap());
    let deadline = web.deadline(&key(2)).await;
    for key in [key(1), key(3)] {
        assert_eq!(failure(&line.call(&put(&key, "no")).unwrap()), Some(FailureKind::Denied));
        let put = proto::PutRequest { key, value: "no".into(), deadline, ..Default::default() };
        assert_eq!(web.call("Put", &put).await.unwrap().0, PERMISSION_DENIED);
    }
    assert_eq!(failure(&line.call(&admin(&AdminRequest::Roster)).unwrap()), Some(FailureKind::Denied));
    assert_eq!(web.status_of("/metrics").await.unwrap(), 403);
    assert!(Intruder::new(&cluster, 0, None).calling(proxy.address()).connect().is_err());

    // Whoever steals the proxy's key has its depots, and nothing else.
    let mut thief = Intruder::new(&cluster, 0, Some(&own)).connect().unwrap();
    for op in [
        get(&key(3)),
        put(&key(3), "no"),
        scan(start_of(2), Some(start_of(4)), false),
        admin(&AdminRequest::Set(Setting::Reinstate("gate".into()))),
        admin(&AdminRequest::Scatter(Fences::all())),
        admin(&AdminRequest::Status),
    ] {
        assert_eq!(failure(&thief.call(&op).unwrap()), Some(FailureKind::Denied), "{op:?}");
    }

    // A write is known for a repeat, whichever way it comes the second time.
    let stamp = line.call(&get(&key(2))).unwrap().stamp.unwrap();
    let write = |who: &Intruder, number, key: &Bytes, value: Bytes| {
        let id = Some(WriteId { session: SessionId(7), number, stamp, settled_below: 1 });
        let op = Op::Write { id, write: Write::Put { key: key.clone(), value } };
        assert_eq!(who.connect().unwrap().call(&op).unwrap().outcome, Outcome::Written);
    };
    let keys = [key(2), key(2)];
    write(&scanner, 1, &keys[0], value_of(&keys[0]));
    write(&direct, 1, &keys[0], value_of(&keys[0]));
    // Another value under an id that a proxy has used is neither stored nor confirmed.
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp, settled_below: 1 });
    let other = Op::Write { id, write: Write::Put { key: keys[0].clone(), value: "again".into() } };
    assert_eq!(failure(&direct.connect().unwrap().call(&other).unwrap()), Some(FailureKind::Forgotten));
    write(&direct, 2, &keys[1], value_of(&keys[1]));
    write(&scanner, 2, &keys[1], "again".into());
    let id =
        Some(proto::WriteId { session: 7, number: 2, stamp: stamp.0.max(1), settled_below: 1, nonce: 0 });
    let again =
        proto::PutRequest { key: keys[1].clone(), value: "again".into(), id, deadline, ..Default::default() };
    assert_eq!(web.call("Put", &again).await.unwrap().0, 0);
    assert_holds_exactly(&cluster, &keys.map(|key| (key.clone(), value_of(&key))).into()).await;

    cert(&cluster, "revoke gate");
    assert!(line.is_hung_up_on());
    assert!(web.call("Put", &again).await.is_err());
    // A new process has no list at first, and must let nobody in until it has one.
    proxy.restart().unwrap();
    while !scanner.connect().err().expect("it was let in").to_string().contains("is revoked") {}
}

/// Greets a caller as a machine would, but with these credentials. Returns whether a request followed the greetings.
fn is_asked_anything(mut socket: TcpStream, credentials: &Credentials) -> bool {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut session = credentials.answer().unwrap();
    assert!(session.shake_hands(&mut socket).unwrap());
    let (mut greeting, mut arrived, mut heard) = (Vec::new(), Vec::new(), BytesMut::new());
    Hello::of_machine(Some(1)).encode_frame(&mut greeting);
    session.seal(&mut greeting).unwrap();
    socket.write_all(&greeting).and_then(|()| socket.shutdown(std::net::Shutdown::Write)).unwrap();
    socket.read_to_end(&mut arrived).unwrap();
    session.open(&arrived, &mut heard).unwrap();
    std::iter::from_fn(|| frame::split(&mut heard, MAX_CLIENT_FRAME).unwrap()).count() > 1
}

/// The answer would be a roster, which the new machine believes and tells its peers.
#[test]
fn a_new_machine_does_not_apply_to_a_holder_of_a_proxys_key() {
    let cluster = Cluster::up(1, "--secure");
    let own = issue(&cluster, "newcomer", "machine --host 127.0.0.1");
    cluster.local.kill(&[0]).unwrap();
    for (role, is_asked) in [("machine", true), ("proxy:1", false)] {
        let seed = TcpListener::bind("127.0.0.1:0").unwrap();
        let holder = issue(&cluster, &role[..5], &format!("{role} --host 127.0.0.1"));
        let mut node = Command::new(BINARY);
        node.args([
            "node",
            "--listen",
            &cluster.local.address(0),
            "--cache-mb",
            "8",
            "--cluster-id",
            "0000000000000001",
        ]);
        node.args(["--join", &seed.local_addr().unwrap().to_string(), "--tls"]).arg(&own);
        let mut node =
            node.arg("--dir").arg(cluster.dir().join(&role[..5])).stderr(Stdio::null()).spawn().unwrap();
        let was_asked = is_asked_anything(seed.accept().unwrap().0, &Credentials::load(&holder).unwrap());
        node.kill().and_then(|()| node.wait()).unwrap();
        assert_eq!(was_asked, is_asked, "{role}");
    }
}
