//! The client and its driver, against a machine that is played by the test.

use std::time::Duration;

use bytes::BytesMut;
use rightlink_core::admin::AdminReply;
use rightlink_core::roster;
use rightlink_wire::{Hello, MAX_PEER_FRAME, Op, Outcome, Request, Response, Stamp, TableId, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::{Client, FailureKind, Fences, Options, Reason, SnapshotId, TableKind};

/// Returns the client of a machine that takes one connection, and sends its answers at 10 KB a second.
async fn client_of(answer: fn(&Op) -> Outcome) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut socket, mut inbox, mut is_greeted) =
            (listener.accept().await.unwrap().0, BytesMut::new(), false);
        while socket.read_buf(&mut inbox).await.is_ok_and(|bytes| bytes > 0) {
            let mut outbox = Vec::new();
            while let Some(payload) = frame::split(&mut inbox, MAX_PEER_FRAME).unwrap() {
                if std::mem::replace(&mut is_greeted, true) {
                    let Request { id, op, .. } = Request::decode(payload).unwrap();
                    Response { stamp: Some(Stamp(1)), ..Response::plain(id, answer(&op)) }
                        .encode_frame(&mut outbox);
                } else {
                    Hello::of_machine(Some(1)).encode_frame(&mut outbox);
                }
            }
            for piece in outbox.chunks(500) {
                socket.write_all(piece).await.unwrap();
                tokio::time::sleep(Duration::from_micros(100 * piece.len() as u64)).await;
            }
        }
    });
    let options = Options { timeout: Duration::from_secs(60), max_in_flight: 4, ..Options::default() };
    Client::connect(&[address], options).await.unwrap()
}

/// Bug 772.
#[tokio::test]
async fn a_write_shuts_out_one_whose_future_was_dropped() {
    static ARRIVED: tokio::sync::Notify = tokio::sync::Notify::const_new();
    let client = client_of(|op| match op {
        Op::Write { write, .. } if write.value().is_none() => {
            ARRIVED.notify_one();
            // So long an answer takes a while.
            Outcome::failed(FailureKind::Unknown, "?".repeat(3000))
        }
        Op::Write { id: Some(id), .. } if id.settled_below == id.number => Outcome::Written,
        Op::Write { .. } => Outcome::failed(FailureKind::Invalid, "the delete could still land"),
        _ => Outcome::Located { path: Vec::new() },
    })
    .await;
    tokio::select! {
        end = client.delete("key") => panic!("the delete has time left: {end:?}"),
        () = ARRIVED.notified() => {}
    }
    assert_eq!(client.put("key", "v").await, Ok(()));
}

/// Returns a table of bytes, which has the same name whatever its number.
fn loads(number: u32) -> roster::Table {
    let id = TableId::new(TableKind { is_timed: false, is_atomic: false }, number);
    roster::Table { id, name: "loads".into(), retention: None, ext: Default::default() }
}

/// Bug 856. The keep itself is judged by an older roster than the name.
#[tokio::test]
async fn no_snapshot_is_kept_through_a_table_that_has_been_made_again() {
    let client = client_of(|op| match op {
        Op::Admin(_) => AdminReply::Tables(vec![loads(2)]).into(),
        Op::Snapshots(_) => Outcome::Snapshots(Vec::new()),
        _ => Outcome::Pong,
    })
    .await;
    let keep = async |number| {
        let view = client.with_table(Some((&loads(number)).into()));
        view.keep_snapshot(SnapshotId(1), &Fences::all(), Duration::from_secs(60)).await
    };
    assert_eq!(keep(1).await.unwrap_err().why(), Reason::NoSuchTable);
    assert_eq!(keep(2).await, Ok(None));
}

