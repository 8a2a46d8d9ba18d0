//! A client's certificate is replaced while one of its writes is unanswered. Each name has write ids of its own, so a retry
//! under another name would be a second write.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rightlink_bench::{ClusterDriver, Driver, Share, Ticket};
use rightlink_client::{Binding, Client, Credentials, Error, Options};

use super::{issue, put};
use crate::support::{Cluster, PATIENCE, eventually, until};

/// A key of depot 17.
const KEY: &[u8] = b"\0\0\0\x11scan";

/// Passes bytes on, and can lose those of the answers.
#[derive(Default)]
struct Relay {
    loses_answers: AtomicBool,
    callers: Mutex<Vec<TcpStream>>,
}

impl Relay {
    /// Returns the address to call.
    fn start(self: &Arc<Relay>, server: &str) -> String {
        let (listener, relay, server) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), self.clone(), server.to_owned());
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let server = TcpStream::connect(&server).unwrap();
                relay.callers.lock().unwrap().push(caller.try_clone().unwrap());
                for (from, to, answers) in [(&caller, &server, false), (&server, &caller, true)] {
                    let (from, to, relay) =
                        (from.try_clone().unwrap(), to.try_clone().unwrap(), relay.clone());
                    thread::spawn(move || relay.pass(from, to, answers));
                }
            }
        });
        address
    }

    fn pass(&self, mut from: TcpStream, mut to: TcpStream, answers: bool) {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            if !(answers && self.loses_answers.load(SeqCst)) {
                _ = to.write_all(&buffer[..length]);
            }
        }
        _ = to.shutdown(Shutdown::Both);
    }

    /// Ends the connections that have lost answers, and lets new ones work.
    fn mend(&self) {
        let mut callers = self.callers.lock().unwrap();
        callers.drain(..).for_each(|caller| _ = caller.shutdown(Shutdown::Both));
        self.loses_answers.store(false, SeqCst);
    }
}

fn install(cluster: &Cluster, name: &str, dir: &Path) {
    let issued = issue(cluster, name, "scanner:17");
    for file in ["ca.pem", "cert.pem", "key.pem"] {
        fs::copy(issued.join(file), dir.join(file)).unwrap();
    }
}

/// A put of `gate` is stored and then overwritten, and its answer is lost. The client's files are then replaced with those of
/// `successor`. Demands that the put is not applied again and that the client goes on, and returns how the put ended.
async fn put_across_a_change_to(successor: &str) -> Result<(), Error> {
    let cluster = Cluster::up(1, "--secure");
    // A proxy teaches no routes, so the client cannot go round the relay.
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "proxy", "proxy --host 127.0.0.1"))).await;
    let (relay, dir) = (Arc::new(Relay::default()), tempfile::tempdir().unwrap());
    install(&cluster, "gate", dir.path());
    let tls = Credentials::load(dir.path()).unwrap();
    let options = Options { timeout: PATIENCE, tls: Some(tls.clone()), ..Options::default() };
    let client = Client::connect(&[format!("{}@{}", cluster.id(), relay.start(proxy.address()))], options)
        .await
        .unwrap();
    client.put(KEY, "before").await.unwrap();

    relay.loses_answers.store(true, SeqCst);
    let (writer, other) = (client.clone(), cluster.client().await);
    let put = tokio::spawn(async move { writer.put(KEY, "first").await });
    eventually("the put is stored", async || other.get(KEY).await.unwrap().filter(|value| value == "first"))
        .await;
    other.put(KEY, "second").await.unwrap();
    install(&cluster, successor, dir.path());
    until("the new files are in use", || tls.refresh().is_ok() && tls.edition() > 0).await;
    relay.mend();

    let outcome = put.await.unwrap();
    assert_eq!(other.get(KEY).await.unwrap().unwrap(), "second", "the put was applied twice");
    client.put(KEY, "after").await.unwrap();
    outcome
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_in_doubt_is_not_sent_again_under_another_name() {
    assert!(matches!(put_across_a_change_to("successor").await, Err(Error::Unknown { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_in_doubt_is_confirmed_under_a_renewed_certificate() {
    put_across_a_change_to("gate").await.unwrap();
}

/// `rightlink bench` has connections of its own. It keeps to the name with which it began, so its retry is recognised.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_load_generator_applies_a_write_once_when_its_files_get_another_name() {
    let cluster = Cluster::up(1, "--secure");
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "proxy", "proxy --host 127.0.0.1"))).await;
    let (relay, dir) = (Arc::new(Relay::default()), tempfile::tempdir().unwrap());
    install(&cluster, "gate", dir.path());
    let (tls, share) = (Credentials::load(dir.path()).unwrap(), Share { clients: 1, threads: 1 });
    let mut driver = ClusterDriver::new(&[relay.start(proxy.address())], PATIENCE, Some(&tls), share)
        .unwrap()
        .bound_by(&Binding::to(cluster.id()));
    let mut store = move |value: &'static str| {
        driver.submit(Instant::now(), 0, Ticket(0), put(&KEY.into(), value));
        let mut ended = Vec::new();
        while ended.is_empty() {
            driver.wait(Instant::now() + Duration::from_secs(1), &mut ended);
        }
        ended.remove(0).result.map(drop)
    };
    store("before").unwrap();

    relay.loses_answers.store(true, SeqCst);
    let (writer, other) = (thread::spawn(move || store("first")), cluster.client().await);
    eventually("the put is stored", async || other.get(KEY).await.unwrap().filter(|value| value == "first"))
        .await;
    other.put(KEY, "second").await.unwrap();
    install(&cluster, "successor", dir.path());
    until("the new files can be read", || tls.refresh().is_ok() && tls.edition() > 0).await;
    relay.mend();

    let outcome = writer.join().unwrap();
    assert_eq!(other.get(KEY).await.unwrap().unwrap(), "second", "the put was applied twice");
    outcome.unwrap();
}
