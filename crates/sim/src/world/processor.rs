//! The cost model: processor time, for the runs in which work is not free.
//!
//! The machines share a number of cores. A process with something to do waits for a core, first come first served,
//! and then takes one *turn*, as the server's driver does: it reads all that has arrived, handles what other machines
//! and its disk have sent, handles a bounded number of clients' requests, and is polled. What it sends leaves when the
//! turn ends. A turn and a packet have fixed costs, so a busy machine batches and serves each request more cheaply.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rightlink_protocol::{ClientId, Effect, Envelope, FairQueue, MachineId, Start, Time, codec};
use rightlink_wire::{Op, Request};

use super::World;
use super::agenda::Event;
use super::clients::ConnectionNo;
use super::host::{Host, Input};
use crate::Violation;

/// How often a machine is told how busy it has been.
const BUSY_WINDOW: Duration = Duration::from_secs(1);
/// How often it is told how long it has waited for a core.
const CPU_USE_WINDOW: Duration = Duration::from_millis(250);

type Requests = VecDeque<(ClientId, Request)>;

/// What work costs, and how many cores there are to do it.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// All machines share these. With as many cores as machines, none ever waits for another.
    pub cores: usize,
    /// The cost of waking a process.
    pub turn: Duration,
    /// The cost of sending or receiving a packet. All that one turn reads from a connection is one packet, and so is
    /// all that it writes to one.
    pub packet: Duration,
    /// The cost of handling a client's request, or one message from another machine.
    pub message: Duration,
    /// The cost of refusing a request because the queue is full.
    pub refusal: Duration,
    pub requests_per_turn: usize,
    /// With so many clients' requests, a machine's queue is full.
    pub queue_limit: usize,
}

impl Costs {
    /// Returns costs in about the proportions of a real machine's, and some fifty times as high. A cluster then
    /// saturates at a few thousand requests a second, which is cheap to simulate.
    pub fn on_cores(cores: usize) -> Costs {
        Costs {
            cores,
            turn: Duration::from_micros(300),
            packet: Duration::from_micros(100),
            message: Duration::from_micros(150),
            refusal: Duration::from_micros(5),
            requests_per_turn: 256,
            queue_limit: 512,
        }
    }

    /// Returns the costs on cores that are `speed` times as fast.
    pub fn divided_by(self, speed: u32) -> Costs {
        let [turn, packet, message, refusal] =
            [self.turn, self.packet, self.message, self.refusal].map(|cost| cost / speed);
        Costs { turn, packet, message, refusal, ..self }
    }
}

/// The cores, and the processes that wait for one.
#[derive(Default)]
pub struct Scheduler {
    /// When each core that is in use will be free.
    busy_cores: Vec<Time>,
    run_queue: VecDeque<(MachineId, Start)>,
}

/// One process's queues, and its place with the scheduler.
#[derive(Default)]
pub struct Thread {
    /// What has arrived since its last turn.
    pub unread: Vec<Input>,
    /// Clients' requests that it has read and not yet handled, from its first turn on.
    queue: Option<FairQueue>,
    /// When it joined the run queue, while it is in it.
    waiting_since: Option<Time>,
    turn_ends: Time,
    /// The time that it has spent running or waiting for a core since `window_began`.
    busy: Duration,
    /// The turns that it has taken since then, and how long it waited for a core in all.
    core_waits: (u32, Duration),
    window_began: Time,
    cpu_use: CpuUse,
}

/// The time that a process has spent running, and waiting for a core, since `began`.
#[derive(Default)]
struct CpuUse {
    began: Time,
    running: Duration,
    waiting: Duration,
}

impl World {
    /// Puts the process in the run queue, or has it ask again when its present turn ends.
    pub(super) fn ask_for_turn(&mut self, id: MachineId) {
        let now = self.now;
        let process = self.host(id).process.as_mut().expect("only a process asks");
        if now < process.thread.turn_ends {
            let turn_ends = process.thread.turn_ends;
            if std::mem::replace(&mut process.poll_at, turn_ends) != turn_ends {
                self.agenda.add(turn_ends, Event::Poll(id));
            }
        } else if process.thread.waiting_since.is_none() {
            process.thread.waiting_since = Some(now);
            let start = process.start;
            self.scheduler.run_queue.push_back((id, start));
            self.agenda.add(now, Event::Schedule);
        }
    }

    /// Gives each free core to the process that has waited longest.
    pub(super) fn schedule(&mut self) -> Result<(), Violation> {
        let (now, costs) = (self.now, self.setup.costs.expect("only a cost model has a scheduler"));
        self.scheduler.busy_cores.retain(|&free_at| free_at > now);
        while self.scheduler.busy_cores.len() < costs.cores
            && let Some((id, start)) = self.scheduler.run_queue.pop_front()
        {
            if self.hosts[&id].start() == Some(start) {
                self.take_turn(id, &costs)?;
            } else if self.twins.get(&id).and_then(Host::start) == Some(start) {
                self.as_twin(id, |world| world.take_turn(id, &costs))?;
            }
        }
        Ok(())
    }

