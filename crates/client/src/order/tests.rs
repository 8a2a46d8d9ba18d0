//! Bug 865. The test plays a machine, and says when and how each write ends.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::BytesMut;
use futures_util::FutureExt;
use futures_util::future::{Shared, join_all};
use rightlink_core::roster;
use rightlink_wire::{
    Atomic, Condition, Hello, MAX_PEER_FRAME, Op, Outcome, Request, Response, Seen, Stamp, TableId,
    TableKind, Write, WriteId, frame,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

use crate::{AtomicStep, Client, Error, FailureKind, Options};

const PATIENCE: Duration = Duration::from_secs(60);

/// A write's first attempt. All its attempts are answered with what is given to `end`.
struct Arrival {
    id: WriteId,
    write: Write,
    end: oneshot::Sender<Outcome>,
}

type Endings = Arc<Mutex<HashMap<u64, Shared<oneshot::Receiver<Outcome>>>>>;

async fn serve(socket: TcpStream, endings: Endings, arrivals: mpsc::UnboundedSender<Arrival>) {
    let ((mut reader, mut writer), mut inbox, mut hello) = (socket.into_split(), BytesMut::new(), Vec::new());
    Hello::of_machine(Some(1)).encode_frame(&mut hello);
    _ = writer.write_all(&hello).await;
    let (writer, mut is_greeted) = (Arc::new(tokio::sync::Mutex::new(writer)), false);
    while reader.read_buf(&mut inbox).await.is_ok_and(|bytes| bytes > 0) {
        while let Some(payload) = frame::split(&mut inbox, MAX_PEER_FRAME).unwrap() {
            if !std::mem::replace(&mut is_greeted, true) {
                continue;
            }
            let (Request { id: request, op, .. }, writer) =
                (Request::decode(payload).unwrap(), writer.clone());
            let ending = match op {
                Op::Write { id: Some(id), write } => {
                    let announce = || {
                        let (end, ending) = oneshot::channel();
                        _ = arrivals.send(Arrival { id, write, end });
                        ending.shared()
                    };
                    endings.lock().unwrap().entry(id.number).or_insert_with(announce).clone().boxed()
                }
                Op::Ping => async { Ok(Outcome::Pong) }.boxed(),
                _ => async { Ok(Outcome::Located { path: Vec::new() }) }.boxed(),
            };
            tokio::spawn(async move {
                let (Ok(outcome), mut outbox) = (ending.await, Vec::new()) else { return };
                Response { stamp: Some(Stamp(1)), ..Response::plain(request, outcome) }
                    .encode_frame(&mut outbox);
                _ = writer.lock().await.write_all(&outbox).await;
            });
        }
    }
}

struct Stage {
    client: Client,
    arrivals: mpsc::UnboundedReceiver<Arrival>,
}

impl Stage {
    async fn new() -> Stage {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let ((sender, arrivals), endings) = (mpsc::unbounded_channel(), Endings::default());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, endings.clone(), sender.clone()));
            }
        });
        let options = Options { timeout: PATIENCE, ..Options::default() };
        let client = Client::connect(&[address], options).await.unwrap();
        client.stamp("key").await.unwrap();
        Stage { client, arrivals }
    }

    async fn take(&mut self) -> Arrival {
        tokio::time::timeout(PATIENCE, self.arrivals.recv()).await.unwrap().unwrap()
    }

    /// Takes the next write, which must have this value.
    async fn expect(&mut self, value: Option<&str>) -> Arrival {
        let arrival = self.take().await;
        assert_eq!(arrival.write.value().map(|value| std::str::from_utf8(value).unwrap()), value);
        arrival
    }

    async fn confirm(&mut self, values: &[&str]) {
        for value in values {
            self.expect(Some(value)).await.end.send(Outcome::Written).unwrap();
        }
    }

    /// A write of another key passes those that wait, so they would have come before it.
    async fn expect_none(&mut self) {
        let other = put(&self.client, "other key", "passes");
        self.confirm(&["passes"]).await;
        assert_eq!(other.await, Ok(()));
    }

    fn put_each(&self, values: &[&'static str]) -> Vec<impl Future<Output = Result<(), Error>> + use<>> {
        values.iter().map(|value| put(&self.client, "key", value)).collect()
    }
}

/// Begins a put at once.
fn put(
    client: &Client,
    key: &'static str,
    value: &'static str,
) -> impl Future<Output = Result<(), Error>> + use<> {
    let write = Write::Put { key: key.into(), value: value.into() };
    client.pass_on(Op::Write { id: None, write }, Seen::default()).map(|ending| ending.map(drop))
}

#[tokio::test]
async fn a_write_shuts_out_one_whose_task_is_aborted_only_after_it_began() {
    for is_of_a_range in [false, true] {
        let mut stage = Stage::new().await;
        let client = stage.client.clone();
        let doomed = tokio::spawn(async move {
            if is_of_a_range { client.clear("a", None).await } else { client.delete("key").await }
        });
        let held = stage.expect(None).await;
        let next = put(&stage.client, "key", "next");
        let other = put(&stage.client, "A", "passes");
        stage.confirm(&["passes"]).await;
        doomed.abort();
        let arrival = stage.expect(Some("next")).await;
        assert!(arrival.id.settled_below > held.id.number);
        arrival.end.send(Outcome::Written).unwrap();
        assert_eq!((next.await, other.await), (Ok(()), Ok(())));
    }
}

