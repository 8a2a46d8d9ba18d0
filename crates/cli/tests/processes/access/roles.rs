//! Who gets in, and what each may then do, by every way in.

use std::io::{Read, Write as _};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rightlink_client::ScanKey;
use rightlink_gateway::proto::{self, operation};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, Setting};
use rightlink_protocol::roster::Applicant;
use rightlink_protocol::{ClockReading, MachineId, Retention, Start, TimeOfDay, codec};
use rightlink_wire::{FailureKind, Hello, Op, Outcome, PeerHello, SessionId, Write, WriteId};

use super::intruder::{Intruder, failure};
use super::{admin, get, issue, put, scan, start_of};
use crate::support::{Cluster, Records, assert_holds_exactly, key, put_all, rightlink, value_of};

const PERMISSION_DENIED: u8 = 7;

/// Small leaves, so that a scan which ran on would cross from one depot into the next within a page.
async fn cluster_of_depots() -> (Cluster, Records) {
    let cluster = Cluster::up(4, "--secure --leaf-records 8");
    let keys = (16..=19).flat_map(|depot| (0..30).map(move |_| key(depot)));
    let records = keys.map(|key| (key.clone(), value_of(&key))).collect();
    put_all(&cluster.client().await, &records).await;
    (cluster, records)
}

