//! Writes that arrive after the command which sent them has ended.

use std::io::{self, Read, Write as _};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;

use bytes::Bytes;
use rightlink_wire::{Hello, Op, Outcome, Request, Response, Stamp, Write};

use crate::recovery::advised_command;
use crate::support::*;

/// Returns a frame with its length.
fn read_frame(socket: &mut TcpStream) -> io::Result<Bytes> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut payload = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut payload)?;
    Ok([&length[..], &payload].concat().into())
}

/// Listens for clients, passes their requests to `machine` unless `passes`, which may edit them, says no, and
/// teaches no way round itself.
/// Returns its address.
pub fn start_relay(
    machine: String,
    passes: impl Fn(&mut Op) -> bool + Send + Sync + 'static,
    edit: impl Fn(&mut Response) + Send + Sync + 'static,
) -> SocketAddr {
    start_relay_of_requests(machine, move |request| passes(&mut request.op), edit)
}

/// Does the same, and shows `passes` the whole of each request.
pub fn start_relay_of_requests(
    machine: String,
    passes: impl Fn(&mut Request) -> bool + Send + Sync + 'static,
    edit: impl Fn(&mut Response) + Send + Sync + 'static,
) -> SocketAddr {
    let (listener, shared) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new((machine, passes, edit)));
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let shared = shared.clone();
            thread::spawn(move || relay(client, &shared.0, &shared.1, &shared.2));
        }
    });
    address
}

/// Passes a client's greeting on without its offer of checksums, so that the later frames can be edited.
pub fn pass_greeting(client: &mut TcpStream, machine: &mut TcpStream) -> io::Result<()> {
    let (hello, mut frame) = (Hello::decode(read_frame(client)?.slice(4..)).unwrap(), Vec::new());
    Hello { has_checksums: false, ..hello }.encode_frame(&mut frame);
    machine.write_all(&frame)
}

fn relay(
    mut client: TcpStream,
    machine: &str,
    passes: impl Fn(&mut Request) -> bool,
    edit: impl Fn(&mut Response),
) -> io::Result<()> {
    let mut machine = TcpStream::connect(machine)?;
    pass_greeting(&mut client, &mut machine)?;
    client.write_all(&read_frame(&mut machine)?)?;
    loop {
        let (mut request, mut frame) =
            (Request::decode(read_frame(&mut client)?.slice(4..)).unwrap(), Vec::new());
        if !passes(&mut request) {
            continue;
        }
        request.encode_frame(&mut frame);
        machine.write_all(&frame)?;
        let (mut response, mut out) =
            (Response::decode(read_frame(&mut machine)?.slice(4..)).unwrap(), Vec::new());
        edit(&mut response);
        Response { route: None, ..response }.encode_frame(&mut out);
        client.write_all(&out)?;
    }
}

#[tokio::test]
async fn the_puts_of_a_failed_import_do_not_undo_its_repeat() {
    // One record goes as a put, and two as a batch.
    for input in ["17,1,P,first\n17,1,P,corrected\n", "17,1,P,corrected\n17,2,P,other\n"] {
        let (cluster, (sender, delayed)) = (Cluster::up(1, ""), mpsc::channel());
        let delay_puts = move |op: &mut Op| {
            let is_put = matches!(op, Op::Write { write: Write::Put { .. } | Write::Fill(_), .. });
            if is_put {
                _ = sender.send(op.clone());
            }
            !is_put
        };
        let relay = start_relay(cluster.local.address(0), delay_puts, |_| {});
        let through_relay = format!("import --timeout 1s --cluster {relay}");
        let late = eventually("an import sent a put", async || {
            assert_ne!(run(&mut cluster.command(&through_relay), input).code, Some(0));
            delayed.try_recv().ok()
        })
        .await;

        run(&mut cluster.command("import"), input).succeeds();
        assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "corrected");
        cluster.run("delete --from 17 --to 18 --yes").succeeds();
        RawConnection::open(&cluster.local.address(0)).insist(&late);
        assert_eq!(cluster.run("scan").succeeds(), "");
    }
}

