//! A bit that the network flips on the connection of a client or a proxy without TLS.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::support::*;

const VALUE: &str = "deliver-to-dock-4";

/// Passes connections on to `target`. Whenever `is_armed` is set, it damages the value once.
fn faulty_switch(target: String, is_armed: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let copy = |mut source: TcpStream, mut sink: TcpStream, is_armed: Arc<AtomicBool>| {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            let found = buffer[..length].windows(VALUE.len()).position(|bytes| bytes == VALUE.as_bytes());
            if let Some(start) = found.filter(|_| is_armed.swap(false, SeqCst)) {
                buffer[start + VALUE.len() - 1] ^= 1;
            }
            _ = sink.write_all(&buffer[..length]);
        }
        _ = sink.shutdown(Shutdown::Both);
    };
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&target) else { continue };
            for (source, sink) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let is_armed = is_armed.clone();
                std::thread::spawn(move || copy(source, sink, is_armed));
            }
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_is_neither_stored_nor_returned() {
    let (cluster, is_armed) = (Cluster::waiting(2), Arc::new(AtomicBool::new(false)));
    cluster.local.kill(&[0, 1]).unwrap();
    let (node, proxy, dir) = (cluster.local.address(0), cluster.local.address(1), cluster.dir().display());
    let switch = faulty_switch(node.clone(), is_armed.clone());
    let start = |words: String| Service::start(Command::new(BINARY).args(words.split(' ')));
    let _node = start(format!(
        "node --dir {dir}/data --watermark-dir {dir}/marks --listen {node} --advertise {switch}"
    ));
    until("the cluster is founded", || rightlink(&format!("init --cluster {switch}")).code == Some(0)).await;
    let _proxy = start(format!("proxy --listen {proxy} --cluster {switch}"));
    for address in [switch, proxy] {
        let client = cluster.client_of(&[address]).await;
        is_armed.store(true, SeqCst);
        client.put("k", VALUE).await.unwrap();
        assert!(!is_armed.swap(true, SeqCst));
        assert_eq!(client.get("k").await, Ok(Some(VALUE.into())));
        assert!(!is_armed.load(SeqCst));
    }
}
