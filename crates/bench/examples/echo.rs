//! The floor under any store's CPU cost: a TCP server that sends each frame back, under the bench's own load.
//!
//! ```text
//! echo serve 127.0.0.1:7000 --threads 8
//! echo drive 127.0.0.1:7000 --rate 500000 --clients 9000 --duration 20s
//! ```
//!
//! Every request is an insert, encoded as it would be for Rightlink. The server prints what each costs it.

use std::error::Error;
use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use rightlink_bench::net::{Event, SocketId, Sockets, connection_limit};
use rightlink_bench::{Args, Completion, Driver, Ticket, run_with};
use rightlink_wire::{Op, Outcome, Request, frame};
use rustix::time::{ClockId, clock_gettime};

/// How often a serving thread looks for new connections.
const ADOPT_EVERY: Duration = Duration::from_millis(5);
const PRINT_EVERY: Duration = Duration::from_secs(5);

static ECHOED: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
enum Command {
    Serve {
        address: SocketAddr,
        #[arg(long, default_value_t = 4)]
        threads: usize,
    },
    Drive {
        address: SocketAddr,
        #[command(flatten)]
        args: Box<Args>,
    },
}

fn main() -> Result<(), Box<dyn Error>> {
    connection_limit();
    match Command::parse() {
        Command::Serve { address, threads } => Ok(serve(address, threads)?),
        Command::Drive { address, mut args } => {
            args.traffic.mix = "100/0/0".parse()?;
            let report =
                run_with(|share| Echoes::new(address, share.clients), Duration::from_secs(5), &args)?;
            println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
            Ok(())
        }
    }
}

fn serve(address: SocketAddr, threads: usize) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, 4096)?;
    let start = |_| {
        let (sender, arrivals) = mpsc::sync_channel(1024);
        thread::spawn(move || echo(&arrivals).expect("a serving thread failed"));
        sender
    };
    let workers: Vec<_> = (0..threads).map(start).collect();
    thread::spawn(print_costs);
    for (stream, worker) in listener.incoming().zip(workers.iter().cycle()) {
        worker.send(stream?).map_err(io::Error::other)?;
    }
    Ok(())
}

fn echo(arrivals: &Receiver<TcpStream>) -> io::Result<()> {
    let (mut sockets, mut events) = (Sockets::new()?, Vec::new());
    let mut ids: Vec<Option<SocketId>> = Vec::new();
    loop {
        for stream in arrivals.try_iter() {
            stream.set_nonblocking(true)?;
            ids.push(Some(sockets.adopt(mio::net::TcpStream::from_std(stream), ids.len())?));
        }
        sockets.wait(Instant::now() + ADOPT_EVERY, &mut events);
        ECHOED.fetch_add(events.len() as u64, Relaxed);
        for (connection, event) in events.drain(..) {
            match (event, ids[connection]) {
                (Event::Frame(bytes), Some(id)) => {
                    frame::write(sockets.outbox(id), |out| out.extend_from_slice(&bytes))
                }
                _ => ids[connection].take().into_iter().for_each(|id| sockets.close(id)),
            }
        }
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
    fn new(address: SocketAddr, clients: usize) -> io::Result<Echoes> {
        let mut sockets = Sockets::new()?;
        let clients = (0..clients).map(|_| sockets.connect(address, ())).collect::<io::Result<_>>()?;
        Ok(Echoes { sockets, clients, events: Vec::new() })
    }
}

impl Driver for Echoes {
    fn submit(&mut self, _: Instant, client: usize, Ticket(ticket): Ticket, op: Op) {
        Request {
            id: ticket as u64,
            group: None,
            any_replica: false,
            caller: None,
            time_left: None,
            seen: Default::default(),
            validity: Default::default(),
            op,
        }
        .encode_frame(self.sockets.outbox(self.clients[client]));
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        self.sockets.wait(deadline, &mut self.events);
        completions.extend(self.events.drain(..).map(|((), event)| match event {
            Event::Frame(bytes) => {
                let ticket = Ticket(Request::decode(bytes).expect("the echo is garbled").id as usize);
                Completion { ticket, result: Ok(Outcome::Written), hops: 1, root_restarts: 0, group: None }
            }
            Event::Queued => unreachable!("the echo has no TLS"),
            Event::Closed(error) => panic!("lost the echo server: {error}"),
        }));
    }

    fn disconnect(&mut self) {
        panic!("--reconnect-every is not for the echo");
    }
}