/// Bug 860.
#[tokio::test]
async fn a_range_delete_says_how_far_it_got_as_its_table_writes_keys() {
    let client = client_of(|op| match op {
        Op::Write { write, .. } if write.key().ends_with(b"a") => {
            Outcome::Cleared { cursor: Some(loads(1).id.key(b"b/17").into()) }
        }
        Op::Write { .. } => Outcome::failed(FailureKind::Invalid, "no further"),
        _ => Outcome::Located { path: Vec::new() },
    })
    .await;
    let error = client.with_table(Some((&loads(1)).into())).clear("a", None).await.unwrap_err();
    assert!(error.reason().starts_with("the keys before b/17 are removed"), "{error}");
}

#[tokio::test]
async fn writes_in_doubt_keep_no_other_call_waiting() {
    let client = client_of(|op| match op {
        Op::Write { .. } => Outcome::failed(FailureKind::Unknown, ""),
        Op::Locate { .. } => Outcome::Located { path: Vec::new() },
        _ => Outcome::Value(None),
    })
    .await;
    let puts = futures_util::future::join_all((0..8).map(|n| client.put(format!("dead {n}"), "v")));
    let impatient = client.with_timeout(Duration::from_secs(20));
    tokio::select! {
        biased;
        ends = puts => panic!("the puts have time left: {ends:?}"),
        found = impatient.get("healthy") => assert_eq!(found, Ok(None)),
    }
}

/// The lookup may wait for less time than it takes to tell an outage from an election (bug 56).
#[tokio::test]
async fn a_healthy_range_is_served_while_puts_for_a_dead_one_are_new() {
    let client = client_of(|op| match op {
        Op::Write { .. } => Outcome::failed(FailureKind::Unknown, ""),
        Op::Locate { .. } => Outcome::Located { path: Vec::new() },
        _ => Outcome::Value(None),
    })
    .await;
    assert_eq!(client.get("healthy").await, Ok(None));
    let puts = futures_util::future::join_all((0..8).map(|n| client.put(format!("dead {n}"), "v")));
    let impatient = client.with_timeout(Duration::from_millis(500));
    tokio::select! {
        biased;
        ends = puts => panic!("the puts have time left: {ends:?}"),
        found = impatient.get("healthy") => assert_eq!(found, Ok(None), "the healthy range is refused"),
    }
}

/// The machine takes no second connection, so the value arrives only if the first is kept for its five seconds.
#[tokio::test]
async fn a_response_that_takes_seconds_to_arrive_is_waited_for() {
    let client = client_of(|op| match op {
        Op::Get { .. } => Outcome::Value(Some(vec![0; 50_000].into())),
        _ => Outcome::Pong,
    })
    .await;
    assert_eq!(client.get("large").await.unwrap().unwrap().len(), 50_000);
}

/// Without the notice, the client would try another machine every tenth of a second.
#[tokio::test]
async fn a_client_waits_for_a_machine_that_has_queued_its_handshake() {
    use rightlink_access::{Authority, Credentials, Identity, Role, queue_notice_for};

    let dir = tempfile::tempdir().unwrap();
    let identity = Identity { name: "ann".into(), role: Role::Admin };
    let files = Authority::create(dir.path()).unwrap().issue(&identity, &[], Authority::USUAL_LIFE).unwrap();
    let ((dialled, dials), mut addresses) = (tokio::sync::mpsc::unbounded_channel(), Vec::new());
    for _ in 0..15 {
        let (listener, dialled) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), dialled.clone());
        addresses.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            let (mut socket, mut opening) = (listener.accept().await.unwrap().0, Vec::with_capacity(4096));
            socket.read_buf(&mut opening).await.unwrap();
            socket.write_all(queue_notice_for(&opening).unwrap()).await.unwrap();
            dialled.send(socket).unwrap();
        });
    }
    let tls = Some(Credentials::load(&files).unwrap());
    let options = Options {
        timeout: Duration::from_millis(1500),
        tls,
        cluster: crate::Binding::to(rightlink_core::ClusterId(1)),
        ..Options::default()
    };
    assert!(async { Client::connect(&addresses, options).await?.get("a").await }.await.is_err());
    // A test that is starved of the processor may begin another dial before it has read the notice.
    assert!((1..5).contains(&dials.len()), "{} dials", dials.len());
}
