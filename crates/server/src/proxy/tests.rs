//! A proxy whose turns the test runs, against a machine that the test plays.

use std::io::{Read, Write as _};
use std::net::{TcpListener, TcpStream};

use bytes::{Bytes, BytesMut};
use rightlink_protocol::admin::{AdminReply, RevocationsVersion};
use rightlink_wire::{
    Hello, MAX_PEER_FRAME, Op, Outcome, Reading, Request, Run, Stamp, Validity, Write, frame,
};

use super::*;

const STEP: Duration = Duration::from_millis(1);

struct Stage {
    server: ProxyServer,
    machine: TcpStream,
    input: BytesMut,
}

impl Stage {
    fn new() -> Stage {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let own = mio::net::TcpListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listen = own.local_addr().unwrap().to_string();
        let options = ProxyOptions {
            listen: listen.clone(),
            advertise: None,
            machines: vec![listener.local_addr().unwrap().to_string().into()],
            cluster: Some(ClusterId(1)),
            is_adopted: false,
            gather: Duration::ZERO,
            tls: None,
            insecure: false,
            trial: true,
            web: None,
            monitor: Default::default(),
        };
        let mut server = ProxyServer::start(options, own, 0.into()).unwrap();
        server.turn(Instant::now());
        let (machine, _) = listener.accept().unwrap();
        machine.set_read_timeout(Some(STEP)).unwrap();
        machine.set_nodelay(true).unwrap();
        let mut stage = Stage { server, machine, input: BytesMut::new() };
        stage.next_frame();
        stage.send(|out| Hello { has_checksums: false, ..Hello::of_machine(Some(1)) }.encode_frame(out));
        let poll = Request::decode(stage.next_frame()).unwrap();
        let version = RevocationsVersion { recoveries: Default::default(), edition: 1 };
        let reply = AdminReply::Revocations { version, names: Some(Default::default()) };
        stage.answer(Response::plain(poll.id, reply.into()), Instant::now);
        stage
    }

    fn send(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut out = Vec::new();
        encode(&mut out);
        self.machine.write_all(&out).unwrap();
    }

    fn take_events(&mut self) {
        self.server.events.wait(Some(STEP)).for_each(|event| self.server.upstream.handle_event(event));
    }

    fn next_frame(&mut self) -> Bytes {
        loop {
            assert!(self.server.clock.epoch.elapsed().as_secs() < 60, "the proxy sends nothing");
            if let Some(frame) = frame::split(&mut self.input, MAX_PEER_FRAME).unwrap() {
                return frame;
            }
            self.take_events();
            self.server.turn(Instant::now());
            let mut chunk = [0; 4096];
            let length = self.machine.read(&mut chunk).unwrap_or(0);
            self.input.extend_from_slice(&chunk[..length]);
        }
    }

    /// Gives the proxy a client's request, and returns what the machine gets for it.
    fn relay(&mut self, request: Request) -> Request {
        let (now, kind) =
            (Time::ZERO + self.server.clock.epoch.elapsed(), std::mem::discriminant(&request.op));
        self.server.proxy.handle_request(now, ClientId(0), request);
        let mut sent = std::iter::repeat_with(|| Request::decode(self.next_frame()).unwrap());
        sent.find(|sent| std::mem::discriminant(&sent.op) == kind).unwrap()
    }

    /// Has the proxy read a response in a turn that `began` then.
    fn answer(&mut self, response: Response, began: impl FnOnce() -> Instant) {
        self.send(|out| response.encode_frame(out));
        while !self.server.upstream.is_busy() {
            self.take_events();
        }
        self.server.turn(began());
    }

    /// Reads the clock of a run, which is as many milliseconds ahead as its number says.
    fn clock(&self, run: Run) -> u64 {
        run.0 + self.server.clock.epoch.elapsed().as_millis() as u64
    }
}

#[test]
fn a_pause_between_taking_the_time_and_reading_an_answer_lengthens_no_deadline() {
    let (mut stage, ahead, behind) = (Stage::new(), Run(5000), Run(4000));
    for (run, pause) in [(ahead, 0), (behind, 200)] {
        let asked = stage.relay(Request::new(1, Op::Get { key: "k".into() }));
        let began = Instant::now();
        std::thread::sleep(Duration::from_millis(pause));
        let stamp = Some(Stamp(stage.clock(run)));
        stage.answer(Response { stamp, run, ..Response::plain(asked.id, Outcome::Value(None)) }, || began);
    }
    let given = stage.clock(ahead) + 10_000;
    let validity = Validity::until(Some(Reading { stamp: Stamp(given), run: ahead }));
    let delete = Op::Write { id: None, write: Write::Delete { key: "k".into() } };
    let relayed = stage.relay(Request { validity, ..Request::new(2, delete) }).validity.deadline().unwrap();
    assert_eq!(relayed.run, behind);
    let gain = (relayed.stamp.0 - behind.0).saturating_sub(given - ahead.0);
    assert_eq!(gain, 0, "the deadline has gained so many milliseconds");
}
