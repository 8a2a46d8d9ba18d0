//! Writes that the network holds back until they have been given up, and their keys have been written again.
//!
//! They go through a proxy of their own, since a connection to a node would end when the nodes restart. The history's
//! check finds any that still takes effect.

use std::io::{self, Read, Write as _};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use rightlink_bench::Driver;
use rightlink_wire::{Op, Write};

use crate::verdict::call;

pub const CLIENTS: u64 = 8;
pub const TIMEOUT: Duration = Duration::from_millis(300);
/// The later write waits out any outage.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// In milliseconds: how long after a write was given up the later one begins.
const GAP_MS: std::ops::Range<u64> = 1..1000;
/// No other workload has it, and it has no retention.
const DEPOT: u32 = 4001;

/// Passes connections on to a proxy. While its gate is locked, what clients send waits.
pub struct Relay {
    pub address: String,
    gate: Arc<Mutex<()>>,
}

impl Relay {
    pub fn start(proxy: String) -> io::Result<Relay> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let relay = Relay { address: listener.local_addr()?.to_string(), gate: Arc::default() };
        let gate = relay.gate.clone();
        let connect = move |client: TcpStream| {
            let (client, proxy) = (Arc::new(client), Arc::new(TcpStream::connect(&proxy)?));
            for (from, to, gate) in
                [(client.clone(), proxy.clone(), gate.clone()), (proxy, client, Arc::default())]
            {
                thread::spawn(move || pass_on(&from, &to, &gate));
            }
            io::Result::Ok(())
        };
        thread::spawn(move || listener.incoming().for_each(|client| _ = client.and_then(&connect)));
        Ok(relay)
    }
}

fn pass_on(mut from: &TcpStream, mut to: &TcpStream, gate: &Mutex<()>) -> io::Result<()> {
    let mut buffer = [0; 4096];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        drop(gate.lock());
        to.write_all(&buffer[..length])?;
    }
    to.shutdown(Shutdown::Write)
}

/// Runs one client that is `delayed` by the relay, and one that is `prompt`, until `end`.
pub fn run(relay: Relay, mut delayed: impl Driver, mut prompt: impl Driver, seed: u64, end: Instant) {
    let mut rng = Rng::with_seed(seed);
    for round in (0..).take_while(|_| Instant::now() < end) {
        let key = Bytes::from([&DEPOT.to_be_bytes(), format!("{seed}/{round}").as_bytes()].concat());
        let write = |write| Op::Write { id: None, write };
        let put = |value: &'static str| write(Write::Put { key: key.clone(), value: value.into() });
        let late = match rng.u8(..4) {
            0 => write(Write::Delete { key: key.clone() }),
            1 => write(Write::Clear { from: key.clone(), to: Some([&key[..], b"\0"].concat().into()) }),
            _ => put("given up"),
        };
        if call(&mut delayed, put("first")).is_err() {
            continue;
        }
        let _closed = relay.gate.lock();
        _ = call(&mut delayed, late);
        thread::sleep(Duration::from_millis(rng.u64(GAP_MS)));
        _ = call(&mut prompt, put("confirmed"));
    }
}
