//! Drives a store as an application server would: a free connection takes every waiting operation of one kind, and sends
//! them as one statement or pipeline. That is the counterpart of Rightlink's pipelined clients.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use crossbeam_channel::{Receiver, Sender, unbounded};
use rightlink_bench::{Cause, Completion, Driver, Failed, Ticket};
use rightlink_wire::{Op, Outcome};

use crate::operation::{Kind, Operation, TIMEOUT, completion};

/// A larger batch gains nothing, and leaves other connections idle in an overload.
const FULL_BATCH: usize = 2000;

/// A connection to one shard. Each has a thread of its own.
pub trait Connection: Send + 'static {
    /// Performs operations that are all of one kind, and returns an outcome for each.
    fn perform(&mut self, kind: Kind, batch: &[Operation]) -> Result<Vec<Outcome>>;
}

/// What one thread of the generator has submitted to one queue since it last waited.
struct Bundle {
    tickets: Vec<Ticket>,
    operations: Vec<Operation>,
    deadline: Instant,
    completed: Sender<Vec<Completion>>,
}

impl Bundle {
    fn complete(self, results: impl Iterator<Item = Result<Outcome, Failed>>) {
        let completions =
            self.tickets.into_iter().zip(results).map(|(ticket, result)| completion(ticket, result));
        // Nobody listens once the run has given up.
        let _ = self.completed.send(completions.collect());
    }
}

/// A queue for each shard and each kind of operation. The generator bounds what they hold.
pub struct Queues {
    queues: Vec<Sender<Bundle>>,
    shard_of: Box<dyn Fn(&[u8]) -> usize + Send + Sync>,
}

impl Queues {
    /// Makes `connections(kind)` connections to each shard for each kind, and starts their threads.
    pub fn connect<C: Connection>(
        shards: usize,
        shard_of: impl Fn(&[u8]) -> usize + Send + Sync + 'static,
        connections: impl Fn(Kind) -> usize,
        connect: impl Fn(usize) -> Result<C>,
    ) -> Result<Queues> {
        let mut queues = Vec::new();
        for (shard, kind) in (0..shards).flat_map(|shard| Kind::ALL.map(|kind| (shard, kind))) {
            let (queue, waiting) = unbounded();
            for _ in 0..connections(kind) {
                let (connection, waiting) = (connect(shard)?, waiting.clone());
                std::thread::spawn(move || serve(connection, kind, &waiting));
            }
            queues.push(queue);
        }
        Ok(Queues { queues, shard_of: Box::new(shard_of) })
    }

    fn place_of(&self, operation: &Operation) -> usize {
        (self.shard_of)(operation.key()) * Kind::ALL.len() + operation.kind() as usize
    }
}

fn serve(mut connection: impl Connection, kind: Kind, waiting: &Receiver<Bundle>) {
    while let Ok(first) = waiting.recv() {
        let (mut bundles, mut batch, now) = (Vec::new(), Vec::new(), Instant::now());
        for mut bundle in [first].into_iter().chain(waiting.try_iter()) {
            if bundle.deadline <= now {
                let expired = Failed::Refused("no connection was free in time".into(), Cause::ExpiredUnsent);
                bundle.complete(std::iter::repeat(Err(expired)));
                continue;
            }
            batch.append(&mut bundle.operations);
            bundles.push(bundle);
            if batch.len() >= FULL_BATCH {
                break;
            }
        }
        if batch.is_empty() {
            continue;
        }
        let outcomes = connection.perform(kind, &batch).and_then(|outcomes| {
            ensure!(outcomes.len() == batch.len(), "{} answers to {} requests", outcomes.len(), batch.len());
            Ok(outcomes)
        });
        match outcomes.map(Vec::into_iter) {
            Ok(mut outcomes) => {
                bundles.into_iter().for_each(|bundle| bundle.complete(outcomes.by_ref().map(Ok)))
            }
            Err(error) => {
                let failed = Failed::Unknown(format!("{error:#}"), Cause::Other);
                bundles
                    .into_iter()
                    .for_each(|bundle| bundle.complete(std::iter::repeat(Err(failed.clone()))));
            }
        }
    }
}

/// One thread's way into the queues, which all clients share.
pub struct BatchingDriver {
    queues: Arc<Queues>,
    unsent: Vec<(Vec<Ticket>, Vec<Operation>)>,
    completed: Sender<Vec<Completion>>,
    completions: Receiver<Vec<Completion>>,
}

impl BatchingDriver {
    pub fn new(queues: &Arc<Queues>) -> BatchingDriver {
        let (completed, completions) = unbounded();
        let unsent = queues.queues.iter().map(|_| Default::default()).collect();
        BatchingDriver { queues: queues.clone(), unsent, completed, completions }
    }
}

impl Driver for BatchingDriver {
    fn submit(&mut self, _: Instant, _client: usize, ticket: Ticket, op: Op) {
        match Operation::try_from(op) {
            Ok(operation) => {
                let (tickets, operations) = &mut self.unsent[self.queues.place_of(&operation)];
                tickets.push(ticket);
                operations.push(operation);
            }
            Err(failed) => {
                self.completed.send(vec![completion(ticket, Err(failed))]).expect("we hold the other end")
            }
        }
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        for (queue, unsent) in
            self.queues.queues.iter().zip(&mut self.unsent).filter(|(_, unsent)| !unsent.0.is_empty())
        {
            let ((tickets, operations), completed) = (std::mem::take(unsent), self.completed.clone());
            let bundle = Bundle { tickets, operations, deadline: Instant::now() + TIMEOUT, completed };
            queue.send(bundle).expect("a connection's thread runs for as long as its queue exists");
        }
        let first = self.completions.recv_deadline(deadline);
        completions.extend(first.into_iter().chain(self.completions.try_iter()).flatten());
    }

    fn disconnect(&mut self) {
        unreachable!("--reconnect-every is refused at the start")
    }
}
