//! Callers who choose HTTP/2's frames so that a machine holds much for them where no request sees it.

use std::io::{self, Read};

use rightlink_local::Signal;
use rustls::StreamOwned;

use super::intruder::{Intruder, Line};
use super::issue;
use crate::support::Cluster;

const REFLECTION: &str = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
/// A request for the list of services, whose answer has about 150 bytes.
const LIST_SERVICES: &[u8] = b"\0\0\0\0\x02\x3a\0";
const ALLOWANCE_MIB: usize = 256;
/// For a caller that uses up its allowance, since the allocator keeps some of what has been freed.
const WITH_SLACK_MIB: usize = 448;
const WIDEST_WINDOW: u32 = (1 << 31) - 1;
// The kinds of frames, and their flags.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const CANCEL: [u8; 4] = [0, 0, 0, 8];

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn head(id: &str, stream: u32, path: &str) -> Vec<u8> {
    let fields = [
        (":method", "POST"),
        (":scheme", "https"),
        (":path", path),
        ("content-type", "application/grpc"),
        ("rightlink-cluster-id", id),
    ];
    let literal = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let fields = fields.map(|(name, value)| [vec![0], literal(name), literal(value)].concat());
    frame(HEADERS, END_HEADERS, stream, &fields.concat())
}

/// Cuts a body into the smallest frames that a machine takes any number of.
fn small_frames(stream: u32, body: &[u8]) -> Vec<u8> {
    body.chunks(256).flat_map(|piece| frame(DATA, 0, stream, piece)).collect()
}

/// Returns a connection on which the machine may send so many bytes of each response.
fn connect(caller: &Intruder, window: u32) -> io::Result<Line> {
    let mut line = Line(StreamOwned::new(caller.session("h2"), caller.socket()?));
    line.write(|out| {
        out.extend(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        out.extend(frame(SETTINGS, 0, 0, &[&[0, 4], &window.to_be_bytes()[..]].concat()));
        // The machine's own settings are the first thing that it sends.
        out.extend(frame(SETTINGS, ACK, 0, &[]));
        out.extend(frame(WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes()));
    })?;
    Ok(line)
}

/// Reads until so many frames of this kind have come with their first flag, which ends a stream or answers a ping.
fn await_frames(line: &mut Line, kind: u8, mut count: usize) -> io::Result<()> {
    while count > 0 {
        let mut head = [0; 9];
        line.0.read_exact(&mut head)?;
        line.0.read_exact(&mut vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize])?;
        assert_ne!(head[3], RST_STREAM, "the attack is malformed");
        count -= usize::from(head[3] == kind && head[4] & 1 != 0);
    }
    Ok(())
}

/// The most memory that the first node has held.
pub fn peak_mib(cluster: &Cluster) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.local.pid(0).unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10
}

/// Does `attack` on so many connections of one scanner, and keeps them open. The machine may close any of them.
fn assert_bounded(
    connections: usize,
    most_mib: usize,
    window: u32,
    attack: impl Fn(&mut Line, &str) -> io::Result<()>,
) {
    let cluster = Cluster::up(1, "--secure --cache-mb 64");
    let hog = Intruder::new(&cluster, 0, Some(&issue(&cluster, "hog", "scanner:1")));
    let peak_mib = || peak_mib(&cluster);
    let (before, mut held) = (peak_mib(), Vec::new());
    for _ in 0..connections {
        let mut line = connect(&hog, window).unwrap();
        held.extend(attack(&mut line, &cluster.id().to_string()).ok().map(|()| line));
        let grown = peak_mib() - before;
        assert!(grown < most_mib, "the machine holds {grown} MiB more for {} connections", held.len());
    }
    println!("it holds {} MiB more for {} connections", peak_mib() - before, held.len());
}

#[test]
fn messages_that_a_stalled_call_has_not_read_are_charged_for() {
    let requests = small_frames(1, &LIST_SERVICES.repeat(140_000));
    assert_bounded(600, WITH_SLACK_MIB, 0, |line, id| {
        line.write(|out| {
            out.extend(
                [&head(id, 1, REFLECTION), &requests, &frame(PING, 0, 0, &[0; 8])].into_iter().flatten(),
            )
        })?;
        await_frames(line, PING, 1)
    });
}

#[test]
fn small_answers_are_charged_for_and_so_is_the_room_that_they_once_took() {
    assert_bounded(80, WITH_SLACK_MIB, WIDEST_WINDOW, |line, id| {
        let call = |stream| {
            [head(id, stream, REFLECTION), frame(DATA, END_STREAM, stream, &LIST_SERVICES.repeat(500))]
        };
        line.write(|out| out.extend((1..300).step_by(2).flat_map(call).flatten()))?;
        // The answers pile up meanwhile. If fewer do, the attack is only weaker.
        std::thread::sleep(std::time::Duration::from_millis(200));
        await_frames(line, HEADERS, 150)
    });
}

#[test]
fn a_request_in_small_frames_leaves_no_long_queue_behind() {
    // Zeros are no lookup, so it is refused once it has all come.
    let request = small_frames(1, &[&[0], &990_000u32.to_be_bytes()[..], &[0; 990_000]].concat());
    assert_bounded(900, ALLOWANCE_MIB, WIDEST_WINDOW, |line, id| {
        let (head, end) = (head(id, 1, "/rightlink.store.v1.Store/Get"), frame(DATA, END_STREAM, 1, &[]));
        line.write(|out| out.extend([&head, &request, &end].into_iter().flatten()))?;
        await_frames(line, HEADERS, 1)
    });
}

/// A caller's library cancels each call whose deadline passes during a stall, and begins others in their place.
#[test]
fn calls_that_were_cancelled_during_a_stall_do_not_end_the_others() {
    let cluster = Cluster::up(1, "--secure");
    let caller = Intruder::new(&cluster, 0, Some(&issue(&cluster, "gate", "scanner:1")));
    let (mut line, id) = (connect(&caller, WIDEST_WINDOW).unwrap(), cluster.id().to_string());
    let frames = (1..600).step_by(2).flat_map(|stream| {
        let call = [head(&id, stream, REFLECTION), frame(DATA, END_STREAM, stream, LIST_SERVICES)];
        call.into_iter().chain((stream % 100 != 1).then(|| frame(RST_STREAM, 0, stream, &CANCEL)))
    });
    cluster.local.signal(0, Signal::Pause);
    line.write(|out| out.extend(frames.flatten())).unwrap();
    cluster.local.signal(0, Signal::Resume);
    await_frames(&mut line, HEADERS, 6).unwrap();
}

#[test]
fn any_number_of_cancelled_calls_takes_little_memory_and_leaves_the_connection_open() {
    assert_bounded(4, 64, WIDEST_WINDOW, |line, id| {
        // These three bytes stand for `GET https://…/`.
        let cancelled = |stream| {
            [
                frame(HEADERS, END_HEADERS | END_STREAM, stream, b"\x82\x87\x84"),
                frame(RST_STREAM, 0, stream, &CANCEL),
            ]
        };
        let last = [head(id, 100_001, REFLECTION), frame(DATA, END_STREAM, 100_001, LIST_SERVICES)];
        line.write(|out| out.extend((1..100_000).step_by(2).flat_map(cancelled).chain(last).flatten()))
            .unwrap();
        await_frames(line, HEADERS, 1).unwrap();
        Ok(())
    });
}
