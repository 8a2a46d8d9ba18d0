//! An echo that takes its turns on a beat, as a node's I/O threads do, through `epoll` or through `io_uring`.
//!
//! ```text
//! echo_ring 127.0.0.1:7000 8 epoll|ring
//! ```

#![expect(unsafe_code, reason = "a ring lends its buffers to the kernel")]

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use io_uring::types::{BufRingEntry, Fixed};
use io_uring::{IoUring, cqueue, opcode};

const BEAT: Duration = Duration::from_micros(600);
const BUFFERS: u16 = 1024;
const BUFFER_BYTES: usize = 512;
const SENT: u64 = 1 << 32;

fn main() -> io::Result<()> {
    rightlink_bench::net::connection_limit();
    let words: Vec<String> = std::env::args().collect();
    let listener = TcpListener::bind(&words[1])?;
    rustix::net::listen(&listener, 4096)?;
    let serve = if words[3] == "ring" { with_ring } else { with_epoll };
    let start = |_| {
        let (sender, arrivals) = mpsc::sync_channel(4096);
        thread::spawn(move || serve(&arrivals).expect("a serving thread failed"));
        sender
    };
    let workers: Vec<_> = (0..words[2].parse().expect("a number of threads")).map(start).collect();
    for (stream, worker) in listener.incoming().zip(workers.iter().cycle()) {
        let stream = stream?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        worker.send(stream).map_err(io::Error::other)?;
    }
    Ok(())
}

fn with_epoll(arrivals: &Receiver<TcpStream>) -> io::Result<()> {
    let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(1024));
    let (mut streams, mut buffer) = (Vec::new(), [0; 4096]);
    loop {
        let began = Instant::now();
        for stream in arrivals.try_iter() {
            let mut stream = mio::net::TcpStream::from_std(stream);
            poll.registry().register(&mut stream, mio::Token(streams.len()), mio::Interest::READABLE)?;
            streams.push(stream);
        }
        poll.poll(&mut events, Some(Duration::ZERO))?;
        for event in &events {
            let stream = &mut streams[event.token().0];
            if let Ok(len @ 1..) = stream.read(&mut buffer) {
                let _ = stream.write(&buffer[..len]);
            }
        }
        thread::sleep(BEAT.saturating_sub(began.elapsed()));
    }
}

#[repr(align(4096))]
struct Offers([BufRingEntry; BUFFERS as usize]);

fn with_ring(arrivals: &Receiver<TcpStream>) -> io::Result<()> {
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4096)?;
    ring.submitter().register_files_sparse(9000)?;
    let memory = vec![0u8; BUFFERS as usize * BUFFER_BYTES].leak().as_mut_ptr();
    // SAFETY, throughout: the offers and the buffers are never freed, and a buffer is offered again once it is sent.
    let offers = Box::leak(Box::new(unsafe { std::mem::zeroed::<Offers>() })).0.as_mut_ptr();
    unsafe { ring.submitter().register_buf_ring_with_flags(offers as u64, BUFFERS, 0, 0)? };
    let at = |buffer: u16| unsafe { memory.add(buffer as usize * BUFFER_BYTES) };
    let mut tail = 0u16;
    let mut offer = |buffer: u16| unsafe {
        let entry = &mut *offers.add((tail % BUFFERS) as usize);
        entry.set_addr(at(buffer) as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(buffer);
        tail = tail.wrapping_add(1);
        AtomicU16::from_ptr(BufRingEntry::tail(offers).cast_mut()).store(tail, Ordering::Release);
    };
    (0..BUFFERS).for_each(&mut offer);
    let receive = |slot: u32| opcode::RecvMulti::new(Fixed(slot), 0).build().user_data(slot.into());
    let (mut slots, mut next) = (0, Vec::new());
    loop {
        let began = Instant::now();
        for stream in arrivals.try_iter() {
            ring.submitter().register_files_update(slots, &[stream.as_raw_fd()])?;
            next.push(receive(slots));
            slots += 1;
        }
        // One call runs the receives that are due, and one more makes the sends.
        for _ in 0..2 {
            unsafe {
                ring.submission().push_multiple(&next).map_err(io::Error::other)?;
                ring.submitter().enter::<()>(next.len() as u32, 0, 1, None)?;
            }
            next.clear();
            for done in ring.completion() {
                let slot = done.user_data() as u32;
                if done.user_data() >= SENT {
                    offer(slot as u16);
                    continue;
                }
                if let Some(buffer) = cqueue::buffer_select(done.flags()) {
                    let send = opcode::Send::new(Fixed(slot), at(buffer), done.result() as u32);
                    next.push(send.build().user_data(SENT | u64::from(buffer)));
                }
                if !cqueue::more(done.flags()) && done.result() != 0 {
                    next.push(receive(slot));
                }
            }
        }
        thread::sleep(BEAT.saturating_sub(began.elapsed()));
    }
}