    fn take_turn(&mut self, id: MachineId, costs: &Costs) -> Result<(), Violation> {
        let waiting_since = self.thread(id).waiting_since.take().expect("it was in the run queue");
        if self.is_paused(id) {
            // It asks again when it resumes.
            self.host(id).process.as_mut().expect("it is paused").poll_at = Time::NEVER;
            return Ok(());
        }
        let mut arrivals = Requests::new();
        let mut cost = costs.turn + self.read_inputs(id, &mut arrivals, costs);
        cost += self.handle_requests(id, arrivals, costs);
        let effects = self.collect_effects(id)?;
        cost += costs.packet * count_packets(&effects);

        self.scheduler.busy_cores.push(self.now + cost);
        self.agenda.add(self.now + cost, Event::Schedule);
        let length = cost * self.host(id).slowdown;
        self.thread(id).turn_ends = self.now + length;
        self.note_busy(id, self.now - waiting_since, length);
        self.tell_measure(id, |machine| machine.handle_turn(length));
        self.note_cpu_use(id, cost, (self.now - waiting_since) + (length - cost));
        if self.thread(id).queue.as_ref().is_some_and(|queue| !queue.is_empty()) {
            self.ask_for_turn(id);
        }
        self.carry_out_all(id, effects, length)
    }

    /// Adds the clients' requests that have come to `arrivals`, and handles all else. Returns the cost.
    fn read_inputs(&mut self, id: MachineId, arrivals: &mut Requests, costs: &Costs) -> Duration {
        let (mut cost, mut connections, mut peers) = (Duration::ZERO, BTreeSet::new(), BTreeSet::new());
        for input in std::mem::take(&mut self.thread(id).unread) {
            match input {
                Input::Request(connection, request) if request.op != Op::Ping => {
                    connections.insert(connection.0);
                    arrivals.push_back((connection.into(), request));
                }
                Input::Envelope(from, ref bytes, _) => {
                    let envelope: Envelope = codec::decode(bytes).expect("a machine encoded it");
                    peers.insert(from);
                    cost += costs.message * envelope.message_count() as u32;
                    self.hand_over(id, input);
                }
                _ => {
                    cost += costs.packet;
                    self.hand_over(id, input);
                }
            }
        }
        cost + costs.packet * (connections.len() + peers.len()) as u32
    }

    /// Queues or refuses the `arrivals`, and handles one turn's share of the requests that wait. Returns the cost.
    fn handle_requests(&mut self, id: MachineId, mut arrivals: Requests, costs: &Costs) -> Duration {
        let (now, mut taken) = (self.now, Vec::new());
        let queue = self.thread(id).queue.get_or_insert_with(|| FairQueue::new(costs.queue_limit));
        let state = queue.turn(now, &mut arrivals, costs.requests_per_turn, |client, request, waited| {
            taken.push((client, request, waited))
        });
        let refusals: Vec<_> = queue.take_refusals().collect();
        let cost = costs.message * taken.len() as u32 + costs.refusal * refusals.len() as u32;
        for (client, refusal) in refusals {
            self.reply(ConnectionNo(client.0), refusal, Duration::ZERO);
        }
        for (client, request, waited) in taken {
            self.tell_measure(id, |machine| machine.handle_wait(client, waited));
            self.hand_over(id, Input::Request(ConnectionNo(client.0), request));
        }
        self.tell_queue(id, state);
        cost
    }

    /// Adds one turn to the process's busy time. Whenever a window has passed, tells the machine its share of that
    /// window, and its mean wait for a core.
    fn note_busy(&mut self, id: MachineId, waited: Duration, length: Duration) {
        let now = self.now;
        let thread = self.thread(id);
        thread.busy += waited + length;
        thread.core_waits = (thread.core_waits.0 + 1, thread.core_waits.1 + waited);
        let window = now - thread.window_began;
        if window >= BUSY_WINDOW {
            let share = std::mem::take(&mut thread.busy).div_duration_f32(window);
            thread.window_began = now;
            let (turns, waited) = std::mem::take(&mut thread.core_waits);
            self.tell_core_wait(id, waited / turns);
            self.tell_busy(id, share.min(1.0));
        }
    }

    /// Adds one turn to the process's account, and tells the machine of that whenever a window has passed.
    fn note_cpu_use(&mut self, id: MachineId, running: Duration, waiting: Duration) {
        let now = self.now;
        let account = &mut self.thread(id).cpu_use;
        let window = now - account.began;
        (account.running, account.waiting) = (account.running + running, account.waiting + waiting);
        if window >= CPU_USE_WINDOW {
            let [running, waiting] =
                [account.running, account.waiting].map(|span| span.div_duration_f32(window));
            *account = CpuUse { began: now, ..CpuUse::default() };
            self.tell_cpu_use(id, running, waiting);
        }
    }

    fn thread(&mut self, id: MachineId) -> &mut Thread {
        &mut self.host(id).process.as_mut().expect("only a process takes turns").thread
    }
}

/// Counts one packet for each envelope, each request to the disk and each client that is answered.
fn count_packets(effects: &[Effect]) -> u32 {
    let (mut clients, mut others) = (BTreeSet::new(), 0);
    for effect in effects {
        match effect {
            Effect::Reply(client, _) => drop(clients.insert(client.0)),
            Effect::Send { .. } | Effect::Disk(_) => others += 1,
        }
    }
    clients.len() as u32 + others
}