fn one_of(records: &Records, depot: u32) -> Bytes {
    records.range(start_of(depot)..).next().unwrap().0.clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_gets_in_without_a_certificate_of_this_authority() {
    let cluster = Cluster::up(1, "--secure");
    let (address, other) = (cluster.local.address(0), cluster.dir().join("other").display().to_string());
    rightlink(&format!("cert init --dir {other}")).succeeds();
    let forged = rightlink(&format!("cert issue admin --role admin --dir {other}")).succeeds();

    for identity in [None, Some(forged.trim().as_ref())] {
        let intruder = Intruder::new(&cluster, 0, identity);
        assert!(intruder.connect().is_err());
        assert!(
            async { intruder.connect_to_web().await.ok()?.status_of("/livez").await.ok() }.await.is_none()
        );
    }
    let mut plain = Intruder::new(&cluster, 0, None).socket().unwrap();
    plain.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    let mut answer = [0; 12];
    plain.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"HTTP/1.1 400");

    let status = format!("status --cluster {address}");
    rightlink(&status).fails(3, "requires TLS");
    rightlink(&format!("{status} --tls {forged}")).fails(3, "cannot be trusted");
    let node = format!("node --dir {other}/data --listen 127.0.0.2:1 --tls {}", cluster.dir().display());
    rightlink(&format!("{node}/certs/admin")).fails(2, "a node needs a machine's");
    rightlink(&format!("{node}/certs/node-0")).fails(2, "not issued for the host 127.0.0.2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_client_can_speak_as_a_machine() {
    let cluster = Cluster::up(3, "--secure");
    let identities = ["admin", "reader", "scanner:1"].map(|role| issue(&cluster, &role[..5], role));
    let mut line = Intruder::new(&cluster, 0, Some(&identities[0])).connect().unwrap();
    let Outcome::Admin(reply) = line.call(&admin(&AdminRequest::Roster)).unwrap().outcome else { panic!() };
    let Ok(AdminReply::Roster(roster)) = codec::decode(&reply) else { panic!() };
    let number = |node| roster.machine_at(&cluster.local.address(node)).unwrap().0;
    let peer = PeerHello {
        from: number(1),
        to: number(0),
        address: cluster.local.address(1).into(),
        start: 1,
        checksum: None,
    };
    let hello = Hello { peer: Some(peer), ..Hello::of_machine(Some(roster.cluster.0)) };
    let join =
        AdminRequest::Join(Applicant { address: "127.0.0.1:1".into(), zone: "".into(), start: Start(1) });

    for identity in &identities {
        let intruder = Intruder::new(&cluster, 0, Some(identity));
        let refusal = intruder.greet(hello.clone()).err().unwrap().to_string();
        assert!(refusal.contains("may not speak as a machine"), "{refusal}");
        let joined = intruder.connect().unwrap().call(&admin(&join)).unwrap();
        assert_eq!(failure(&joined), Some(FailureKind::Denied));
    }
    let mut plain = Intruder::new(&cluster, 0, None).socket().unwrap();
    let (mut greeting, mut answer) = (Vec::new(), Vec::new());
    hello.encode_frame(&mut greeting);
    plain.write_all(&greeting).and_then(|()| plain.read_to_end(&mut answer)).unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("requires TLS"));

    // Only the certificate was lacking.
    let machine = cluster.local.authority_dir().join("node-1");
    assert!(Intruder::new(&cluster, 0, Some(&machine)).greet(hello).is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn roles_hold_on_every_machine_whether_it_forwards_or_serves() {
    let (cluster, mut records) = cluster_of_depots().await;
    let (scanner, reader) =
        (issue(&cluster, "gate", "scanner:17,19+erase"), issue(&cluster, "audit", "reader"));
    let (own, foreign) = (one_of(&records, 17), one_of(&records, 18));
    let write = |write| Op::Write { id: None, write };
    let clear = |from, to| write(Write::Clear { from, to });
    let anchor = ClockReading { time_of_day: TimeOfDay(0), elapsed: Default::default() };
    let retention = Retention::new(Duration::from_secs(1), "17".parse().unwrap(), anchor);
    let changes = [
        AdminRequest::Set(Setting::Retention(Some(retention))),
        AdminRequest::Set(Setting::Retention(None)),
        AdminRequest::Set(Setting::Revoke("admin".into())),
        AdminRequest::Drain(MachineId(1)),
        AdminRequest::Hold(Chore::Posts, Duration::from_secs(1000)),
        AdminRequest::Vouch,
        AdminRequest::VouchForRoster,
    ];
    let mut for_neither: Vec<Op> = changes.iter().map(admin).collect();
    for_neither.extend([
        put(&foreign, "forged"),
        put(&Bytes::from_static(&[0, 0, 0]), "too short for a depot"),
        write(Write::Delete { key: foreign.clone() }),
        clear(start_of(17), None),
        clear(start_of(17), Some(start_of(20))),
        clear(start_of(16), Some(start_of(18))),
        clear(Bytes::new(), Some(start_of(18))),
    ]);
    let mut only_for_reader =
        vec![get(&foreign), Op::Locate { key: foreign.clone() }, admin(&AdminRequest::Status)];
    for reverse in [false, true] {
        let just_beyond = Bytes::from([&start_of(18)[..], &[0]].concat());
        let ranges =
            [(17, None), (17, Some(just_beyond)), (17, Some(start_of(20))), (16, Some(start_of(18)))];
        only_for_reader.extend(ranges.map(|(from, to)| scan(start_of(from), to, reverse)));
    }

    let mut forwards = 0;
    for node in 0..4 {
        let connect = |identity| Intruder::new(&cluster, node, Some(identity)).connect().unwrap();
        let (mut scanner, mut reader) = (connect(&scanner), connect(&reader));
        for op in for_neither.iter().chain(&only_for_reader) {
            assert_eq!(failure(&scanner.call(op).unwrap()), Some(FailureKind::Denied), "{op:?}");
            let expected = for_neither.contains(op).then_some(FailureKind::Denied);
            assert_eq!(failure(&reader.call(op).unwrap()), expected, "{op:?}");
        }
        assert_eq!(failure(&reader.call(&put(&own, "x")).unwrap()), Some(FailureKind::Denied));
        let written = scanner.call(&put(&own, value_of(&own))).unwrap();
        assert_eq!(written.outcome, Outcome::Written);
        forwards += written.forwards;
    }
    assert!(forwards > 0, "no machine forwarded");

    let as_scanner = |words: &str| cluster.run(&format!("{words} --tls {}", scanner.display()));
    for order in ["", "--reverse"] {
        let rows = as_scanner(&format!("scan --from 17 --to 18 {order}")).succeeds();
        assert!(rows.lines().count() == 30 && rows.lines().all(|row| row.starts_with("17/")), "{rows}");
    }
    as_scanner(&format!("get {}", ScanKey::show(&foreign))).fails(3, "outside its depots");
    as_scanner("expire --depot 18 --before 2100-01-01T00:00:00Z").fails(3, "its depots");
    as_scanner("expire --depot 19 --before 2100-01-01T00:00:00Z --yes").succeeds();
    records.split_off(&start_of(19));
    assert_holds_exactly(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn roles_hold_over_grpc_and_http() {
    let (cluster, records) = cluster_of_depots().await;
    let (scanner, reader) = (issue(&cluster, "gate", "scanner:17"), issue(&cluster, "audit", "reader"));
    let connect = async |identity| Intruder::new(&cluster, 0, Some(identity)).connect_to_web().await.unwrap();
    let (scanner, reader) = (connect(&scanner).await, connect(&reader).await);
    let (own, foreign) = (one_of(&records, 17), one_of(&records, 18));
    let deadline = scanner.deadline(&own).await;
    let put =
        |key: &Bytes, value| proto::PutRequest { key: key.clone(), value, deadline, ..Default::default() };
    let scan =
        |end| proto::ScanRequest { start: start_of(17), end, reverse: true, limit: 0, ..Default::default() };

    let get = proto::GetRequest { key: foreign.clone(), ..Default::default() };
    let delete = proto::DeleteRequest { key: foreign.clone(), ..Default::default() };
    let stamp = proto::GetStampRequest { key: foreign.clone() };
    for (line, to_reads) in [(&scanner, PERMISSION_DENIED), (&reader, 0)] {
        assert_eq!(line.call("Get", &get).await.unwrap().0, to_reads);
        assert_eq!(line.call("Scan", &scan(None)).await.unwrap().0, to_reads);
        assert_eq!(line.call("GetStamp", &stamp).await.unwrap().0, to_reads);
        assert_eq!(line.call("Put", &put(&foreign, "forged".into())).await.unwrap().0, PERMISSION_DENIED);
        assert_eq!(line.call("Delete", &delete).await.unwrap().0, PERMISSION_DENIED);
    }
    assert_eq!(scanner.call("Scan", &scan(Some(start_of(18)))).await.unwrap().0, 0);

    let puts = [put(&own, value_of(&own)), put(&foreign, "smuggled".into())];
    let operations = puts.map(|put| proto::Operation { request: Some(operation::Request::Put(put)) }).into();
    let (_, answer) =
        scanner.call("Batch", &proto::BatchRequest { operations, ..Default::default() }).await.unwrap();
    let results = proto::BatchResponse::decode(&answer[..]).unwrap().results;
    let codes: Vec<_> =
        results.into_iter().map(|result| result.failure.map(|failure| failure.code)).collect();
    assert_eq!(codes, [None, Some(PERMISSION_DENIED.into())]);

    for path in ["/", "/metrics", "/targets", "/console/picture", "/console/path?key=18"] {
        assert_eq!(scanner.status_of(path).await.unwrap(), 403, "{path}");
        assert_eq!(reader.status_of(path).await.unwrap(), 200, "{path}");
    }
    assert_eq!(scanner.status_of("/livez").await.unwrap(), 200);
    assert_holds_exactly(&cluster, &records).await;
}

/// The thief uses the victim's next ids first. The victim's writes would be acknowledged as repeats, and lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_identity_cannot_use_up_the_write_ids_of_another() {
    let cluster = Cluster::up(3, "--secure");
    let (thief, victim) = (issue(&cluster, "thief", "scanner:1"), issue(&cluster, "victim", "scanner:2"));
    let (thief, victim) =
        (Intruder::new(&cluster, 0, Some(&thief)), Intruder::new(&cluster, 1, Some(&victim)));
    let stamp = victim.connect().unwrap().call(&get(&key(2))).unwrap().stamp.unwrap();
    let native = |who: &Intruder, number, key: &Bytes, value: Bytes| {
        let id = Some(WriteId { session: SessionId(7), number, stamp, settled_below: 1 });
        let op = Op::Write { id, write: Write::Put { key: key.clone(), value } };
        assert_eq!(who.connect().unwrap().call(&op).unwrap().outcome, Outcome::Written);
    };
    let grpc = async |who: &Intruder, number, key: &Bytes, value| {
        let id =
            Some(proto::WriteId { session: 7, number, stamp: stamp.0.max(1), settled_below: 1, nonce: 0 });
        let web = who.connect_to_web().await.unwrap();
        let put = proto::PutRequest {
            key: key.clone(),
            value,
            id,
            deadline: web.deadline(key).await,
            ..Default::default()
        };
        assert_eq!(web.call("Put", &put).await.unwrap().0, 0);
    };
    let keys = [key(1), key(1), key(2), key(2)];
    native(&thief, 1, &keys[0], value_of(&keys[0]));
    grpc(&thief, 2, &keys[1], value_of(&keys[1])).await;
    native(&victim, 1, &keys[2], value_of(&keys[2]));
    grpc(&victim, 2, &keys[3], value_of(&keys[3])).await;
    // Its own repeats are still known for what they are, by either way in.
    grpc(&victim, 1, &keys[2], "again".into()).await;
    native(&victim, 2, &keys[3], "again".into());
    assert_holds_exactly(&cluster, &keys.map(|key| (key.clone(), value_of(&key))).into()).await;
}

#[tokio::test]
async fn denials_are_counted_in_every_protocol() {
    let cluster = Cluster::up(1, "--secure");
    let (scanner, reader) = (issue(&cluster, "gate", "scanner:17"), issue(&cluster, "audit", "reader"));
    let (scanner, foreign) = (Intruder::new(&cluster, 0, Some(&scanner)), start_of(18));
    assert_eq!(failure(&scanner.connect().unwrap().call(&get(&foreign)).unwrap()), Some(FailureKind::Denied));
    let web = scanner.connect_to_web().await.unwrap();
    assert_eq!(web.status_of("/metrics").await.unwrap(), 403);
    _ = web.call("Get", &rightlink_gateway::proto::GetRequest { key: foreign, ..Default::default() }).await;

    let mut reader = Intruder::new(&cluster, 0, Some(&reader)).connect().unwrap();
    crate::support::until("three denials were counted", || {
        let Outcome::Admin(reply) = reader.call(&admin(&AdminRequest::Status)).unwrap().outcome else {
            return false;
        };
        let Ok(AdminReply::Status(status)) = rightlink_protocol::codec::decode(&reply) else { return false };
        status.traffic.failures.get(&FailureKind::Denied) == Some(&3)
    })
    .await;
}
