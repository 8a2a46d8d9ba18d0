//! Lets the generator's threads drive a store whose client is asynchronous.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use rightlink_bench::{Cause, Completion, Driver, Failed, Ticket};
use rightlink_tree::Rows;
use rightlink_wire::{Op, Outcome};
use tokio::runtime::Handle;

use crate::operation::{Operation, TIMEOUT, completion, page};

/// A store that is sent each [`Operation`] as a call of its own.
pub trait Store: Send + Sync + 'static {
    fn put(&self, key: Bytes, value: Bytes) -> impl Future<Output = Result<()>> + Send;
    fn get(&self, key: Bytes) -> impl Future<Output = Result<Option<Bytes>>> + Send;
    /// The first `limit` rows in `[from, to)`, or all if there are fewer.
    fn scan(&self, from: Bytes, to: Bytes, limit: u32) -> impl Future<Output = Result<Rows>> + Send;
}

pub struct StoreDriver<S> {
    runtime: Handle,
    store: Arc<S>,
    /// Bounded by the generator, which limits the requests that it has under way.
    completed: Sender<Completion>,
    completions: Receiver<Completion>,
}

impl<S: Store> StoreDriver<S> {
    pub fn new(runtime: &Handle, store: &Arc<S>) -> StoreDriver<S> {
        let (completed, completions) = mpsc::channel();
        StoreDriver { runtime: runtime.clone(), store: store.clone(), completed, completions }
    }
}

impl<S: Store> Driver for StoreDriver<S> {
    /// All clients share the store's connections.
    fn submit(&mut self, _: Instant, _client: usize, ticket: Ticket, op: Op) {
        let (store, completed) = (self.store.clone(), self.completed.clone());
        self.runtime.spawn(async move {
            let result = async {
                let answer = tokio::time::timeout(TIMEOUT, perform(&*store, op.try_into()?)).await;
                let result = answer.unwrap_or_else(|_| Err(anyhow!("no answer within the timeout")));
                result.map_err(|error| Failed::Unknown(format!("{error:#}"), Cause::Other))
            };
            // Nobody listens once the run has given up.
            let _ = completed.send(completion(ticket, result.await));
        });
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        let first = self.completions.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        completions.extend(first.into_iter().chain(self.completions.try_iter()));
    }

    fn disconnect(&mut self) {
        unreachable!("--reconnect-every is refused at the start")
    }
}

async fn perform(store: &impl Store, operation: Operation) -> Result<Outcome> {
    Ok(match operation {
        Operation::Put { key, value } => store.put(key, value).await.map(|()| Outcome::Written)?,
        Operation::Get { key } => Outcome::Value(store.get(key).await?),
        Operation::Scan { from, to, limit } => page(store.scan(from, to, limit).await?, limit),
    })
}
