//! What routing and retries cost for each write, with no sockets: `cargo run --release --example router_cost`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_core::Time;
use rightlink_core::client::{Effect, Router};
use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{Address, Op, Outcome, Response, Route, Stamp, Write};

const WRITES: usize = 5_000_000;

fn main() {
    for (clients, depth) in [(1, 1), (9000, 1), (1, 50_000)] {
        let nanos = run(clients, depth).as_nanos() / WRITES as u128;
        println!("{clients} clients with {depth} in flight each: {nanos} ns a write");
    }
}

/// Each step answers the oldest request, and its client submits another.
fn run(clients: usize, depth: usize) -> Duration {
    let machine = Address::from("machine:1");
    let route = Route {
        neighbours: Vec::new(),
        fences: Fences::all(),
        group: GroupId(1),
        leader: machine.clone(),
        replicas: Vec::new(),
    };
    let mut routers: Vec<_> =
        (0..clients).map(|n| Router::new(n as u64, std::slice::from_ref(&machine))).collect();
    let write = Write::Put { key: Bytes::from(vec![1; 30]), value: Bytes::from(vec![2; 100]) };
    let (mut sent, mut effects, started) = (VecDeque::new(), Vec::new(), Instant::now());
    for step in 0..WRITES {
        let (now, mut client) = (Time::from_micros(step as u64), step % clients);
        if step >= clients * depth {
            let (connection, response);
            (client, connection, response) = sent.pop_front().expect("a request is in flight");
            routers[client].handle_response(now, connection, response);
        }
        let router = &mut routers[client];
        router.submit(now, Op::Write { id: None, write: write.clone() }, now + Duration::from_secs(5), ());
        router.poll(now, &mut effects);
        while let Some(effect) = effects.pop() {
            match effect {
                Effect::Connect(connection, _) => router.handle_connected(now, connection),
                Effect::Send(connection, request) if matches!(request.op, Op::Locate { .. }) => {
                    let located = Response::plain(request.id, Outcome::Located { path: Vec::new() });
                    let (stamp, route) = (Some(Stamp(1)), Some(Box::new(route.clone())));
                    router.handle_response(now, connection, Response { stamp, route, ..located });
                }
                Effect::Send(connection, request) => {
                    sent.push_back((client, connection, Response::plain(request.id, Outcome::Written)));
                    continue;
                }
                Effect::Done(_, completion) => {
                    assert!(completion.result.is_ok());
                    continue;
                }
                Effect::Close(_) => unreachable!("the machine always answers"),
            }
            router.poll(now, &mut effects);
        }
    }
    started.elapsed()
}
