//! A key that more groups may have had than a request has room for. Any of them may have lost its write.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{
    Failure, FailureKind, Op, Outcome, Reason, Receipt, Response, Route, Seen, Stamp, Write,
};

use crate::Time;
use crate::client::{Cause, Effect, Error, Router};

const FORMERS: u32 = 60;

struct Client {
    router: Router<()>,
    now: Time,
    /// A proxy gives none.
    gets_routes: bool,
}

impl Client {
    /// Returns a client to which each former group has served the key with this `receipt`, and with no route.
    fn new(receipt: impl Fn(u32) -> Receipt) -> Client {
        let mut client =
            Client { router: Router::new(1, &["a".into()]), now: Time::ZERO, gets_routes: false };
        assert!((1..=FORMERS).all(|group| client.run(get(), receipt(group)).0 == 1));
        client
    }

    /// Answers every request with `receipt`. Returns their number, and the groups whose receipts they presented.
    fn run(&mut self, op: Op, receipt: Receipt) -> (usize, BTreeSet<u32>) {
        self.now = self.now + Duration::from_millis(1500);
        let (router, now) = (&mut self.router, self.now);
        router.submit(now, op, now + Duration::from_secs(1), ());
        let route = Route {
            neighbours: Vec::new(),
            fences: Fences::all(),
            group: receipt.group,
            leader: "a".into(),
            replicas: Vec::new(),
        };
        let (mut requests, mut presented, mut effects) = (0, BTreeSet::new(), Vec::new());
        loop {
            router.poll(now, &mut effects);
            match effects.remove(0) {
                Effect::Connect(connection, _) => router.handle_connected(now, connection),
                Effect::Send(connection, request) => {
                    requests += 1;
                    presented.extend(request.seen.receipts().iter().map(|receipt| receipt.group.0));
                    let is_unchecked = (1..=receipt.date()).contains(&request.seen.checked_before);
                    let outcome = match request.op {
                        Op::Write { .. } if is_unchecked => {
                            let failure = Failure::new(FailureKind::Busy, Reason::Unchecked.saying(""));
                            router.handle_response(
                                now,
                                connection,
                                Response::plain(request.id, Outcome::Failed(failure)),
                            );
                            continue;
                        }
                        Op::Write { .. } => Outcome::Written,
                        _ => Outcome::Value(None),
                    };
                    let needs_route = self.gets_routes && request.group != Some(receipt.group);
                    let response = Response {
                        receipt: Some(receipt),
                        stamp: Some(Stamp(now.as_micros() / 1000)),
                        route: needs_route.then(|| Box::new(route.clone())),
                        ..Response::plain(request.id, outcome)
                    };
                    router.handle_response(now, connection, response);
                }
                Effect::Close(_) => {}
                Effect::Done((), completion) => {
                    presented.remove(&receipt.group.0);
                    break completion.result.map(|_| (requests, presented)).unwrap();
                }
            }
        }
    }
}

fn get() -> Op {
    Op::Get { key: "k".into() }
}

fn delete(key: &'static str) -> Op {
    Op::Write { id: None, write: Write::Delete { key: key.into() } }
}

fn of_format_8(group: u32) -> Receipt {
    Receipt { group: GroupId(group), index: 5, hash: u64::MAX - 7, recovery: 0 }
}

fn dated(group: u32, date: u32) -> Receipt {
    of_format_8(group).with_date(date)
}

fn all_formers() -> BTreeSet<u32> {
    (1..=FORMERS).collect()
}

#[test]
fn a_read_presents_the_receipts_of_any_number_of_former_groups_once_for_each_date() {
    let mut client = Client::new(|group| dated(group, 100));
    assert_eq!(client.run(get(), dated(61, 101)), (4, all_formers()));
    assert_eq!(client.run(get(), dated(62, 101)).0, 1);
}

#[test]
fn receipts_of_format_8_are_behind_every_date() {
    let mut client = Client::new(of_format_8);
    assert_eq!(client.run(get(), dated(61, 101)), (4, all_formers()));
}

#[test]
fn a_read_by_a_new_route_presents_the_receipts_of_any_number_of_former_groups() {
    let (mut client, heir) = (Client::new(|group| dated(group, 100)), dated(61, 101));
    client.gets_routes = true;
    let (_, mut presented) = client.run(delete("other"), heir);
    presented.extend(client.run(delete("other"), heir).1);
    presented.extend(client.run(get(), heir).1);
    assert_eq!(presented, all_formers());
    client.run(get(), heir);
    assert_eq!(client.run(get(), heir), (1, BTreeSet::new()));
}

#[test]
fn a_write_is_not_made_before_the_receipts_of_any_number_of_former_groups_are_checked_once_for_each_date() {
    for gets_routes in [false, true] {
        let mut client = Client::new(|group| dated(group, 100));
        client.gets_routes = gets_routes;
        assert_eq!(client.run(delete("k"), dated(61, 101)).1, all_formers());
        assert_eq!(client.run(delete("k"), dated(62, 101)).0, 1);
    }
}

#[test]
fn a_proxy_passes_on_its_callers_date_and_hands_the_refusal_back() {
    let (mut router, mut passed) =
        (Router::new(1, &["a".into()]).presenting(|seen: &Seen| Some(seen)), Seen::default());
    passed.checked_before = 101;
    router.submit(Time::ZERO, delete("k"), Time::ZERO + Duration::from_secs(1), passed);
    let (mut dates, mut effects) = (Vec::new(), Vec::new());
    let result = loop {
        router.poll(Time::ZERO, &mut effects);
        match effects.remove(0) {
            Effect::Connect(connection, _) => router.handle_connected(Time::ZERO, connection),
            Effect::Send(connection, request) => {
                let mut outcome = Outcome::Located { path: Vec::new() };
                if matches!(request.op, Op::Write { .. }) {
                    dates.push(request.seen.checked_before);
                    outcome = Outcome::failed(FailureKind::Busy, Reason::Unchecked.saying(""));
                }
                let response = Response { stamp: Some(Stamp(1)), ..Response::plain(request.id, outcome) };
                router.handle_response(Time::ZERO, connection, response);
            }
            Effect::Close(_) => {}
            Effect::Done(_, completion) => break completion.result,
        }
    };
    assert_eq!(dates, [101]);
    assert!(
        matches!(result, Err(Error::Refused(Cause::Failed(failure))) if failure.reason == Reason::Unchecked)
    );
}