/// An import's session changes at every 64th recovery. The relays make the cluster seem to have had 63 already.
#[tokio::test]
async fn the_puts_of_a_failed_import_do_not_undo_its_repeat_after_the_64th_recovery() {
    const INPUT: &str = "17,1,P,first\n17,1,P,corrected\n";
    const EARLIER_RECOVERIES: u64 = 63 << 40;
    let cluster = Cluster::up(6, "--leaf-records 8");
    cluster.run("hold balance 1h").succeeds();
    let others: String = (0..40).map(|n| format!("99,{n},P,scanned\n")).collect();
    run(&mut cluster.command("import"), &others).succeeds();
    // A leaf splits after the writes that filled it are acknowledged. A move before that would take both depots.
    let client = cluster.client().await;
    eventually("the depots are in different leaves", async || {
        let leaf = client.locate(key(99)).await.unwrap().path.pop().unwrap().fences;
        (!leaf.contains(&key(17))).then_some(())
    })
    .await;
    let victims = cluster.move_leaf_apart(&key(99)).await;
    let spared = cluster.run("locate 17/1/P --json").json()["leader"].as_str().unwrap().to_owned();
    let (sender, delayed) = mpsc::channel();
    let relay = |delay_puts: Option<mpsc::Sender<Op>>| {
        let passes = move |op: &mut Op| {
            let Op::Write { id: Some(id), write } = op else { return true };
            id.stamp.0 -= EARLIER_RECOVERIES;
            let delayer = delay_puts.as_ref().filter(|_| matches!(write, Write::Put { .. }));
            delayer.map(|sender| sender.send(op.clone()).ok()).is_none()
        };
        let add =
            |response: &mut Response| response.stamp.iter_mut().for_each(|it| it.0 += EARLIER_RECOVERIES);
        start_relay(spared.clone(), passes, add)
    };
    let failing = format!("import --timeout 1s --cluster {}", relay(Some(sender)));
    let late = eventually("an import sent a put", async || {
        assert_ne!(run(&mut cluster.command(&failing), INPUT).code, Some(0));
        delayed.try_recv().ok()
    })
    .await;

    cluster.local.kill(&victims).unwrap();
    until("the loss is accepted", || {
        advised_command(&cluster).is_some_and(|words| cluster.run(&words).code == Some(0))
    })
    .await;

    let has_leapt = |stamp: Stamp| stamp.0 >= 1 << 40;
    until("the clock has leapt", || {
        RawConnection::open(&spared).call(Op::Locate { key: key(17) }).stamp.is_some_and(has_leapt)
    })
    .await;

    run(&mut cluster.command(&format!("import --cluster {}", relay(None))), INPUT).succeeds();
    assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "corrected");
    cluster.run("put 17/1/P later").succeeds();
    RawConnection::open(&spared).insist(&late);
    assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "later");
}

/// After a restart has set the cluster's clock back, a proxy goes on giving out the highest stamp that it has heard.
#[tokio::test]
async fn an_import_that_is_given_an_earlier_imports_stamp_is_not_taken_for_its_retry() {
    let cluster = Cluster::up(1, "");
    let stamp = cluster.client().await.stamp("key").await.unwrap();
    let stale_answers = Arc::new(AtomicU32::new(0));
    let left = stale_answers.clone();
    let keep_stamp = move |response: &mut Response| {
        if left.load(SeqCst) > 0 {
            response.stamp = Some(stamp);
            left.fetch_sub(matches!(response.outcome, Outcome::Located { .. }).into(), SeqCst);
        }
    };
    let relay = start_relay(cluster.local.address(0), |_| true, keep_stamp);
    for _ in 0..4 {
        stale_answers.store(3, SeqCst);
        run(&mut cluster.command(&format!("import --cluster {relay}")), "17,1,P,scanned\n").succeeds();
        assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "scanned");
        cluster.run("delete 17/1/P").succeeds();
    }
}

/// Here the cluster's clock goes back before each import, and every one of them sees it tick to the same stamp.
#[tokio::test]
async fn an_import_that_meets_an_earlier_imports_stamp_stores_its_record_or_says_that_it_did_not() {
    let cluster = Cluster::up(1, "");
    let stamp = cluster.client().await.stamp("key").await.unwrap();
    let ticks = Arc::new(AtomicU32::new(0));
    let clock = ticks.clone();
    let set_back = move |response: &mut Response| {
        let has_ticked =
            clock.fetch_add(matches!(response.outcome, Outcome::Located { .. }).into(), SeqCst) > 0;
        response.stamp = Some(Stamp(stamp.0 + u64::from(has_ticked)));
    };
    let import = format!("import --cluster {}", start_relay(cluster.local.address(0), |_| true, set_back));
    for round in 0..4 {
        ticks.store(0, SeqCst);
        let code = run(&mut cluster.command(&import), "17,1,P,scanned\n").code;
        let is_stored = cluster.run("get 17/1/P").code == Some(0);
        assert_eq!(code, Some(if is_stored { 0 } else { 3 }), "in round {round}, stored: {is_stored}");
        assert!(is_stored || round > 0);
        cluster.run("delete 17/1/P").succeeds();
    }
}

#[tokio::test]
async fn an_import_that_another_of_the_same_input_overtakes_goes_on() {
    let cluster = Cluster::up(1, "");
    let ((held, is_held), (release, is_released)) = (mpsc::channel(), mpsc::channel::<()>());
    let is_released = std::sync::Mutex::new(is_released);
    let hold = move |op: &mut Op| {
        let has_records = match op {
            Op::Write { write: Write::Fill(_) | Write::Put { .. }, id: Some(id) } => id.number % 16 >= 2,
            _ => false,
        };
        if has_records && held.send(()).is_ok() {
            _ = is_released.lock().unwrap().recv();
        }
        true
    };
    let relay = start_relay(cluster.local.address(0), hold, |_| {});
    let mut first = cluster.command(&format!("import --cluster {relay}"));
    let first = thread::spawn(move || run(&mut first, "17,1,P,scanned\n"));
    is_held.recv().unwrap();
    run(&mut cluster.command("import"), "17,1,P,scanned\n").succeeds();
    drop(release);
    assert!(first.join().unwrap().succeeds().contains("Imported 1 record."));
    assert!(cluster.run("get 17/1/P").succeeds().contains("scanned"));
}
