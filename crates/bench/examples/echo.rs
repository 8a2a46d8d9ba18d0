//! The floor under any store's CPU cost: a TCP server that only answers each frame, under the bench's own load.
//!
//! ```text
//! echo serve 127.0.0.1:7000 --threads 8
//! echo drive 127.0.0.1:7000 --rate 500000 --clients 9000 --duration 20s
//! ```
//!
//! Requests and replies have the sizes of the standard workload's. The server prints what each costs it.
//! `tools/measure/floors` runs both sides.

use std::error::Error;
use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use rightlink_access::Credentials;
use rightlink_bench::net::{Event, SocketId, Sockets, connection_limit};
use rightlink_bench::{Args, Completion, Driver, Ticket, run_with};
use rightlink_wire::{Op, Outcome, frame};
use rustix::time::{ClockId, clock_gettime};

/// How often a serving thread looks for new connections.
const ADOPT_EVERY: Duration = Duration::from_millis(5);
const PRINT_EVERY: Duration = Duration::from_secs(5);
/// The bytes of a request and of its reply, for ten operations: three inserts, five lookups and two scans.
const SIZES: [(usize, u16); 10] = [
    (160, 12),
    (40, 112),
    (50, 2720),
    (40, 112),
    (160, 12),
    (40, 112),
    (50, 2720),
    (40, 112),
    (160, 12),
    (40, 112),
];

static ECHOED: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
enum Command {
    Serve {
        address: SocketAddr,
        #[arg(long, default_value_t = 4)]
        threads: usize,
        /// Let requests gather for so long between two reads, as a busy node does.
        #[arg(long, default_value = "0s")]
        interval: humantime::Duration,
        /// The directory of a machine's certificate.
        #[arg(long)]
        tls: Option<PathBuf>,
    },
    Drive {
        address: SocketAddr,
        /// The directory of a client's certificate.
        #[arg(long)]
        tls: Option<PathBuf>,
        #[command(flatten)]
        args: Box<Args>,
    },
}

fn main() -> Result<(), Box<dyn Error>> {
    connection_limit();
    let load = |dir: Option<PathBuf>| dir.map(|dir| Credentials::load(&dir)).transpose();
    match Command::parse() {
        Command::Serve { address, threads, interval, tls } => {
            Ok(serve(address, threads, *interval, load(tls)?)?)
        }
        Command::Drive { address, tls, mut args } => {
            let tls = load(tls)?;
            args.traffic.mix = "100/0/0".parse()?;
            let report = run_with(
                |share| Echoes::new(address, share.clients, tls.as_ref()),
                Duration::from_secs(5),
                &args,
            )?;
            println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
            Ok(())
        }
    }
}

fn serve(
    address: SocketAddr,
    threads: usize,
    interval: Duration,
    tls: Option<Credentials>,
) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, 4096)?;
    let start = |_| {
        let (sender, arrivals) = mpsc::sync_channel(1024);
        let tls = tls.clone();
        thread::spawn(move || echo(&arrivals, interval, tls.as_ref()).expect("a serving thread failed"));
        sender
    };
    let workers: Vec<_> = (0..threads).map(start).collect();
    thread::spawn(print_costs);
    for (stream, worker) in listener.incoming().zip(workers.iter().cycle()) {
        worker.send(stream?).map_err(io::Error::other)?;
    }
    Ok(())
}

fn echo(arrivals: &Receiver<TcpStream>, interval: Duration, tls: Option<&Credentials>) -> io::Result<()> {
    let (mut sockets, mut events) = (Sockets::new()?, Vec::new());
    let mut ids: Vec<Option<SocketId>> = Vec::new();
    loop {
        for stream in arrivals.try_iter() {
            stream.set_nonblocking(true)?;
            let id = sockets.adopt(mio::net::TcpStream::from_std(stream), ids.len())?;
            if let Some(tls) = tls {
                sockets.secure(id, tls.answer()?);
            }
            ids.push(Some(id));
        }
        sockets.wait(Instant::now() + ADOPT_EVERY, &mut events);
        let read_at = Instant::now();
        ECHOED.fetch_add(events.len() as u64, Relaxed);
        for (connection, event) in events.drain(..) {
            match (event, ids[connection]) {
                (Event::Frame(bytes), Some(id)) => frame::write(sockets.outbox(id), |out| {
                    out.extend_from_slice(&bytes[..8]);
                    out.resize(out.len() + usize::from(u16::from_le_bytes([bytes[8], bytes[9]])) - 8, 0);
                }),
                _ => ids[connection].take().into_iter().for_each(|id| sockets.close(id)),
            }
        }
        sockets.send(&mut events);
        thread::sleep(interval.saturating_sub(read_at.elapsed()));
    }
}

fn print_costs() {
    let cpu_micros = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    loop {
        let before = cpu_micros();
        thread::sleep(PRINT_EVERY);
        let echoed = ECHOED.swap(0, Relaxed) as f64;
        if echoed > 0.0 {
            let (rate, cost) = (echoed / PRINT_EVERY.as_secs_f64(), (cpu_micros() - before) / echoed);
            println!("{rate:.0} requests a second, {cost:.2} µs of CPU each");
        }
    }
}

/// It has no timeouts and no second tries: a floor is measured on a healthy server, or not at all.
struct Echoes {
    sockets: Sockets<()>,
    clients: Vec<SocketId>,
    events: Vec<((), Event)>,
}

impl Echoes {
    fn new(address: SocketAddr, clients: usize, tls: Option<&Credentials>) -> io::Result<Echoes> {
        let mut sockets = Sockets::new()?;
        let clients: Vec<_> =
            (0..clients).map(|_| sockets.connect(address, ())).collect::<io::Result<_>>()?;
        if let Some(tls) = tls {
            for &id in &clients {
                sockets.secure(id, tls.dial(&address.to_string())?);
            }
        }
        // One exchange on every connection, so that no handshake is measured.
        let (mut echoes, mut answers) = (Echoes { sockets, clients, events: Vec::new() }, Vec::new());
        for client in 0..echoes.clients.len() {
            echoes.submit(Instant::now(), client, Ticket(0), Op::Ping);
        }
        while answers.len() < echoes.clients.len() {
            echoes.wait(Instant::now() + ADOPT_EVERY, &mut answers);
        }
        Ok(echoes)
    }
}

impl Driver for Echoes {
    fn submit(&mut self, _: Instant, client: usize, Ticket(ticket): Ticket, _: Op) {
        let (request_bytes, reply_bytes) = SIZES[fastrand::usize(..SIZES.len())];
        frame::write(self.sockets.outbox(self.clients[client]), |out| {
            let end = out.len() + request_bytes;
            out.extend((ticket as u64).to_le_bytes().into_iter().chain(reply_bytes.to_le_bytes()));
            out.resize(end, 0);
        });
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        self.sockets.wait(deadline, &mut self.events);
        completions.extend(self.events.drain(..).map(|((), event)| match event {
            Event::Frame(bytes) => {
                let ticket =
                    Ticket(u64::from_le_bytes(*bytes.first_chunk().expect("the echo is garbled")) as usize);
                Completion { ticket, result: Ok(Outcome::Written), hops: 1, root_restarts: 0, group: None }
            }
            Event::Queued => unreachable!("the echo queues no handshake"),
            Event::Closed(error) => panic!("lost the echo server: {error}"),
        }));
    }

    fn disconnect(&mut self) {
        panic!("--reconnect-every is not for the echo");
    }
}