#[tokio::test]
async fn the_last_of_the_puts_that_wait_covers_the_others_once_the_role_is_seen_to_replace_records() {
    let mut stage = Stage::new().await;
    let puts = stage.put_each(&["1", "1", "1", "2", "3", "4", "5"]);
    stage.confirm(&["1", "1", "2", "5"]).await;
    assert!(join_all(puts).await.iter().all(Result::is_ok));
    stage.expect_none().await;
}

#[tokio::test]
async fn each_put_is_sent_if_the_role_may_only_add() {
    let mut stage = Stage::new().await;
    let puts = stage.put_each(&["1", "2", "3", "1"]);
    stage.confirm(&["1"]).await;
    for value in ["2", "3"] {
        stage.expect(Some(value)).await.end.send(Outcome::failed(FailureKind::Denied, "add-only")).unwrap();
    }
    stage.confirm(&["1"]).await;
    assert_eq!(Vec::from_iter(join_all(puts).await.iter().map(Result::is_ok)), [true, false, false, true]);
}

#[tokio::test]
async fn no_put_covers_another_across_a_range_delete() {
    let mut stage = Stage::new().await;
    let _before = stage.put_each(&["1", "2", "3", "4"]);
    let _clear = stage.client.call_presenting(
        Op::Write { id: None, write: Write::Clear { from: "a".into(), to: None } },
        Seen::default(),
    );
    let _after = stage.put_each(&["5"]);
    stage.confirm(&["1", "2", "4"]).await;
    stage.expect(None).await.end.send(Outcome::Cleared { cursor: None }).unwrap();
    stage.confirm(&["5"]).await;
}

#[tokio::test]
async fn an_atomic_write_keeps_back_only_the_keys_that_it_changes() {
    let mut stage = Stage::new().await;
    let id = TableId::new(TableKind { is_timed: false, is_atomic: true }, 1);
    let table = roster::Table { id, name: "loads".into(), retention: None, ext: Default::default() };
    let view = stage.client.with_table(Some((&table).into()));
    let steps = [AtomicStep::delete("17/changed"), AtomicStep::check("17/checked", Condition::Absent)];
    let write = Write::Atomic(Box::new(Atomic::new(steps).unwrap()));
    let _atomic = view.pass_on(Op::Write { id: None, write }, Seen::default());
    let held = stage.take().await;
    let _puts = [put(&view, "17/changed", "waits"), put(&view, "17/checked", "passes")];
    stage.confirm(&["passes"]).await;
    held.end.send(Outcome::Unmet(1)).unwrap();
    stage.confirm(&["waits"]).await;
}

#[tokio::test]
async fn covered_puts_are_sent_after_all_if_the_last_is_refused_or_dropped() {
    let mut stage = Stage::new().await;
    let mut puts = stage.put_each(&["1", "2", "3", "4", "5", "6"]);
    stage.confirm(&["1", "2"]).await;
    stage.expect(Some("6")).await.end.send(Outcome::failed(FailureKind::Invalid, "no")).unwrap();
    assert!(matches!(puts.pop().unwrap().await, Err(Error::Invalid { .. })));
    let _held = stage.expect(Some("5")).await;
    puts.pop();
    stage.confirm(&["4"]).await;
    assert!(join_all(puts).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn covered_puts_are_refused_if_the_last_is_in_doubt() {
    let mut stage = Stage::new().await;
    let puts = stage.put_each(&["1", "2", "3", "4"]);
    stage.confirm(&["1", "2"]).await;
    stage.expect(Some("4")).await.end.send(Outcome::failed(FailureKind::Forgotten, "")).unwrap();
    let endings = join_all(puts).await;
    assert!(matches!(endings[2..], [Err(Error::Refused { .. }), Err(Error::Unknown { .. })]), "{endings:?}");
    stage.expect_none().await;
}

#[tokio::test]
async fn a_write_that_waits_is_refused_at_its_timeout_or_when_the_client_is_closed() {
    let mut stage = Stage::new().await;
    let puts = stage.put_each(&["1", "2"]);
    let _held = stage.expect(Some("1")).await;
    let late = put(&stage.client.with_timeout(Duration::from_millis(50)), "key", "3").await;
    assert_eq!(late, Err(super::too_late_for_its_turn()));
    stage.expect_none().await;
    stage.client.close();
    let endings = join_all(puts).await;
    assert!(matches!(endings[..], [Err(Error::Unknown { .. }), Err(Error::Refused { .. })]), "{endings:?}");
}

#[tokio::test]
async fn the_writes_that_wait_share_the_refusal_of_a_range_that_is_down() {
    let mut stage = Stage::new().await;
    let puts = stage.put_each(&["1", "2", "3"]);
    stage.expect(Some("1")).await.end.send(Outcome::failed(FailureKind::Unavailable, "down")).unwrap();
    for ending in join_all(puts).await {
        assert!(
            matches!(ending, Err(Error::Refused { kind: Some(FailureKind::Unavailable), .. })),
            "{ending:?}"
        );
    }
}
